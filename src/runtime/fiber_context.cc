#include "runtime/fiber_context.h"

#include <cxxabi.h>
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

#include <new>
#include <utility>

#include "runtime/check.h"
#include "runtime/fiber_stack.h"
#include "runtime/processor.h"

namespace hexad {
namespace {

using boost::context::detail::jump_fcontext;
using boost::context::detail::make_fcontext;

constexpr size_t kFiberBytes = (sizeof(Fiber) + 63) / 64 * 64;

// Covers the frames that a session returns through after a read.
constexpr size_t kPrefetchedFrameBytes = 1024;

constexpr size_t kPrefetchedCalleeBytes = 1536;
constexpr size_t kPrefetchedCallerBytes = 768;

thread_local Fiber* current_fiber = nullptr;
// The last one that this thread has scheduled on its own loop.
thread_local Fiber* last_scheduled_fiber = nullptr;

}  // namespace

Fiber::Fiber(EventLoop& loop, Task body, std::span<char> stack)
    : loop_(loop),
      other_context_(make_fcontext(this, stack.size() - kFiberBytes, &RunBody)),
      body_(std::move(body)),
      stack_(stack),
      next_(std::exchange(loop.first_fiber_, this)),
      link_to_this_(&loop.first_fiber_) {
  if (next_ != nullptr) {
    next_->link_to_this_ = &next_;
  }
#ifdef __SANITIZE_THREAD__
  sanitizer_.thread_state = __tsan_create_fiber(0);
#endif
}

Fiber::~Fiber() {
  if (last_scheduled_fiber == this) {
    last_scheduled_fiber = nullptr;
  }
  *link_to_this_ = next_;
  if (next_ != nullptr) {
    next_->link_to_this_ = link_to_this_;
  }
#ifdef __SANITIZE_THREAD__
  __tsan_destroy_fiber(sanitizer_.thread_state);
#endif
}

void Fiber::Start(EventLoop& loop, Task body, size_t stack_bytes) {
  const std::span<char> stack = AllocateStack(stack_bytes);
  (new (stack.last(kFiberBytes).data()) Fiber(loop, std::move(body), stack))->Resume();
}

bool Fiber::IsRunning() { return current_fiber != nullptr; }

Fiber& Fiber::GetCurrent() {
  HEXAD_CHECK(current_fiber != nullptr, "a function that suspends was called outside a fiber");
  return *current_fiber;
}

void SetWorkingSet(const WorkingSet& working_set) { Fiber::GetCurrent().SetWorkingSet(working_set); }

const void* GetFiberAddress() { return current_fiber; }

void Fiber::Destroy() {
  const std::span<char> stack = stack_;
  this->~Fiber();
  ReleaseStack(stack);
}

void Fiber::RunBody(boost::context::detail::transfer_t transfer) noexcept {
  Fiber& fiber = *static_cast<Fiber*>(transfer.data);
  fiber.other_context_ = transfer.fctx;
  fiber.FinishSwitchFromCaller();
  {
    // The captures are destroyed inside the fiber, because their destructors may suspend.
    Task body = std::move(fiber.body_);
    body();
  }
  fiber.finished_ = true;
  fiber.Suspend();
}

void Fiber::Schedule() {
  if (&loop_ == EventLoop::GetCurrent()) {
    if (Fiber* previous = std::exchange(last_scheduled_fiber, this)) {
      previous->next_scheduled_ = this;
      previous->next_scheduled_frames_ = other_context_;
    }
  }
  loop_.Post([this] { Resume(); });
}

// Thousands of sessions take turns, so each stack has left the processor's caches and its TLB by its next turn.
void Fiber::PrefetchNextScheduled() {
  if (next_scheduled_ != nullptr) {
    PrefetchBytes({reinterpret_cast<const char*>(std::exchange(next_scheduled_, nullptr)), 2 * kCacheLineBytes});
    PrefetchBytes({static_cast<const char*>(next_scheduled_frames_), kPrefetchedFrameBytes});
  }
}

void Fiber::Resume() {
  for (const std::string_view bytes : working_set_) PrefetchBytes<PrefetchLineToWrite>(bytes);
  // With thousands of sessions, a stack has left the processor's cache by the time that its fiber runs again.
  PrefetchBytes<PrefetchLineToWrite>({static_cast<const char*>(other_context_) - kPrefetchedCalleeBytes,
                                      kPrefetchedCalleeBytes + kPrefetchedCallerBytes});
  PrefetchNextScheduled();
  Fiber* const caller = std::exchange(current_fiber, this);
  SwapExceptionState();
#ifdef __SANITIZE_ADDRESS__
  void* caller_fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&caller_fake_stack, stack_.data(), stack_.size());
#endif
#ifdef __SANITIZE_THREAD__
  sanitizer_.caller_thread_state = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(sanitizer_.thread_state, 0);
#endif
  other_context_ = jump_fcontext(other_context_, this).fctx;
#ifdef __SANITIZE_THREAD__
  __tsan_switch_to_fiber(sanitizer_.caller_thread_state, 0);
#endif
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(caller_fake_stack, nullptr, nullptr);
#endif
  SwapExceptionState();
  current_fiber = caller;
  if (finished_) {
    Destroy();
  }
}

void Fiber::Suspend() {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(finished_ ? nullptr : &sanitizer_.fake_stack, sanitizer_.caller_stack,
                                 sanitizer_.caller_stack_bytes);
#endif
  other_context_ = jump_fcontext(other_context_, nullptr).fctx;
  FinishSwitchFromCaller();
}

void Fiber::FinishSwitchFromCaller() {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(sanitizer_.fake_stack, &sanitizer_.caller_stack, &sanitizer_.caller_stack_bytes);
#endif
}

void Fiber::SwapExceptionState() {
  std::swap(*reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals()), other_exception_state_);
}

}  // namespace hexad
