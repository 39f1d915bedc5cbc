#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "tests/simulation/cluster/cluster.h"
#include "tests/simulation/cluster/forced_recovery.h"

namespace slotkv::simulation {

// Injects a random subset of the fault types at random times. Faults overlap, and each ends by
// itself within 30 s. Only the documented assumptions restrict them: one node at a time
// has a disk that lost data, and clock rates are within 5%.
class FaultInjector {
 public:
  static constexpr std::string_view kNoFault = "none";

  // Unless `only_fault` is empty, the subset has just the type with that name, or none for
  // kNoFault.
  FaultInjector(RunContext& context, Cluster& cluster, std::string_view only_fault);

  static std::vector<std::string> ListFaultNames();

  bool HasFaults() const { return !enabled_types_.empty(); }
  void Start();
  // Starts no further fault. Returns when the last one ends.
  Instant Stop();

 private:
  // A fault affects node `node`, unless it affects all or draws its own victims.
  struct Fault {
    NodeId node;
    NodeHost& host;
    Machine& machine;
    Duration duration;
  };

  enum class Category : uint8_t {
    kTolerable,  // By itself, it may delay a request only briefly.
    kDataLoss,   // It is tolerable, but the node's disk may lose durable data.
    kSevere,     // It affects several machines.
  };

  struct FaultType {
    std::string_view name;
    Category category;
    void (FaultInjector::*inject)(const Fault&);
  };

  static std::span<const FaultType> GetFaultTypes();

  bool IsAllowed(const FaultType& type) const {
    return type.category != Category::kSevere || !context_.scenario.must_stay_available;
  }
  // NodeHost records the other events that delay expiry: restarts and reboots.
  static bool DelaysMessagesOrStopsClocks(const FaultType& type);
  void InjectNextFault();
  Duration DrawFaultDuration(const FaultType& type);
  // Fails the run unless `observer` reports a healthy cluster between `start_time` and `end_time_`.
  void ExpectRepair(NodeId observer, Instant start_time);
  // Returns the node whose disk may lose data now: `candidate`, unless another awaits its repair.
  NodeId ClaimBadDisk(NodeId candidate);
  void ScheduleEnd(const Fault& fault, Callback<void()> action);
  void PartitionUntilEnd(const Fault& fault, Machine& source, Machine& destination,
                         bool is_one_way);
  void PartitionFromEtcd(const Fault& fault, Machine& machine);
  Machine& DrawMachine();
  MessageConditions DrawMessageConditions();
  void DisturbMessagesUntilEnd(const Fault& fault, NodeHost& sender,
                               const MessageConditions& conditions);

  void CrashProcess(const Fault& fault);
  void LosePower(const Fault& fault);
  void CrashDuringDiskOperation(const Fault& fault);
  void CrashAllNodes(const Fault& fault);
  void ShutDownNode(const Fault& fault);
  void PauseProcess(const Fault& fault);
  void PauseOneLoop(const Fault& fault);
  void IsolateNode(const Fault& fault);
  void PartitionOneWay(const Fault& fault);
  void SplitNetwork(const Fault& fault);
  void ResetConnections(const Fault& fault);
  void BlackHoleConnections(const Fault& fault);
  void DegradeNetwork(const Fault& fault);
  void DegradeMachineLink(const Fault& fault);
  void DisturbMachineMessages(const Fault& fault);
  void DisturbAllMessages(const Fault& fault);
  void ChangeClockRates(const Fault& fault);
  void JumpWallClock(const Fault& fault);
  void FreezeMachineBrieflyAndCrash(const Fault& fault);
  void RebootAllNodes(const Fault& fault);
  void JumpAllWallClocks(const Fault& fault);
  void FreezeMachinesAndCrash(const Fault& fault);
  void FreezeMachine(const Fault& fault);
  void StopEtcd(const Fault& fault);
  void StopEtcdDuringMove(const Fault& fault);
  void StopEtcdOnceReconfiguring();
  void DegradeEtcd(const Fault& fault);
  void DelayEtcd(const Fault& fault);
  void FillEtcd(const Fault& fault);
  void LoseEtcdData(const Fault& fault);
  void ForkEtcd(const Fault& fault);
  void BlockClientPort(const Fault& fault);
  void StallDisk(const Fault& fault);
  void SlowDisk(const Fault& fault);
  void ThrottleDisk(const Fault& fault);
  void ThrottleLink(const Fault& fault);
  void ThrottleCpu(const Fault& fault);
  void FillFileSystem(const Fault& fault);
  void FailDiskOperations(const Fault& fault);
  void WipeDisk(const Fault& fault);
  void LoseAllPowerAndOneDisk(const Fault& fault);
  void LoseMachine(const Fault& fault);
  void ForceRecoveryAfterPowerLoss(const Fault& fault);
  void RollBackDisk(const Fault& fault);
  void RestoreNonAtomicCopy(const Fault& fault);
  void LoseWrites(const Fault& fault);
  void CorruptDisk(const Fault& fault);
  void CorruptRecords(const Fault& fault);
  void StartDuplicateNode(const Fault& fault);
  void MoveSlots(const Fault& fault);
  void RebalanceOrCancel(const Fault& fault);
  void DrainAndRemoveNode(const Fault& fault);

  RunContext& context_;
  Random& random_;
  Cluster& cluster_;
  std::vector<const FaultType*> enabled_types_;
  ForcedRecovery forced_recovery_{context_};
  bool is_stopped_ = false;
  bool has_drained_node_ = false;
  std::optional<NodeId> wrong_clock_node_;  // The first whose wall clock has jumped.
  Instant move_end_time_;                   // Of the last StopEtcdDuringMove().
  Instant fork_end_time_;                   // Of the last ForkEtcd().
  Instant end_time_;                        // Of the last fault.

  std::optional<NodeId> bad_disk_node_;
  // A process of that node that is healthy after this time has been repaired. Corruption can stay
  // undetected, so it sets the maximum.
  Instant bad_disk_time_;
};

}  // namespace slotkv::simulation
