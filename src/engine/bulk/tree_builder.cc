#include "engine/bulk/tree_builder.h"

#include <algorithm>
#include <cstring>
#include <memory_resource>

#include "absl/cleanup/cleanup.h"
#include "engine/btree/tree_cursor.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// This many runs of one level become one of the next, which bounds the cursors of the last merge.
constexpr size_t kMergeWidth = 64;
// Two read-ahead windows of a scan, by default.
constexpr size_t kMaxRunBufferBytes = size_t{512} << 10;

// Copies many leaves' entries at a time. A merge consumes each run so slowly that a busy cache would otherwise evict
// the leaves that were read ahead, and each would then be read alone.
class RunReader {
 public:
  RunReader(SnapshotReader& reader, TreeLocation location, size_t buffer_bytes)
      : cursor_(reader, location.tree, location.root, kCurrentVersion, KeyRange(), /*is_reverse=*/false),
        buffer_bytes_(buffer_bytes) {}

  // Moves to the next entry, or to the first. Returns false after the last.
  bool ReadNext() {
    if (unread_bytes_.empty()) FillBuffer();
    if (unread_bytes_.empty()) return false;
    EntrySizes sizes{};
    std::memcpy(&sizes, unread_bytes_.data(), sizeof(sizes));
    key_ = unread_bytes_.substr(sizeof(sizes), sizes.key_size);
    value_ = unread_bytes_.substr(sizeof(sizes) + sizes.key_size, sizes.value_size);
    unread_bytes_.remove_prefix(sizeof(sizes) + key_.size() + value_.size());
    return true;
  }
  [[nodiscard]] std::string_view GetKey() const { return key_; }
  [[nodiscard]] std::string_view GetValue() const { return value_; }

 private:
  // Precedes each key and value in the buffer.
  struct EntrySizes {
    uint32_t key_size;
    uint32_t value_size;
  };

  void FillBuffer() {
    buffer_.clear();
    for (std::string_view key, value; buffer_.size() <= buffer_bytes_ && cursor_.ReadNext(key, value);) {
      const EntrySizes sizes{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())};
      buffer_.append(reinterpret_cast<const char*>(&sizes), sizeof(sizes)).append(key).append(value);
    }
    unread_bytes_ = buffer_;
  }

  TreeCursor cursor_;
  const size_t buffer_bytes_;
  std::string buffer_;
  std::string_view unread_bytes_;
  std::string_view key_;
  std::string_view value_;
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
  const auto is_later = [](const auto& left, const auto& right) { return left->GetKey() > right->GetKey(); };
  // The sorter is empty, so the buffers take its memory.
  const size_t buffer_bytes = std::min(kMaxRunBufferBytes, max_memory_bytes_ / run_count);
  charge_.SetBytes(buffer_bytes * run_count);
  std::vector<std::unique_ptr<RunReader>> heap;
  for (const Run& run : std::span(runs_).last(run_count)) {
    auto reader = std::make_unique<RunReader>(reader_, run.location, buffer_bytes);
    if (reader->ReadNext()) heap.push_back(std::move(reader));
  }
  std::ranges::make_heap(heap, is_later);

  TreeLoader loader(engine_, context_, location, /*yields_to_commits=*/true);
  // Holds the entries of the loader's batch.
  std::pmr::monotonic_buffer_resource batch_memory;
  std::optional<std::string> previous_key;
  while (!heap.empty()) {
    transaction_.CheckForInterrupt();
    std::ranges::pop_heap(heap, is_later);
    RunReader& next = *heap.back();
    if (next.GetKey() == previous_key) {
      handle_duplicate_(next.GetKey(), next.GetValue());
    } else {
      previous_key = next.GetKey();
      loader.AddEntry(CopyBytes(next.GetKey(), batch_memory), CopyBytes(next.GetValue(), batch_memory));
      if (loader.IsFlushed()) batch_memory.release();
    }
    next.ReadNext() ? static_cast<void>(std::ranges::push_heap(heap, is_later)) : heap.pop_back();
  }
  loader.Flush();
  charge_.SetBytes(0);
  for (; run_count > 0; --run_count, runs_.pop_back()) engine_.maintenance.AddDroppedTree(runs_.back().location.tree);
}

}  // namespace hexad::engine
