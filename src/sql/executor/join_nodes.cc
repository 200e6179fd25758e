// Every join but FULL JOIN is a loop that opens its inner side for each outer row. That side is an index lookup, a hash
// lookup, or one that changes from the first to the second as it runs (journal/decisions/query_executor.md).
#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"
#include "sql/executor/batch_reader.h"
#include "sql/executor/nodes.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

struct JoinNode : Node {
  JoinNode(NodePointer outer, NodePointer inner, JoinKind kind, bool is_batched)
      : Node({}, std::move(outer), std::move(inner)), kind(kind), is_batched(is_batched) {}

  [[nodiscard]] std::string Describe() const override {
    return kind == JoinKind::kLeft ? "Nested Loop Left Join" : "Nested Loop";
  }

  JoinKind kind;
  bool is_batched;
};

class JoinOperator final : public Operator {
 public:
  JoinOperator(const JoinNode& node, Execution& execution)
      : node_(node),
        execution_(execution),
        outer_(*node.children[0], execution),
        inner_(node.children[1]->CreateOperator(execution)) {}

  void Open() override {
    is_inner_open_ = false;
    outer_.Open();
  }

  bool ReadRow() override {
    if (is_inner_open_ && inner_->ReadRow()) return true;
    while (outer_.ReadRow(node_.is_batched && inner_->LooksUpKeys(), [this] { inner_->RequestReads(); })) {
      inner_->Open();
      is_inner_open_ = inner_->ReadRow();
      if (is_inner_open_) return true;
      if (node_.kind == JoinKind::kLeft) {
        execution_.SetNulls(node_.children[1]->output_slots.GetSlots());
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool LooksUpKeys() const override { return outer_.GetSource().LooksUpKeys(); }
  void RequestReads() override { outer_.GetSource().RequestReads(); }
  TableScanner* FindFirstScanner() override { return outer_.GetSource().FindFirstScanner(); }

 private:
  const JoinNode& node_;
  Execution& execution_;
  BatchReader outer_;
  std::unique_ptr<Operator> inner_;
  bool is_inner_open_ = false;
};

// The rows of a node by their join keys. Those of one key keep their order.
class JoinTable {
 public:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  JoinTable(const JoinKeys& keys, const Node& stored, Execution& execution)
      : keys_(keys),
        slots_(stored.output_slots.GetSlots()),
        execution_(execution),
        key_table_(execution.memory),
        chains_(&execution.memory),
        next_rows_(&execution.memory),
        rows_(execution.memory),
        key_(execution.memory) {}

  // A row with a NULL key matches nothing, and is stored only if `keeps_unmatchable`.
  void AddRow(bool keeps_unmatchable) {
    const bool can_match = EncodeKey(keys_.build);
    if (!can_match && !keeps_unmatchable) return;
    const auto row = static_cast<uint32_t>(rows_.GetSize());
    rows_.Append(execution_.EncodeSlots(slots_));
    next_rows_.push_back(kNoRow);
    if (!can_match) return;
    const auto [number, is_new] = key_table_.AddKey(key_.bytes);
    if (is_new) {
      chains_.push_back({row, row});
    } else {
      next_rows_[std::exchange(chains_[number].last_row, row)] = row;
    }
  }

  void StartProbe() {
    // As in PostgreSQL, no probe key is computed for an empty table.
    const bool can_match = rows_.GetSize() > 0 && EncodeKey(keys_.probe);
    const std::optional<uint32_t> number = can_match ? key_table_.FindKey(key_.bytes) : std::nullopt;
    next_match_ = number ? chains_[*number].first_row : kNoRow;
  }

  // Loads the next row that matches, and returns its number or kNoRow.
  uint32_t ReadMatch() {
    while (next_match_ != kNoRow) {
      const uint32_t row = std::exchange(next_match_, next_rows_[next_match_]);
      if (next_match_ != kNoRow) execution_.context.transaction.CheckForInterrupt();
      LoadRow(row);
      if (execution_.Satisfies(keys_.condition)) return row;
    }
    return kNoRow;
  }

  void LoadRow(uint32_t row) { execution_.DecodeSlots(slots_, rows_[row]); }
  [[nodiscard]] size_t GetRowCount() const { return rows_.GetSize(); }

 private:
  struct Chain {
    uint32_t first_row;
    uint32_t last_row;
  };

  // Returns false if a value is NULL.
  bool EncodeKey(std::span<const Expression> expressions) {
    key_.bytes.clear();
    for (const Expression& expression : expressions) {
      const Value& value = execution_.Evaluate(expression);
      if (IsNull(value)) return false;
      key_.AppendColumn(expression.type.id, value);
    }
    return true;
  }

  const JoinKeys& keys_;
  const std::span<const Slot> slots_;
  Execution& execution_;
  KeyTable key_table_;
  std::pmr::vector<Chain> chains_;
  std::pmr::vector<uint32_t> next_rows_;
  ByteStringList rows_;
  KeyBuffer key_;
  uint32_t next_match_ = kNoRow;
};

struct KeyedNode : Node {
  KeyedNode(NodePointer first, NodePointer second, JoinKeys keys)
      : Node({}, std::move(first), std::move(second)), keys(std::move(keys)) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots = program.ListUsedSlots(keys.build);
    slots |= program.ListUsedSlots(keys.probe);
    return slots |= program.ListUsedSlots(keys.condition);
  }

  JoinKeys keys;
};

struct HashLookupNode : KeyedNode {
  HashLookupNode(NodePointer stored, JoinKeys keys, NodePointer direct, bool is_optional)
      : KeyedNode(std::move(stored), std::move(direct), std::move(keys)), is_optional(is_optional) {}

  [[nodiscard]] std::string Describe() const override {
    if (keys.build.empty()) return "Materialize";
    return children.size() > 1 && is_optional ? "Index Lookup, then Hash Lookup if repeated often" : "Hash Lookup";
  }

  bool is_optional;
};

class HashLookupOperator final : public Operator {
 public:
  HashLookupOperator(const HashLookupNode& node, Execution& execution)
      : node_(node),
        execution_(execution),
        direct_(node.children.size() > 1 ? node.children[1]->CreateOperator(execution) : nullptr) {}

  void Open() override {
    if (watcher_.HaveChanged(*node_.children[0], execution_)) {
      table_.reset();
      state_ = State::kIncomplete;
      open_count_ = 0;
    }
    ++open_count_;
    if (state_ == State::kIncomplete) {
      // BatchReader can defer an error, and the next Open must not continue the failed build.
      absl::Cleanup discard_table = [this] { watcher_.Invalidate(); };
      AdvanceBuild();
      std::move(discard_table).Cancel();
    }
    state_ == State::kComplete ? table_->StartProbe() : direct_->Open();
  }

  bool ReadRow() override {
    return state_ == State::kComplete ? table_->ReadMatch() != JoinTable::kNoRow : direct_->ReadRow();
  }

  [[nodiscard]] bool LooksUpKeys() const override {
    return state_ != State::kComplete && direct_ != nullptr && direct_->LooksUpKeys();
  }
  void RequestReads() override { direct_->RequestReads(); }

 private:
  enum class State { kIncomplete, kComplete, kAbandoned };

  // No statistics say whether the table is small. So each lookup by index pays for storing a few rows, which wastes at
  // most about as much time as the lookups take, and saves most of it once they outnumber the rows.
  static constexpr size_t kLookupsBeforeBuild = 256;
  static constexpr size_t kStoredRowsPerLookup = 4;
  // An optional table leaves most of the work memory to the operators that need it.
  static constexpr size_t kOptionalMemoryDivisor = 4;

  void AdvanceBuild() {
    const bool is_incremental = node_.is_optional && !node_.keys.build.empty();
    if (direct_ != nullptr && open_count_ <= (is_incremental ? kLookupsBeforeBuild : 1)) return;
    if (!node_.is_optional) return StoreRows(SIZE_MAX);
    try {
      StoreRows(is_incremental ? kStoredRowsPerLookup : SIZE_MAX);
    } catch (const Error& error) {
      if (error.sql_state != std::string_view(sql_state::kOutOfMemory)) throw;
      AbandonTable();
    }
  }

  void StoreRows(size_t max_row_count) {
    if (!table_) {
      if (stored_ == nullptr) stored_ = node_.children[0]->CreateOperator(execution_);
      table_.emplace(node_.keys, *node_.children[0], execution_);
      stored_->Open();
    }
    const QueryMemory& memory = execution_.memory;
    for (size_t row_count = 0; row_count < max_row_count; ++row_count) {
      if (!stored_->ReadRow()) {
        RecordProbe("sql.hash_table_built");
        state_ = State::kComplete;
        return;
      }
      table_->AddRow(/*keeps_unmatchable=*/false);
      if (node_.is_optional && memory.GetUsedBytes() > memory.GetLimitBytes() / kOptionalMemoryDivisor)
        return AbandonTable();
    }
  }

  void AbandonTable() {
    RecordProbe("sql.hash_table_abandoned");
    state_ = State::kAbandoned;
    table_.reset();
  }

  const HashLookupNode& node_;
  Execution& execution_;
  const std::unique_ptr<Operator> direct_;
  std::unique_ptr<Operator> stored_;
  FreeSlotWatcher watcher_;
  std::optional<JoinTable> table_;
  State state_ = State::kIncomplete;
  size_t open_count_ = 0;
};

struct FullJoinNode : KeyedNode {
  using KeyedNode::KeyedNode;

  [[nodiscard]] std::string Describe() const override { return "Hash Full Join"; }
};

class FullJoinOperator final : public UnaryOperator {
 public:
  FullJoinOperator(const FullJoinNode& node, Execution& execution)
      : UnaryOperator(node, execution),
        node_(node),
        stored_(node.children[1]->CreateOperator(execution)),
        is_matched_(&execution.memory) {}

  void Open() override {
    table_.emplace(node_.keys, *node_.children[1], GetExecution());
    for (stored_->Open(); stored_->ReadRow();) table_->AddRow(/*keeps_unmatchable=*/true);
    is_matched_.assign(table_->GetRowCount(), false);
    next_unmatched_row_.reset();
    GetChild().Open();
  }

  bool ReadRow() override {
    if (!next_unmatched_row_) {
      if (ReadMatch()) return true;
      if (GetChild().ReadRow()) {
        table_->StartProbe();
        if (!ReadMatch()) GetExecution().SetNulls(node_.children[1]->output_slots.GetSlots());
        return true;
      }
      next_unmatched_row_ = 0;
    }
    while (*next_unmatched_row_ < is_matched_.size()) {
      const uint32_t row = (*next_unmatched_row_)++;
      if (is_matched_[row]) continue;
      GetExecution().context.transaction.CheckForInterrupt();
      GetExecution().SetNulls(node_.children[0]->output_slots.GetSlots());
      table_->LoadRow(row);
      return true;
    }
    return false;
  }

 private:
  bool ReadMatch() {
    const uint32_t row = table_->ReadMatch();
    if (row != JoinTable::kNoRow) is_matched_[row] = true;
    return row != JoinTable::kNoRow;
  }

  const FullJoinNode& node_;
  const std::unique_ptr<Operator> stored_;
  std::optional<JoinTable> table_;
  std::pmr::vector<bool> is_matched_;
  // Set once the outer side has ended.
  std::optional<uint32_t> next_unmatched_row_;
};

}  // namespace

NodePointer MakeJoin(NodePointer outer, NodePointer inner, JoinKind kind, bool is_batched) {
  return std::make_unique<NodeWithOperator<JoinNode, JoinOperator>>(std::move(outer), std::move(inner), kind,
                                                                    is_batched);
}

NodePointer MakeHashLookup(NodePointer stored, JoinKeys keys, NodePointer direct, bool is_optional) {
  return std::make_unique<NodeWithOperator<HashLookupNode, HashLookupOperator>>(std::move(stored), std::move(keys),
                                                                                std::move(direct), is_optional);
}

NodePointer MakeFullJoin(NodePointer outer, NodePointer stored, JoinKeys keys) {
  return std::make_unique<NodeWithOperator<FullJoinNode, FullJoinOperator>>(std::move(outer), std::move(stored),
                                                                            std::move(keys));
}

}  // namespace hexad::sql
