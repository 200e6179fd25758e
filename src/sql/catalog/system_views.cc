#include "sql/catalog/system_views.h"

#include <algorithm>
#include <array>
#include <map>

#include "sql/catalog/catalog.h"
#include "sql/expression/coercion.h"
#include "sql/parser/identifier.h"
#include "sql/session/session_registry.h"

namespace hexad::sql {
namespace {

std::shared_ptr<const Catalog> GetListedCatalog(const ExecutionContext& context) {
  return context.portal_catalog != nullptr ? context.portal_catalog : context.catalog.GetWhole();
}

using enum TypeId;

template <typename Type>
Value MakeOptionalValue(bool is_present, Type value) {
  return is_present ? Value(std::move(value)) : Value();
}

std::vector<Row> ListStandardTables(ExecutionContext& context) {
  std::vector<Row> rows;
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(context);
  for (const auto& [name, table] : catalog->tables) {
    rows.push_back({context.session_options.database, std::string(kUserSchema), name, "BASE TABLE"});
  }
  return rows;
}

std::vector<Row> ListPostgresTables(ExecutionContext& context) {
  std::vector<Row> rows;
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(context);
  for (const auto& [name, table] : catalog->tables) {
    rows.push_back({std::string(kUserSchema), name, static_cast<int64_t>(!table.ListIndexes().empty())});
  }
  return rows;
}

std::vector<Row> ListColumns(ExecutionContext& context) {
  std::vector<Row> rows;
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(context);
  for (const auto& [name, table] : catalog->tables) {
    int64_t position = 0;
    for (const Column& column : table.columns) {
      const TypeDimensions dimensions = GetDimensions(column.type);
      const auto convert = [](std::optional<int64_t> size) { return size ? Value(*size) : Value(); };
      rows.push_back({context.session_options.database, std::string(kUserSchema), name, column.name, ++position,
                      column.is_not_null ? "NO" : "YES", FormatTypeName({column.type.id}), convert(dimensions.length),
                      convert(dimensions.precision), convert(dimensions.scale)});
    }
  }
  return rows;
}

std::vector<Row> ListIndexes(ExecutionContext& context) {
  std::vector<Row> rows;
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(context);
  for (const auto& [name, table] : catalog->tables) {
    for (const Index* index : table.ListIndexes()) {
      rows.push_back({std::string(kUserSchema), name, index->name,
                      fmt::format("CREATE {}INDEX {} ON {}.{} USING btree ({})", index->is_unique ? "UNIQUE " : "",
                                  QuoteIdentifier(index->name), kUserSchema, QuoteIdentifier(name),
                                  table.FormatColumnNames(*index, ", "))});
    }
  }
  return rows;
}

std::string FormatState(const SessionActivity& session) {
  if (session.is_active) return "active";
  if (session.status == TransactionStatus::kIdle) return "idle";
  return session.status == TransactionStatus::kFailed ? "idle in transaction (aborted)" : "idle in transaction";
}

std::vector<Row> ListSessions(ExecutionContext& context) {
  std::map<engine::SessionId, int64_t> blockers;
  for (const engine::LockWait& wait : context.engine.ListLockWaits()) blockers.emplace(wait.waiter, wait.holder);
  std::vector<Row> rows;
  for (const SessionActivity& session : context.sessions.ListSessions(context.session_options)) {
    const bool is_in_transaction = session.is_active || session.status != TransactionStatus::kIdle;
    const auto blocker = blockers.find(session.id);
    const bool is_blocked = blocker != blockers.end();
    rows.push_back({session.database, int64_t{session.id}, session.user, session.application_name,
                    session.client_address, ConvertToTimestamp(session.start_time),
                    MakeOptionalValue(is_in_transaction, ConvertToTimestamp(session.transaction_start_time)),
                    MakeOptionalValue(is_blocked, "Lock"), is_blocked ? Value(blocker->second) : Value(),
                    FormatState(session), session.query});
  }
  return rows;
}

struct SystemView {
  std::string_view schema;
  Table table;
};

SystemView DefineView(std::string_view schema, std::string name, decltype(Table::generate_rows) generate_rows,
                      std::initializer_list<std::pair<const char*, TypeId>> columns) {
  SystemView view{schema, {.name = std::move(name), .generate_rows = generate_rows}};
  for (const auto& [column_name, type] : columns) view.table.columns.push_back({column_name, {type}});
  return view;
}

}  // namespace

const Table* FindSystemView(std::string_view schema, std::string_view name) {
  // clang-format off
  static const std::array kViews = {
      DefineView("information_schema", "tables", ListStandardTables,
                 {{"table_catalog", kText}, {"table_schema", kText}, {"table_name", kText}, {"table_type", kText}}),
      DefineView("information_schema", "columns", ListColumns,
                 {{"table_catalog", kText}, {"table_schema", kText}, {"table_name", kText}, {"column_name", kText},
                  {"ordinal_position", kInt4}, {"is_nullable", kText}, {"data_type", kText},
                  {"character_maximum_length", kInt4}, {"numeric_precision", kInt4}, {"numeric_scale", kInt4}}),
      DefineView("pg_catalog", "pg_tables", ListPostgresTables,
                 {{"schemaname", kText}, {"tablename", kText}, {"hasindexes", kBoolean}}),
      DefineView("pg_catalog", "pg_indexes", ListIndexes,
                 {{"schemaname", kText}, {"tablename", kText}, {"indexname", kText}, {"indexdef", kText}}),
      DefineView("pg_catalog", "pg_stat_activity", ListSessions,
                 {{"datname", kText}, {"pid", kInt4}, {"usename", kText}, {"application_name", kText},
                  {"client_addr", kText}, {"backend_start", kTimestampTz}, {"xact_start", kTimestampTz},
                  {"wait_event_type", kText}, {"blocking_pid", kInt4}, {"state", kText}, {"query", kText}}),
  };
  // clang-format on
  const auto* view = std::ranges::find_if(kViews, [&](const SystemView& candidate) {
    return candidate.table.name == name && candidate.schema == (schema.empty() ? "pg_catalog" : schema);
  });
  return view == kViews.end() ? nullptr : &view->table;
}

const Table& GetSingleRowTable() {
  static const Table kTable{.generate_rows = [](ExecutionContext&) { return std::vector<Row>(1); }};
  return kTable;
}

}  // namespace hexad::sql
