#include "rpc/session_link.h"

#include <algorithm>
#include <array>
#include <utility>

#include "rpc/reply_codes.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/polling_hints.h"
#include "runtime/probe.h"
#include "runtime/processor.h"
#include "runtime/tcp_options.h"
#include "runtime/working_set.h"

namespace hexad {
namespace {

// The sessions that these frames wake run, and their output may leave, before further ones wake. Otherwise all of a
// link's sessions travel as one convoy, and the server, the proxy and the clients take turns instead of overlapping.
constexpr size_t kFramesPerYield = 32;
// The same for pipelined transactions. 32 of those run for over a millisecond, and each step of a durable commit's
// reply would wait for such a turn.
constexpr size_t kBytesPerYield = size_t{8} << 10;
constexpr size_t kTypicalBytesPerReplyCode = 24;

// Keeps the loop polling, because waking it would take longer than an urgent request does.
void ExpectUrgentInput() {
  const TimePoint now = GetTime();
  DelayPollingUntil(now);
  ExpectWork(now);
}

}  // namespace

absl::Status SessionLink::Run() {
  // The receive window of a busy peer may stay closed for as long as that peer may be silent.
  if (auto* const tcp_options = dynamic_cast<TcpOptions*>(&channel_.GetStream());
      tcp_options != nullptr && options_.is_peer_alive) {
    tcp_options->SetUserTimeout(kExtendedSilenceTimeout);
  }
  Event sender_finished;
  Spawn([&] {
    SendBatches();
    sender_finished.Notify();
  });
  absl::Status status = ReceiveFrames();
  has_ended_ = true;
  channel_.Close();
  // In order of id, since behaviour must not depend on the order of a hash table.
  std::vector<std::pair<uint64_t, SessionStream*>> sessions(sessions_.begin(), sessions_.end());
  std::ranges::sort(sessions);
  lost_session_count_ = sessions.size();
  for (const auto& [id, session] : sessions) session->DetachFromLink();
  sender_event_.Notify();
  sender_finished.Wait();
  return status;
}

absl::Status SessionLink::ReceiveFrames() {
  std::array<SessionFrame, kFramesPerYield> storage;
  while (true) {
    for (size_t frame_count = 0, byte_count = 0; frame_count < kFramesPerYield && byte_count < kBytesPerYield;) {
      std::span<SessionFrame> frames = std::span(storage).subspan(frame_count);
      const absl::Status receive_status = ReceiveFrameBatch(frames, byte_count);
      if (frames.size() > 1) PrefetchSessions(frames);
      for (const SessionFrame& frame : frames) HEXAD_RETURN_IF_ERROR(HandleFrame(frame));
      HEXAD_RETURN_IF_ERROR(receive_status);
      frame_count += frames.size();
    }
    Yield();
  }
}

absl::Status SessionLink::ReceiveFrameBatch(std::span<SessionFrame>& frames, size_t& byte_count) {
  const std::span<SessionFrame> storage = std::exchange(frames, {});
  do {
    HEXAD_ASSIGN_OR_RETURN(const std::string_view bytes,
                           channel_.HasBufferedFrame() ? channel_.ReceiveFrame(kNoDeadline) : WaitForFrame());
    HEXAD_ASSIGN_OR_RETURN(storage[frames.size()], ParseSessionFrame(bytes));
    frames = storage.first(frames.size() + 1);
    byte_count += bytes.size();
  } while (frames.size() < storage.size() && byte_count < kBytesPerYield && channel_.HasBufferedFrame());
  return absl::OkStatus();
}

// Delivering a frame is a chain of cache misses. Each pass overlaps one step of all the frames' chains.
void SessionLink::PrefetchSessions(std::span<const SessionFrame> frames) const {
  for (const SessionFrame& frame : frames) sessions_.prefetch(frame.session_id);
  std::array<const SessionStream*, kFramesPerYield> sessions{};
  for (size_t index = 0; index < frames.size(); ++index) {
    const auto found = sessions_.find(frames[index].session_id);
    if (found == sessions_.end()) continue;
    sessions[index] = found->second;
    PrefetchBytes<PrefetchLineToWrite>(GetObjectBytes(*found->second));
  }
  for (size_t index = 0; index < frames.size(); ++index) {
    if (sessions[index] == nullptr) continue;
    const bool is_encoded = frames[index].kind == SessionFrame::Kind::kReplies;
    sessions[index]->PrefetchReader(frames[index].payload.size() * (is_encoded ? kTypicalBytesPerReplyCode : 1));
  }
}

absl::StatusOr<std::string_view> SessionLink::WaitForFrame() {
  const TimePoint start_time = GetTime();
  if (options_.check_peer && start_time >= next_check_time_) {
    next_check_time_ = start_time + kHeartbeatPeriod;
    HEXAD_RETURN_IF_ERROR(options_.check_peer());
  }
  for (Duration timeout = kSilenceTimeout;; timeout += kHeartbeatPeriod) {
    absl::StatusOr<std::string_view> bytes = channel_.ReceiveFrame(start_time + timeout);
    if (!absl::IsDeadlineExceeded(bytes.status())) return bytes;
    // The last acknowledgement, of this end's heartbeat, may have followed the last frame by one period.
    const bool is_path_lost = channel_.GetUnacknowledgedDuration() >= kSilenceTimeout - kHeartbeatPeriod;
    if (is_path_lost || timeout >= kExtendedSilenceTimeout || !options_.is_peer_alive || !options_.is_peer_alive()) {
      RecordProbe("session_link.silent");
      return MakeError(absl::StatusCode::kDeadlineExceeded, "the peer has been silent for {} s", timeout / 1s);
    }
  }
}

absl::Status SessionLink::HandleFrame(const SessionFrame& frame) {
  if (frame.kind == SessionFrame::Kind::kOpen) return HandleOpen(frame);
  const auto found = sessions_.find(frame.session_id);
  // This end has closed the session.
  if (found == sessions_.end()) return absl::OkStatus();
  SessionStream& session = *found->second;
  switch (frame.kind) {
    case SessionFrame::Kind::kData:
      return session.HandleData(frame.payload);
    case SessionFrame::Kind::kReplies:
      if (options_.accept_session || !TryDecodeReplies(frame.payload, kSessionTurnBytes, reply_buffer_)) {
        return MakeError(absl::StatusCode::kInvalidArgument, "session {} sent invalid reply codes", frame.session_id);
      }
      return session.HandleData(reply_buffer_);
    case SessionFrame::Kind::kCredit:
      return session.HandleCredit(frame.payload);
    case SessionFrame::Kind::kAccept:
      session.is_accepted_ = true;
      session.writable_.Notify();
      break;
    case SessionFrame::Kind::kClose:
      session.DetachFromLink();
      break;
    case SessionFrame::Kind::kUrgent:
      session.is_urgent_ = true;
      ExpectUrgentInput();
      break;
    case SessionFrame::Kind::kOpen:
    case SessionFrame::Kind::kHeartbeat:
      break;
  }
  return absl::OkStatus();
}

absl::Status SessionLink::HandleOpen(const SessionFrame& frame) {
  if (!options_.accept_session) return absl::InvalidArgumentError("only a proxy may open a session");
  if (frame.session_id <= last_session_id_) {
    return MakeError(absl::StatusCode::kInvalidArgument, "session {} was opened after session {}", frame.session_id,
                     last_session_id_);
  }
  pb::ProxiedClient client;
  HEXAD_RETURN_IF_ERROR(ParseMessage(frame.payload, client));
  if (options_.accept_session(AddSession(frame.session_id, client), client)) {
    QueueFrame({frame.session_id, SessionFrame::Kind::kAccept, {}});
  }
  return absl::OkStatus();
}

std::unique_ptr<SessionStream> SessionLink::AddSession(uint64_t id, const pb::ProxiedClient& client) {
  std::unique_ptr<SessionStream> session(new SessionStream(*this, id, client.address()));
  sessions_.emplace(id, session.get());
  ++session_count_;
  last_session_id_ = id;
  return session;
}

void SessionLink::RemoveSession(uint64_t id) {
  sessions_.erase(id);
  --session_count_;
}

absl::StatusOr<std::unique_ptr<SessionStream>> SessionLink::OpenSession(const pb::ProxiedClient& client,
                                                                        TimePoint deadline) {
  if (has_ended_) return absl::UnavailableError("the link has ended");
  std::unique_ptr<SessionStream> session = AddSession(last_session_id_ + 1, client);
  QueueFrame({session->id_, SessionFrame::Kind::kOpen, client.SerializeAsString()});
  while (!session->is_accepted_ && !session->IsClosedByPeer()) {
    if (!session->writable_.Wait(deadline)) return absl::DeadlineExceededError("the server did not accept in time");
  }
  if (session->IsClosedByPeer()) return absl::UnavailableError("the server refused the session, or the link ended");
  return session;
}

void SessionLink::QueueFrame(const SessionFrame& frame) {
  QueueSessionFrame(frame, channel_);
  ++batch_frame_count_;
  if (channel_.GetQueuedBytes() >= awaited_bytes_) {
    awaited_bytes_ = SIZE_MAX;
    // The sender runs after the fibers that are ready now, so their frames share its write.
    sender_event_.Notify();
  }
}

void SessionLink::QueueData(uint64_t session_id, std::string_view data) {
  reply_buffer_.clear();
  const bool is_encoded = options_.encodes_replies && TryEncodeReplies(data, reply_buffer_);
  QueueFrame(is_encoded ? SessionFrame{session_id, SessionFrame::Kind::kReplies, reply_buffer_}
                        : SessionFrame{session_id, SessionFrame::Kind::kData, data});
}

void SessionLink::ExpediteBatch() {
  is_batch_urgent_ = true;
  if (std::exchange(awaited_bytes_, SIZE_MAX) != SIZE_MAX) sender_event_.Notify();
}

void SessionLink::SendBatches() {
  while (true) {
    WaitForBatch();
    if (has_ended_) return;
    ++batch_number_;
    for (const uint64_t id : sessions_awaiting_turn_) {
      if (const auto found = sessions_.find(id); found != sessions_.end()) found->second->writable_.Notify();
    }
    sessions_awaiting_turn_.clear();
    const TimePoint now = GetTime();
    pacer_.RecordSend(now);
    if (std::exchange(is_batch_urgent_, false)) {
      ExpectUrgentInput();
    } else if (options_.delays_polling && pacer_.GetNextSendTime() > now) {
      DelayPollingUntil(pacer_.GetNextSendTime());
    }
    counters_.frame_count += std::exchange(batch_frame_count_, 0);
    ++counters_.write_count;
    // The receiving fiber then ends the link.
    if (!channel_.WriteQueuedFrames(now + kExtendedSilenceTimeout).ok()) return channel_.Close();
  }
}

void SessionLink::WaitForBatch() {
  const auto wait_for_bytes = [this](size_t queued_bytes, TimePoint deadline) {
    while (channel_.GetQueuedBytes() < queued_bytes && !has_ended_ && !is_batch_urgent_) {
      awaited_bytes_ = queued_bytes;
      if (!sender_event_.Wait(deadline)) break;
    }
    awaited_bytes_ = SIZE_MAX;
  };
  wait_for_bytes(1, pacer_.GetNextSendTime() + kHeartbeatPeriod);
  if (channel_.GetQueuedBytes() == 0) QueueFrame({.kind = SessionFrame::Kind::kHeartbeat});
  if (GetTime() >= pacer_.GetNextSendTime()) return;
  wait_for_bytes(kSessionTurnBytes, pacer_.GetNextSendTime());
  // A timer runs before the fibers whose input has arrived with it.
  if (options_.delays_polling) Yield();
}

}  // namespace hexad
