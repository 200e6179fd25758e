#include "sql/ddl/constraints.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "sql/limits.h"

namespace hexad::sql {
namespace {

struct OperatorClass {
  std::string_view name;
  std::array<TypeId, 2> types;
};

// With the C collation, each of these gives the default order of its type.
constexpr auto kOperatorClasses = std::to_array<OperatorClass>({
    {"text_ops", {TypeId::kText, TypeId::kVarchar}},
    {"text_pattern_ops", {TypeId::kText, TypeId::kVarchar}},
    {"varchar_ops", {TypeId::kText, TypeId::kVarchar}},
    {"varchar_pattern_ops", {TypeId::kText, TypeId::kVarchar}},
    {"bpchar_ops", {TypeId::kChar, TypeId::kChar}},
    {"bpchar_pattern_ops", {TypeId::kChar, TypeId::kChar}},
});

const OperatorClass* FindOperatorClass(std::string_view name) {
  const auto* const entry = std::ranges::find(kOperatorClasses, name, &OperatorClass::name);
  return entry == kOperatorClasses.end() ? nullptr : entry;
}

// The integer type that a name such as bigserial stands for.
std::optional<TypeId> FindSerialType(const ast::TypeName& type_name) {
  if (type_name.n_names != 1) return std::nullopt;
  const std::string_view name = type_name.names[0]->string->sval;
  if (name == "smallserial" || name == "serial2") return TypeId::kInt2;
  if (name == "serial" || name == "serial4") return TypeId::kInt4;
  return name == "bigserial" || name == "serial8" ? std::optional(TypeId::kInt8) : std::nullopt;
}

bool IsDeferralClause(const ast::Constraint& constraint) {
  return constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED;
}

bool IsColumnProperty(const ast::Constraint& constraint) {
  return std::ranges::count(std::array{PG_QUERY__CONSTR_TYPE__CONSTR_NULL, PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL,
                                       PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT, PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY,
                                       PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_NOT_DEFERRABLE,
                                       PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_IMMEDIATE},
                            constraint.contype) > 0;
}

// As in PostgreSQL, a name that has already occurred gets a number.
std::string JoinDistinctKeyNames(const Table& table, const Index& index,
                                 std::span<const std::string_view> expression_names) {
  std::vector<std::string> names;
  auto expression_name = expression_names.begin();
  for (const std::vector<size_t>* columns : {&index.columns, &index.included_columns}) {
    for (const size_t column : *columns) {
      const std::string_view base_name = column == Index::kExpression ? *expression_name++ : table.columns[column].name;
      std::string name(base_name);
      for (int number = 1; std::ranges::find(names, name) != names.end(); ++number)
        name = fmt::format("{}{}", base_name, number);
      names.push_back(std::move(name));
    }
  }
  return fmt::to_string(fmt::join(names, "_"));
}

bool HasCheck(const Table& table, std::string_view name) {
  return std::ranges::count(table.checks, name, &Check::name) > 0;
}

}  // namespace

void CheckColumnSyntax(const ast::ColumnDefinition& definition) {
  RejectFeatureIf(definition.coll_clause != nullptr, "COLLATE");
  RejectFeatureIf(IsPresent(definition.compression), "COMPRESSION");
  RejectFeatureIf(definition.n_fdwoptions > 0, "OPTIONS on a column");
  bool follows_foreign_key = false;
  for (const ast::Node* node : HEXAD_AST_LIST(definition, constraints)) {
    const ast::Constraint& constraint = *node->constraint;
    if (IsDeferralClause(constraint)) {
      RejectFeatureIf(!follows_foreign_key, "a DEFERRABLE constraint other than a foreign key");
    } else if (!IsColumnProperty(constraint)) {
      CheckConstraintSyntax(constraint);
      follows_foreign_key = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN;
    }
  }
}

void CheckConstraintSyntax(const ast::Constraint& constraint) {
  switch (constraint.contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      break;
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      return RejectFeatureIf(constraint.n_fk_del_set_cols > 0, "a list of columns after SET NULL or SET DEFAULT");
    case PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED:
      RejectFeature("a generated column (GENERATED ALWAYS AS ... STORED)");
    default:
      RejectFeature("constraint " + FormatEnumerator(pg_query__constr_type__descriptor, constraint.contype, "CONSTR_"));
  }
  RejectFeatureIf(constraint.deferrable != 0 || constraint.initdeferred != 0,
                  "a DEFERRABLE constraint other than a foreign key");
  RejectFeatureIf(IsPresent(constraint.indexspace), "TABLESPACE");
  CheckStorageOptions(HEXAD_AST_LIST(constraint, options));
}

void CheckNewColumnName(const Table& table, std::string_view name) {
  if (IsSystemColumn(name))
    throw Error(sql_state::kDuplicateColumn, R"(column name "{}" conflicts with a system column name)", name);
  if (table.FindColumn(name))
    throw Error(sql_state::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)", name, table.name);
}

void AddColumn(Binder& binder, const ast::ColumnDefinition& definition, Table& table, Declarations& declarations) {
  CheckColumnSyntax(definition);
  CheckNewColumnName(table, definition.colname);
  // As in PostgreSQL, dropped columns count.
  if (table.last_column_id == kMaxTableColumns)
    throw Error(sql_state::kTooManyColumns, "tables can have at most {} columns", kMaxTableColumns);
  const std::optional<TypeId> serial_type = FindSerialType(*definition.type_name);
  RejectFeatureIf(serial_type && definition.type_name->n_array_bounds > 0, "an array of serial");
  Column column{.name = definition.colname,
                .type = serial_type ? Type{*serial_type} : binder.BindType(*definition.type_name),
                .is_not_null = serial_type.has_value(),
                .id = ++table.last_column_id};
  if (serial_type) declarations.sequences.push_back({table.columns.size()});
  size_t default_count = serial_type ? 1 : 0;
  bool is_declared_null = false;
  for (const ast::Node* node : HEXAD_AST_LIST(definition, constraints)) {
    const ast::Constraint& constraint = *node->constraint;
    is_declared_null |= constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NULL;
    column.is_not_null |= constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL;
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
      if (++default_count == 1) column.default_value = binder.BindColumnValue(*constraint.raw_expr, column);
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY) {
      ++default_count;
      column.is_not_null = true;
      column.identity = GetIdentity(constraint);
      declarations.sequences.push_back({table.columns.size(), HEXAD_AST_LIST(constraint, options)});
    } else if (IsDeferralClause(constraint)) {
      declarations.constraints.back().is_deferrable = true;
      declarations.constraints.back().is_initially_deferred |=
          constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED;
    } else if (!IsColumnProperty(constraint)) {
      declarations.constraints.push_back({&constraint, table.columns.size()});
    }
  }
  if (default_count > 1)
    throw Error(sql_state::kSyntaxError, R"(multiple default values specified for column "{}")", column.name);
  if (is_declared_null && column.is_not_null) {
    throw Error(sql_state::kSyntaxError, R"(conflicting NULL/NOT NULL declarations for column "{}")", column.name);
  }
  table.columns.push_back(std::move(column));
}

Identity GetIdentity(const ast::Constraint& constraint) {
  return *constraint.generated_when == 'a' ? Identity::kAlways : Identity::kByDefault;
}

void CheckIndexColumnCount(size_t column_count) {
  if (column_count > kMaxIndexColumns)
    throw Error(sql_state::kTooManyColumns, "cannot use more than {} columns in an index", kMaxIndexColumns);
}

bool IsOperatorClass(std::string_view name) { return FindOperatorClass(name) != nullptr; }

bool IsDefaultOperatorClass(std::string_view name) { return name == "text_ops" || name == "bpchar_ops"; }

void CheckKeyTypes(const Table& table, const Index& index) {
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const TypeId type = table.GetKeyType(index, position).id;
    const OperatorClass* const operator_class =
        position < index.options.size() ? FindOperatorClass(index.options[position].operator_class) : nullptr;
    if (operator_class != nullptr && std::ranges::count(operator_class->types, type) == 0) {
      throw Error(sql_state::kDatatypeMismatch, R"(operator class "{}" does not accept data type {})",
                  operator_class->name, FormatTypeName({type}));
    }
    if (!HasOrdering(type)) {
      throw Error(sql_state::kUndefinedObject,
                  R"(data type {} has no default operator class for access method "btree")", FormatTypeName({type}));
    }
  }
}

void CheckIndexIsImmutable(const Index& index) {
  const bool has_immutable_keys = std::ranges::all_of(index.expressions, IsImmutable);
  if (has_immutable_keys && (!index.predicate || IsImmutable(*index.predicate))) return;
  throw Error(sql_state::kInvalidObjectDefinition, "functions in index {} must be marked IMMUTABLE",
              has_immutable_keys ? "predicate" : "expression");
}

Index DescribeKeyConstraint(const Table& table, const DeclaredConstraint& declared) {
  const ast::Constraint& constraint = *declared.constraint;
  RejectFeatureIf(IsPresent(constraint.indexname), "USING INDEX in CREATE TABLE");
  Index index{.name = constraint.conname,
              .is_unique = true,
              .is_constraint = true,
              .are_nulls_equal = constraint.nulls_not_distinct != 0};
  if (declared.column) index.columns.push_back(*declared.column);
  CheckIndexColumnCount(constraint.n_keys + constraint.n_including);
  for (const std::string_view name : GetNames(HEXAD_AST_LIST(constraint, keys))) {
    const size_t key_column = table.GetColumnIndex(name);
    if (std::ranges::find(index.columns, key_column) != index.columns.end()) {
      throw Error(sql_state::kDuplicateColumn, R"(column "{}" appears twice in a key constraint)", name);
    }
    index.columns.push_back(key_column);
  }
  for (const std::string_view name : GetNames(HEXAD_AST_LIST(constraint, including)))
    index.included_columns.push_back(table.GetColumnIndex(name));
  CheckKeyTypes(table, index);
  return index;
}

void CheckLacksPrimaryKey(const Table& table) {
  if (!table.HasPrimaryKey()) return;
  throw Error(sql_state::kInvalidTableDefinition, R"(multiple primary keys for table "{}" are not allowed)",
              table.name);
}

void NameIndex(ExecutionContext& context, const Table& table, Index& index, std::string_view label,
               std::span<const std::string_view> expression_names) {
  index.oid = GenerateOid(context);
  const auto conflicts_with_check = [&](std::string_view name) { return index.is_constraint && HasCheck(table, name); };
  if (index.name.empty()) {
    index.name =
        GenerateName(context, table.name, label == "pkey" ? "" : JoinDistinctKeyNames(table, index, expression_names),
                     label, [&](std::string_view name) {
                       return !conflicts_with_check(name) && TryReserveRelationName(context, {table.schema, name});
                     });
    return;
  }
  ReserveRelationName(context, {table.schema, index.name});
  if (conflicts_with_check(index.name)) CheckLacksConstraint(table, index.name);
}

bool HasConstraint(const Table& table, std::string_view name) {
  return HasCheck(table, name) || std::ranges::count(table.foreign_keys, name, &ForeignKey::name) > 0 ||
         std::ranges::any_of(table.ListIndexes(),
                             [name](const Index* index) { return index->is_constraint && index->name == name; });
}

void CheckLacksConstraint(const Table& table, std::string_view name) {
  if (!HasConstraint(table, name)) return;
  throw Error(sql_state::kDuplicateObject, R"(constraint "{}" for relation "{}" already exists)", name, table.name);
}

Error MakeUndefinedConstraintError(const Table& table, std::string_view name) {
  return {sql_state::kUndefinedObject, R"(constraint "{}" of relation "{}" does not exist)", name, table.name};
}

Check& AddCheckConstraint(const Binder& statement_binder, Table& table, const ast::Constraint& constraint) {
  Check check{constraint.conname,
              *MakeTableBinder(statement_binder, table).BindCondition(constraint.raw_expr, "CHECK")};
  if (check.name.empty()) {
    ColumnSet columns(table.columns.size());
    CollectColumns(check.condition, columns);
    std::string_view column_name;
    if (std::ranges::count(columns, true) == 1)
      column_name = table.columns[std::ranges::find(columns, true) - columns.begin()].name;
    check.name = GenerateName(statement_binder.GetContext(), table.name, column_name, "check",
                              [&table](std::string_view candidate) { return !HasConstraint(table, candidate); });
  }
  CheckLacksConstraint(table, check.name);
  const auto position = std::ranges::upper_bound(table.checks, check.name, {}, &Check::name);
  return *table.checks.insert(position, std::move(check));
}

}  // namespace hexad::sql
