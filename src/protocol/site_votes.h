#pragma once

#include <map>
#include <string>

#include "protocol/quorum.h"

namespace hexad {

// Counts disks as I4 counts copies, at most kMaxVotesPerSite in a site, for state that belongs to no segment.
class SiteVotes {
 public:
  void AddDisk(const std::string& site) {
    if (++disk_counts_[site] <= kMaxVotesPerSite) ++vote_count_;
  }

  [[nodiscard]] int GetVoteCount() const { return vote_count_; }
  // One of the disks survives the loss of a site and one more disk.
  [[nodiscard]] bool IsWriteQuorum() const { return vote_count_ >= kWriteQuorumSize; }

 private:
  std::map<std::string, int> disk_counts_;
  int vote_count_ = 0;
};

}  // namespace hexad
