// Gets the versions that a snapshot needs of pages that have changed since, also ahead of need.
//
// The cache holds only the newest version of a page, and its before-images leave with it. So at an old snapshot,
// loading a page costs a round of reads that shows only that the page is too new. After that has happened, uncached
// pages are read at the snapshot at once, into private memory. OldVersionCache keeps those of a long snapshot.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "engine/cache/buffer_pool.h"
#include "engine/memory_quota.h"

namespace hexad::engine {

// For one fiber.
class OldVersionReader {
 public:
  enum class State { kAbsent, kReading, kFinished };

  // Without a `quota`, StartRead does nothing.
  OldVersionReader(BufferPool& pool, const CallContext& context, MemoryQuota* quota)
      : pool_(pool), context_(context), quota_(quota) {}

  // Sets `result` to the page in `latch` as of `snapshot`: from the undo log, or else from the volume. Releases
  // `latch`. Suspends and throws Error.
  void ReadVersion(SharedLatch& latch, Lsn snapshot, Page& result);

  // True if a page has recently turned out to be newer than `snapshot`, and to have no before-image.
  [[nodiscard]] bool IsSnapshotOld(Lsn snapshot) const { return direct_read_count_ > 0 && snapshot == old_snapshot_; }

  // Starts to get the page as of `snapshot`, unless its frame shows that version, for `key` or else as a whole. Returns
  // true if WaitForVersion may give it. May discard the oldest version. Never suspends.
  bool StartRead(PageId page_id, Lsn snapshot, std::optional<std::string_view> key = std::nullopt);
  [[nodiscard]] State GetState(PageId page_id, Lsn snapshot) const;
  // Null unless StartRead's read exists and succeeds. The page is whole, and valid until the next call that starts or
  // discards a read. Suspends only in the state kReading, and then throws 57014 or 58030.
  const Page* WaitForVersion(PageId page_id, Lsn snapshot) {
    return versions_ == nullptr ? nullptr : WaitForStartedRead({page_id, snapshot.GetValue()});
  }
  void DiscardVersion(PageId page_id, Lsn snapshot);
  void Clear() {
    versions_.reset();
    direct_read_count_ = 0;
  }

 private:
  using VersionId = std::pair<PageId, uint64_t>;
  // A read may outlive this object.
  struct Read {
    Page page;
    bool is_valid = false;
    bool is_finished = false;
    bool has_timed_out = false;
    Event finished;
  };
  struct Versions {
    explicit Versions(MemoryQuota& quota) : charge(quota) {}

    absl::flat_hash_map<VersionId, std::shared_ptr<Read>> reads;
    // In order of starting. Some have been discarded.
    std::deque<VersionId> order;
    MemoryCharge charge;
  };

  void MarkSnapshotOld(Lsn snapshot);
  void AddRead(VersionId id, const std::shared_ptr<Read>& read);
  const Page* WaitForStartedRead(VersionId id);

  BufferPool& pool_;
  const CallContext& context_;
  MemoryQuota* const quota_;
  // Null until the first read starts.
  std::unique_ptr<Versions> versions_;
  Lsn old_snapshot_;
  // How many more uncached pages are read at `old_snapshot_` at once.
  size_t direct_read_count_ = 0;
};

}  // namespace hexad::engine
