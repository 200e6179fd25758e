#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "engine/error.h"
#include "runtime/network.h"
#include "runtime/processor.h"
#include "runtime/synchronization.h"

namespace hexad {
class SessionStream;
}

namespace hexad::server {

class CommitReleaser;

enum class SenderResult {
  kPaused,
  kClosed,
  // A barrier failed. The held bytes were discarded, and the client was sent 08007.
  kOutcomeUnknown,
};

// Holds a session's output until what it reveals is durable (I11), while the session goes on executing.
//
// The session's fiber appends messages and seals them with a barrier. A second fiber on the same loop runs
// RunSender, which writes sealed bytes in order, each only once its barrier is satisfied. Nothing else writes
// to the stream, and no request, cancellation or error can release bytes early. Because the sender runs only while
// the session is suspended, all output that is ready by then takes one write.
//
// A proxy's link combines writes itself, and usually takes them without suspending. So while its sender is idle, a
// proxied session's output is written under the same rule by Seal, or from its loop's CommitReleaser.
class OutputQueue
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // `handle_close` runs once, as the queue closes and before the client can notice that. It must not suspend.
  OutputQueue(Stream& stream, engine::Engine& engine, Duration commit_timeout, std::function<void()> handle_close)
      : stream_(stream), engine_(engine), commit_timeout_(commit_timeout), handle_close_(std::move(handle_close)) {}

  // For a proxied session. `stream` is the constructor's.
  void UseLink(SessionStream& stream, CommitReleaser& releaser) {
    proxied_stream_ = &stream;
    releaser_ = &releaser;
  }
  // These two are for the CommitReleaser that has linked this queue.
  [[nodiscard]] const engine::OutputBarrier& GetFirstBarrier() const { return ranges_.front().barrier; }
  void HandleRelease();

  // Whole messages are appended to this. The sender may replace its contents whenever the session suspends.
  std::string& GetBuffer() { return buffer_; }
  [[nodiscard]] size_t GetUnsealedBytes() const { return buffer_.size() - GetSealedBytes(); }
  [[nodiscard]] size_t GetUnsentBytes() const { return buffer_.size() + bytes_in_flight_.size(); }

  // Precedes a request, before which the session has been idle.
  void PrefetchBuffers() const {
    PrefetchBytes<PrefetchLineToWrite>({buffer_.data(), std::min<size_t>(buffer_.capacity(), 4 * kCacheLineBytes)});
    PrefetchLineToWrite(ranges_.data());
  }

  void TruncateUnsealed(size_t kept_bytes) { buffer_.resize(GetSealedBytes() + kept_bytes); }

  // Lets all bytes appended so far be sent once `barrier` and every earlier barrier are satisfied.
  void Seal(const engine::OutputBarrier& barrier);
  // Other sessions wait for the client's next request, so neither it nor the next output waits for a batch or a
  // wake-up.
  void MarkUrgent();

  // Unless sealed output is pending, sends a message that means nothing to the client. A closed socket answers it with
  // a reset. During COPY FROM it is a notice, because Go's lib/pq accepts no other message then.
  void RequestProbe(bool is_copying);

  // Suspends until at most `max_bytes` are unsent, or the queue is closed. Everything must be sealed.
  void WaitForSpace(size_t max_bytes);

  // Seals nothing more. The sender finishes the sealed bytes, then sends `error`, if any, as FATAL. Only the first
  // call has an effect.
  void Close(std::optional<engine::Error> error);
  // For a client that repeats its statement after a FATAL error. It gets 08007 as ERROR, followed by ReadyForQuery.
  void ReportUnknownOutcomeAsError() { is_unknown_outcome_fatal_ = false; }
  // Also true once a write or a barrier has failed.
  [[nodiscard]] bool IsClosed() const { return is_closed_; }

  // Sends until the queue is closed or paused, and all sealed bytes are written. Suspends.
  SenderResult RunSender();
  // Makes the sender return once it is idle, so that RunSender can be called again on another loop.
  void PauseSender();

  // Empty while output is held for a barrier; otherwise since when the client has been the one to act.
  [[nodiscard]] std::optional<TimePoint> GetLastReleaseTime() const;

 private:
  struct SealedRange {
    // An offset in `buffer_`.
    size_t end;
    engine::OutputBarrier barrier;
  };

  [[nodiscard]] size_t GetSealedBytes() const { return ranges_.empty() ? 0 : ranges_.back().end; }
  // The number of consecutive ranges from `start_index` on whose barriers are satisfied.
  [[nodiscard]] size_t CountSatisfiedRanges(size_t start_index) const;
  // Writes the satisfied ranges at the front to the link. Returns false if there are none, or they do not fit.
  bool TrySendWithoutSuspending();
  void RemoveRanges(size_t range_count);
  void WaitForFirstBarrier();
  bool SendReleasedRanges();
  bool SendProbe();
  bool SendBytesInFlight();
  void HandleSentOutput();

  Stream& stream_;
  // Null unless the session is proxied.
  SessionStream* proxied_stream_ = nullptr;
  CommitReleaser* releaser_ = nullptr;
  engine::Engine& engine_;
  const Duration commit_timeout_;
  const std::function<void()> handle_close_;

  std::string buffer_;
  std::vector<SealedRange> ranges_;
  std::string bytes_in_flight_;
  bool is_waiting_for_barrier_ = false;
  TimePoint last_release_time_;
  bool is_pause_requested_ = false;
  bool is_probe_requested_ = false;
  bool is_probe_notice_ = false;
  bool is_closed_ = false;
  bool is_unknown_outcome_fatal_ = true;
  std::optional<engine::Error> fatal_error_;

  Event sender_event_;
  ConditionVariable space_available_;
};

}  // namespace hexad::server
