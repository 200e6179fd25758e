#include "sql/system_catalog/system_table.h"

#include <algorithm>
#include <list>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_split.h"
#include "runtime/check.h"
#include "sql/catalog/system_views.h"
#include "sql/expression/coercion.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

std::vector<std::string> SplitText(std::string_view text, const char* delimiter) {
  return absl::StrSplit(std::string(text), delimiter, absl::SkipEmpty());
}

Column ParseColumn(std::string_view text, bool is_view) {
  const std::vector<std::string> parts = SplitText(text, "=");
  const std::vector<std::string> words = SplitText(parts[0], " ");
  const std::optional<TypeId> type = FindTypeByName(words.at(1));
  HEXAD_CHECK(type.has_value(), "system column {} has an unknown type", text);
  Column column{.name = words[0], .type = {*type}};
  if (parts.size() > 1) {
    DecodeValue(*type, Format::kText, parts[1], ValueContext(), column.missing_value);
  } else if (!is_view && *type == TypeId::kInternalChar) {
    column.missing_value = std::string();
  } else if (!is_view && (IsInteger(*type) || IsFloat(*type) || IsObjectId(*type) || *type == TypeId::kBoolean)) {
    column.missing_value = int64_t{0};
  }
  return column;
}

struct SystemTables {
  SystemTables() {
    for (const auto& definitions : {ListRelationTables(), ListTypeTables(), ListServerTables(), ListEmptyTables()}) {
      for (const SystemTableDefinition& definition : definitions) AddTable("pg_catalog", definition);
    }
    for (const SystemTableDefinition& definition : ListStandardViews()) AddTable("information_schema", definition);
  }

  void AddTable(std::string_view schema, const SystemTableDefinition& definition) {
    Table& table = tables.emplace_back(
        Table{.name = std::string(definition.name), .oid = definition.oid, .schema = std::string(schema)});
    for (const std::string& text : SplitText(definition.columns, ",")) {
      table.columns.push_back(ParseColumn(text, IsDerivedView(table)));
      table.columns.back().id = ++table.last_column_id;
    }
    table.generate_rows = [&table, list_rows = definition.list_rows](ExecutionContext& context, RowVisitor visit_row) {
      if (list_rows == nullptr) return;
      RowList rows(table, context, visit_row);
      list_rows(rows);
      rows.FinishRow();
    };
    by_name[{table.schema, table.name}] = &table;
    omitted_columns[&table] = SplitText(definition.omitted_columns, " ");
  }

  std::list<Table> tables;
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, const Table*> by_name;
  absl::flat_hash_map<const Table*, std::vector<std::string>> omitted_columns;
};

const SystemTables& GetSystemTables() {
  static const SystemTables& tables = *new SystemTables();
  return tables;
}

}  // namespace

RowList::RowList(const Table& table, ExecutionContext& context, RowVisitor visit_row)
    : context(context), catalog(GetListedCatalog(context)), table_(table), visit_row_(visit_row) {}

void RowList::AddRow(std::initializer_list<Field> fields) {
  FinishRow();
  context.transaction.CheckForInterrupt();
  for (const Column& column : table_.columns) row_.push_back(column.missing_value);
  SetFields(fields);
}

void RowList::FinishRow() {
  if (!row_.empty()) visit_row_(row_);
  row_.clear();
}

void RowList::SetFields(std::initializer_list<Field> fields) {
  for (const Field& field : fields) row_[table_.GetColumnIndex(field.name)] = field.value;
}

std::shared_ptr<const Catalog> GetListedCatalog(ExecutionContext& context) {
  context.catalog.RequireSnapshotNames();
  if (context.portal_catalog != nullptr) return context.portal_catalog;
  std::shared_ptr<const Catalog> catalog = context.catalog.GetWholeForListing();
  // The execution keeps it.
  if (context.query != nullptr) context.portal_catalog = catalog;
  return catalog;
}

Value MakeIntegerArray(std::span<const int64_t> numbers) {
  std::string array;
  for (const int64_t number : numbers) AppendArrayElement(TypeId::kInt8, number, array);
  return array;
}

const Table* FindSystemView(std::string_view schema, std::string_view name) {
  if (schema.empty() ? !name.starts_with("pg_") : !IsSystemSchema(schema)) return nullptr;
  const auto entry = GetSystemTables().by_name.find(std::pair(schema.empty() ? "pg_catalog" : schema, name));
  return entry == GetSystemTables().by_name.end() ? nullptr : entry->second;
}

const std::list<Table>& ListSystemViews() { return GetSystemTables().tables; }

bool IsOmittedViewColumn(const Table& table, std::string_view name) {
  const auto entry = GetSystemTables().omitted_columns.find(&table);
  return entry != GetSystemTables().omitted_columns.end() && std::ranges::count(entry->second, name) > 0;
}

const Table& GetSingleRowTable() {
  static const Table kTable{.generate_rows = [](ExecutionContext&, RowVisitor visit_row) { visit_row({}); }};
  return kTable;
}

}  // namespace hexad::sql
