#include "runtime/event_loop.h"

#include "runtime/fiber_context.h"

namespace hexad {
namespace {

thread_local EventLoop* current_loop = nullptr;

}  // namespace

EventLoop* EventLoop::GetCurrent() { return current_loop; }

void EventLoop::SetCurrent(EventLoop* loop) { current_loop = loop; }

void EventLoop::DiscardFibers() {
  while (first_fiber_ != nullptr) {
    first_fiber_->Destroy();
  }
}

}  // namespace hexad
