#include "daemon/etcd/mtu_fault_detector.h"

#include <algorithm>

namespace hexad {

void MtuFaultDetector::RecordSurvey(MemberStates small_replies, MemberStates large_replies) {
  using State = pb::EtcdMemberState;
  size_t small_only_count = 0;
  size_t healthy_voter_count = 0;
  for (const State& peer : small_replies) {
    if (std::ranges::count(large_replies, peer.name(), &State::name) > 0) continue;
    ++small_only_count;
    if (peer.phase() == State::VERIFIED && !peer.suspects_mtu_fault()) ++healthy_voter_count;
  }
  suspects_fault_ = small_only_count >= majority_;
  // A stop helps only if the members beyond the faulty links can commit by themselves.
  fault_survey_count_ = healthy_voter_count >= majority_ ? std::min(fault_survey_count_ + 1, kRequiredSurveyCount) : 0;
}

}  // namespace hexad
