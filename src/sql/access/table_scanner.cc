#include "sql/access/table_scanner.h"

#include <algorithm>

#include "runtime/probe.h"
#include "sql/access/provisional_locks.h"
#include "sql/access/speculation.h"
#include "sql/constraints/foreign_key_enforcer.h"
#include "sql/limits.h"
#include "sql/parser/syntax.h"
#include "sql/row_codec.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

// Sorts after the encoding of any column.
constexpr char kAfterAllColumns = '\xff';
// A lookup through an index costs about as much as scanning this many rows (journal/decisions/sql_execution.md).
constexpr double kScannedRowsPerLookup = 12;
// While the rows are cached, each batch of prefetched ones is twice the previous one, so a LIMIT wastes at most as many
// lookups as it uses.
constexpr size_t kMinPrefetchedRowCount = 4;
constexpr size_t kMaxPrefetchedRowCount = 64;
constexpr size_t kMaxRetainedBytes = 2048;
constexpr size_t kMaxBatchBytes = size_t{1} << 20;

bool CanEqualKeyColumn(TypeId type, const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return !IsNull(value);
  return (type == TypeId::kChar ? TrimPadding(*text) : std::string_view(*text)).size() <= engine::kMaxKeyBytes;
}

bool IsCovering(const Table& table, const Index& index, ColumnSet columns) {
  for (const Index* source : {&index, &table.primary_key}) {
    for (const size_t column : source->columns) {
      if (column != Index::kExpression && IsKeyEncodingLossless(table.columns[column].type.id)) columns[column] = false;
    }
  }
  return std::ranges::none_of(columns, std::identity());
}

}  // namespace

AccessPath ChooseScanPath(const Table& table, const std::optional<Expression>& filter, std::span<const SortKey> order,
                          bool is_limited, ExecutionContext& context) {
  const std::span indexes(table.indexes.data(), std::min(table.indexes.size(), context.max_usable_index_count));
  return ChooseAccessPath(table, indexes, filter, order, is_limited, context);
}

ScanPlan::ScanPlan(const Table& table, ScanRequest request, ExecutionContext& context)
    : table(table),
      filter(std::move(request.filter)),
      locks_rows(request.locks_rows),
      skips_locked_rows(request.skips_locked_rows) {
  FoldConstants(filter, context);
  if (filter) {
    PrioritizeSimpleConditions(*filter);
    preconditions = ListRowIndependentConditions(*filter);
  }
  has_volatile_filter = filter && CallsVolatileFunction(*filter);
  path = ChooseScanPath(table, filter, request.order, request.is_limited, context);
  if (path.residual_filter) CollectColumns(*path.residual_filter, request.columns);
  if (path.index != &table.primary_key) {
    is_index_only = !request.locks_rows && IsCovering(table, *path.index, request.columns);
    const bool provides_order = path.is_ordered && !request.order.empty();
    can_bypass_index = !is_index_only && !path.IsPointLookup() && !provides_order && !request.is_limited &&
                       !path.index->predicate && (!filter || CanEvaluateRepeatedly(*filter));
  }
  if (filter && (request.locks_rows || can_bypass_index)) CollectColumns(*filter, request.columns);
  if (request.excludes_references) {
    for (const Index* index : table.ListIndexes()) {
      if (index->is_referenced) index->CollectColumns(request.columns);
      locks_referenced_keys |= index->is_referenced;
    }
  }
  codec = RowCodec(table, request.columns);
}

void TableScanner::Open(std::optional<uint64_t> row_limit) {
  next_entry_ = entry_count_ = 0;
  reads_table_ = IsByPrimaryKey();
  if (plan_.table.generate_rows != nullptr) {
    view_rows_.reset();
    view_rows_ = std::make_unique<GeneratedRows>(plan_.table, plan_.filter, *context_);
    return;
  }
  row_filter_ = &plan_.path.residual_filter;
  ComputeRanges(row_limit);
  if (plan_.can_bypass_index) BypassIndexIfUnselective();
  // A lone range leaves its rows to ReadEntryBatch, and a lone key's reads depend on each other up to its row.
  const bool is_point_lookup = plan_.path.IsPointLookup();
  if (prefix_count_ <= 1 && !(is_point_lookup && request_change_)) {
    loaded_prefix_end_ = prefix_count_;
  } else {
    loaded_prefix_end_ = context_->has_loaded_first_pages && is_point_lookup ? TakeBatchRowCount() : 0;
  }
}

TableScanner::Division TableScanner::DivideRows() {
  const bool bypasses_index = reads_table_ && !IsByPrimaryKey();
  if (!bypasses_index && (prefix_count_ != 1 || plan_.path.IsPointLookup())) return {};
  const engine::KeyRange range = bypasses_index ? engine::KeyRange() : MakeRange(prefixes_.front());
  return {GetScannedTree(), context_->transaction.DivideRange(GetScannedTree(), range)};
}

void TableScanner::RestrictToRange(engine::TreeId tree, engine::KeyRange range) {
  if (tree != GetScannedTree())
    throw Error(sql_state::kInternalError, R"(a worker chose another index of table "{}")", plan_.table.name);
  prefix_count_ = 0;
  OpenCursor(tree, std::move(range), /*is_reverse=*/false);
}

bool TableScanner::IsSmall() const {
  return plan_.table.generate_rows == nullptr && GetAllocatedBytes() <= kMaxRetainedBytes;
}

size_t TableScanner::GetAllocatedBytes() const {
  size_t byte_count = GetAllocatedStringBytes(row_) + entry_buffer_.capacity() + row_buffer_.capacity() +
                      locked_row_buffer_.capacity() + start_suffix_.capacity() + end_suffix_.capacity() +
                      prefixes_.capacity() * sizeof(std::string) + entries_.capacity() * sizeof(IndexEntry);
  for (const IndexEntry& entry : entries_) byte_count += entry.key.capacity() + entry.value.capacity();
  return byte_count + GetElementBytes() + (cursor_ == nullptr ? 0 : cursor_->GetBufferBytes());
}

size_t TableScanner::GetElementBytes() const {
  if (!element_bytes_) {
    element_bytes_ = 0;
    for (const std::string& prefix : prefixes_) *element_bytes_ += prefix.capacity();
  }
  return *element_bytes_ + (view_rows_ == nullptr ? 0 : view_rows_->GetUnchargedBytes());
}

void TableScanner::ComputeRanges(std::optional<uint64_t> row_limit) {
  const AccessPath& path = plan_.path;
  next_prefix_ = prefix_count_ = 0;
  batch_row_limit_ = row_limit;
  for (const Expression& condition : plan_.preconditions) {
    if (!IsSatisfied(condition, {}, *context_)) return;
  }
  if (path.has_range &&
      !(EncodeBound(path.lower_bound, /*is_upper=*/false, start_suffix_) &&
        EncodeBound(path.upper_bound, /*is_upper=*/true, end_suffix_) && start_suffix_ < end_suffix_)) {
    return;
  }
  ComputePrefixes();
}

// The path's expressions call no volatile function.
void TableScanner::RequestReads(std::optional<uint64_t> row_limit) {
  // A scan of the whole table reads ahead by itself.
  if (plan_.path.equalities.empty() && !plan_.path.has_range && !row_limit) return;
  ComputeRanges(row_limit);
  RequestPrefixReads(TakeBatchRowCount());
}

void TableScanner::LoadPrefixPages() {
  loaded_prefix_end_ = next_prefix_ + 1;
  if (!context_->speculative_reader.ExpectsCacheMisses()) return;
  const size_t row_count = TakeBatchRowCount();
  LoadRequestedPages(*context_, [&] { loaded_prefix_end_ = RequestPrefixReads(row_count); });
}

size_t TableScanner::RequestPrefixReads(size_t row_count) {
  size_t index = next_prefix_;
  for (; index < prefix_count_ && row_count > 0 && context_->speculative_reader.HasCapacity(); ++index) {
    if (plan_.path.IsPointLookup()) {
      GetRequester().RequestKey(prefixes_[index]);
      --row_count;
    } else {
      const size_t entry_count = GetRequester().RequestRange(
          {MakeRange(prefixes_[index]), plan_.path.is_reverse, row_count, batch_row_limit_.has_value()});
      row_count -= std::max<size_t>(entry_count, 1);
    }
  }
  return index;
}

size_t TableScanner::TakeBatchRowCount() {
  const size_t max_count = GetMaxRequestedRowCount(*context_, request_change_ ? plan_.table.indexes.size() : 0);
  if (!batch_row_limit_) return max_count;
  const size_t row_count = std::clamp<uint64_t>(*batch_row_limit_, 1, max_count);
  batch_row_limit_ = 2 * row_count;
  return row_count;
}

RowRequester& TableScanner::GetRequester() {
  if (requester_ == nullptr) requester_ = std::make_unique<RowRequester>(plan_, *context_, request_change_);
  return *requester_;
}

void TableScanner::OpenCursor(engine::TreeId tree, engine::KeyRange range, bool is_reverse) {
  cursor_ = context_->transaction.Scan(tree, std::move(range), is_reverse);
  if (!batch_row_limit_) cursor_->ExpectFullRead();
  reads_cursor_directly_ = reads_table_ && !request_change_;
}

void TableScanner::BypassIndexIfUnselective() {
  double fraction = 0;
  for (const std::string& prefix : std::span(prefixes_).first(prefix_count_)) {
    context_->transaction.CheckForInterrupt();
    fraction += context_->transaction.EstimateRangeFraction(plan_.path.index->tree, MakeRange(prefix));
  }
  if (fraction * kScannedRowsPerLookup < 1) return;
  reads_table_ = true;
  row_filter_ = &plan_.filter;
  prefix_count_ = 0;
  OpenCursor(plan_.table.primary_key.tree, {}, /*is_reverse=*/false);
}

void TableScanner::ComputePrefixes() {
  const AccessPath& path = plan_.path;
  size_t combination_count = 1;
  for (const std::vector<Expression>& values : path.equalities) combination_count *= values.size();
  const Expression* array = nullptr;
  std::vector<Value> elements;
  if (path.array_position) [[unlikely]] {
    array = path.equalities[*path.array_position].data();
    if (const Value& value = EvaluateExpression(*array, {}, *context_); !IsNull(value))
      elements = DecodeArray(array->type.id, value);
    combination_count = elements.size();
  }
  element_bytes_.reset();
  prefixes_.resize(combination_count);
  for (size_t combination = 0; combination < combination_count; ++combination) {
    std::string& prefix = prefixes_[prefix_count_];
    prefix.clear();
    bool can_match = true;
    for (const std::vector<Expression>& values : path.equalities) {
      const Expression& expression = values[values.size() == 1 ? 0 : combination];
      const Value& value = &expression == array ? elements[combination] : EvaluateExpression(expression, {}, *context_);
      const TypeId type = &expression == array ? GetElementType(expression.type.id) : expression.type.id;
      can_match = can_match && CanEqualKeyColumn(type, value);
      if (can_match) AppendKeyColumn(type, value, prefix);
    }
    if (!can_match || prefix.size() > engine::kMaxKeyBytes) continue;
    ++prefix_count_;
    // Each item of a list repeats the other columns' values, and may itself be a long parameter.
    if (combination_count > 1 && prefix.size() > kLiteralBytesPerNode)
      ChargeIntermediateBytes(prefix.capacity(), *context_);
  }
  if (prefix_count_ <= 1) return;
  const std::span prefixes(prefixes_.data(), prefix_count_);
  std::ranges::sort(prefixes);
  prefix_count_ -= std::ranges::unique(prefixes).size();
  if (path.is_reverse) std::ranges::reverse(prefixes.first(prefix_count_));
}

// Returns false if the bound is NULL, which no value satisfies.
bool TableScanner::EncodeBound(const std::optional<RangeBound>& bound, bool is_upper, std::string& suffix) {
  const AccessPath& path = plan_.path;
  const TypeId type = plan_.table.GetKeyType(*path.index, path.equalities.size()).id;
  suffix.clear();
  if (!bound) {
    // NULL sorts last, so this excludes it.
    if (is_upper) AppendKeyColumn(type, Value(), suffix);
    return true;
  }
  const Value& value = EvaluateExpression(bound->value, {}, *context_);
  if (IsNull(value)) return false;
  AppendKeyColumn(type, value, suffix);
  if (bound->is_inclusive == is_upper) suffix += kAfterAllColumns;
  return true;
}

engine::KeyRange TableScanner::MakeRange(const std::string& prefix) const {
  if (plan_.path.has_range) return {prefix + start_suffix_, prefix + end_suffix_};
  if (prefix.empty()) return {};
  return {prefix, prefix + kAfterAllColumns};
}

bool TableScanner::ReadEntry(std::string_view& key, std::string_view& value) {
  const AccessPath& path = plan_.path;
  while (cursor_ == nullptr || !ReadCursorEntry(key, value)) {
    cursor_.reset();
    if (next_prefix_ == prefix_count_) return false;
    context_->transaction.CheckForInterrupt();
    LoadPrefixPagesIfDue();
    const std::string& prefix = prefixes_[next_prefix_++];
    if (!path.IsPointLookup()) {
      OpenCursor(path.index->tree, MakeRange(prefix), path.is_reverse);
    } else if (context_->transaction.Get(path.index->tree, prefix, entry_buffer_)) {
      key = prefix;
      value = entry_buffer_;
      break;
    }
  }
  return true;
}

void TableScanner::ReadEntryBatch() {
  const bool expects_misses = context_->speculative_reader.ExpectsCacheMisses();
  const size_t max_count = expects_misses
                               ? TakeBatchRowCount()
                               : std::clamp(2 * entry_count_, kMinPrefetchedRowCount, kMaxPrefetchedRowCount);
  next_entry_ = entry_count_ = 0;
  std::string_view key;
  std::string_view value;
  for (size_t byte_count = 0; entry_count_ < max_count && byte_count < kMaxBatchBytes && cursor_->ReadNext(key, value);
       byte_count += key.size() + value.size()) {
    if (entry_count_ == entries_.size()) entries_.emplace_back();
    entries_[entry_count_].key = key;
    entries_[entry_count_++].value = value;
    if (expects_misses) continue;
    context_->transaction.Prefetch(plan_.table.primary_key.tree,
                                   DecodeIndexEntry(plan_.table, *plan_.path.index, key, value, row_));
  }
  if (!expects_misses || entry_count_ == 0) return;
  LoadRequestedPages(*context_, [this] {
    for (const IndexEntry& entry : std::span(entries_).first(entry_count_)) {
      reads_table_ ? GetRequester().RequestChange(entry.key, entry.value)
                   : GetRequester().RequestIndexedRow(entry.key, entry.value);
    }
  });
}

bool TableScanner::ReadCursorEntry(std::string_view& key, std::string_view& value) {
  if (next_entry_ == entry_count_) {
    if (!LooksUpRows() && !(request_change_ && context_->speculative_reader.ExpectsCacheMisses())) {
      return cursor_->ReadNext(key, value);
    }
    ReadEntryBatch();
    if (entry_count_ == 0) return false;
  }
  key = entries_[next_entry_].key;
  value = entries_[next_entry_++].value;
  return true;
}

void TableScanner::ReadIndexedRow(std::string_view index_key, std::string_view index_value) {
  const Table& table = plan_.table;
  key_ = DecodeIndexEntry(table, *plan_.path.index, index_key, index_value, row_);
  if (plan_.is_index_only) return plan_.codec.DecodeKey(key_, row_);
  if (!context_->transaction.Get(table.primary_key.tree, key_, row_buffer_)) {
    throw Error(sql_state::kDataCorrupted, R"(index "{}" has an entry for a row that is not in table "{}")",
                plan_.path.index->name, table.name);
  }
  stored_value_ = row_buffer_;
  plan_.codec.DecodeRow(key_, stored_value_, row_);
}

bool TableScanner::ReadViewRow() {
  if (view_rows_ != nullptr && !view_rows_->ReadRow(row_)) view_rows_.reset();
  return view_rows_ != nullptr;
}

bool TableScanner::ReadRowOfAnySource() {
  if (plan_.table.generate_rows != nullptr) return ReadViewRow();
  std::string_view key;
  std::string_view value;
  if (!ReadEntry(key, value)) return false;
  if (reads_table_) {
    key_ = key;
    stored_value_ = value;
    plan_.codec.DecodeRow(key, value, row_);
  } else {
    ReadIndexedRow(key, value);
  }
  return true;
}

// A writer of references may lock the row next, and a remover of the row its keys. So this waits for neither kind of
// lock while it holds the other.
bool TableScanner::LockRowAndKeys(const auto& lock_row) {
  if (!plan_.locks_referenced_keys) return lock_row();
  engine::Transaction& transaction = context_->transaction;
  ForeignKeyEnforcer& enforcer = context_->foreign_keys.GetEnforcer();
  enforcer.PrepareToLockKeys(plan_.table);
  const size_t savepoint = transaction.CreateSavepoint();
  bool is_locked = false;
  while (lock_row()) {
    plan_.codec.DecodeRow(key_, locked_row_buffer_, row_);
    is_locked = enforcer.LockReferencedKeys(plan_.table, row_, /*may_wait=*/false);
    if (is_locked || plan_.skips_locked_rows) break;
    transaction.RollbackToSavepoint(savepoint);
    enforcer.LockReferencedKeys(plan_.table, row_, /*may_wait=*/true);
    if (transaction.IsLockedByOther(plan_.table.primary_key.tree, key_)) transaction.RollbackToSavepoint(savepoint);
  }
  if (!is_locked) transaction.RollbackToSavepoint(savepoint);
  transaction.ReleaseSavepoint(savepoint);
  return is_locked;
}

bool TableScanner::ReadLockedRow() {
  engine::Transaction& transaction = context_->transaction;
  // The main job of a ledger: one descent, and no snapshot unless it waits. A statement with one key takes effect when
  // it has the lock. With more keys it would act on a different state for each. REPEATABLE READ, and a portal that has
  // a snapshot, must see the row at that snapshot.
  if (prefix_count_ == 1 && IsByPrimaryKey() && plan_.path.IsPointLookup() &&
      context_->isolation == engine::Isolation::kReadCommitted && !context_->has_restored_view &&
      !plan_.skips_locked_rows) {
    if (next_prefix_ == prefix_count_) return false;
    LoadPrefixPagesIfDue();
    const ProvisionalLockScope provisional_locks(transaction);
    const size_t savepoint = transaction.CreateSavepoint();
    key_ = prefixes_[next_prefix_++];
    const bool is_match = LockRowAndKeys([&] {
      return transaction.LockAndGetIfPresent(plan_.path.index->tree, key_, locked_row_buffer_) && RecheckLockedRow();
    });
    // As in PostgreSQL, a key without a matching row does not stay locked.
    if (!is_match) transaction.RollbackToSavepoint(savepoint);
    transaction.ReleaseSavepoint(savepoint);
    return is_match;
  }

  while (ReadRow()) {
    if (!LockCurrentKey()) continue;
    if (locked_row_buffer_ == stored_value_) return true;
    RecordProbe("sql.recheck_after_lock");
    plan_.codec.DecodeStoredValue(locked_row_buffer_, row_);
    if (IsSatisfied(plan_.filter, row_, *context_)) return true;
  }
  return false;
}

bool TableScanner::LockRow(std::string_view key) {
  key_ = key;
  if (!LockCurrentKey()) return false;
  stored_value_ = locked_row_buffer_;
  plan_.codec.DecodeRow(key_, stored_value_, row_);
  return true;
}

bool TableScanner::LockCurrentKey() {
  const engine::TreeId tree = plan_.table.primary_key.tree;
  return LockRowAndKeys([&] {
    return plan_.skips_locked_rows ? context_->transaction.TryLockAndGetSameEntry(tree, key_, locked_row_buffer_)
                                   : context_->transaction.LockAndGetSameEntry(tree, key_, locked_row_buffer_);
  });
}

bool TableScanner::RecheckLockedRow() {
  plan_.codec.DecodeRow(key_, locked_row_buffer_, row_);
  return RecheckFilter();
}

bool TableScanner::RecheckFilter() {
  return IsSatisfied(IsByPrimaryKey() ? plan_.path.residual_filter : plan_.filter, row_, *context_);
}

bool TableScanner::IsIsolatedFromLaterStatements() const {
  return next_prefix_ == prefix_count_ && (cursor_ == nullptr || !LooksUpRows());
}

}  // namespace hexad::sql
