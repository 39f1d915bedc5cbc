#include "slotkv/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/secrets.h"
#include "client/core/batch_access.h"
#include "client/core/driver.h"
#include "client/core/fork_count.h"
#include "protocol/limits.h"
#include "slotkv/scan.h"

namespace slotkv {
namespace {

constexpr size_t kMaxIoThreadCount = 256;
constexpr size_t kMaxSendThreadCount = 16;
constexpr Duration kInterruptPollInterval = std::chrono::milliseconds(50);

// Limits `timeout` to a range in which deadlines cannot overflow.
std::chrono::microseconds ClampTimeout(std::chrono::microseconds timeout) {
  return std::clamp<std::chrono::microseconds>(timeout, {}, std::chrono::years(10));
}

std::string ReadPassword(const ClientOptions& options) {
  if (!options.password.empty()) throw ClientError("password and password_file are both set");
  const absl::StatusOr<Secrets> passwords = ReadSecretFile(options.password_file);
  if (!passwords.ok()) throw ClientError(std::string(passwords.status().message()));
  return passwords->front();
}

}  // namespace

std::string_view DescribeStatus(Status status) {
  static_assert(protocol::kMaxKeyBytes == 1024 && protocol::kMaxValueBytes == 1048576 &&
                protocol::kMaxBatchKeys == 65536);
  switch (status) {
    case Status::kOk:
      return "The operation succeeded.";
    case Status::kNotFound:
      return "The key does not exist.";
    case Status::kBufferTooSmall:
      return "The buffer is smaller than the value.";
    case Status::kTimeout:
      return "The timeout expired; the operation had no effect.";
    case Status::kUnknownOutcome:
      return "The outcome is unknown; the write takes effect at most once.";
    case Status::kKeyTooLarge:
      return "The key exceeds the limit of 1024 bytes.";
    case Status::kValueTooLarge:
      return "The value exceeds the limit of 1048576 bytes.";
    case Status::kBatchTooLarge:
      return "The batch exceeds the limit of 65536 keys, or the node's request size limit.";
    case Status::kDiskFull:
      return "The node's disk limit (--disk) is reached; gets and deletes still work.";
    case Status::kIndexFull:
      return "The node's index memory (--memory) is full; gets and deletes still work.";
    case Status::kUnauthenticated:
      return "The node refused the password, or TLS with it failed.";
    case Status::kProtocolError:
      return "The node's reply does not follow slotkv's batch protocol.";
    case Status::kCancelled:
      return "The client was closed or the call was interrupted; the operation had no effect.";
    case Status::kPermissionDenied:
      return "Permission denied: the password is read-only, or its credential lacks a table "
             "pattern, key pattern or take_cuts that the call needs. The operation had no effect.";
    case Status::kTableDropped:
      return "The table was dropped.";
    case Status::kTableReplaced:
      return "Another version of the table is published; the write had no effect. Open the table "
             "again.";
    case Status::kRowSizeMismatch:
      return "The stored value does not have the table's row size.";
    case Status::kConditionFailed:
      return "The key does not meet the condition; the write had no effect.";
    case Status::kInvalidItem:
      return "The item has an expiry outside 1 ms to 2^56 ms, has options that contradict each "
             "other, or repeats the key of a conditional item, or of one with a WriteId, in its "
             "batch.";
    case Status::kUnsupported:
      return "The operation is not supported, and had no effect.";
    case Status::kInvalidSlot:
      return "The slot of a scan cursor exceeds the limit of 16383.";
    case Status::kWrongCluster:
      return "The client's cluster does not answer, and its addresses have nodes of another "
             "cluster; the operation had no effect. If it was replaced, create a new client.";
    case Status::kWrongProcess:
      return "The client was created before a fork(); the child must create its own. The operation "
             "had no effect.";
    case Status::kResultOutOfRange:
      return "The result of the update is not finite, or overflows the table's dtype; the row is "
             "unchanged.";
    case Status::kCursorExpired:
      return "The changes after the cursor are no longer available; take a new cursor, and then "
             "scan the rows.";
    case Status::kSuperseded:
      return "Another run has taken over, or the table was dropped; the write had no effect.";
  }
  return "The status is invalid.";
}

class Client::Implementation {
 public:
  explicit Implementation(ClientOptions options)
      : timeout_(ClampTimeout(options.timeout)), is_interrupted_(options.is_interrupted) {
    if (options.seeds.empty()) throw ClientError("seeds is empty; it needs at least one HOST:PORT");
    if (options.io_thread_count > kMaxIoThreadCount) {
      throw ClientError(fmt::format("io_thread_count is {}; the limit is {}",
                                    options.io_thread_count, kMaxIoThreadCount));
    }
    if (options.send_thread_count > kMaxSendThreadCount) {
      throw ClientError(fmt::format("send_thread_count is {}; the limit is {}",
                                    options.send_thread_count, kMaxSendThreadCount));
    }
    if (!options.password_file.empty()) options.password = ReadPassword(options);
    options.timeout = timeout_;
    options.spin_duration = ClampTimeout(options.spin_duration);
    do {
      drivers_.push_back(std::make_unique<client::Driver>(options));
      options.cluster_id = drivers_.back()->GetClusterId();
    } while (drivers_.size() < options.io_thread_count);
    cluster_id_ = options.cluster_id;
  }

  Implementation(std::unique_ptr<client::Backend> backend, Duration timeout)
      : cluster_id_(backend->GetClusterId()),
        timeout_(std::chrono::ceil<std::chrono::microseconds>(timeout)) {
    drivers_.push_back(std::move(backend));
  }

  ~Implementation() {
    if (!IsInForkedChild()) return;
    for (auto& driver : drivers_) std::ignore = driver.release();
  }

  void Execute(const client::Batch& batch) {
    if (IsInForkedChild()) return batch.SetAllStatuses(Status::kWrongProcess);
    SelectDriver().Execute(batch);
  }

  void Submit(const client::Batch& batch, Completion on_done) {
    if (!IsInForkedChild()) return SelectDriver().Submit(batch, std::move(on_done));
    batch.SetAllStatuses(Status::kWrongProcess);
    if (on_done) on_done();
  }

  void Poll(Duration max_wait) {
    if (!IsInForkedChild()) SelectDriver().Poll(max_wait);
  }

  WriteId CreateWriteId() { return IsInForkedChild() ? WriteId{} : SelectDriver().CreateWriteId(); }

  const std::string& GetClusterId() const { return cluster_id_; }

  std::vector<std::string> ListNodeAddresses() const {
    if (IsInForkedChild()) return {};
    return drivers_.front()->ListNodeAddresses();
  }

  Duration GetTimeout(Timeout timeout) const { return timeout ? ClampTimeout(*timeout) : timeout_; }

  client::Backend& GetBackend() { return *drivers_.front(); }

  bool IsInterrupted() const { return is_interrupted_ && is_interrupted_(); }

  void Stop() {
    if (IsInForkedChild()) return;
    for (const auto& driver : drivers_) driver->Stop();
  }

 private:
  // A child lacks the drivers' threads, may have inherited their mutexes locked, and shares their
  // sockets and epoll instances with the parent. So it neither uses nor destroys them.
  bool IsInForkedChild() const { return client::GetForkCount() != fork_count_; }

  client::Backend& SelectDriver() {
    if (drivers_.size() == 1) return *drivers_.front();
    return *drivers_[call_count_.fetch_add(1, std::memory_order_relaxed) % drivers_.size()];
  }

  const uint64_t fork_count_ = client::GetForkCount();
  std::string cluster_id_;
  const std::chrono::microseconds timeout_;
  const std::function<bool()> is_interrupted_;
  std::vector<std::unique_ptr<client::Backend>> drivers_;
  std::atomic<size_t> call_count_{0};
};

Client::Client(const ClientOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}

Client::Client(std::in_place_t, std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

// The completions of cancelled calls may use the client, so they run while it is intact.
Client::~Client() { Close(); }

void Client::Close() { implementation_->Stop(); }

const std::string& Client::GetClusterId() const { return implementation_->GetClusterId(); }

std::vector<std::string> Client::ListNodeAddresses() const {
  return implementation_->ListNodeAddresses();
}

bool Client::IsInterrupted() const { return implementation_->IsInterrupted(); }

WriteId Client::CreateWriteId() { return implementation_->CreateWriteId(); }

Status Client::Get(std::string_view key, std::string& value, Timeout timeout) {
  GetItem item{.key = key, .value_output = &value};
  GetBatch({&item, 1}, timeout);
  return item.status;
}

Status Client::Put(std::string_view key, std::string_view value, Timeout timeout) {
  WriteItem item{.key = key, .value = value};
  WriteBatch({&item, 1}, timeout);
  return item.status;
}

Status Client::Delete(std::string_view key, Timeout timeout) {
  WriteItem item{.key = key};
  WriteBatch({&item, 1}, timeout);
  return item.status;
}

void Client::GetBatch(std::span<GetItem> items, Timeout timeout) {
  implementation_->Execute({.gets = items, .timeout = implementation_->GetTimeout(timeout)});
}

void Client::WriteBatch(std::span<WriteItem> items, Timeout timeout) {
  implementation_->Execute({.writes = items, .timeout = implementation_->GetTimeout(timeout)});
}

void Client::GetBatchWithExpiry(std::span<GetItem> items, std::span<ExpiryTime> expiry_times,
                                Timeout timeout) {
  if (expiry_times.size() != items.size()) {
    throw ClientError(fmt::format("expiry_times has {} elements; expected one for each of {} items",
                                  expiry_times.size(), items.size()));
  }
  implementation_->Execute({.gets = items,
                            .timeout = implementation_->GetTimeout(timeout),
                            .expiry_times = expiry_times});
}

void Client::GetBatchAsync(std::span<GetItem> items, Completion on_done, Timeout timeout) {
  implementation_->Submit({.gets = items, .timeout = implementation_->GetTimeout(timeout)},
                          std::move(on_done));
}

void Client::WriteBatchAsync(std::span<WriteItem> items, Completion on_done, Timeout timeout) {
  implementation_->Submit({.writes = items, .timeout = implementation_->GetTimeout(timeout)},
                          std::move(on_done));
}

void Client::ScanBatch(const ScanOptions& options, std::span<ScanItem> items, Timeout timeout) {
  implementation_->Execute(
      {.timeout = implementation_->GetTimeout(timeout), .scans = items, .scan_options = &options});
}

void Client::ScanBatchAsync(const ScanOptions& options, std::span<ScanItem> items,
                            Completion on_done, Timeout timeout) {
  // The call reads the options at each attempt, so its completion owns a copy.
  const auto owned_options = std::make_shared<const ScanOptions>(options);
  implementation_->Submit({.timeout = implementation_->GetTimeout(timeout),
                           .scans = items,
                           .scan_options = owned_options.get()},
                          [owned_options, on_done = std::move(on_done)] {
                            if (on_done) on_done();
                          });
}

void client::BatchAccess::Execute(Client& client, Batch batch, Client::Timeout timeout) {
  batch.timeout = client.implementation_->GetTimeout(timeout);
  client.implementation_->Execute(batch);
}

void client::BatchAccess::Submit(Client& client, Batch batch, Client::Completion on_done,
                                 Client::Timeout timeout) {
  batch.timeout = client.implementation_->GetTimeout(timeout);
  client.implementation_->Submit(batch, std::move(on_done));
}

std::unique_ptr<Client> client::BatchAccess::CreateClient(std::unique_ptr<Backend> backend,
                                                          Duration timeout) {
  return std::unique_ptr<Client>(new Client(
      std::in_place, std::make_unique<Client::Implementation>(std::move(backend), timeout)));
}

Duration client::BatchAccess::GetDefaultTimeout(Client& client) {
  return client.implementation_->GetTimeout({});
}

void client::BatchAccess::WaitForCompletion(Client& client, const std::future<void>& completion) {
  while (!GetBackend(client).WaitForFuture(completion, kInterruptPollInterval)) {
    if (client.IsInterrupted()) client.Close();
  }
}

void client::BatchAccess::SleepUntil(Client& client, Instant time) {
  Backend& backend = GetBackend(client);
  while (backend.GetTime() + kInterruptPollInterval < time) {
    if (client.IsInterrupted()) return;
    backend.SleepUntil(backend.GetTime() + kInterruptPollInterval);
  }
  backend.SleepUntil(time);
}

client::Backend& client::BatchAccess::GetBackend(Client& client) {
  return client.implementation_->GetBackend();
}

void Client::Poll(std::chrono::microseconds max_wait) {
  implementation_->Poll(ClampTimeout(max_wait));
}

}  // namespace slotkv
