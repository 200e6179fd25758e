#include "volume/reader/outline_reader.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "protocol/encoding.h"
#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
#include "volume/reader/copy_verifier.h"

namespace hexad::volume {
namespace {

// A copy refuses while it is behind, which after a few attempts costs more than a read of the pages.
constexpr int kMaxAttemptCount = 3;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kAvoidanceDuration = 10s;
constexpr Duration kDistributionTimeout = 500ms;
constexpr size_t kPagesPerYield = 4096;

}  // namespace

// One call of ReadOutlines. Its fibers share one event loop.
class OutlineReader::Call {
 public:
  Call(OutlineReader& reader, std::span<const PageId> page_ids, Lsn snapshot, Volume::OutlineVisitor visit)
      : reader_(reader), page_ids_(page_ids), snapshot_(snapshot), visit_(visit), missing_indexes_(page_ids.size()) {
    std::iota(missing_indexes_.begin(), missing_indexes_.end(), 0);
  }

  void ReadAll() {
    for (int attempt = 0; attempt < kMaxAttemptCount && !missing_indexes_.empty(); ++attempt) {
      AssignPages(std::exchange(missing_indexes_, {}));
      RunConcurrently(queues_.size(), queues_.size(), [this](size_t index) { SendRequests(queues_[index]); });
      queues_.clear();
      queues_by_node_.clear();
    }
  }

 private:
  struct Segment {
    RoutePointer route;
    // It is the same in every attempt, so that a later one finds the copies caught up.
    Lsn required_scl;
    // The members that have left a page without an outline.
    MemberSet refusing_members = 0;
    // Into `page_ids_`, of the pages that have no request yet.
    std::vector<size_t> indexes;
  };
  // At most kMaxOutlineCount pages of one copy.
  struct Part {
    Segment* segment;
    size_t member;
    std::vector<size_t> indexes;
  };
  struct NodeQueue {
    const Node* node;
    bool is_avoided;
    size_t page_count = 0;
    std::deque<Part> parts;
  };

  void AssignPages(const std::vector<size_t>& indexes) {
    for (size_t count = 0; const size_t index : indexes) {
      if (++count % kPagesPerYield == 0) Yield();
      if (page_ids_[index].segment >= segments_.size()) continue;
      Segment& segment = segments_[page_ids_[index].segment];
      segment.indexes.push_back(index);
      if (segment.indexes.size() == kMaxOutlineCount) AssignPart(page_ids_[index].segment);
    }
    for (SegmentId id = 0; id < segments_.size(); ++id) {
      if (!segments_[id].indexes.empty()) AssignPart(id);
    }
  }

  // Gives the segment's unassigned pages to the full voter whose node has the fewest.
  void AssignPart(SegmentId id) {
    Segment& segment = segments_[id];
    std::vector<size_t> indexes = std::exchange(segment.indexes, {});
    if (segment.route == nullptr) {
      segment.route = reader_.state_.topology.FindRoute(id);
      segment.required_scl = reader_.state_.segment_positions.GetPosition(id);
      if (segment.route == nullptr) return;
    }
    const Route& route = *segment.route;
    const auto get_rank = [&](size_t member) {
      const NodeQueue& queue = GetQueue(*route.nodes[member]);
      return std::tuple(queue.is_avoided, (segment.refusing_members & GetMemberBit(member)) != 0, queue.page_count);
    };
    const std::vector<size_t> members = ListFullVoters(route);
    if (members.empty()) return;
    const size_t member = std::ranges::min(members, {}, get_rank);
    NodeQueue& queue = GetQueue(*route.nodes[member]);
    queue.page_count += indexes.size();
    queue.parts.push_back({&segment, member, std::move(indexes)});
  }

  NodeQueue& GetQueue(const Node& node) {
    NodeQueue*& queue = queues_by_node_[&node];
    if (queue != nullptr) return *queue;
    const std::scoped_lock lock(reader_.mutex_);
    const auto failure = reader_.failure_times_.find(&node);
    const bool is_avoided = failure != reader_.failure_times_.end() && GetTime() < failure->second + kAvoidanceDuration;
    return *(queue = &queues_.emplace_back(NodeQueue{&node, is_avoided}));
  }

  void SendRequests(NodeQueue& queue) {
    for (bool has_failed = false; !queue.parts.empty();) {
      std::vector<Part> parts;
      for (size_t page_count = 0;
           !queue.parts.empty() && (page_count += queue.parts.front().indexes.size()) <= kMaxOutlineCount;
           queue.parts.pop_front()) {
        parts.push_back(std::move(queue.parts.front()));
      }
      absl::StatusOr<pb::DigestPagesReply> reply = pb::DigestPagesReply();
      if (!has_failed) {
        reply = queue.node->GetClient()->Call<pb::DigestPagesReply>(CreateRequest(parts), GetTime() + kRequestTimeout);
      }
      if (!reply.ok()) {
        has_failed = true;
        reply.emplace();
        const std::scoped_lock lock(reader_.mutex_);
        reader_.failure_times_[queue.node] = GetTime();
      }
      DeliverOutlines(parts, *reply);
    }
  }

  [[nodiscard]] pb::DigestPagesRequest CreateRequest(std::span<const Part> parts) const {
    pb::DigestPagesRequest request;
    for (const Part& part : parts) {
      const Route& route = *part.segment->route;
      pb::DigestPagesRequest::OutlineQuery& query = *request.add_outline_queries();
      pb::SegmentVersion& version = *query.mutable_version();
      version.set_segment(route.segment);
      version.set_copy_id(route.rule.GetMembers()[part.member].id());
      version.set_snapshot_lsn(snapshot_.GetValue());
      version.set_required_scl(part.segment->required_scl.GetValue());
      for (const size_t index : part.indexes) query.add_page_indexes(page_ids_[index].index);
    }
    // A node that does not know `outline_queries` takes this for a request beyond the last page, and replies nothing.
    *request.mutable_version() = request.outline_queries(0).version();
    request.set_first_page_index(kEndOfSegment);
    return request;
  }

  void DeliverOutlines(std::span<const Part> parts, const pb::DigestPagesReply& reply) {
    std::string_view contents = reply.outlines();
    for (int rank = 0; const Part& part : parts) {
      for (const size_t index : part.indexes) {
        std::string_view encoded;
        const bool is_present =
            rank < reply.outline_sizes_size() && ConsumeBytes(contents, reply.outline_sizes(rank), encoded);
        ++rank;
        if (const std::optional<PageOutline> outline = is_present ? DecodePageOutline(encoded) : std::nullopt) {
          visit_(index, *outline);
        } else {
          part.segment->refusing_members |= GetMemberBit(part.member);
          missing_indexes_.push_back(index);
        }
      }
    }
  }

  OutlineReader& reader_;
  const std::span<const PageId> page_ids_;
  const Lsn snapshot_;
  const Volume::OutlineVisitor visit_;
  std::vector<size_t> missing_indexes_;
  std::vector<Segment> segments_{reader_.state_.topology.GetSegmentCount()};
  std::deque<NodeQueue> queues_;
  absl::flat_hash_map<const Node*, NodeQueue*> queues_by_node_;
};

void OutlineReader::ReadOutlines(std::span<const PageId> page_ids, Lsn snapshot, Volume::OutlineVisitor visit) {
  if (!WaitUntilReadable(state_, snapshot, GetTime() + kDistributionTimeout)) return;
  // The caller's loop limits the speed of a verification, and these requests would be half of its work.
  const std::vector<EventLoop*>& loops = state_.topology.GetCallLoops();
  RunOnLoop(*loops[call_count_++ % loops.size()], [&] { Call(*this, page_ids, snapshot, visit).ReadAll(); });
}

}  // namespace hexad::volume
