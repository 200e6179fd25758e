#pragma once

#include <span>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "engine/engine.h"
#include "engine/memory_quota.h"
#include "engine/speculative_reader.h"
#include "sql/session.h"
#include "sql/session/sequence_draw_log.h"
#include "sql/session/settings.h"

namespace hexad::sql {

class Authorizer;
struct Catalog;
class ForeignKeyQueue;
class PortalSet;
class QueryState;
class SessionCatalog;
class SessionRegistry;
class WorkerPool;

// The counter of a sequence before the current transaction altered it. A rollback restores it.
struct ReplacedCounter {
  engine::TreeId tree = 0;
  engine::CounterRules rules;
  engine::TreeId replacement_tree = 0;
};

// What a statement uses of its session. Lives as long as the session.
struct ExecutionContext {
  Environment& environment;
  engine::Engine& engine;
  const DatabaseOptions& database_options;
  engine::MemoryQuota& work_memory_quota;
  SessionRegistry& sessions;
  WorkerPool& workers;

  engine::SessionId session_id;
  const SessionOptions& session_options;
  Client& client;
  engine::Transaction& transaction;
  engine::SpeculativeReader& speculative_reader;
  Settings& settings;
  SessionCatalog& catalog;
  // The second finds only what the session has cached, and never suspends.
  ObjectResolver& object_resolver;
  ObjectResolver& cached_object_resolver;
  const PortalSet& portals;
  ForeignKeyQueue& foreign_keys;
  Authorizer& authorizer;
  Lsn last_commit_lsn;
  // For currval, by the sequence's OID, and for lastval.
  absl::flat_hash_map<Oid, int64_t> sequence_values;
  Oid last_sequence = 0;
  SequenceDrawLog sequence_draws;

  // Of the current transaction.
  engine::Isolation isolation = engine::Isolation::kReadCommitted;
  WallTime transaction_start_time;
  // Oldest first.
  std::vector<ReplacedCounter> replaced_counters;

  // Of the current statement.
  std::span<const Value> parameters;
  TimePoint deadline = kNoDeadline;
  // Set while the operators of a query run.
  QueryState* query = nullptr;
  // The memory that expressions have allocated for large results.
  size_t expression_bytes = 0;
  // The memory of such results that an earlier Execute had allocated, and that this one has freed.
  size_t freed_expression_bytes = 0;
  // The pipeline has loaded the pages of Plan::RequestReads.
  bool has_loaded_first_pages = false;
  // Set at the first execution of a SELECT whose snapshot Session::OpenPortal has fixed: the catalog as of then.
  std::shared_ptr<const Catalog> portal_catalog;
  // The statement continues at a snapshot that it took earlier.
  bool has_restored_view = false;
  // While planning: how many of the table's indexes, from the first, the statement may read.
  size_t max_usable_index_count = SIZE_MAX;
  // Expressions are being evaluated only to request pages.
  bool is_speculating = false;

  [[nodiscard]] const TimeZone& GetTimeZone() const { return settings.GetValues().time_zone; }
  [[nodiscard]] ValueContext GetValueContext() const { return GetValueContext(is_speculating); }
  [[nodiscard]] ValueContext GetValueContext(bool is_speculative) const {
    const SettingValues& values = settings.GetValues();
    return {values.time_zone, values.interval_style, is_speculative ? &cached_object_resolver : &object_resolver};
  }

  // These honour client_min_messages.
  void SendNotice(const char* sql_state, std::string_view message) const {
    if (settings.GetValues().sends_notices) client.SendNotice("NOTICE", sql_state, message);
  }
  void SendWarning(const char* sql_state, std::string_view message) const {
    if (settings.GetValues().sends_warnings) client.SendNotice("WARNING", sql_state, message);
  }
};

}  // namespace hexad::sql
