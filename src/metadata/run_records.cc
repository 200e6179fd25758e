// ClusterStore's methods for the run ids of storage nodes.
#include "metadata/cluster_store.h"
#include "metadata/keys.h"

namespace hexad::metadata {
namespace {

// A disk without a start position must reach every saved position, so this limit never hides a rollback.
constexpr int kMaxStartPositionCount = 8;

}  // namespace

absl::StatusOr<RegisteredRun> ClusterStore::ReadRun(const std::string& node, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kRunPrefix + node}}}, deadline));
  pb::RunRecord record;
  HEXAD_ASSIGN_OR_RETURN(const Revision revision, ParseOptionalRecord(result.reads[0], record));
  return RegisteredRun{record.run_id(), revision, {record.start_positions().begin(), record.start_positions().end()}};
}

absl::Status ClusterStore::ReplaceRun(const std::string& node, const RegisteredRun& previous,
                                      const pb::WalPosition& start_position, TimePoint deadline) {
  pb::RunRecord record;
  record.set_run_id(start_position.run_id());
  *record.add_start_positions() = start_position;
  for (const pb::WalPosition& position : previous.start_positions) {
    if (position.incarnation() != start_position.incarnation() &&
        record.start_positions_size() < kMaxStartPositionCount) {
      *record.add_start_positions() = position;
    }
  }
  const std::string key = kRunPrefix + node;
  return Execute({.comparisons = {{key, previous.revision}}, .writes = {{key, record.SerializeAsString()}}}, deadline)
      .status();
}

}  // namespace hexad::metadata
