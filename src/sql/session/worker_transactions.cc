#include "sql/session/worker_transactions.h"

#include <atomic>
#include <exception>

#include "engine/engine.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"

namespace hexad::sql {
namespace {

constexpr Duration kInterruptCheckPeriod = 5ms;

}  // namespace

void RunWorkerTransactions(ExecutionContext& context, std::span<EventLoop* const> loops, size_t stack_bytes,
                           absl::FunctionRef<void(engine::Transaction&)> run_worker) {
  std::vector<std::unique_ptr<engine::Transaction>> transactions(loops.size());
  for (auto& transaction : transactions) transaction = context.engine.CreateTransaction(context.session_id);
  std::atomic<bool> has_failed = false;
  std::exception_ptr error;
  const auto run_or_stop = [&](absl::FunctionRef<void()> step) {
    try {
      step();
    } catch (const engine::Error&) {
      if (has_failed.exchange(true)) return;
      error = std::current_exception();
      for (const auto& transaction : transactions) transaction->Interrupt();
    }
  };

  std::atomic<size_t> running_count = loops.size();
  Event finished;
  for (size_t index = 0; index < loops.size(); ++index) {
    const auto run_fiber = [&, index] {
      run_or_stop([&] { run_worker(*transactions[index]); });
      transactions[index]->Rollback();
      if (--running_count == 0) finished.Notify();
    };
    Spawn(*loops[index], run_fiber, stack_bytes);
  }
  while (!finished.Wait(GetTime() + kInterruptCheckPeriod))
    run_or_stop([&context] { context.transaction.CheckForInterruptAfterWait(); });
  if (error) std::rethrow_exception(error);
}

}  // namespace hexad::sql
