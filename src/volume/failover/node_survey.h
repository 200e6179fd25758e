#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "volume/topology.h"

namespace hexad::volume {

// Says which copies of `route` have replied, and which nodes are awaited.
absl::Status MakeReadQuorumError(const Route& route, const ReadReplies& replies);

// One request to each of many nodes, in parallel, and the copy statuses in their replies. `Reply` is a message with
// a `copies` field. It belongs to the loop of the one fiber that uses it; late replies are dropped.
template <typename Reply>
class NodeSurvey {
 public:
  explicit NodeSurvey(TimePoint deadline) : deadline_(deadline) {}

  void StartCall(const Node& node, const google::protobuf::MessageLite& request) {
    ++pending_count_;
    node.GetClient()->StartCall(request, deadline_,
                                [inbox = inbox_, index = node.index](const absl::StatusOr<std::string_view>& body) {
                                  Reply reply;
                                  const bool is_valid = body.ok() && ParseMessage(*body, reply).ok();
                                  const std::scoped_lock lock(inbox->mutex);
                                  if (absl::IsDeadlineExceeded(body.status())) inbox->silent_node_indexes.insert(index);
                                  inbox->replies.push_back(is_valid ? std::optional(std::move(reply)) : std::nullopt);
                                  inbox->reply_added.Notify();
                                });
  }

  // Suspends until more calls have ended, and keeps the replies that `accept` returns true for. Returns false at
  // once if no call is pending, and at `wait_deadline`.
  bool CollectReplies(const std::function<bool(const Reply&)>& accept, TimePoint wait_deadline = kNoDeadline) {
    if (pending_count_ == 0 || !inbox_->reply_added.Wait(wait_deadline)) return false;
    std::unique_lock lock(inbox_->mutex);
    const std::vector<std::optional<Reply>> replies = std::exchange(inbox_->replies, {});
    lock.unlock();
    pending_count_ -= replies.size();
    for (const std::optional<Reply>& reply : replies) {
      if (!reply.has_value() || !accept(*reply)) continue;
      for (const pb::CopyStatus& status : reply->copies()) statuses_[status.copy_id()] = status;
    }
    return true;
  }

  // Collects replies until they are a trusted read quorum of each of `routes` (I6), or no call is pending.
  absl::Status CollectReadQuorums(std::span<const RoutePointer> routes,
                                  const std::function<bool(const Reply&)>& accept) {
    for (const RoutePointer& route : routes) {
      for (ReadReplies replies; !route->rule.IsTrustedReadQuorum(replies = GetReadReplies(*route));) {
        if (!CollectReplies(accept)) return MakeReadQuorumError(*route, replies);
      }
    }
    return absl::OkStatus();
  }

  [[nodiscard]] ReadReplies GetReadReplies(const Route& route) const {
    const auto select_state = [&](pb::CopyState state) {
      return SelectMembers(route, [state](const pb::CopyStatus& status) { return status.state() == state; });
    };
    const MemberSet lost = select_state(pb::COPY_FAILED) | route.rule.SelectMembers([&](size_t index) {
      return route.nodes[index]->IsCopyLost(route.rule.GetMembers()[index]);
    });
    const MemberSet damaged =
        SelectMembers(route, [](const pb::CopyStatus& status) { return status.has_damaged_tail(); });
    const MemberSet declared_lost =
        lost == 0 ? 0 : route.rule.SelectMembers([&](size_t index) { return route.nodes[index]->IsDeclaredLost(); });
    return {select_state(pb::COPY_READY) & ~lost, select_state(pb::COPY_UNVERIFIED) & ~lost, lost, damaged & ~lost,
            declared_lost};
  }

  // The members of `route` that have replied with a status that satisfies `predicate`.
  [[nodiscard]] MemberSet SelectMembers(const Route& route,
                                        absl::FunctionRef<bool(const pb::CopyStatus&)> predicate) const {
    return route.rule.SelectMembers([&](size_t index) {
      const pb::CopyStatus* status = FindStatus(route.rule.GetMembers()[index]);
      return status != nullptr && predicate(*status);
    });
  }

  // True if the call to `node` has timed out, as opposed to having been refused.
  [[nodiscard]] bool IsSilent(const Node& node) const {
    const std::scoped_lock lock(inbox_->mutex);
    return inbox_->silent_node_indexes.contains(node.index);
  }

  [[nodiscard]] const pb::CopyStatus* FindStatus(const pb::Copy& copy) const {
    const auto entry = statuses_.find(copy.id());
    return entry == statuses_.end() ? nullptr : &entry->second;
  }

 private:
  struct Inbox {
    std::mutex mutex;
    std::vector<std::optional<Reply>> replies;
    absl::flat_hash_set<size_t> silent_node_indexes;
    Event reply_added;
  };

  const TimePoint deadline_;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  size_t pending_count_ = 0;
  absl::flat_hash_map<uint64_t, pb::CopyStatus> statuses_;
};

// The segments of which a recovery needs a read quorum: `routes`, and `log_route` if the last opened epoch uses it.
absl::StatusOr<std::vector<RoutePointer>> ListRecoveryRoutes(std::vector<RoutePointer> routes, RoutePointer log_route,
                                                             const pb::VolumeEpoch& volume_epoch);

// Asks every node of `routes` for its status, and has its copies fetch from their peers up to `segment_lsns`, which has
// one LSN for each route. Each request carries `padding_bytes`.
void RequestGossip(const Topology& topology, std::span<const RoutePointer> routes, std::span<const Lsn> segment_lsns,
                   NodeSurvey<pb::NodeStatus>& survey, size_t padding_bytes = 0);

}  // namespace hexad::volume
