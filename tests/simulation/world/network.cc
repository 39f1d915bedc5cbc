#include "tests/simulation/world/network.h"

#include "base/check.h"
#include "tests/simulation/world/connection.h"
#include "tests/simulation/world/machine.h"

namespace slotkv::simulation {

void Network::PartitionOneWay(const Machine& source, const Machine& destination) {
  blocked_routes_.emplace(source.GetIndex(), destination.GetIndex());
}

void Network::Partition(const Machine& first, const Machine& second) {
  PartitionOneWay(first, second);
  PartitionOneWay(second, first);
}

void Network::Isolate(const Machine& machine) {
  for (const auto& [name, other] : machines_) {
    if (other != &machine) Partition(machine, *other);
  }
}

void Network::Heal(const Machine& first, const Machine& second) {
  blocked_routes_.erase({first.GetIndex(), second.GetIndex()});
  blocked_routes_.erase({second.GetIndex(), first.GetIndex()});
}

bool Network::IsReachable(const Machine& source, const Machine& destination) const {
  return destination.IsPoweredOn() &&
         !blocked_routes_.contains({source.GetIndex(), destination.GetIndex()});
}

void Network::SetPortBlocked(const Machine& machine, uint16_t port, bool is_blocked) {
  if (is_blocked) {
    blocked_ports_.emplace(machine.GetIndex(), port);
  } else {
    blocked_ports_.erase({machine.GetIndex(), port});
  }
}

void Network::ResetConnections(const Machine& machine, double probability) {
  for (Connection* connection : SelectConnections(machine, probability)) connection->Reset();
}

void Network::BlackHoleConnections(const Machine& machine, double probability) {
  for (Connection* connection : SelectConnections(machine, probability)) connection->BlackHole();
}

void Network::AddMachine(Machine& machine) {
  SLOTKV_CHECK(machines_.emplace(machine.GetName(), &machine).second, "duplicate machine name {}",
               machine.GetName());
}

Machine* Network::FindMachine(const std::string& name) const {
  const auto position = machines_.find(name);
  return position == machines_.end() ? nullptr : position->second;
}

bool Network::AddListener(const Machine& machine, uint16_t port, EventGroup& events,
                          AcceptCallback on_accept) {
  return listeners_.try_emplace({machine.GetIndex(), port}, Listener{&events, std::move(on_accept)})
      .second;
}

void Network::StopListener(const Machine& machine, uint16_t port) {
  listeners_.at({machine.GetIndex(), port}).is_stopped = true;
}

void Network::RemoveListeners(const EventGroup& events) {
  std::erase_if(listeners_, [&](const auto& entry) { return entry.second.events == &events; });
}

void Network::DropSockets(const Machine& machine) {
  for (Connection* connection : SelectConnections(machine, 1)) connection->DropEndpoints(machine);
}

std::vector<Connection*> Network::SelectConnections(const Machine& machine, double probability) {
  std::vector<Connection*> selection;
  for (const auto& [id, connection] : connections_) {
    if (connection->HasEndpointOn(machine) &&
        events_.GetScheduler().GetRandom().DrawBool(probability)) {
      selection.push_back(connection);
    }
  }
  return selection;
}

}  // namespace slotkv::simulation
