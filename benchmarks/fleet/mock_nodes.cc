#include "benchmarks/fleet/mock_nodes.h"

#include <sys/epoll.h>

#include <atomic>
#include <deque>
#include <map>
#include <unordered_map>

#include "benchmarks/fleet/frame_socket.h"
#include "benchmarks/load/threads.h"
#include "benchmarks/load/workload.h"
#include "protocol/batch_request.h"
#include "protocol/slot_hash.h"
#include "replication/lease/read_time.h"

namespace slotkv::bench::fleet {
namespace {

using protocol::FrameHeader;
using protocol::FrameType;
using std::chrono::microseconds;
using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

// Between two nodes. A confirmation takes this long, and so does the invalidation of a written key.
constexpr Duration kPeerRoundTrip = microseconds(60);
// From the append of an entry to its commit. A key changes at most once in this time.
constexpr Duration kCommitDuration = milliseconds(2);
// The age of a lease, and its usable duration. They are those of a follower, which are the shorter.
constexpr Duration kLeaseAge = milliseconds(40);
constexpr Duration kLeaseDuration = milliseconds(225);
constexpr double kSlotUpdatesPerSecond = 2e6 / kSlotCount;

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// The nodes of one thread.
class NodeGroup {
 public:
  NodeGroup(const Topology& topology, const std::string& routes, bool has_late_messages)
      : routes_(routes),
        leaders_(protocol::DecodeRoutingTable(routes)->leaders),
        tls_context_(CreateTlsContext(topology, tls::Side::kServer)),
        has_late_messages_(has_late_messages) {}

  void AddNode(NodeId node, const sockaddr_in& address) {
    FileDescriptor listener = OpenTcpSocket();
    const int descriptor = listener.Get();
    CheckSystemCall(bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "bind");
    CheckSystemCall(listen(descriptor, SOMAXCONN), "listen");
    WatchInput(epoll_, descriptor, descriptor);
    listeners_[descriptor] = {node, std::move(listener)};
  }

  void PollConnections() {
    std::array<epoll_event, 32> events{};
    const int event_count = epoll_wait(epoll_.Get(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      HandleEvent(static_cast<int>(event.data.u64));
    }
    std::erase_if(delayed_sessions_, [](Session* session) { return session->SendOutputIfDue(); });
  }

 private:
  struct Session {
    bool SendOutputIfDue() {
      if (Clock::now() < output_time) return false;
      if (!output.empty()) socket.SendFrames(output);
      output.clear();
      return true;
    }

    NodeId node;
    FrameSocket socket;
    replication::ClientClock client_clock;
    std::string output;
    Instant output_time;  // A delayed reply also holds back the later ones.
  };

  void HandleEvent(int descriptor) {
    const auto entry = sessions_.find(descriptor);
    if (entry == sessions_.end()) {
      const int connection = CheckSystemCall(accept(descriptor, nullptr, nullptr), "accept");
      WatchInput(epoll_, connection, connection);
      sessions_.emplace(connection, Session{listeners_[descriptor].first,
                                            {FileDescriptor(connection), tls_context_}});
      return;
    }
    Session& session = entry->second;
    const bool is_open =
        session.socket.ReceiveFrames([&](const FrameHeader& header, std::string_view body) {
          AppendReply(session, header, body);
        });
    if (!is_open) {
      std::erase(delayed_sessions_, &session);
      sessions_.erase(entry);
    } else if (!session.SendOutputIfDue()) {
      delayed_sessions_.push_back(&session);
    }
  }

  void AppendReply(Session& session, const FrameHeader& request, std::string_view body) {
    std::string& output = session.output;
    const size_t start = output.size();
    const Instant now = Clock::now();
    const uint64_t time_ns = now.time_since_epoch().count();
    FrameHeader reply{.tag = request.tag, .item_count = request.item_count};
    output.append(sizeof(reply), 0);
    if (request.type == FrameType::kHello) {
      reply.type = FrameType::kHelloReply;
      reply.flags = protocol::kFollowerReadsFlag | protocol::kClockFlag;
      output.append(AsBytes(protocol::HelloReply{1, 1, time_ns})).append("mock");
    } else if (request.type == FrameType::kGetRoutes) {
      reply.type = FrameType::kRoutes;
      if (ByteReader(body).ReadFixed<MapVersion>() == 0) output += routes_;
    } else {
      reply.type = FrameType::kResults;
      reply.flags = protocol::kFollowerReadyFlag | protocol::kClockFlag;
      output.append(AsBytes(time_ns));
      const Duration delay = AppendResults(session, request, body, now) + DrawLateness();
      session.output_time = std::max(session.output_time, now + delay);
    }
    reply.body_size = output.size() - start - sizeof(reply);
    StoreFixed(&output[start], reply);
  }

  // Returns how long a real node would wait for another.
  Duration AppendResults(Session& session, const FrameHeader& request, std::string_view body,
                         Instant now) {
    ByteReader reader(body);
    const uint64_t send_time_ns = protocol::ReadRequestTiming(request, reader).send_time_ns;
    const replication::ReadTime time = session.client_clock.ConvertSendTime(
        send_time_ns, protocol::ReadClockClaim(request, reader), now);
    protocol::ReadTableChecks(request, reader);
    bool must_wait = false;
    for (uint32_t index = 0; index < request.item_count; ++index) {
      const std::string_view key = protocol::ReadGetItem(reader);
      if (key.size() != kKeyBytes) throw std::invalid_argument("a key does not have 16 bytes");
      if (DrawInvalidation(session.node, key)) {
        AppendFixed(session.output, protocol::ResultHeader{static_cast<uint16_t>(index),
                                                           protocol::KeyStatus::kUnavailable});
        continue;
      }
      const protocol::ResultHeader result{static_cast<uint16_t>(index), protocol::KeyStatus::kOk, 0,
                                          kRowBytes};
      session.output.append(AsBytes(result)).append(AsView(MakeRow(key)));
      must_wait |= DrawWait(session.node, key, time);
    }
    return must_wait ? kPeerRoundTrip : Duration();
  }

  bool DrawWait(NodeId node, std::string_view key, const replication::ReadTime& time) {
    if (time.arrival_time - kLeaseAge <= time.GetMinRequestTime(kLeaseDuration)) return true;
    return leaders_[protocol::ComputeSlot(key)] == node &&
           time.arrival_time - kCommitDuration / 2 <= time.min_append_time &&
           DrawFraction() < kSlotUpdatesPerSecond * ToSeconds(kCommitDuration);
  }

  bool DrawInvalidation(NodeId node, std::string_view key) {
    if (leaders_[protocol::ComputeSlot(key)] == node) return false;
    const double commit_rate = std::min(ComputeUpdateRate(key), 1 / ToSeconds(kCommitDuration));
    return DrawFraction() < commit_rate * ToSeconds(kPeerRoundTrip);
  }

  Duration DrawLateness() {
    const double fraction = has_late_messages_ ? DrawFraction() : 1;
    return microseconds(fraction < 0.001 ? 4100 : fraction < 0.01 ? 430 : 0);
  }

  double DrawFraction() { return std::uniform_real_distribution<double>()(random_); }

  const std::string routes_;
  const std::vector<NodeId> leaders_;
  const std::shared_ptr<const tls::Context> tls_context_;
  const bool has_late_messages_;
  FileDescriptor epoll_{epoll_create1(0)};
  std::map<int, std::pair<NodeId, FileDescriptor>> listeners_;  // By descriptor.
  std::unordered_map<int, Session> sessions_;                   // By descriptor.
  std::vector<Session*> delayed_sessions_;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace

void RunMockNodes(const Topology& topology, const std::string& cpus, bool has_late_messages,
                  void (*await_stop)()) {
  const size_t thread_count = std::max<size_t>(ParseRangeList("cpus", cpus, CPU_SETSIZE).size(), 1);
  const std::string routes = topology.EncodeRoutes();
  std::deque<NodeGroup> groups;
  while (groups.size() < thread_count) groups.emplace_back(topology, routes, has_late_messages);
  for (NodeId node = 0; node < topology.node_count; ++node) {
    groups[node % thread_count].AddNode(node, topology.GetSocketAddress(node));
  }
  std::atomic<bool> is_stopping = false;
  auto threads = StartThreads(thread_count, cpus, [&](size_t index) {
    while (!is_stopping) groups[index].PollConnections();
  });
  await_stop();
  is_stopping = true;
  JoinThreads(std::move(threads));
}

}  // namespace slotkv::bench::fleet
