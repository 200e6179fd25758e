#pragma once

#include <cstddef>

#include "absl/functional/function_ref.h"

namespace hexad {

// Calls `body` on a pooled stack of `stack_bytes`, for a recursion that is too deep for the caller's stack. Only from a
// fiber. `body` must not suspend; its exception is rethrown.
void RunOnSeparateStack(size_t stack_bytes, absl::FunctionRef<void()> body);

}  // namespace hexad
