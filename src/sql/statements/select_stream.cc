#include <algorithm>
#include <list>

#include "sql/executor/aggregator.h"
#include "sql/executor/key_sample.h"
#include "sql/row_codec.h"
#include "sql/statements/row_buffer.h"
#include "sql/statements/select_query.h"

namespace hexad::sql {
namespace {

std::optional<uint64_t> EvaluateRowCount(const std::optional<Expression>& expression, std::string_view clause,
                                         const char* sql_state, ExecutionContext& context) {
  if (!expression) return std::nullopt;
  const Value& value = EvaluateExpression(*expression, {}, context);
  if (IsNull(value)) return std::nullopt;
  if (std::get<int64_t>(value) < 0) throw Error(sql_state, "{} must not be negative", clause);
  return std::get<int64_t>(value);
}

// DISTINCT with a volatile output has no keys, but must evaluate all rows before it returns one.
bool NeedsSort(const SelectQuery& query) {
  return query.aggregates.empty() && (!query.sort_keys.empty() || !query.sort_inputs.empty());
}

// The state of a sort that exceeds the work memory, and scans its table once for each range of keys.
struct SortPasses {
  explicit SortPasses(const ExecutionContext& context) : memory(context), sample(memory, memory.GetLimitBytes()) {}

  QueryMemory memory;
  KeySample sample;
  // They point into `sample`.
  std::vector<std::string_view> boundaries;
  size_t next_range = 0;
};

class SelectStream final : public RowStream {
 public:
  SelectStream(const SelectQuery& query, std::span<const ResultColumn> columns, const RowWindow& window,
               ExecutionContext& context)
      : query_(query),
        columns_(columns),
        context_(context),
        owned_scanner_(query.spare_scanner != nullptr ? std::move(query.spare_scanner)
                                                      : std::make_unique<TableScanner>(query.scans.front(), context)),
        skip_count_(window.offset),
        remaining_count_(window.limit),
        output_(columns.size()),
        sort_inputs_(query.sort_inputs.size()) {
    if (remaining_count_ == 0) return;
    if (query.is_distinct) distinct_rows_.emplace(context, "DISTINCT");
    if (!query.has_scan_per_aggregate) scanner_.Open(GetScannedRowLimit(query, window));
    if (NeedsSort(query)) SortRows();
  }

  ~SelectStream() override {
    scanner_.Close();
    if (scanner_.IsSmall()) query_.spare_scanner = std::move(owned_scanner_);
  }

  const Row* ReadRow() override {
    if (remaining_count_ == 0) return nullptr;
    for (; skip_count_ > 0; --skip_count_) {
      if (!ComputeOutput()) return nullptr;
    }
    if (remaining_count_) --*remaining_count_;
    return ComputeOutput() ? &output_ : nullptr;
  }

  [[nodiscard]] bool IsIsolatedFromLaterStatements() const override {
    return !query_.locks_rows && passes_ == nullptr && scanner_.IsIsolatedFromLaterStatements();
  }

  [[nodiscard]] size_t GetBufferBytes() const override {
    return scanner_.GetAllocatedBytes() + GetAllocatedStringBytes(sort_inputs_) + bytes_.capacity() +
           (passes_ != nullptr ? passes_->memory.GetUnchargedBytes() : 0) +
           (sorter_ ? sorter_->GetUnchargedBytes() : 0) + (distinct_rows_ ? distinct_rows_->GetUnchargedBytes() : 0);
  }

 private:
  bool ComputeOutput() {
    if (!query_.aggregates.empty()) return ComputeAggregates();
    if (sorter_) return ReadSortedRow();
    while (query_.locks_rows ? scanner_.ReadLockedRow() : scanner_.ReadRow()) {
      ProjectOutput(scanner_.GetRow());
      if (IsNewOutput()) return true;
    }
    return false;
  }

  void ProjectOutput(std::span<const Value> row) { ProjectRow(query_.outputs, row, context_, output_); }

  // Returns the row that the sort keys and the outputs refer to.
  std::span<const Value> ProjectSortInputs(std::span<const Value> row) {
    if (sort_inputs_.empty()) return row;
    ProjectRow(query_.sort_inputs, row, context_, sort_inputs_);
    return sort_inputs_;
  }

  void EncodeSortInputs() {
    for (size_t index = 0; index < sort_inputs_.size(); ++index) {
      AppendRowColumn(query_.sort_inputs[index].type.id, sort_inputs_[index], bytes_);
    }
  }

  // Consumes them from the front of `payload`.
  void DecodeSortInputs(std::string_view& payload) {
    for (size_t index = 0; index < sort_inputs_.size(); ++index) {
      ReadRowColumn(query_.sort_inputs[index].type.id, payload, sort_inputs_[index]);
    }
  }

  // Applies DISTINCT.
  bool IsNewOutput() {
    if (!distinct_rows_) return true;
    bytes_.clear();
    for (size_t index = 0; index < output_.size(); ++index) {
      AppendKeyColumn(columns_[index].type.id, output_[index], bytes_);
    }
    return distinct_rows_->AddKey(bytes_);
  }

  bool ComputeAggregates() {
    if (std::exchange(has_aggregated_, true)) return false;
    QueryMemory memory(context_);
    std::list<Aggregator> aggregators;
    for (const Aggregate& aggregate : query_.aggregates)
      aggregators.emplace_back(aggregate, context_, memory).AddGroup();
    if (query_.has_scan_per_aggregate) {
      for (auto scan = query_.scans.begin(); Aggregator & aggregator : aggregators) {
        TableScanner scanner(*scan++, context_);
        scanner.Open(/*row_limit=*/1);
        if (scanner.ReadRow()) aggregator.AddRow(scanner.GetRow(), 0);
      }
    } else {
      while (scanner_.ReadRow()) {
        for (Aggregator& aggregator : aggregators) aggregator.AddRow(scanner_.GetRow(), 0);
      }
    }
    Row results;
    for (Aggregator& aggregator : aggregators) {
      aggregator.FinishInput();
      results.push_back(aggregator.GetResult(0));
    }
    ProjectOutput(ProjectSortInputs(results));
    return true;
  }

  // FOR UPDATE sorts row keys and locks in the sorted order, only as many rows as it returns. It needs them all,
  // because any of them may fail the filter once it is locked.
  void SortRows() {
    const bool has_bound = remaining_count_ && !query_.locks_rows;
    sorter_.emplace(context_, has_bound ? std::optional(skip_count_ + *remaining_count_) : std::nullopt);
    try {
      ScanSortKeys([this](std::string_view key, std::span<const Value> row) {
        if (sorter_->IsCandidate(key) && EncodePayload(row)) sorter_->AddEntry(key, bytes_);
      });
    } catch (const Error&) {
      if (sorter_->GetUsedBytes() <= context_.database_options.work_memory_bytes || !IsScanRepeatable()) throw;
      sorter_.reset();
    }
    if (sorter_) return sorter_->SortEntries();
    SampleSortKeys();
    SortNextRange();
  }

  // Calls `visit_row` with the sort key and the sort inputs of each remaining row.
  void ScanSortKeys(const auto& visit_row) {
    QueryMemory memory(context_);
    for (KeyBuffer key(memory); scanner_.ReadRow();) {
      const std::span<const Value> row = ProjectSortInputs(scanner_.GetRow());
      key.bytes.clear();
      key.AppendSortKeys(query_.sort_keys, row, context_);
      visit_row(key.bytes, row);
    }
  }

  // Whether another scan gives the sort the same entries, without side effects.
  [[nodiscard]] bool IsScanRepeatable() const {
    return !query_.locks_rows && !query_.is_distinct && sort_inputs_.empty() && !scanner_.HasVolatileFilter() &&
           query_.scans.front().table.generate_rows == nullptr;
  }

  void RestartScan() {
    scanner_.Close();
    scanner_.Open();
  }

  void SampleSortKeys() {
    passes_ = std::make_unique<SortPasses>(context_);
    RestartScan();
    ScanSortKeys([this](std::string_view key, std::span<const Value> row) {
      if (EncodePayload(row)) passes_->sample.AddRow(key, bytes_.size());
      if (passes_->sample.ExceedsPassLimit()) {
        throw Error(sql_state::kOutOfMemory, "a sort needs too many passes with the work memory limit of {} bytes",
                    passes_->memory.GetLimitBytes());
      }
    });
    passes_->boundaries = passes_->sample.ListBoundaries();
  }

  void SortNextRange() {
    const size_t range = passes_->next_range++;
    sorter_.emplace(context_, std::nullopt);
    RestartScan();
    ScanSortKeys([this, range](std::string_view key, std::span<const Value> row) {
      if (IsKeyInRange(key, passes_->boundaries, range) && EncodePayload(row)) sorter_->AddEntry(key, bytes_);
    });
    sorter_->SortEntries();
  }

  std::optional<std::string_view> ReadSortedPayload() {
    std::optional<std::string_view> payload = sorter_->ReadPayload();
    while (!payload && passes_ != nullptr && passes_->next_range <= passes_->boundaries.size()) {
      SortNextRange();
      payload = sorter_->ReadPayload();
    }
    return payload;
  }

  // Whether FOR UPDATE must recognize an unchanged row, so as not to call a volatile function for it again.
  [[nodiscard]] bool KeepsScannedVersions() const { return !sort_inputs_.empty() || scanner_.HasVolatileFilter(); }

  // Puts what the sort keeps of the current row into `bytes_`. Returns false if DISTINCT drops the row.
  bool EncodePayload(std::span<const Value> row) {
    const bool keeps_outputs = sort_inputs_.empty() && !query_.locks_rows;
    if (keeps_outputs || query_.is_distinct) ProjectOutput(row);
    if (!IsNewOutput()) return false;
    bytes_.clear();
    keeps_outputs ? EncodeResultRow(columns_, output_, bytes_) : EncodeSortInputs();
    if (!query_.locks_rows) return true;
    if (KeepsScannedVersions()) AppendRowColumn(TypeId::kBytea, std::string(scanner_.GetStoredValue()), bytes_);
    bytes_ += scanner_.GetKey();
    return true;
  }

  bool ReadSortedRow() {
    while (std::optional<std::string_view> payload = ReadSortedPayload()) {
      DecodeSortInputs(*payload);
      if (query_.locks_rows) {
        if (!LockSortedRow(*payload)) continue;
        ProjectOutput(sort_inputs_.empty() ? scanner_.GetRow() : sort_inputs_);
      } else if (sort_inputs_.empty()) {
        DecodeResultRow(columns_, *payload, output_);
      } else {
        ProjectOutput(sort_inputs_);
      }
      return true;
    }
    return false;
  }

  // As in PostgreSQL, the filter and the sort inputs are evaluated again if the row has changed since the scan.
  bool LockSortedRow(std::string_view payload) {
    if (!KeepsScannedVersions()) return scanner_.LockRow(payload) && scanner_.RecheckFilter();
    Value scanned_version;
    ReadRowColumn(TypeId::kBytea, payload, scanned_version);
    if (!scanner_.LockRow(payload)) return false;
    if (scanner_.GetStoredValue() == std::get<std::string>(scanned_version)) return true;
    if (!scanner_.RecheckFilter()) return false;
    ProjectSortInputs(scanner_.GetRow());
    return true;
  }

  const SelectQuery& query_;
  std::span<const ResultColumn> columns_;
  ExecutionContext& context_;
  std::unique_ptr<TableScanner> owned_scanner_;
  TableScanner& scanner_ = *owned_scanner_;
  uint64_t skip_count_;
  std::optional<uint64_t> remaining_count_;
  std::optional<KeySet> distinct_rows_;
  std::optional<Sorter> sorter_;
  // Null unless the sort has exceeded the work memory.
  std::unique_ptr<SortPasses> passes_;
  bool has_aggregated_ = false;
  Row output_;
  Row sort_inputs_;
  std::string bytes_;
};

}  // namespace

RowWindow EvaluateRowWindow(const std::optional<Expression>& offset, const std::optional<Expression>& limit,
                            ExecutionContext& context) {
  return {EvaluateRowCount(offset, "OFFSET", sql_state::kInvalidRowCountInOffset, context).value_or(0),
          EvaluateRowCount(limit, "LIMIT", sql_state::kInvalidRowCountInLimit, context)};
}

std::optional<uint64_t> GetScannedRowLimit(const SelectQuery& query, const RowWindow& window) {
  if (query.has_scan_per_aggregate) return 1;
  if (!window.limit || !query.aggregates.empty() || NeedsSort(query)) return std::nullopt;
  return window.offset + *window.limit;
}

std::unique_ptr<RowStream> OpenSelectStream(const SelectQuery& query, std::span<const ResultColumn> columns,
                                            ExecutionContext& context) {
  return std::make_unique<SelectStream>(query, columns, EvaluateRowWindow(query.offset, query.limit, context), context);
}

}  // namespace hexad::sql
