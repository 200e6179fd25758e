// etcd sends heartbeats and log entries on separate connections. So a leader whose links drop only large packets keeps
// its role and commits nothing, and its site, which has the longest logs, can win every later election.
#pragma once

#include "daemon/etcd/start_rule.h"

namespace hexad {

// Decides whether a member's etcd must stay stopped, so that the others elect a leader among themselves. No I/O.
class MtuFaultDetector {
 public:
  // Consecutive surveys that must show the fault. One that does not show it ends the stop.
  static constexpr int kRequiredSurveyCount = 3;

  explicit MtuFaultDetector(const EtcdTopology& topology) : majority_(topology.GetMajority()) {}

  // Takes the other members' replies to a small and to a large request, which were sent at the same time.
  void RecordSurvey(MemberStates small_replies, MemberStates large_replies);
  void ClearSurveys() { RecordSurvey({}, {}); }

  // For EtcdMemberState.suspects_mtu_fault.
  [[nodiscard]] bool SuspectsFault() const { return suspects_fault_; }
  [[nodiscard]] bool MustStopEtcd() const { return fault_survey_count_ == kRequiredSurveyCount; }

 private:
  const size_t majority_;
  bool suspects_fault_ = false;
  int fault_survey_count_ = 0;
};

}  // namespace hexad
