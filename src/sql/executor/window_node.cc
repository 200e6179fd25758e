// Window functions. The operator buffers one *segment* of rows at a time: a partition, or only a group of peers if no
// function looks beyond it, so that a running total takes constant memory.
#include <array>
#include <list>

#include "sql/executor/aggregator.h"
#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"
#include "sql/expression/coercion.h"
#include "sql/row_codec.h"
#include "sql/types/array.h"
#include "sql/types/float.h"

namespace hexad::sql {
namespace {

constexpr char kInvalidFrameSize[] = "22013";
constexpr char kInvalidArgumentForNtile[] = "22014";
constexpr char kInvalidArgumentForNthValue[] = "22016";

// The first three depend only on earlier rows.
// clang-format off
enum class WindowFunction {
  kRowNumber, kRank, kDenseRank, kPercentRank, kCumulativeDistribution, kTile, kLag, kLead, kFirstValue, kLastValue,
  kNthValue, kAggregate,
};
constexpr auto kWindowFunctionNames = std::to_array<std::string_view>({
    "row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile", "lag", "lead", "first_value",
    "last_value", "nth_value"});
// clang-format on
using enum WindowFunction;

WindowFunction IdentifyFunction(const WindowCall& call) {
  const auto* name = std::ranges::find(kWindowFunctionNames, GetFunction(call.function.call.detail).name);
  return static_cast<WindowFunction>(name - kWindowFunctionNames.begin());
}

bool LooksBeyondPeers(const WindowCall& call) {
  if (const WindowFunction function = IdentifyFunction(call); function != kAggregate) return function > kDenseRank;
  return call.start.kind != FrameBound::Kind::kUnbounded || call.end.kind != FrameBound::Kind::kCurrentRow;
}

// A split frame keeps one aggregate state for each block of this many rows, and for each row of one block.
constexpr int64_t kSuffixBlockRowCount = 256;

// Whether the frame's start moves, and the results for two parts of a frame can be merged. The sum of floats depends on
// their order, and an extreme of strings or arrays could be stored once for each row.
bool CanSplitFrame(const WindowCall& call) {
  const Aggregate& aggregate = call.function;
  const TypeId type = aggregate.call.type.id;
  return call.start.kind != FrameBound::Kind::kUnbounded &&
         !GetFunction(aggregate.call.detail).aggregate->is_order_sensitive && !IsFloat(type) && !IsArray(type) &&
         GetCategory(type) != TypeCategory::kString && !HasSideEffects(aggregate.call) &&
         !(aggregate.filter && HasSideEffects(*aggregate.filter));
}

SlotSet ListResultSlots(std::span<const WindowCall> calls) {
  std::vector<Slot> slots;
  std::ranges::transform(calls, std::back_inserter(slots), &WindowCall::slot);
  return SlotSet(std::move(slots));
}

struct WindowNode : Node {
  WindowNode(NodePointer child, std::vector<WindowCall> list)
      : Node(ListResultSlots(list), std::move(child)), calls(std::move(list)) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots = program.ListUsedSlots(calls[0].partition_keys);
    for (const SortKey& key : calls[0].order) slots |= program.ListUsedSlots(key.expression);
    for (WindowCall& call : calls) {
      VisitAggregateInputs(call.function, [&](Expression& input) { slots |= program.ListUsedSlots(input); });
      slots |= program.ListUsedSlots(call.start.offset);
      slots |= program.ListUsedSlots(call.end.offset);
    }
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return "WindowAgg"; }

  std::vector<WindowCall> calls;
};

// Rows are numbered from 0 within their partition.
class WindowOperator final : public UnaryOperator {
 public:
  WindowOperator(const WindowNode& node, Execution& execution)
      : UnaryOperator(node, execution),
        keys_(node.calls[0]),
        row_slots_(node.children[0]->output_slots.GetSlots()),
        buffers_partition_(std::ranges::any_of(node.calls, LooksBeyondPeers)),
        rows_(execution.memory),
        peer_ends_(&execution.memory) {
    for (const WindowCall& call : node.calls) {
      CallState& state = states_.emplace_back(call);
      if (state.function != kAggregate) continue;
      state.aggregator.emplace(call.function, execution.context, execution.memory);
      if (!CanSplitFrame(call)) continue;
      state.block_suffixes.emplace(call.function, execution.context, execution.memory);
      state.suffixes.emplace(call.function, execution.context, execution.memory);
      state.merged_parts.emplace(call.function, execution.context, execution.memory);
    }
    execution.buffer_gauges.emplace_back([this] {
      return next_row_.capacity() + partition_key_.GetUnchargedBytes() + peer_key_.GetUnchargedBytes() +
             key_.GetUnchargedBytes();
    });
  }

  void Open() override {
    for (CallState& state : states_) {
      state.start_offset = EvaluateOffset(state.call.start);
      state.end_offset = EvaluateOffset(state.call.end);
    }
    GetChild().Open();
    rows_.Clear();
    position_ = segment_start_ = 0;
    has_next_row_ = GetChild().ReadRow();
    if (has_next_row_) ClassifyNextRow();
    starts_partition_ = true;
  }

  bool ReadRow() override {
    if (position_ == GetSegmentEnd() && !ReadSegment()) return false;
    Execution& execution = GetExecution();
    execution.context.transaction.CheckForInterrupt();
    if (position_ == peer_end_) {
      peer_start_ = std::exchange(peer_end_, peer_ends_[next_peer_group_++]);
      ++dense_rank_;
    }
    for (CallState& state : states_) execution.SetSlot(state.call.slot, ComputeResult(state));
    LoadRow(position_++);
    return true;
  }

 private:
  struct CallState {
    explicit CallState(const WindowCall& call) : call(call), function(IdentifyFunction(call)) {}

    const WindowCall& call;
    WindowFunction function;
    int64_t start_offset = 0;
    int64_t end_offset = 0;
    // It has the rows in [aggregated_start, aggregated_end).
    std::optional<Aggregator> aggregator;
    std::optional<int64_t> aggregated_start;
    int64_t aggregated_end = 0;
    // Set if CanSplitFrame. Group n of `block_suffixes` has the n + 1 blocks before `aggregated_start`. Group n of
    // `suffixes` has `suffix_block_count` blocks, and the n + 1 rows before them.
    std::optional<Aggregator> block_suffixes;
    std::optional<Aggregator> suffixes;
    std::optional<int64_t> suffix_block_count;
    std::optional<Aggregator> merged_parts;
    // For ntile: the first argument of the partition that is not NULL, or else 0, and the row that had it.
    int64_t tile_count = 0;
    int64_t first_tiled_position = 0;
  };

  // Negative for PRECEDING.
  int64_t EvaluateOffset(const FrameBound& bound) {
    constexpr int64_t kMaxOffset = int64_t{1} << 60;
    if (!bound.offset) return 0;
    const Value& value = GetExecution().Evaluate(*bound.offset);
    if (IsNull(value)) throw Error(sql_state::kNullValueNotAllowed, "frame offset must not be null");
    if (std::get<int64_t>(value) < 0) throw Error(kInvalidFrameSize, "frame offset must not be negative");
    return std::min(std::get<int64_t>(value), kMaxOffset) * (bound.kind == FrameBound::Kind::kPreceding ? -1 : 1);
  }

  // Stores the child's row, and compares its keys with those of the previous one.
  void ClassifyNextRow() {
    Execution& execution = GetExecution();
    loaded_position_.reset();
    next_row_ = execution.EncodeSlots(row_slots_);
    key_.bytes.clear();
    for (const Expression& key : keys_.partition_keys) key_.AppendColumn(key.type.id, execution.Evaluate(key));
    starts_partition_ = key_.bytes != partition_key_.bytes;
    key_.SwapContents(partition_key_);
    key_.bytes.clear();
    key_.AppendSortKeys(keys_.order, execution.slots, execution.context);
    starts_peer_group_ = starts_partition_ || key_.bytes != peer_key_.bytes;
    key_.SwapContents(peer_key_);
  }

  bool ReadSegment() {
    rows_.Clear();
    if (!has_next_row_) return false;
    if (starts_partition_) {
      position_ = peer_end_ = dense_rank_ = 0;
      for (CallState& state : states_) state.aggregated_start.reset();
    }
    segment_start_ = position_;
    peer_ends_.clear();
    next_peer_group_ = 0;
    GetExecution().DecodeSlots(row_slots_, next_row_);
    do {
      rows_.Append(next_row_);
      has_next_row_ = GetChild().ReadRow();
      if (has_next_row_) ClassifyNextRow();
      if (!has_next_row_ || starts_peer_group_) peer_ends_.push_back(GetSegmentEnd());
    } while (has_next_row_ && !(buffers_partition_ ? starts_partition_ : starts_peer_group_));
    loaded_position_.reset();
    return true;
  }

  [[nodiscard]] int64_t GetSegmentEnd() const { return segment_start_ + static_cast<int64_t>(rows_.GetSize()); }

  void LoadRow(int64_t position) {
    if (std::exchange(loaded_position_, position) != position)
      GetExecution().DecodeSlots(row_slots_, rows_[position - segment_start_]);
  }

  Value EvaluateArgument(const CallState& state, size_t index, int64_t position) {
    LoadRow(position);
    return GetExecution().Evaluate(state.call.function.call.operands[index]);
  }

  // The first row of the frame, and the one after its last.
  [[nodiscard]] std::pair<int64_t, int64_t> FindFrame(const CallState& state) const {
    const WindowCall& call = state.call;
    int64_t start = call.is_frame_in_rows ? position_ + state.start_offset : peer_start_;
    int64_t end = call.is_frame_in_rows ? position_ + 1 + state.end_offset : peer_end_;
    if (call.start.kind == FrameBound::Kind::kUnbounded) start = 0;
    if (call.end.kind == FrameBound::Kind::kUnbounded) end = GetSegmentEnd();
    start = std::clamp<int64_t>(start, 0, GetSegmentEnd());
    return {start, std::clamp(end, start, GetSegmentEnd())};
  }

  void AddRow(Aggregator& aggregator, int64_t position, uint32_t group) {
    GetExecution().context.transaction.CheckForInterrupt();
    LoadRow(position);
    aggregator.AddRow(GetExecution().slots, group);
  }

  // For the whole blocks between `start` and `aggregated_start`.
  void ComputeBlockSuffixes(CallState& state, int64_t start) {
    Aggregator& suffixes = *state.block_suffixes;
    suffixes.Reset();
    state.suffix_block_count.reset();
    uint32_t group = 0;
    for (int64_t end = *state.aggregated_start; end - kSuffixBlockRowCount > start; end -= kSuffixBlockRowCount) {
      suffixes.AddGroup();
      for (int64_t position = end - kSuffixBlockRowCount; position < end; ++position) AddRow(suffixes, position, group);
      if (group > 0) suffixes.MergeGroup(suffixes, group - 1, group);
      ++group;
    }
  }

  // Returns the group of `suffixes` that has the rows from `start` to `aggregated_start`. `start` never falls.
  uint32_t ComputeSuffix(CallState& state, int64_t start) {
    const int64_t block_count = (*state.aggregated_start - 1 - start) / kSuffixBlockRowCount;
    const int64_t end = *state.aggregated_start - block_count * kSuffixBlockRowCount;
    if (std::exchange(state.suffix_block_count, block_count) != block_count) {
      Aggregator& suffixes = *state.suffixes;
      suffixes.Reset();
      for (uint32_t group = 0; group < end - start; ++group) {
        suffixes.AddGroup();
        AddRow(suffixes, end - 1 - group, group);
        if (group > 0) suffixes.MergeGroup(suffixes, group - 1, group);
        if (group == 0 && block_count > 0) suffixes.MergeGroup(*state.block_suffixes, block_count - 1, group);
      }
    }
    return end - 1 - start;
  }

  // Aggregates have no inverse. So once the frame's start passes `aggregated_start`, the frame is computed again, if
  // possible with its suffixes. Each row is then read at most three times.
  Value ComputeAggregate(CallState& state) {
    const auto [start, end] = FindFrame(state);
    if (!state.aggregated_start || start > *state.aggregated_start) {
      state.aggregator->Reset();
      state.aggregator->AddGroup();
      state.aggregated_start = state.aggregated_end = state.suffixes ? end : start;
      if (state.suffixes) ComputeBlockSuffixes(state, start);
    }
    for (; state.aggregated_end < end; ++state.aggregated_end) AddRow(*state.aggregator, state.aggregated_end, 0);
    if (start == *state.aggregated_start) return state.aggregator->GetResult(0);
    state.merged_parts->Reset();
    state.merged_parts->AddGroup();
    state.merged_parts->MergeGroup(*state.suffixes, ComputeSuffix(state, start), 0);
    state.merged_parts->MergeGroup(*state.aggregator, 0, 0);
    return state.merged_parts->GetResult(0);
  }

  Value ComputeTile(CallState& state) {
    if (position_ == 0 || state.tile_count == 0) {
      const Value count = EvaluateArgument(state, 0, position_);
      state.tile_count = IsNull(count) ? 0 : std::get<int64_t>(count);
      state.first_tiled_position = position_;
      if (IsNull(count)) return {};
      if (state.tile_count <= 0) throw Error(kInvalidArgumentForNtile, "argument of ntile must be greater than zero");
    }
    // The first tiles have one more row.
    const int64_t position = position_ - state.first_tiled_position;
    const int64_t size = GetSegmentEnd() / state.tile_count;
    const int64_t larger_count = GetSegmentEnd() % state.tile_count;
    if (position < larger_count * (size + 1)) return position / (size + 1) + 1;
    return (position - larger_count) / size + 1;
  }

  Value GetNeighborValue(const CallState& state) {
    const size_t argument_count = state.call.function.call.operands.size();
    const Value distance = argument_count > 1 ? EvaluateArgument(state, 1, position_) : int64_t{1};
    if (IsNull(distance)) return {};
    const int64_t position = position_ + (state.function == kLag ? -1 : 1) * std::get<int64_t>(distance);
    if (position >= 0 && position < GetSegmentEnd()) return EvaluateArgument(state, 0, position);
    return argument_count > 2 ? EvaluateArgument(state, 2, position_) : Value();
  }

  Value GetFrameValue(const CallState& state) {
    const auto [start, end] = FindFrame(state);
    int64_t position = state.function == kLastValue ? end - 1 : start;
    if (state.function == kNthValue) {
      const Value number = EvaluateArgument(state, 1, position_);
      if (IsNull(number)) return {};
      if (std::get<int64_t>(number) <= 0)
        throw Error(kInvalidArgumentForNthValue, "argument of nth_value must be greater than zero");
      position += std::get<int64_t>(number) - 1;
    }
    return position >= start && position < end ? EvaluateArgument(state, 0, position) : Value();
  }

  Value ComputeResult(CallState& state) {
    const auto divide = [](int64_t count, int64_t total) {
      return EncodeFloat(total == 0 ? 0 : static_cast<double>(count) / static_cast<double>(total));
    };
    switch (state.function) {
      case kRowNumber:
        return position_ + 1;
      case kRank:
        return peer_start_ + 1;
      case kDenseRank:
        return dense_rank_;
      case kPercentRank:
        return divide(peer_start_, GetSegmentEnd() - 1);
      case kCumulativeDistribution:
        return divide(peer_end_, GetSegmentEnd());
      case kTile:
        return ComputeTile(state);
      case kLag:
      case kLead:
        return GetNeighborValue(state);
      case kAggregate:
        return ComputeAggregate(state);
      default:
        return GetFrameValue(state);
    }
  }

  const WindowCall& keys_;
  const std::span<const Slot> row_slots_;
  const bool buffers_partition_;
  std::list<CallState> states_;

  // The child's last row, which is not in the segment.
  bool has_next_row_ = false;
  std::string next_row_;
  bool starts_partition_ = false;
  bool starts_peer_group_ = false;
  KeyBuffer partition_key_{GetExecution().memory};
  KeyBuffer peer_key_{GetExecution().memory};
  KeyBuffer key_{GetExecution().memory};

  ByteStringList rows_;
  int64_t segment_start_ = 0;
  // Where each group of peers in the segment ends.
  std::pmr::vector<int64_t> peer_ends_;
  size_t next_peer_group_ = 0;
  // Of the row that is in the slots.
  std::optional<int64_t> loaded_position_;
  // Of the next row to return.
  int64_t position_ = 0;
  int64_t peer_start_ = 0;
  int64_t peer_end_ = 0;
  int64_t dense_rank_ = 0;
};

}  // namespace

NodePointer MakeWindow(NodePointer child, std::vector<WindowCall> calls) {
  return std::make_unique<NodeWithOperator<WindowNode, WindowOperator>>(std::move(child), std::move(calls));
}

}  // namespace hexad::sql
