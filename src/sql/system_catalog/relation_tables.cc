// The tables of pg_catalog that describe tables, indexes and sequences.
#include <array>
#include <set>

#include "sql/catalog/sequence_state.h"
#include "sql/catalog/system_views.h"
#include "sql/catalog/view.h"
#include "sql/privileges/authorizer.h"
#include "sql/system_catalog/definitions.h"
#include "sql/system_catalog/system_table.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

using enum ExpressionReference::Kind;

void AddRelation(RowList& rows, Oid oid, std::string_view schema, std::string_view name, std::string_view owner,
                 const char* kind, size_t column_count) {
  rows.AddRow({{"oid", oid},
               {"relname", name},
               {"relnamespace", GetSchemaOid(*rows.catalog, schema)},
               {"relowner", GetRoleOid(rows.context, owner)},
               {"relfilenode", oid},
               {"relkind", kind},
               {"relnatts", column_count}});
}

void ListClasses(RowList& rows) {
  for (const Table& table : ListSystemViews()) {
    AddRelation(rows, table.oid, table.schema, table.name, "", IsDerivedView(table) ? "v" : "r", table.columns.size());
  }
  for (const auto& [key, table] : rows.catalog->tables) {
    AddRelation(rows, table.oid, table.schema, table.name, table.owner, table.IsView() ? "v" : "r",
                table.columns.size());
    rows.SetFields({{"relacl", FormatAccessList(rows.context, table.access, table.owner, privilege::kAllOfTable)}});
    if (table.IsView()) {
      rows.SetFields({{"relfilenode", 0}, {"relhasrules", true}});
      continue;
    }
    rows.SetFields({{"relam", kHeapMethodOid},
                    {"relhasindex", !table.ListIndexes().empty()},
                    {"relchecks", table.checks.size()},
                    // Tools look for foreign keys only in such tables.
                    {"relhastriggers",
                     !table.foreign_keys.empty() || std::ranges::any_of(table.ListIndexes(), &Index::is_referenced)},
                    {"relreplident", "d"}});
    for (const Index* index : table.ListIndexes()) {
      AddRelation(rows, index->oid, table.schema, index->name, table.owner, "i",
                  index->columns.size() + index->included_columns.size());
      rows.SetFields({{"relam", kBtreeMethodOid}});
    }
  }
  for (const auto& [oid, sequence] : rows.catalog->sequences) {
    AddRelation(rows, oid, sequence.schema, sequence.name, sequence.owner, "S",
                MakeSequenceView("", oid).columns.size());
    rows.SetFields(
        {{"relacl", FormatAccessList(rows.context, sequence.access, sequence.owner, privilege::kAllOfSequence)}});
  }
}

void AddAttribute(RowList& rows, Oid relation, size_t number, std::string_view name, Type type) {
  rows.AddRow({{"attrelid", relation},
               {"attname", name},
               {"atttypid", type.id},
               {"attnum", number},
               {"attndims", IsArray(type.id)},
               {"atttypmod", type.modifier},
               {"attcollation", GetCollationOid(type.id)}});
  SetStorageFields(rows, "att", type.id);
}

void AddTableAttributes(RowList& rows, const Table& table) {
  for (const Column& column : table.columns) {
    AddAttribute(rows, table.oid, column.id, column.name, column.type);
    rows.SetFields({{"attnotnull", column.is_not_null},
                    {"atthasdef", HasDefault(column)},
                    {"attidentity", column.identity == Identity::kNone     ? ""
                                    : column.identity == Identity::kAlways ? "a"
                                                                           : "d"}});
  }
  // pg_dump requires consecutive numbers.
  for (uint32_t id = 1; id <= table.last_column_id; ++id) {
    if (std::ranges::binary_search(table.columns, id, {}, &Column::id)) continue;
    AddAttribute(rows, table.oid, id, fmt::format("........pg.dropped.{}........", id), {TypeId::kInt4});
    rows.SetFields({{"atttypid", 0}, {"attstattarget", 0}, {"attisdropped", true}});
  }
}

void AddIndexAttributes(RowList& rows, const Table& table, const Index& index) {
  size_t number = 0;
  for (const size_t column : index.columns) {
    const Type type = table.GetKeyType(index, number++);
    AddAttribute(rows, index.oid, number, column == Index::kExpression ? "expr" : table.columns[column].name, type);
  }
  for (const size_t column : index.included_columns)
    AddAttribute(rows, index.oid, ++number, table.columns[column].name, table.columns[column].type);
}

void ListAttributes(RowList& rows) {
  for (const Table& table : ListSystemViews()) AddTableAttributes(rows, table);
  for (const auto& [key, table] : rows.catalog->tables) {
    AddTableAttributes(rows, table);
    for (const Index* index : table.ListIndexes()) AddIndexAttributes(rows, table, *index);
  }
  for (const auto& [oid, sequence] : rows.catalog->sequences) {
    for (size_t number = 0; const Column& column : MakeSequenceView("", oid).columns) {
      AddAttribute(rows, oid, ++number, column.name, column.type);
      rows.SetFields({{"attnotnull", true}});
    }
  }
}

// A default has no stored OID, so those of one version of the catalog are numbered in order.
template <typename Visitor>
void VisitDefaults(const Catalog& catalog, Visitor visit) {
  for (Oid oid = kFirstUserOid; const auto& [key, table] : catalog.tables) {
    for (const Column& column : table.columns) {
      if (HasDefault(column)) visit(oid++, table, column);
    }
  }
}

void ListDefaults(RowList& rows) {
  VisitDefaults(*rows.catalog, [&rows](Oid oid, const Table& table, const Column& column) {
    rows.AddRow({{"oid", oid},
                 {"adrelid", table.oid},
                 {"adnum", column.id},
                 {"adbin", ExpressionReference{kDefault, column.id}.Encode()}});
  });
}

// An expression has the number 0.
std::vector<int64_t> ListColumnNumbers(const Table& table, std::span<const size_t> columns) {
  std::vector<int64_t> numbers;
  for (const size_t column : columns) numbers.push_back(column == Index::kExpression ? 0 : table.columns[column].id);
  return numbers;
}

void AddIndex(RowList& rows, const Table& table, const Index& index) {
  std::vector<int64_t> numbers = ListColumnNumbers(table, index.columns);
  std::ranges::copy(ListColumnNumbers(table, index.included_columns), std::back_inserter(numbers));
  std::vector<int64_t> collations;
  std::vector<int64_t> classes;
  std::vector<int64_t> flags;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const TypeId type = table.GetKeyType(index, position).id;
    const KeyOptions options = index.options.empty() ? KeyOptions() : index.options[position];
    collations.push_back(GetCollationOid(type));
    classes.push_back(GetOperatorClassOid(type, options.operator_class));
    flags.push_back((options.is_descending ? 1 : 0) | (options.are_nulls_first ? 2 : 0));
  }
  rows.AddRow(
      {{"indexrelid", index.oid},
       {"indrelid", table.oid},
       {"indnatts", numbers.size()},
       {"indnkeyatts", index.columns.size()},
       {"indisunique", index.is_unique},
       {"indnullsnotdistinct", index.are_nulls_equal},
       {"indisprimary", &index == &table.primary_key},
       {"indisvalid", index.state == IndexState::kReady},
       {"indkey", MakeIntegerArray(numbers)},
       {"indcollation", MakeIntegerArray(collations)},
       {"indclass", MakeIntegerArray(classes)},
       {"indoption", MakeIntegerArray(flags)},
       {"indexprs", MakeOptionalValue(!index.expressions.empty(), ExpressionReference{kIndexKeys, index.oid}.Encode())},
       {"indpred",
        MakeOptionalValue(index.predicate.has_value(), ExpressionReference{kIndexPredicate, index.oid}.Encode())}});
}

void ListIndexes(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const Index* index : table.ListIndexes()) AddIndex(rows, table, *index);
  }
}

void ListTableConstraints(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const ConstraintSummary& constraint : ListConstraints(table)) {
      rows.AddRow({{"oid", constraint.oid},
                   {"conname", constraint.name},
                   {"connamespace", GetSchemaOid(*rows.catalog, table.schema)},
                   {"contype", constraint.kind},
                   {"conrelid", table.oid},
                   {"conkey", MakeOptionalValue(!constraint.columns.empty(),
                                                MakeIntegerArray(ListColumnNumbers(table, constraint.columns)))}});
      if (constraint.index != nullptr) rows.SetFields({{"conindid", constraint.index->oid}});
      if (const ForeignKey* foreign_key = constraint.foreign_key) {
        const Table& referenced_table = *rows.catalog->FindTableByOid(foreign_key->referenced_table);
        rows.SetFields({{"condeferrable", foreign_key->is_deferrable},
                        {"condeferred", foreign_key->is_initially_deferred},
                        {"convalidated", foreign_key->is_validated},
                        {"conindid", foreign_key->referenced_index},
                        {"confrelid", referenced_table.oid},
                        {"confupdtype", std::string(1, static_cast<char>(foreign_key->on_update))},
                        {"confdeltype", std::string(1, static_cast<char>(foreign_key->on_delete))},
                        {"confmatchtype", foreign_key->is_match_full ? "f" : "s"},
                        {"confkey", MakeIntegerArray(ListColumnNumbers(
                                        referenced_table, ListReferencedColumns(referenced_table, *foreign_key)))}});
      }
      if (constraint.check != nullptr) {
        rows.SetFields({{"convalidated", constraint.check->is_validated},
                        {"connoinherit", false},
                        {"conbin", ExpressionReference{kCheck, constraint.oid}.Encode()}});
      }
    }
  }
}

struct ObjectAddress {
  Oid catalog;
  Oid oid;
  uint32_t column = 0;
};

void AddDependency(RowList& rows, ObjectAddress dependent, ObjectAddress referenced, const char* kind) {
  rows.AddRow({{"classid", dependent.catalog},
               {"objid", dependent.oid},
               {"objsubid", dependent.column},
               {"refclassid", referenced.catalog},
               {"refobjid", referenced.oid},
               {"refobjsubid", referenced.column},
               {"deptype", kind}});
}

void AddSchemaDependency(RowList& rows, ObjectAddress dependent, std::string_view schema) {
  AddDependency(rows, dependent, {kPgNamespaceOid, GetSchemaOid(*rows.catalog, schema)}, "n");
}

void AddExpressionDependencies(RowList& rows, ObjectAddress dependent, const Expression& expression) {
  VisitNodes(expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kConstant || IsNull(node.value)) return;
    if (IsUserType(node.type.id)) AddDependency(rows, dependent, {kPgTypeOid, static_cast<Oid>(node.type.id)}, "n");
    if (node.type.id == TypeId::kRegclass)
      AddDependency(rows, dependent, {kPgClassOid, static_cast<Oid>(std::get<int64_t>(node.value))}, "n");
  });
}

// PostgreSQL stores a view's query as a rule.
Oid GetRuleOid(const Table& view) { return view.oid + 1; }

void AddViewDependencies(RowList& rows, const Table& view) {
  const ObjectAddress rule{kPgRewriteOid, GetRuleOid(view)};
  AddDependency(rows, rule, {kPgClassOid, view.oid}, "i");
  std::set<std::tuple<Oid, Oid, uint32_t>> objects;
  for (const Oid oid : view.view->ListNamedObjects())
    objects.emplace(rows.catalog->enum_types.contains(oid) ? kPgTypeOid : kPgClassOid, oid, 0);
  for (const ViewReference& reference : view.view->references) {
    const Table* const table =
        reference.kind == ViewReference::Kind::kRelation ? rows.catalog->FindTableByOid(reference.oid) : nullptr;
    if (table == nullptr) continue;
    if (std::ranges::none_of(reference.columns, &ViewColumn::is_used)) objects.emplace(kPgClassOid, table->oid, 0);
    for (const ViewColumn& column : reference.columns) {
      if (column.is_used) objects.emplace(kPgClassOid, table->oid, column.id);
    }
    if (reference.uses_primary_key) objects.emplace(kPgConstraintOid, table->primary_key.oid, 0);
  }
  for (const auto& [catalog, oid, column] : objects) AddDependency(rows, rule, {catalog, oid, column}, "n");
}

void AddTableDependencies(RowList& rows, const Table& table) {
  if (table.IsView()) AddViewDependencies(rows, table);
  AddSchemaDependency(rows, {kPgClassOid, table.oid}, table.schema);
  for (const Column& column : table.columns) {
    const ObjectAddress address{kPgClassOid, table.oid, column.id};
    if (IsUserType(column.type.id)) AddDependency(rows, address, {kPgTypeOid, static_cast<Oid>(column.type.id)}, "n");
    for (const Oid sequence : column.owned_sequences) {
      const bool is_identity = column.identity != Identity::kNone && sequence == column.owned_sequences.front();
      AddDependency(rows, {kPgClassOid, sequence}, address, is_identity ? "i" : "a");
    }
  }
  for (const ConstraintSummary& constraint : ListConstraints(table)) {
    const ObjectAddress address{kPgConstraintOid, constraint.oid};
    for (const size_t column : constraint.columns)
      AddDependency(rows, address, {kPgClassOid, table.oid, table.columns[column].id}, "a");
    if (constraint.check != nullptr) AddExpressionDependencies(rows, address, constraint.check->condition);
    if (const ForeignKey* key = constraint.foreign_key) {
      AddDependency(rows, address, {kPgClassOid, key->referenced_index}, "n");
      for (const uint32_t id : key->referenced_column_ids)
        AddDependency(rows, address, {kPgClassOid, key->referenced_table, id}, "n");
    }
  }
  for (const Index* index : table.ListIndexes()) {
    if (index->is_constraint) {
      AddDependency(rows, {kPgClassOid, index->oid}, {kPgConstraintOid, index->oid}, "i");
      continue;
    }
    for (const int64_t number : ListColumnNumbers(table, index->columns)) {
      AddDependency(rows, {kPgClassOid, index->oid}, {kPgClassOid, table.oid, static_cast<uint32_t>(number)}, "a");
    }
  }
}

void ListDependencies(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) AddTableDependencies(rows, table);
  VisitDefaults(*rows.catalog, [&rows](Oid oid, const Table& table, const Column& column) {
    AddDependency(rows, {kPgAttrdefOid, oid}, {kPgClassOid, table.oid, column.id}, "a");
    AddExpressionDependencies(rows, {kPgAttrdefOid, oid}, *column.default_value);
  });
  for (const auto& [oid, sequence] : rows.catalog->sequences)
    AddSchemaDependency(rows, {kPgClassOid, oid}, sequence.schema);
  for (const auto& [oid, type] : rows.catalog->enum_types) {
    AddSchemaDependency(rows, {kPgTypeOid, oid}, type.schema);
    AddDependency(rows, {kPgTypeOid, static_cast<Oid>(GetArrayType(TypeId{oid}))}, {kPgTypeOid, oid}, "i");
  }
}

void ListDescriptions(RowList& rows) {
  VisitComments(*rows.catalog, [&rows](Oid catalog, Oid oid, uint32_t column, std::string_view comment) {
    rows.AddRow({{"objoid", oid}, {"classoid", catalog}, {"objsubid", column}, {"description", comment}});
  });
}

void ListSequenceParameters(RowList& rows) {
  for (const auto& [oid, sequence] : rows.catalog->sequences) {
    rows.AddRow({{"seqrelid", oid},
                 {"seqtypid", sequence.type},
                 {"seqstart", sequence.start},
                 {"seqincrement", sequence.increment},
                 {"seqmax", sequence.max_value},
                 {"seqmin", sequence.min_value},
                 {"seqcache", sequence.cache_size},
                 {"seqcycle", sequence.cycles}});
  }
}

void ListSequences(RowList& rows) {
  for (const auto& [oid, sequence] : rows.catalog->sequences) {
    // It may have been dropped since the listed version.
    rows.context.catalog.LockObject(oid, engine::TreeLockMode::kShared);
    const Sequence* const current = rows.context.catalog.FindSequence(oid);
    const bool is_readable =
        current != nullptr && rows.context.authorizer.HasPrivilege(*current, privilege::kUsage | privilege::kSelect);
    const engine::CounterState state = is_readable ? ReadSequenceState(rows.context, oid) : engine::CounterState();
    rows.AddRow({{"schemaname", sequence.schema},
                 {"sequencename", sequence.name},
                 {"sequenceowner", GetRoleName(rows.context, sequence.owner)},
                 {"data_type", sequence.type},
                 {"start_value", sequence.start},
                 {"min_value", sequence.min_value},
                 {"max_value", sequence.max_value},
                 {"increment_by", sequence.increment},
                 {"cycle", sequence.cycles},
                 {"cache_size", sequence.cache_size},
                 {"last_value", MakeOptionalValue(state.is_used, state.value)}});
  }
}

void ListTables(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    if (table.IsView()) continue;
    rows.AddRow({{"schemaname", table.schema},
                 {"tablename", table.name},
                 {"tableowner", GetRoleName(rows.context, table.owner)},
                 {"hasindexes", !table.ListIndexes().empty()}});
  }
}

void ListViews(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    if (!table.IsView()) continue;
    rows.AddRow({{"schemaname", table.schema},
                 {"viewname", table.name},
                 {"viewowner", GetRoleName(rows.context, table.owner)},
                 {"definition", FormatViewDefinition(*rows.catalog, table, rows.context.GetValueContext())}});
  }
}

void ListRules(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    if (table.IsView()) rows.AddRow({{"oid", GetRuleOid(table)}, {"ev_class", table.oid}});
  }
}

// There are no statistics, so the counters are NULL.
void ListIndexStatistics(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const Index* index : table.ListIndexes()) {
      rows.AddRow({{"relid", table.oid},
                   {"indexrelid", index->oid},
                   {"schemaname", table.schema},
                   {"relname", table.name},
                   {"indexrelname", index->name}});
    }
  }
}

void ListIndexDefinitions(RowList& rows) {
  for (const auto& [key, table] : rows.catalog->tables) {
    for (const Index* index : table.ListIndexes()) {
      rows.AddRow({{"schemaname", table.schema},
                   {"tablename", table.name},
                   {"indexname", index->name},
                   {"indexdef", FormatIndexDefinition(table, *index, FormatQualifiedName(table.schema, table.name),
                                                      {rows.context.GetValueContext()})}});
    }
  }
}

constexpr auto kTables = std::to_array<SystemTableDefinition>({
    {kPgClassOid, "pg_class",
     "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid, relam oid, relfilenode oid, "
     "reltablespace oid, relpages int4, reltuples float4=-1, relallvisible int4, reltoastrelid oid, relhasindex bool, "
     "relisshared bool, relpersistence char=p, relkind char, relnatts int2, relchecks int2, relhasrules bool, "
     "relhastriggers bool, relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool, relispopulated bool=t, "
     "relreplident char=n, relispartition bool, relrewrite oid, relfrozenxid oid, relminmxid oid, relacl _text, "
     "reloptions _text, relpartbound text",
     ListClasses},
    {1249, "pg_attribute",
     "attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2, attnum int2, attndims int4, "
     "attcacheoff int4=-1, atttypmod int4, attbyval bool, attalign char, attstorage char, attcompression char, "
     "attnotnull bool, atthasdef bool, atthasmissing bool, attidentity char, attgenerated char, attisdropped bool, "
     "attislocal bool=t, attinhcount int4, attcollation oid, attacl _text, attoptions _text, attfdwoptions _text, "
     "attmissingval _text",
     ListAttributes},
    {kPgAttrdefOid, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin text", ListDefaults},
    {2610, "pg_index",
     "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool, "
     "indisprimary bool, indisexclusion bool, indimmediate bool=t, indisclustered bool, indisvalid bool, indcheckxmin "
     "bool, indisready bool=t, indislive bool=t, indisreplident bool, indkey int2vector, indcollation oidvector, "
     "indclass oidvector, indoption int2vector, indexprs text, indpred text",
     ListIndexes},
    {kPgConstraintOid, "pg_constraint",
     "oid oid, conname name, connamespace oid, contype char, condeferrable bool, condeferred bool, convalidated "
     "bool=t, conrelid oid, contypid oid, conindid oid, conparentid oid, confrelid oid, confupdtype char= , "
     "confdeltype char= , confmatchtype char= , conislocal bool=t, coninhcount int4, connoinherit bool=t, conkey "
     "_int2, confkey _int2, conpfeqop _oid, conppeqop _oid, conffeqop _oid, confdelsetcols _int2, conexclop _oid, "
     "conbin text",
     ListTableConstraints},
    {2608, "pg_depend",
     "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype char",
     ListDependencies},
    {2609, "pg_description", "objoid oid, classoid oid, objsubid int4, description text", ListDescriptions},
    {2224, "pg_sequence",
     "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle "
     "bool",
     ListSequenceParameters},
    {12048, "pg_sequences",
     "schemaname name, sequencename name, sequenceowner name, data_type regtype, start_value int8, min_value int8, "
     "max_value int8, increment_by int8, cycle bool, cache_size int8, last_value int8",
     ListSequences},
    {12033, "pg_tables",
     "schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool, hasrules bool=f, hastriggers "
     "bool=f, rowsecurity bool=f",
     ListTables},
    {12028, "pg_views", "schemaname name, viewname name, viewowner name, definition text", ListViews},
    {kPgRewriteOid, "pg_rewrite",
     "oid oid, rulename name=_RETURN, ev_class oid, ev_type char=1, ev_enabled char=O, is_instead bool=t, ev_qual "
     "text, "
     "ev_action text",
     ListRules},
    {12196, "pg_stat_user_indexes",
     "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name, idx_scan int8, idx_tup_read int8, "
     "idx_tup_fetch int8",
     ListIndexStatistics},
    {12043, "pg_indexes", "schemaname name, tablename name, indexname name, tablespace name, indexdef text",
     ListIndexDefinitions},
});

}  // namespace

std::span<const SystemTableDefinition> ListRelationTables() { return kTables; }

void VisitTableComments(const Table& table, CommentVisitor visit) {
  const auto visit_comment = [visit](Oid catalog, Oid oid, uint32_t column, std::string_view comment) {
    if (!comment.empty()) visit(catalog, oid, column, comment);
  };
  visit_comment(kPgClassOid, table.oid, 0, table.comment);
  for (const Column& column : table.columns) visit_comment(kPgClassOid, table.oid, column.id, column.comment);
  for (const Index* index : table.ListIndexes()) visit_comment(kPgClassOid, index->oid, 0, index->comment);
  for (const ConstraintSummary& constraint : ListConstraints(table))
    visit_comment(kPgConstraintOid, constraint.oid, 0, constraint.comment);
}

void VisitComments(const Catalog& catalog, CommentVisitor visit) {
  const auto visit_comment = [visit](Oid catalog_oid, Oid oid, std::string_view comment) {
    if (!comment.empty()) visit(catalog_oid, oid, 0, comment);
  };
  for (const auto& [key, table] : catalog.tables) VisitTableComments(table, visit);
  for (const auto& [oid, sequence] : catalog.sequences) visit_comment(kPgClassOid, oid, sequence.comment);
  for (const auto& [oid, type] : catalog.enum_types) visit_comment(kPgTypeOid, oid, type.comment);
  for (const auto& [name, schema] : catalog.schemas) {
    // pg_dump would otherwise remove this comment from the database that it restores to.
    const bool has_initial_comment = schema.oid == kUserSchemaOid && schema.comment.empty();
    visit_comment(kPgNamespaceOid, schema.oid,
                  has_initial_comment ? std::string_view("standard public schema") : schema.comment);
  }
}

}  // namespace hexad::sql
