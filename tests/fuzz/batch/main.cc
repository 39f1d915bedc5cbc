// Checks that the items of every accepted request frame encode back to its body.
#include "base/check.h"
#include "protocol/batch_request.h"
#include "protocol/row/row_arithmetic.h"

namespace slotkv::protocol {
namespace {

// The request ID selects the table, and the key also serves as the stored value.
void CheckUpdate(const WriteItem& item) {
  const auto [nonce, timestamp_ms] = item.header.request;
  using enum Optimizer::Type;
  const std::array<Optimizer, 4> optimizers = {
      {{kNone}, {kSgd}, {kAdagrad, 1e-10}, {kRowwiseAdagrad, 1e-10}}};
  const TableDefinition table{.name = "t",
                              .dtype = static_cast<ElementType>(nonce % kElementTypes.size()),
                              .dimension = static_cast<uint32_t>(timestamp_ms / 4 % 16),
                              .optimizer = optimizers[timestamp_ms % 4]};
  if (CheckTableDefinition(table)) return;
  const std::vector<char> zeros(GetStoredBytes(table));
  std::vector<char> result = zeros;
  const auto& [type, key, operand, expiry_time_ms] = item.mutation;
  const KeyStatus status = ApplyRowUpdate(table, {item.update, key, operand, key}, result.data());
  SLOTKV_CHECK(status == KeyStatus::kOk || result == zeros);
}

void CheckFrame(std::string_view input) {
  ByteReader reader(input);
  const auto header = reader.ReadFixed<FrameHeader>();
  const std::string_view body = reader.GetRemainder();
  const bool is_get = header.type == FrameType::kGet || header.type == FrameType::kGetWithExpiry;
  if (CheckRequestHeader(header).has_value() || CheckRequestBody(header, body).has_value() ||
      (!is_get && header.type != FrameType::kWrite)) {
    return;
  }
  std::string encoded_body;
  const RequestTiming timing = ReadRequestTiming(header, reader);
  if ((header.flags & kTimingFlag) != 0) AppendFixed(encoded_body, timing);
  const ClockClaim claim = ReadClockClaim(header, reader);
  if ((header.flags & kClockFlag) != 0) AppendFixed(encoded_body, claim);
  const std::string_view checks = ReadTableChecks(header, reader);
  if ((header.flags & GetTableChecksFlag(header.type)) != 0) {
    AppendFixed(encoded_body, static_cast<uint32_t>(checks.size() / sizeof(TableCheck)));
    encoded_body.append(checks);
  }
  for (size_t index = 0; index < header.item_count; ++index) {
    if (is_get) {
      const std::string_view key = ReadGetItem(reader);
      AppendFixed(encoded_body, static_cast<uint16_t>(key.size()));
      encoded_body.append(key);
    } else {
      const WriteItem item = ReadWriteItem(reader);
      AppendFixed(encoded_body, item.header);
      if ((item.header.flags & kOptionsFlag) != 0) AppendFixed(encoded_body, item.options);
      encoded_body.append(item.expected_value);
      if (item.update.IsSet()) {
        AppendFixed(encoded_body, item.update);
        CheckUpdate(item);
      }
      SLOTKV_CHECK(item.options.expiry_ms <= kMaxExpiryMs && !item.mutation.HasExpiry());
      AppendMutation(encoded_body, item.mutation);
    }
  }
  SLOTKV_CHECK(reader.IsValid() && encoded_body == body);
}

}  // namespace
}  // namespace slotkv::protocol

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  slotkv::protocol::CheckFrame({reinterpret_cast<const char*>(data), size});
  return 0;
}
