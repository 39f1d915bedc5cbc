// The C++ client of a slotkv cluster.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv {

// The result for one key. A write with any status but kOk and kUnknownOutcome never takes effect.
enum class Status : uint8_t {
  kOk,
  kNotFound,
  kBufferTooSmall,  // GetItem::value_size is the size that the buffer needs.
  kTimeout,
  kUnknownOutcome,  // The write took effect at most once, or may still do so.
  kKeyTooLarge,
  kValueTooLarge,
  kBatchTooLarge,
  kDiskFull,
  kIndexFull,
  kUnauthenticated,
  kProtocolError,
  kCancelled,         // The client was closed or destroyed, or the call was interrupted.
  kPermissionDenied,  // The password's role or credential does not permit the whole call.
  kTableDropped,      // The handle refers to a table that was dropped; see table.h.
  kRowSizeMismatch,   // The value of a row's key does not have the table's row size.
  kConditionFailed,
  // A time to live or an expiry time is out of range or contradicts the rest of the item, or the
  // batch repeats a key and one of its items has a condition or an ID, or keeps the expiry time.
  kInvalidItem,
  kUnsupported,  // Never returned. Kept for source compatibility.
  kInvalidSlot,
  kWrongCluster,      // The call timed out, and only nodes of another cluster answer.
  kWrongProcess,      // The client was created before a fork(), and this is the child.
  kSuperseded,        // Only for an import or restore: another run has taken over.
  kResultOutOfRange,  // The result of a row update is not finite, or overflows the table's dtype.
  kTableReplaced,     // Another version of the table is published, and this one is read-only.
  kCursorExpired,     // The changes after a cursor are no longer available; see changes.h.
};

// Returns a sentence that describes `status` and names the limit, if any.
std::string_view DescribeStatus(Status status);

struct ScanItem;  // See scan.h.
struct ScanOptions;
namespace client {
class BatchAccess;
}

struct GetItem {
  std::string_view key;
  std::span<char> buffer;  // Receives the value.
  Status status = Status::kOk;
  uint32_t value_size = 0;
  std::string* value_output = nullptr;  // If set, it receives a value of any size, not `buffer`.

  std::string_view GetValue() const { return {buffer.data(), value_size}; }  // Requires: kOk.
};

// By the nodes' wall clocks at the time of the call. The default value, zero, stands for no expiry.
using ExpiryTime = std::chrono::sys_time<std::chrono::milliseconds>;

// What a write requires of its key. The check and the write are one atomic step.
enum class Condition : uint8_t { kNone, kIfAbsent, kIfPresent, kIfEqual };

// Identifies one write, also across clients and processes. The attempts that share an ID must have
// the same key, and at most one of them takes effect. See Client::CreateWriteId().
struct WriteId {
  uint64_t nonce = 0;  // Random. Zero: the client chooses the ID.
  uint64_t timestamp_ms = 0;
  // Whether an earlier call may have sent this ID. The status is then that of the write, or
  // kUnknownOutcome if the slot no longer remembers the IDs of that time. Otherwise an ID that has
  // become too old gets kInvalidItem.
  bool is_repeated = false;
};

struct WriteItem {
  std::string_view key;
  std::optional<std::string_view> value;  // nullopt deletes the key, whether or not it exists.
  Status status = Status::kOk;
  Condition condition = Condition::kNone;
  // A put sets at most one of the next three fields. With none, it removes the key's expiry time.
  bool should_keep_expiry = false;
  std::chrono::milliseconds time_to_live{0};
  ExpiryTime expiry_time{};           // A time in the past deletes the key.
  std::string_view expected_value{};  // For Condition::kIfEqual.
  WriteId id{};
};

// All files are in PEM format. A new connection uses their present contents.
struct TlsOptions {
  std::string ca_file;  // The CAs that issue the nodes' certificates. Empty: the system's CAs.
  // For nodes that require a client certificate. Empty `key_file`: the key is in the same file.
  std::string certificate_file;
  std::string key_file;
  // The name that each node's certificate must have. Empty: the host of the node's address.
  std::string server_name;
};

// Which gets may go to a follower instead of their slot's leader. Every answer is linearizable.
// Except with kOff, other replicas also answer for a node that is late, slow or has failed.
enum class FollowerReads : uint8_t {
  kOff,
  kHotSlots,  // Spreads over its replicas each slot that a node reports as hot.
  // Also sends each batch to as few nodes as possible. Every replica then caches the values.
  kAllSlots,
  // kAllSlots for a batch that would reach many nodes with few keys each, and only for followers
  // that have all of their values in memory and are not busy. Otherwise kHotSlots.
  kAuto,
};

struct ClientOptions {
  std::vector<std::string> seeds;  // HOST:PORT of one or more nodes.
  std::string password;            // It selects the role: read-only, read-write or admin.
  std::chrono::microseconds timeout = std::chrono::seconds(10);  // The default for each call.
  // 0: there is no background thread, and completions run inside Poll() or a synchronous call.
  // Each thread has its own connection to every node that it uses.
  size_t io_thread_count = 1;
  // How long a waiting thread busy-polls before it sleeps. Zero saves CPU time and adds a wake-up,
  // tens of microseconds, to each call.
  std::chrono::microseconds spin_duration{200};
  // Instead of `password`: a file that holds it. A new connection uses its present contents.
  std::string password_file;
  std::optional<TlsOptions> tls;  // nullopt: plaintext.
  // If set, a thread that waits in the constructor or in a synchronous call calls it every 50 ms.
  // True ends the wait, with kCancelled or kUnknownOutcome. It may use the client; it must not
  // throw.
  std::function<bool()> is_interrupted;
  FollowerReads follower_reads = FollowerReads::kAuto;
  // For each of `io_thread_count`: threads that sleep until requests for at least 16 nodes are
  // waiting, and then share the sends. Fewer use less CPU time; more shorten a batch.
  size_t send_thread_count = 3;
  // For bulk loads: a node that serves lookups runs this client's writes a few at a time, and after
  // other clients' requests. Later requests of this client to that node wait behind them.
  bool has_low_write_priority = false;
  // The only cluster that the client uses. Empty: that of the seeds, which must agree.
  std::string cluster_id;
};

class ClientError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Each key of a batch is linearizable; a batch is not atomic. If a batch writes a key several
// times, the last item wins. Calls that overlap in time are not ordered.
// Threads: every method is thread-safe.
class Client {
 public:
  using Timeout = std::optional<std::chrono::microseconds>;
  // Runs once every item has its status, possibly before the call returns, on the background thread
  // or on any thread that is inside a method of this client. It may start calls. It must not
  // block, throw or destroy the client.
  using Completion = std::function<void()>;

  // Fetches the slot map. Throws ClientError, naming the cause, if no seed provides it in time.
  explicit Client(const ClientOptions& options);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();  // Calls Close().

  // Completes outstanding and later calls with kCancelled or kUnknownOutcome, and ends the
  // background threads. Must not be called by a completion.
  void Close();

  // Empty if the client started on nodes of release 0.2.0, which do not report it.
  const std::string& GetClusterId() const;
  // Returns the nodes of the last routing table, as seeds for another client. Empty after a fork.
  std::vector<std::string> ListNodeAddresses() const;

  // Returns the result of ClientOptions::is_interrupted, for operations that make several calls.
  bool IsInterrupted() const;

  // Returns a new ID with the nodes' present time. Use it within about a second.
  WriteId CreateWriteId();

  Status Get(std::string_view key, std::string& value, Timeout timeout = {});
  Status Put(std::string_view key, std::string_view value, Timeout timeout = {});
  Status Delete(std::string_view key, Timeout timeout = {});

  void GetBatch(std::span<GetItem> items, Timeout timeout = {});
  void WriteBatch(std::span<WriteItem> items, Timeout timeout = {});
  // Like GetBatch(), and stores the expiry time of each value that it finds in `expiry_times`.
  // Throws ClientError if the spans differ in size.
  void GetBatchWithExpiry(std::span<GetItem> items, std::span<ExpiryTime> expiry_times,
                          Timeout timeout = {});

  // Reads one page for each item. Lookups wait behind a scan of more than a few hundred items.
  void ScanBatch(const ScanOptions& options, std::span<ScanItem> items, Timeout timeout = {});

  // The items, and the memory that they refer to, must stay valid until `on_done`; `options` need
  // not.
  void GetBatchAsync(std::span<GetItem> items, Completion on_done, Timeout timeout = {});
  void WriteBatchAsync(std::span<WriteItem> items, Completion on_done, Timeout timeout = {});
  void ScanBatchAsync(const ScanOptions& options, std::span<ScanItem> items, Completion on_done,
                      Timeout timeout = {});

  // Handles the replies and timeouts that are due, waiting at most `max_wait` for the first.
  // Needed only if `io_thread_count` is 0.
  void Poll(std::chrono::microseconds max_wait = {});

 private:
  friend class client::BatchAccess;
  class Implementation;
  Client(std::in_place_t, std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace slotkv
