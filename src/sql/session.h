// The SQL layer as the wire protocol sees it. Methods may suspend, and throw engine::Error.
#pragma once

#include <array>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/engine.h"
#include "engine/speculative_reader.h"
#include "sql/types.h"

namespace hexad::sql {

// A session's fiber needs this much stack for the deepest statement that the parser accepts.
inline constexpr size_t kSessionStackBytes = size_t{2} << 20;

// A volume holds one database.
inline constexpr std::string_view kDatabaseName = "hexad";

struct ResultColumn {
  std::string name;
  Type type;
  // Zero unless it is a column of a table in the same query.
  Oid table_oid = 0;
  uint16_t column_id = 0;
};

// The client's side of a session. Methods may suspend for backpressure, and may throw. Its session's fiber owns it.
class Client {
 public:
  virtual ~Client() = default;
  virtual void SendRow(std::span<const Value> row) = 0;
  // `severity` is "NOTICE" or "WARNING".
  virtual void SendNotice(std::string_view severity, const char* sql_state, std::string_view message) = 0;
  virtual void SendParameterStatus(std::string_view name, std::string_view value) = 0;
  virtual void BeginCopyIn(size_t column_count) = 0;
  // Returns std::nullopt at CopyDone.
  virtual std::optional<std::string_view> ReceiveCopyData() = 0;
  virtual void BeginCopyOut(size_t column_count) = 0;
  virtual void SendCopyData(std::string_view row) = 0;
  virtual void EndCopyOut() = 0;
  // Precedes each commit, which it prevents by calling Session::Cancel. Never suspends or throws.
  virtual void PrepareToCommit() {}
};

// One parsed statement, not yet analyzed.
class ParsedStatement;

// An analyzed statement. It plans again by itself after a schema change. Its session's fiber owns it.
class PreparedStatement : public boost::intrusive_ref_counter<PreparedStatement, boost::thread_unsafe_counter> {
 public:
  virtual ~PreparedStatement() = default;
  [[nodiscard]] virtual std::span<const TypeId> GetParameterTypes() const = 0;
  [[nodiscard]] virtual bool ReturnsRows() const = 0;
  [[nodiscard]] virtual std::span<const ResultColumn> GetResultColumns() const = 0;
  // Covers the catalog that the statement's validity and description were derived from.
  [[nodiscard]] virtual Lsn GetCatalogLsn() const = 0;
};

// Each execution copies it several times, so its count is not atomic.
using StatementPointer = boost::intrusive_ptr<PreparedStatement>;

struct ExecutionResult {
  // Such as "INSERT 0 1". Empty for an empty query. Valid until the session's next call.
  std::string_view command_tag;
  // The count in the tag, if it has one.
  uint64_t row_count = 0;
  // The row limit was reached; execute the portal again for more.
  bool is_suspended = false;
  // The tag is that of a successful write, with no rows or only bare ones (Session::FindBareRowLsn), inside a
  // transaction block, so it may precede durability.
  bool is_bare_write = false;
  // The statement rolled back the transaction, or to a savepoint, so its tag depends on no observation.
  bool is_rollback = false;
};

// A statement with its parameters and execution state. Reusable through Session::Bind, to avoid allocation. Its
// session's fiber owns it.
class Portal {
 public:
  virtual ~Portal() = default;
  // One value for each parameter type, for the caller to fill after Bind.
  virtual std::span<Value> GetParameters() = 0;
  // False once the transaction that it was bound in has ended, or has rolled back to an earlier savepoint.
  [[nodiscard]] virtual bool IsOpen() const = 0;
};

// The statements that a client has sent after the one that is executing. Its session's fiber owns it.
class Pipeline {
 public:
  virtual ~Pipeline() = default;
  // Precedes a statement on a table while cache misses are expected. Returns true if the pages that `request_reads`
  // requests have been loaded. Suspends, and throws as SpeculativeReader::LoadPages does.
  virtual bool LoadPages(absl::FunctionRef<void()> request_reads) = 0;
};

// The byte in ReadyForQuery.
enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

// Use it from one fiber, except where stated. The destructor rolls back; destroy the portals first.
class Session {
 public:
  virtual ~Session() = default;

  [[nodiscard]] virtual engine::SessionId GetId() const = 0;

  // Applies a parameter of the startup message, which RESET then returns to.
  virtual void SetStartupParameter(std::string_view name, std::string_view value) = 0;
  // Calls Client::SendParameterStatus for each reported parameter that changed since the last call, or for all.
  virtual void ReportParameters() = 0;

  // Parses zero or more statements. Throws 0A000 already if an unsupported command follows a COMMIT.
  virtual std::vector<std::shared_ptr<const ParsedStatement>> Parse(std::string_view text) = 0;
  // A null `statement` is the empty query. Missing and kUnknown parameter types are inferred. The session keeps the
  // result under `name`, unless that is empty, until CloseStatement, DEALLOCATE or DISCARD. The statement's table is
  // locked first, until the transaction ends.
  virtual StatementPointer Prepare(std::string_view name, std::shared_ptr<const ParsedStatement> statement,
                                   std::span<const TypeId> parameter_types) = 0;
  // Throws 26000 if absent.
  virtual StatementPointer FindStatement(std::string_view name) = 0;
  virtual void CloseStatement(std::string_view name) = 0;
  // The query of the open cursor that DECLARE has given `name`, or null.
  virtual const PreparedStatement* FindCursorStatement(std::string_view name) = 0;
  // Throws 25P02 for a statement that returns rows, if the transaction block has failed.
  virtual void CheckDescribable(const PreparedStatement& statement) const = 0;

  // A session has few portals without a name, so only the memory of the named ones is limited. Throws 53200.
  virtual std::unique_ptr<Portal> CreatePortal(std::string_view name) = 0;
  std::unique_ptr<Portal> CreatePortal() { return CreatePortal(""); }
  virtual void Bind(Portal& portal, const StatementPointer& statement) = 0;
  // Follows Bind, unless Execute follows at once. Locks the statement's table and, for a SELECT, fixes what the portal
  // sees: the snapshot and the transaction's writes so far. Reads and locks no row.
  virtual void OpenPortal(Portal& portal) = 0;
  // Starts an implicit transaction if none is open. A `row_limit` of 0 means none.
  virtual ExecutionResult Execute(Portal& portal, uint64_t row_limit) = 0;

  // The objects of the session and of its engine's transaction, for a WorkingSet.
  [[nodiscard]] virtual std::array<std::string_view, 2> GetWorkingSet() const = 0;
  // A hint that a request has arrived after a pause: prefetches what those objects refer to.
  virtual void PrefetchState() const = 0;
  // More input has arrived. The client may have sent it after seeing newer data than the last Prepare has.
  virtual void HandleNewInput() {}
  // A hint that `statement` will soon run with `parameters`: announces its row's keys to the engine. Returns true if it
  // reads nothing else. Never suspends, and an error leaves the session unchanged. Give at most 64 hints at a time, in
  // the order of execution.
  virtual bool Prefetch(const PreparedStatement& statement, std::span<const Value> parameters) = 0;
  // For the callbacks of GetSpeculativeReader: requests what `statement` would read first. Never suspends or throws.
  virtual void RequestReads(const PreparedStatement& statement, std::span<const Value> parameters) = 0;
  virtual engine::SpeculativeReader& GetSpeculativeReader() = 0;
  // Null for none.
  virtual void SetPipeline(Pipeline* pipeline) = 0;

  // Deferred locking for a pipeline, whose caller holds back the results. If TryDefer returns true, ExecuteDeferred
  // follows, which takes no row locks and throws 40001 unless it writes one row. AcquireDeferredLocks precedes any
  // other execution, and the release of the results. After an error of any call since TryDefer, UndoDeferredStatements
  // follows, and the caller executes the statements again.
  virtual bool TryDefer(Portal& portal) = 0;
  virtual ExecutionResult ExecuteDeferred(Portal& portal) = 0;
  virtual void AcquireDeferredLocks() = 0;
  // Replaces AcquireDeferredLocks if it returns true, as hexad.defer_locks allows. The session takes the locks later.
  virtual bool TryKeepLocksDeferred() = 0;
  virtual void UndoDeferredStatements() = 0;
  // Whether another session has waited for a row lock of the open transaction.
  [[nodiscard]] virtual bool IsBlockingOthers() const = 0;

  // At Sync, and before the last tag of a simple query: commits the implicit transaction, if one is open.
  virtual void CommitImplicitTransaction() = 0;
  // After any error: rolls back an implicit transaction, or marks a transaction block as failed.
  virtual void AbortStatement() = 0;

  [[nodiscard]] virtual TransactionStatus GetTransactionStatus() const = 0;
  // Changes whenever the session commits a write.
  [[nodiscard]] virtual Lsn GetLastCommitLsn() const = 0;
  // For the parameters of the statement that was bound last, and for result rows. A speculative one reads no catalog.
  [[nodiscard]] virtual ValueContext GetValueContext(bool is_speculative) const = 0;
  // Zero means none.
  [[nodiscard]] virtual Duration GetIdleInTransactionTimeout() const = 0;
  // See engine::Transaction. DiscardObservations does nothing while a transaction that has read or written is open.
  virtual engine::OutputBarrier TakeOutputBarrier() = 0;
  [[nodiscard]] virtual engine::OutputBarrier GetObservations() const = 0;
  virtual void DiscardObservations(const engine::OutputBarrier& retained) = 0;
  // The rows of the executing `statement` are bare if they reveal no more of other transactions' rows than a bare
  // write's tag. They then need no confirmation of leadership, and wait only for the returned LSN.
  [[nodiscard]] virtual std::optional<Lsn> FindBareRowLsn(const PreparedStatement& statement) const = 0;

  // Thread-safe. Cancels the running statement, or else the next one that reads or writes, or a commit of writes.
  virtual void Cancel() = 0;
  // Discards a cancellation that has not taken effect, as AbortStatement does.
  virtual void ClearCancellation() = 0;
};

struct UserIdentity {
  // See MakePrincipal.
  uint64_t principal_id = 0;
  bool is_restricted = false;
};

struct SessionOptions {
  std::string user;
  std::string database;
  std::string client_address;
  bool is_read_only_user = false;
  // Called from any thread by pg_terminate_backend, never after the session is destroyed.
  std::function<void()> terminate;
  // The session behaves as on a replica even after its server has been promoted.
  bool stays_read_only = false;
  // Optional. This session's pg_cancel_backend calls it instead of interrupting the target directly.
  std::function<void(engine::SessionId)> cancel_session{};
  // The user has only the privileges that it has been granted, and those of what it owns.
  bool is_restricted_user = false;
  // See MakePrincipal.
  uint64_t principal_id = 0;
  // Optional. Returns the user of that name, if one can log in. May suspend.
  std::function<std::optional<UserIdentity>(const std::string&)> find_user{};
};

// State that sessions share: the schema cache and the session list. Thread-safe.
class Database {
 public:
  virtual ~Database() = default;
  virtual std::unique_ptr<Session> CreateSession(SessionOptions options, Client& client) = 0;
};

struct DatabaseOptions {
  // Bounds the memory of one sort, DISTINCT or RETURNING list.
  size_t work_memory_bytes = size_t{256} << 20;
  // Bounds all of those together.
  size_t total_work_memory_bytes = size_t{2} << 30;
  // Of the threads that run one large query at a time. With fewer than two, its session's thread does.
  size_t worker_thread_count = 0;
  // For each session: the parse trees that it keeps for later queries of the same shape, and its named statements.
  size_t parse_cache_bytes = size_t{512} << 10;
  size_t max_prepared_statements = 10'000;
  // The default of hexad.defer_locks. It keeps hot rows from being locked across round trips, which multiplies their
  // rate. It is off because an UPDATE then no longer acts as a mutex, and its errors can come late. Turn it on for
  // transactions that send blind writes one at a time. See journal/decisions/deferred_locks.md.
  bool defers_locks = false;
};

std::unique_ptr<Database> CreateDatabase(Environment& environment, engine::Engine& engine,
                                         const DatabaseOptions& options);

}  // namespace hexad::sql
