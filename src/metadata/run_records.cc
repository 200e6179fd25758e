// ClusterStore's methods for the run ids of storage nodes.
#include "metadata/cluster_store.h"
#include "metadata/keys.h"

namespace hexad::metadata {

absl::StatusOr<RegisteredRun> ClusterStore::ReadRun(const std::string& node, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kRunPrefix + node}}}, deadline));
  pb::RunRecord record;
  HEXAD_ASSIGN_OR_RETURN(const Revision revision, ParseOptionalRecord(result.reads[0], record));
  return RegisteredRun{record.run_id(), revision};
}

absl::Status ClusterStore::ReplaceRun(const std::string& node, const RegisteredRun& previous, uint64_t run_id,
                                      TimePoint deadline) {
  pb::RunRecord record;
  record.set_run_id(run_id);
  const std::string key = kRunPrefix + node;
  return Execute({.comparisons = {{key, previous.revision}}, .writes = {{key, record.SerializeAsString()}}}, deadline)
      .status();
}

}  // namespace hexad::metadata
