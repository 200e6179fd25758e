// Runs a member of the cluster's etcd, as a child of this process.
//
// Raft is safe only if a member never forgets its votes and its log. So etcd starts at once only if a marker of this
// boot vouches for its files, or as a founding member, with the bootstrap file that the first `hexad init` wrote. At
// any other time start_rule.h decides.
#pragma once

#include "config/process_directory.h"

namespace hexad {

bool HasEtcdData(const ProcessDirectory& directory, const ProcessConfig& member);

// Blocks until the etcd of a supervisor that has ended has released its files and ports.
void WaitUntilEtcdHasExited(const ProcessDirectory& directory, const ProcessConfig& member);

// Ends the process when etcd exits. etcd is killed if the process is.
[[noreturn]] void RunEtcdMember(const ProcessDirectory& directory, const ClusterConfig& config,
                                const ProcessConfig& member);

}  // namespace hexad
