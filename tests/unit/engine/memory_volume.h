// An in-memory volume::Volume with controllable durability, read delays and replicas, for tests above the volume.
//
//   MemoryStorage storage(environment);
//   MemoryVolume& volume = storage.CreateVolume();
//   auto engine = engine::CreateEngine(environment, volume, {});
//   volume.Start(*engine);  // In a fiber. The writer if there is none, and otherwise a replica.
//   while (engine->GetRole() == engine::Role::kStarting) Sleep(1ms);
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/environment.h"
#include "runtime/synchronization.h"
#include "volume/volume.h"

namespace hexad::volume {

class MemoryVolume;

struct MemoryStorageStatistics {
  size_t record_count = 0;
  size_t operation_bytes = 0;
  size_t page_read_count = 0;
  // The part of those that left an outline.
  size_t outline_count = 0;
  // Distinct pages ever written.
  size_t page_count = 0;
};

// The pages and the log that all servers of one volume share. Thread-safe. It must outlive their fibers.
class MemoryStorage {
 public:
  explicit MemoryStorage(Environment& environment, VolumeGeometry geometry = {2048, 4});
  ~MemoryStorage();

  // One server's view of the volume, owned by this object.
  MemoryVolume& CreateVolume();

  // While paused, appended records stay undurable. Otherwise they are durable when Append returns.
  void SetDurabilityPaused(bool is_paused);
  // Makes everything appended so far durable, even while paused.
  void MakeDurable();
  void SetWritesRefused(bool are_refused);
  // While paused, AdmitWrite waits until its deadline.
  void SetAdmissionPaused(bool is_paused);
  void SetSpaceLow(bool is_low) { is_space_low_ = is_low; }
  // While this is false, ConfirmLeadership waits, until the writer crashes.
  void SetLeadershipConfirmed(bool is_confirmed);
  // While paused, page reads wait until their deadline.
  void SetReadsPaused(bool are_paused);
  // RequestSegments grows the volume no further than this.
  void SetMaxSegmentCount(uint32_t segment_count);
  // Called by each read between fetching the page and returning it. It may suspend; an error fails the read.
  void SetReadHook(std::function<absl::Status(PageId)> hook);

  // Discards the undurable records and deposes the writer. Call from a fiber.
  void CrashWriter();
  // Discards the page versions that no server's snapshots need, or with `ignores_snapshots` all but the newest
  // durable one. Call from a fiber.
  void CollectVersions(bool ignores_snapshots = false);

  MemoryStorageStatistics GetStatistics();

 private:
  friend class MemoryVolume;

  struct StoredRecord {
    RedoRecord record;
    std::string operations;
  };
  struct StoredPage {
    Page base{};
    std::deque<std::shared_ptr<const StoredRecord>> records;
  };

  void PublishDurableRecords();

  Environment& environment_;
  const VolumeGeometry geometry_;

  std::mutex mutex_;
  ConditionVariable state_changed_;
  std::vector<std::unique_ptr<MemoryVolume>> volumes_;
  MemoryVolume* writer_ = nullptr;
  std::map<PageId, StoredPage> pages_;
  std::vector<std::shared_ptr<const StoredRecord>> undurable_records_;
  Lsn last_lsn_;
  Lsn durable_lsn_;
  bool is_durability_paused_ = false;
  bool are_reads_paused_ = false;
  std::atomic<bool> are_writes_refused_ = false;
  std::atomic<bool> is_admission_paused_ = false;
  std::atomic<bool> is_space_low_ = false;
  std::atomic<bool> is_leadership_confirmed_ = true;
  std::atomic<uint32_t> segment_count_ = 1;
  uint32_t max_segment_count_ = UINT32_MAX;
  std::function<absl::Status(PageId)> read_hook_;
  MemoryStorageStatistics statistics_;
};

class MemoryVolume final : public Volume {
 public:
  explicit MemoryVolume(MemoryStorage& storage) : storage_(storage) {}

  // The controls below are for a replica, and are called from a fiber.

  // A replica follows the writer in the background unless this is set.
  void SetReplicationPaused(bool is_paused);
  // Delivers the durable records that the replica lacks.
  void DeliverRedo();
  // Discards those records instead, and reattaches after the gap.
  void SkipRedo();
  // Crashes the writer, if any, and takes over. Unless `is_contiguous`, undelivered records are skipped.
  void Promote(bool is_contiguous = true);

  void Start(VolumeListener& listener) override;
  [[nodiscard]] VolumeGeometry GetGeometry() const override { return storage_.geometry_; }
  [[nodiscard]] Lsn GetDurableLsn() const override { return position_.load(); }
  absl::Status WaitUntilDurable(Lsn lsn, TimePoint deadline) override;
  absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) override;
  void StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                 ReadCallback callback) override;
  void ReadOutlines(std::span<const PageId> page_ids, Lsn snapshot, OutlineVisitor visit) override;
  absl::Status CheckWriteAvailability() override;
  absl::Status CheckSpace() override {
    return storage_.is_space_low_ ? absl::ResourceExhaustedError("low on disk space") : absl::OkStatus();
  }
  absl::Status AdmitWrite(TimePoint deadline) override;
  Lsn Append(const RedoTransaction& transaction) override;
  absl::Status ConfirmLeadership(TimePoint deadline) override;
  [[nodiscard]] uint32_t GetSegmentCount() const override { return storage_.segment_count_; }
  void RequestSegments(uint32_t segment_count) override;

 private:
  friend class MemoryStorage;
  using Records = std::vector<std::shared_ptr<const MemoryStorage::StoredRecord>>;

  void FollowWriter();
  void BecomeWriter(bool is_contiguous);
  void PublishPosition(Lsn position);
  // Waits with the storage's mutex until `condition` holds.
  absl::Status WaitUntil(const std::function<bool()>& condition, TimePoint deadline);

  MemoryStorage& storage_;
  std::atomic<Lsn> position_;
  std::atomic<bool> is_deposed_ = false;
  // Keeps calls to the listener from overlapping.
  FiberMutex delivery_mutex_;

  // Guarded by the storage's mutex.
  VolumeListener* listener_ = nullptr;
  bool is_replica_ = false;
  bool is_replication_paused_ = false;
  Records undelivered_records_;
};

}  // namespace hexad::volume
