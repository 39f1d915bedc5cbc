#include <absl/container/inlined_vector.h>
#include <sys/epoll.h>

#include <map>

#include "benchmarks/fleet/caller.h"
#include "benchmarks/fleet/frame_socket.h"
#include "client/core/node_cover.h"
#include "protocol/slot_hash.h"

namespace slotkv::bench::fleet {
namespace {

using protocol::FrameHeader;
using Clock = std::chrono::steady_clock;

constexpr Duration kHedgeDelay = std::chrono::microseconds(150);
constexpr Duration kTimeout = std::chrono::seconds(10);
constexpr protocol::ClockClaim kClaim{protocol::kMaxAnchorAge.count(), 2'000'000};

class BareCaller final : public Caller {
 public:
  BareCaller(const Topology& topology, bool uses_only_leaders)
      : routes_(*protocol::DecodeRoutingTable(topology.EncodeRoutes())),
        uses_only_leaders_(uses_only_leaders) {
    const auto tls_context = CreateTlsContext(topology, tls::Side::kClient);
    for (NodeId node = 0; node < topology.node_count; ++node) {
      FileDescriptor descriptor = OpenTcpSocket();
      const sockaddr_in address = topology.GetSocketAddress(node);
      CheckSystemCall(
          connect(descriptor.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
          "connect");
      WatchInput(epoll_, descriptor.Get(), node);
      sockets_.emplace_back(std::move(descriptor), tls_context);
    }
    while (!std::ranges::all_of(sockets_, &FrameSocket::IsEstablished)) PollReplies();
  }

  void PrepareBatch(std::span<GetItem> items) override {
    first_tag_ += messages_.size();
    messages_.clear();
    lookups_.clear();
    replicas_.clear();
    lookup_indexes_.clear();
    frames_.clear();
    for (GetItem& item : items) AddItem(item);
    missing_count_ = lookups_.size();

    std::vector<uint8_t> choices(lookups_.size());
    if (!uses_only_leaders_) cover_.ChooseNodes(replicas_, sockets_.size(), random_(), choices);
    std::map<NodeId, std::vector<size_t>> indexes_by_node;
    for (size_t index = 0; index < lookups_.size(); ++index) {
      lookups_[index].replica_index = choices[index];
      indexes_by_node[replicas_[index][choices[index]]].push_back(index);
    }
    for (const auto& [node, indexes] : indexes_by_node) EncodeMessage(node, indexes);
  }

  void FetchBatch() override {
    SendMessages(0);
    Duration delay = kHedgeDelay;
    for (Instant hedge_time = Clock::now() + delay; missing_count_ > 0;) {
      if (PollReplies() || Clock::now() < hedge_time) continue;
      if (delay > kTimeout) throw std::runtime_error("the mock nodes do not reply");
      const size_t sent_count = messages_.size();
      for (size_t index = 0; index < lookups_.size(); ++index) {
        Lookup& lookup = lookups_[index];
        if (lookup.destinations.empty()) continue;
        EncodeMessage(replicas_[index][++lookup.replica_index % protocol::kReplicaCount],
                      {&index, 1});
      }
      SendMessages(sent_count);
      hedge_time = Clock::now() + std::exchange(delay, 2 * delay);
    }
  }

 private:
  struct Lookup {
    std::string_view key;
    absl::InlinedVector<char*, 1> destinations;  // Empty once it is answered.
    size_t replica_index = 0;                    // Of its latest attempt.
  };

  struct Message {
    NodeId node;
    size_t first_index;  // In `lookup_indexes_`.
    size_t offset;       // In `frames_`.
    size_t size;
  };

  void AddItem(GetItem& item) {
    const auto lookup = std::ranges::find(lookups_, item.key, &Lookup::key);
    if (lookup != lookups_.end()) return lookup->destinations.push_back(item.buffer.data());
    lookups_.push_back({item.key, {item.buffer.data()}});
    const SlotId slot = protocol::ComputeSlot(item.key);
    const protocol::Followers& followers = routes_.followers[slot];
    replicas_.push_back({routes_.leaders[slot], followers[0], followers[1]});
  }

  void EncodeMessage(NodeId node, std::span<const size_t> indexes) {
    const FrameHeader header{
        .type = protocol::FrameType::kGet,
        .flags = protocol::kFollowerReadsFlag | protocol::kTimingFlag | protocol::kClockFlag,
        .body_size = static_cast<uint32_t>(sizeof(protocol::RequestTiming) + sizeof(kClaim) +
                                           indexes.size() * (sizeof(uint16_t) + kKeyBytes)),
        .tag = static_cast<uint32_t>(first_tag_ + messages_.size()),
        .item_count = static_cast<uint32_t>(indexes.size())};
    messages_.push_back(
        {node, lookup_indexes_.size(), frames_.size(), sizeof(header) + header.body_size});
    const protocol::RequestTiming timing{
        static_cast<uint64_t>(Clock::now().time_since_epoch().count())};
    frames_.append(AsBytes(header)).append(AsBytes(timing)).append(AsBytes(kClaim));
    for (const size_t index : indexes) {
      lookup_indexes_.push_back(index);
      frames_.append(AsBytes(uint16_t{kKeyBytes})).append(lookups_[index].key);
    }
  }

  void SendMessages(size_t first_index) {
    for (const Message& message : std::span(messages_).subspan(first_index)) {
      sockets_[message.node].SendFrames({&frames_[message.offset], message.size});
    }
  }

  // Returns whether any socket had input.
  bool PollReplies() {
    const int event_count = epoll_wait(epoll_.Get(), events_.data(), kBatchSize, 0);
    for (const epoll_event& event : std::span(events_).first(std::max(event_count, 0))) {
      const bool is_open = sockets_[event.data.u64].ReceiveFrames(
          [this](const FrameHeader& header, std::string_view body) { HandleReply(header, body); });
      if (!is_open) throw std::runtime_error("a mock node has closed its connection");
    }
    return event_count > 0;
  }

  void HandleReply(const FrameHeader& header, std::string_view body) {
    if (header.tag < first_tag_) return;
    ByteReader reader(body.substr(sizeof(uint64_t)));
    const size_t first_index = messages_[header.tag - first_tag_].first_index;
    for (size_t offset = 0; offset < header.item_count; ++offset) {
      const size_t index = lookup_indexes_[first_index + offset];
      const auto result = reader.ReadFixed<protocol::ResultHeader>();
      const std::string_view row = reader.ReadBytes(result.payload_size);
      auto& destinations = lookups_[index].destinations;
      if (destinations.empty()) continue;
      if (result.status != protocol::KeyStatus::kOk) {
        EncodeMessage(replicas_[index].front(), {&index, 1});
        SendMessages(messages_.size() - 1);
        continue;
      }
      --missing_count_;
      for (; !destinations.empty(); destinations.pop_back()) StoreBytes(destinations.back(), row);
    }
  }

  const protocol::RoutingTable routes_;
  const bool uses_only_leaders_;
  FileDescriptor epoll_{epoll_create1(0)};
  std::vector<FrameSocket> sockets_;  // By node.
  std::array<epoll_event, kBatchSize> events_{};
  client::NodeCover cover_;
  std::mt19937_64 random_{std::random_device()()};

  // The prepared batch. The tag of `messages_[i]` is `first_tag_` + i.
  std::vector<Lookup> lookups_;
  std::vector<client::NodeCover::Candidates> replicas_;  // Parallel to `lookups_`.
  std::vector<Message> messages_;
  std::vector<uint8_t> lookup_indexes_;
  std::string frames_;
  size_t first_tag_ = 1;
  size_t missing_count_ = 0;
};

}  // namespace

std::unique_ptr<Caller> CreateBareCaller(const Topology& topology, bool uses_only_leaders) {
  return std::make_unique<BareCaller>(topology, uses_only_leaders);
}

}  // namespace slotkv::bench::fleet
