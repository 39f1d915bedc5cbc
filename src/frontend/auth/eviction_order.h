#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

namespace slotkv::frontend {

// Chooses a connection of the source address that has the most, so that one source cannot displace
// the others. A lower client ID is older.
class EvictionOrder {
 public:
  // Each does nothing if the connection is already present or absent.
  void AddConnection(uint64_t client_id, uint64_t source_id);
  void RemoveConnection(uint64_t client_id);

  // These return a client ID, and require that there is a connection. The first returns the oldest.
  uint64_t GetNextVictim() const { return ranks_.begin()->second; }
  // Spares the older half. TLS handshakes run in order of arrival, so closing the oldest faster
  // than one completes would let none complete.
  uint64_t GetMedianVictim() const;

 private:
  using ClientIds = std::set<uint64_t>;
  using Rank = std::pair<int64_t, uint64_t>;  // A source's negated count, and its oldest client ID.

  static Rank ComputeRank(const ClientIds& ids) {
    return {-static_cast<int64_t>(ids.size()), *ids.begin()};
  }

  std::map<uint64_t, uint64_t> source_ids_;   // By client ID.
  std::map<uint64_t, ClientIds> client_ids_;  // By source ID. No set is empty.
  std::set<Rank> ranks_;
};

}  // namespace slotkv::frontend
