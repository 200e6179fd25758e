#include "engine/bulk/prewriter.h"

#include <algorithm>

#include "engine/btree/key_order.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A shorter run would overlap too little replication to pay for its private tree.
constexpr size_t kMinBatchesPerRun = 4;

// A graft could not give overflow pages the record by which the verifier knows that they have moved.
bool CanPrewrite(TreeId tree, std::string_view key, std::string_view value, bool is_erase) {
  return tree > kCatalogTree && !is_erase && FitsInLeaf(key, value);
}

}  // namespace

Prewriter::Prewriter(Components& engine, const CallContext& context, SnapshotReader& reader, const WriteSet& write_set)
    : engine_(engine),
      context_(context),
      reader_(reader),
      write_set_(write_set),
      batch_bytes_(TreeLoader::GetBatchBytes(engine.options)),
      min_run_bytes_(kMinBatchesPerRun * batch_bytes_),
      due_bytes_(min_run_bytes_) {}

void Prewriter::PrewriteRuns(absl::FunctionRef<PageId(TreeId)> get_root) {
  due_bytes_ = write_set_.GetPosition().total_bytes + batch_bytes_;
  while (examined_write_count_ < write_set_.GetWriteCount()) ExtendRun(examined_write_count_++);
  for (Run& run : runs_) {
    if (run.pending_bytes < (run.loader == nullptr ? min_run_bytes_ : batch_bytes_ / 2)) continue;
    if (run.loader == nullptr) {
      run.root = get_root(run.tree);
      run.graft.first_key = GetWrittenKey(run.pending_writes.front());
    }
    if (IsGap(run.root, run.graft.first_key, run.last_key)) {
      LoadPendingWrites(run);
    } else {
      CloseRun(run);
    }
  }
}

void Prewriter::Truncate(size_t write_count) {
  if (write_count >= examined_write_count_) return;
  examined_write_count_ = write_count;
  for (Run& run : runs_) {
    CloseRun(run);
    if (run.write_end > write_count) DiscardRun(run);
  }
}

void Prewriter::AddGrafts(std::vector<TreeWrite>& writes) {
  for (Run& run : runs_) {
    if (run.loader != nullptr && IsOverwritten(run)) DiscardRun(run);
    if (run.loader == nullptr) continue;
    const TreeLocation& location = run.loader->GetLocation();
    if (run.graft.leaves.empty()) {
      run.graft.leaves.push_back({"", location.root});
      ListPages(location.root, run.graft);
      run.directory_key = EncodeDirectoryKey(TreeState::kDropped, location.tree);
    }
    writes.push_back({.tree = run.tree, .root = run.root, .key = run.graft.first_key, .graft = &run.graft});
    writes.push_back({.tree = kDirectoryTree, .root = kDirectoryRootPage, .key = run.directory_key, .is_erase = true});
  }
}

bool Prewriter::PrewriteRemainder(std::span<TreeWrite> writes) {
  if (write_set_.GetPosition().total_bytes < min_run_bytes_) return false;
  SortWrites(writes);
  bool has_new_run = false;
  for (auto begin = writes.begin(); begin != writes.end();) {
    const auto end = std::ranges::upper_bound(begin, writes.end(), begin->tree, {}, &TreeWrite::tree);
    has_new_run |= TryLoadSortedWrites({begin, end});
    begin = end;
  }
  return has_new_run;
}

void Prewriter::DiscardRun(TreeId tree) {
  if (const auto run = std::ranges::find(runs_, tree, &Run::tree); run != runs_.end()) DiscardRun(*run);
}

void Prewriter::Clear(bool is_committed) {
  if (!is_committed) {
    for (Run& run : runs_) DiscardRun(run);
  }
  runs_.clear();
  due_bytes_ = min_run_bytes_;
  examined_write_count_ = 0;
}

std::string_view Prewriter::GetWrittenKey(size_t write_index) const {
  return write_set_.GetRow(write_set_.GetWrite(write_index)).key;
}

void Prewriter::ExtendRun(uint32_t write_index) {
  const WriteSet::Write& write = write_set_.GetWrite(write_index);
  const WriteSet::Row& row = write_set_.GetRow(write);
  auto run = std::ranges::find(runs_, row.tree, &Run::tree);
  const bool is_first = run == runs_.end();
  if (is_first) run = runs_.insert(run, {.tree = row.tree});
  if (!run->is_open) return;
  // The write has been overwritten or discarded.
  if (row.last_write != write_index) return CloseRun(*run);
  const bool is_ascending = is_first || CompareKeys(row.key, run->last_key) > 0;
  if (!is_ascending || !CanPrewrite(row.tree, row.key, write.value, write.is_erase)) return CloseRun(*run);
  run->last_key = row.key;
  run->pending_writes.push_back(write_index);
  run->pending_bytes += GetStoredLeafBytes(row.key, write.value);
}

bool Prewriter::IsGap(PageId root, std::string_view first_key, std::string_view last_key) {
  const auto locate_key = [&](std::string_view key) {
    const SharedLatch leaf = LatchNodeShared(engine_.pool, context_, root, key);
    return std::pair(leaf.GetFrame().GetPageId(), SearchCells(leaf.GetPage(), key));
  };
  const auto [first_leaf, first_position] = locate_key(first_key);
  const auto [last_leaf, last_position] = locate_key(last_key);
  return first_leaf == last_leaf && first_position.index == last_position.index && !last_position.is_match;
}

void Prewriter::LoadPendingWrites(Run& run) {
  try {
    if (run.loader == nullptr) run.loader = CreateLoader();
    for (const uint32_t index : run.pending_writes) {
      run.loader->AddEntry(GetWrittenKey(index), write_set_.GetWrite(index).value);
    }
    run.loader->Flush();
  } catch (const Error&) {
    // The private tree may hold some of the pending writes.
    DiscardRun(run);
    throw;
  }
  run.graft.last_key = run.last_key;
  run.write_end = run.pending_writes.back() + 1;
  run.pending_writes.clear();
  run.pending_bytes = 0;
}

bool Prewriter::TryLoadSortedWrites(std::span<const TreeWrite> writes) {
  const TreeWrite& first = writes.front();
  size_t byte_count = 0;
  for (const TreeWrite& write : writes) {
    if (write.graft != nullptr || !CanPrewrite(write.tree, write.key, write.value, write.is_erase)) return false;
    byte_count += GetStoredLeafBytes(write.key, write.value);
  }
  if (byte_count < min_run_bytes_ || !IsGap(first.root, first.key, writes.back().key)) return false;

  RecordProbe("engine.sorted_writes_prewritten");
  std::erase_if(runs_, [&](const Run& run) { return run.tree == first.tree; });
  runs_.push_back({.tree = first.tree,
                   .root = first.root,
                   .is_open = false,
                   .loader = CreateLoader(),
                   .write_end = write_set_.GetWriteCount(),
                   .graft = {first.key, writes.back().key}});
  TreeLoader& loader = *runs_.back().loader;
  for (const TreeWrite& write : writes) loader.AddEntry(write.key, write.value);
  loader.Flush();
  return true;
}

std::unique_ptr<TreeLoader> Prewriter::CreateLoader() {
  return std::make_unique<TreeLoader>(engine_, context_, engine_.directory.CreateTree(context_));
}

bool Prewriter::IsOverwritten(const Run& run) const {
  for (size_t index = run.write_end; index < write_set_.GetWriteCount(); ++index) {
    const WriteSet::Row& row = write_set_.GetRow(write_set_.GetWrite(index));
    if (row.tree == run.tree && row.key >= run.graft.first_key && row.key <= run.graft.last_key) return true;
  }
  return false;
}

// Replaces `page_id`, which is the last of `graft.leaves`, with the leaves below it.
void Prewriter::ListPages(PageId page_id, Graft& graft) {
  const auto node = std::make_unique_for_overwrite<Page>();
  reader_.CopyPage(page_id, kCurrentVersion, Access::kNormal, *node);
  if (GetLevel(*node) == 0) return;
  graft.leaves.pop_back();
  graft.inner_pages.push_back(page_id);
  for (size_t index = 0; index < GetCellCount(*node); ++index) {
    graft.leaves.push_back({std::string(GetKey(*node, index)), GetChild(*node, index)});
    if (GetLevel(*node) > 1) ListPages(GetChild(*node, index), graft);
  }
}

void Prewriter::CloseRun(Run& run) {
  run.is_open = false;
  run.pending_writes = {};
  run.pending_bytes = 0;
}

void Prewriter::DiscardRun(Run& run) {
  if (run.loader != nullptr) {
    RecordProbe("engine.prewritten_run_discarded");
    engine_.maintenance.AddDroppedTree(run.loader->GetLocation().tree);
  }
  run = {.tree = run.tree, .is_open = false};
}

}  // namespace hexad::engine
