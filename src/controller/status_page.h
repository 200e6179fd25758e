#pragma once

#include <functional>
#include <string>

#include "controller/controller.pb.h"
#include "runtime/network.h"

namespace hexad::controller {

// Serves the read-only page at "/" and its data at "/status.json", on the current loop, until the process ends.
// On a loopback `address` it uses plain HTTP. On any other it uses HTTPS and requires `password`, which must not be
// empty, by basic authentication with any user name.
absl::Status StartStatusPage(Network& network, const std::string& address, const std::string& password,
                             std::function<pb::ClusterStatus(const pb::ClusterStatusRequest&)> get_status);

}  // namespace hexad::controller
