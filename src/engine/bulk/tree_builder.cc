#include "engine/bulk/tree_builder.h"

#include <algorithm>
#include <memory_resource>

#include "absl/cleanup/cleanup.h"
#include "engine/btree/tree_cursor.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// This many runs of one level become one of the next, which bounds the cursors of the last merge.
constexpr size_t kMergeWidth = 64;

struct RunReader {
  std::unique_ptr<TreeCursor> cursor;
  std::string_view key;
  std::string_view value;
};

std::string_view CopyBytes(std::string_view bytes, std::pmr::memory_resource& memory) {
  char* const copy = static_cast<char*>(memory.allocate(std::max<size_t>(bytes.size(), 1), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

}  // namespace

TreeBuilder::TreeBuilder(Components& engine, Transaction& transaction, SnapshotReader& reader,
                         const CallContext& context, size_t max_memory_bytes, DuplicateHandler handle_duplicate)
    : engine_(engine),
      transaction_(transaction),
      reader_(reader),
      context_(context),
      max_memory_bytes_(max_memory_bytes),
      handle_duplicate_(handle_duplicate) {}

TreeBuilder::~TreeBuilder() {
  for (const Run& run : runs_) engine_.maintenance.AddDroppedTree(run.location.tree);
}

void TreeBuilder::AddEntry(std::string_view key, std::string_view value) {
  const size_t entry_bytes = decltype(sorter_)::kEntryOverheadBytes + key.size() + value.size();
  if (sorter_bytes_ > 0 && sorter_bytes_ + entry_bytes > max_memory_bytes_) SpillEntries();
  charge_.SetBytes(sorter_bytes_ += entry_bytes);
  sorter_.AddEntry(key, value);
}

void TreeBuilder::Finish(TreeLocation location) {
  if (runs_.empty()) return WriteSortedEntries(location);
  SpillEntries();
  MergeRuns(runs_.size(), location);
}

void TreeBuilder::SpillEntries() {
  RecordProbe("engine.build_spilled");
  WriteSortedEntries(runs_.emplace_back(engine_.directory.CreateTree(context_)).location);
  while (runs_.size() >= kMergeWidth && runs_[runs_.size() - kMergeWidth].level == runs_.back().level) {
    const Run merged_run{engine_.directory.CreateTree(context_), runs_.back().level + 1};
    runs_.insert(runs_.end() - kMergeWidth, merged_run);
    MergeRuns(kMergeWidth, merged_run.location);
  }
}

void TreeBuilder::WriteSortedEntries(TreeLocation location) {
  sorter_.StartMerge();
  TreeLoader loader(engine_, context_, location, /*yields_to_commits=*/true);
  std::optional<std::string_view> previous_key;
  for (std::string_view key, value; sorter_.ReadNext(key, value); previous_key = key) {
    transaction_.CheckForInterrupt();
    key == previous_key ? handle_duplicate_(key, value) : loader.AddEntry(key, value);
  }
  loader.Flush();
  sorter_ = {};
  charge_.SetBytes(sorter_bytes_ = 0);
}

void TreeBuilder::MergeRuns(size_t run_count, TreeLocation location) {
  const auto is_later = [](const RunReader& left, const RunReader& right) { return left.key > right.key; };
  std::vector<RunReader> heap;
  for (const Run& run : std::span(runs_).last(run_count)) {
    RunReader reader{std::make_unique<TreeCursor>(reader_, run.location.tree, run.location.root, kCurrentVersion,
                                                  KeyRange(), false)};
    if (reader.cursor->ReadNext(reader.key, reader.value)) heap.push_back(std::move(reader));
  }
  std::ranges::make_heap(heap, is_later);

  TreeLoader loader(engine_, context_, location, /*yields_to_commits=*/true);
  // Holds the entries of the loader's batch.
  std::pmr::monotonic_buffer_resource batch_memory;
  std::optional<std::string> previous_key;
  while (!heap.empty()) {
    transaction_.CheckForInterrupt();
    std::ranges::pop_heap(heap, is_later);
    RunReader& next = heap.back();
    if (next.key == previous_key) {
      handle_duplicate_(next.key, next.value);
    } else {
      previous_key = next.key;
      loader.AddEntry(CopyBytes(next.key, batch_memory), CopyBytes(next.value, batch_memory));
      if (loader.IsFlushed()) batch_memory.release();
    }
    next.cursor->ReadNext(next.key, next.value) ? static_cast<void>(std::ranges::push_heap(heap, is_later))
                                                : heap.pop_back();
  }
  loader.Flush();
  for (; run_count > 0; --run_count, runs_.pop_back()) engine_.maintenance.AddDroppedTree(runs_.back().location.tree);
}

}  // namespace hexad::engine
