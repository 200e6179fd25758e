#include "engine/btree/old_version_reader.h"

#include "engine/cache/interruptible_wait.h"
#include "engine/error.h"
#include "protocol/partial_page.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// Covers a scan's read-ahead and one batch of row lookups.
constexpr size_t kMaxVersionCount = 1024;
// Such reads bypass the cache, so after this many the next page is loaded again, to see whether they are still needed.
constexpr size_t kDirectReadsPerNewerPage = 1024;

}  // namespace

void OldVersionReader::ReadVersion(SharedLatch& latch, Lsn snapshot, Page& result) {
  const PageId page_id = latch.GetFrame().GetPageId();
  if (pool_.TryRollBackPage(latch, snapshot, context_.loop, result)) return;
  MarkSnapshotOld(snapshot);
  pool_.ReadStoredVersion(page_id, snapshot, context_, result);
  pool_.GetOldVersions().AddVersion(page_id, snapshot, result, context_.loop);
}

void OldVersionReader::MarkSnapshotOld(Lsn snapshot) {
  if (quota_ == nullptr) return;
  old_snapshot_ = snapshot;
  direct_read_count_ = kDirectReadsPerNewerPage;
}

bool OldVersionReader::StartRead(PageId page_id, Lsn snapshot, std::optional<std::string_view> key) {
  if (quota_ == nullptr) return false;
  if (GetState(page_id, snapshot) != State::kAbsent) return true;
  std::shared_ptr<Read> read;
  if (const SharedLatch version =
          pool_.GetOldVersions().TryLatchVersion(page_id, snapshot, context_.loop, Access::kScan)) {
    read = std::make_shared_for_overwrite<Read>();
    read->page = version.GetPage();
    read->is_valid = read->is_finished = true;
  } else if (Frame* const frame = pool_.FindFrame(page_id); frame != nullptr && !frame->is_loading) {
    SharedLatch latch = pool_.TryLatchShared(*frame, page_id, context_.loop, Access::kScan);
    if (!latch) return false;
    if (key ? CoversKey(latch.GetPage(), *key) : !IsPartialPage(latch.GetPage())) {
      if (latch.GetPage().lsn <= snapshot) return false;
      read = std::make_shared_for_overwrite<Read>();
      read->is_valid = read->is_finished = pool_.TryRollBackPage(latch, snapshot, context_.loop, read->page);
      // A partial page would serve only one key, and its reader can roll it back again.
      if (read->is_valid && IsPartialPage(read->page)) return false;
      if (!read->is_valid) MarkSnapshotOld(snapshot);
    }
  }
  if (read == nullptr) {
    read = std::make_shared_for_overwrite<Read>();
    if (direct_read_count_ > 0) --direct_read_count_;
  }
  AddRead({page_id, snapshot.GetValue()}, read);
  if (read->is_finished) return true;
  RecordProbe("engine.old_version_read_ahead");
  Spawn([&pool = pool_, loop = context_.loop, page_id, snapshot, read] {
    const TimePoint start_time = GetTime();
    try {
      pool.ReadStoredVersion(page_id, snapshot, {.loop = loop}, read->page);
      pool.GetOldVersions().AddVersion(page_id, snapshot, read->page, loop);
      read->is_valid = true;
    } catch (const Error&) {
      // Whoever needs the page repeats the read and reports its error, unless it has waited for this one to time out.
      read->has_timed_out = GetTime() - start_time >= pool.GetReadTimeout();
      RecordProbe("engine.old_version_read_ahead_failed");
    }
    read->is_finished = true;
    read->finished.Notify();
  });
  return true;
}

void OldVersionReader::AddRead(VersionId id, const std::shared_ptr<Read>& read) {
  if (versions_ == nullptr) versions_ = std::make_unique<Versions>(*quota_);
  auto& [reads, order, charge] = *versions_;
  size_t max_count = kMaxVersionCount;
  try {
    charge.SetBytes((reads.size() + 1) * sizeof(Read));
  } catch (const Error&) {
    max_count = reads.size();
  }
  for (; !order.empty() && (reads.size() >= max_count || order.size() >= 2 * kMaxVersionCount); order.pop_front()) {
    reads.erase(order.front());
  }
  reads.emplace(id, read);
  order.push_back(id);
}

OldVersionReader::State OldVersionReader::GetState(PageId page_id, Lsn snapshot) const {
  if (versions_ == nullptr) return State::kAbsent;
  const auto entry = versions_->reads.find(VersionId(page_id, snapshot.GetValue()));
  if (entry == versions_->reads.end()) return State::kAbsent;
  return entry->second->is_finished ? State::kFinished : State::kReading;
}

const Page* OldVersionReader::WaitForStartedRead(VersionId id) {
  const auto entry = versions_->reads.find(id);
  if (entry == versions_->reads.end()) return nullptr;
  Read& read = *entry->second;
  if (!read.is_finished) {
    if (!WaitUnlessInterrupted(read.finished, context_, context_.deadline)) ThrowIfCancelled(context_);
    if (read.has_timed_out) ThrowReadTimeout();
  }
  return read.is_valid ? &read.page : nullptr;
}

void OldVersionReader::DiscardVersion(PageId page_id, Lsn snapshot) {
  if (versions_ != nullptr) versions_->reads.erase(VersionId(page_id, snapshot.GetValue()));
}

}  // namespace hexad::engine
