#include "volume/failover/probe_client.h"

#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// Probes are frequent if this many start within the period.
constexpr size_t kMinFrequentProbeCount = 100;
constexpr Duration kPeriod = 500ms;

}  // namespace

void ProbeClient::StartProbe(const pb::LeadershipProbe& request, TimePoint now, TimePoint deadline,
                             RpcClient::Callback callback) {
  if (now < connected_until_->load(std::memory_order_relaxed)) {
    RecordProbe("leadership.query_on_own_connection");
    return StartOwnCall(request, deadline, std::move(callback));
  }
  const std::shared_ptr<RpcClient> shared_client = node_.GetClient();
  shared_client->StartCall(request, deadline, std::move(callback));
  if (now >= period_end_) {
    period_end_ = now + kPeriod;
    shared_probe_count_ = 0;
  }
  if (++shared_probe_count_ != kMinFrequentProbeCount) return;
  if (own_client_ == nullptr || own_client_->GetAddress() != shared_client->GetAddress()) {
    own_client_ = std::make_unique<RpcClient>(network_, loop_, shared_client->GetAddress());
  }
  // This call only opens the connection.
  StartOwnCall(request, deadline, [](const absl::StatusOr<std::string_view>&) {});
}

void ProbeClient::StartOwnCall(const pb::LeadershipProbe& request, TimePoint deadline, RpcClient::Callback callback) {
  own_client_->StartCall(request, deadline,
                         [connected_until = connected_until_,
                          callback = std::move(callback)](absl::StatusOr<std::string_view> reply) mutable {
                           *connected_until = reply.ok() ? GetTime() + kPeriod : TimePoint::min();
                           callback(std::move(reply));
                         });
}

}  // namespace hexad::volume
