#include "engine/transaction/transaction_cursor.h"

#include <algorithm>

namespace hexad::engine {

TransactionCursor::TransactionCursor(const Source& source, const Snapshot& snapshot, size_t visible_write_count,
                                     TreeId tree, std::optional<TreeVersion> version, KeyRange range, bool is_reverse)
    : transaction_(source.transaction),
      write_set_(source.write_set),
      snapshot_(source.snapshots),
      tree_(tree),
      is_reverse_(is_reverse),
      visible_write_count_(std::min(visible_write_count, source.write_set.GetWriteCount())) {
  snapshot_.AcquireSame(snapshot);
  if (visible_write_count_ > 0) {
    range_ = range;
    AdvanceOwnWrite();
  }
  if (version) {
    committed_.emplace(source.reader, tree, version->root, version->lsn, std::move(range), is_reverse,
                       source.maintenance);
  }
}

bool TransactionCursor::ReadNext(std::string_view& key, std::string_view& value) {
  if (has_own_ || !is_committed_consumed_) return ReadMergedEntry(key, value);
  transaction_.CheckForInterrupt();
  return committed_ && committed_->ReadNext(key, value);
}

// Not inlined, so that a scan without own writes does not pay for this stack frame.
[[gnu::noinline]] bool TransactionCursor::ReadMergedEntry(std::string_view& key, std::string_view& value) {
  while (true) {
    transaction_.CheckForInterrupt();
    if (is_committed_consumed_) {
      has_committed_ = committed_ && committed_->ReadNext(committed_key_, committed_value_);
      is_committed_consumed_ = false;
    }
    if (std::exchange(is_own_consumed_, false)) AdvanceOwnWrite();

    if (!has_own_ || (has_committed_ && (is_reverse_ ? committed_key_ > *own_key_ : committed_key_ < *own_key_))) {
      key = committed_key_;
      value = committed_value_;
      is_committed_consumed_ = has_committed_;
      return has_committed_;
    }
    is_own_consumed_ = true;
    is_committed_consumed_ = has_committed_ && committed_key_ == *own_key_;
    if (!is_own_erase_) {
      key = *own_key_;
      value = own_value_;
      return true;
    }
  }
}

void TransactionCursor::AdvanceOwnWrite() {
  while (true) {
    const WriteSet::Row* const row =
        is_reverse_ ? write_set_.FindPreviousRow(tree_, own_key_ ? own_key_ : range_.end)
                    : write_set_.FindNextRow(tree_, own_key_ ? *own_key_ : range_.start, !own_key_);
    has_own_ = row != nullptr && row->key >= range_.start && (!range_.end || row->key < *range_.end);
    if (!has_own_) return;
    own_key_ = row->key;
    if (const WriteSet::Write* const write = write_set_.FindWrite(*row, visible_write_count_)) {
      own_value_ = write->value;
      is_own_erase_ = write->is_erase;
      return;
    }
  }
}

}  // namespace hexad::engine
