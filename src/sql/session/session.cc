#include "sql/session.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "absl/cleanup/cleanup.h"
#include "runtime/processor.h"
#include "runtime/working_set.h"
#include "sql/access/speculation.h"
#include "sql/catalog/object_resolver.h"
#include "sql/privileges/audit_log.h"
#include "sql/privileges/authorizer.h"
#include "sql/session/deferred_statements.h"
#include "sql/session/key_announcement.h"
#include "sql/session/session_registry.h"
#include "sql/session/session_statement.h"
#include "sql/session/startup_parameters.h"
#include "sql/session/statement_preparer.h"
#include "sql/session/statement_runner.h"
#include "sql/session/worker_pool.h"
#include "sql/statements/cursors.h"
#include "sql/statements/feature_check.h"
#include "sql/statements/planner.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxDisplayedQueryBytes = 1024;
// About the size of the class that implements engine::Transaction.
constexpr size_t kTransactionObjectBytes = 2048;

struct SharedState {
  Environment& environment;
  engine::Engine& engine;
  DatabaseOptions options;
  engine::MemoryQuota work_memory_quota{options.total_work_memory_bytes, "total_work_memory"};
  // Separate, so that cached trees never make a statement fail.
  engine::MemoryQuota parse_cache_quota{options.total_work_memory_bytes / 8, "an eighth of total_work_memory"};
  // Separate, so that a large statement leaves `work_memory_quota` to sorts, including its own.
  engine::MemoryQuota unnamed_statement_quota{options.total_work_memory_bytes,
                                              "the limit for unnamed statements, total_work_memory,"};
  CatalogCache catalog_cache{work_memory_quota};
  PlanPools plan_pools;
  SessionRegistry sessions{environment.DrawRandom()};
  WorkerPool workers{environment, options.worker_thread_count};
};

class SqlSession final : public Session {
 public:
  SqlSession(SharedState& shared, SessionOptions options, Client& client)
      : id_(shared.sessions.AllocateId()),
        options_(std::move(options)),
        transaction_(shared.engine.CreateTransaction(id_)),
        settings_(shared.engine, options_),
        catalog_(shared.catalog_cache, *transaction_, settings_, options_.user),
        context_{.environment = shared.environment,
                 .engine = shared.engine,
                 .database_options = shared.options,
                 .work_memory_quota = shared.work_memory_quota,
                 .sessions = shared.sessions,
                 .workers = shared.workers,
                 .session_id = id_,
                 .session_options = options_,
                 .client = client,
                 .transaction = *transaction_,
                 .speculative_reader = transaction_->GetSpeculativeReader(),
                 .settings = settings_,
                 .catalog = catalog_,
                 .object_resolver = object_resolver_,
                 .cached_object_resolver = cached_object_resolver_,
                 .portals = portals_,
                 .foreign_keys = foreign_keys_,
                 .authorizer = authorizer_},
        parser_(shared.options.parse_cache_bytes, &shared.parse_cache_quota),
        retained_memory_(shared.options.work_memory_bytes, shared.work_memory_quota),
        unnamed_statement_memory_(shared.options.total_work_memory_bytes, shared.unnamed_statement_quota),
        planner_(state_, shared.plan_pools),
        registry_entry_(shared.sessions, id_, options_, *transaction_, shared.environment.GetClock().GetWallTime()) {
    if (shared.options.defers_locks) settings_.SetStartupValue("hexad.defer_locks", "on");
    WriteAuditRecord(context_, "login", "");
  }

  [[nodiscard]] engine::SessionId GetId() const override { return id_; }

  void SetStartupParameter(std::string_view name, std::string_view value) override {
    ApplyStartupParameter(name, value, settings_);
  }

  void ReportParameters() override {
    if (!settings_.ReportChanges(context_.client)) return;
    std::string application_name = settings_.GetText(FindSetting("application_name"));
    registry_entry_.UpdateActivity(
        [&](SessionActivity& activity) { activity.application_name.swap(application_name); });
  }

  std::vector<std::shared_ptr<const ParsedStatement>> Parse(std::string_view text) override {
    std::vector<std::shared_ptr<const ParsedStatement>> statements;
    preparer_.RunPreparationStep([&] { statements = parser_.ParseQuery(text); });
    if (statements.size() > 1) {
      block_.BeginImplicitBlock();
      RejectUnsupportedCommandsAfterCommit(state_, statements, [this] { preparer_.ResetStatementLimits(); });
    }
    return statements;
  }

  StatementPointer Prepare(std::string_view name, std::shared_ptr<const ParsedStatement> syntax,
                           std::span<const TypeId> parameter_types) override {
    if (!name.empty()) CheckNewStatementName(name);
    const SessionStatementPointer statement(new SessionStatement(retained_memory_, unnamed_statement_memory_));
    statement->syntax = std::move(syntax);
    statement->name = name;
    // Planning may wait for a table lock, so the tree is charged first.
    const size_t syntax_bytes = statement->syntax == nullptr ? 0 : statement->syntax->GetMemoryBytes();
    if (name.empty()) {
      statement->unnamed_share.SetBytes(syntax_bytes);
    } else if (syntax_bytes > RetainedMemory::kExemptBytes) {
      statement->memory_share.SetBytes(syntax_bytes);
    }
    if (statement->syntax == nullptr) {
      statement->SetSignature(std::make_shared<StatementSignature>(
          StatementSignature{.parameter_types = {parameter_types.begin(), parameter_types.end()}}));
    } else {
      preparer_.RunPreparationStep(
          [&] { deferred_.RunPlanningStep([&] { preparer_.PlanNewStatement(*statement, parameter_types); }); });
      const Duration timeout = settings_.GetValues().statement_timeout;
      if (timeout != Duration::zero() && preparer_.GetPreparationDuration() >= timeout &&
          IsDataStatement(*statement->syntax)) {
        engine::ThrowStatementTimeout();
      }
    }
    if (name.empty()) {
      statement->ChargeIfUnnamed();
      trimmer_.RecordUnnamedStatement(*statement);
    } else {
      statement->memory_share.SetBytes(name.size() + statement->GetMemoryBytes(), statement->IsTransactionExit());
      if (statement->plan != nullptr) statement->charged_plan_bytes = statement->plan->memory_bytes;
      named_statements_.AddStatement(statement);
    }
    return statement;
  }

  StatementPointer FindStatement(std::string_view name) override {
    if (SessionStatement* const statement = named_statements_.FindStatement(name)) return statement;
    throw Error(sql_state::kInvalidSqlStatementName, R"(prepared statement "{}" does not exist)", name);
  }

  void CloseStatement(std::string_view name) override { named_statements_.RemoveStatement(name); }

  const PreparedStatement* FindCursorStatement(std::string_view name) override {
    const Cursor* const cursor = cursors_.FindCursor(name);
    return cursor == nullptr ? nullptr : cursor->statement.get();
  }

  void CheckDescribable(const PreparedStatement& statement) const override {
    if (statement.ReturnsRows()) block_.CheckNotFailed();
  }

  std::unique_ptr<Portal> CreatePortal(std::string_view name) override {
    return std::make_unique<SessionPortal>(portals_, context_, retained_memory_, name);
  }

  void Bind(Portal& portal, const StatementPointer& statement) override {
    auto& session_statement = static_cast<SessionStatement&>(*statement);
    block_.CheckAccepts(session_statement.plan.get());
    if (session_statement.syntax == nullptr && !session_statement.discarded_text.empty()) [[unlikely]] {
      session_statement.syntax = parser_.ParseQuery(session_statement.discarded_text).front();
      session_statement.discarded_text = std::string();
      session_statement.ChargeIfUnnamed();
    }
    // Decoding such a parameter reads the catalog, which needs a transaction.
    if (session_statement.has_catalog_parameters && !block_.HasEngineTransaction()) [[unlikely]] {
      preparer_.BeginCatalogRead();
    }
    static_cast<SessionPortal&>(portal).BindStatement(statement);
    last_portal_bytes_ = static_cast<SessionPortal&>(portal).GetWorkingSet();
    // A session that is at its limit can still end its transaction.
    if (session_statement.plan != nullptr &&
        session_statement.plan->statement_class != StatementClass::kTransactionExit) {
      static_cast<SessionPortal&>(portal).ChargeMemory();
    }
  }

  void OpenPortal(Portal& base_portal) override {
    auto& portal = static_cast<SessionPortal&>(base_portal);
    SessionStatement& statement = *portal.GetStatement();
    portal.ChargeMemory();
    if (statement.plan == nullptr || !IsDataStatement(*statement.syntax)) return;
    // As in PostgreSQL, a write, also in WITH, or a COPY takes its snapshot when it is executed.
    const ast::Node& root = statement.syntax->GetRoot();
    if (root.node_case != HEXAD_AST_KIND(SELECT_STMT) || statement.plan->statement_class == StatementClass::kWrite) {
      return deferred_.RunPlanningStep([&] { preparer_.BeginPlanning(*statement.syntax); });
    }
    block_.EnsureStarted();
    preparer_.ResetStatementLimits();
    if (!deferred_.IsEmpty()) deferred_.AcquireLocks();
    preparer_.BeginDataStatement(statement);
    portal.Open(preparer_.LeasePlan(statement), /*has_source=*/root.select_stmt->n_from_clause > 0);
  }

  ExecutionResult Execute(Portal& portal, uint64_t row_limit) override {
    return ExecutePortal(static_cast<SessionPortal&>(portal), row_limit, /*is_deferred=*/false);
  }

  [[nodiscard]] std::array<std::string_view, 2> GetWorkingSet() const override {
    return {GetObjectBytes(*this), {reinterpret_cast<const char*>(transaction_.get()), kTransactionObjectBytes}};
  }

  void HandleNewInput() override { preparer_.ReleasePlanningSnapshot(); }

  void PrefetchState() const override {
    named_statements_.PrefetchRecentStatements();
    for (const std::string_view bytes : last_portal_bytes_) PrefetchBytes<PrefetchLineToWrite>(bytes);
    const SettingValues& settings = settings_.GetValues();
    PrefetchBytes({reinterpret_cast<const char*>(&settings.time_zone), reinterpret_cast<const char*>(&settings + 1)});
    registry_entry_.PrefetchQuery();
  }

  bool Prefetch(const PreparedStatement& statement, std::span<const Value> parameters) override {
    const auto& session_statement = static_cast<const SessionStatement&>(statement);
    if (session_statement.plan == nullptr || session_statement.plan->table == nullptr) return true;
    bool is_resolved = false;
    planner_.RunHint(session_statement, [&](const Plan& plan) {
      is_resolved = AnnounceKeys(plan, parameters, block_.HasEngineTransaction(), context_);
    });
    return is_resolved;
  }

  void RequestReads(const PreparedStatement& statement, std::span<const Value> parameters) override {
    const auto& session_statement = static_cast<const SessionStatement&>(statement);
    if (session_statement.plan == nullptr || session_statement.plan->table == nullptr) return;
    context_.parameters = parameters;
    planner_.RunHint(session_statement, [this](Plan& plan) { Speculate(context_, [&plan] { plan.RequestReads(); }); });
  }

  engine::SpeculativeReader& GetSpeculativeReader() override { return context_.speculative_reader; }
  void SetPipeline(Pipeline* pipeline) override { pipeline_ = pipeline; }

  bool TryDefer(Portal& portal) override { return deferred_.TryAddUnrevealed(static_cast<SessionPortal&>(portal)); }

  ExecutionResult ExecuteDeferred(Portal& portal) override {
    const ExecutionResult result = ExecutePortal(static_cast<SessionPortal&>(portal), 0, /*is_deferred=*/true);
    deferred_.CheckOutcome(result.row_count);
    return result;
  }

  void AcquireDeferredLocks() override { deferred_.AcquireLocks(); }
  bool TryKeepLocksDeferred() override {
    if (deferred_.MayReveal()) deferred_.RevealStatements();
    return deferred_.MayReveal();
  }
  void UndoDeferredStatements() override { deferred_.UndoStatementsForRepetition(); }
  [[nodiscard]] bool IsBlockingOthers() const override {
    return block_.HasEngineTransaction() && transaction_->IsBlockingOthers();
  }

  void CommitImplicitTransaction() override {
    preparer_.ResetPreparationDuration();
    block_.CommitImplicit();
    TrimUnnamedStatementIfIdle();
    PublishActivity(nullptr);
  }

  void AbortStatement() override {
    preparer_.ResetPreparationDuration();
    deferred_.UndoStatements();
    block_.AbortStatement();
    TrimUnnamedStatementIfIdle();
    ClearCancellation();
    PublishActivity(nullptr);
  }

  [[nodiscard]] TransactionStatus GetTransactionStatus() const override { return block_.GetStatus(); }
  [[nodiscard]] Lsn GetLastCommitLsn() const override { return context_.last_commit_lsn; }
  [[nodiscard]] ValueContext GetValueContext(bool is_speculative) const override {
    return context_.GetValueContext(is_speculative);
  }
  [[nodiscard]] Duration GetIdleInTransactionTimeout() const override {
    return settings_.GetValues().idle_in_transaction_timeout;
  }
  engine::OutputBarrier TakeOutputBarrier() override { return transaction_->TakeOutputBarrier(); }
  [[nodiscard]] engine::OutputBarrier GetObservations() const override { return transaction_->GetObservations(); }
  void DiscardObservations(const engine::OutputBarrier& retained) override {
    if (block_.HasEngineTransaction()) return;
    transaction_->DiscardObservations(retained);
    catalog_.OnObservationsDiscarded();
  }
  [[nodiscard]] std::optional<Lsn> FindBareRowLsn(const PreparedStatement& statement) const override {
    if (!HasBareRows(*static_cast<const SessionStatement&>(statement).plan)) return std::nullopt;
    return std::max(transaction_->GetObservedCatalogLsn(), transaction_->GetObservedCounterLsn());
  }
  void Cancel() override { transaction_->Interrupt(); }
  void ClearCancellation() override { transaction_->ClearInterrupt(); }

 private:
  [[nodiscard]] bool HasBareRows(const Plan& plan) const {
    return plan.has_bare_rows && block_.GetStatus() == TransactionStatus::kInBlock;
  }

  void TrimUnnamedStatementIfIdle() {
    if (block_.GetStatus() == TransactionStatus::kIdle) trimmer_.TrimUnnamedStatement();
  }

  void CheckNewStatementName(std::string_view name) {
    if (named_statements_.FindStatement(name) != nullptr) {
      throw Error(sql_state::kDuplicatePreparedStatement, R"(prepared statement "{}" already exists)", name);
    }
    if (named_statements_.GetCount() >= context_.database_options.max_prepared_statements) {
      throw Error(sql_state::kProgramLimitExceeded, "session exceeds the limit of {} prepared statements",
                  context_.database_options.max_prepared_statements);
    }
  }

  [[noreturn]] void RejectFailedPortal() const {
    block_.CheckNotFailed();
    throw Error(sql_state::kObjectNotInPrerequisiteState, "portal cannot be run, because it has failed");
  }

  ExecutionResult ExecutePortal(SessionPortal& portal, uint64_t row_limit, bool is_deferred) {
    if (!portal.IsOpen()) throw Error(sql_state::kInvalidCursorName, "portal does not exist");
    // COMMIT, for example, closes its own portal.
    const SessionStatementPointer owned_statement = portal.GetStatement();
    SessionStatement& statement = *owned_statement;
    if (statement.plan == nullptr) return {};
    block_.CheckAccepts(statement.plan.get());
    if (portal.GetState() == SessionPortal::State::kFailed) RejectFailedPortal();

    block_.EnsureStarted();
    preparer_.ResetStatementLimits();
    const absl::Cleanup end_execution = [&] {
      preparer_.ResetPreparationDuration();
      trimmer_.RecordExecution(statement, context_.expression_bytes);
    };
    PublishActivity(statement.syntax.get());
    absl::Cleanup fail_on_error = [&portal] { portal.EndExecution(SessionPortal::State::kFailed); };
    ExecutionResult result;
    if (!is_deferred && deferred_.MayReveal() && deferred_.TryRunRevealed(portal)) {
      portal.EndExecution(SessionPortal::State::kFinished);
      result = {.command_tag = FormatTag(*statement.plan, 1), .row_count = 1, .is_bare_write = true};
    } else {
      if (!is_deferred && !deferred_.IsEmpty()) FinishDeferredStatements(statement);
      result = portal.GetState() == SessionPortal::State::kBound
                   ? StartPortal(portal, statement, row_limit, is_deferred)
                   : ResumePortal(portal, *statement.plan, row_limit);
    }
    if (result.is_suspended) portal.ChargeMemory();
    std::move(fail_on_error).Cancel();
    block_.RecordExecution();
    return result;
  }

  // Precedes `statement`, which cannot be deferred. The deferred statements all follow the last savepoint.
  void FinishDeferredStatements(const SessionStatement& statement) {
    if (!statement.IsTransactionExit()) return deferred_.AcquireLocks();
    if (!IsCommit(*statement.syntax)) return deferred_.UndoStatements();
    // As after a deferred constraint's error, the transaction ends.
    absl::Cleanup roll_back = [this] {
      deferred_.UndoStatements();
      block_.Rollback(/*is_chained=*/false);
    };
    deferred_.AcquireLocks();
    std::move(roll_back).Cancel();
  }

  ExecutionResult StartPortal(SessionPortal& portal, SessionStatement& statement, uint64_t row_limit,
                              bool is_deferred) {
    auto [lease, outcome] = RunStatement(statement, portal.GetParameters(), preparer_, context_, [&] {
      context_.has_loaded_first_pages = pipeline_ != nullptr && statement.plan->table != nullptr &&
                                        context_.speculative_reader.ExpectsCacheMisses() &&
                                        pipeline_->LoadPages([&] { RequestReads(statement, portal.GetParameters()); });
      if (is_deferred) deferred_.StoreStatement(portal);
    });
    const StatementClass statement_class = statement.plan->statement_class;
    // The portal may release the lease before the tag is formatted.
    const Plan& plan = *statement.plan;
    if (outcome.rows != nullptr) {
      portal.SetRows(std::move(lease), std::move(outcome.rows));
      return SendRows(portal, plan, row_limit);
    }
    portal.EndExecution(SessionPortal::State::kFinished);
    // A count of zero is an empty result, which can reveal another transaction's write.
    const bool is_bare_write = statement_class == StatementClass::kWrite && outcome.row_count > 0 &&
                               block_.GetStatus() == TransactionStatus::kInBlock;
    const std::string_view tag = outcome.tag.empty() ? FormatTag(plan, outcome.row_count) : outcome.tag;
    return {.command_tag = tag,
            .row_count = outcome.row_count,
            .is_bare_write = is_bare_write,
            .is_rollback = statement_class == StatementClass::kTransactionExit && tag == "ROLLBACK"};
  }

  ExecutionResult ResumePortal(SessionPortal& portal, const Plan& plan, uint64_t row_limit) {
    if (!plan.returns_rows) throw Error(sql_state::kObjectNotInPrerequisiteState, "portal cannot be run again");
    if (portal.GetState() == SessionPortal::State::kFinished) return {.command_tag = FormatTag(plan, 0)};
    context_.has_restored_view = portal.GetView() != nullptr;
    if (context_.has_restored_view) {
      // As in PostgreSQL, a portal that has started continues after SET TRANSACTION READ ONLY.
      if (plan.statement_class != StatementClass::kRead) transaction_->CheckWriteAvailability();
      transaction_->BeginStatement(context_.isolation, context_.deadline, preparer_.GetLockTimeout(plan));
      transaction_->RestoreReadView(*portal.GetView());
    } else if (portal.GetState() == SessionPortal::State::kOpened) {
      preparer_.BeginEngineStatement(plan);
    } else if (plan.statement_class != StatementClass::kSession) {
      transaction_->ResumeStatement(context_.deadline);
    }
    context_.parameters = portal.GetParameters();
    if (portal.GetState() == SessionPortal::State::kOpened) portal.StartExecution();
    return SendRows(portal, plan, row_limit);
  }

  ExecutionResult SendRows(SessionPortal& portal, const Plan& plan, uint64_t row_limit) {
    const uint64_t row_count = portal.SendRows(row_limit);
    return {.command_tag = FormatTag(plan, row_count),
            .row_count = row_count,
            .is_suspended = portal.GetState() == SessionPortal::State::kSuspended,
            .is_bare_write = HasBareRows(plan)};
  }

  std::string_view FormatTag(const Plan& plan, uint64_t row_count) {
    if (!plan.has_row_count) return plan.tag;
    char* end = tag_buffer_.data() + plan.tag.copy(tag_buffer_.data(), plan.tag.size());
    *end++ = ' ';
    return {tag_buffer_.begin(), std::to_chars(end, tag_buffer_.end(), row_count).ptr};
  }

  // As in PostgreSQL, a session is active from a statement until the next Sync.
  void PublishActivity(const ParsedStatement* running_statement) {
    registry_entry_.UpdateActivity([&](SessionActivity& activity) {
      activity.is_active = running_statement != nullptr;
      activity.status = block_.GetStatus();
      activity.transaction_start_time = context_.transaction_start_time;
      if (activity.is_active) activity.query = TruncateText(running_statement->GetQueryText(), kMaxDisplayedQueryBytes);
    });
  }

  const engine::SessionId id_;
  const SessionOptions options_;
  const std::unique_ptr<engine::Transaction> transaction_;
  Settings settings_;
  SessionCatalog catalog_;
  CatalogObjectResolver object_resolver_{catalog_, context_};
  CachedObjectResolver cached_object_resolver_{catalog_};
  PortalSet portals_;
  ExecutionContext context_;
  ForeignKeyQueue foreign_keys_{context_};
  Authorizer authorizer_{context_};
  Parser parser_;
  RetainedMemory retained_memory_;
  UnnamedStatementMemory unnamed_statement_memory_;
  StatementTrimmer trimmer_;
  TransactionBlock block_{context_, portals_, cursors_, retained_memory_};
  StatementMap named_statements_;
  CursorSet cursors_{retained_memory_};
  const SessionState state_{*this,
                            context_,
                            block_,
                            portals_,
                            named_statements_,
                            cursors_,
                            [this](const ParsedStatement& syntax, QualifiedName name) {
                              return preparer_.LockNamedTable(syntax, name, engine::TreeLockMode::kRead);
                            }};
  StatementPlanner planner_;
  StatementPreparer preparer_{state_, planner_, retained_memory_,
                              [this](const ParsedStatement& syntax) { PublishActivity(&syntax); }};
  DeferredStatements deferred_{context_, block_, preparer_};
  Pipeline* pipeline_ = nullptr;
  // Of the portal that was bound last, which may have been destroyed.
  std::array<std::string_view, 2> last_portal_bytes_;
  // Fits "INSERT 0" and any count.
  std::array<char, 32> tag_buffer_{};
  // Last, so that no other session reaches this one while it is destroyed.
  SessionRegistry::Entry registry_entry_;
};

class SqlDatabase final : public Database {
 public:
  SqlDatabase(Environment& environment, engine::Engine& engine, const DatabaseOptions& options)
      : shared_{environment, engine, options} {}

  std::unique_ptr<Session> CreateSession(SessionOptions options, Client& client) override {
    return std::make_unique<SqlSession>(shared_, std::move(options), client);
  }

 private:
  SharedState shared_;
};

}  // namespace

std::unique_ptr<Database> CreateDatabase(Environment& environment, engine::Engine& engine,
                                         const DatabaseOptions& options) {
  return std::make_unique<SqlDatabase>(environment, engine, options);
}

}  // namespace hexad::sql
