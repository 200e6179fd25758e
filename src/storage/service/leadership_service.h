#pragma once

#include <utility>

#include "absl/cleanup/cleanup.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_server.h"
#include "runtime/fiber.h"
#include "runtime/polling_hints.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Answers LeadershipProbe, from memory alone (I9). It belongs to the main loop.
class LeadershipService {
 public:
  explicit LeadershipService(CopyStore& store) : store_(store) {}

  void AddHandlers(RpcServer& server) {
    server.HandleCalls<pb::LeadershipProbe, pb::LeadershipReply>(
        [this](const pb::LeadershipProbe& request, pb::LeadershipReply& reply) {
          const TimePoint now = GetTime();
          if (std::exchange(last_probe_time_, now) > now - kMaxPolledInterval) ExpectWork(now);
          // The epoch in memory is never behind one that a reply to a fence has reported.
          reply.set_epoch(store_.GetEpochs().GetEpoch());
          reply.set_has_append_stream(HasAppendStream());
          if (const CopyPointer copy = store_.FindCopy(request.segment(), request.copy_id())) {
            copy->GetStatus(*reply.add_copies());
          }
          return absl::OkStatus();
        });
  }

  [[nodiscard]] bool HasAppendStream() const { return append_stream_count_ > 0; }
  // Counts an append stream for as long as the result lives.
  [[nodiscard]] auto TrackAppendStream() {
    ++append_stream_count_;
    return absl::Cleanup([this] { --append_stream_count_; });
  }

 private:
  CopyStore& store_;
  size_t append_stream_count_ = 0;
  TimePoint last_probe_time_ = TimePoint::min();
};

}  // namespace hexad::storage
