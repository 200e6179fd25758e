#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/clock.h"
#include "runtime/event_loop.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {

// A non-blocking socket under edge-triggered epoll. It registers with the loop that uses it, and moves to another loop
// if no operation is pending. One fiber may receive while another sends.
class Socket {
 public:
  Socket(FileDescriptor descriptor, std::string peer_address);
  ~Socket();

  [[nodiscard]] int GetDescriptor() const { return descriptor_.GetNumber(); }
  [[nodiscard]] const std::string& GetPeerAddress() const { return peer_address_; }
  // The first failure, which every later operation returns.
  [[nodiscard]] const absl::Status& GetStatus() const { return status_; }

  // Suspends.
  absl::Status Connect(const sockaddr* address, socklen_t address_size, TimePoint deadline);

  // False if the receive buffer was drained and epoll has reported nothing since.
  [[nodiscard]] bool MayHaveInput();
  // Returns 0 if nothing is available or the socket has failed.
  size_t TryReceive(std::span<char> buffer);
  // Suspends until epoll reports input, which may be spurious. A timeout does not fail the socket.
  absl::Status WaitForInput(TimePoint deadline);
  // Suspends until at least one byte is available.
  absl::StatusOr<size_t> Receive(std::span<char> buffer, TimePoint deadline);
  // As in ReaderSpawner.
  void SpawnReader(Task reader);
  // As in Stream.
  [[nodiscard]] bool IsClosedByPeer() const;
  // See Stream::IsKnownClosedByPeer.
  [[nodiscard]] bool IsKnownClosedByPeer() const;
  // The total that TryReceive has returned.
  [[nodiscard]] uint64_t GetReceivedBytes() const { return received_bytes_; }
  // The same, plus the bytes in the kernel's receive buffer. Thread-safe.
  [[nodiscard]] uint64_t CountArrivedBytes() const;
  // Returns CountArrivedBytes, and makes no receive cross that offset. Thread-safe.
  uint64_t AddReadBoundary();
  // Yields after a run of full reads, so that a fast peer cannot starve the loop.
  void YieldIfBusy();

  // Suspends. A timeout fails the socket, because part of `data` may have been sent.
  absl::Status SendAll(std::string_view data, TimePoint deadline);

  // Shuts the connection down, wakes the waiting fibers, and returns the first failure.
  absl::Status FailConnection(std::string_view cause, absl::StatusCode code = absl::StatusCode::kUnavailable);

 private:
  struct Registration;

  Registration& GetRegistration();
  void RemoveRegistration();
  [[nodiscard]] size_t CountUnreadBytes() const;

  FileDescriptor descriptor_;
  std::string peer_address_;
  std::unique_ptr<Registration> registration_;
  absl::Status status_;
  int consecutive_full_read_count_ = 0;
  // Makes a receive and its addition to `received_bytes_` atomic for CountArrivedBytes.
  mutable std::mutex receive_mutex_;
  uint64_t received_bytes_ = 0;
  // Ascending, above `received_bytes_`, and guarded by the same mutex.
  std::vector<uint64_t> read_boundaries_;
};

}  // namespace hexad
