// `slotkv cluster verify`: compares digests of the replicas' contents (server/digest_service.h).
//
// Replicas cannot be scanned at one instant while they are written. A slot whose digests disagree
// is therefore scanned again in many buckets, and each bucket has to agree in only one pass.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <map>
#include <thread>

#include "server/digest_service.h"
#include "tools/cli/cluster_changes.h"
#include "tools/cli/commands.h"

namespace slotkv::tools {
namespace {

using nlohmann::json;
using server::DigestService;

constexpr int kMaxPassCount = 6;
constexpr auto kPassInterval = std::chrono::milliseconds(200);
// Limits a request to a few minutes of background reads.
constexpr size_t kMaxKeysPerRequest = 4'000'000;

struct SlotState {
  enum class Verdict : uint8_t { kUnverified, kEqual, kDifferent };

  Verdict verdict = Verdict::kUnverified;
  size_t key_count = 0;
  std::vector<bool> has_agreed = {false};  // By bucket.
};
using Verdict = SlotState::Verdict;

// Updates `state` from one pass's answers of the slot's voters.
void CompareReplicas(const std::vector<json>& replicas, SlotState& state) {
  const auto is_unreadable = [](const json& replica) { return !replica.at("is_readable"); };
  if (replicas.size() < protocol::kReplicaCount || std::ranges::any_of(replicas, is_unreadable)) {
    return;
  }
  const auto all_agree = [&](auto get_field) {
    return std::ranges::all_of(replicas, [&](const json& replica) {
      return get_field(replica) == get_field(replicas.front());
    });
  };
  state.key_count = replicas.front().at("key_count");
  const bool is_same_position =
      !replicas.front().at("sequence").is_null() &&
      all_agree([](const json& replica) { return replica.at("sequence"); });
  for (size_t bucket = 0; bucket < state.has_agreed.size(); ++bucket) {
    if (all_agree([bucket](const json& replica) { return replica.at("digests").at(bucket); })) {
      state.has_agreed[bucket] = true;
    } else if (is_same_position) {
      state.verdict = Verdict::kDifferent;
      return;
    }
  }
  if (std::ranges::count(state.has_agreed, false) == 0) {
    state.verdict = Verdict::kEqual;
  } else if (state.has_agreed.size() == 1) {
    state.has_agreed.resize(
        std::clamp<size_t>(state.key_count, 2, DigestService::kMaxTotalBucketCount));
  }
}

class Verification {
 public:
  explicit Verification(const ClusterFlags& flags) : flags_(flags), slots_(kSlotCount) {}

  // Scans the slots that have no verdict yet.
  void RunPass(int pass_index) {
    ListNodes();
    for (size_t slot = 0; slot < kSlotCount;) {
      json requested = json::array();
      size_t bucket_count = 0;
      for (; slot < kSlotCount && requested.size() < max_request_slot_count_; ++slot) {
        if (slots_[slot].verdict != Verdict::kUnverified) continue;
        bucket_count += slots_[slot].has_agreed.size();
        if (bucket_count > DigestService::kMaxTotalBucketCount) break;
        requested.push_back({slot, slots_[slot].has_agreed.size()});
      }
      if (!requested.empty()) CompareSlots(requested);
      if (isatty(STDERR_FILENO) != 0) {
        fmt::print(stderr, "pass {}: slot {} of {}\r", pass_index + 1, slot, kSlotCount);
      }
    }
  }

  std::vector<size_t> ListSlots(Verdict verdict) const {
    std::vector<size_t> slots;
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      if (slots_[slot].verdict == verdict) slots.push_back(slot);
    }
    return slots;
  }

  size_t GetKeyCount() const {
    size_t key_count = 0;
    for (const SlotState& state : slots_) key_count += state.key_count;
    return key_count;
  }

 private:
  void ListNodes() {
    AdminClient client = flags_.CreateClient();
    const json status = client.GetStatus();
    client.timeout = std::chrono::hours(1);
    nodes_.clear();
    for (const json& node : status.at("nodes")) {
      client.address = node.at("address");
      if (node.at("state") == "up") nodes_.push_back(client);
    }
  }

  void CompareSlots(const json& requested) {
    const json request{{"command", "digest"}, {"slots", requested}};
    std::vector<std::future<json>> replies;
    replies.reserve(nodes_.size());
    for (const AdminClient& node : nodes_) {
      replies.push_back(std::async(std::launch::async, [&] { return node.Execute(request); }));
    }
    std::map<size_t, std::vector<json>> replicas;
    for (std::future<json>& future : replies) {
      const json reply = future.get();
      for (const json& replica : reply.at("replicas")) {
        replicas[replica.at("slot")].push_back(replica);
      }
    }
    size_t max_key_count = 1;
    for (const auto& [slot, answers] : replicas) {
      CompareReplicas(answers, slots_.at(slot));
      max_key_count = std::max(max_key_count, slots_[slot].key_count);
    }
    max_request_slot_count_ =
        std::clamp<size_t>(kMaxKeysPerRequest / max_key_count, 1, DigestService::kMaxSlotCount);
  }

  const ClusterFlags& flags_;
  std::vector<AdminClient> nodes_;
  std::vector<SlotState> slots_;
  size_t max_request_slot_count_ = 1;
};

std::string DescribeSlots(std::span<const size_t> slots) {
  constexpr size_t kMaxListedCount = 10;
  return fmt::format("{} slots ({}{})", slots.size(),
                     fmt::join(slots.first(std::min(slots.size(), kMaxListedCount)), ", "),
                     slots.size() > kMaxListedCount ? ", ..." : "");
}

void RunVerify(const ClusterFlags& flags) {
  Verification verification(flags);
  for (int pass_index = 0; pass_index < kMaxPassCount; ++pass_index) {
    verification.RunPass(pass_index);
    if (verification.ListSlots(Verdict::kUnverified).empty()) break;
    std::this_thread::sleep_for(kPassInterval);
  }
  const std::vector<size_t> different = verification.ListSlots(Verdict::kDifferent);
  const std::vector<size_t> unverified = verification.ListSlots(Verdict::kUnverified);
  const bool is_equal = different.empty() && unverified.empty();
  if (flags.is_json) {
    fmt::print("{}\n", json{{"equal", is_equal},
                            {"key_count", verification.GetKeyCount()},
                            {"different_slots", different},
                            {"unverified_slots", unverified}}
                           .dump());
  } else if (is_equal) {
    fmt::print("The three replicas of every slot are equal: {} keys.\n",
               verification.GetKeyCount());
  }
  if (!different.empty()) {
    throw std::runtime_error("the replicas differ in " + DescribeSlots(different));
  }
  if (!unverified.empty()) {
    throw std::runtime_error(fmt::format(
        "no difference was found, but {} were not fully compared: they lack three readable voters, "
        "or some key was written during each of {} passes",
        DescribeSlots(unverified), kMaxPassCount));
  }
}

}  // namespace

void AddVerifyCommand(CLI::App& cluster) {
  AddClusterCommand<ClusterFlags>(cluster, "verify", "Compare the contents of all replicas",
                                  RunVerify);
}

}  // namespace slotkv::tools
