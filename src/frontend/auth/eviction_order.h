#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

namespace slotkv::frontend {

// Chooses a connection of the source address that has the most, so that one source cannot displace
// the others. All sources that are not among the KnownSources compete with those as one, and then
// with each other. A lower client ID is older.
class EvictionOrder {
 public:
  // Each does nothing if the connection is already present or absent.
  void AddConnection(uint64_t client_id, uint64_t source_id, bool is_source_known);
  void RemoveConnection(uint64_t client_id);

  // These return a client ID, and require that there is a connection. The first returns the oldest.
  uint64_t GetNextVictim() const;
  // Spares the older half. TLS handshakes run in order of arrival, so closing the oldest faster
  // than one completes would let none complete.
  uint64_t GetMedianVictim() const;

 private:
  using ClientIds = std::set<uint64_t>;
  using Source = std::pair<bool, uint64_t>;   // Whether it is known, and its ID.
  using Rank = std::pair<int64_t, uint64_t>;  // A source's negated count, and its oldest client ID.

  static Rank ComputeRank(const ClientIds& ids) {
    return {-static_cast<int64_t>(ids.size()), *ids.begin()};
  }

  std::map<uint64_t, Source> sources_;      // By client ID.
  std::map<Source, ClientIds> client_ids_;  // No set is empty.
  std::set<Rank> known_ranks_;
  std::set<Rank> unknown_ranks_;
  int64_t unknown_connection_count_ = 0;
};

}  // namespace slotkv::frontend
