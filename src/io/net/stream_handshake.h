#pragma once

#include <memory>
#include <string>

#include "io/loop/event_loop.h"
#include "io/net/handshake_pool.h"
#include "io/net/tls_stream.h"

namespace slotkv::io {

// Runs a TLS handshake over a stream, with its computation in a pool. The stream's handler passes
// its calls on. Threads: the loop's.
class StreamHandshake {
 public:
  static constexpr std::chrono::seconds kTimeout{5};

  // `on_failure` is called once at most, and must not destroy this object.
  StreamHandshake(EventLoop& loop, Stream& stream, const TlsEndpoint& endpoint, std::string host,
                  HandshakeSource source, Callback<void(absl::Status)> on_failure);
  StreamHandshake(const StreamHandshake&) = delete;
  StreamHandshake& operator=(const StreamHandshake&) = delete;
  ~StreamHandshake();

  // Removes the handshake's records from `input`. Returns the record layer once it is complete.
  std::unique_ptr<tls::RecordLayer> Receive(std::string_view& input);
  void HandleClose(const absl::Status& status);

 private:
  void StartStep(std::string_view input);
  void FinishStep();
  void ScheduleTick(Instant now);
  void Tick();
  // The failure is reported at the next tick, or when the other side has closed the connection.
  // Closing it with unread input would reset it, and the other side could miss the alert.
  void Fail(absl::Status failure);
  void ReportFailure();

  EventLoop& loop_;
  Stream& stream_;
  HandshakePool& pool_;
  const std::shared_ptr<HandshakeJob> job_ = std::make_shared<HandshakeJob>();
  Callback<void(absl::Status)> on_failure_;
  std::unique_ptr<Timer> timer_;
  Instant deadline_;
  std::optional<Instant> first_answer_time_;  // When the first step was done.
  bool is_step_running_ = false;
  absl::Status failure_;
};

}  // namespace slotkv::io
