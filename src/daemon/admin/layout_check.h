// Refuses edits of the cluster file that contradict what etcd records: the volume's sites, and the number of voters.
// Each function asks etcd only if the process files were generated with other sites or more members. It suspends, and
// throws CommandError unless etcd then answers and agrees. It also asks if no controller's process file is valid,
// and then only warns if etcd does not answer.
#pragma once

#include "config/cluster_directory.h"
#include "daemon/admin/cluster_client.h"

namespace hexad {

// A segment's copies stay in the sites in which the volume was created.
void CheckSiteNames(const ClusterDirectory& cluster, ClusterClient& client);

// Also checks the number of etcd members. The start rule admits a majority of those in the file, which must be able to
// elect a leader. If the edit leaves the members with a bootstrap file without a majority, etcd must answer.
void CheckLayout(const ClusterDirectory& cluster, ClusterClient& client);

// False if CheckLayout would ask nothing, and so needs no client.
bool NeedsLayoutCheck(const ClusterDirectory& cluster);

}  // namespace hexad
