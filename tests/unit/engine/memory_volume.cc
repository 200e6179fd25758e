#include "unit/engine/memory_volume.h"

#include <algorithm>
#include <utility>

#include "protocol/redo_operations.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::volume {
namespace {

void ApplyValidRedo(const RedoRecord& record, Page& page) {
  const absl::Status status = ApplyRedo(record, page);
  HEXAD_CHECK(status.ok(), "{}", GetMessage(status));
}

}  // namespace

MemoryStorage::MemoryStorage(Environment& environment, VolumeGeometry geometry)
    : environment_(environment), geometry_(geometry) {}

MemoryStorage::~MemoryStorage() = default;

MemoryVolume& MemoryStorage::CreateVolume() {
  const std::scoped_lock lock(mutex_);
  return *volumes_.emplace_back(std::make_unique<MemoryVolume>(*this));
}

void MemoryStorage::SetDurabilityPaused(bool is_paused) {
  const std::scoped_lock lock(mutex_);
  is_durability_paused_ = is_paused;
  if (!is_paused) PublishDurableRecords();
}

void MemoryStorage::MakeDurable() {
  const std::scoped_lock lock(mutex_);
  PublishDurableRecords();
}

void MemoryStorage::SetWritesRefused(bool are_refused) {
  const std::scoped_lock lock(mutex_);
  are_writes_refused_ = are_refused;
}

void MemoryStorage::SetLeadershipConfirmed(bool is_confirmed) {
  const std::scoped_lock lock(mutex_);
  is_leadership_confirmed_ = is_confirmed;
  state_changed_.NotifyAll();
}

void MemoryStorage::SetAdmissionPaused(bool is_paused) {
  const std::scoped_lock lock(mutex_);
  is_admission_paused_ = is_paused;
  state_changed_.NotifyAll();
}

void MemoryStorage::SetReadsPaused(bool are_paused) {
  const std::scoped_lock lock(mutex_);
  are_reads_paused_ = are_paused;
  state_changed_.NotifyAll();
}

void MemoryStorage::SetMaxSegmentCount(uint32_t segment_count) {
  const std::scoped_lock lock(mutex_);
  max_segment_count_ = segment_count;
}

void MemoryStorage::SetReadHook(std::function<absl::Status(PageId)> hook) {
  const std::scoped_lock lock(mutex_);
  read_hook_ = std::move(hook);
}

void MemoryStorage::CrashWriter() {
  std::unique_lock lock(mutex_);
  MemoryVolume* const writer = std::exchange(writer_, nullptr);
  if (writer == nullptr) return;
  writer->is_deposed_ = true;
  VolumeListener* const listener = std::exchange(writer->listener_, nullptr);
  undurable_records_.clear();
  state_changed_.NotifyAll();
  lock.unlock();
  listener->HandleDeposition();
}

void MemoryStorage::CollectVersions(bool ignores_snapshots) {
  std::unique_lock lock(mutex_);
  Lsn read_point = durable_lsn_;
  std::vector<VolumeListener*> listeners;
  for (const auto& volume : volumes_) {
    if (volume->listener_ != nullptr && !ignores_snapshots) listeners.push_back(volume->listener_);
  }
  lock.unlock();
  for (VolumeListener* listener : listeners) read_point = std::min(read_point, listener->GetOldestSnapshot());
  lock.lock();
  for (auto& [page_id, page] : pages_) {
    for (; !page.records.empty() && page.records.front()->record.lsn <= read_point; page.records.pop_front()) {
      ApplyValidRedo(page.records.front()->record, page.base);
    }
  }
}

MemoryStorageStatistics MemoryStorage::GetStatistics() {
  const std::scoped_lock lock(mutex_);
  statistics_.page_count = pages_.size();
  return statistics_;
}

void MemoryStorage::PublishDurableRecords() {
  if (undurable_records_.empty()) return;
  for (const auto& stored : undurable_records_) {
    pages_[stored->record.page].records.push_back(stored);
    for (const auto& volume : volumes_) {
      if (volume->is_replica_) volume->undelivered_records_.push_back(stored);
    }
  }
  undurable_records_.clear();
  durable_lsn_ = last_lsn_;
  writer_->position_ = durable_lsn_;
  state_changed_.NotifyAll();
}

void MemoryVolume::Start(VolumeListener& listener) {
  std::unique_lock lock(storage_.mutex_);
  listener_ = &listener;
  is_replica_ = storage_.writer_ != nullptr;
  const bool is_replica = is_replica_;
  lock.unlock();
  if (!is_replica) {
    BecomeWriter(false);
    return;
  }
  SkipRedo();
  Spawn(storage_.environment_.CreateEventLoop("replication"), [this] { FollowWriter(); });
}

void MemoryVolume::SetReplicationPaused(bool is_paused) {
  const std::scoped_lock lock(storage_.mutex_);
  is_replication_paused_ = is_paused;
  storage_.state_changed_.NotifyAll();
}

void MemoryVolume::FollowWriter() {
  const auto has_work = [this] { return !is_replication_paused_ && !undelivered_records_.empty(); };
  while (WaitUntil(has_work, kNoDeadline).ok()) DeliverRedo();
}

void MemoryVolume::DeliverRedo() {
  const std::scoped_lock delivery_lock(delivery_mutex_);
  std::unique_lock lock(storage_.mutex_);
  const Records stored_records = std::exchange(undelivered_records_, {});
  VolumeListener* const listener = listener_;
  lock.unlock();
  if (stored_records.empty()) return;
  const Lsn position = stored_records.back()->record.lsn;
  std::vector<RedoRecord> records;
  for (const auto& stored : stored_records) records.push_back(stored->record);
  // The interface orders records only within a segment.
  std::ranges::sort(records, {}, [](const RedoRecord& record) { return std::pair(~record.page.segment, record.lsn); });
  listener->HandleRedo(records, position);
  PublishPosition(position);
}

void MemoryVolume::SkipRedo() {
  const std::scoped_lock delivery_lock(delivery_mutex_);
  std::unique_lock lock(storage_.mutex_);
  undelivered_records_.clear();
  const Lsn position = storage_.durable_lsn_;
  VolumeListener* const listener = listener_;
  lock.unlock();
  listener->HandleAttachment(position, false);
  PublishPosition(position);
}

void MemoryVolume::Promote(bool is_contiguous) {
  storage_.CrashWriter();
  if (is_contiguous) DeliverRedo();
  BecomeWriter(is_contiguous);
}

void MemoryVolume::BecomeWriter(bool is_contiguous) {
  const std::scoped_lock delivery_lock(delivery_mutex_);
  std::unique_lock lock(storage_.mutex_);
  is_replica_ = false;
  undelivered_records_.clear();
  storage_.writer_ = this;
  const Lsn position(storage_.last_lsn_.GetEpoch() + 2, 0);
  storage_.last_lsn_ = position;
  storage_.durable_lsn_ = position;
  position_ = position;
  VolumeListener* const listener = listener_;
  lock.unlock();
  listener->HandlePromotion(position, is_contiguous);
}

void MemoryVolume::PublishPosition(Lsn position) {
  const std::scoped_lock lock(storage_.mutex_);
  position_ = position;
  storage_.state_changed_.NotifyAll();
}

absl::Status MemoryVolume::WaitUntil(const std::function<bool()>& condition, TimePoint deadline) {
  std::unique_lock lock(storage_.mutex_);
  while (!is_deposed_) {
    if (condition()) return absl::OkStatus();
    if (!storage_.state_changed_.Wait(lock, deadline)) return absl::DeadlineExceededError("timeout in memory volume");
  }
  return absl::AbortedError("this server is no longer the writer");
}

absl::Status MemoryVolume::WaitUntilDurable(Lsn lsn, TimePoint deadline) {
  return WaitUntil([&] { return GetDurableLsn() >= lsn; }, deadline);
}

absl::Status MemoryVolume::ConfirmLeadership(TimePoint deadline) {
  return WaitUntil([&] { return storage_.is_leadership_confirmed_ && !is_deposed_; }, deadline);
}

absl::Status MemoryVolume::ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) {
  HEXAD_CHECK(page_id.segment < GetSegmentCount() && page_id.index < GetGeometry().pages_per_segment);
  HEXAD_RETURN_IF_ERROR(
      WaitUntil([&] { return storage_.durable_lsn_ >= snapshot && !storage_.are_reads_paused_; }, deadline));
  std::unique_lock lock(storage_.mutex_);
  ++storage_.statistics_.page_read_count;
  page = {};
  if (const auto stored = storage_.pages_.find(page_id); stored != storage_.pages_.end()) {
    if (stored->second.base.lsn > snapshot) return absl::OutOfRangeError("the page version has been collected");
    page = stored->second.base;
    for (const auto& record : stored->second.records) {
      if (record->record.lsn > snapshot) break;
      ApplyValidRedo(record->record, page);
    }
  }
  const auto hook = storage_.read_hook_;
  lock.unlock();
  Yield();
  return hook ? hook(page_id) : absl::OkStatus();
}

void MemoryVolume::StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                             ReadCallback callback) {
  std::string request;
  AppendRead({0, page_id.index, query}, request);
  Spawn([=, this, &page, callback = std::move(callback)]() mutable {
    std::string_view input = request;
    const std::optional<BatchedRead> read = ConsumeRead(input);
    const auto whole = std::make_unique<Page>();
    if (!read || !ReadPage(page_id, min_snapshot, *whole, GetTime() + 5s).ok()) return callback(false);
    std::string reply;
    AppendReadResult(0, *whole, read->query, reply);
    const std::optional<ReadResult> result = ConsumeReadResult(input = reply);
    HEXAD_CHECK(result && result->IsValid(read->query));
    if (result) result->BuildPage(read->query, page);
    callback(true);
  });
}

void MemoryVolume::ReadOutlines(std::span<const PageId> page_ids, Lsn snapshot, OutlineVisitor visit) {
  RunConcurrently(page_ids.size(), kMaxOutlineCount, [&](size_t index) {
    const auto page = std::make_unique<Page>();
    if (!ReadPage(page_ids[index], snapshot, *page, GetTime() + 5s).ok()) return;
    const std::string encoded = EncodePageOutline(*page);
    const std::optional<PageOutline> outline = DecodePageOutline(encoded);
    if (!outline) return;
    visit(index, *outline);
    const std::scoped_lock lock(storage_.mutex_);
    ++storage_.statistics_.outline_count;
  });
}

absl::Status MemoryVolume::CheckWriteAvailability() {
  if (is_deposed_) return absl::UnavailableError("this server is no longer the writer");
  if (storage_.are_writes_refused_) return absl::UnavailableError("segment 0 has fewer than four reachable copies");
  return absl::OkStatus();
}

absl::Status MemoryVolume::AdmitWrite(TimePoint deadline) {
  if (storage_.is_admission_paused_) {
    HEXAD_RETURN_IF_ERROR(WaitUntil([&] { return !storage_.is_admission_paused_; }, deadline));
  }
  return CheckWriteAvailability();
}

Lsn MemoryVolume::Append(const RedoTransaction& transaction) {
  const std::scoped_lock lock(storage_.mutex_);
  const auto entries = transaction.GetEntries();
  HEXAD_CHECK(!entries.empty());
  // A deposed writer's records never become durable.
  if (is_deposed_) return storage_.last_lsn_ + 1;
  HEXAD_CHECK(storage_.writer_ == this);
  const Lsn first_lsn = storage_.last_lsn_ + 1;
  std::string_view operations = transaction.GetOperations();
  storage_.statistics_.record_count += entries.size();
  storage_.statistics_.operation_bytes += operations.size();
  for (const RedoTransaction::Entry& entry : entries) {
    HEXAD_CHECK(entry.page != kReservedPage && entry.page.segment < GetSegmentCount() &&
                entry.page.index < GetGeometry().pages_per_segment && entry.operation_bytes <= kMaxRedoOperationBytes);
    storage_.last_lsn_ = storage_.last_lsn_ + 1;
    auto stored = std::make_shared<MemoryStorage::StoredRecord>();
    stored->operations = operations.substr(0, entry.operation_bytes);
    stored->record = {storage_.last_lsn_, entry.page, entry.page_version, &entry == &entries.back(),
                      stored->operations};
    operations.remove_prefix(entry.operation_bytes);
    storage_.undurable_records_.push_back(std::move(stored));
  }
  if (!storage_.is_durability_paused_) storage_.PublishDurableRecords();
  return first_lsn;
}

void MemoryVolume::RequestSegments(uint32_t segment_count) {
  const std::scoped_lock lock(storage_.mutex_);
  storage_.segment_count_ = std::max(GetSegmentCount(), std::min(segment_count, storage_.max_segment_count_));
}

}  // namespace hexad::volume
