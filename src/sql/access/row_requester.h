#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "sql/expression/expression.h"

namespace hexad::sql {

struct ScanPlan;

// Makes the requests of engine::SpeculativeReader for a scan: its index entries, their rows, and the entries that
// changing those rows touches, each as soon as the previous one is cached. Methods may throw, as in Speculate. Its
// session's fiber owns it.
class RowRequester {
 public:
  // Takes a row's key, and its columns that the plan decodes, which it may overwrite.
  using ChangeRequester = std::function<void(std::string_view, std::span<Value>)>;

  // `request_change` may be null.
  RowRequester(const ScanPlan& plan, ExecutionContext& context, ChangeRequester request_change);
  // Between executions: `context` replaces that of the constructor.
  void SetContext(ExecutionContext& context) { context_ = &context; }

  // These two take keys of the plan's index. The second returns the number of entries that are known.
  void RequestKey(std::string_view key);
  size_t RequestRange(const engine::SpeculativeReader::RangeRequest& request);
  // For an entry of a secondary index.
  void RequestIndexedRow(std::string_view index_key, std::string_view index_value);
  void RequestChange(std::string_view key, std::string_view stored_value);

 private:
  void RequestRow(std::string_view key);

  const ScanPlan& plan_;
  ExecutionContext* context_;
  const ChangeRequester request_change_;
  // Null if evaluating the plan's filter could have an effect.
  const Expression* const filter_;
  Row row_;
  std::string index_value_;
  std::string stored_value_;
};

}  // namespace hexad::sql
