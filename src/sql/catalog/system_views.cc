#include "sql/catalog/system_views.h"

#include <algorithm>
#include <array>
#include <map>

#include "sql/catalog/catalog.h"
#include "sql/expression/coercion.h"
#include "sql/expression/deparse.h"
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
  for (const auto& [key, table] : catalog->tables) {
    rows.push_back({context.session_options.database,
                    table.schema,
                    table.name,
                    "BASE TABLE",
                    {},
                    {},
                    {},
                    {},
                    {},
                    "YES",
                    "NO",
                    {}});
  }
  return rows;
}

std::vector<Row> ListPostgresTables(ExecutionContext& context) {
  std::vector<Row> rows;
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(context);
  for (const auto& [key, table] : catalog->tables) {
    rows.push_back({table.schema,
                    table.name,
                    {},
                    static_cast<int64_t>(!table.ListIndexes().empty()),
                    int64_t{0},
                    int64_t{0},
                    int64_t{0}});
  }
  return rows;
}

// As in PostgreSQL, DEFAULT NULL is no default.
Value FormatDefault(const Table& table, const Column& column, const ValueContext& value_context) {
  const std::optional<Expression>& value = column.default_value;
  if (!value || (value->kind == ExpressionKind::kConstant && IsNull(value->value))) return {};
  return FormatExpression(*value, table, value_context);
}

// The name in pg_type.
std::string GetInternalTypeName(TypeId type) {
  for (const char* name : {"bool", "int2", "int4", "int8", "bpchar", "varchar", "timestamp", "timestamptz"}) {
    if (FindTypeByName(name) == type) return name;
  }
  return FormatTypeName({type});
}

Row DescribeColumn(const Table& table, size_t index, const ExecutionContext& context) {
  constexpr int64_t kMaxCharacterBytes = 4;
  constexpr int64_t kUnlimitedStringBytes = int64_t{1} << 30;
  constexpr int64_t kDefaultTimestampPrecision = 6;
  const Column& column = table.columns[index];
  const Type type = column.type;
  const TypeCategory category = GetCategory(type.id);
  const TypeDimensions dimensions = GetDimensions(type);
  const auto convert = [](std::optional<int64_t> size) { return size ? Value(*size) : Value(); };
  const int64_t max_bytes = dimensions.length ? *dimensions.length * kMaxCharacterBytes : kUnlimitedStringBytes;
  const int64_t time_precision = type.id == kDate ? 0 : type.modifier < 0 ? kDefaultTimestampPrecision : type.modifier;
  const std::string& database = context.session_options.database;
  const auto position = static_cast<int64_t>(index + 1);
  // clang-format off
  return {database, table.schema, table.name, column.name, position,
          FormatDefault(table, column, context.GetValueContext()), column.is_not_null ? "NO" : "YES",
          FormatTypeName({type.id}), convert(dimensions.length),
          MakeOptionalValue(category == TypeCategory::kString, max_bytes), convert(dimensions.precision),
          MakeOptionalValue(category == TypeCategory::kNumber, int64_t{type.id == kNumeric ? 10 : 2}),
          convert(dimensions.scale), MakeOptionalValue(category == TypeCategory::kDateTime, time_precision),
          {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {},
          database, "pg_catalog", GetInternalTypeName(type.id), {}, {}, {}, {}, std::to_string(position), "NO", "NO",
          {}, {}, {}, {}, {}, "NO", "NEVER", {}, "YES"};
  // clang-format on
}

std::vector<Row> ListColumns(ExecutionContext& context) {
  std::vector<Row> rows;
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(context);
  for (const auto& [key, table] : catalog->tables) {
    for (size_t index = 0; index < table.columns.size(); ++index) rows.push_back(DescribeColumn(table, index, context));
  }
  return rows;
}

std::string FormatIndexKeys(const Table& table, const Index& index, const ValueContext& context) {
  std::string keys;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    keys += (position == 0 ? "" : ", ") + FormatExpression(table.MakeKeyExpression(index, position), table, context);
  }
  return keys;
}

std::vector<Row> ListIndexes(ExecutionContext& context) {
  std::vector<Row> rows;
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(context);
  for (const auto& [key, table] : catalog->tables) {
    for (const Index* index : table.ListIndexes()) {
      rows.push_back(
          {table.schema,
           table.name,
           index->name,
           {},
           fmt::format("CREATE {}INDEX {} ON {}.{} USING btree ({})", index->is_unique ? "UNIQUE " : "",
                       QuoteIdentifier(index->name), QuoteIdentifier(table.schema), QuoteIdentifier(table.name),
                       FormatIndexKeys(table, *index, context.GetValueContext()))});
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
  SystemView view{schema, {.name = std::move(name), .generate_rows = std::move(generate_rows)}};
  for (const auto& [column_name, type] : columns) view.table.columns.push_back({column_name, {type}});
  return view;
}

}  // namespace

const Table* FindSystemView(std::string_view schema, std::string_view name) {
  // clang-format off
  static const std::array kViews = {
      DefineView("information_schema", "tables", ListStandardTables,
                 {{"table_catalog", kText}, {"table_schema", kText}, {"table_name", kText}, {"table_type", kText},
                  {"self_referencing_column_name", kText}, {"reference_generation", kText},
                  {"user_defined_type_catalog", kText}, {"user_defined_type_schema", kText},
                  {"user_defined_type_name", kText}, {"is_insertable_into", kText}, {"is_typed", kText},
                  {"commit_action", kText}}),
      DefineView("information_schema", "columns", ListColumns,
                 {{"table_catalog", kText}, {"table_schema", kText}, {"table_name", kText}, {"column_name", kText},
                  {"ordinal_position", kInt4}, {"column_default", kText}, {"is_nullable", kText}, {"data_type", kText},
                  {"character_maximum_length", kInt4}, {"character_octet_length", kInt4}, {"numeric_precision", kInt4},
                  {"numeric_precision_radix", kInt4}, {"numeric_scale", kInt4}, {"datetime_precision", kInt4},
                  {"interval_type", kText}, {"interval_precision", kInt4}, {"character_set_catalog", kText},
                  {"character_set_schema", kText}, {"character_set_name", kText}, {"collation_catalog", kText},
                  {"collation_schema", kText}, {"collation_name", kText}, {"domain_catalog", kText},
                  {"domain_schema", kText}, {"domain_name", kText}, {"udt_catalog", kText}, {"udt_schema", kText},
                  {"udt_name", kText}, {"scope_catalog", kText}, {"scope_schema", kText}, {"scope_name", kText},
                  {"maximum_cardinality", kInt4}, {"dtd_identifier", kText}, {"is_self_referencing", kText},
                  {"is_identity", kText}, {"identity_generation", kText}, {"identity_start", kText},
                  {"identity_increment", kText}, {"identity_maximum", kText}, {"identity_minimum", kText},
                  {"identity_cycle", kText}, {"is_generated", kText}, {"generation_expression", kText},
                  {"is_updatable", kText}}),
      DefineView("pg_catalog", "pg_tables", ListPostgresTables,
                 {{"schemaname", kText}, {"tablename", kText}, {"tablespace", kText}, {"hasindexes", kBoolean},
                  {"hasrules", kBoolean}, {"hastriggers", kBoolean}, {"rowsecurity", kBoolean}}),
      DefineView("pg_catalog", "pg_indexes", ListIndexes,
                 {{"schemaname", kText}, {"tablename", kText}, {"indexname", kText}, {"tablespace", kText},
                  {"indexdef", kText}}),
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

bool IsOmittedViewColumn(const Table& table, std::string_view name) {
  constexpr auto kOmittedActivityColumns = std::to_array<std::string_view>(
      {"datid", "leader_pid", "usesysid", "client_hostname", "client_port", "query_start", "state_change", "wait_event",
       "backend_xid", "backend_xmin", "query_id", "backend_type"});
  if (table.generate_rows == nullptr) return false;
  if (table.name == "pg_tables") return name == "tableowner";
  return table.name == "pg_stat_activity" && std::ranges::count(kOmittedActivityColumns, name) > 0;
}

const Table& GetSingleRowTable() {
  static const Table kTable{.generate_rows = [](ExecutionContext&) { return std::vector<Row>(1); }};
  return kTable;
}

}  // namespace hexad::sql
