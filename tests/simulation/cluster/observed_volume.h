#pragma once

#include <functional>
#include <utility>

#include "volume/volume.h"

namespace hexad::simulation {

// Forwards to another volume, and shows each appended transaction to an observer.
class ObservedVolume : public volume::Volume {
 public:
  using AppendObserver = std::function<void(const RedoTransaction&)>;

  ObservedVolume(Volume& target, AppendObserver observer) : target_(target), observer_(std::move(observer)) {}

  Lsn Append(const RedoTransaction& transaction) override {
    observer_(transaction);
    return target_.Append(transaction);
  }

  void Start(volume::VolumeListener& listener) override { target_.Start(listener); }
  [[nodiscard]] volume::VolumeGeometry GetGeometry() const override { return target_.GetGeometry(); }
  [[nodiscard]] Lsn GetDurableLsn() const override { return target_.GetDurableLsn(); }
  absl::Status WaitUntilDurable(Lsn lsn, TimePoint deadline) override {
    return target_.WaitUntilDurable(lsn, deadline);
  }
  absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) override {
    return target_.ReadPage(page_id, snapshot, page, deadline);
  }
  void StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                 ReadCallback callback) override {
    target_.StartRead(page_id, query, min_snapshot, page, std::move(callback));
  }
  void ReadOutlines(std::span<const PageId> page_ids, Lsn snapshot, OutlineVisitor visit) override {
    target_.ReadOutlines(page_ids, snapshot, visit);
  }
  absl::Status CheckWriteAvailability() override { return target_.CheckWriteAvailability(); }
  absl::Status CheckSpace() override { return target_.CheckSpace(); }
  absl::Status CheckCommitSize(const RedoTransaction& transaction, bool adds_data) override {
    return target_.CheckCommitSize(transaction, adds_data);
  }
  absl::Status AdmitWrite(TimePoint deadline) override { return target_.AdmitWrite(deadline); }
  absl::Status ConfirmLeadership(TimePoint deadline) override { return target_.ConfirmLeadership(deadline); }
  [[nodiscard]] uint32_t GetSegmentCount() const override { return target_.GetSegmentCount(); }
  void RequestSegments(uint32_t segment_count) override { target_.RequestSegments(segment_count); }

 private:
  Volume& target_;
  AppendObserver observer_;
};

}  // namespace hexad::simulation
