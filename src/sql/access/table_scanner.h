// Reads, and optionally locks, the rows of a table that satisfy a filter.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/access/access_path.h"
#include "sql/access/generated_rows.h"
#include "sql/access/row_requester.h"
#include "sql/access/table_codec.h"
#include "sql/limits.h"

namespace hexad::sql {

struct ScanRequest {
  std::optional<Expression> filter;
  // The columns that the caller reads. Those of the filter are added.
  ColumnSet columns;
  std::span<const SortKey> order;
  bool is_limited = false;
  // The caller uses ReadLockedRow or LockRow.
  bool locks_rows = false;
  // SKIP LOCKED: those two pass over a row that another transaction has locked.
  bool skips_locked_rows = false;
  // FOR UPDATE without NO KEY: they also exclude new references to the row.
  bool excludes_references = false;
};

// The path that a ScanPlan takes.
AccessPath ChooseScanPath(const Table& table, const std::optional<Expression>& filter, std::span<const SortKey> order,
                          bool is_limited, ExecutionContext& context);

struct ScanPlan {
  ScanPlan(const Table& table, ScanRequest request, ExecutionContext& context);

  // The first value that the path allows for the index's column at `position`, or null.
  [[nodiscard]] const Expression* FindKeyExpression(const Index& index, size_t position) const {
    const bool is_known =
        path.index == &index && position < path.equalities.size() && !skips_locked_rows && !path.array_position;
    return is_known ? path.equalities[position].data() : nullptr;
  }

  // Whether the path is one whole key of its index.
  [[nodiscard]] bool HasOneKey() const {
    return path.IsPointLookup() && !path.array_position &&
           std::ranges::all_of(path.equalities, [](const auto& values) { return values.size() == 1; });
  }
  // Whether the scan reads that key and nothing else.
  [[nodiscard]] bool ReadsOneKey() const { return HasOneKey() && (path.index == &table.primary_key || is_index_only); }

  const Table& table;
  std::optional<Expression> filter;
  // The filter's conditions that depend on no row. No index key is computed unless they hold.
  std::vector<Expression> preconditions;
  AccessPath path;
  RowCodec codec;
  // The index entries hold every needed column.
  bool is_index_only = false;
  bool locks_rows = false;
  bool skips_locked_rows = false;
  // The request excludes references, and a foreign key refers to the table.
  bool locks_referenced_keys = false;
  bool has_volatile_filter = false;
  // Each execution may read the whole table instead, if the index's ranges turn out to be wide.
  bool can_bypass_index = false;
};

// Can be opened again for each execution, and then allocates nothing for a lookup by key. Its session's fiber owns it.
class TableScanner {
 public:
  // Give `request_change` if the caller changes index entries of the rows.
  TableScanner(const ScanPlan& plan, ExecutionContext& context, RowRequester::ChangeRequester request_change = nullptr)
      : plan_(plan), context_(&context), request_change_(std::move(request_change)), row_(plan.table.columns.size()) {}
  // Between executions: `context` replaces that of the constructor.
  void SetContext(ExecutionContext& context) {
    context_ = &context;
    if (requester_ != nullptr) requester_->SetContext(context);
  }

  // Computes the key ranges from the statement's parameters. `row_limit` is a hint that the caller stops after that
  // many rows.
  void Open(std::optional<uint64_t> row_limit = std::nullopt);
  // Close or destroy an open scanner before its transaction ends.
  void Close() {
    cursor_.reset();
    next_entry_ = entry_count_ = 0;
    // Rows can be large.
    if (reads_table_) entries_.clear();
  }
  // Whether a closed scanner holds so little memory that its statement should keep it.
  [[nodiscard]] bool IsSmall() const;
  // Roughly all the memory that the scanner and its cursor hold.
  [[nodiscard]] size_t GetAllocatedBytes() const;
  // A locked row is held encoded twice, and decoded.
  [[nodiscard]] size_t GetBufferBytes() const {
    // The plan's own estimate covers these.
    const size_t short_key_bytes = prefixes_.size() * kLiteralBytesPerNode;
    return 2 * locked_row_buffer_.capacity() + row_buffer_.capacity() + entry_buffer_.capacity() +
           start_suffix_.capacity() + end_suffix_.capacity() + std::max(GetElementBytes(), short_key_bytes) -
           short_key_bytes;
  }
  // As Plan::RequestReads, for a scanner that is not open.
  void RequestReads(std::optional<uint64_t> row_limit = std::nullopt);

  struct Division {
    engine::TreeId tree = 0;
    // Empty unless the scanner would read one large range of `tree`.
    std::vector<engine::KeyRange> ranges;
  };
  // These two follow Open, before any row is read. The second takes a range that the first has returned for the same
  // plan, parameters and snapshot.
  Division DivideRows();
  void RestrictToRange(engine::TreeId tree, engine::KeyRange range);

  // Moves to the next row that satisfies the filter at the snapshot.
  bool ReadRow() {
    while (ReadUnfilteredRow()) {
      if (IsSatisfied(*row_filter_, row_, *context_)) return true;
    }
    return false;
  }
  // Moves to the next such row whose latest version, once locked, still satisfies the filter.
  bool ReadLockedRow();
  // Locks the row that this execution has read with `key`, and moves to its latest version. Returns false if it is
  // gone.
  bool LockRow(std::string_view key);
  // Applies the filter to the version that has been locked.
  bool RecheckFilter();
  [[nodiscard]] bool HasVolatileFilter() const { return plan_.has_volatile_filter; }

  // Valid until the scanner moves.
  [[nodiscard]] std::string_view GetKey() const { return key_; }
  // For a plan that locks rows, after ReadRow or LockRow.
  [[nodiscard]] std::string_view GetStoredValue() const { return stored_value_; }
  [[nodiscard]] Row& GetRow() { return row_; }

  // Whether the remaining rows come from one open cursor, so that later statements do not affect them.
  [[nodiscard]] bool IsIsolatedFromLaterStatements() const;

 private:
  [[nodiscard]] bool IsByPrimaryKey() const { return plan_.path.index == &plan_.table.primary_key; }
  [[nodiscard]] engine::TreeId GetScannedTree() const {
    return (reads_table_ ? plan_.table.primary_key : *plan_.path.index).tree;
  }
  [[nodiscard]] bool LooksUpRows() const { return !reads_table_ && !plan_.is_index_only; }
  // Inline for the rows of an open range of the table, which are most rows that are read.
  bool ReadUnfilteredRow() {
    if (cursor_ == nullptr || !reads_cursor_directly_ || !cursor_->ReadNext(key_, stored_value_)) {
      return ReadRowOfAnySource();
    }
    plan_.codec.DecodeRow(key_, stored_value_, row_);
    return true;
  }
  bool ReadRowOfAnySource();
  void ComputeRanges(std::optional<uint64_t> row_limit);
  void ComputePrefixes();
  [[nodiscard]] size_t GetElementBytes() const;
  void BypassIndexIfUnselective();
  bool EncodeBound(const std::optional<RangeBound>& bound, bool is_upper, std::string& suffix);
  [[nodiscard]] engine::KeyRange MakeRange(const std::string& prefix) const;
  bool ReadEntry(std::string_view& key, std::string_view& value);
  void OpenCursor(engine::TreeId tree, engine::KeyRange range, bool is_reverse);
  // Reads from `cursor_`, a batch at a time if the entries lead to other keys, so that those lookups overlap.
  bool ReadCursorEntry(std::string_view& key, std::string_view& value);
  void ReadEntryBatch();
  // Precedes the use of the next prefix.
  void LoadPrefixPagesIfDue() {
    if (next_prefix_ == loaded_prefix_end_) LoadPrefixPages();
  }
  void LoadPrefixPages();
  // Requests about `row_count` rows from the next prefix on. Returns the end of the prefixes that it has covered.
  size_t RequestPrefixReads(size_t row_count);
  // How many rows the next round of reads is for.
  size_t TakeBatchRowCount();
  RowRequester& GetRequester();
  void ReadIndexedRow(std::string_view index_key, std::string_view index_value);
  bool ReadViewRow();
  // Locks `key_`, and reads its latest version into `locked_row_buffer_`. Returns false if it is gone or skipped.
  bool LockCurrentKey();
  // Calls `lock_row`, which acts as LockCurrentKey does, and locks the row's referenced keys if the plan asks for that.
  bool LockRowAndKeys(const auto& lock_row);
  // Decodes `locked_row_buffer_`, and applies the filter.
  bool RecheckLockedRow();

  const ScanPlan& plan_;
  ExecutionContext* context_;
  const RowRequester::ChangeRequester request_change_;
  // Null until a cache miss is expected.
  std::unique_ptr<RowRequester> requester_;
  // Absent if the caller reads all rows. Otherwise it doubles with each batch.
  std::optional<uint64_t> batch_row_limit_;

  // The encodings of the equalities. Those in [next_prefix_, prefix_count_) remain to be read, in scan order.
  std::vector<std::string> prefixes_;
  size_t prefix_count_ = 0;
  size_t next_prefix_ = 0;
  // The prefixes below this have had their pages loaded, or need no round of their own.
  size_t loaded_prefix_end_ = 0;
  // Appended to a prefix, these give the start and the end of its range.
  std::string start_suffix_;
  std::string end_suffix_;
  std::unique_ptr<engine::Cursor> cursor_;
  // Those in [next_entry_, entry_count_) have been read from `cursor_`, and their rows prefetched.
  std::vector<IndexEntry> entries_;
  size_t entry_count_ = 0;
  size_t next_entry_ = 0;
  // The entries are the table's own: the path uses the primary key, or this execution bypasses its index.
  bool reads_table_ = false;
  // The same, and they lead to no other key.
  bool reads_cursor_directly_ = false;
  // The part of the filter that this execution's ranges do not ensure.
  const std::optional<Expression>* row_filter_ = &plan_.filter;
  // Of a system view. Null after the last.
  std::unique_ptr<GeneratedRows> view_rows_;
  // Of the elements of `prefixes_`. Computed once for each execution, as a portal asks at each fetch.
  mutable std::optional<size_t> element_bytes_;

  std::string_view key_;
  std::string_view stored_value_;
  Row row_;
  std::string entry_buffer_;
  std::string row_buffer_;
  std::string locked_row_buffer_;
};

}  // namespace hexad::sql
