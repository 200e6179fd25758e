// The two ends of a job that a storage node runs for an archiver or a restore (archive.proto). Both suspend.
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "backup/archive.pb.h"
#include "rpc/channel.h"

namespace hexad::backup {

// Returns the last report, or the job's error. Abandons the job within a second once `is_cancelled` is true.
absl::StatusOr<pb::JobReport> RunNodeJob(Network& network, const std::string& address,
                                         const google::protobuf::MessageLite& request, const bool& is_cancelled);

// Runs `job`, and reports on it. `job` should return soon once its first argument is true.
absl::Status ServeNodeJob(
    Channel& channel, const std::function<absl::Status(const std::atomic<bool>& is_abandoned, pb::JobReport&)>& job);

}  // namespace hexad::backup
