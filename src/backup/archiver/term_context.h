#pragma once

#include "backup/archive.h"
#include "backup/archiver/log_follower.h"
#include "backup/backup_options.h"
#include "backup/cluster_view.h"

namespace hexad::backup {

// What the background work of an archiver uses. It does that work during a *term*: while it writes consecutive log
// objects. A result takes effect only through a log object of the same term, so the objects of an ended term's
// unfinished work are garbage. It all belongs to the archiver's loop, and lives as long as the process.
struct TermContext {
  // A run that is begun now.
  [[nodiscard]] pb::SortedRun CreateRun() const {
    pb::SortedRun run;
    run.set_log_number(archive.GetCatalog().log_number() + 1);
    run.set_id(environment.DrawRandom());
    return run;
  }

  Environment& environment;
  const ArchiverOptions& options;
  const Archive& archive;
  const ClusterView& view;
  LogFollower& follower;
  EventLoop& merge_loop;
};

}  // namespace hexad::backup
