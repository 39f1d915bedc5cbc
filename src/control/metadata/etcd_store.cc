#include "control/metadata/etcd_store.h"

#include <curl/curl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <future>
#include <list>
#include <nlohmann/json.hpp>
#include <stop_token>

#include "base/check.h"
#include "base/secrets.h"
#include "control/metadata/etcd_codec.h"
#include "control/metadata/etcd_timeout.h"
#include "tls/context.h"

namespace slotkv::control {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;
using Response = absl::StatusOr<json>;
using ResponseCallback = Callback<void(const Response&)>;

constexpr Duration kMinBlockingTimeout = 2s;     // No failover waits for a command-line tool.
constexpr Duration kAuthenticationTimeout = 3s;  // etcd hashes the password slowly on purpose.
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kTimeoutPerByte = 1us;  // Of the request, and of the response so far.
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMaxPollInterval = 5ms;
constexpr const char* kMemberListPath = "/v3/cluster/member/list";
constexpr size_t kMaxResponseBytes = 16 * kMiB;
// Transfers that continue after their calls have timed out, to measure the latency.
constexpr int kMaxLateTransferCount = 4;

// Returns whether `status` says that etcd executed nothing because the token is absent or outdated.
bool IsTokenNeeded(const absl::Status& status) {
  constexpr std::array kMessages = {"user name is empty", "invalid auth token",
                                    "revision of auth store is old", "revision in header is old"};
  return std::ranges::any_of(kMessages, [&](const char* message) {
    return status.message().find(message) != absl::string_view::npos;
  });
}

// Returns the earliest expiry time of the certificates that the server of `handle` has presented.
std::optional<int64_t> FindCertificateExpiryTime(CURL* handle) {
  constexpr std::string_view kFieldName = "Expire date:";
  curl_certinfo* chain = nullptr;
  curl_easy_getinfo(handle, CURLINFO_CERTINFO, &chain);
  std::optional<int64_t> expiry_time;
  for (int index = 0; chain != nullptr && index < chain->num_of_certs; ++index) {
    for (const curl_slist* field = chain->certinfo[index]; field != nullptr; field = field->next) {
      if (!std::string_view(field->data).starts_with(kFieldName)) continue;
      const int64_t time = curl_getdate(field->data + kFieldName.size(), nullptr);
      if (time >= 0) expiry_time = std::min(time, expiry_time.value_or(time));
    }
  }
  return expiry_time;
}

// Calls in progress, which advance when Poll() is called.
class EtcdClient {
 public:
  EtcdClient(std::vector<std::string> endpoints, EtcdAccess access, Duration min_timeout)
      : endpoints_(std::move(endpoints)), access_(std::move(access)), timeout_(min_timeout) {
    SLOTKV_CHECK(!endpoints_.empty());
  }
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;
  ~EtcdClient() {
    for (const Call& call : calls_) curl_multi_remove_handle(multi_.get(), call.handle.get());
  }

  bool IsIdle() const { return calls_.empty(); }
  const std::vector<std::string>& GetEndpoints() const { return endpoints_; }
  const EtcdAccess& GetAccess() const { return access_; }

  void StartCall(const char* path, std::string request, ResponseCallback on_done, Instant now) {
    Call& call = calls_.emplace_back(Call{.path = path,
                                          .request = std::move(request),
                                          .endpoint_index = endpoint_index_,
                                          .on_done = std::move(on_done)});
    StartTransfer(call, now);
  }

  // Returns `topology` with the failed endpoints and the certificates. It blocks until each
  // endpoint has answered or timed out, or until `stop` is requested. Requires: IsIdle().
  EtcdTopology ProbeEndpoints(EtcdTopology topology, const std::stop_token& stop) {
    if (!access_.certificate_file.empty()) {
      // The file is its own list of CAs, since this context verifies nothing.
      const auto context = tls::Context::Create(
          tls::Side::kClient,
          {access_.certificate_file, access_.certificate_file, access_.key_file});
      if (context.ok())
        topology.certificate_expiry_times[access_.certificate_file] = (*context)->GetExpiryTime();
    }
    // One at a time, since each connection holds its own copy of the CAs.
    for (size_t index = 0; index < endpoints_.size(); ++index) {
      StartTransfer(calls_.emplace_back(Call{.path = kMemberListPath,
                                             .request = "{}",
                                             .endpoint_index = index,
                                             .probe = &topology}),
                    std::chrono::steady_clock::now());
      while (!IsIdle()) {
        if (stop.stop_requested()) return topology;
        WaitForInput();
        Poll(std::chrono::steady_clock::now());
      }
    }
    return topology;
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
      const bool has_ended = call->probe  ? PollProbe(*call, now)
                             : call->code ? FinishTransfer(*call, now)
                                          : CheckTimeout(*call, now);
      call = has_ended ? calls_.erase(call) : std::next(call);
    }
  }

  void WaitForInput() { curl_multi_poll(multi_.get(), nullptr, 0, /*timeout_ms=*/10, nullptr); }

 private:
  enum class Stage : uint8_t { kFirstAttempt, kAuthentication, kSecondAttempt };

  struct Call {
    const char* path = nullptr;
    std::string request;
    size_t endpoint_index = 0;
    ResponseCallback on_done;       // Null once the call has timed out.
    EtcdTopology* probe = nullptr;  // Replaces `on_done` in a call of ProbeEndpoints().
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
    if (!is_authentication && !call.probe && !token_.empty()) {
      curl_slist_append(call.headers.get(), ("Authorization: " + token_).c_str());
    }
    const char* const path = is_authentication ? "/v3/auth/authenticate" : call.path;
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
    // Only a new connection shows the certificates.
    for (const CURLoption option :
         {CURLOPT_CERTINFO, CURLOPT_FRESH_CONNECT, CURLOPT_FORBID_REUSE}) {
      curl_easy_setopt(handle, option, call.probe ? 1L : 0L);
    }
    curl_easy_setopt(handle, CURLOPT_SSL_SESSIONID_CACHE, call.probe ? 0L : 1L);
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

  // Returns whether the probe of one endpoint has ended. Any response from a server with a valid
  // certificate shows a running member.
  bool PollProbe(Call& call, Instant now) {
    if (!call.code && now - call.start_time < kProbeTimeout) return false;
    curl_multi_remove_handle(multi_.get(), call.handle.get());
    EtcdTopology& topology = *call.probe;
    const std::string& endpoint = endpoints_[call.endpoint_index];
    if (call.code != CURLE_OK) {
      topology.failed_endpoints.push_back(endpoint);
    } else if (const std::optional<int64_t> time = FindCertificateExpiryTime(call.handle.get())) {
      topology.certificate_expiry_times[endpoint] = *time;
    }
    return true;
  }

  // Fails `call` if it has timed out. Returns true if its transfer is abandoned as well.
  bool CheckTimeout(Call& call, Instant now) {
    const auto byte_count = static_cast<int64_t>(call.request.size() + call.response.size());
    const Duration latency = now - call.start_time -
                             (call.stage == Stage::kAuthentication ? kAuthenticationTimeout
                                                                   : byte_count * kTimeoutPerByte);
    if (latency <= (call.on_done ? timeout_.GetTimeout() : kMaxEtcdTimeout)) return false;
    if (call.on_done) {
      CompleteCall(call, DescribeTransferError(call));
      const auto is_late = [](const Call& other) { return !other.on_done; };
      if (std::ranges::count_if(calls_, is_late) <= kMaxLateTransferCount) return false;
    }
    curl_multi_remove_handle(multi_.get(), call.handle.get());
    return true;
  }

  // Starts the call's next transfer, or completes the call and returns true.
  bool FinishTransfer(Call& call, Instant now) {
    curl_multi_remove_handle(multi_.get(), call.handle.get());
    Response response =
        call.code == CURLE_OK ? ParseEtcdResponse(call.response) : DescribeTransferError(call);
    const bool is_token_needed = IsTokenNeeded(response.status());
    if (call.stage != Stage::kAuthentication && (response.ok() || is_token_needed)) {
      timeout_.RecordReply(call.start_time, now);
    }
    if (!call.on_done) return true;
    if (call.stage == Stage::kAuthentication && response.ok()) {
      const json& token = (*response)["token"];
      token_ = token.is_string() ? token.get<std::string>() : "";
      call.stage = Stage::kSecondAttempt;
      StartTransfer(call, now);
      return false;
    }
    if (call.stage == Stage::kFirstAttempt && is_token_needed) {
      const absl::Status status = StartAuthentication(call, now);
      if (status.ok()) return false;
      response = status;
    }
    CompleteCall(call, response);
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

  void CompleteCall(Call& call, const Response& response) {
    ResponseCallback on_done = std::exchange(call.on_done, nullptr);
    if (response.ok()) return on_done(response);
    const absl::Status& status = response.status();
    if (!absl::IsResourceExhausted(status)) {
      endpoint_index_ = (call.endpoint_index + 1) % endpoints_.size();
      // A token contains a Raft index. A rebuilt etcd waits for that index and never answers.
      token_.clear();
    }
    on_done(
        absl::Status(status.code(), fmt::format("etcd at {}: {}", endpoints_[call.endpoint_index],
                                                std::string(status.message()))));
  }

  std::vector<std::string> endpoints_;
  EtcdAccess access_;
  EtcdTimeout timeout_;
  std::string token_;
  size_t endpoint_index_ = 0;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(),
                                                               &curl_multi_cleanup};
  std::list<Call> calls_;
};

class GatewayStore : public MetadataStore {
 public:
  GatewayStore(std::vector<std::string> endpoints, EtcdAccess access, Duration min_timeout)
      : client_(std::move(endpoints), std::move(access), min_timeout) {}

  void Execute(Transaction transaction,
               Callback<void(absl::StatusOr<TransactionResult>)> on_done) final {
    SendRequest("/v3/kv/txn", EncodeTransaction(transaction),
                [on_done = std::move(on_done)](const Response& response) mutable {
                  on_done(DecodeTransactionResult(response));
                });
  }

  void ReadTopology(Callback<void(absl::StatusOr<EtcdTopology>)> on_done) override {
    SendRequest(kMemberListPath, "{}",
                [this, on_done = std::move(on_done)](const Response& response) mutable {
                  absl::StatusOr<EtcdTopology> topology = DecodeMemberList(response);
                  if (topology.ok()) topology->other_addresses = client_.GetEndpoints();
                  on_done(std::move(topology));
                });
  }

 protected:
  EtcdClient& GetClient() { return client_; }

 private:
  virtual void SendRequest(const char* path, std::string request, ResponseCallback on_done) = 0;

  EtcdClient client_;
};

class EtcdStore final : public GatewayStore {
 public:
  EtcdStore(io::EventLoop& loop, std::vector<std::string> endpoints, EtcdAccess access)
      : GatewayStore(std::move(endpoints), std::move(access), kMinEtcdTimeout),
        loop_(loop),
        timer_(loop.CreateTimer([this] { Poll(); })) {}
  EtcdStore(const EtcdStore&) = delete;
  EtcdStore& operator=(const EtcdStore&) = delete;
  ~EtcdStore() override { stop_.request_stop(); }

  // The member list arrives within Poll(), which then continues for the probes.
  void ReadTopology(Callback<void(absl::StatusOr<EtcdTopology>)> on_done) override {
    GatewayStore::ReadTopology(
        [this, on_done = std::move(on_done)](absl::StatusOr<EtcdTopology> topology) mutable {
          if (!topology.ok()) return on_done(std::move(topology));
          probes_.push_back({StartProbe(*std::move(topology)), std::move(on_done)});
        });
  }

 private:
  struct Probe {
    std::future<EtcdTopology> result;
    Callback<void(absl::StatusOr<EtcdTopology>)> on_done;
  };

  // It has a thread of its own, because each new connection parses all CAs. With a system's bundle,
  // that would delay the heartbeats.
  std::future<EtcdTopology> StartProbe(EtcdTopology topology) {
    return std::async(
        std::launch::async,
        [endpoints = GetClient().GetEndpoints(), access = GetClient().GetAccess(),
         topology = std::move(topology), stop = stop_.get_token()] {
          return EtcdClient(endpoints, access, kProbeTimeout).ProbeEndpoints(topology, stop);
        });
  }

  void SendRequest(const char* path, std::string request, ResponseCallback on_done) override {
    last_start_time_ = loop_.GetTime();
    GetClient().StartCall(path, std::move(request), std::move(on_done), last_start_time_);
    timer_->Start(0ms);
  }

  void Poll() {
    const Instant now = loop_.GetTime();
    GetClient().Poll(now);
    while (!probes_.empty() && probes_.front().result.wait_for(0s) == std::future_status::ready) {
      probes_.front().on_done(probes_.front().result.get());
      probes_.pop_front();
    }
    if (GetClient().IsIdle() && probes_.empty()) return;
    timer_->StartIfInactive(
        std::clamp((now - last_start_time_) / 4, kMinPollInterval, kMaxPollInterval));
  }

  io::EventLoop& loop_;
  std::unique_ptr<io::Timer> timer_;
  Instant last_start_time_;
  std::stop_source stop_;
  std::list<Probe> probes_;
};

class BlockingEtcdStore final : public GatewayStore {
 public:
  BlockingEtcdStore(std::vector<std::string> endpoints, EtcdAccess access)
      : GatewayStore(std::move(endpoints), std::move(access), kMinBlockingTimeout) {}

 private:
  void SendRequest(const char* path, std::string request, ResponseCallback on_done) override {
    std::optional<Response> result;
    GetClient().StartCall(
        path, std::move(request), [&](const Response& response) { result.emplace(response); },
        std::chrono::steady_clock::now());
    while (!result) {
      GetClient().WaitForInput();
      GetClient().Poll(std::chrono::steady_clock::now());
    }
    on_done(*result);
  }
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
