#pragma once

#include <gmock/gmock.h>

#include "replication/replicator_host.h"

namespace slotkv::replication {

class MockHost : public ReplicatorHost {
 public:
  MOCK_METHOD(Instant, GetTime, (), (const, override));
  MOCK_METHOD(uint64_t, GetUnixTimeMs, (), (const, override));
  MOCK_METHOD(void, SchedulePoll, (Instant), (override));
  MOCK_METHOD(Duration, GetBatchInterval, (), (override));
  MOCK_METHOD(Duration, GetBusyDuration, (), (const, override));
  MOCK_METHOD(bool, ShouldYield, (), (override));
  MOCK_METHOD(io::PeerLink&, GetLink, (io::PeerEndpoint), (override));
  MOCK_METHOD(void, ResumePeerInput, (), (override));
  MOCK_METHOD(void, RequestMap, (MapVersion, NodeId), (override));
  MOCK_METHOD(void, OnMapApplied, (MapVersion), (override));
  MOCK_METHOD(void, SubmitReports, (std::vector<protocol::SlotReport>), (override));
  MOCK_METHOD(void, OnStorageFailure, (const absl::Status&), (override));
};

}  // namespace slotkv::replication
