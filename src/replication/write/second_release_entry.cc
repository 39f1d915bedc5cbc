#include "replication/write/second_release_entry.h"

#include "protocol/slot_hash.h"

namespace slotkv::replication {
namespace {

// The multiplier is odd, so distinct nonces stay distinct and only zero becomes zero.
std::array<uint64_t, protocol::kEntryTypeCount> DeriveNonces(uint64_t nonce) {
  std::array<uint64_t, protocol::kEntryTypeCount> nonces{nonce};
  for (size_t index = 1; index < nonces.size(); ++index) {
    nonces[index] = nonces[index - 1] * 0x9E3779B97F4A7C17;
  }
  return nonces;
}

// Returns the delete of a key that belongs to another slot. It changes nothing, but unlike an empty
// entry it is subject to the limits on uncommitted entries.
std::string_view GetNoOpMutation(SlotId slot) {
  using namespace std::string_view_literals;
  constexpr std::string_view kDeleteOfEmptyKey = "\2\0\0\0\0\0\0\0"sv;
  constexpr std::string_view kDeleteOfKeyA = "\2\0\1\0\0\0\0\0A"sv;
  return protocol::ComputeSlot("") == slot ? kDeleteOfKeyA : kDeleteOfEmptyKey;
}

}  // namespace

protocol::LogEntry EncodeForSecondRelease(protocol::LogEntry entry, SlotId slot) {
  entry.request.nonce = DeriveNonces(entry.request.nonce)[static_cast<size_t>(entry.type)];
  entry.type = protocol::EntryType::kWrite;
  if (entry.mutations.empty()) entry.mutations = GetNoOpMutation(slot);
  return entry;
}

RequestMatcher::RequestMatcher(protocol::RequestId request)
    : nonces_(DeriveNonces(request.nonce)) {}

}  // namespace slotkv::replication
