#pragma once

#include "protocol/storage.pb.h"
#include "rpc/channel.h"

namespace hexad {

// Serves one relay connection (relay_format.h), and suspends until it fails. The relay does not interpret the streams,
// and a slow destination delays no other. It combines the replies to one message of the client into few messages.
absl::Status ServeRelay(Network& network, const pb::OpenRelay& request, Channel& channel);

}  // namespace hexad
