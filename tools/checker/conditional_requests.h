// Random conditional writes, as the simulator and the recorder send them over either protocol.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "protocol/resp_reply.h"
#include "slotkv/client.h"
#include "tools/checker/linearizability.h"

namespace slotkv::checker {

struct ConditionalRequest {
  OperationType type = OperationType::kPut;
  Options options;
};

// Returns a write that the native client can send, if `is_native`, or any that RESP can. It may
// require `likely_value`.
ConditionalRequest DrawConditionalRequest(uint64_t random_bits, bool is_native,
                                          uint64_t likely_value);

// In both, `value` is that of a put, and `expected_value` the bytes of Options::expected_value.
WriteItem MakeWriteItem(const Options& options, std::string_view key,
                        std::optional<std::string_view> value, std::string_view expected_value);
std::vector<std::string> MakeRespCommand(OperationType type, const Options& options,
                                         std::string_view key, std::string_view value,
                                         std::string_view expected_value);

// Records the successful `reply` to that command. `parse_value` returns the ID of a value.
void RecordRespReply(const protocol::RespValue& reply,
                     absl::FunctionRef<uint64_t(std::string_view)> parse_value, Options& options);

// Sets `options.expiry` for a write with these times in nanoseconds, assuming exact clocks.
// `end_time` is nullopt while the outcome is unknown.
void SetExpiryWindow(int64_t start_time, std::optional<int64_t> end_time, Options& options);

}  // namespace slotkv::checker
