// Reads, and optionally locks, the rows of a table that satisfy a filter.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/access/access_path.h"
#include "sql/access/table_codec.h"

namespace hexad::sql {

struct ScanRequest {
  std::optional<Expression> filter;
  // The columns that the caller reads. Those of the filter are added.
  ColumnSet columns;
  std::span<const SortKey> order;
  bool is_limited = false;
  // The caller uses ReadLockedRow or LockRow.
  bool locks_rows = false;
};

struct ScanPlan {
  ScanPlan(const Table& table, ScanRequest request, ExecutionContext& context);

  // The first value that the path allows for the index's column at `position`, or null.
  [[nodiscard]] const Expression* FindKeyExpression(const Index& index, size_t position) const {
    const bool is_known = path.index == &index && position < path.equalities.size();
    return is_known ? path.equalities[position].data() : nullptr;
  }

  const Table& table;
  std::optional<Expression> filter;
  AccessPath path;
  RowCodec codec;
  // The index entries hold every needed column.
  bool is_index_only = false;
  // Each execution may read the whole table instead, if the index's ranges turn out to be wide.
  bool can_bypass_index = false;
};

// Can be opened again for each execution, and then allocates nothing for a lookup by key. Its session's fiber owns it.
class TableScanner {
 public:
  TableScanner(const ScanPlan& plan, ExecutionContext& context)
      : plan_(plan), context_(context), row_(plan.table.columns.size()) {}

  // Computes the key ranges from the statement's parameters.
  void Open();
  // Close or destroy an open scanner before its transaction ends.
  void Close() {
    cursor_.reset();
    next_entry_ = entry_count_ = 0;
  }

  // Moves to the next row that satisfies the filter at the snapshot.
  bool ReadRow() {
    while (ReadUnfilteredRow()) {
      if (IsSatisfied(*row_filter_, row_, context_)) return true;
    }
    return false;
  }
  // Moves to the next such row whose latest version, once locked, still satisfies the filter.
  bool ReadLockedRow();
  // Locks the row that this execution has read with `key`, and moves to its latest version. Returns false if it is gone
  // or fails the filter.
  bool LockRow(std::string_view key);

  // Valid until the scanner moves.
  [[nodiscard]] std::string_view GetKey() const { return key_; }
  [[nodiscard]] Row& GetRow() { return row_; }

  // Whether the remaining rows come from one open cursor, so that later statements do not affect them.
  [[nodiscard]] bool IsIsolatedFromLaterStatements() const;

 private:
  [[nodiscard]] bool IsByPrimaryKey() const { return plan_.path.index == &plan_.table.primary_key; }
  [[nodiscard]] bool LooksUpRows() const { return !reads_table_ && !plan_.is_index_only; }
  // Inline for the rows of an open range of the table, which are most rows that are read.
  bool ReadUnfilteredRow() {
    if (cursor_ == nullptr || !reads_table_ || !cursor_->ReadNext(key_, stored_value_)) return ReadRowOfAnySource();
    plan_.codec.DecodeRow(key_, stored_value_, row_);
    return true;
  }
  bool ReadRowOfAnySource();
  void ComputePrefixes();
  void BypassIndexIfUnselective();
  bool EncodeBound(const std::optional<RangeBound>& bound, bool is_upper, std::string& suffix);
  [[nodiscard]] engine::KeyRange MakeRange(const std::string& prefix) const;
  bool ReadEntry(std::string_view& key, std::string_view& value);
  // Reads from `cursor_`, which is on a secondary index, a batch at a time, so that the rows' lookups overlap.
  bool ReadPrefetchedEntry(std::string_view& key, std::string_view& value);
  void ReadIndexedRow(std::string_view index_key, std::string_view index_value);
  bool ReadViewRow();
  // Decodes `locked_row_buffer_`, and applies the filter.
  bool RecheckLockedRow();

  const ScanPlan& plan_;
  ExecutionContext& context_;

  // The encodings of the equalities. Those in [next_prefix_, prefix_count_) remain to be read, in scan order.
  std::vector<std::string> prefixes_;
  size_t prefix_count_ = 0;
  size_t next_prefix_ = 0;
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
  // The part of the filter that this execution's ranges do not ensure.
  const std::optional<Expression>* row_filter_ = &plan_.filter;
  // The remaining rows of a system view, in reverse.
  std::vector<Row> view_rows_;

  std::string_view key_;
  std::string_view stored_value_;
  Row row_;
  std::string entry_buffer_;
  std::string row_buffer_;
  std::string locked_row_buffer_;
};

}  // namespace hexad::sql
