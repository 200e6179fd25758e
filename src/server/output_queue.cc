#include "server/output_queue.h"

#include <algorithm>
#include <span>
#include <utility>

#include "engine/sql_state.h"
#include "rpc/session_stream.h"
#include "runtime/fiber.h"
#include "runtime/polling_hints.h"
#include "runtime/probe.h"
#include "server/commit_releaser.h"
#include "server/message_writer.h"

namespace hexad::server {
namespace {

// An idle connection keeps buffers up to this size.
constexpr size_t kMaxIdleCapacity = size_t{16} << 10;

template <typename Container>
void ReleaseIfLarge(Container& container) {
  if (container.capacity() * sizeof(container[0]) > kMaxIdleCapacity) container.shrink_to_fit();
}

}  // namespace

void OutputQueue::Seal(const engine::OutputBarrier& barrier) {
  if (is_closed_) return;
  is_probe_requested_ = false;
  ranges_.push_back({buffer_.size(), barrier});
  if (is_linked()) return;
  if (proxied_stream_ != nullptr && ranges_.size() == 1 && bytes_in_flight_.empty()) {
    if (TrySendWithoutSuspending()) return;
    if (!barrier.needs_leadership && !engine_.IsSatisfied(barrier) && releaser_->TryAddQueue(*this)) return;
  }
  sender_event_.Notify();
}

void OutputQueue::MarkUrgent() {
  ExpectWork(GetTime());
  if (proxied_stream_ != nullptr) proxied_stream_->MarkUrgent();
}

void OutputQueue::HandleRelease() {
  last_release_time_ = GetTime();
  if (!TrySendWithoutSuspending() || !ranges_.empty()) sender_event_.Notify();
}

size_t OutputQueue::CountSatisfiedRanges(size_t start_index) const {
  const std::span<const SealedRange> ranges = std::span(ranges_).subspan(start_index);
  return std::ranges::find_if(ranges,
                              [this](const SealedRange& range) { return !engine_.IsSatisfied(range.barrier); }) -
         ranges.begin();
}

bool OutputQueue::TrySendWithoutSuspending() {
  const size_t range_count = CountSatisfiedRanges(0);
  if (range_count == 0) return false;
  const size_t released_bytes = ranges_[range_count - 1].end;
  if (!proxied_stream_->TryWrite({buffer_.data(), released_bytes})) return false;
  buffer_.erase(0, released_bytes);
  RemoveRanges(range_count);
  HandleSentOutput();
  return true;
}

void OutputQueue::RemoveRanges(size_t range_count) {
  const size_t removed_bytes = ranges_[range_count - 1].end;
  ranges_.erase(ranges_.begin(), ranges_.begin() + static_cast<ptrdiff_t>(range_count));
  for (SealedRange& range : ranges_) range.end -= removed_bytes;
}

void OutputQueue::RequestProbe(bool is_copying) {
  if (!ranges_.empty() || !bytes_in_flight_.empty()) return;
  is_probe_requested_ = true;
  is_probe_notice_ = is_copying;
  sender_event_.Notify();
}

void OutputQueue::WaitForSpace(size_t max_bytes) {
  while (GetUnsentBytes() > max_bytes && !is_closed_) {
    RecordProbe("server.output_backpressure");
    space_available_.Wait();
  }
}

void OutputQueue::Close(std::optional<engine::Error> error) {
  if (std::exchange(is_closed_, true)) return;
  fatal_error_ = std::move(error);
  handle_close_();
  sender_event_.Notify();
  space_available_.NotifyAll();
}

std::optional<TimePoint> OutputQueue::GetLastReleaseTime() const {
  return is_waiting_for_barrier_ || is_linked() ? std::nullopt : std::optional(last_release_time_);
}

void OutputQueue::PauseSender() {
  is_pause_requested_ = true;
  sender_event_.Notify();
}

SenderResult OutputQueue::RunSender() {
  SenderResult result = SenderResult::kClosed;
  try {
    while (!ranges_.empty() || !is_closed_) {
      if (ranges_.empty() && !is_probe_requested_) {
        if (std::exchange(is_pause_requested_, false)) return SenderResult::kPaused;
        sender_event_.Wait();
        continue;
      }
      const bool is_probe = std::exchange(is_probe_requested_, false);
      if (!is_probe) {
        // Takes the wait over from the CommitReleaser.
        unlink();
        WaitForFirstBarrier();
      }
      if (!(is_probe ? SendProbe() : SendReleasedRanges())) {
        Close(std::nullopt);
        return SenderResult::kClosed;
      }
    }
  } catch (engine::Error& error) {
    RecordProbe("server.outcome_unknown");
    result = SenderResult::kOutcomeUnknown;
    Close(std::nullopt);
    // Any other code could be taken to mean that a held commit was rolled back.
    error.sql_state = sql_state::kTransactionResolutionUnknown;
    fatal_error_ = std::move(error);
  }
  if (fatal_error_) {
    std::string message;
    const bool is_fatal = result != SenderResult::kOutcomeUnknown || is_unknown_outcome_fatal_;
    AppendDiagnostic(BackendMessage::kErrorResponse, is_fatal ? "FATAL" : "ERROR", *fatal_error_, message);
    if (!is_fatal) MessageWriter(BackendMessage::kReadyForQuery, message).AddInteger('I');
    stream_.Write(message, kNoDeadline).IgnoreError();
  }
  return result;
}

void OutputQueue::WaitForFirstBarrier() {
  const engine::OutputBarrier barrier = ranges_.front().barrier;
  if (!engine_.IsSatisfied(barrier)) {
    const size_t range_count = ranges_.size();
    is_waiting_for_barrier_ = true;
    engine_.WaitForBarrier(barrier, GetTime() + commit_timeout_);
    is_waiting_for_barrier_ = false;
    last_release_time_ = GetTime();
    // One confirmation of leadership covers every snapshot that was taken before it began.
    if (barrier.needs_leadership) {
      for (SealedRange& range : std::span(ranges_).first(range_count)) range.barrier.needs_leadership = false;
    }
  }
}

// Writes the first range, whose barrier is satisfied, and the satisfied ranges that follow it.
bool OutputQueue::SendReleasedRanges() {
  const size_t range_count = 1 + CountSatisfiedRanges(1);
  const size_t released_bytes = ranges_[range_count - 1].end;
  if (released_bytes == buffer_.size()) {
    bytes_in_flight_.swap(buffer_);
  } else {
    bytes_in_flight_.assign(buffer_, 0, released_bytes);
    buffer_.erase(0, released_bytes);
  }
  RemoveRanges(range_count);
  return SendBytesInFlight();
}

// The protocol permits both messages at any time. The parameter never changes.
bool OutputQueue::SendProbe() {
  RecordProbe("server.client_probed");
  if (is_probe_notice_) {
    const engine::Error notice(sql_state::kSuccessfulCompletion, "COPY is in progress; checking the connection");
    AppendDiagnostic(BackendMessage::kNoticeResponse, "DEBUG", notice, bytes_in_flight_);
  } else {
    MessageWriter(BackendMessage::kParameterStatus, bytes_in_flight_).AddString("integer_datetimes").AddString("on");
  }
  return SendBytesInFlight();
}

bool OutputQueue::SendBytesInFlight() {
  const bool is_written = bytes_in_flight_.empty() || stream_.Write(bytes_in_flight_, kNoDeadline).ok();
  bytes_in_flight_.clear();
  HandleSentOutput();
  return is_written;
}

void OutputQueue::HandleSentOutput() {
  if (buffer_.empty()) {
    ReleaseIfLarge(buffer_);
    ReleaseIfLarge(bytes_in_flight_);
    ReleaseIfLarge(ranges_);
  }
  space_available_.NotifyAll();
}

}  // namespace hexad::server
