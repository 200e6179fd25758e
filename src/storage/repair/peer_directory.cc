#include "storage/repair/peer_directory.h"

#include "runtime/fiber.h"

namespace hexad::storage {

pb::CopyReference CreateCopyReference(uint32_t segment, uint64_t copy_id) {
  pb::CopyReference reference;
  reference.set_segment(segment);
  reference.set_copy_id(copy_id);
  return reference;
}

ImageBatch TakeImages(pb::FetchPagesReply& reply) {
  return {std::move(*reply.mutable_contents()), {reply.image_sizes().begin(), reply.image_sizes().end()}};
}

void PeerDirectory::SetPeers(std::span<const pb::NodeRecord> nodes) {
  std::map<std::string, std::shared_ptr<Peer>> peers;
  for (const pb::NodeRecord& node : nodes) {
    std::shared_ptr<Peer> peer = FindPeer(node.name());
    if (peer == nullptr || peer->gossip_client.GetAddress() != node.address()) {
      peer = std::make_shared<Peer>(network_, transfer_loops_, node.address());
    }
    peers.emplace(node.name(), std::move(peer));
  }
  peers_ = std::move(peers);
}

std::shared_ptr<Peer> PeerDirectory::FindPeer(const std::string& name) const {
  const auto entry = peers_.find(name);
  return entry == peers_.end() ? nullptr : entry->second;
}

std::vector<PeerCopy> PeerDirectory::DescribeFullVoters(CopyStore& store, SegmentId segment,
                                                        const QuorumRule& rule) const {
  std::vector<PeerCopy> copies;
  RunConcurrently(rule.GetMembers().size(), rule.GetMembers().size(), [&](size_t index) {
    const pb::Copy& member = rule.GetMembers()[index];
    const std::shared_ptr<Peer> peer = FindPeer(member.node());
    if (peer == nullptr || (rule.GetVoters() & rule.GetFullCopies() & GetMemberBit(index)) == 0) return;
    pb::CompareCopiesRequest request;
    *request.mutable_progress() = store.GetEpochs().GetProgress();
    *request.add_copies() = CreateCopyReference(segment, member.id());
    const auto reply =
        peer->gossip_client.Call<pb::CompareCopiesReply>(request, GetTime() + store.GetOptions().comparison_timeout);
    if (!reply.ok()) return;
    store.GetEpochs().AdoptProgress(reply->progress());
    if (reply->copies_size() == 1 && reply->copies(0).status().state() != pb::COPY_FAILED) {
      copies.push_back({peer, index, reply->copies(0)});
    }
  });
  return copies;
}

}  // namespace hexad::storage
