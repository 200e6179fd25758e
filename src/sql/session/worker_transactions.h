// Runs parts of a session's statement concurrently, each with an engine transaction of its own.
#pragma once

#include <span>

#include "absl/functional/function_ref.h"
#include "runtime/event_loop.h"
#include "sql/session/execution_context.h"

namespace hexad::sql {

// Calls `run_worker` in one fiber for each element of `loops`, with a transaction that has not begun, and rolls that
// back afterwards. Suspends until all have returned. The first error of a worker, or the interruption or timeout of the
// session's statement, interrupts all workers and is then thrown.
void RunWorkerTransactions(ExecutionContext& context, std::span<EventLoop* const> loops, size_t stack_bytes,
                           absl::FunctionRef<void(engine::Transaction&)> run_worker);

}  // namespace hexad::sql
