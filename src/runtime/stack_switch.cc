#include "runtime/stack_switch.h"

#include <exception>

#include "runtime/check.h"
#include "runtime/fiber_context.h"

namespace hexad {

void RunOnSeparateStack(size_t stack_bytes, absl::FunctionRef<void()> body) {
  std::exception_ptr exception;
  bool has_finished = false;
  const auto run_body = [&] {
    try {
      body();
    } catch (...) {
      exception = std::current_exception();
    }
    has_finished = true;
  };
  Fiber::Start(Fiber::GetCurrent().GetLoop(), run_body, stack_bytes);
  HEXAD_CHECK(has_finished, "the body of RunOnSeparateStack has suspended");
  if (exception != nullptr) std::rethrow_exception(exception);
}

}  // namespace hexad
