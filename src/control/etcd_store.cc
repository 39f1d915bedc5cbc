#include "control/etcd_store.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <list>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/secrets.h"

namespace slotkv::control {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;
using ResultCallback = Callback<void(absl::StatusOr<TransactionResult>)>;

constexpr Duration kBaseTimeout = 250ms;
constexpr Duration kAuthenticationTimeout = 3s;  // etcd hashes the password slowly on purpose.
constexpr Duration kTimeoutPerByte = 1us;        // Of the request, and of the response so far.
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMaxPollInterval = 5ms;
constexpr size_t kMaxResponseBytes = 16 * kMiB;
constexpr size_t kMaxQuotedBytes = 200;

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
} catch (const json::exception&) {
  return absl::UnavailableError(fmt::format("response is not a transaction's: \"{}\"",
                                            absl::CHexEscape(body.substr(0, kMaxQuotedBytes))));
}

// Returns the string `name` of the JSON object `body`, or "".
std::string FindStringField(const std::string& body, const char* name) {
  const json response = json::parse(body, nullptr, /*allow_exceptions=*/false);
  return response.contains(name) && response.at(name).is_string() ? response.at(name) : "";
}

// Returns whether `status` says that etcd executed nothing because the token is absent or outdated.
bool IsTokenNeeded(const absl::Status& status) {
  constexpr std::array kMessages = {"user name is empty", "invalid auth token",
                                    "revision of auth store is old", "revision in header is old"};
  return std::ranges::any_of(kMessages, [&](const char* message) {
    return status.message().find(message) != absl::string_view::npos;
  });
}

// Transactions in progress, which advance when Poll() is called.
class EtcdClient {
 public:
  EtcdClient(std::vector<std::string> endpoints, EtcdAccess access)
      : endpoints_(std::move(endpoints)), access_(std::move(access)) {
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
                                          .on_done = std::move(on_done)});
    StartTransfer(call, now);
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
      const Duration timeout = call->stage == Stage::kAuthentication
                                   ? kAuthenticationTimeout
                                   : kBaseTimeout + byte_count * kTimeoutPerByte;
      if ((call->code || now > call->start_time + timeout) && FinishTransfer(*call, now)) {
        call = calls_.erase(call);
      } else {
        ++call;
      }
    }
  }

  void WaitForInput() { curl_multi_poll(multi_.get(), nullptr, 0, /*timeout_ms=*/10, nullptr); }

 private:
  enum class Stage : uint8_t { kFirstAttempt, kAuthentication, kSecondAttempt };

  struct Call {
    std::string request;
    size_t endpoint_index = 0;
    ResultCallback on_done;
    Stage stage = Stage::kFirstAttempt;
    std::string credentials;  // The request of kAuthentication.

    // Of the current transfer.
    Instant start_time;
    std::array<char, CURL_ERROR_SIZE> error_text{};
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{nullptr,
                                                                        &curl_slist_free_all};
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

  void StartTransfer(Call& call, Instant now) {
    const bool is_authentication = call.stage == Stage::kAuthentication;
    call.start_time = now;
    call.response.clear();
    call.code.reset();
    // Suppresses "Expect: 100-continue", which costs a large request one round trip.
    call.headers.reset(curl_slist_append(nullptr, "Expect:"));
    if (!is_authentication && !token_.empty()) {
      curl_slist_append(call.headers.get(), ("Authorization: " + token_).c_str());
    }
    const char* const path = is_authentication ? "/v3/auth/authenticate" : "/v3/kv/txn";
    CURL* const handle = call.handle.get();
    curl_easy_setopt(handle, CURLOPT_URL, (endpoints_[call.endpoint_index] + path).c_str());
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    // Otherwise, abandoning a call blocks until its name lookup has returned.
    curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, call.headers.get());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS,
                     (is_authentication ? call.credentials : call.request).c_str());
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &AppendResponse);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &call.response);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, call.error_text.data());
    if (access_.RequiresTls()) ConfigureTls(handle);
    curl_multi_add_handle(multi_.get(), handle);
  }

  void ConfigureTls(CURL* handle) const {
    const auto set_file = [&](CURLoption option, const std::string& path) {
      if (!path.empty()) curl_easy_setopt(handle, option, path.c_str());
    };
    curl_easy_setopt(handle, CURLOPT_DEFAULT_PROTOCOL, "https");
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "https");
    set_file(CURLOPT_CAINFO, access_.ca_file);
    set_file(CURLOPT_SSLCERT, access_.certificate_file);
    set_file(CURLOPT_SSLKEY, access_.key_file);
    if (access_.ca_file.empty()) return;
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // The system's CAs.
    curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  }

  // Starts the call's next transfer, or completes the call and returns true.
  bool FinishTransfer(Call& call, Instant now) {
    curl_multi_remove_handle(multi_.get(), call.handle.get());
    absl::StatusOr<TransactionResult> result =
        call.code == CURLE_OK ? DecodeResult(call.response) : DescribeTransferError(call);
    if (call.stage == Stage::kAuthentication) {
      if (result.ok()) {
        token_ = FindStringField(call.response, "token");
        call.stage = Stage::kSecondAttempt;
        StartTransfer(call, now);
        return false;
      }
    } else if (call.stage == Stage::kFirstAttempt && IsTokenNeeded(result.status())) {
      const absl::Status status = StartAuthentication(call, now);
      if (status.ok()) return false;
      result = status;
    }
    CompleteCall(call, std::move(result));
    return true;
  }

  absl::Status StartAuthentication(Call& call, Instant now) {
    const absl::StatusOr<Secrets> passwords =
        ReadSecrets(access_.password_file, kEtcdPasswordVariable);
    SLOTKV_RETURN_IF_ERROR(passwords.status());
    if (access_.user.empty() || passwords->empty()) {
      return absl::UnauthenticatedError("it requires a user (--etcd-user) and a password");
    }
    call.credentials = json{{"name", access_.user}, {"password", passwords->front()}}.dump(
        -1, ' ', /*ensure_ascii=*/false, json::error_handler_t::replace);
    call.stage = Stage::kAuthentication;
    StartTransfer(call, now);
    return absl::OkStatus();
  }

  // The details of a connection failure include its duration, and would make each one a new error.
  static absl::Status DescribeTransferError(const Call& call) {
    const CURLcode code = call.code.value_or(CURLE_OPERATION_TIMEDOUT);
    if (code == CURLE_COULDNT_CONNECT || call.error_text.front() == '\0') {
      return absl::UnavailableError(curl_easy_strerror(code));
    }
    return absl::UnavailableError(call.error_text.data());
  }

  void CompleteCall(Call& call, absl::StatusOr<TransactionResult> result) {
    if (!result.ok()) {
      endpoint_index_ = (call.endpoint_index + 1) % endpoints_.size();
      result = absl::UnavailableError(fmt::format("etcd at {}: {}", endpoints_[call.endpoint_index],
                                                  std::string(result.status().message())));
    }
    call.on_done(std::move(result));
  }

  std::vector<std::string> endpoints_;
  EtcdAccess access_;
  std::string token_;
  size_t endpoint_index_ = 0;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(),
                                                               &curl_multi_cleanup};
  std::list<Call> calls_;
};

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(io::EventLoop& loop, std::vector<std::string> endpoints, EtcdAccess access)
      : loop_(loop),
        client_(std::move(endpoints), std::move(access)),
        timer_(loop.CreateTimer([this] { Poll(); })) {}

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
  BlockingEtcdStore(std::vector<std::string> endpoints, EtcdAccess access)
      : client_(std::move(endpoints), std::move(access)) {}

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
                                               std::vector<std::string> endpoints,
                                               EtcdAccess access) {
  return std::make_unique<EtcdStore>(loop, std::move(endpoints), std::move(access));
}

std::unique_ptr<MetadataStore> CreateBlockingEtcdStore(std::vector<std::string> endpoints,
                                                       EtcdAccess access) {
  return std::make_unique<BlockingEtcdStore>(std::move(endpoints), std::move(access));
}

}  // namespace slotkv::control
