#include "io/net/stream_handshake.h"

#include <algorithm>
#include <utility>

namespace slotkv::io {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(250);

}  // namespace

StreamHandshake::StreamHandshake(EventLoop& loop, Stream& stream, const TlsEndpoint& endpoint,
                                 std::string host, HandshakeSource source,
                                 Callback<void(absl::Status)> on_failure)
    : loop_(loop),
      stream_(stream),
      pool_(*endpoint.pool),
      on_failure_(std::move(on_failure)),
      timer_(loop.CreateTimer([this] { Tick(); })),
      deadline_(loop.GetTime() + kTimeout) {
  job_->context = endpoint.context;
  job_->host = std::move(host);
  job_->source = source;
  job_->loop = loop.GetIndex();
  job_->on_step_done = [this] { FinishStep(); };
  stream_.SetReceiveLimit(tls::Handshake::kMaxClientHelloBytes);
  timer_->Start(kTickInterval);
  if (endpoint.context->GetSide() == tls::Side::kClient) StartStep({});
}

StreamHandshake::~StreamHandshake() {
  job_->on_step_done = nullptr;
  pool_.Release(*job_);
}

std::unique_ptr<tls::RecordLayer> StreamHandshake::Receive(std::string_view& input) {
  if (!failure_.ok()) {
    input = {};
    return nullptr;
  }
  if (is_step_running_) {
    stream_.PauseInput();
    return nullptr;
  }
  input.remove_prefix(std::exchange(job_->consumed_bytes, 0));
  if (*job_->result != nullptr) return *std::move(job_->result);
  if (input.empty()) return nullptr;
  const absl::StatusOr<size_t> size = tls::Handshake::GetUnitSize(job_->context->GetSide(), input);
  if (!size.ok()) {
    Fail(size.status());
    input = {};
  } else if (*size <= input.size()) {
    StartStep(input);
  }
  return nullptr;
}

void StreamHandshake::HandleClose(const absl::Status& status) {
  failure_.Update(status);
  Fail(absl::UnavailableError("the other side closed the connection during the TLS handshake"));
  ReportFailure();
}

void StreamHandshake::StartStep(std::string_view input) {
  // A first step can wait long, and is dropped if the other side closes the connection meanwhile.
  // Later, the end of the input must not overtake the data that follows the handshake.
  if (first_answer_time_.has_value()) stream_.PauseInput();
  is_step_running_ = true;
  job_->input = input.substr(0, tls::RecordLayer::kMaxRecordBytes);
  pool_.Submit(job_);
}

void StreamHandshake::FinishStep() {
  is_step_running_ = false;
  if (!failure_.ok()) return;
  if (!first_answer_time_.has_value()) ScheduleTick(first_answer_time_.emplace(loop_.GetTime()));
  if (!job_->output.empty()) stream_.Write(job_->output);
  std::string().swap(job_->input);
  std::string().swap(job_->output);
  if (!job_->result.ok()) Fail(job_->result.status());
  stream_.ResumeInput();
}

void StreamHandshake::ScheduleTick(Instant now) {
  timer_->Start(first_answer_time_.has_value()
                    ? std::min(kTickInterval, pool_.GetContendedTimeout(now))
                    : kTickInterval);
}

void StreamHandshake::Tick() {
  const Instant now = loop_.GetTime();
  const bool is_stalled = failure_.ok() && first_answer_time_.has_value() && !is_step_running_ &&
                          now >= *first_answer_time_ + pool_.GetStallTimeout(*job_, now) &&
                          pool_.IsFull();
  if (is_stalled) pool_.RecordStall(now);
  if (now >= deadline_ || is_stalled) {
    Fail(absl::DeadlineExceededError("the TLS handshake timed out"));
  }
  if (!failure_.ok()) return ReportFailure();
  ScheduleTick(now);
}

void StreamHandshake::Fail(absl::Status failure) {
  failure_.Update(std::move(failure));
  pool_.Release(*job_);
  timer_->Start(kTickInterval);
}

void StreamHandshake::ReportFailure() {
  timer_->Cancel();
  if (on_failure_ != nullptr) std::exchange(on_failure_, nullptr)(failure_);
}

}  // namespace slotkv::io
