// Fuzzes the queries and reports that a DeliveryPoller answers, applies or relays.
#include "base/check.h"
#include "replication/lease/grantee.h"
#include "replication/resend/origin_store.h"
#include "replication/resend/resend_rules.h"
#include "tests/unit/replication/mock_host.h"

namespace slotkv::replication {
namespace {

constexpr NodeId kNodeCount = 3;
constexpr LoopIndex kCoreCount = 2;
constexpr uint64_t kConnectionCount = 4;
constexpr Instant kTime{std::chrono::milliseconds(1)};  // A `query_time` of zero is recent.

void CheckMessage(std::string_view message) {
  SLOTKV_CHECK(message.size() >= sizeof(DeliveryMessage));
  SLOTKV_CHECK(LoadFixed<DeliveryMessage>(message.data()).reporter.node < kNodeCount);
}

// Core 0 of node 0. It checks the destination of each message that the poller sends.
class FuzzedCore final : testing::NiceMock<MockHost>, io::PeerLink, DeliveryReporter {
 public:
  FuzzedCore() {
    const auto map = std::make_shared<protocol::SlotMap>();
    for (NodeId node = 0; node < kNodeCount; ++node) map->nodes[node].core_count = kCoreCount;
    cluster_.ReplaceMap(map, 0);
  }

  void FuzzMessage(std::string_view message) {
    OriginTable table(4 * kKiB);
    for (uint64_t id = 0; id < kConnectionCount; ++id) {
      table.AddOrigin({.connection_id = id, .sequence = 1000, .node = 1}, 0, kTime);
    }
    DeliveryPoller poller(core_, table);
    poller.SetReporter(*this);
    poller.HandleMessage(message);
    SLOTKV_CHECK(table.GetConnections().size() == kConnectionCount);
    // The rules compute with the times of the reports.
    for (const auto& entry : table.GetConnections()) {
      const protocol::WriteOrigin origin{.connection_id = entry.first, .sequence = 2000};
      const ArrivedWrite write{origin, entry.second, Instant()};
      CheckForLateAttempt(write, kTime, kTime, kTime);
      table.VisitMatches(origin, /*includes_ineffective=*/true, [&](const auto& match) {
        return CheckForResend(write, match) != Evidence::kInDoubt;
      });
    }
    poller.SendPeriodicQueries(0, kTime);
  }

 private:
  Instant GetTime() const override { return kTime; }
  io::PeerLink& GetLink(io::PeerEndpoint endpoint) override {
    SLOTKV_CHECK(endpoint.node > 0 && endpoint.node < kNodeCount);
    return *this;
  }

  bool Send(std::string_view header, std::string_view /*payload*/) override {
    CheckMessage(header);
    return true;
  }
  size_t GetBacklogBytes() const override { return 0; }
  bool IsResponsive() const override { return true; }

  LoopIndex ReportDelivery(uint64_t id, uint8_t /*flags*/, std::string& reports) override {
    if (id % kCoreCount == 0) AppendFixed(reports, ConnectionReport{{id}});
    return id % kCoreCount;
  }
  void ProbeClient(uint64_t /*id*/, uint64_t sequence, uint8_t /*flags*/) override {
    SLOTKV_CHECK(sequence != 0);
  }
  void PostDeliveryMessage(LoopIndex core, std::string message) override {
    SLOTKV_CHECK(core < kCoreCount);
    CheckMessage(message);
  }

  const ReplicatorOptions options_{.node = 0, .core_count = kCoreCount};
  PollTimer poll_timer_{*this};
  ClusterView cluster_;
  ReplicaTable replicas_{options_.partitions, nullptr};
  PeerTable peers_{*this, cluster_, options_.link_window_bytes};
  ReplicaSweeps sweeps_{poll_timer_};
  CommitWindow window_{poll_timer_};
  ReportQueue reports_{*this, poll_timer_};
  PeerClocks peer_clocks_;
  SlotClockTable clocks_{peer_clocks_};
  const CoreServices core_{options_, *this,   poll_timer_, cluster_, replicas_,
                           peers_,   sweeps_, window_,     reports_, origins_,
                           grants_,  clocks_, peer_clocks_};
  OriginStore origins_{core_};
  FollowerGate gate_{/*is_enabled=*/false};
  GrantHolder grants_{core_, gate_};
};

}  // namespace
}  // namespace slotkv::replication

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  static slotkv::replication::FuzzedCore core;
  core.FuzzMessage({data, size});
  return 0;
}
