#include "replication/stream/follower_messages.h"

#include "replication/replicator_options.h"

namespace slotkv::replication {

bool SendEntry(const CoreServices& core, Peer& peer, MessageHeader header, LogPosition committed,
               const protocol::LogEntry& entry) {
  header.entry_type = entry.type;
  header.absorbed_count = entry.GetAbsorbedCount();
  const AppendMessage message{.header = header,
                              .committed = committed,
                              .previous_sequence = entry.position.sequence - 1,
                              .entry_epoch = entry.position.epoch,
                              .request = entry.request,
                              .stamp = ReadEntryStamp(core, header.slot, entry)};
  if (entry.absorbed_requests.empty()) return SendMessage(peer, message, entry.mutations);
  return SendMessage(peer, message, std::string(entry.absorbed_requests).append(entry.mutations));
}

std::vector<protocol::LogEntry> ListUncommittedEntries(const Replica& replica,
                                                       Sequence first_sequence) {
  const Sequence last_sequence = replica.GetLogState().last.sequence;
  std::vector<protocol::LogEntry> entries;
  size_t byte_count = 0;
  for (Sequence sequence = first_sequence;
       sequence <= last_sequence && byte_count < kCatchUpBatchBytes; ++sequence) {
    entries.push_back(replica.partition.GetUncommittedEntry(replica.slot, sequence));
    byte_count += sizeof(AppendMessage) + entries.back().mutations.size();
  }
  return entries;
}

bool SendNextEntry(const CoreServices& core, const Replica& replica, Progress& progress,
                   LogPosition committed, const protocol::LogEntry& entry) {
  if (!SendEntry(core, progress.GetPeer(), MakeHeader(MessageType::kAppend, replica), committed,
                 entry)) {
    progress.StartProbing();
    return false;
  }
  progress.RecordSentEntry();
  return true;
}

void SendProbe(Replica& replica, Progress& progress) {
  const Sequence previous_sequence =
      progress.GetMode() == Progress::Mode::kProbing ? 0 : progress.GetNextSequence() - 1;
  SendMessage(progress.GetPeer(), AppendMessage{.header = MakeHeader(MessageType::kAppend, replica),
                                                .committed = replica.GetLogState().committed,
                                                .previous_sequence = previous_sequence});
}

bool RecordDurableSequence(ReportQueue& reports, const Replica& replica, Progress& progress,
                           Sequence sequence) {
  if (progress.GetMode() == Progress::Mode::kCopying) return false;
  const bool has_advanced = progress.RaiseDurableSequence(sequence);
  if (!progress.IsReportedReady() && IsLearnerReady(replica, progress)) {
    progress.MarkReportedReady();
    reports.AddReport(protocol::SlotReport::Type::kLearnerReady, replica, progress.GetMember());
  }
  return has_advanced && progress.IsVoter();
}

void SendCommitNotice(const Replica& replica, Peer& peer) {
  SendMessage(peer, CommitNotice{MakeHeader(MessageType::kCommitNotice, replica),
                                 replica.GetLogState().committed});
}

// A learner that replaces the leader is reported as its successor instead.
bool IsLearnerReady(const Replica& replica, const Progress& progress) {
  const Succession& succession = *replica.GetLeadership()->succession;
  return !progress.IsVoter() && !progress.IsSuspended() &&
         progress.IsCaughtUp(replica.GetLeadership()->GetEpochStartSequence()) &&
         !(replica.IsServing() && succession.replaces_leader &&
           succession.successor == progress.GetMember());
}

}  // namespace slotkv::replication
