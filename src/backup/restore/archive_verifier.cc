#include "backup/restore/archive_verifier.h"

#include <map>
#include <set>

#include "backup/format/object_names.h"
#include "backup/restorable_ranges.h"
#include "backup/restore/segment_replay.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::backup {
namespace {

constexpr size_t kConcurrentReadCount = 8;
constexpr size_t kBlocksPerRead = 32;

// The objects that restores need, with their ids.
std::map<std::string, uint64_t> ListUsedObjects(const pb::Catalog& catalog) {
  std::map<std::string, uint64_t> objects;
  VisitRuns(catalog, [&](const pb::SortedRun& run) {
    for (size_t index = 0; index < CountObjects(run); ++index) objects.emplace(FormatObjectName(run, index), run.id());
  });
  return objects;
}

class Verifier {
 public:
  Verifier(Archive& archive, const std::function<void(const std::string&)>& report_progress)
      : archive_(archive), report_progress_(report_progress) {}

  absl::StatusOr<VerificationResult> Run() {
    RecordStatus(archive_.Refresh());
    HEXAD_RETURN_IF_ERROR(failure_);
    const std::vector<RestorableRange> ranges = ListReplayableRanges(archive_.GetCatalog());
    if (ranges.empty()) problems_.insert("the backup has no restorable point");
    CheckObjects();
    // A replay would only find the same damage again.
    const bool should_replay = problems_.empty();
    for (const RestorableRange& range : should_replay ? ranges : std::vector<RestorableRange>()) ReplaySegments(range);
    HEXAD_RETURN_IF_ERROR(failure_);
    result_.problems.assign(problems_.begin(), problems_.end());
    return result_;
  }

 private:
  void RecordStatus(const absl::Status& status) {
    if (absl::IsDataLoss(status) || absl::IsNotFound(status) || absl::IsOutOfRange(status)) {
      problems_.emplace(GetMessage(status));
    } else {
      failure_.Update(status);
    }
  }

  // For an object that is missing: a merge or retention may have replaced it.
  void RefreshCatalog() {
    const std::scoped_lock lock(refresh_mutex_);
    RecordStatus(archive_.Refresh());
  }

  absl::Status CheckObject(const std::string& name, std::optional<uint64_t> expected_id) {
    HEXAD_ASSIGN_OR_RETURN(const SealedObject object, archive_.GetStore().OpenObject(name));
    if (expected_id && object.GetHeader().id() != *expected_id) {
      return MakeError(absl::StatusCode::kDataLoss, "the backup object {}{} belongs to another history of the volume",
                       archive_.GetStore().GetDirectory(), name);
    }
    const size_t block_count = object.GetHeader().block_sizes_size();
    for (size_t index = 0; index < block_count; index += kBlocksPerRead) {
      HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> blocks,
                             object.ReadBlocks(index, std::min(index + kBlocksPerRead, block_count)));
      for (const std::string& block : blocks) result_.size_bytes += block.size();
    }
    ++result_.object_count;
    return object.CheckEnd();
  }

  void CheckObjects() {
    const std::map<std::string, uint64_t> used_objects = ListUsedObjects(archive_.GetCatalog());
    std::vector<std::pair<std::string, std::optional<uint64_t>>> objects(used_objects.begin(), used_objects.end());
    for (const std::string directory : {"", kLogDirectory, kRunDirectory, kCatalogDirectory}) {
      const absl::StatusOr<std::vector<ObjectInfo>> listed = archive_.GetStore().ListObjects(directory);
      if (!listed.ok()) return RecordStatus(listed.status());
      for (const ObjectInfo& object : *listed) {
        const std::string name = directory + object.name;
        if (!name.ends_with('/') && !IsTemporaryName(name) && !used_objects.contains(name))
          objects.emplace_back(name, std::nullopt);
      }
    }
    std::map<std::string, absl::Status> missing_objects;
    RunConcurrently(objects.size(), kConcurrentReadCount, [&](size_t index) {
      if (!failure_.ok()) return;
      report_progress_(fmt::format("reading object {} of {}", index + 1, objects.size()));
      const absl::Status status = CheckObject(objects[index].first, objects[index].second);
      if (absl::IsNotFound(status)) {
        missing_objects.emplace(objects[index].first, status);
      } else {
        RecordStatus(status);
      }
    });
    if (missing_objects.empty()) return;
    RefreshCatalog();
    for (const auto& [name, id] : ListUsedObjects(archive_.GetCatalog())) {
      if (missing_objects.contains(name)) RecordStatus(missing_objects[name]);
    }
  }

  absl::Status ReplaySegment(SegmentId segment, const RestorableRange& range) {
    const pb::Catalog& history = FindHistory(archive_.GetCatalog(), range.history_id);
    HEXAD_ASSIGN_OR_RETURN(const pb::SegmentPlan plan, PlanSegment(history, segment, Lsn::FromValue(range.last.lsn())));
    SegmentReplay replay(archive_.GetStore(), plan);
    uint64_t page_count = 0;
    while (true) {
      HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> images, replay.FetchImages());
      if (images.empty()) break;
      page_count += images.size();
    }
    result_.page_count += page_count;
    return replay.GetFirstRecordError();
  }

  void ReplaySegments(const RestorableRange& range) {
    result_.page_count = 0;
    const size_t segment_count = FindHistory(archive_.GetCatalog(), range.history_id).segments_size();
    RunConcurrently(segment_count, kConcurrentReadCount, [&](size_t segment) {
      if (!failure_.ok()) return;
      report_progress_(fmt::format("replaying segment {} of {}", segment + 1, segment_count));
      absl::Status status = ReplaySegment(segment, range);
      if (absl::IsNotFound(status)) {
        RefreshCatalog();
        status = ReplaySegment(segment, range);
      }
      if (GetRetentionTime(range.last) >= archive_.GetCatalog().horizon_us()) RecordStatus(status);
    });
  }

  Archive& archive_;
  const std::function<void(const std::string&)>& report_progress_;
  FiberMutex refresh_mutex_;
  VerificationResult result_;
  std::set<std::string> problems_;
  absl::Status failure_;
};

}  // namespace

absl::StatusOr<VerificationResult> VerifyArchive(Archive& archive,
                                                 const std::function<void(const std::string&)>& report_progress) {
  return Verifier(archive, report_progress).Run();
}

}  // namespace hexad::backup
