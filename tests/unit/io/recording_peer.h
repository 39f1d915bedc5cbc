#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/peer/peer_transport.h"

namespace slotkv::io {

using AddressBook = std::map<NodeId, std::string>;

// Records what one transport delivers.
struct RecordingPeer final : PeerHandler {
  bool OnPeerMessage(const PeerSender& sender, std::string_view message) override {
    if (is_refusing || messages.size() == max_message_count) return false;
    last_sender = sender;
    messages.emplace_back(message);
    return true;
  }
  WorkClass SelectWorkClass(NodeId /*node*/) const override { return work_class; }
  void OnPeerConnected(PeerEndpoint endpoint) override { connected_endpoints.push_back(endpoint); }
  std::optional<std::string> FindPeerAddress(NodeId node) override {
    if (!addresses->contains(node)) return std::nullopt;
    return addresses->at(node);
  }
  bool IsCurrentMember(Member member) const override { return member == current_member; }

  Member current_member;
  const AddressBook* addresses = nullptr;
  WorkClass work_class = WorkClass::kCommit;
  bool is_refusing = false;
  size_t max_message_count = SIZE_MAX;
  PeerSender last_sender;
  std::vector<std::string> messages;
  std::vector<PeerEndpoint> connected_endpoints;
};

}  // namespace slotkv::io
