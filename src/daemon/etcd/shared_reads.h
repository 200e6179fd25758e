#pragma once

#include <map>
#include <string>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "runtime/clock.h"
#include "runtime/http.h"

namespace hexad {

// Every storage node polls the revocations and the members' records, and each linearizable read costs a round of
// messages among all members. So a member answers the storage nodes' polls from one recent read. It belongs to the
// supervisor's main loop. See journal/decisions/idle_costs.md.
class SharedReads {
 public:
  // Counts from the start of the read. kRevocationPeriod and kAddressPropagationDelay leave a second for it.
  static constexpr Duration kMaxAge = 500ms;

  SharedReads();

  // Returns the result of `forward_request`, unless `request_body` is one of those polls, `accepts_recent_response` is
  // set, and there is such a response. Suspends if `forward_request` does.
  absl::StatusOr<HttpResponse> ServeRequest(const std::string& request_body, bool accepts_recent_response,
                                            absl::FunctionRef<absl::StatusOr<HttpResponse>()> forward_request);

 private:
  struct RecentRead {
    TimePoint start_time = TimePoint::min();
    HttpResponse response;
  };

  // By the request's body. The keys never change.
  std::map<std::string, RecentRead> recent_reads_;
};

}  // namespace hexad
