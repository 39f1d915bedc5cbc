// Decodes the input as a control message and as a slot map. What decodes must survive a round trip,
// and a map must also survive the controller's step.
#include "base/check.h"
#include "base/checksum.h"
#include "control/confirmation/map_confirmation.h"
#include "control/messages.h"
#include "control/placement/reconciler.h"

namespace slotkv::control {
namespace {

void CheckMap(std::string_view input) {
  // The fuzzer cannot guess the header or the checksum.
  constexpr size_t kBaseHeaderBytes = 1 + sizeof(protocol::MapStamp);
  std::string snapshot = EncodeSlotMap(protocol::CreateEmptyMap()).substr(0, kBaseHeaderBytes);
  snapshot.append(input);
  AppendFixed(snapshot, ComputeChecksum(snapshot));
  const absl::StatusOr<protocol::SlotMap> map = protocol::DecodeSlotMap(snapshot);
  if (!map.ok() || map->version == UINT64_MAX) return;
  SLOTKV_CHECK(protocol::DecodeSlotMap(EncodeSlotMap(*map)).value() == *map);

  protocol::SlotMap next = *map;
  ++next.version;
  Reconciler(/*repair_delay=*/{}).Reconcile(next, {});
  SLOTKV_CHECK(CoversEpochs(next, *map));
  protocol::SlotMap decoded = *map;
  SLOTKV_CHECK(ApplyMapDelta(EncodeMapDelta(*map, next), decoded).ok() && decoded == next);
}

void CheckMessage(std::string_view input) {
  if (const std::optional<Message> message = DecodeMessage(input)) {
    SLOTKV_CHECK(DecodeMessage(EncodeMessage(*message)) == message);
  }
}

}  // namespace
}  // namespace slotkv::control

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(bytes), size);
  slotkv::control::CheckMessage(input);
  slotkv::control::CheckMap(input);
  return 0;
}
