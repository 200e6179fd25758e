#pragma once

#include <functional>
#include <list>
#include <string>

#include "protocol/server.pb.h"
#include "volume/volume_options.h"

namespace hexad::volume {

// Decides from whom each replica receives the redo. It does no I/O, and belongs to no loop: RedoPublisher's mutex
// guards it.
//
// The writer feeds one replica, the root. That feeds one replica in each other site, and these feed the rest of their
// sites. The forwarders are the replicas that have been without a fault for longest, so the tree changes only when one
// has a fault. Only a replica that waits for redo which exists, and so is *starved*, records a fault: against its
// ancestors that lag, or else against its link, in which case the writer feeds it for a while. A slow leaf and a slow
// link of the writer therefore never cost the writer a further stream. See journal/decisions/replica_stream.md.
class ForwardingTree {
 public:
  struct Member {
    pb::OpenRedoStream request;
    // It can forward only the redo after this.
    Lsn start_position;
    // Called when `source` changes.
    std::function<void()> handle_source_change;
    // Null for the writer.
    const Member* source = nullptr;

    // From its last report.
    Lsn position;
    TimePoint report_time;
    bool is_receiving_transaction = false;
    // When an ancestor was last receiving the transaction that follows `position`.
    TimePoint upstream_receipt_time = TimePoint::min();

    // Its attachment counts as a fault.
    TimePoint fault_time;
    // The faults that starved other replicas. Each doubles the time until it is the preferred root again.
    int fault_count = 0;
    TimePoint starved_since = kNoDeadline;
    // Its lag at that time.
    Duration starved_lag{};
    // The recent ones. Each doubles the time that the next source gets, so that some source has enough.
    int source_change_count = 0;
    TimePoint source_change_time;
    // After a fault of its link, the writer is its source until this time.
    TimePoint direct_until = TimePoint::min();
    // Consecutive such faults. Each doubles that time.
    int link_fault_count = 0;
  };

  // `compute_lag` returns for how long the redo after a position has been durable, or zero if there is none.
  ForwardingTree(const VolumeOptions& options, std::function<Duration(Lsn)> compute_lag)
      : options_(options), compute_lag_(std::move(compute_lag)) {}

  // The result is valid until RemoveMember. An earlier member of the same name no longer forwards.
  Member& AddMember(const pb::OpenRedoStream& request, Lsn position, std::function<void()> handle_source_change,
                    TimePoint now);
  void RemoveMember(const Member& member, TimePoint now);
  void HandleReport(Member& member, const pb::ReplicaReport& report, TimePoint now);

 private:
  [[nodiscard]] bool IsWaitingForForwarder(const Member& member, const pb::ReplicaReport& report, TimePoint now) const;
  [[nodiscard]] bool IsAncestorReceivingNextTransaction(const Member& member, TimePoint now) const;
  void RecordFaults(Member& starved, TimePoint now);
  // The best forwarder in `site`, or in any site if that is null. May be null.
  [[nodiscard]] const Member* SelectForwarder(const std::string* site) const;
  void AssignSources(TimePoint now);

  const VolumeOptions& options_;
  const std::function<Duration(Lsn)> compute_lag_;
  std::list<Member> members_;
};

}  // namespace hexad::volume
