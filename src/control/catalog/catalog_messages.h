// The messages between the catalog services of different nodes. See docs/formats/tables.md.
#pragma once

#include "base/field_codec.h"
#include "protocol/catalog/catalog_commands.h"
#include "protocol/catalog/slot_task.h"

namespace slotkv::control {

// To the controller. It is repeated until the sender has executed the command.
struct CommandRequest {
  static auto GetFields(auto& self) { return std::tie(self.attempt); }

  protocol::IdentifiedCommand attempt;
};

// See FreezeRelease.
enum class ReleaseStage : uint8_t { kNone, kAwaitingPromises, kReleased, kMaxValue = kReleased };

// From the controller. The answer is a NodeProgress.
struct ProgressRequest {
  static auto GetFields(auto& self) {
    return std::tie(self.stamp, self.barrier_version, self.stage);
  }

  protocol::CatalogStamp stamp;                  // The other fields apply to this catalog.
  protocol::CatalogVersion barrier_version = 0;  // Of a barrier that has completed, or zero.
  ReleaseStage stage = ReleaseStage::kNone;      // Of its pending publications.
};

// To the controller, also whenever it changes. Each field states a fact that stays true.
struct NodeProgress {
  static auto GetFields(auto& self) {
    return std::tie(self.installed_version, self.stored_version, self.tasks, self.promised_stamp);
  }

  protocol::CatalogVersion installed_version = 0;  // No core uses an older catalog.
  protocol::CatalogVersion stored_version = 0;
  std::vector<protocol::TaskProgress> tasks;
  protocol::CatalogStamp promised_stamp;  // See FreezeRelease.
};

// The answer is a SnapshotPage.
struct SnapshotRequest {
  static auto GetFields(auto& self) { return std::tie(self.stamp, self.offset); }

  protocol::CatalogStamp stamp;  // Of the earlier pages. Ignored if `offset` is zero.
  uint64_t offset = 0;
};

struct SnapshotPage {
  static auto GetFields(auto& self) {
    return std::tie(self.head_version, self.stamp, self.total_size, self.offset, self.bytes);
  }

  MapVersion head_version = 0;  // CatalogHead::map_version at the sender.
  protocol::CatalogStamp stamp;
  uint64_t total_size = 0;  // Zero if the sender has only the outdated catalog `stamp`.
  uint64_t offset = 0;
  std::string bytes;
};

// From the controller to the leader of the key's slot. See replication::AccessLegacyKey().
struct LegacyKeyRequest {
  static auto GetFields(auto& self) { return std::tie(self.key, self.should_delete); }
  bool operator==(const LegacyKeyRequest&) const = default;

  std::string key;
  bool should_delete = false;
};

struct LegacyKeyReply {
  static auto GetFields(auto& self) { return std::tie(self.request, self.value); }

  LegacyKeyRequest request;
  std::optional<std::string> value;
};

using CatalogMessage = std::variant<CommandRequest, ProgressRequest, NodeProgress, SnapshotRequest,
                                    SnapshotPage, LegacyKeyRequest, LegacyKeyReply>;

}  // namespace slotkv::control
