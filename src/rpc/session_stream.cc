#include "rpc/session_stream.h"

#include <algorithm>
#include <utility>

#include "protocol/encoding.h"
#include "rpc/session_link.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/processor.h"
#include "runtime/working_set.h"

namespace hexad {
namespace {

constexpr size_t kMinCreditBytes = kSessionWindowBytes / 4;
// An empty input buffer keeps this capacity.
constexpr size_t kMaxIdleCapacity = size_t{16} << 10;
// The processor follows a longer copy by itself.
constexpr size_t kMaxPrefetchedInputBytes = 2048;

absl::Status MakeClosedError() { return absl::UnavailableError("the proxied session is closed"); }

}  // namespace

SessionStream::SessionStream(SessionLink& link, uint64_t id, std::string client_address)
    : link_(&link),
      id_(id),
      receive_window_bytes_(kSessionWindowBytes),
      link_input_(dynamic_cast<ReadBoundaries*>(&link.channel_.GetStream())),
      send_window_bytes_(kSessionWindowBytes),
      client_address_(std::move(client_address)) {}

absl::StatusOr<size_t> SessionStream::Read(std::span<char> buffer, TimePoint deadline) {
  size_t read_bytes = TakeBufferedInput(buffer);
  while (read_bytes == 0) {
    if (link_ == nullptr) return MakeClosedError();
    read_buffer_ = buffer;
    reader_address_ = GetFiberAddress();
    const bool is_notified = readable_.Wait(deadline);
    read_bytes = buffer.size() - std::exchange(read_buffer_, {}).size();
    if (is_closed_) return MakeClosedError();
    if (read_bytes == 0 && !is_notified) return absl::DeadlineExceededError("read timed out");
  }
  last_read_offset_ = std::exchange(next_read_offset_, next_read_offset_ + read_bytes);
  ReturnCredit(read_bytes);
  return read_bytes;
}

void SessionStream::SpawnReader(Task reader) {
  reader_ = std::move(reader);
  if (link_ == nullptr || !input_.empty()) SpawnWaitingReader();
}

void SessionStream::SpawnWaitingReader() {
  if (reader_ != nullptr) Spawn(std::exchange(reader_, nullptr));
}

size_t SessionStream::TakeBufferedInput(std::span<char> buffer) {
  if (input_.empty()) return 0;
  const size_t size = input_.copy(buffer.data(), buffer.size(), input_offset_);
  input_offset_ += size;
  if (input_offset_ == input_.size()) {
    input_offset_ = 0;
    input_.clear();
    if (input_.capacity() > kMaxIdleCapacity) input_.shrink_to_fit();
  }
  return size;
}

void SessionStream::ReturnCredit(size_t read_bytes) {
  uncredited_bytes_ += read_bytes;
  if (uncredited_bytes_ < kMinCreditBytes || link_ == nullptr) return;
  std::string payload;
  AppendVarint(uncredited_bytes_, payload);
  link_->QueueFrame({id_, SessionFrame::Kind::kCredit, payload});
  receive_window_bytes_ += std::exchange(uncredited_bytes_, 0);
}

void SessionStream::PrefetchReader(size_t byte_count) const {
  PrefetchLineToWrite(reader_address_);
  const std::span<const char> buffer = reader_ != nullptr ? std::span(input_.data(), input_.capacity()) : read_buffer_;
  PrefetchBytes<PrefetchLineToWrite>({buffer.data(), std::min({byte_count, buffer.size(), kMaxPrefetchedInputBytes})});
}

absl::Status SessionStream::HandleData(std::string_view data) {
  if (data.size() > receive_window_bytes_) {
    return MakeError(absl::StatusCode::kInvalidArgument, "session {} sent {} bytes into a window of {}", id_,
                     data.size(), receive_window_bytes_);
  }
  receive_window_bytes_ -= data.size();
  // In this order, GetArrivedOffset after a concurrent MarkLinkInput covers the data that the mark misses.
  arrived_offset_ += data.size();
  if (link_input_ != nullptr && link_input_->GetReceivedOffset() <= marked_link_offset_) {
    marked_offset_ = arrived_offset_;
  }
  if (!read_buffer_.empty()) {
    const size_t size = data.copy(read_buffer_.data(), read_buffer_.size());
    read_buffer_ = read_buffer_.subspan(size);
    data.remove_prefix(size);
    readable_.Notify();
  }
  if (data.empty()) return absl::OkStatus();
  if (input_.size() + data.size() > input_.capacity()) input_.erase(0, std::exchange(input_offset_, 0));
  input_.append(data);
  SpawnWaitingReader();
  return absl::OkStatus();
}

void SessionStream::MarkLinkInput() const {
  const std::scoped_lock lock(link_input_mutex_);
  if (link_input_ != nullptr) marked_link_offset_ = link_input_->AddReadBoundary();
}

absl::Status SessionStream::HandleCredit(std::string_view payload) {
  uint64_t credit_bytes = 0;
  if (!ConsumeVarint(payload, credit_bytes) || credit_bytes > kSessionWindowBytes - send_window_bytes_) {
    return MakeError(absl::StatusCode::kInvalidArgument, "session {} returned an invalid credit of {} bytes", id_,
                     credit_bytes);
  }
  send_window_bytes_ += credit_bytes;
  writable_.Notify();
  return absl::OkStatus();
}

size_t SessionStream::ComputeSendLimit() {
  if (std::exchange(batch_number_, link_->batch_number_) != link_->batch_number_) batch_bytes_ = 0;
  return std::min(send_window_bytes_, kSessionTurnBytes - batch_bytes_);
}

void SessionStream::MarkUrgent() {
  if (link_ == nullptr) return;
  is_urgent_ = true;
  link_->QueueFrame({id_, SessionFrame::Kind::kUrgent, {}});
}

void SessionStream::QueueData(std::string_view data) {
  link_->pacer_.RecordActivity(activity_period_);
  if (std::exchange(is_urgent_, false)) link_->ExpediteBatch();
  link_->QueueData(id_, data);
  send_window_bytes_ -= data.size();
  batch_bytes_ += data.size();
}

bool SessionStream::TryWrite(std::string_view data) {
  if (link_ == nullptr || data.size() > ComputeSendLimit()) return false;
  QueueData(data);
  return true;
}

absl::Status SessionStream::Write(std::string_view data, TimePoint deadline) {
  while (link_ != nullptr) {
    if (const std::string_view chunk = data.substr(0, ComputeSendLimit()); !chunk.empty()) {
      QueueData(chunk);
      data.remove_prefix(chunk.size());
    }
    if (data.empty()) return absl::OkStatus();
    RecordProbe(send_window_bytes_ == 0 ? "session_link.window_full" : "session_link.turn_ended");
    if (send_window_bytes_ > 0) link_->sessions_awaiting_turn_.push_back(id_);
    if (!writable_.Wait(deadline)) {
      Close();
      return absl::DeadlineExceededError("write timed out");
    }
  }
  return MakeClosedError();
}

void SessionStream::Close() {
  if (std::exchange(is_closed_, true)) return;
  std::string().swap(input_);
  if (link_ == nullptr) return;
  link_->QueueFrame({id_, SessionFrame::Kind::kClose, {}});
  DetachFromLink();
}

void SessionStream::DetachFromLink() {
  {
    const std::scoped_lock lock(link_input_mutex_);
    link_input_ = nullptr;
  }
  std::exchange(link_, nullptr)->RemoveSession(id_);
  SpawnWaitingReader();
  readable_.Notify();
  writable_.Notify();
}

absl::StatusOr<std::string> SessionStream::AcceptTls(TimePoint /*deadline*/) {
  Close();
  return absl::FailedPreconditionError("a proxied session's TLS ends at the proxy");
}

}  // namespace hexad
