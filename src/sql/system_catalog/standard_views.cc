// The views of information_schema.
#include <array>
#include <set>

#include "sql/expression/coercion.h"
#include "sql/system_catalog/definitions.h"
#include "sql/system_catalog/system_table.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

using enum TypeId;

const char* FormatFlag(bool value) { return value ? "YES" : "NO"; }
Value ConvertSize(std::optional<int64_t> size) { return size ? Value(*size) : Value(); }

// Adds a row that has the columns PREFIX_catalog, PREFIX_schema and PREFIX_name.
void AddObject(RowList& rows, const std::string& prefix, std::string_view schema, std::string_view name) {
  rows.AddRow({{prefix + "_catalog", rows.context.session_options.database},
               {prefix + "_schema", schema},
               {prefix + "_name", name}});
}

void ListSchemas(RowList& rows) {
  const auto add_schema = [&rows](std::string_view name, std::string_view owner) {
    rows.AddRow({{"catalog_name", rows.context.session_options.database},
                 {"schema_name", name},
                 {"schema_owner", GetRoleName(rows.context, owner)}});
  };
  for (const char* name : {"pg_catalog", "information_schema"}) add_schema(name, "");
  for (const auto& [name, schema] : rows.catalog->schemas) add_schema(name, schema.owner);
}

void ListTables(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    AddObject(rows, "table", table.schema, table.name);
    rows.SetFields({{"table_type", table.IsView() ? "VIEW" : "BASE TABLE"},
                    {"is_insertable_into", FormatFlag(!table.IsView())},
                    {"is_typed", "NO"}});
  }
}

void ListViews(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    if (!table.IsView()) continue;
    AddObject(rows, "table", table.schema, table.name);
    rows.SetFields({{"view_definition", FormatViewDefinition(*rows.catalog, table, rows.context.GetValueContext())}});
  }
}

void SetTypeFields(RowList& rows, Type type) {
  constexpr int64_t kMaxCharacterBytes = 4;
  constexpr int64_t kUnlimitedStringBytes = int64_t{1} << 30;
  constexpr int32_t kDefaultTimePrecision = 6;
  const auto [name, schema] = GetCatalogTypeName(*rows.catalog, type.id);
  rows.SetFields({{"data_type", IsArray(type.id)  ? "ARRAY"
                                : IsEnum(type.id) ? "USER-DEFINED"
                                                  : FormatTypeName({type.id})},
                  {"udt_catalog", rows.context.session_options.database},
                  {"udt_schema", schema},
                  {"udt_name", name}});
  const TypeDimensions dimensions = GetDimensions(type);
  const char category = GetPostgresCategory(type.id);
  if (category == 'S' && type.id != kName) {
    rows.SetFields({{"character_maximum_length", ConvertSize(dimensions.length)},
                    {"character_octet_length",
                     dimensions.length ? *dimensions.length * kMaxCharacterBytes : kUnlimitedStringBytes}});
  } else if (GetCategory(type.id) == TypeCategory::kNumber) {
    rows.SetFields({{"numeric_precision", ConvertSize(dimensions.precision)},
                    {"numeric_precision_radix", type.id == kNumeric ? 10 : 2},
                    {"numeric_scale", ConvertSize(dimensions.scale)}});
  } else if (category == 'D' || category == 'T') {
    // The upper half of an interval's modifier has its fields.
    rows.SetFields(
        {{"datetime_precision", type.id == kDate ? 0 : std::min(type.modifier & 0xffff, kDefaultTimePrecision)}});
  }
}

void SetIdentityFields(RowList& rows, const Column& column) {
  const Sequence& sequence = rows.catalog->sequences.at(column.owned_sequences.front());
  rows.SetFields({{"is_identity", "YES"},
                  {"identity_generation", column.identity == Identity::kAlways ? "ALWAYS" : "BY DEFAULT"},
                  {"identity_start", std::to_string(sequence.start)},
                  {"identity_increment", std::to_string(sequence.increment)},
                  {"identity_maximum", std::to_string(sequence.max_value)},
                  {"identity_minimum", std::to_string(sequence.min_value)},
                  {"identity_cycle", FormatFlag(sequence.cycles)}});
}

void ListColumns(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const Column& column : table.columns) {
      AddObject(rows, "table", table.schema, table.name);
      rows.SetFields({{"column_name", column.name},
                      {"ordinal_position", column.id},
                      {"is_nullable", FormatFlag(!column.is_not_null)},
                      {"dtd_identifier", std::to_string(column.id)},
                      {"is_self_referencing", "NO"},
                      {"is_identity", "NO"},
                      {"identity_cycle", "NO"},
                      {"is_generated", "NEVER"},
                      {"is_updatable", FormatFlag(!table.IsView())}});
      if (HasDefault(column))
        rows.SetFields(
            {{"column_default", FormatExpression(*column.default_value, table, {rows.context.GetValueContext()})}});
      SetTypeFields(rows, column.type);
      if (column.identity != Identity::kNone) SetIdentityFields(rows, column);
    }
  }
}

// Those of identity columns are not listed.
void ListSequences(RowList& rows) {
  std::set<Oid> identity_sequences;
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const Column& column : table.columns) {
      if (column.identity != Identity::kNone) identity_sequences.insert(column.owned_sequences.front());
    }
  }
  for (const auto& [oid, sequence] : rows.catalog->sequences) {
    if (identity_sequences.contains(oid)) continue;
    AddObject(rows, "sequence", sequence.schema, sequence.name);
    rows.SetFields({{"data_type", FormatTypeName({sequence.type})},
                    {"numeric_precision", ConvertSize(GetDimensions({sequence.type}).precision)},
                    {"numeric_precision_radix", 2},
                    {"numeric_scale", 0},
                    {"start_value", std::to_string(sequence.start)},
                    {"minimum_value", std::to_string(sequence.min_value)},
                    {"maximum_value", std::to_string(sequence.max_value)},
                    {"increment", std::to_string(sequence.increment)},
                    {"cycle_option", FormatFlag(sequence.cycles)}});
  }
}

void AddConstraint(RowList& rows, const Table& table, std::string_view name, const Table& constrained_table) {
  AddObject(rows, "constraint", table.schema, name);
  rows.SetFields({{"table_catalog", rows.context.session_options.database},
                  {"table_schema", constrained_table.schema},
                  {"table_name", constrained_table.name}});
}

// The standard shows NOT NULL as a check constraint.
std::string NameNotNullConstraint(const Catalog& catalog, const Table& table, const Column& column) {
  return fmt::format("{}_{}_{}_not_null", GetSchemaOid(catalog, table.schema), table.oid, column.id);
}

void ListTableConstraints(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    const auto add_constraint = [&rows, &owner = table](std::string_view name, std::string_view kind) {
      AddConstraint(rows, owner, name, owner);
      rows.SetFields({{"constraint_type", kind == "p"   ? "PRIMARY KEY"
                                          : kind == "u" ? "UNIQUE"
                                          : kind == "f" ? "FOREIGN KEY"
                                                        : "CHECK"},
                      {"is_deferrable", "NO"},
                      {"initially_deferred", "NO"},
                      {"enforced", "YES"}});
    };
    for (const ConstraintSummary& constraint : ListConstraints(table)) {
      add_constraint(constraint.name, constraint.kind);
      if (const ForeignKey* foreign_key = constraint.foreign_key) {
        rows.SetFields({{"is_deferrable", FormatFlag(foreign_key->is_deferrable)},
                        {"initially_deferred", FormatFlag(foreign_key->is_initially_deferred)}});
      }
      if (constraint.kind == "u") rows.SetFields({{"nulls_distinct", FormatFlag(!constraint.index->are_nulls_equal)}});
    }
    for (const Column& column : table.columns) {
      if (column.is_not_null) add_constraint(NameNotNullConstraint(*rows.catalog, table, column), "c");
    }
  }
}

void ListCheckConstraints(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const ConstraintSummary& constraint : ListConstraints(table)) {
      if (constraint.check == nullptr) continue;
      AddObject(rows, "constraint", table.schema, constraint.name);
      const std::string definition =
          FormatConstraintDefinition(*rows.catalog, table, constraint, {rows.context.GetValueContext()});
      rows.SetFields({{"check_clause", definition.substr(definition.find('('))}});
    }
    for (const Column& column : table.columns) {
      if (!column.is_not_null) continue;
      AddObject(rows, "constraint", table.schema, NameNotNullConstraint(*rows.catalog, table, column));
      rows.SetFields({{"check_clause", column.name + " IS NOT NULL"}});
    }
  }
}

void ListKeyColumns(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const ConstraintSummary& constraint : ListConstraints(table)) {
      for (size_t position = 0; constraint.check == nullptr && position < constraint.columns.size(); ++position) {
        AddConstraint(rows, table, constraint.name, table);
        rows.SetFields(
            {{"column_name", table.columns[constraint.columns[position]].name}, {"ordinal_position", position + 1}});
        if (const ForeignKey* foreign_key = constraint.foreign_key) {
          const Table& referenced_table = *rows.catalog->FindTableByOid(foreign_key->referenced_table);
          const std::vector<size_t>& columns = referenced_table.GetIndexByOid(foreign_key->referenced_index).columns;
          const size_t column = ListReferencedColumns(referenced_table, *foreign_key)[position];
          rows.SetFields({{"position_in_unique_constraint", std::ranges::find(columns, column) - columns.begin() + 1}});
        }
      }
    }
  }
}

void ListForeignKeys(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const ForeignKey& foreign_key : table.foreign_keys) {
      AddObject(rows, "constraint", table.schema, foreign_key.name);
      rows.SetFields({{"match_option", foreign_key.is_match_full ? "FULL" : "NONE"},
                      {"update_rule", FormatAction(foreign_key.on_update)},
                      {"delete_rule", FormatAction(foreign_key.on_delete)}});
      const Table& referenced_table = *rows.catalog->FindTableByOid(foreign_key.referenced_table);
      if (const Index& index = referenced_table.GetIndexByOid(foreign_key.referenced_index); index.is_constraint) {
        rows.SetFields({{"unique_constraint_catalog", rows.context.session_options.database},
                        {"unique_constraint_schema", referenced_table.schema},
                        {"unique_constraint_name", index.name}});
      }
    }
  }
}

void ListConstraintColumns(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const ConstraintSummary& constraint : ListConstraints(table)) {
      const ForeignKey* foreign_key = constraint.foreign_key;
      const Table& used_table =
          foreign_key == nullptr ? table : *rows.catalog->FindTableByOid(foreign_key->referenced_table);
      for (const size_t column :
           foreign_key == nullptr ? constraint.columns : ListReferencedColumns(used_table, *foreign_key)) {
        AddConstraint(rows, table, constraint.name, used_table);
        rows.SetFields({{"column_name", used_table.columns[column].name}});
      }
    }
  }
}

constexpr auto kViews = std::to_array<SystemTableDefinition>({
    {13001, "schemata",
     "catalog_name name, schema_name name, schema_owner name, default_character_set_catalog name, "
     "default_character_set_schema name, default_character_set_name name, sql_path varchar",
     ListSchemas},
    {13002, "tables",
     "table_catalog name, table_schema name, table_name name, table_type varchar, self_referencing_column_name name, "
     "reference_generation varchar, user_defined_type_catalog name, user_defined_type_schema name, "
     "user_defined_type_name name, is_insertable_into varchar, is_typed varchar, commit_action varchar",
     ListTables},
    {13003, "columns",
     "table_catalog name, table_schema name, table_name name, column_name name, ordinal_position int4, column_default "
     "varchar, is_nullable varchar, data_type varchar, character_maximum_length int4, character_octet_length int4, "
     "numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, interval_type "
     "varchar, interval_precision int4, character_set_catalog name, character_set_schema name, character_set_name "
     "name, collation_catalog name, collation_schema name, collation_name name, domain_catalog name, domain_schema "
     "name, domain_name name, udt_catalog name, udt_schema name, udt_name name, scope_catalog name, scope_schema name, "
     "scope_name name, maximum_cardinality int4, dtd_identifier name, is_self_referencing varchar, is_identity "
     "varchar, identity_generation varchar, identity_start varchar, identity_increment varchar, identity_maximum "
     "varchar, identity_minimum varchar, identity_cycle varchar, is_generated varchar, generation_expression varchar, "
     "is_updatable varchar",
     ListColumns},
    {13004, "sequences",
     "sequence_catalog name, sequence_schema name, sequence_name name, data_type varchar, numeric_precision int4, "
     "numeric_precision_radix int4, numeric_scale int4, start_value varchar, minimum_value varchar, maximum_value "
     "varchar, increment varchar, cycle_option varchar",
     ListSequences},
    {13005, "table_constraints",
     "constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name, "
     "table_name name, constraint_type varchar, is_deferrable varchar, initially_deferred varchar, enforced varchar, "
     "nulls_distinct varchar",
     ListTableConstraints},
    {13006, "check_constraints",
     "constraint_catalog name, constraint_schema name, constraint_name name, check_clause varchar",
     ListCheckConstraints},
    {13007, "key_column_usage",
     "constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name, "
     "table_name name, column_name name, ordinal_position int4, position_in_unique_constraint int4",
     ListKeyColumns},
    {13008, "constraint_column_usage",
     "table_catalog name, table_schema name, table_name name, column_name name, constraint_catalog name, "
     "constraint_schema name, constraint_name name",
     ListConstraintColumns},
    {13009, "referential_constraints",
     "constraint_catalog name, constraint_schema name, constraint_name name, unique_constraint_catalog name, "
     "unique_constraint_schema name, unique_constraint_name name, match_option varchar, update_rule varchar, "
     "delete_rule varchar",
     ListForeignKeys},
    {13010, "views",
     "table_catalog name, table_schema name, table_name name, view_definition varchar, check_option varchar=NONE, "
     "is_updatable varchar=NO, is_insertable_into varchar=NO, is_trigger_updatable varchar=NO, is_trigger_deletable "
     "varchar=NO, "
     "is_trigger_insertable_into varchar=NO",
     ListViews},
});

}  // namespace

std::span<const SystemTableDefinition> ListStandardViews() { return kViews; }

}  // namespace hexad::sql
