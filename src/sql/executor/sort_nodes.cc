// ORDER BY and DISTINCT.
#include <atomic>

#include "runtime/synchronization.h"
#include "sql/executor/execution.h"
#include "sql/executor/key_sample.h"
#include "sql/executor/nodes.h"
#include "sql/executor/parallel_scan.h"
#include "sql/statements/row_buffer.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

struct SortNode : Node {
  SortNode(NodePointer child, SortSpecification sort) : Node({}, std::move(child)), specification(std::move(sort)) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots;
    for (const SortKey& key : specification.keys) slots |= program.ListUsedSlots(key.expression);
    if (specification.bound_slot) slots |= SlotSet(std::vector{*specification.bound_slot});
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return "Sort"; }

  SortSpecification specification;
};

// If a repeatable input exceeds the work memory, the first pass only samples its keys, and each further one sorts a
// range.
class SortOperator final : public UnaryOperator {
 public:
  SortOperator(const SortNode& node, Execution& execution)
      : UnaryOperator(node, execution), node_(node), sample_(execution.memory, execution.memory.GetLimitBytes()) {
    execution.buffer_gauges.emplace_back(
        [this] { return key_.GetUnchargedBytes() + (sorter_ ? sorter_->GetUnchargedBytes() : 0); });
  }

  void Open() override {
    Execution& execution = GetExecution();
    const SortSpecification& specification = node_.specification;
    std::optional<uint64_t> bound;
    if (specification.bound_slot && !IsNull(execution.slots[*specification.bound_slot])) {
      bound = std::get<int64_t>(execution.slots[*specification.bound_slot]);
    }
    boundaries_.clear();
    next_range_ = 0;
    sample_.Clear();
    sorter_.emplace(execution.context, bound);
    GetChild().Open();
    if (!TryReadInParallel(std::nullopt)) ReadAllRows(specification.is_input_repeatable && !bound);
    if (sorter_) return sorter_->SortEntries();
    boundaries_ = sample_.ListBoundaries();
    SortNextRange();
  }

  bool ReadRow() override {
    std::optional<std::string_view> payload;
    while (!(payload = sorter_->ReadPayload())) {
      if (next_range_ == 0 || next_range_ > boundaries_.size()) {
        sorter_.reset();
        return false;
      }
      SortNextRange();
    }
    GetExecution().DecodeSlots(node_.output_slots.GetSlots(), *payload);
    return true;
  }

  [[nodiscard]] bool LooksUpKeys() const override { return GetChild().LooksUpKeys(); }
  void RequestReads() override { GetChild().RequestReads(); }

 private:
  // A worker hands its entries over whenever it has this many bytes of them.
  static constexpr size_t kMaxWorkerBytes = size_t{4} << 20;

  // The first pass. If it `is_sampled`, it discards `sorter_` instead of failing when that is full.
  void ReadAllRows(bool is_sampled) {
    std::exception_ptr memory_error;
    for (uint64_t row_index = 0; ReadKey(); ++row_index) {
      if (node_.specification.is_stable) AppendBigEndian(row_index, key_.bytes);
      if (sorter_ && !sorter_->IsCandidate(key_.bytes)) continue;
      const std::string_view payload = EncodePayload();
      if (is_sampled) sample_.AddRow(key_.bytes, payload.size());
      try {
        if (sorter_) sorter_->AddEntry(key_.bytes, payload);
      } catch (const Error& error) {
        if (!is_sampled || error.sql_state != std::string_view(sql_state::kOutOfMemory)) throw;
        memory_error = std::current_exception();
        sorter_.reset();
      }
      if (memory_error && sample_.ExceedsPassLimit()) std::rethrow_exception(memory_error);
    }
  }

  // The pass for `range`, or else the first pass. Returns false, having changed nothing, if no workers ran or if the
  // pass lacked memory.
  bool TryReadInParallel(std::optional<size_t> range) {
    FiberMutex mutex;
    std::atomic<bool> is_full = false;
    const auto take_entries = [&](Sorter& entries) {
      entries.SortPendingEntries();
      const std::scoped_lock lock(mutex);
      if (!range && !is_full &&
          sorter_->GetUsedBytes() + entries.GetUsedBytes() > GetExecution().memory.GetLimitBytes()) {
        is_full = true;
        sorter_.reset();
      }
      if (!is_full) sorter_->TakeEntries(entries);
    };
    const auto run_worker = [&](const ScanWorker& worker) {
      SortOperator part(static_cast<const SortNode&>(worker.node), worker.execution);
      KeySample sample(worker.execution.memory, GetExecution().memory.GetLimitBytes());
      Sorter entries(worker.execution.context, std::nullopt);
      const size_t max_bytes = std::min(kMaxWorkerBytes, worker.execution.memory.GetLimitBytes() / 2);
      while (worker.open_next_range(part.GetChild())) {
        while (part.ReadKey()) {
          if (range && !IsKeyInRange(part.key_.bytes, boundaries_, *range)) continue;
          const std::string_view payload = part.EncodePayload();
          if (!range) sample.AddRow(part.key_.bytes, payload.size());
          if (is_full) continue;
          entries.AddEntry(part.key_.bytes, payload);
          if (entries.GetUsedBytes() >= max_bytes) take_entries(entries);
        }
      }
      take_entries(entries);
      const std::scoped_lock lock(mutex);
      sample_.AddSample(sample);
    };
    try {
      if (!TryScanInParallel(node_, node_.specification.plan_copy, GetChild(), GetExecution(), run_worker))
        return false;
      if (!sample_.ExceedsPassLimit()) return true;
    } catch (const Error& error) {
      if (error.sql_state != std::string_view(sql_state::kOutOfMemory)) throw;
    }
    if (!range) sample_.Clear();
    sorter_.emplace(GetExecution().context, std::nullopt);
    return false;
  }

  // Reads a row of the child, and sets `key_`.
  bool ReadKey() {
    if (!GetChild().ReadRow()) return false;
    key_.bytes.clear();
    key_.AppendSortKeys(node_.specification.keys, GetExecution().slots, GetExecution().context);
    return true;
  }

  std::string_view EncodePayload() { return GetExecution().EncodeSlots(node_.output_slots.GetSlots()); }

  void SortNextRange() {
    const size_t range = next_range_++;
    sorter_.emplace(GetExecution().context, std::nullopt);
    GetChild().Open();
    if (!TryReadInParallel(range)) {
      while (ReadKey()) {
        if (IsKeyInRange(key_.bytes, boundaries_, range)) sorter_->AddEntry(key_.bytes, EncodePayload());
      }
    }
    sorter_->SortEntries();
  }

  const SortNode& node_;
  KeySample sample_;
  // They point into `sample_`.
  std::vector<std::string_view> boundaries_;
  // Zero if one pass has sorted all rows.
  size_t next_range_ = 0;
  std::optional<Sorter> sorter_;
  KeyBuffer key_{GetExecution().memory};
};

struct DistinctNode : Node {
  DistinctNode(NodePointer child, std::vector<Slot> key_slots, bool is_sorted)
      : Node({}, std::move(child)), key_slots(std::move(key_slots)), is_sorted(is_sorted) {}

  SlotSet PrepareSelf(Program&) override { return SlotSet(key_slots); }
  [[nodiscard]] std::string Describe() const override { return is_sorted ? "Unique" : "Hash Distinct"; }

  std::vector<Slot> key_slots;
  bool is_sorted;
};

class DistinctOperator final : public UnaryOperator {
 public:
  DistinctOperator(const DistinctNode& node, Execution& execution)
      : UnaryOperator(node, execution), node_(node), keys_(execution.memory) {}

  void Open() override {
    keys_.Clear();
    GetChild().Open();
  }

  bool ReadRow() override {
    while (GetChild().ReadRow()) {
      const std::string_view key = GetExecution().EncodeKey(node_.key_slots);
      if (node_.is_sorted && keys_.GetSize() > 0 && keys_.GetKey(0) != key) keys_.Clear();
      if (keys_.AddKey(key).second) return true;
    }
    keys_.Clear();
    return false;
  }

 private:
  const DistinctNode& node_;
  KeyTable keys_;
};

}  // namespace

NodePointer MakeSort(NodePointer child, SortSpecification specification) {
  return std::make_unique<NodeWithOperator<SortNode, SortOperator>>(std::move(child), std::move(specification));
}

NodePointer MakeDistinct(NodePointer child, std::vector<Slot> key_slots, bool is_sorted) {
  return std::make_unique<NodeWithOperator<DistinctNode, DistinctOperator>>(std::move(child), std::move(key_slots),
                                                                            is_sorted);
}

}  // namespace hexad::sql
