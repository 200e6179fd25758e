#include <algorithm>
#include <array>

#include "sql/access/index_matching.h"
#include "sql/access/provisional_locks.h"
#include "sql/access/table_writer.h"
#include "sql/functions/registry.h"
#include "sql/statements/planner.h"
#include "sql/statements/write_plan.h"

namespace hexad::sql {
namespace {

struct ValuesList {
  std::vector<size_t> columns;
  size_t row_count = 0;
  // Row after row, one value for each of `columns`.
  std::vector<Expression> values;
  // If it is set, the one row is evaluated for each row of a query.
  std::shared_ptr<InsertSource> source;
};

struct ConflictClause {
  // Null if the statement has no such clause.
  const ast::OnConflict* syntax = nullptr;
  // The target's columns and expressions, and its WHERE clause.
  std::vector<Expression> target_keys;
  std::optional<Expression> target_predicate;
  // Empty for DO NOTHING. These and `condition` see the existing row, followed by the excluded one.
  std::vector<Assignment> assignments;
  std::optional<Expression> condition;
};

// Returns the unique indexes whose conflicts an ON CONFLICT clause handles.
std::vector<const Index*> FindArbiters(const Table& table, ConflictClause& conflict, ExecutionContext& context) {
  const PgQuery__InferClause* target = conflict.syntax->infer;
  std::vector<const Index*> indexes = table.ListIndexes();
  std::erase_if(indexes, [](const Index* index) { return !index->is_unique || index->state != IndexState::kReady; });
  if (target == nullptr) return indexes;

  if (IsPresent(target->conname)) {
    std::erase_if(indexes, [&](const Index* index) { return !index->is_constraint || index->name != target->conname; });
    if (!indexes.empty()) return indexes;
    if (std::ranges::count(table.checks, std::string_view(target->conname), &Check::name) > 0) {
      throw Error(sql_state::kWrongObjectType, R"(conflict target "{}" is a check constraint)", target->conname);
    }
    throw Error(sql_state::kUndefinedObject, R"(unique constraint "{}" for table "{}" does not exist)", target->conname,
                table.name);
  }
  FoldConstants(conflict.target_predicate, context);
  std::erase_if(indexes, [&](const Index* index) {
    return !HasSameKeys(table, *index, conflict.target_keys) ||
           !ImpliesPredicate(conflict.target_predicate, table, *index, context);
  });
  if (!indexes.empty()) return indexes;
  throw Error(sql_state::kInvalidColumnReference,
              "there is no unique or exclusion constraint matching the ON CONFLICT specification");
}

// Whether the value follows from the new row, the parameters, the catalog, sequences, the clock and random numbers.
bool ReadsNoStoredRow(const Expression& expression) {
  using enum ExpressionKind;
  constexpr std::array<std::string_view, 4> kGenerators = {"nextval", "gen_random_uuid", "random", "clock_timestamp"};
  if (expression.kind == kSubquery || expression.kind == kOuterColumn) return false;
  if (expression.kind == kFunction) {
    const Function& function = GetFunction(expression.detail);
    if (function.volatility == Volatility::kVolatile && std::ranges::count(kGenerators, function.name) == 0) {
      return false;
    }
  }
  return std::ranges::all_of(expression.operands, ReadsNoStoredRow);
}

class InsertPlan final : public WritePlan {
 public:
  InsertPlan(ExecutionContext& context, const Table& target, ValuesList values, ConflictClause conflict,
             OutputList returning)
      : WritePlan("INSERT 0", context, target, std::move(returning)),
        values_(std::move(values)),
        defaults_(GetOmittedDefaults(target, values_.columns, context)),
        updates_on_conflict_(!conflict.assignments.empty()),
        update_condition_(std::move(conflict.condition)),
        writer_(target, context, std::move(conflict.assignments)),
        codec_(updates_on_conflict_ ? RowCodec(target) : RowCodec()),
        existing_and_new_row_(target.columns.size() * (updates_on_conflict_ ? 2 : 1)),
        new_row_(std::span(existing_and_new_row_).last(target.columns.size())) {
    for (Expression& value : values_.values) FoldConstants(value, context);
    FoldConstants(update_condition_, context);
    if (conflict.syntax != nullptr) arbiters_ = FindArbiters(target, conflict, context);
    can_defer_locks = values_.row_count == 1 && conflict.syntax == nullptr && !returns_rows &&
                      writer_.CanDeferLocks() && std::ranges::all_of(values_.values, IsRepeatable) &&
                      std::ranges::all_of(defaults_, IsRepeatable, &Assignment::value);
    is_shareable = values_.source == nullptr;
    has_bare_rows = returns_rows && conflict.syntax == nullptr && values_.source == nullptr &&
                    std::ranges::all_of(values_.values, ReadsNoStoredRow) &&
                    std::ranges::all_of(defaults_, ReadsNoStoredRow, &Assignment::value) &&
                    std::ranges::all_of(GetReturningList(), ReadsNoStoredRow);
    if (values_.row_count == 1 && conflict.syntax == nullptr && target.HasPrimaryKey() &&
        std::ranges::all_of(target.indexes, &Index::is_unique)) {
      independent_key_count = 1 + target.indexes.size();
    }
  }

  void SetSession(const SessionState& session) override {
    SetContext(session.context);
    writer_.SetContext(session.context);
  }

  [[nodiscard]] const Expression* FindKeyExpression(const Index& index, size_t position) const override {
    const auto column = std::ranges::find(values_.columns, index.columns[position]);
    return column == values_.columns.end() || index.predicate ? nullptr
                                                              : &values_.values[column - values_.columns.begin()];
  }

  void RequestReads() override { RequestRowReads(0); }
  [[nodiscard]] size_t GetBufferBytes() const override {
    return writer_.GetBufferBytes() + GetAllocatedStringBytes(existing_and_new_row_) + existing_value_.capacity() +
           GetReturnedRowBytes();
  }

 private:
  [[nodiscard]] size_t GetBatchRowCount() const { return GetMaxRequestedRowCount(GetContext(), table->indexes.size()); }

  // Returns the end of the rows, from `row_index` on, that need no further call.
  size_t LoadRowPages(size_t row_index) {
    ExecutionContext& context = GetContext();
    if (values_.row_count == 1 && table->indexes.empty()) return 1;
    if (row_index == 0 && context.has_loaded_first_pages) return GetBatchRowCount();
    if (!context.speculative_reader.ExpectsCacheMisses()) return row_index + 1;
    LoadRequestedPages(context, [&] { RequestRowReads(row_index); });
    return row_index + GetBatchRowCount();
  }

  void RequestRowReads(size_t first_row_index) {
    ExecutionContext& context = GetContext();
    certainties_.resize(new_row_.size());
    const auto predict_column = [&](size_t column, const Expression& expression) {
      certainties_[column] = PredictValue(expression, {}, context, new_row_[column]);
    };
    const size_t end_index = std::min(values_.row_count, first_row_index + GetBatchRowCount());
    auto value = values_.values.begin() + static_cast<ptrdiff_t>(first_row_index * values_.columns.size());
    for (size_t index = first_row_index; index < end_index && context.speculative_reader.HasCapacity(); ++index) {
      for (const size_t column : values_.columns) predict_column(column, *value++);
      for (const auto& [column, expression] : defaults_) predict_column(column, expression);
      writer_.RequestInsertionReads(new_row_, certainties_);
      for (const Index* arbiter : arbiters_) RequestConflictReads(*arbiter);
    }
  }

  void RequestConflictReads(const Index& index) {
    using enum engine::SpeculativeReader::Use;
    engine::SpeculativeReader& reader = GetContext().speculative_reader;
    const engine::TreeId row_tree = table->primary_key.tree;
    if (GetKeyCertainty(index, certainties_) != Certainty::kExact) return;
    if (!writer_.GetEncoder(index).EncodeKey(new_row_, arbiter_key_)) return;
    existing_key_ = arbiter_key_;
    if (index.tree != row_tree && !reader.PeekValue(index.tree, arbiter_key_, kLock, existing_key_)) return;
    if (!writer_.CanChangeOtherKeys()) return reader.RequestKey(row_tree, existing_key_, kLock);
    if (!reader.PeekValue(row_tree, existing_key_, kLock, existing_value_)) return;
    codec_.DecodeRow(existing_key_, existing_value_, existing_and_new_row_);
    writer_.RequestUpdateReads(existing_key_, existing_and_new_row_);
  }

  void WriteRows() override {
    ExecutionContext& context = GetContext();
    auto value = values_.values.begin();
    size_t loaded_row_count = 0;
    InsertSource* const source = values_.source.get();
    for (size_t row_index = 0; source != nullptr ? source->read_row() : row_index < values_.row_count; ++row_index) {
      if (source != nullptr) {
        value = values_.values.begin();
      } else if (row_index == loaded_row_count) {
        loaded_row_count = LoadRowPages(row_index);
      }
      for (const size_t column : values_.columns)
        AssignValue(EvaluateExpression(*value++, {}, context), new_row_[column]);
      for (const auto& [column, expression] : defaults_) new_row_[column] = EvaluateExpression(expression, {}, context);
      writer_.ValidateRow(new_row_);

      if (arbiters_.empty()) writer_.InsertRow(new_row_);
      if (arbiters_.empty() || InsertUnlessConflicting()) {
        OnRowWritten(new_row_);
      } else if (updates_on_conflict_ && context.transaction.HasHiddenWrite(table->primary_key.tree, existing_key_)) {
        throw Error(sql_state::kCardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time");
      } else if (updates_on_conflict_) {
        UpdateExistingRow();
      }
    }
  }

  // On a conflict, DO UPDATE keeps the existing row locked, and DO NOTHING does not.
  bool InsertUnlessConflicting() {
    engine::Transaction& transaction = GetContext().transaction;
    const ProvisionalLockScope provisional_locks(transaction);
    const size_t savepoint = transaction.CreateSavepoint();
    const auto has_conflict = [&](const Index* index) {
      if (LockConflictingRow(*index)) return true;
      // Every insertion locks its keys in the order of the indexes. A lock that is kept out of that order could
      // deadlock.
      if (arbiters_.size() > 1 || index != &table->primary_key) transaction.RollbackToSavepoint(savepoint);
      return false;
    };
    // A concurrent insertion may come between the check and this one, so a duplicate is checked again before it fails.
    const Index* violated_index = nullptr;
    while (std::ranges::none_of(arbiters_, has_conflict)) {
      if (violated_index != nullptr && std::ranges::find(arbiters_, violated_index) == arbiters_.end()) {
        throw MakeUniqueViolation(*table, *violated_index, new_row_, GetContext());
      }
      violated_index = writer_.TryInsertRow(new_row_);
      if (violated_index == nullptr) {
        transaction.ReleaseSavepoint(savepoint);
        return true;
      }
      transaction.RollbackToSavepoint(savepoint);
    }
    if (!updates_on_conflict_) transaction.RollbackToSavepoint(savepoint);
    transaction.ReleaseSavepoint(savepoint);
    return false;
  }

  // Locks the new row's key in `index`. On a conflict, also locks the existing row and reads
  // it into `existing_key_` and `existing_value_`. Under REPEATABLE READ, the snapshot must show that version.
  bool LockConflictingRow(const Index& index) {
    engine::Transaction& transaction = GetContext().transaction;
    const engine::TreeId row_tree = table->primary_key.tree;
    if (!writer_.GetEncoder(index).EncodeKey(new_row_, arbiter_key_)) return false;
    if (index.tree == row_tree) {
      existing_key_ = arbiter_key_;
      return transaction.LockAndGet(row_tree, existing_key_, existing_value_);
    }
    if (!LockEntryAndItsRow(index)) return false;
    if (transaction.LockAndGet(row_tree, existing_key_, existing_value_)) return true;
    throw Error(sql_state::kDataCorrupted, R"(index "{}" has an entry for a row that is not in table "{}")", index.name,
                table->name);
  }

  // Locks `arbiter_key_` in a secondary index. If it is present, also locks its row, whose key is then `existing_key_`.
  bool LockEntryAndItsRow(const Index& index) {
    engine::Transaction& transaction = GetContext().transaction;
    const size_t savepoint = transaction.CreateSavepoint();
    bool is_present = false;
    while (!is_present && transaction.LockAndGetLatest(index.tree, arbiter_key_, existing_key_)) {
      // UPDATE and DELETE lock a row before its index entries. The same order here avoids deadlocks with them.
      transaction.RollbackToSavepoint(savepoint);
      transaction.LockAndGetLatest(table->primary_key.tree, existing_key_, existing_value_);
      is_present =
          transaction.LockAndGetLatest(index.tree, arbiter_key_, entry_value_) && entry_value_ == existing_key_;
      if (!is_present) transaction.RollbackToSavepoint(savepoint);
    }
    transaction.ReleaseSavepoint(savepoint);
    return is_present;
  }

  void UpdateExistingRow() {
    codec_.DecodeRow(existing_key_, existing_value_, existing_and_new_row_);
    if (!IsSatisfied(update_condition_, existing_and_new_row_, GetContext())) return;
    writer_.UpdateRow(existing_key_, existing_and_new_row_);
    OnRowWritten(existing_and_new_row_);
  }

  ValuesList values_;
  std::vector<Assignment> defaults_;
  std::vector<const Index*> arbiters_;
  bool updates_on_conflict_;
  std::optional<Expression> update_condition_;
  TableWriter writer_;
  RowCodec codec_;

  // Without DO UPDATE, only the new row.
  Row existing_and_new_row_;
  std::span<Value> new_row_;
  std::vector<Certainty> certainties_;
  std::string arbiter_key_;
  std::string existing_key_;
  std::string existing_value_;
  std::string entry_value_;
};

// `value` was given for `column`.
Expression ApplyOverriding(Expression value, Binder& binder, const Column& column, PgQuery__OverridingKind overriding) {
  if (column.identity == Identity::kNone) return value;
  if (overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE)
    return binder.CopyExpression(GetDefaultValue(column));
  if (column.identity == Identity::kAlways && overriding != PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE) {
    throw Error(sql_state::kGeneratedAlways,
                R"(cannot insert a non-DEFAULT value into column "{}", which is GENERATED ALWAYS)", column.name);
  }
  return value;
}

Expression BindInsertedValue(Binder& binder, const ast::Node& node, const Column& column,
                             PgQuery__OverridingKind overriding) {
  Expression value = binder.BindColumnValue(node, column);
  if (node.node_case == HEXAD_AST_KIND(SET_TO_DEFAULT)) return value;
  return ApplyOverriding(std::move(value), binder, column, overriding);
}

ValuesList BindValues(Binder& binder, const ast::Insert& insert, const Table& table,
                      std::shared_ptr<InsertSource> query) {
  if (insert.select_stmt == nullptr) return {.row_count = 1};
  std::vector<std::string_view> names;
  for (const ast::Node* node : HEXAD_AST_LIST(insert, cols)) {
    RejectFeatureIf(node->res_target->n_indirection > 0, "assignment to a field or an array element");
    names.emplace_back(node->res_target->name);
  }
  const ast::Select& source = *insert.select_stmt->select_stmt;
  ValuesList list{.columns = ResolveColumnList(table, names),
                  .row_count = query != nullptr ? 1 : source.n_values_lists};
  const size_t value_count = query != nullptr ? query->values.size() : source.values_lists[0]->list->n_items;
  if (value_count > list.columns.size()) {
    throw Error(sql_state::kSyntaxError, "INSERT has more expressions than target columns");
  }
  if (value_count < names.size()) {
    throw Error(sql_state::kSyntaxError, "INSERT has more target columns than expressions");
  }
  list.columns.resize(value_count);
  if (query != nullptr) {
    for (size_t index = 0; index < value_count; ++index) {
      const Column& column = table.columns[list.columns[index]];
      list.values.push_back(
          ApplyOverriding(binder.CoerceToColumn(query->values[index], column), binder, column, insert.override));
    }
    list.source = std::move(query);
    return list;
  }
  for (const ast::Node* row : HEXAD_AST_LIST(source, values_lists)) {
    if (row->list->n_items != value_count) {
      throw Error(sql_state::kSyntaxError, "VALUES lists must all be the same length");
    }
    for (size_t index = 0; index < value_count; ++index) {
      list.values.push_back(
          BindInsertedValue(binder, *row->list->items[index], table.columns[list.columns[index]], insert.override));
    }
  }
  return list;
}

void BindConflictTarget(Binder& binder, const PgQuery__InferClause& target, const Table& table,
                        ConflictClause& conflict) {
  for (const ast::Node* node : HEXAD_AST_LIST(target, index_elems)) {
    const ast::IndexElement& element = *node->index_elem;
    RejectFeatureIf(element.n_collation > 0 || element.n_opclass > 0,
                    "COLLATE or an operator class in a conflict target");
    if (element.ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
        element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT) {
      throw Error(sql_state::kInvalidColumnReference, "a conflict target cannot have ASC, DESC or NULLS");
    }
    if (element.expr != nullptr) {
      conflict.target_keys.push_back(binder.BindExpression(*element.expr));
    } else {
      const size_t column = table.GetColumnIndex(element.name);
      conflict.target_keys.push_back(MakeExpression(ExpressionKind::kColumn, table.columns[column].type, column));
    }
  }
  binder.RequirePrivileges(table, privilege::kSelect);
  conflict.target_predicate = binder.BindCondition(target.where_clause, "WHERE");
}

ConflictClause BindConflictClause(Binder& binder, const ast::OnConflict* clause, const Table& table) {
  if (clause == nullptr) return {};
  ConflictClause conflict{.syntax = clause};
  if (clause->infer != nullptr) BindConflictTarget(binder, *clause->infer, table, conflict);
  if (clause->action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE) {
    if (clause->infer == nullptr) {
      throw Error(sql_state::kSyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    binder.RequirePrivileges(table, privilege::kUpdate);
    binder.AddToScope(table, "excluded");
    conflict.assignments = binder.BindAssignments(HEXAD_AST_LIST(*clause, target_list), table);
    conflict.condition = binder.BindCondition(clause->where_clause, "WHERE");
    binder.RemoveLastFromScope();
  }
  return conflict;
}

}  // namespace

bool HasQuery(const ast::Insert& insert) {
  if (insert.select_stmt == nullptr) return false;
  const ast::Select& source = *insert.select_stmt->select_stmt;
  return source.n_values_lists == 0 || source.n_sort_clause > 0 || source.limit_count != nullptr ||
         source.limit_offset != nullptr || source.n_locking_clause > 0 || source.with_clause != nullptr;
}

std::unique_ptr<Plan> PlanInsert(Binder& binder, const ast::Insert& insert) {
  return PlanInsert(binder, insert, binder.ResolveTable(*insert.relation), nullptr);
}

std::unique_ptr<Plan> PlanInsert(Binder& binder, const ast::Insert& insert, const Table& table,
                                 std::shared_ptr<InsertSource> source) {
  ValuesList values = BindValues(binder, insert, table, std::move(source));
  binder.TakeColumnPrivileges();
  binder.AddToScope(table, *insert.relation);
  ConflictClause conflict = BindConflictClause(binder, insert.on_conflict_clause, table);
  OutputList returning = binder.BindOutputs(HEXAD_AST_LIST(insert, returning_list));
  binder.RequirePrivileges(table, privilege::kInsert | binder.TakeColumnPrivileges());
  return std::make_unique<InsertPlan>(binder.GetContext(), table, std::move(values), std::move(conflict),
                                      std::move(returning));
}

}  // namespace hexad::sql
