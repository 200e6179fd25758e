#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "metadata/cluster_store.h"
#include "protocol/log_batch.h"
#include "simulation/machine.h"

namespace hexad::simulation {

// Checks the boundaries of chunks below the storage node's code, in the WAL groups that the disks sync:
//
//   - Two chunks of a segment that share a record are the same chunk.
//   - No published cut lies inside a chunk.
//   - A chunk of a log batch's records ends at a mark that four log copies have synced, or at a published cut.
//
// A violation aborts the simulation.
class DistributionChecker {
 public:
  // `store` must not suspend.
  explicit DistributionChecker(metadata::ClusterStore& store) : store_(store) {}

  // Ignores `data` unless it is a WAL group.
  void CheckSyncedData(const Machine& node, std::string_view data);
  // For the time beyond the fault model.
  void Disable() { is_enabled_ = false; }

 private:
  struct ChunkBounds {
    bool operator==(const ChunkBounds&) const = default;

    Lsn previous;
    Lsn first;
  };
  struct SyncedBatch {
    Lsn first;
    bool is_marked = false;
    bool is_distributed = false;
    // The nodes' names, by site.
    std::map<std::string, std::set<std::string>> holders;
  };

  void AddLogBatch(const Machine& node, const Chunk& chunk);
  void AddDataChunk(const Chunk& chunk);
  void CheckDistributionEnd(const Chunk& chunk);
  void ReadAndCheckCuts();

  metadata::ClusterStore& store_;
  bool is_enabled_ = true;
  // By end.
  std::map<Lsn, SyncedBatch> log_batches_;
  std::map<SegmentId, std::map<Lsn, ChunkBounds>> chunks_;
  std::set<Lsn> cuts_;
  Epoch checked_epoch_ = 0;
};

}  // namespace hexad::simulation
