#include "sql/access/row_requester.h"

#include "sql/access/table_scanner.h"

namespace hexad::sql {

using Use = engine::SpeculativeReader::Use;

RowRequester::RowRequester(const ScanPlan& plan, ExecutionContext& context, ChangeRequester request_change)
    : plan_(plan),
      context_(&context),
      request_change_(std::move(request_change)),
      filter_(plan.filter && !CallsVolatileFunction(*plan.filter) ? &*plan.filter : nullptr),
      row_(plan.table.columns.size()) {}

void RowRequester::RequestKey(std::string_view key) {
  const Index& index = *plan_.path.index;
  if (&index == &plan_.table.primary_key) return RequestRow(key);
  if (plan_.is_index_only) return context_->speculative_reader.RequestKey(index.tree, key, Use::kRead);
  if (context_->speculative_reader.PeekValue(index.tree, key, Use::kRead, index_value_)) RequestRow(index_value_);
}

size_t RowRequester::RequestRange(const engine::SpeculativeReader::RangeRequest& request) {
  const Index& index = *plan_.path.index;
  engine::SpeculativeReader::Entries entries;
  context_->speculative_reader.PeekRange(index.tree, request, entries);
  for (const auto& [key, value] : entries) {
    if (&index != &plan_.table.primary_key) {
      RequestIndexedRow(key, value);
    } else if (!value.empty()) {
      RequestChange(key, value);
    }
  }
  return entries.size();
}

void RowRequester::RequestIndexedRow(std::string_view index_key, std::string_view index_value) {
  if (!plan_.is_index_only) RequestRow(DecodeIndexEntry(plan_.table, *plan_.path.index, index_key, index_value, row_));
}

void RowRequester::RequestRow(std::string_view key) {
  const engine::TreeId tree = plan_.table.primary_key.tree;
  const Use use = plan_.locks_rows && !plan_.skips_locked_rows ? Use::kLock : Use::kRead;
  if (!request_change_) return context_->speculative_reader.RequestKey(tree, key, use);
  if (context_->speculative_reader.PeekValue(tree, key, use, stored_value_)) RequestChange(key, stored_value_);
}

void RowRequester::RequestChange(std::string_view key, std::string_view stored_value) {
  if (!request_change_) return;
  plan_.codec.DecodeRow(key, stored_value, row_);
  if (filter_ == nullptr || IsSatisfied(*filter_, row_, *context_)) request_change_(key, row_);
}

}  // namespace hexad::sql
