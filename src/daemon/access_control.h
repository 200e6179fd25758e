// Keeps a process's Authenticator current.
#pragma once

#include "config/cluster_config.h"
#include "daemon/admin/cluster_client.h"

namespace hexad {

// Call from a fiber, before listening. Tells the authenticator the kinds in `config`, and from then on loads the
// revocations from `store` every `period`. Ends the process if its own certificate is refused from the start.
void StartAccessControl(Environment& environment, const ClusterConfig& config, metadata::KeyValueStore& store,
                        Duration period);

// Revokes the certificates that `holder_name` has now. Returns once a new one would be valid. Suspends.
// For kOperatorName, it first issues the new one.
void RevokeCertificates(const ClusterDirectory& cluster, ClusterClient& client, const std::string& holder_name);

}  // namespace hexad
