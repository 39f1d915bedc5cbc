#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "io/loop/event_loop.h"
#include "io/loop/ring.h"

namespace slotkv::io {

// Accepts connections until its ring is drained.
class UringListener final : CompletionHandler {
 public:
  // Blocks to resolve a host name, and for up to a second while the address is in use.
  static absl::StatusOr<FileDescriptor> Bind(const std::string& address);

  UringListener(EventLoop& loop, Ring& ring, FileDescriptor descriptor,
                Callback<void(Socket)> on_accept);

  // Refuses later connections, and resets those that it has yet to accept.
  void Stop();

 private:
  void StartPoll();
  void OnCompletion(int result, bool is_last) override;

  Ring& ring_;
  FileDescriptor descriptor_;
  Callback<void(Socket)> on_accept_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_failing_ = false;
  bool is_stopped_ = false;
};

}  // namespace slotkv::io
