// The requests and responses of etcd's JSON gateway. No I/O.
#pragma once

#include <nlohmann/json.hpp>

#include "control/metadata/metadata_store.h"

namespace slotkv::control {

std::string EncodeTransaction(const Transaction& transaction);

// Returns the JSON object in `body`, or the error that it reports: kResourceExhausted if etcd is at
// its space quota, and kUnavailable otherwise.
absl::StatusOr<nlohmann::json> ParseEtcdResponse(const std::string& body);

// These take a result of ParseEtcdResponse(), and pass its error on.
absl::StatusOr<TransactionResult> DecodeTransactionResult(
    const absl::StatusOr<nlohmann::json>& response);
absl::StatusOr<EtcdTopology> DecodeMemberList(const absl::StatusOr<nlohmann::json>& response);

}  // namespace slotkv::control
