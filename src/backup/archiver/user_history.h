#pragma once

#include <deque>

#include "backup/archive.pb.h"
#include "metadata/cluster_store.h"
#include "protocol/lsn.h"

namespace hexad::backup {

// The sets of users that an archiver has read from etcd, with their positions in the log. No I/O.
class UserHistory {
 public:
  // `position` is the follower's before the read.
  void AddReading(const metadata::UserView& view, Lsn position);
  // Adds the sets up to the end of the entry's log run that `history` lacks.
  void AddSets(const pb::Catalog& history, pb::LogEntry& entry) const;
  // Drops the sets that were replaced before `archived_lsn`.
  void TrimUpTo(Lsn archived_lsn);

 private:
  // The `position` of the last reading.
  Lsn read_lsn_;
  uint64_t change_count_ = 0;
  // Oldest first.
  std::deque<pb::UserSet> sets_;
};

}  // namespace hexad::backup
