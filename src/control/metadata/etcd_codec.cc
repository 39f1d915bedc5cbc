#include "control/metadata/etcd_codec.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include "base/check.h"
#include "base/json.h"

namespace slotkv::control {
namespace {

using nlohmann::json;

constexpr size_t kMaxQuotedBytes = 200;

json EncodeRange(const KeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

json EncodePut(const KeyValue& put) {
  return {{"request_put",
           {{"key", absl::Base64Escape(put.key)}, {"value", absl::Base64Escape(put.value)}}}};
}

absl::Status MakeMalformedResponseError(const std::string& body) {
  return absl::UnavailableError(
      fmt::format("response is not a transaction's result or a member list: \"{}\"",
                  absl::CHexEscape(body.substr(0, kMaxQuotedBytes))));
}

}  // namespace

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
  for (const KeyValue& put : transaction.puts) success.push_back(EncodePut(put));
  for (const KeyValue& put : transaction.fallback_puts) failure.push_back(EncodePut(put));
  for (const KeyRange& range : transaction.reads) {
    failure.push_back({{"request_range", EncodeRange(range)}});
    success.push_back(failure.back());
  }
  return json{{"compare", conditions}, {"success", success}, {"failure", failure}}.dump();
}

absl::StatusOr<json> ParseEtcdResponse(const std::string& body) try {
  json response = ParseJson(body);
  if (response.contains("header")) return absl::StatusOr<json>(absl::in_place, std::move(response));
  const std::string message = response.value("message", json("no header")).dump();
  return absl::StrContains(message, "database space exceeded")
             ? absl::ResourceExhaustedError(message)
             : absl::UnavailableError(message);
} catch (const json::exception&) {
  return MakeMalformedResponseError(body);
}

// The gateway omits fields that have their default values.
absl::StatusOr<TransactionResult> DecodeTransactionResult(
    const absl::StatusOr<json>& response) try {
  SLOTKV_RETURN_IF_ERROR(response.status());
  TransactionResult result{.is_committed = response->value("succeeded", false)};
  for (const json& operation : response->value("responses", json::array())) {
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
  return MakeMalformedResponseError(response->dump());
}

absl::StatusOr<EtcdTopology> DecodeMemberList(const absl::StatusOr<json>& response) try {
  SLOTKV_RETURN_IF_ERROR(response.status());
  EtcdTopology topology;
  for (const json& member : response->at("members")) {
    if (member.value("isLearner", false)) continue;
    topology.voters.push_back(
        {.peer_urls = member.at("peerURLs").get<std::vector<std::string>>(),
         .client_urls = member.value("clientURLs", std::vector<std::string>())});
  }
  return topology;
} catch (const json::exception&) {
  return MakeMalformedResponseError(response->dump());
}

}  // namespace slotkv::control
