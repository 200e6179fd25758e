// Keeps a process's Authenticator current.
#pragma once

#include "config/cluster_config.h"
#include "daemon/admin/cluster_client.h"

namespace hexad {

// Call from a fiber, before listening. Tells the authenticator the kinds in `config`, and from then on loads the
// revocations from `store` every `period`. Ends the process if its own certificate is refused from the start.
// It keeps the revocations in `directory` too, so that an etcd which has lost its data ends none of them.
void StartAccessControl(Environment& environment, const ProcessDirectory& directory, const ClusterConfig& config,
                        metadata::KeyValueStore& store, Duration period);

// Revokes the certificates that `holder_name` has now. Returns once a new one would be valid. Suspends.
// For kOperatorName, it first issues the new one.
void RevokeCertificates(const ClusterDirectory& cluster, ClusterClient& client, const std::string& holder_name);

// Suspends until a rebuild of etcd would find its present users. Otherwise returns what is missing.
absl::Status SaveUsersOnNodes(ClusterClient& client, Duration retry_duration = kRequestTimeout);
// The same for the revocations, as the last step of a command that has revoked the certificates of `holder_name`.
// Throws CommandError.
void SaveRevocationOnNodes(ClusterClient& client, const std::string& holder_name);

}  // namespace hexad
