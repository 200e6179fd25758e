#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "runtime/input_offsets.h"
#include "runtime/network.h"
#include "runtime/reader_spawner.h"
#include "runtime/synchronization.h"

namespace hexad {

class SessionLink;

// One session of a SessionLink. Write returns once its data is queued on the link. After the peer has closed the
// session, or the link has ended, Read still returns what had arrived.
// It belongs to its link's loop, and never moves. Once closed, it may be destroyed on any loop.
class SessionStream final : public Stream, public InputOffsets, public ReaderSpawner {
 public:
  ~SessionStream() override { Close(); }
  SessionStream(const SessionStream&) = delete;
  SessionStream& operator=(const SessionStream&) = delete;

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint deadline) override;
  void SpawnReader(Task reader) override;
  absl::Status Write(std::string_view data, TimePoint deadline) override;
  // Queues all of `data` and returns true, unless that would suspend or fail. No Write may be pending.
  bool TryWrite(std::string_view data);
  // For a server. The next data in each direction bypasses the pacing of the link.
  void MarkUrgent();
  void Close() override;
  absl::StatusOr<std::string> AcceptTls(TimePoint deadline) override;
  [[nodiscard]] bool IsClosedByPeer() const override { return link_ == nullptr; }
  [[nodiscard]] size_t CountUnreadBytes() const override { return is_closed_ ? 0 : input_.size() - input_offset_; }
  // Excludes the frames that the link has yet to read.
  [[nodiscard]] uint64_t GetArrivedOffset() const override { return arrived_offset_; }
  [[nodiscard]] uint64_t GetLastReadOffset() const override { return last_read_offset_; }
  // Marks the data that has reached this host, even in frames that the link has yet to read. Thread-safe.
  void MarkLinkInput() const;
  // The end of the marked data that the link has delivered after it was marked. It never covers later data.
  [[nodiscard]] uint64_t GetMarkedOffset() const { return marked_offset_; }
  // The client's.
  [[nodiscard]] std::string GetPeerAddress() const override { return client_address_; }

 private:
  friend class SessionLink;

  SessionStream(SessionLink& link, uint64_t id, std::string client_address);

  // Precedes HandleData with `byte_count` bytes.
  void PrefetchReader(size_t byte_count) const;
  absl::Status HandleData(std::string_view data);
  absl::Status HandleCredit(std::string_view payload);
  void SpawnWaitingReader();
  void DetachFromLink();
  size_t TakeBufferedInput(std::span<char> buffer);
  void ReturnCredit(size_t read_bytes);
  // The bytes that the window and the session's turn allow now.
  size_t ComputeSendLimit();
  void QueueData(std::string_view data);

  // Null once either end has closed the session.
  SessionLink* link_;
  const uint64_t id_;

  // The unfilled part of a suspended Read's buffer. Data goes there first, and the rest to `input_`.
  std::span<char> read_buffer_;
  // See GetFiberAddress. Of the last Read that was suspended.
  const void* reader_address_ = nullptr;
  // See SpawnReader.
  Task reader_;
  std::string input_;
  size_t input_offset_ = 0;
  size_t receive_window_bytes_;
  size_t uncredited_bytes_ = 0;
  std::atomic<uint64_t> arrived_offset_ = 0;
  uint64_t last_read_offset_ = 0;
  uint64_t next_read_offset_ = 0;
  Event readable_;
  bool is_urgent_ = false;

  // Other threads use `link_input_` under this mutex.
  mutable std::mutex link_input_mutex_;
  // Null without `link_`, or if its stream has no boundaries.
  ReadBoundaries* link_input_;
  // An offset in `link_input_`.
  mutable std::atomic<uint64_t> marked_link_offset_ = 0;
  uint64_t marked_offset_ = 0;

  size_t send_window_bytes_;
  // What the session has queued in the link's batch `batch_number_`.
  uint64_t batch_number_ = 0;
  size_t batch_bytes_ = 0;
  uint64_t activity_period_ = 0;
  Event writable_;

  bool is_accepted_ = false;
  bool is_closed_ = false;
  const std::string client_address_;
};

}  // namespace hexad
