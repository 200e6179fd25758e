// The part of SessionTransaction that uses counters.
#include "engine/transaction/session_transaction.h"

namespace hexad::engine {
namespace {

constexpr size_t kMaxSessionCounterCount = 64;

}  // namespace

void SessionTransaction::SetCounter(TreeId tree, CounterState state) {
  Lsn lsn;
  GetCounter(tree).SetState(context_, state, lsn);
  RecordObservation(lsn);
}

std::optional<int64_t> SessionTransaction::AdvanceCounter(TreeId tree, const CounterRules& rules) {
  Lsn lsn;
  const std::optional<int64_t> value = GetCounter(tree).Advance(context_, rules, lsn);
  counter_lsn_ = std::max(counter_lsn_, lsn);
  RecordObservation(lsn);
  return value;
}

CounterState SessionTransaction::ReadCounter(TreeId tree) {
  if (!is_writer_) {
    std::string value;
    ReadEntry(GetStatementSnapshot(), 0, tree, kCounterKey, value);
    return DecodeCounterState(value);
  }
  Lsn lsn;
  const CounterState state = GetCounter(tree).GetState(lsn);
  RecordObservation(lsn);
  return state;
}

Counter& SessionTransaction::GetCounter(TreeId tree) {
  CheckWritable();
  if (const auto entry = counters_.find(tree); entry != counters_.end()) return *entry->second;
  std::shared_ptr<Counter> counter = engine_.counters.FindCounter(tree);
  if (counter == nullptr) {
    // No session of this writer has changed the tree, so any snapshot that has it shows its latest state.
    CounterState state;
    if (FindCreatedTree(tree) == nullptr) {
      std::string value;
      Snapshot snapshot(engine_.snapshots);
      snapshot.Acquire(context_.loop, engine_.snapshots.GetSchemaLsn());
      reader_.ReadEntry(GetLatestRoot(tree), kCounterKey, snapshot.GetLsn(), value);
      state = DecodeCounterState(value);
    }
    counter =
        engine_.counters.AddCounter(tree, std::make_shared<Counter>(engine_.writer, tree, GetLatestRoot(tree), state));
  }
  if (counters_.size() == kMaxSessionCounterCount) counters_.clear();
  return *(counters_[tree] = std::move(counter));
}

}  // namespace hexad::engine
