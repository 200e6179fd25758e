#include "sql/executor/parallel_scan.h"

#include <atomic>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "sql/access/table_scanner.h"
#include "sql/session/worker_pool.h"
#include "sql/session/worker_transactions.h"

namespace hexad::sql {
namespace {

// Its session's fiber owns it, and waits until all workers have ended.
class ParallelScan {
 public:
  ParallelScan(const Node& node, const CopyPlanner& plan_copy, Execution& execution, TableScanner::Division division,
               const engine::ReadView& view, absl::FunctionRef<void(const ScanWorker&)> run_worker)
      : node_(node),
        plan_copy_(plan_copy),
        execution_(execution),
        division_(std::move(division)),
        view_(view),
        run_worker_(run_worker),
        options_(execution.context.database_options) {}

  void Run(std::span<EventLoop* const> loops) {
    ExecutionContext& context = execution_.context;
    options_.work_memory_bytes /= loops.size();
    RunWorkerTransactions(context, loops, kDefaultStackBytes,
                          [this](engine::Transaction& transaction) { RunWorker(transaction); });
  }

 private:
  void RunWorker(engine::Transaction& transaction) {
    const ExecutionContext& session = execution_.context;
    transaction.Begin();
    transaction.BeginStatement(engine::Isolation::kReadCommitted, session.deadline, {});
    transaction.RestoreReadView(view_);
    // IsParallelSafe admits only expressions that leave the session's objects unchanged.
    ExecutionContext context{.environment = session.environment,
                             .engine = session.engine,
                             .database_options = options_,
                             .work_memory_quota = session.work_memory_quota,
                             .sessions = session.sessions,
                             .workers = session.workers,
                             .session_id = session.session_id,
                             .session_options = session.session_options,
                             .client = session.client,
                             .transaction = transaction,
                             .speculative_reader = transaction.GetSpeculativeReader(),
                             .settings = session.settings,
                             .catalog = session.catalog,
                             .object_resolver = session.object_resolver,
                             .cached_object_resolver = session.cached_object_resolver,
                             .portals = session.portals,
                             .foreign_keys = session.foreign_keys,
                             .authorizer = session.authorizer,
                             .transaction_start_time = session.transaction_start_time,
                             .parameters = session.parameters,
                             .deadline = session.deadline};
    Program program{.context = &context, .slot_types = execution_.program.slot_types};
    program.root = plan_copy_(program);
    program.root->Prepare(node_.output_slots, program);
    Execution execution(program);
    const Execution::Activation activation(execution);
    run_worker_({*program.root, execution, [this](Operator& input) {
                   const size_t index = next_range_++;
                   if (index >= division_.ranges.size()) return false;
                   input.Open();
                   input.FindFirstScanner()->RestrictToRange(division_.tree, division_.ranges[index]);
                   return true;
                 }});
  }

  const Node& node_;
  const CopyPlanner& plan_copy_;
  Execution& execution_;
  const TableScanner::Division division_;
  const engine::ReadView& view_;
  const absl::FunctionRef<void(const ScanWorker&)> run_worker_;
  DatabaseOptions options_;
  std::atomic<size_t> next_range_ = 0;
};

}  // namespace

bool TryScanInParallel(const Node& node, const CopyPlanner& plan_copy, Operator& input, Execution& execution,
                       absl::FunctionRef<void(const ScanWorker&)> run_worker) {
  ExecutionContext& context = execution.context;
  TableScanner* const scanner = plan_copy == nullptr ? nullptr : input.FindFirstScanner();
  if (scanner == nullptr || !node.free_slots.IsEmpty() || context.database_options.worker_thread_count <= 1)
    return false;
  TableScanner::Division division = scanner->DivideRows();
  if (division.ranges.empty()) return false;
  const std::unique_ptr<engine::ReadView> view = context.transaction.ShareReadView();
  if (view == nullptr) return false;
  const WorkerPool::Lease lease(context.workers);
  if (lease.GetLoops().empty()) return false;
  RecordProbe("sql.parallel_scan");
  ParallelScan(node, plan_copy, execution, std::move(division), *view, run_worker).Run(lease.GetLoops());
  return true;
}

}  // namespace hexad::sql
