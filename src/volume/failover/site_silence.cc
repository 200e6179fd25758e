#include "volume/failover/site_silence.h"

#include <algorithm>
#include <cstdint>

namespace hexad::volume {

SiteSilence::SiteSilence(const pb::Lease& lease, TimePoint seen_time) {
  for (const pb::Lease::SiteSilence& silence : lease.site_silences()) {
    RecordSilence(silence.site(), seen_time - std::chrono::milliseconds(silence.duration_ms()));
  }
}

void SiteSilence::RecordSilence(const std::string& site, TimePoint silent_since) {
  TimePoint& start = starts_.try_emplace(site, silent_since).first->second;
  start = std::min(start, silent_since);
}

TimePoint SiteSilence::GetSilenceStart(const std::string& site) const {
  const auto entry = starts_.find(site);
  return entry == starts_.end() ? TimePoint::min() : entry->second;
}

void SiteSilence::AddToLease(TimePoint now, pb::Lease& lease) const {
  for (const auto& [site, start] : starts_) {
    // An omitted site counts as silent for longer than any timeout.
    if (start < now - std::chrono::milliseconds(UINT32_MAX)) continue;
    pb::Lease::SiteSilence& silence = *lease.add_site_silences();
    silence.set_site(site);
    silence.set_duration_ms(std::max(now - start, Duration::zero()) / 1ms);
  }
}

}  // namespace hexad::volume
