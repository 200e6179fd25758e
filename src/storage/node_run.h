#pragma once

#include <set>

#include "metadata/cluster_store.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

// One process of a node, under a random run id: decides whether its copies start verified, and keeps the marker from
// which the next process decides (I6). It belongs to the main loop.
//
// The marker shows that the disk has lost nothing since one run. The run id in the WAL shows that the disk continues
// that run, and not another history of the same length. The one in etcd shows that no later run has replied on another
// machine, or since a reboot.
class NodeRun {
 public:
  NodeRun(metadata::ClusterStore& cluster_store, CopyStore& store);

  // Writes the run id to etcd and to the WAL, which must have been started. Returns true, and verifies the stored
  // copies, if the disk is known to have lost nothing. Suspends for as long as etcd is unavailable.
  bool RegisterRun();
  // Keeps the marker as soon as every copy is verified. Call it after the first view, which may add unverified copies,
  // and before the first reply. Does not suspend.
  void StartMarker();

 private:
  // Returns true if the marker names both the run that this one has replaced and the run in the WAL.
  bool ReplaceRunInEtcd();
  [[nodiscard]] bool MayKeepMarker() const;
  void KeepMarker();

  metadata::ClusterStore& cluster_store_;
  CopyStore& store_;
  RunMarker& marker_;
  const uint64_t run_id_;
  // The manifest listed them as failed, so their WAL may have been released. No marker verifies them.
  std::set<uint64_t> failed_copy_ids_;
};

}  // namespace hexad::storage
