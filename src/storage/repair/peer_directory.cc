#include "storage/repair/peer_directory.h"

namespace hexad::storage {

pb::CopyReference CreateCopyReference(uint32_t segment, uint64_t copy_id) {
  pb::CopyReference reference;
  reference.set_segment(segment);
  reference.set_copy_id(copy_id);
  return reference;
}

void PeerDirectory::SetPeers(std::span<const pb::NodeRecord> nodes) {
  std::map<std::string, std::shared_ptr<Peer>> peers;
  for (const pb::NodeRecord& node : nodes) {
    std::shared_ptr<Peer> peer = FindPeer(node.name());
    if (peer == nullptr || peer->gossip_client.GetAddress() != node.address()) {
      peer = std::make_shared<Peer>(network_, *EventLoop::GetCurrent(), background_loop_, node.address());
    }
    peers.emplace(node.name(), std::move(peer));
  }
  peers_ = std::move(peers);
}

std::shared_ptr<Peer> PeerDirectory::FindPeer(const std::string& name) const {
  const auto entry = peers_.find(name);
  return entry == peers_.end() ? nullptr : entry->second;
}

}  // namespace hexad::storage
