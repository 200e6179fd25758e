#include "sql/session.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"
#include "sql/access/speculation.h"
#include "sql/catalog/object_resolver.h"
#include "sql/row_codec.h"
#include "sql/session/session_registry.h"
#include "sql/session/session_statement.h"
#include "sql/statements/cursors.h"
#include "sql/statements/feature_check.h"
#include "sql/statements/planner.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxDisplayedQueryBytes = 1024;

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
  CatalogCache catalog_cache;
  SessionRegistry sessions{environment.DrawRandom()};
};

engine::TreeLockMode GetTableLockMode(const Plan& plan) {
  return plan.statement_class == StatementClass::kRead ? engine::TreeLockMode::kRead : engine::TreeLockMode::kShared;
}

bool IsCommit(const ParsedStatement& statement) {
  const auto& root = statement.GetRoot();
  return root.node_case == HEXAD_AST_KIND(TRANSACTION_STMT) &&
         root.transaction_stmt->kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT;
}

// Splits the startup parameter "options" at spaces that no backslash precedes.
std::vector<std::string> SplitCommandLine(std::string_view text) {
  std::vector<std::string> words(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == ' ') {
      words.emplace_back();
    } else {
      words.back() += text[index] == '\\' && index + 1 < text.size() ? text[++index] : text[index];
    }
  }
  std::erase_if(words, [](const std::string& word) { return word.empty() || word == "-c"; });
  return words;
}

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
                 .foreign_keys = foreign_keys_},
        parser_(shared.options.parse_cache_bytes, &shared.parse_cache_quota),
        retained_memory_(shared.options.work_memory_bytes, shared.work_memory_quota),
        unnamed_statement_memory_(shared.options.total_work_memory_bytes, shared.unnamed_statement_quota),
        registry_entry_(shared.sessions, id_, options_, *transaction_, shared.environment.GetClock().GetWallTime()) {}

  [[nodiscard]] engine::SessionId GetId() const override { return id_; }

  void SetStartupParameter(std::string_view name, std::string_view value) override {
    if (name != "options") return settings_.SetStartupValue(name, value);
    for (std::string& word : SplitCommandLine(value)) {
      if (word.starts_with("-c") || word.starts_with("--")) word.erase(0, 2);
      const size_t separator = word.find('=');
      if (separator == std::string::npos) {
        throw Error(sql_state::kSyntaxError, R"(startup option "{}" is not of the form -c name=value)", word);
      }
      std::replace(word.begin(), word.begin() + separator, '-', '_');
      settings_.SetStartupValue(word.substr(0, separator), word.substr(separator + 1));
    }
  }

  void ReportParameters() override {
    if (!settings_.ReportChanges(context_.client)) return;
    std::string application_name = settings_.GetText(FindSetting("application_name"));
    registry_entry_.UpdateActivity(
        [&](SessionActivity& activity) { activity.application_name.swap(application_name); });
  }

  std::vector<std::shared_ptr<const ParsedStatement>> Parse(std::string_view text) override {
    std::vector<std::shared_ptr<const ParsedStatement>> statements;
    RunPreparationStep([&] { statements = parser_.ParseQuery(text); });
    if (statements.size() > 1) {
      block_.BeginImplicitBlock();
      RejectUnsupportedCommandsAfterCommit(statements);
    }
    return statements;
  }

  std::shared_ptr<PreparedStatement> Prepare(std::string_view name, std::shared_ptr<const ParsedStatement> syntax,
                                             std::span<const TypeId> parameter_types) override {
    if (!name.empty()) CheckNewStatementName(name);
    auto statement = std::make_shared<SessionStatement>(retained_memory_, unnamed_statement_memory_);
    statement->syntax = std::move(syntax);
    statement->parameter_types.assign(parameter_types.begin(), parameter_types.end());
    // Planning may wait for a table lock, so the tree is charged first.
    const size_t syntax_bytes = statement->syntax == nullptr ? 0 : statement->syntax->GetMemoryBytes();
    if (name.empty()) {
      statement->unnamed_share.SetBytes(syntax_bytes);
    } else if (syntax_bytes > RetainedMemory::kExemptBytes) {
      statement->memory_share.SetBytes(syntax_bytes);
    }
    if (statement->syntax != nullptr) {
      RunPreparationStep([&] { PlanNewStatement(*statement); });
      const Duration timeout = settings_.GetValues().statement_timeout;
      if (timeout != Duration::zero() && preparation_duration_ >= timeout && IsDataStatement(*statement->syntax)) {
        engine::ThrowStatementTimeout();
      }
    }
    if (name.empty()) {
      ChargeUnnamedStatement(*statement);
      trimmer_.RecordUnnamedStatement(statement);
    } else {
      statement->memory_share.SetBytes(name.size() + statement->GetMemoryBytes(), statement->IsTransactionExit());
      if (statement->plan != nullptr) statement->charged_plan_bytes = statement->plan->memory_bytes;
      named_statements_.emplace(std::string(name), statement);
    }
    return statement;
  }

  const std::shared_ptr<PreparedStatement>& FindStatement(std::string_view name) override {
    const auto entry = named_statements_.find(absl::string_view(name.data(), name.size()));
    if (entry == named_statements_.end()) {
      throw Error(sql_state::kInvalidSqlStatementName, R"(prepared statement "{}" does not exist)", name);
    }
    return entry->second;
  }

  void CloseStatement(std::string_view name) override { named_statements_.erase(std::string(name)); }

  const PreparedStatement* FindCursorStatement(std::string_view name) override {
    const Cursor* const cursor = cursors_.FindCursor(name);
    return cursor == nullptr ? nullptr : cursor->statement.get();
  }

  void CheckDescribable(const PreparedStatement& statement) const override {
    if (block_.GetStatus() == TransactionStatus::kFailed && statement.ReturnsRows()) RejectInFailedBlock();
  }

  std::unique_ptr<Portal> CreatePortal(std::string_view name) override {
    return std::make_unique<SessionPortal>(portals_, context_, retained_memory_, name);
  }

  void Bind(Portal& portal, const std::shared_ptr<PreparedStatement>& statement) override {
    auto& session_statement = static_cast<SessionStatement&>(*statement);
    CheckBlockAccepts(session_statement.plan.get());
    if (!session_statement.discarded_text.empty()) [[unlikely]] {
      session_statement.syntax = parser_.ParseQuery(session_statement.discarded_text).front();
      session_statement.discarded_text = std::string();
      ChargeUnnamedStatement(session_statement);
    }
    // Decoding such a parameter reads the catalog, which needs a transaction.
    if (session_statement.has_catalog_parameters && !block_.HasEngineTransaction()) [[unlikely]] {
      BeginCatalogRead();
    }
    static_cast<SessionPortal&>(portal).BindStatement(statement);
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
    // As in PostgreSQL, a write or a COPY takes its snapshot when it is executed.
    const ast::Node& root = statement.syntax->GetRoot();
    if (root.node_case != HEXAD_AST_KIND(SELECT_STMT)) {
      BeginPlanning(*statement.syntax);
      return;
    }
    block_.EnsureStarted();
    ResetStatementLimits();
    BeginDataStatement(statement);
    portal.Open(statement.plan, /*has_source=*/root.select_stmt->n_from_clause > 0);
  }

  ExecutionResult Execute(Portal& base_portal, uint64_t row_limit) override {
    auto& portal = static_cast<SessionPortal&>(base_portal);
    if (!portal.IsOpen()) throw Error(sql_state::kInvalidCursorName, "portal does not exist");
    // COMMIT, for example, closes its own portal.
    const std::shared_ptr<SessionStatement> owned_statement = portal.GetStatement();
    SessionStatement& statement = *owned_statement;
    if (statement.plan == nullptr) return {};
    CheckBlockAccepts(statement.plan.get());
    if (portal.GetState() == SessionPortal::State::kFailed) RejectFailedPortal();

    block_.EnsureStarted();
    ResetStatementLimits();
    const absl::Cleanup end_execution = [&] {
      preparation_duration_ = {};
      trimmer_.RecordExecution(owned_statement, context_.expression_bytes);
    };
    PublishActivity(statement.syntax.get());
    absl::Cleanup fail_on_error = [&portal] { portal.EndExecution(SessionPortal::State::kFailed); };
    const ExecutionResult result = portal.GetState() == SessionPortal::State::kBound
                                       ? StartPortal(portal, statement, row_limit)
                                       : ResumePortal(portal, *statement.plan, row_limit);
    if (result.is_suspended) portal.ChargeMemory();
    std::move(fail_on_error).Cancel();
    block_.RecordExecution();
    return result;
  }

  bool Prefetch(const PreparedStatement& statement, std::span<const Value> parameters) override {
    const Plan* plan = static_cast<const SessionStatement&>(statement).plan.get();
    if (plan == nullptr || plan->table == nullptr) return true;
    context_.parameters = parameters;
    context_.is_speculating = true;
    const absl::Cleanup end_speculation = [this] { context_.is_speculating = false; };
    size_t key_count = PrefetchKey(*plan, plan->table->primary_key) ? 1 : 0;
    for (const Index& index : plan->table->indexes) {
      if (index.is_unique && PrefetchKey(*plan, index)) ++key_count;
    }
    // The announced keys lead to the newest pages, which an earlier statement's snapshot may not be able to use.
    const bool has_snapshot = block_.HasEngineTransaction() && context_.isolation == engine::Isolation::kRepeatableRead;
    return key_count > 0 && key_count == plan->independent_key_count && !has_snapshot;
  }

  void RequestReads(const PreparedStatement& statement, std::span<const Value> parameters) override {
    Plan* const plan = static_cast<const SessionStatement&>(statement).plan.get();
    if (plan == nullptr || plan->table == nullptr) return;
    context_.parameters = parameters;
    Speculate(context_, [plan] { plan->RequestReads(); });
  }

  engine::SpeculativeReader& GetSpeculativeReader() override { return context_.speculative_reader; }
  void SetPipeline(Pipeline* pipeline) override { pipeline_ = pipeline; }

  bool TryDefer(const Portal& base_portal) override {
    const auto& portal = static_cast<const SessionPortal&>(base_portal);
    if (portal.GetState() != SessionPortal::State::kBound || !CanDeferLocks(portal)) return false;
    block_.EnsureStarted();
    return settings_.GetTransactionModes().isolation == engine::Isolation::kReadCommitted &&
           settings_.GetValues().lock_timeout == Duration::zero() && transaction_->TryDeferStatement();
  }

  ExecutionResult ExecuteDeferred(Portal& portal) override {
    const ExecutionResult result = Execute(portal, 0);
    // The statement may have been planned again.
    if (result.row_count != 1 || !CanDeferLocks(static_cast<SessionPortal&>(portal))) {
      throw Error(sql_state::kSerializationFailure, "a deferred statement returned {}", result.command_tag);
    }
    return result;
  }

  void AcquireDeferredLocks(absl::FunctionRef<void(size_t)> run_statement) override {
    transaction_->AcquireDeferredLocks(run_statement);
  }
  void UndoDeferredStatements() override { transaction_->UndoDeferredStatements(); }

  void CommitImplicitTransaction() override {
    preparation_duration_ = {};
    block_.CommitImplicit();
    TrimUnnamedStatementIfIdle();
    PublishActivity(nullptr);
  }

  void AbortStatement() override {
    preparation_duration_ = {};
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
    if (!block_.HasEngineTransaction()) transaction_->DiscardObservations(retained);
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

  static bool CanDeferLocks(const SessionPortal& portal) {
    const Plan* plan = portal.GetStatement()->plan.get();
    return plan != nullptr && plan->can_defer_locks;
  }

  // Does nothing if `statement` is named. Throws 53200.
  static void ChargeUnnamedStatement(SessionStatement& statement) {
    if (statement.memory_share.GetBytes() == 0) statement.unnamed_share.SetBytes(statement.GetMemoryBytes());
  }

  void TrimUnnamedStatementIfIdle() {
    if (block_.GetStatus() == TransactionStatus::kIdle) trimmer_.TrimUnnamedStatement();
  }

  bool PrefetchKey(const Plan& plan, const Index& index) {
    prefetch_key_.clear();
    for (size_t position = 0; position < index.columns.size(); ++position) {
      const Expression* expression = plan.FindKeyExpression(index, position);
      // A function may have an effect, or suspend.
      if (expression == nullptr || ContainsKind(*expression, ExpressionKind::kFunction)) return false;
      AppendKeyColumn(expression->type.id, EvaluateExpression(*expression, {}, context_), prefetch_key_);
    }
    if (prefetch_key_.empty()) return false;
    return plan.statement_class == StatementClass::kRead || plan.is_lock_wait_forbidden
               ? transaction_->Prefetch(index.tree, prefetch_key_)
               : transaction_->PrefetchForUpdate(index.tree, prefetch_key_);
  }

  // PostgreSQL would run the whole query, so a feature that is missing here must not leave half of it committed.
  void RejectUnsupportedCommandsAfterCommit(std::span<const std::shared_ptr<const ParsedStatement>> statements) {
    const auto is_commit = [](const auto& statement) { return IsCommit(*statement); };
    if (std::ranges::none_of(statements.first(statements.size() - 1), is_commit)) return;
    // A transaction of its own leaves the modes of the client's transaction open.
    const bool is_in_transaction = block_.HasEngineTransaction();
    if (!is_in_transaction) transaction_->Begin();
    const absl::Cleanup end_transaction = [this, is_in_transaction] {
      if (!is_in_transaction) transaction_->Rollback();
    };
    const engine::Isolation isolation = is_in_transaction ? context_.isolation : engine::Isolation::kReadCommitted;

    FeatureChecker checker(state_);
    bool is_after_commit = false;
    for (const std::shared_ptr<const ParsedStatement>& statement : statements) {
      ResetStatementLimits();
      transaction_->BeginStatement(isolation, context_.deadline, {});
      try {
        transaction_->CheckForInterrupt();
        is_after_commit ? checker.CheckStatement(*statement) : checker.RecordSchemaChanges(*statement);
      } catch (const Error& error) {
        // Other errors are left to the execution, which reports them after the earlier statements' results.
        const std::string_view code = error.sql_state;
        if (code == sql_state::kQueryCanceled || (is_after_commit && code == sql_state::kFeatureNotSupported)) throw;
      }
      is_after_commit |= IsCommit(*statement);
    }
  }

  void CheckNewStatementName(std::string_view name) const {
    if (named_statements_.contains(std::string(name))) {
      throw Error(sql_state::kDuplicatePreparedStatement, R"(prepared statement "{}" already exists)", name);
    }
    if (named_statements_.size() >= context_.database_options.max_prepared_statements) {
      throw Error(sql_state::kProgramLimitExceeded, "session exceeds the limit of {} prepared statements",
                  context_.database_options.max_prepared_statements);
    }
  }

  [[noreturn]] static void RejectInFailedBlock() {
    throw Error(sql_state::kInFailedSqlTransaction,
                "current transaction is aborted, commands ignored until end of transaction block");
  }

  [[noreturn]] void RejectFailedPortal() const {
    if (block_.GetStatus() == TransactionStatus::kFailed) RejectInFailedBlock();
    throw Error(sql_state::kObjectNotInPrerequisiteState, "portal cannot be run, because it has failed");
  }

  void CheckBlockAccepts(const Plan* plan) const {
    if (block_.GetStatus() != TransactionStatus::kFailed) return;
    if (plan != nullptr && plan->statement_class != StatementClass::kTransactionExit) RejectInFailedBlock();
  }

  void PlanNewStatement(SessionStatement& statement) {
    if (block_.GetStatus() == TransactionStatus::kFailed &&
        statement.syntax->GetRoot().node_case != HEXAD_AST_KIND(TRANSACTION_STMT)) {
      RejectInFailedBlock();
    }
    std::shared_ptr<const Catalog> catalog;
    if (IsDataStatement(*statement.syntax)) {
      catalog = BeginPlanning(*statement.syntax);
      // What planning finds in an undurable catalog is held (I11), and a refusal must not wait behind it.
      if (IsRowWrite(*statement.syntax) && !IsCatalogDurable()) transaction_->CheckWriteAvailability();
    }
    statement.plan = PlanStatement(state_, *statement.syntax, statement.parameter_types, catalog);
    CheckBlockAccepts(statement.plan.get());
    statement.time_zone = context_.GetTimeZone();
    statement.has_catalog_parameters = std::ranges::any_of(statement.parameter_types, NeedsResolver);
    statement.returns_rows = statement.plan->returns_rows;
    statement.result_columns = statement.plan->result_columns;
    statement.catalog_lsn = transaction_->GetObservedCatalogLsn();
  }

  void BeginCatalogRead() {
    block_.EnsureStarted();
    ResetStatementLimits();
    block_.BeginEngineStatement(StatementClass::kRead, {}, settings_.GetValues().lock_timeout);
  }

  // Begins a data statement that is not executed yet, and locks its table. Returns as LockNamedTable does, or null.
  std::shared_ptr<const Catalog> BeginPlanning(const ParsedStatement& syntax) {
    BeginCatalogRead();
    const QualifiedName table_name = FindTableName(syntax);
    // Its execution fails with 25006, which must not wait for a lock.
    if (table_name.name.empty() || (IsRowWrite(syntax) && settings_.GetTransactionModes().is_read_only)) return nullptr;
    return LockNamedTable(syntax, table_name);
  }

  // Returns a catalog in which the table is locked or absent. During a wait it may be dropped or replaced.
  std::shared_ptr<const Catalog> LockNamedTable(const ParsedStatement& syntax, QualifiedName table_name) {
    // NOWAIT waits for a schema change, as in PostgreSQL, but not for an index build, which blocks only row locks.
    const bool is_write = IsRowWrite(syntax) && !IsLockWaitForbidden(syntax);
    return LockNamedTable(syntax, table_name, is_write ? engine::TreeLockMode::kShared : engine::TreeLockMode::kRead);
  }

  std::shared_ptr<const Catalog> LockNamedTable(const ParsedStatement& syntax, QualifiedName table_name,
                                                engine::TreeLockMode mode) {
    for (std::optional<engine::TreeId> locked_tree;;) {
      const std::shared_ptr<const Catalog>& catalog = catalog_.ResolveRelation(table_name);
      const Table* const table = catalog->FindTable(catalog->key);
      if (table == nullptr || table->primary_key.tree == locked_tree) return catalog;
      locked_tree = table->primary_key.tree;
      if (!transaction_->TryLockTree(*locked_tree, mode)) WaitForTableLock(syntax, *locked_tree, mode);
    }
  }

  void WaitForTableLock(const ParsedStatement& syntax, engine::TreeId tree, engine::TreeLockMode mode) {
    if (IsRowWrite(syntax)) transaction_->CheckWriteAvailability();
    PublishActivity(&syntax);
    const TimePoint start_time = context_.environment.GetClock().GetTime();
    transaction_->LockTree(tree, mode);
    preparation_duration_ += context_.environment.GetClock().GetTime() - start_time;
  }

  bool IsCatalogDurable() {
    // A deposed writer cannot confirm what it has read.
    if (context_.engine.GetRole() == engine::Role::kDeposed) return false;
    return context_.engine.IsSatisfied({.lsn = Lsn::FromValue(transaction_->GetCatalogVersion())});
  }

  void PlanStatementAgain(SessionStatement& statement, const std::shared_ptr<const Catalog>& catalog) {
    RecordProbe("sql.replan");
    std::unique_ptr<Plan> plan = PlanStatement(state_, *statement.syntax, statement.parameter_types, catalog);
    const auto is_same = [](const ResultColumn& left, const ResultColumn& right) {
      return left.name == right.name && left.type == right.type;
    };
    if (!std::ranges::equal(plan->result_columns, statement.result_columns, is_same)) {
      Error error(sql_state::kFeatureNotSupported, "cached plan must not change result type");
      error.routine_name = "RevalidateCachedQuery";
      throw std::move(error);
    }
    if (const size_t byte_count = statement.memory_share.GetBytes(); byte_count > 0) {
      portals_.ChargeReplacedPlan(statement, retained_memory_);
      statement.memory_share.SetBytes(byte_count - statement.charged_plan_bytes + plan->memory_bytes);
      statement.charged_plan_bytes = plan->memory_bytes;
    }
    statement.plan = std::move(plan);
    statement.time_zone = context_.GetTimeZone();
  }

  // The statement's literals keep their values, although the session's time zone may have changed.
  void RebuildDiscardedPlan(SessionStatement& statement) {
    std::shared_ptr<const Catalog> catalog = BeginPlanning(*statement.syntax);
    const Settings::State state = settings_.GetState();
    auto values = std::make_shared<SettingValues>(*state.current);
    values->time_zone = statement.time_zone;
    settings_.RestoreState({std::move(values), state.after_commit});
    const absl::Cleanup restore_settings = [&] { settings_.RestoreState(state); };
    PlanStatementAgain(statement, catalog);
  }

  void RunPreparationStep(absl::FunctionRef<void()> step) {
    if (settings_.GetValues().statement_timeout == Duration::zero()) return step();
    const TimePoint start_time = context_.environment.GetClock().GetTime() - preparation_duration_;
    step();
    preparation_duration_ = context_.environment.GetClock().GetTime() - start_time;
  }

  void ResetStatementLimits() {
    context_.expression_bytes = context_.freed_expression_bytes = 0;
    const Duration timeout = settings_.GetValues().statement_timeout;
    context_.deadline = timeout == Duration::zero()
                            ? kNoDeadline
                            : context_.environment.GetClock().GetTime() + timeout - preparation_duration_;
  }

  [[nodiscard]] Duration GetLockTimeout(const Plan& plan) const {
    return plan.is_lock_wait_forbidden ? engine::kNoWaitLockTimeout : settings_.GetValues().lock_timeout;
  }

  void BeginEngineStatement(const Plan& plan) {
    block_.BeginEngineStatement(plan.statement_class, plan.tag, GetLockTimeout(plan));
  }

  // Returns false if the lock may need a wait, or if the plan is outdated. The catalog is checked after the lock is
  // taken, because until then the table can change.
  bool TryLockPlannedTable(const Plan& plan) {
    return transaction_->TryLockTree(plan.table->primary_key.tree, GetTableLockMode(plan)) &&
           plan.catalog->IsEquivalentTo(*catalog_.GetPart(plan.table->key)) && !plan.is_temporary &&
           catalog_.IsCurrent(plan.catalog_stamp);
  }

  // Locks the statement's table, and brings its plan up to date.
  void BeginDataStatement(SessionStatement& statement) {
    if (statement.plan->is_discarded) [[unlikely]] {
      RebuildDiscardedPlan(statement);
    }
    ChargeUnnamedStatement(statement);
    BeginEngineStatement(*statement.plan);
    context_.has_restored_view = false;
    if (statement.plan->table == nullptr) {
      LockUsedTablesAndUpdatePlan(statement);
      if (statement.plan->table == nullptr) return;
    }
    if (!TryLockPlannedTable(*statement.plan)) [[unlikely]] {
      LockTableAndUpdatePlan(statement);
      if (statement.plan->table == nullptr) return;
    }
    if (context_.isolation == engine::Isolation::kRepeatableRead) AvoidIndexesNewerThanSnapshot(statement);
    // Not at Parse, whose reply would then wait for a commit that may never become durable.
    if (statement.plan->statement_class != StatementClass::kRead) {
      transaction_->ObserveExclusiveHolders(statement.plan->table->primary_key.tree);
    }
    transaction_->HideLaterWrites();
  }

  // For a plan without Plan::table.
  void LockUsedTablesAndUpdatePlan(SessionStatement& statement) {
    const auto is_current = [this](const TableUse& use) {
      return use.catalog->IsEquivalentTo(*catalog_.GetPart(use.table->key));
    };
    for (bool is_new_plan = false;; is_new_plan = true) {
      const Plan& plan = *statement.plan;
      if (plan.table != nullptr) return;
      for (const TableUse& use : plan.table_uses) LockUsedTable(statement, use);
      if (std::ranges::all_of(plan.table_uses, is_current) &&
          (is_new_plan || (catalog_.IsCurrent(plan.catalog_stamp) && !plan.is_temporary)))
        break;
      transaction_->CheckForInterruptAfterWait();
      PlanStatementAgain(statement, nullptr);
    }
    if (statement.plan->table_uses.empty()) return;
    if (context_.isolation == engine::Isolation::kRepeatableRead) AvoidIndexesNewerThanSnapshot(statement);
    for (const TableUse& use : statement.plan->table_uses) {
      if (use.locks_rows) transaction_->ObserveExclusiveHolders(use.table->primary_key.tree);
    }
    transaction_->HideLaterWrites();
  }

  // NOWAIT waits for a schema change, as in LockNamedTable.
  void LockUsedTable(const SessionStatement& statement, const TableUse& use) {
    using enum engine::TreeLockMode;
    const engine::TreeId tree = use.table->primary_key.tree;
    if (transaction_->TryLockTree(tree, use.locks_rows ? kShared : kRead)) return;
    block_.BeginEngineStatement(StatementClass::kRead, {}, settings_.GetValues().lock_timeout);
    WaitForTableLock(*statement.syntax, tree,
                     use.locks_rows && !statement.plan->is_lock_wait_forbidden ? kShared : kRead);
    BeginEngineStatement(*statement.plan);
    if (use.locks_rows) transaction_->LockTree(tree, kShared);
  }

  void LockTableAndUpdatePlan(SessionStatement& statement) {
    block_.BeginEngineStatement(StatementClass::kRead, {}, settings_.GetValues().lock_timeout);
    const QualifiedName table_name = FindTableName(*statement.syntax);
    LockNamedTable(*statement.syntax, table_name);
    BeginEngineStatement(*statement.plan);
    // Each pass but the last finds a change that preceded the strongest lock, such as an index build before NOWAIT's.
    while (true) {
      const std::shared_ptr<const Catalog> catalog = catalog_.ResolveRelation(table_name);
      if (!statement.plan->catalog->IsEquivalentTo(*catalog) || statement.plan->is_temporary ||
          !catalog_.IsCurrent(statement.plan->catalog_stamp)) {
        PlanStatementAgain(statement, catalog);
      }
      if (statement.plan->table == nullptr) return;
      transaction_->LockTree(statement.plan->table->primary_key.tree, GetTableLockMode(*statement.plan));
      if (statement.plan->catalog->IsEquivalentTo(*catalog_.ResolveRelation(table_name))) return;
      transaction_->CheckForInterruptAfterWait();
    }
  }

  // A write still maintains them: a row that it may change is the same as at the snapshot, and so are its entries.
  void AvoidIndexesNewerThanSnapshot(SessionStatement& statement) {
    size_t index_count = SIZE_MAX;
    bool has_newer_index = false;
    const auto add_table = [&](const Table& table) {
      const size_t usable_count = catalog_.CountIndexesInSnapshot(table);
      has_newer_index |= usable_count < table.indexes.size();
      index_count = std::min(index_count, usable_count);
    };
    if (statement.plan->table != nullptr) add_table(*statement.plan->table);
    for (const TableUse& use : statement.plan->table_uses) add_table(*use.table);
    if (!has_newer_index) return;
    context_.max_usable_index_count = index_count;
    const absl::Cleanup allow_all_indexes = [this] { context_.max_usable_index_count = SIZE_MAX; };
    PlanStatementAgain(statement, std::shared_ptr(statement.plan->catalog));
    statement.plan->is_temporary = true;
  }

  ExecutionResult StartPortal(SessionPortal& portal, SessionStatement& statement, uint64_t row_limit) {
    const StatementClass statement_class = statement.plan->statement_class;
    if (statement_class != StatementClass::kSession && statement_class != StatementClass::kTransactionExit) {
      BeginDataStatement(statement);
      context_.has_loaded_first_pages = pipeline_ != nullptr && statement.plan->table != nullptr &&
                                        context_.speculative_reader.ExpectsCacheMisses() &&
                                        pipeline_->LoadPages([&] { RequestReads(statement, portal.GetParameters()); });
    }
    context_.parameters = portal.GetParameters();
    Plan& plan = *statement.plan;
    Outcome outcome = plan.Execute();
    foreign_keys_.FinishStatement();
    if (outcome.rows != nullptr) {
      portal.SetRows(statement.plan, std::move(outcome.rows));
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
      transaction_->BeginStatement(context_.isolation, context_.deadline, GetLockTimeout(plan));
      transaction_->RestoreReadView(*portal.GetView());
    } else if (portal.GetState() == SessionPortal::State::kOpened) {
      BeginEngineStatement(plan);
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
    char* end = std::ranges::copy(plan.tag, tag_buffer_.begin()).out;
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
  CatalogObjectResolver object_resolver_{catalog_};
  CachedObjectResolver cached_object_resolver_{catalog_};
  PortalSet portals_;
  ExecutionContext context_;
  ForeignKeyQueue foreign_keys_{context_};
  Parser parser_;
  RetainedMemory retained_memory_;
  UnnamedStatementMemory unnamed_statement_memory_;
  StatementTrimmer trimmer_;
  TransactionBlock block_{context_, portals_, retained_memory_};
  StatementMap named_statements_;
  CursorSet cursors_{retained_memory_};
  const SessionState state_{*this,
                            context_,
                            block_,
                            portals_,
                            named_statements_,
                            cursors_,
                            [this](const ParsedStatement& syntax, QualifiedName name) {
                              return LockNamedTable(syntax, name, engine::TreeLockMode::kRead);
                            }};
  Pipeline* pipeline_ = nullptr;
  // Spent on parsing, planning and table locks since the last Execute or Sync. It counts towards the timeout.
  Duration preparation_duration_{};
  std::string prefetch_key_;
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
