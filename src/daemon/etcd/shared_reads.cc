#include "daemon/etcd/shared_reads.h"

#include "daemon/etcd/member_records.h"
#include "metadata/etcd_client.h"
#include "metadata/revocations.h"
#include "runtime/fiber.h"

namespace hexad {

SharedReads::SharedReads() {
  for (const auto& read : {metadata::CreateRevocationRead(), CreateMemberRecordRead()}) {
    recent_reads_.try_emplace(metadata::EncodeTransaction(read));
  }
}

absl::StatusOr<HttpResponse> SharedReads::ServeRequest(
    const std::string& request_body, bool accepts_recent_response,
    absl::FunctionRef<absl::StatusOr<HttpResponse>()> forward_request) {
  const auto entry = recent_reads_.find(request_body);
  if (entry == recent_reads_.end()) return forward_request();
  RecentRead& recent_read = entry->second;
  const TimePoint start_time = GetTime();
  if (accepts_recent_response && recent_read.start_time > start_time - kMaxAge) return recent_read.response;
  absl::StatusOr<HttpResponse> response = forward_request();
  if (response.ok() && response->status_code == 200 && start_time > recent_read.start_time) {
    recent_read = {start_time, *response};
  }
  return response;
}

}  // namespace hexad
