#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "protocol/batch_format.h"
#include "protocol/mutation.h"
#include "storage/reservation.h"

namespace slotkv::replication {

// What to do with a write now.
struct WriteDecision {
  enum class Action : uint8_t { kHold, kPark, kLoadValue, kFinish, kAppend, kAwaitLastEntry };

  Action action;
  // Unless for kFinish, it is reported after the commit.
  protocol::KeyStatus status = protocol::KeyStatus::kOk;
  std::string_view mutations;  // For kAppend.
  bool has_effect = true;      // ResendGuard resets it if it knows that the keys stay as they are.
  bool is_new = true;          // It resets this if the write may be a harmless resend.
  storage::Reservation reservation;  // For `mutations`.
};

// The status of a request, by the type of its entry.
inline constexpr std::array<protocol::KeyStatus, protocol::kEntryTypeCount> kEntryStatuses = {
    protocol::KeyStatus::kOk,
    protocol::KeyStatus::kConditionFailed,
    protocol::KeyStatus::kDiskFull,
    protocol::KeyStatus::kIndexFull,
    protocol::KeyStatus::kTableReplaced,
    protocol::KeyStatus::kRowSizeMismatch};

// That its result is in range is the condition of a row update.
inline protocol::KeyStatus GetEntryStatus(protocol::EntryType type, bool is_update) {
  return is_update && type == protocol::EntryType::kConditionFailed
             ? protocol::KeyStatus::kResultOutOfRange
             : kEntryStatuses[static_cast<size_t>(type)];
}

// Returns nullopt if no entry can record `status`.
inline std::optional<protocol::EntryType> FindEntryType(protocol::KeyStatus status) {
  if (status == protocol::KeyStatus::kResultOutOfRange)
    return protocol::EntryType::kConditionFailed;
  const auto* const entry = std::ranges::find(kEntryStatuses, status);
  if (entry == kEntryStatuses.end()) return std::nullopt;
  return static_cast<protocol::EntryType>(entry - kEntryStatuses.begin());
}

}  // namespace slotkv::replication
