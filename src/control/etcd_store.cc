#include "control/etcd_store.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <fmt/core.h>

#include <list>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace slotkv::control {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;
using ResultCallback = Callback<void(absl::StatusOr<TransactionResult>)>;

constexpr Duration kBaseTimeout = 250ms;
constexpr Duration kTimeoutPerByte = 1us;  // Of the request, and of the response so far.
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMaxPollInterval = 5ms;
constexpr size_t kMaxResponseBytes = 16 * kMiB;

json EncodeRange(const KeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

std::string EncodeTransaction(const Transaction& transaction) {
  json conditions = json::array();
  for (const Transaction::Condition& condition : transaction.conditions) {
    json& comparison = conditions.emplace_back(
        json{{"key", absl::Base64Escape(condition.key)}, {"result", "EQUAL"}});
    if (condition.expected_value) {
      comparison["target"] = "VALUE";
      comparison["value"] = absl::Base64Escape(*condition.expected_value);
    } else {
      comparison["target"] = "CREATE";
      comparison["create_revision"] = "0";
    }
  }
  json success = json::array();
  json failure = json::array();
  for (const KeyRange& range : transaction.deletes) {
    success.push_back({{"request_delete_range", EncodeRange(range)}});
  }
  for (const auto& [key, value] : transaction.puts) {
    success.push_back({{"request_put",
                        {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}}}});
  }
  for (const KeyRange& range : transaction.reads) {
    failure.push_back({{"request_range", EncodeRange(range)}});
    success.push_back(failure.back());
  }
  return json{{"compare", conditions}, {"success", success}, {"failure", failure}}.dump();
}

// The gateway omits fields that have their default values.
absl::StatusOr<TransactionResult> DecodeResult(const std::string& body) try {
  const json response = json::parse(body);
  if (!response.contains("header")) {
    return absl::UnavailableError(response.value("message", json("no header")).dump());
  }
  TransactionResult result{.is_committed = response.value("succeeded", false)};
  for (const json& operation : response.value("responses", json::array())) {
    for (const json& entry : operation.value("/response_range/kvs"_json_pointer, json::array())) {
      KeyValue& decoded = result.values.emplace_back();
      if (!absl::Base64Unescape(entry.value("key", ""), &decoded.key) ||
          !absl::Base64Unescape(entry.value("value", ""), &decoded.value)) {
        return absl::UnavailableError("response contains invalid base64");
      }
    }
  }
  return result;
} catch (const json::exception& error) {
  return absl::UnavailableError(fmt::format("response is not a transaction's: {}", error.what()));
}

// Transactions in progress, which advance when Poll() is called.
class EtcdClient {
 public:
  explicit EtcdClient(std::vector<std::string> endpoints) : endpoints_(std::move(endpoints)) {
    SLOTKV_CHECK(!endpoints_.empty());
  }
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;
  ~EtcdClient() {
    for (const Call& call : calls_) curl_multi_remove_handle(multi_.get(), call.handle.get());
  }

  bool IsIdle() const { return calls_.empty(); }

  void StartCall(const Transaction& transaction, ResultCallback on_done, Instant now) {
    Call& call = calls_.emplace_back(Call{.request = EncodeTransaction(transaction),
                                          .endpoint_index = endpoint_index_,
                                          .start_time = now,
                                          .on_done = std::move(on_done)});
    CURL* const handle = call.handle.get();
    curl_easy_setopt(handle, CURLOPT_URL, (endpoints_[endpoint_index_] + "/v3/kv/txn").c_str());
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    // Otherwise, abandoning a call blocks until its name lookup has returned.
    curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_.get());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, call.request.c_str());
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &AppendResponse);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &call.response);
    curl_multi_add_handle(multi_.get(), handle);
  }

  // Transfers what it can without blocking, and completes the calls that ended or timed out.
  void Poll(Instant now) {
    int count = 0;
    curl_multi_perform(multi_.get(), &count);
    while (const CURLMsg* const message = curl_multi_info_read(multi_.get(), &count)) {
      for (Call& call : calls_) {
        if (call.handle.get() == message->easy_handle) call.code = message->data.result;
      }
    }
    for (auto call = calls_.begin(); call != calls_.end();) {
      const auto byte_count = static_cast<int64_t>(call->request.size() + call->response.size());
      if (call->code || now > call->start_time + kBaseTimeout + byte_count * kTimeoutPerByte) {
        CompleteCall(*call);
        call = calls_.erase(call);
      } else {
        ++call;
      }
    }
  }

  void WaitForInput() { curl_multi_poll(multi_.get(), nullptr, 0, /*timeout_ms=*/10, nullptr); }

 private:
  struct Call {
    std::string request;
    size_t endpoint_index = 0;
    Instant start_time;
    ResultCallback on_done;
    std::string response;
    std::optional<CURLcode> code;  // Set when the transfer has ended.
    std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(),
                                                               &curl_easy_cleanup};
  };

  static size_t AppendResponse(char* bytes, size_t /*item_bytes*/, size_t size, void* context) {
    std::string& response = *static_cast<std::string*>(context);
    if (response.size() + size > kMaxResponseBytes) return 0;
    response.append(bytes, size);
    return size;
  }

  void CompleteCall(Call& call) {
    curl_multi_remove_handle(multi_.get(), call.handle.get());
    const CURLcode code = call.code.value_or(CURLE_OPERATION_TIMEDOUT);
    absl::StatusOr<TransactionResult> result =
        code == CURLE_OK ? DecodeResult(call.response)
                         : absl::UnavailableError(curl_easy_strerror(code));
    if (!result.ok()) {
      endpoint_index_ = (call.endpoint_index + 1) % endpoints_.size();
      result = absl::UnavailableError(fmt::format("etcd at {}: {}", endpoints_[call.endpoint_index],
                                                  std::string(result.status().message())));
    }
    call.on_done(std::move(result));
  }

  std::vector<std::string> endpoints_;
  size_t endpoint_index_ = 0;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(),
                                                               &curl_multi_cleanup};
  // Suppresses "Expect: 100-continue", which costs a large request one round trip.
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{
      curl_slist_append(nullptr, "Expect:"), &curl_slist_free_all};
  std::list<Call> calls_;
};

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(io::EventLoop& loop, std::vector<std::string> endpoints)
      : loop_(loop), client_(std::move(endpoints)), timer_(loop.CreateTimer([this] { Poll(); })) {}

  void Execute(Transaction transaction, ResultCallback on_done) override {
    last_start_time_ = loop_.GetTime();
    client_.StartCall(transaction, std::move(on_done), last_start_time_);
    timer_->Start(0ms);
  }

 private:
  void Poll() {
    const Instant now = loop_.GetTime();
    client_.Poll(now);
    if (client_.IsIdle()) return;
    timer_->StartIfInactive(
        std::clamp((now - last_start_time_) / 4, kMinPollInterval, kMaxPollInterval));
  }

  io::EventLoop& loop_;
  EtcdClient client_;
  std::unique_ptr<io::Timer> timer_;
  Instant last_start_time_;
};

class BlockingEtcdStore final : public MetadataStore {
 public:
  explicit BlockingEtcdStore(std::vector<std::string> endpoints) : client_(std::move(endpoints)) {}

  void Execute(Transaction transaction, ResultCallback on_done) override {
    absl::StatusOr<TransactionResult> result;
    client_.StartCall(
        transaction,
        [&](absl::StatusOr<TransactionResult> call_result) { result = std::move(call_result); },
        std::chrono::steady_clock::now());
    while (!client_.IsIdle()) {
      client_.WaitForInput();
      client_.Poll(std::chrono::steady_clock::now());
    }
    on_done(std::move(result));
  }

 private:
  EtcdClient client_;
};

}  // namespace

std::unique_ptr<MetadataStore> CreateEtcdStore(io::EventLoop& loop,
                                               std::vector<std::string> endpoints) {
  return std::make_unique<EtcdStore>(loop, std::move(endpoints));
}

std::unique_ptr<MetadataStore> CreateBlockingEtcdStore(std::vector<std::string> endpoints) {
  return std::make_unique<BlockingEtcdStore>(std::move(endpoints));
}

}  // namespace slotkv::control
