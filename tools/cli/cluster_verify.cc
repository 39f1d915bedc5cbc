// `slotkv cluster verify`: compares digests of the replicas' contents (server/digest_service.h).
//
// Replicas cannot be scanned at one instant while they are written. A slot whose digests disagree
// is therefore scanned again in many buckets, and each bucket has to agree in only one pass. The
// buckets that remain are compared key by key, except for keys that all replicas have rewritten.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <map>
#include <optional>
#include <thread>

#include "server/digest_service.h"
#include "tools/cli/cluster_changes.h"
#include "tools/cli/commands.h"

namespace slotkv::tools {
namespace {

using nlohmann::json;
using server::DigestService;

constexpr int kMaxPassCount = 6;
constexpr int kFirstListingPassIndex = 2;
constexpr auto kPassInterval = std::chrono::milliseconds(200);
// Limits a request to a few minutes of background reads.
constexpr size_t kMaxKeysPerRequest = 4'000'000;

// By key hash, the checksum on each replica in the order of their nodes. Zero if it is absent.
using RecordTable = std::map<uint64_t, std::array<uint64_t, protocol::kReplicaCount>>;

struct SlotState {
  enum class Verdict : uint8_t { kUnverified, kEqual, kDifferent };

  Verdict verdict = Verdict::kUnverified;
  size_t key_count = 0;
  std::vector<bool> has_agreed = {false};       // By bucket.
  std::optional<RecordTable> disputed_records;  // As they were first listed.
  size_t rewritten_key_count = 0;

  std::vector<size_t> ListDisputedBuckets() const {
    std::vector<size_t> buckets;
    for (size_t bucket = 0; bucket < has_agreed.size(); ++bucket) {
      if (!has_agreed[bucket]) buckets.push_back(bucket);
    }
    return buckets;
  }
};
using Verdict = SlotState::Verdict;

// Returns whether each key of the disputed buckets has agreed once, or has changed on every
// replica.
bool CompareRecords(const std::vector<json>& replicas, SlotState& state) {
  RecordTable records;
  for (size_t index = 0; index < protocol::kReplicaCount; ++index) {
    const json entries = replicas[index].value("records", json());
    if (entries.is_null()) return false;
    for (const json& entry : entries) records[entry.at(0).get<uint64_t>()][index] = entry.at(1);
  }
  if (!state.disputed_records) state.disputed_records = records;
  std::erase_if(*state.disputed_records, [&](const auto& entry) {
    const auto& [key_hash, first_checksums] = entry;
    const auto& checksums = records[key_hash];
    if (state.has_agreed[key_hash % state.has_agreed.size()] ||
        std::ranges::count(checksums, checksums.front()) == protocol::kReplicaCount) {
      return true;
    }
    const bool is_rewritten = std::ranges::equal(checksums, first_checksums, std::not_equal_to());
    state.rewritten_key_count += is_rewritten ? 1 : 0;
    return is_rewritten;
  });
  return state.disputed_records->empty();
}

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
  if (std::ranges::count(state.has_agreed, false) == 0 || CompareRecords(replicas, state)) {
    state.verdict = Verdict::kEqual;
  } else if (state.has_agreed.size() == 1) {
    state.has_agreed.resize(
        std::clamp<size_t>(state.key_count, 2, DigestService::kMaxTotalBucketCount));
  }
}

// Waits while `node` executes the request of another run, which may have been interrupted.
json RequestDigests(const AdminClient& node, const json& request) {
  json reply;
  WaitUntil(std::chrono::steady_clock::now() + node.timeout, [&]() -> std::string {
    try {
      reply = node.Execute(request);
      return "";
    } catch (const std::exception& error) {
      // WaitUntil() would also retry a failed connection.
      std::string message = error.what();
      if (!message.ends_with(DigestService::kBusyMessage)) throw std::runtime_error(message);
      return message;
    }
  });
  return reply;
}

class Verification {
 public:
  explicit Verification(const ClusterFlags& flags)
      : seed_(flags.CreateClient()), slots_(kSlotCount) {}

  // Scans the slots that have no verdict yet.
  void RunPass(int pass_index) {
    ListNodes();
    for (size_t slot = 0; slot < kSlotCount;) {
      json requested = json::array();
      json listed_buckets = json::array();
      size_t bucket_count = 0;
      for (; slot < kSlotCount && requested.size() < max_request_slot_count_; ++slot) {
        if (slots_[slot].verdict != Verdict::kUnverified) continue;
        bucket_count += slots_[slot].has_agreed.size();
        if (bucket_count > DigestService::kMaxTotalBucketCount) break;
        std::vector<size_t> buckets = slots_[slot].ListDisputedBuckets();
        if (pass_index < kFirstListingPassIndex || slots_[slot].has_agreed.size() == 1 ||
            buckets.size() > DigestService::kMaxListedBucketCount) {
          buckets.clear();
        }
        if (listed_buckets.size() + buckets.size() > DigestService::kMaxListedBucketCount) break;
        for (const size_t bucket : buckets) listed_buckets.push_back({slot, bucket});
        requested.push_back({slot, slots_[slot].has_agreed.size()});
      }
      if (!requested.empty()) CompareSlots(requested, listed_buckets);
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

  size_t CountKeys(size_t SlotState::*field) const {
    size_t key_count = 0;
    for (const SlotState& state : slots_) key_count += state.*field;
    return key_count;
  }

 private:
  void ListNodes() {
    const json status = seed_.GetStatus();
    for (const std::string& conflict :
         status.value("address_conflicts", std::vector<std::string>())) {
      throw std::runtime_error(conflict);
    }
    AdminClient client = seed_;
    client.timeout = std::chrono::hours(1);
    nodes_.clear();
    for (const json& node : status.at("nodes")) {
      client.address = node.at("address");
      if (node.at("state") == "up") nodes_.push_back(client);
    }
  }

  void CompareSlots(const json& requested, const json& listed_buckets) {
    const json request{
        {"command", "digest"}, {"slots", requested}, {"listed_buckets", listed_buckets}};
    std::vector<std::future<json>> replies;
    replies.reserve(nodes_.size());
    for (const AdminClient& node : nodes_) {
      replies.push_back(
          std::async(std::launch::async, [&] { return RequestDigests(node, request); }));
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

  AdminClient seed_;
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
  const size_t key_count = verification.CountKeys(&SlotState::key_count);
  const size_t rewritten_count = verification.CountKeys(&SlotState::rewritten_key_count);
  if (flags.is_json) {
    json report{{"equal", is_equal},
                {"key_count", key_count},
                {"different_slots", different},
                {"unverified_slots", unverified}};
    if (rewritten_count > 0) report["rewritten_key_count"] = rewritten_count;
    fmt::print("{}\n", report.dump());
  } else if (is_equal) {
    fmt::print("The three replicas of every slot are equal: {} keys.\n", key_count);
    if (rewritten_count > 0) {
      fmt::print("{} of them were not compared, because every replica rewrote them meanwhile.\n",
                 rewritten_count);
    }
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
