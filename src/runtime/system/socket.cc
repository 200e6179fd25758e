#include "runtime/system/socket.h"

#include <sys/epoll.h>

#include <cerrno>
#include <cstring>
#include <deque>
#include <utility>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "runtime/system/system_event_loop.h"

namespace hexad {
namespace {

constexpr int kMaxConsecutiveFullReads = 8;

struct SendCompletion final : CompletionHandler {
  void HandleCompletion(const io_uring_cqe& completion) override {
    result = completion.res;
    finished.Notify();
  }

  int result = 0;
  Event finished;
};

}  // namespace

// A multishot receive into the loop's provided buffers. It cannot move to another loop, and is never freed.
struct Socket::Receiver final : CompletionHandler {
  void HandleCompletion(const io_uring_cqe& completion) override {
    is_armed = (completion.flags & IORING_CQE_F_MORE) != 0;
    if (completion.res > 0) {
      const unsigned index = completion.flags >> IORING_CQE_BUFFER_SHIFT;
      chunks.emplace_back(index, std::string_view(loop.GetReceiveBuffer(index), completion.res));
    } else {
      has_ended = completion.res != -ENOBUFS;
    }
    readable.NotifyAll();
  }

  SystemEventLoop& loop = SystemEventLoop::GetCurrentSystemLoop();
  std::deque<std::pair<unsigned, std::string_view>> chunks;
  ConditionVariable readable;
  bool is_armed = false;
  bool has_ended = false;
};

struct Socket::Registration final : PollHandler {
  explicit Registration(SystemEventLoop& owning_loop) : loop(owning_loop) {}

  void HandleEvents(uint32_t epoll_events) override {
    hung_up |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if (hung_up || (epoll_events & EPOLLIN) != 0) {
      drained = false;
      readable.NotifyAll();
    }
    if (send_blocked && (hung_up || (epoll_events & EPOLLOUT) != 0)) {
      writable.NotifyAll();
    }
  }

  // Suspends. Returns false if `deadline` passed.
  bool WaitUntilWritable(TimePoint deadline) {
    send_blocked = true;
    const bool notified = writable.Wait(deadline);
    send_blocked = false;
    return notified;
  }

  SystemEventLoop& loop;
  ConditionVariable readable;
  ConditionVariable writable;
  bool drained = false;
  bool send_blocked = false;
  // An end of stream that arrived with the last data produces no further edge, so a short read proves nothing.
  bool hung_up = false;
};

Socket::Socket(FileDescriptor descriptor, std::string peer_address)
    : descriptor_(std::move(descriptor)), peer_address_(std::move(peer_address)) {}

Socket::~Socket() {
  RemoveRegistration();
  shutdown(GetDescriptor(), SHUT_RDWR);
}

Socket::Registration& Socket::GetRegistration() {
  if (registration_ == nullptr || &registration_->loop != EventLoop::GetCurrent()) [[unlikely]] {
    RemoveRegistration();
    registration_ = std::make_unique<Registration>(SystemEventLoop::GetCurrentSystemLoop());
    registration_->loop.AddDescriptor(GetDescriptor(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, registration_.get());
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
  if (connect(GetDescriptor(), address, address_size) != 0 && errno != EINPROGRESS) {
    return FailConnection(std::strerror(errno));
  }
  if (!GetRegistration().WaitUntilWritable(deadline)) {
    return FailConnection("connect timed out", absl::StatusCode::kDeadlineExceeded);
  }
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(GetDescriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number == 0 ? absl::OkStatus() : FailConnection(std::strerror(error_number));
}

Socket::Receiver& Socket::GetReceiver() {
  if (receiver_ == nullptr) {
    RemoveRegistration();
    receiver_ = new Receiver();
  }
  if (!receiver_->is_armed && receiver_->chunks.empty() && !receiver_->has_ended) {
    io_uring_sqe& entry = receiver_->loop.GetRingEntry();
    io_uring_prep_recv_multishot(&entry, GetDescriptor(), nullptr, 0, 0);
    entry.flags |= IOSQE_BUFFER_SELECT;
    entry.buf_group = 0;
    io_uring_sqe_set_data(&entry, receiver_);
    receiver_->is_armed = true;
  }
  return *receiver_;
}

bool Socket::MayHaveInput() { return status_.ok() && (!GetReceiver().chunks.empty() || receiver_->has_ended); }

size_t Socket::TryReceive(std::span<char> buffer) {
  if (!MayHaveInput()) {
    return 0;
  }
  size_t total_size = 0;
  while (total_size < buffer.size() && !receiver_->chunks.empty()) {
    auto& [index, data] = receiver_->chunks.front();
    const size_t size = data.copy(buffer.data() + total_size, buffer.size() - total_size);
    total_size += size;
    data.remove_prefix(size);
    if (data.empty()) {
      receiver_->loop.ReleaseReceiveBuffer(index);
      receiver_->chunks.pop_front();
    }
  }
  if (total_size == 0) {
    FailConnection("closed by the peer").IgnoreError();
  }
  return total_size;
}

absl::Status Socket::WaitForInput(TimePoint deadline) {
  // A listener has no receiver.
  if (status_.ok() && !(receiver_ != nullptr ? GetReceiver().readable : GetRegistration().readable).Wait(deadline)) {
    return absl::DeadlineExceededError("read timed out");
  }
  return status_;
}

void Socket::YieldIfBusy() {
  if (consecutive_full_read_count_ >= kMaxConsecutiveFullReads) {
    consecutive_full_read_count_ = 0;
    Yield();
  }
}

absl::Status Socket::SendAll(std::string_view data, TimePoint deadline) {
  while (status_.ok() && !data.empty()) {
    SendCompletion completion;
    io_uring_sqe& entry = SystemEventLoop::GetCurrentSystemLoop().GetRingEntry();
    io_uring_prep_send(&entry, GetDescriptor(), data.data(), data.size(), MSG_NOSIGNAL);
    io_uring_sqe_set_data(&entry, &completion);
    if (!completion.finished.Wait(deadline)) {
      absl::Status status = FailConnection("write timed out", absl::StatusCode::kDeadlineExceeded);
      completion.finished.Wait();
      return status;
    }
    if (completion.result < 0) {
      return FailConnection(std::strerror(-completion.result));
    }
    data.remove_prefix(completion.result);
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
    registration_->readable.NotifyAll();
    registration_->writable.NotifyAll();
  }
  return {code, status_.message()};
}

}  // namespace hexad
