// Carries the nodes' silence from one writer to the next in the lease, so that `extended_silence_timeout` neither
// restarts with each term nor is denied to a new writer (I12).
#pragma once

#include <map>
#include <string>

#include "metadata/records.pb.h"
#include "runtime/clock.h"

namespace hexad::volume {

// For each site, the earliest time since which one of its voters may have been silent. A value type.
class SiteSilence {
 public:
  SiteSilence() = default;
  // `lease` was first seen at `seen_time`.
  SiteSilence(const pb::Lease& lease, TimePoint seen_time);

  // Keeps the earliest `silent_since` of the site.
  void RecordSilence(const std::string& site, TimePoint silent_since);
  // TimePoint::min() if nothing is known of the site, as after a writer of release 0.2.0.
  [[nodiscard]] TimePoint GetSilenceStart(const std::string& site) const;
  void AddToLease(TimePoint now, pb::Lease& lease) const;

 private:
  std::map<std::string, TimePoint> starts_;
};

}  // namespace hexad::volume
