#pragma once

#include "protocol/read_relay.pb.h"
#include "rpc/channel.h"

namespace hexad {

// Serves one server's relayed reads, and suspends until the connection fails. The replies to a batch leave in one
// message, unless a node is slow: that one delays the others by at most RelayedRead::max_reply_delay_us.
absl::Status ServeReadRelay(Network& network, const pb::OpenReadRelay& request, Channel& channel);

}  // namespace hexad
