// Faults that involve the whole cluster, and so do not overlap with others. Call them after EndFaults. Each suspends
// until it is over, and does nothing if its preconditions do not hold.
#pragma once

#include "simulation/cluster/faults/fault_context.h"

namespace hexad::simulation {

// P2: takes a site down, and requires a commit. Where the fault model lets Hexad wait for that site, the site is
// destroyed and declared lost first.
void RequireCommitWithSiteDown(FaultContext& context);

// With a site down, a node in another site runs low on space or crashes repeatedly. Requires that its full copies move
// to other nodes meanwhile, and then a commit.
void RequireRelocationWithSiteDown(FaultContext& context);
// With log nodes: drains them and switches over until the log segment is gone, and then until it is in use again.
void RequireBothCommitPaths(FaultContext& context);

// Starts so many nodes on empty directories that no segment has a read quorum, and then puts their directories back.
void StartMostNodesOnEmptyDirectories(FaultContext& context);

// Starts the cluster on an etcd backup that most nodes are ahead of, and then on the current etcd.
void StartOnOlderKeyValueStore(FaultContext& context);

// Destroys a node permanently, if its site has enough others.
void RetireNode(FaultContext& context);

// Rolls back or wipes any number of disks. Hexad may then stop, or lose a suffix of the log, but whatever a server
// shows must be a prefix with no torn transaction. Nothing may follow this.
void ExceedFaultModel(FaultContext& context);

}  // namespace hexad::simulation
