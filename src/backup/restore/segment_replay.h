#pragma once

#include "backup/format/sorted_run.h"

namespace hexad::backup {

// Computes a segment's pages as of a plan's target, in order and in bounded memory: it applies the log runs' records to
// the snapshot's images. It belongs to one loop.
class SegmentReplay {
 public:
  SegmentReplay(const ArchiveStore& store, const pb::SegmentPlan& plan);

  // Returns some more page images, or none at the end. Suspends.
  absl::StatusOr<std::vector<std::string>> FetchImages();
  // Of the first page that a record has left invalid. Such a page was invalid in the source volume too.
  [[nodiscard]] const absl::Status& GetFirstRecordError() const { return first_record_error_; }

 private:
  // Empty if the page had not been written at the target.
  absl::StatusOr<std::string> BuildImage(PageId id);

  const Lsn complete_lsn_;
  const Lsn target_lsn_;
  RunMerger images_;
  RunMerger records_;
  bool is_started_ = false;
  absl::Status first_record_error_;
};

}  // namespace hexad::backup
