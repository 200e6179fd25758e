#include "sql/ddl/table_builds.h"

#include "runtime/fiber.h"
#include "sql/access/table_writer.h"
#include "sql/ddl/schema_change.h"

namespace hexad::sql {
namespace {

// The clock is read once for this many bytes of entries.
constexpr size_t kRenewalCheckBytes = size_t{16} << 10;
constexpr Duration kRenewalPeriod = 250ms;

// Adapts a function that sets the next entry, or returns false.
template <typename Function>
class GeneratingCursor final : public engine::Cursor {
 public:
  explicit GeneratingCursor(Function generate) : generate_(std::move(generate)) {}

  bool ReadNext(std::string_view& key, std::string_view& value) override {
    if (!generate_(entry_)) return false;
    key = entry_.key;
    value = entry_.value;
    return true;
  }

 private:
  Function generate_;
  IndexEntry entry_;
};

// For a table whose rows are all about to be written in its current layout.
void ResetLayout(Table& table) {
  table.dropped_columns.clear();
  table.last_required_column_id = table.last_column_id;
  for (Column& column : table.columns) column.missing_value = Value();
  for (Index& index : table.indexes) {
    index.state = IndexState::kReady;
    index.auxiliary_trees.clear();
  }
}

}  // namespace

bool RenewingCursor::ReadNext(std::string_view& key, std::string_view& value) {
  if (cursor_ == nullptr || read_bytes_ >= kRenewalCheckBytes) {
    read_bytes_ = 0;
    if (cursor_ == nullptr || GetTime() >= renewal_time_) {
      engine::KeyRange range{cursor_ == nullptr ? "" : std::string(last_key_) + '\0'};
      cursor_.reset();
      BeginLatestSnapshot(context_);
      cursor_ = context_.transaction.Scan(tree_, std::move(range), /*is_reverse=*/false);
      cursor_->ExpectFullRead();
      renewal_time_ = GetTime() + kRenewalPeriod;
    }
  }
  if (!cursor_->ReadNext(key, value)) return false;
  last_key_ = key;
  read_bytes_ += key.size() + value.size();
  return true;
}

const Row* RowReader::ReadRow() {
  std::string_view stored_value;
  if (!cursor_.ReadNext(key_, stored_value)) return nullptr;
  codec_.DecodeRow(key_, stored_value, row_);
  return &row_;
}

void BuildIndex(ExecutionContext& context, const Table& table, Index& index,
                engine::DuplicateHandler handle_duplicate) {
  ColumnSet columns(table.columns.size());
  index.CollectColumns(columns);
  RowReader rows(context, table, columns);
  const IndexEncoder encoder(table, index, context);
  GeneratingCursor entries([&](IndexEntry& entry) {
    while (const Row* row = rows.ReadRow()) {
      encoder.EncodeEntry(*row, rows.GetKey(), entry);
      if (!entry.key.empty()) return true;
    }
    return false;
  });
  index.tree = context.transaction.CreateTree();
  context.transaction.LoadTree(index.tree, entries, handle_duplicate);
}

void BuildIndex(ExecutionContext& context, const Table& table, Index& index) {
  // The value of a unique entry is its row's key.
  BuildIndex(context, table, index,
             [&](std::string_view, std::string_view row_key) { ThrowDuplicateRow(context, table, index, row_key); });
}

void ThrowDuplicateRow(ExecutionContext& context, const Table& table, const Index& index, std::string_view row_key) {
  BeginLatestSnapshot(context);
  Row row(table.columns.size());
  if (std::string stored_value; context.transaction.Get(table.primary_key.tree, row_key, stored_value)) {
    RowCodec(table).DecodeRow(row_key, stored_value, row);
  }
  throw MakeUniqueViolation(table, index, row, context);
}

void BuildTable(ExecutionContext& context, Table& table, absl::FunctionRef<const Row*()> read_row) {
  ResetLayout(table);
  BuildTreesInSameLayout(context, table, read_row);
}

void BuildTreesInSameLayout(ExecutionContext& context, Table& table, absl::FunctionRef<const Row*()> read_row) {
  engine::Transaction& transaction = context.transaction;
  const RowCodec codec(table);
  GeneratingCursor entries([&](IndexEntry& entry) {
    const Row* row = read_row();
    if (row == nullptr) return false;
    table.HasPrimaryKey() ? static_cast<void>(EncodeIndexColumns(table, table.primary_key, *row, entry.key))
                          : EncodeGeneratedKey(transaction.GenerateUniqueId(), entry.key);
    codec.EncodeStoredValue(*row, entry.value);
    return true;
  });
  table.primary_key.tree = transaction.CreateTree();
  transaction.LoadTree(table.primary_key.tree, entries, [&](std::string_view key, std::string_view stored_value) {
    Row row(table.columns.size());
    codec.DecodeRow(key, stored_value, row);
    throw MakeUniqueViolation(table, table.primary_key, row, context);
  });
  for (Index& index : table.indexes) BuildIndex(context, table, index);
}

void CreateTrees(engine::Transaction& transaction, Table& table) {
  ResetLayout(table);
  table.primary_key.tree = transaction.CreateTree();
  for (Index& index : table.indexes) index.tree = transaction.CreateTree();
}

void DropTrees(engine::Transaction& transaction, const Table& table) {
  transaction.DropBoundedTree(table.primary_key.tree, GetMaxEntryBytes(table, table.primary_key));
  for (const Index& index : table.indexes) DropIndexTrees(transaction, table, index);
}

void ReplaceTrees(engine::Transaction& transaction, const Table& table, const Table& replacement) {
  const auto replace_tree = [&](const Index& index, const Index& new_index) {
    transaction.ReplaceTree(index.tree, new_index.tree, GetMaxEntryBytes(table, index));
  };
  replace_tree(table.primary_key, replacement.primary_key);
  for (size_t position = 0; position < table.indexes.size(); ++position)
    replace_tree(table.indexes[position], replacement.indexes[position]);
}

void DropIndexTrees(engine::Transaction& transaction, const Table& table, const Index& index) {
  // The entries of a change log are larger.
  transaction.DropBoundedTree(index.tree,
                              index.state == IndexState::kReady ? GetMaxEntryBytes(table, index) : SIZE_MAX);
  for (const engine::TreeId tree : index.auxiliary_trees) transaction.DropTree(tree);
}

void CheckSnapshotIsCurrent(ExecutionContext& context, const Table& table) {
  if (context.isolation != engine::Isolation::kRepeatableRead) return;
  engine::Transaction& transaction = context.transaction;
  transaction.BeginStatement(context.isolation, context.deadline, context.settings.GetValues().lock_timeout);
  context.catalog.CheckSnapshotCoversTable(table);
  const std::unique_ptr<engine::Cursor> old_rows = transaction.Scan(table.primary_key.tree, {}, /*is_reverse=*/false);
  BeginLatestSnapshot(context);
  const std::unique_ptr<engine::Cursor> new_rows = transaction.Scan(table.primary_key.tree, {}, /*is_reverse=*/false);
  for (bool has_row = true; has_row;) {
    std::pair<std::string_view, std::string_view> old_row;
    std::pair<std::string_view, std::string_view> new_row;
    has_row = old_rows->ReadNext(old_row.first, old_row.second);
    if (has_row != new_rows->ReadNext(new_row.first, new_row.second) || (has_row && old_row != new_row)) {
      throw Error(sql_state::kSerializationFailure,
                  R"(could not serialize access: table "{}" was written after the transaction's snapshot)", table.name);
    }
  }
}

}  // namespace hexad::sql
