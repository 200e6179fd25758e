// The part of QueryBinder for writes that use other tables, and for writes in WITH.
#include <algorithm>

#include "sql/binder/query_binder.h"

namespace hexad::sql {

using enum ExpressionKind;

std::unique_ptr<Query> QueryBinder::BindWrite(const ast::Node& node) {
  statement_.writes_rows = true;
  switch (node.node_case) {
    case HEXAD_AST_KIND(INSERT_STMT):
      return BindInsert(*node.insert_stmt);
    case HEXAD_AST_KIND(UPDATE_STMT):
      return BindRowChange(*node.update_stmt, HEXAD_AST_LIST(*node.update_stmt, from_clause));
    case HEXAD_AST_KIND(DELETE_STMT):
      return BindRowChange(*node.delete_stmt, HEXAD_AST_LIST(*node.delete_stmt, using_clause));
    default:
      RejectNode(node);
  }
}

std::unique_ptr<Query> QueryBinder::BindInsert(const ast::Insert& insert) {
  Level level(*this, nullptr);
  Query& query = level.GetQuery();
  RecordSideEffect();
  BindWith(insert.with_clause, query);
  Write& write = query.write.emplace();
  write.table = &ResolveRelation(*insert.relation, /*is_written=*/true);
  if (HasQuery(insert)) {
    std::unique_ptr<Query> rows = BindSelect(*insert.select_stmt->select_stmt, nullptr, /*converts_outputs=*/true);
    write.source = std::make_shared<InsertSource>();
    // A literal or a parameter takes its column's type, so the INSERT evaluates it itself.
    for (size_t index = 0; index < rows->columns.size(); ++index) {
      Expression& output = rows->outputs[index];
      const bool is_unknown = output.type.id == TypeId::kUnknown;
      write.source->values.push_back(is_unknown ? std::exchange(output, MakeConstant(TypeId::kText, {}))
                                                : MakeExpression(kOuterColumn, output.type));
      rows->columns[index].type = output.type;
    }
    const Source& source = query.sources.emplace_back(MakeQuerySource(std::move(rows)));
    write.input = source.slots;
    for (size_t index = 0; index < source.slots.count; ++index) {
      if (write.source->values[index].kind == kOuterColumn) write.source->values[index].detail = source.slots[index];
    }
  }
  write.insertion = PlanInsert(binder_, insert, *write.table, write.source);
  query.columns = write.insertion->result_columns;
  write.result = AllocateSlots(query.columns);
  for (size_t index = 0; index < query.columns.size(); ++index) {
    query.outputs.push_back(MakeExpression(kColumn, query.columns[index].type, write.result[index]));
  }
  return level.TakeQuery();
}

template <typename Statement>
std::unique_ptr<Query> QueryBinder::BindRowChange(const Statement& statement, ast::List other_sources) {
  constexpr bool kIsUpdate = std::is_same_v<Statement, ast::Update>;
  Level level(*this, nullptr);
  Query& query = level.GetQuery();
  BindWith(statement.with_clause, query);
  binder_.TakeColumnPrivileges();
  const ast::Relation& relation = *statement.relation;
  const Table& table = ResolveRelation(relation, /*is_written=*/true);
  const std::string_view name = relation.alias != nullptr ? relation.alias->aliasname : relation.relname;
  Source target{
      .slots = {binder_.AllocateSlots(table), table.columns.size()}, .name = std::string(name), .table = &table};
  AddRowLock(target, PG_QUERY__LOCK_WAIT_POLICY__LockWaitBlock, query);
  Write& write = query.write.emplace(Write{.kind = kIsUpdate ? Write::Kind::kUpdate : Write::Kind::kDelete,
                                           .table = &table,
                                           .input = target.slots,
                                           .key_slot = target.lock->key_slot});
  query.sources.push_back(std::move(target));
  // FROM cannot refer to the target, which nevertheless comes first in RETURNING *.
  BindFrom(other_sources, query);
  AddEntry({.table = &table,
            .name = name,
            .first_slot = write.input.first,
            .source = &table,
            .has_alias = relation.alias != nullptr});
  std::vector<ScopeEntry>& entries = GetScope().entries;
  std::rotate(entries.begin(), entries.end() - 1, entries.end());
  query.filter = binder_.BindCondition(statement.where_clause, "WHERE");

  write.result = kIsUpdate ? SlotRange{binder_.AllocateSlots(table), table.columns.size()} : write.input;
  entries.front().first_slot = write.result.first;
  OutputList returning = binder_.BindOutputs(HEXAD_AST_LIST(statement, returning_list));
  query.outputs = std::move(returning.expressions);
  query.columns = std::move(returning.columns);
  entries.front().first_slot = write.input.first;
  if constexpr (kIsUpdate) write.assignments = binder_.BindAssignments(HEXAD_AST_LIST(statement, target_list), table);
  binder_.RequirePrivileges(table,
                            (kIsUpdate ? privilege::kUpdate : privilege::kDelete) | binder_.TakeColumnPrivileges());
  ConvertMembershipTestsToJoins(query);
  return level.TakeQuery();
}

}  // namespace hexad::sql
