// The one definition of a lost copy (docs/protocol.md, I6). No I/O.
#pragma once

#include <cstdint>

#include "metadata/records.pb.h"
#include "protocol/cluster.pb.h"

namespace hexad::metadata {

// True unless `incarnation` is the disk that `node` has registered, and no operator has given that disk up.
//
// The result is not permanent: a lost disk that starts again intact registers again, and its copies that are still
// members count as unverified. So evaluate it anew for each quorum.
inline bool IsDiskLost(uint64_t incarnation, const pb::NodeRecord& node) {
  return incarnation != node.incarnation() || node.is_declared_lost() || node.is_removed();
}

// `node` is the record of `copy.node()`. A lost copy uses up one fault, and its replies count in no read quorum.
inline bool IsCopyLost(const pb::Copy& copy, const pb::NodeRecord& node) {
  return IsDiskLost(copy.incarnation(), node);
}

// True if the node has found that etcd lacks committed writes. Then nothing may change a membership or claim the
// volume: the nodes that acted on such a change would refuse the current etcd in turn.
inline bool ReportsOldEtcd(const pb::NodeRecord& node) {
  return node.is_etcd_behind() && !node.is_declared_lost() && !node.is_removed();
}

}  // namespace hexad::metadata
