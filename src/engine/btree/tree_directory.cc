#include "engine/btree/tree_directory.h"

#include "absl/cleanup/cleanup.h"
#include "engine/btree/tree_cursor.h"
#include "protocol/redo_operations.h"

namespace hexad::engine {
namespace {

constexpr std::string_view kIdCounterKey = "i";
constexpr std::string_view kNoOverflowSuffix = "n";
constexpr uint64_t kIdsPerReservation = uint64_t{1} << 16;

// Big-endian, so that keys sort by tree id.
std::string EncodeNumber(uint64_t number) {
  number = __builtin_bswap64(number);
  return {reinterpret_cast<const char*>(&number), sizeof(number)};
}

uint64_t DecodeNumber(std::string_view bytes) {
  uint64_t number = 0;
  bytes.copy(reinterpret_cast<char*>(&number), sizeof(number));
  return __builtin_bswap64(number);
}

std::optional<std::string> ReadTreeEntry(SnapshotReader& reader, TreeState state, TreeId tree, Lsn snapshot) {
  std::string value;
  if (!reader.ReadEntry(kDirectoryRootPage, EncodeDirectoryKey(state, tree), snapshot, value)) return std::nullopt;
  return value;
}

}  // namespace

std::string EncodeDirectoryKey(TreeState state, TreeId tree) { return static_cast<char>(state) + EncodeNumber(tree); }

std::string EncodeDroppedTree(const DroppedTree& tree) {
  return std::string(EncodePageId(tree.root)).append(tree.may_have_overflow_pages ? "" : kNoOverflowSuffix);
}

bool TreeDirectory::RootCache::TryAddRecentTree(TreeId tree) {
  const auto entry = roots.find(tree);
  if (entry != roots.end()) recent_trees[tree % recent_trees.size()] = {tree, entry->second};
  return entry != roots.end();
}

std::optional<PageId> TreeDirectory::FindRoot(SnapshotReader& reader, TreeId tree, Lsn snapshot) {
  RootCache& cache = caches_[reader.GetLoop()];
  if (tree <= kCatalogTree || snapshot >= cache.schema_lsn) {
    if (const PageId root = FindCachedRoot(reader.GetLoop(), tree); root != kReservedPage) return root;
  }
  // Who uses a tree has observed the catalog entry that names it.
  const UnobservedReadScope unobserved_reads(reader);
  const std::optional<std::string> value = ReadTreeEntry(reader, TreeState::kLive, tree, snapshot);
  const std::optional<PageId> root = value ? std::optional(DecodePageId(*value)) : std::nullopt;
  if (const Lsn schema_lsn = snapshots_.GetSchemaLsn(); root && snapshot >= schema_lsn) {
    if (cache.schema_lsn != schema_lsn) cache = {.schema_lsn = schema_lsn};
    cache.roots.emplace(tree, *root);
  }
  return root;
}

std::vector<TreeLocation> TreeDirectory::ListTrees(SnapshotReader& reader, TreeState state, Lsn snapshot) {
  const KeyRange range{EncodeDirectoryKey(state, 0), EncodeDirectoryKey(state, UINT64_MAX)};
  TreeCursor cursor(reader, kDirectoryTree, kDirectoryRootPage, snapshot, range, false);
  std::vector<TreeLocation> trees;
  for (std::string_view key, value; cursor.ReadNext(key, value);) {
    trees.push_back({DecodeNumber(key.substr(1)), DecodePageId(value)});
  }
  return trees;
}

void TreeDirectory::OpenForWriting(SnapshotReader& reader, Lsn snapshot) {
  std::string value;
  const bool has_counter = reader.ReadEntry(kDirectoryRootPage, kIdCounterKey, snapshot, value);
  next_id_ = has_counter ? DecodeNumber(value) : kCatalogTree + 1;
  reserved_id_end_ = next_id_.load();
}

std::optional<PageId> TreeDirectory::FindLatestRoot(SnapshotReader& reader, TreeId tree) {
  if (const PageId root = FindCachedRoot(reader.GetLoop(), tree); root != kReservedPage) return root;
  Snapshot snapshot(snapshots_);
  snapshot.Acquire(reader.GetLoop(), snapshots_.GetSchemaLsn());
  return FindRoot(reader, tree, snapshot.GetLsn());
}

std::optional<DroppedTree> TreeDirectory::FindDroppedTree(SnapshotReader& reader, TreeId tree) {
  Snapshot snapshot(snapshots_);
  snapshot.Acquire(reader.GetLoop(), snapshots_.GetLastCommitLsn());
  const std::optional<std::string> value = ReadTreeEntry(reader, TreeState::kDropped, tree, snapshot.GetLsn());
  if (!value) return std::nullopt;
  return DroppedTree{DecodePageId(*value), value->substr(kPageIdBytes) != kNoOverflowSuffix};
}

// A reservation precedes, in the log, every commit that uses its ids. If a crash loses it, those are lost too.
uint64_t TreeDirectory::GenerateUniqueId(const CallContext& context) {
  const uint64_t id = next_id_++;
  while (id >= reserved_id_end_) {
    while (!reservation_mutex_.TryLock(context, context.deadline)) ThrowIfCancelled(context);
    const absl::Cleanup unlock = [this] { reservation_mutex_.Unlock(); };
    if (id < reserved_id_end_) break;
    const uint64_t new_end = id + kIdsPerReservation;
    const std::string value = EncodeNumber(new_end);
    CommitEntry(context, {.key = kIdCounterKey, .value = value}, [](AtomicWrite&) {});
    reserved_id_end_ = new_end;
  }
  return id;
}

TreeLocation TreeDirectory::CreateTree(const CallContext& context) {
  TreeLocation location{.tree = GenerateUniqueId(context)};
  const std::string key = EncodeDirectoryKey(TreeState::kDropped, location.tree);
  std::string operations;
  AppendInitialize(operations);
  // The value is a view of `location.root`, which each attempt sets.
  CommitEntry(context, {.key = key, .value = EncodePageId(location.root)},
              [&](AtomicWrite& write) { location.root = write.CreatePage(operations); });
  return location;
}

void TreeDirectory::RemoveDroppedTree(const CallContext& context, TreeId tree, std::span<const PageId> pages) {
  const std::string key = EncodeDirectoryKey(TreeState::kDropped, tree);
  CommitEntry(context, {.key = key, .is_erase = true}, [&](AtomicWrite& write) {
    for (const PageId page_id : pages) write.FreePage(page_id);
  });
}

void TreeDirectory::CommitEntry(const CallContext& context, TreeWrite write,
                                absl::FunctionRef<void(AtomicWrite&)> describe_more) {
  write.tree = kDirectoryTree;
  write.root = kDirectoryRootPage;
  writer_.CommitWrites(context, {&write, 1}, describe_more);
}

}  // namespace hexad::engine
