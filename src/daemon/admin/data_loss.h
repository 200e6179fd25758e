#pragma once

#include <string>

#include "protocol/server.pb.h"

namespace hexad {

// Names the commits that `--accept-data-loss` would discard or, without an intact prefix, says why it cannot be used.
std::string DescribeDataLoss(const pb::DataLoss& loss);

}  // namespace hexad
