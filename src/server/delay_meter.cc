#include "server/delay_meter.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "io/loop/scheduler.h"
#include "replication/messages.h"

namespace slotkv::server {
namespace {

using replication::DelayProbe;
using replication::MessageType;

constexpr Duration kTickInterval = std::chrono::milliseconds(15);
// The median of three links is not affected by one slow peer.
constexpr size_t kMaxLinkCount = 3;
constexpr Duration kIdleTimeout = std::chrono::seconds(1);
constexpr int kSaturationPercent = 90;

// Only a serving leader uses streams, so a reconfiguration or a copy sends neither message.
bool IsAboutClientWrite(std::string_view message) {
  return message.starts_with(static_cast<char>(MessageType::kStreamBlock)) ||
         message.starts_with(static_cast<char>(MessageType::kDurableRange));
}

}  // namespace

DelayMeter::DelayMeter(io::EventLoop& loop, io::PeerTransport& transport,
                       const storage::ReaderStats& reader_stats)
    : loop_(loop),
      transport_(transport),
      reader_stats_(reader_stats),
      tick_timer_(loop.CreateTimer([this] { RecordTick(); })) {}

bool DelayMeter::HandleMessage(const io::PeerSender& sender, std::string_view message) {
  auto probe =
      message.size() == sizeof(DelayProbe) ? LoadFixed<DelayProbe>(message.data()) : DelayProbe{};
  if (probe.header.type == MessageType::kDelayProbe) {
    probe.header.type = MessageType::kDelayProbeReply;
    transport_.GetLink({sender.member.node, sender.loop}).Send(AsBytes(probe), {});
    return true;
  }
  if (probe.header.type != MessageType::kDelayProbeReply) {
    last_sender_ = sender;
    has_received_message_ = true;
    has_replicated_write_ |= IsAboutClientWrite(message);
    return false;
  }
  if (ProbedLink* const link = FindLink(sender.member.node)) {
    link->delay.RecordReply(Instant(Duration(probe.request_time_ns)), loop_.GetTime());
  }
  return true;
}

void DelayMeter::FinishInterval(const protocol::SlotMap& map, protocol::HealthReport& report) {
  const Instant now = loop_.GetTime();
  const Duration interval = now - std::exchange(start_time_, now);
  const Duration total_duration = loop_.GetScheduler().GetForegroundDuration();
  const Duration busy_duration =
      total_duration - std::exchange(foreground_duration_, total_duration);
  const uint64_t lookup_count = reader_stats_.cache_hit_count.Get() +
                                reader_stats_.flash_lookup_count.Get() +
                                reader_stats_.absent_count.Get();
  const bool has_lookups = std::exchange(lookup_count_, lookup_count) != lookup_count;
  if (std::exchange(has_replicated_write_, false) || has_lookups) request_time_ = now;
  if (std::exchange(has_received_message_, false) || has_lookups) active_time_ = now;
  if (active_time_ < now - kIdleTimeout) return tick_timer_->Cancel();
  if (!tick_timer_->IsActive()) tick_time_ = now;
  RecordTick();
  report.RecordDelay(protocol::kCpu, std::exchange(max_lateness_, {}));

  std::erase_if(links_,
                [&](const ProbedLink& link) { return !map.IsResponsive(link.peer.member); });
  // The probes of a saturated core wait in its sockets, behind the input that it has not read yet.
  const bool is_saturated = busy_duration >= interval / 100 * kSaturationPercent;
  report.RecordDelay(is_saturated ? protocol::kCpu : protocol::kNetwork, SendProbes(now));
}

void DelayMeter::RecordTick() {
  const Instant now = loop_.GetTime();
  max_lateness_ = std::max(max_lateness_, now - std::exchange(tick_time_, now + kTickInterval));
  tick_timer_->Start(kTickInterval);
  const io::PeerSender sender = std::exchange(last_sender_, {});
  if (sender.member.node != kNoNode && links_.size() < kMaxLinkCount &&
      FindLink(sender.member.node) == nullptr) {
    links_.push_back({sender});
  }
}

DelayMeter::ProbedLink* DelayMeter::FindLink(NodeId node) {
  const auto link =
      std::ranges::find(links_, node, [](const ProbedLink& link) { return link.peer.member.node; });
  return link == links_.end() ? nullptr : &*link;
}

Duration DelayMeter::SendProbes(Instant now) {
  const DelayProbe probe{{MessageType::kDelayProbe}, now.time_since_epoch().count()};
  std::vector<Duration> delays;
  for (auto& [peer, delay] : links_) {
    delay.FinishInterval(now);
    delays.push_back(delay.GetMeanDelay());
    delay.RecordRequest(now);
    transport_.GetLink({peer.member.node, peer.loop}).Send(AsBytes(probe), {});
  }
  return io::ComputeOwnDelay(std::move(delays));
}

}  // namespace slotkv::server
