#include "runtime/system/socket.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "runtime/check.h"
#include "runtime/connect_error.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "runtime/system/system_event_loop.h"

namespace hexad {
namespace {

constexpr int kMaxConsecutiveFullReads = 8;

}  // namespace

struct Socket::Registration final : PollHandler {
  static constexpr uint32_t kInputEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;

  explicit Registration(SystemEventLoop& owning_loop) : loop(owning_loop) {}

  void HandleEvents(uint32_t epoll_events) override {
    hung_up |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if (hung_up || (epoll_events & EPOLLIN) != 0) {
      drained = false;
      NotifyReader();
    }
    if (send_blocked && (hung_up || (epoll_events & EPOLLOUT) != 0)) {
      writable.NotifyAll();
    }
  }

  void NotifyReader() {
    if (reader == nullptr) return readable.NotifyAll();
    Spawn(loop, std::exchange(reader, nullptr));
  }

  // Suspends. Returns false if `deadline` passed.
  bool WaitUntilWritable(int descriptor, TimePoint deadline) {
    // Not earlier, because a Unix socket reports EPOLLOUT after each read of its peer.
    if (!std::exchange(polls_output, true)) loop.ModifyDescriptor(descriptor, kInputEvents | EPOLLOUT, this);
    send_blocked = true;
    const bool notified = writable.Wait(deadline);
    send_blocked = false;
    return notified;
  }

  SystemEventLoop& loop;
  // See SpawnReader.
  Task reader;
  bool drained = false;
  bool send_blocked = false;
  bool polls_output = false;
  // An end of stream that arrived with the last data produces no further edge, so a short read proves nothing.
  bool hung_up = false;
  ConditionVariable readable;
  ConditionVariable writable;
};

Socket::Socket(FileDescriptor descriptor, std::string peer_address)
    : descriptor_(std::move(descriptor)), peer_address_(std::move(peer_address)) {}

Socket::~Socket() { RemoveRegistration(); }

Socket::Registration& Socket::GetRegistration() {
  if (registration_ == nullptr || &registration_->loop != EventLoop::GetCurrent()) [[unlikely]] {
    RemoveRegistration();
    registration_ = std::make_unique<Registration>(SystemEventLoop::GetCurrentSystemLoop());
    registration_->loop.AddDescriptor(GetDescriptor(), Registration::kInputEvents, registration_.get());
  }
  return *registration_;
}

void Socket::RemoveRegistration() {
  if (registration_ == nullptr) {
    return;
  }
  SystemEventLoop& loop = registration_->loop;
  loop.RemoveDescriptor(GetDescriptor());
  // If the loop is another thread's, it may be dispatching an event to the registration now.
  loop.Post([registration = std::move(registration_)] {});
}

absl::Status Socket::Connect(const sockaddr* address, socklen_t address_size, TimePoint deadline) {
  const auto fail = [this](int error_number) {
    const absl::Status status = FailConnection(std::strerror(error_number));
    return error_number == ECONNREFUSED ? MarkConnectError(status, ConnectError::kRefused) : status;
  };
  if (connect(GetDescriptor(), address, address_size) != 0 && errno != EINPROGRESS) {
    return fail(errno);
  }
  if (!GetRegistration().WaitUntilWritable(GetDescriptor(), deadline)) {
    return FailConnection("connect timed out", absl::StatusCode::kDeadlineExceeded);
  }
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(GetDescriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number == 0 ? absl::OkStatus() : fail(error_number);
}

bool Socket::MayHaveInput() { return status_.ok() && !GetRegistration().drained; }

size_t Socket::TryReceive(std::span<char> buffer) {
  if (!MayHaveInput()) {
    return 0;
  }
  std::unique_lock lock(receive_mutex_);
  if (!read_boundaries_.empty()) [[unlikely]] {
    buffer = buffer.first(std::min<uint64_t>(buffer.size(), read_boundaries_.front() - received_bytes_));
  }
  const ssize_t size = recv(GetDescriptor(), buffer.data(), buffer.size(), 0);
  const int error_number = errno;
  received_bytes_ += size > 0 ? size : 0;
  if (!read_boundaries_.empty() && read_boundaries_.front() == received_bytes_) [[unlikely]] {
    read_boundaries_.erase(read_boundaries_.begin());
  }
  lock.unlock();
  if (std::cmp_equal(size, buffer.size())) {
    ++consecutive_full_read_count_;
    return size;
  }
  consecutive_full_read_count_ = 0;
  if (size > 0) {
    registration_->drained = !registration_->hung_up;
    return size;
  }
  if (size < 0 && error_number == EAGAIN) {
    registration_->drained = true;
  } else {
    FailConnection(size == 0 ? "closed by the peer" : std::strerror(error_number)).IgnoreError();
  }
  return 0;
}

absl::Status Socket::WaitForInput(TimePoint deadline) {
  if (status_.ok() && !GetRegistration().readable.Wait(deadline)) {
    return absl::DeadlineExceededError("read timed out");
  }
  return status_;
}

absl::StatusOr<size_t> Socket::Receive(std::span<char> buffer, TimePoint deadline) {
  while (true) {
    if (const size_t size = TryReceive(buffer); size > 0) {
      return size;
    }
    HEXAD_RETURN_IF_ERROR(WaitForInput(deadline));
  }
}

void Socket::SpawnReader(Task reader) {
  if (!status_.ok() || MayHaveInput()) return Spawn(std::move(reader));
  registration_->reader = std::move(reader);
}

bool Socket::IsClosedByPeer() const {
  pollfd request{.fd = GetDescriptor(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

bool Socket::IsKnownClosedByPeer() const {
  const bool is_polled_here = registration_ != nullptr && &registration_->loop == EventLoop::GetCurrent();
  return is_polled_here ? registration_->hung_up : IsClosedByPeer();
}

size_t Socket::CountUnreadBytes() const {
  int unread_bytes = 0;
  return ioctl(GetDescriptor(), FIONREAD, &unread_bytes) == 0 ? unread_bytes : 0;
}

uint64_t Socket::CountArrivedBytes() const {
  const std::scoped_lock lock(receive_mutex_);
  return received_bytes_ + CountUnreadBytes();
}

uint64_t Socket::AddReadBoundary() {
  const std::scoped_lock lock(receive_mutex_);
  const uint64_t offset = received_bytes_ + CountUnreadBytes();
  if (offset > (read_boundaries_.empty() ? received_bytes_ : read_boundaries_.back())) {
    read_boundaries_.push_back(offset);
  }
  return offset;
}

void Socket::YieldIfBusy() {
  if (consecutive_full_read_count_ >= kMaxConsecutiveFullReads) {
    consecutive_full_read_count_ = 0;
    Yield();
  }
}

absl::Status Socket::SendAll(std::string_view data, TimePoint deadline) {
  while (status_.ok() && !data.empty()) {
    const ssize_t size = send(GetDescriptor(), data.data(), data.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      data.remove_prefix(size);
    } else if (errno != EAGAIN) {
      return FailConnection(std::strerror(errno));
    } else if (!GetRegistration().WaitUntilWritable(GetDescriptor(), deadline)) {
      return FailConnection("write timed out", absl::StatusCode::kDeadlineExceeded);
    }
  }
  return status_;
}

absl::Status Socket::FailConnection(std::string_view cause, absl::StatusCode code) {
  if (!status_.ok()) {
    return status_;
  }
  // A reader must not mistake a final error for its own deadline, so only this caller sees `code`.
  status_ = MakeError(absl::StatusCode::kUnavailable, "connection with {}: {}", peer_address_, cause);
  shutdown(GetDescriptor(), SHUT_RDWR);
  if (registration_ != nullptr) {
    registration_->NotifyReader();
    registration_->writable.NotifyAll();
  }
  return {code, status_.message()};
}

}  // namespace hexad
