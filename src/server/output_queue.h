#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "engine/error.h"
#include "runtime/network.h"
#include "runtime/synchronization.h"

namespace hexad {
class SessionStream;
}

namespace hexad::server {

enum class SenderResult {
  kPaused,
  kClosed,
  // A barrier failed. The held bytes were discarded, and the client was sent FATAL 08007.
  kOutcomeUnknown,
};

// Holds a session's output until what it reveals is durable (I11), while the session goes on executing.
//
// The session's fiber appends messages and seals them with a barrier. A second fiber on the same loop runs
// RunSender, which writes sealed bytes in order, each only once its barrier is satisfied. Nothing else writes
// to the stream, and no request, cancellation or error can release bytes early. Because the sender runs only while
// the session is suspended, all output that is ready by then takes one write. A proxy's link combines writes
// itself, so there Seal sends output that is next in order and needs no wait.
class OutputQueue {
 public:
  OutputQueue(Stream& stream, engine::Engine& engine, Duration commit_timeout);

  // Whole messages are appended to this. The sender may replace its contents whenever the session suspends.
  std::string& GetBuffer() { return buffer_; }
  [[nodiscard]] size_t GetUnsealedBytes() const { return buffer_.size() - GetSealedBytes(); }
  [[nodiscard]] size_t GetUnsentBytes() const { return buffer_.size() + bytes_in_flight_.size(); }

  void TruncateUnsealed(size_t kept_bytes) { buffer_.resize(GetSealedBytes() + kept_bytes); }

  // Lets all bytes appended so far be sent once `barrier` and every earlier barrier are satisfied.
  void Seal(const engine::OutputBarrier& barrier);

  // Suspends until at most `max_bytes` are unsent, or the queue is closed. Everything must be sealed.
  void WaitForSpace(size_t max_bytes);

  // Seals nothing more. The sender finishes the sealed bytes, then sends `error`, if any, as FATAL. Only the first
  // call has an effect.
  void Close(std::optional<engine::Error> error);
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
  bool TrySendAtOnce(const engine::OutputBarrier& barrier);
  void WaitForFirstBarrier();
  bool SendReleasedRanges();

  Stream& stream_;
  // `stream_`, if the session is proxied.
  SessionStream* const proxied_stream_;
  engine::Engine& engine_;
  const Duration commit_timeout_;

  std::string buffer_;
  std::vector<SealedRange> ranges_;
  std::string bytes_in_flight_;
  bool is_waiting_for_barrier_ = false;
  TimePoint last_release_time_;
  bool is_pause_requested_ = false;
  bool is_closed_ = false;
  std::optional<engine::Error> fatal_error_;

  Event sender_event_;
  ConditionVariable space_available_;
};

}  // namespace hexad::server
