#include "storage/service/page_service.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "runtime/probe.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

constexpr uint32_t kMaxFetchPageCount = kMaxFrameBytes / 2 / kMaxPageImageBytes;

}  // namespace

absl::Status RefusePages(const pb::CopyReference& copy, Lsn lsn) {
  return MakeError(absl::StatusCode::kUnavailable, "copy {:016x} of segment {} cannot supply pages as of {}",
                   copy.copy_id(), copy.segment(), lsn);
}

void PageService::AddHandlers(RpcServer& server) {
  server.HandleBulkCalls<pb::FetchPagesRequest, pb::FetchPagesReply>(
      std::bind_front(&PageService::HandleFetchPages, this),
      [this]() -> EventLoop& { return *transfer_loops_[connection_count_++ % transfer_loops_.size()]; });
}

absl::Status PageService::HandleFetchPages(const pb::FetchPagesRequest& request, pb::FetchPagesReply& reply) {
  if (request.page_count() > kMaxFetchPageCount || request.first_page_index() >= kMaxSegmentPageCount) {
    return MakeError(absl::StatusCode::kInvalidArgument, "page_count {} or first_page_index {} is out of range",
                     request.page_count(), request.first_page_index());
  }
  Selection selection;
  absl::Status status;
  RunOnLoop(main_loop_, [&] {
    status = SelectPages(request, selection);
    *reply.mutable_progress() = store_.GetEpochs().GetProgress();
  });
  HEXAD_RETURN_IF_ERROR(status);

  std::string& contents = *reply.mutable_contents();
  contents.reserve((selection.locations.size() + selection.built_pages.size()) * kMaxPageImageBytes);
  const auto add_image = [&](std::string_view image) {
    if (GetPageImageHeader(image).lsn.GetValue() <= request.changed_after()) return;
    contents += image;
    reply.add_image_sizes(image.size());
  };
  std::string built_image;
  for (size_t index = 0; index < selection.built_pages.size(); ++index) {
    EncodePageImage({request.copy().segment(), selection.built_indexes[index]}, selection.built_pages[index],
                    built_image);
    add_image(built_image);
  }
  std::vector<Extent> extents(selection.locations.size());
  std::ranges::transform(selection.locations, extents.begin(), &ImageLocation::extent);
  std::vector<PageIndex> damaged_pages;
  VisitExtents(extents, [&](size_t index, std::string_view image) {
    const ImageLocation& location = selection.locations[index];
    location.IsExpectedImage(image) ? add_image(image) : damaged_pages.push_back(location.page);
  });
  if (damaged_pages.empty()) return absl::OkStatus();
  RunOnLoop(main_loop_, [&] {
    const CopyPointer copy = store_.FindCopy(request.copy().segment(), request.copy().copy_id());
    if (copy != nullptr) store_.ReportDamagedPages(*copy, damaged_pages);
  });
  return RefusePages(request.copy(), Lsn::FromValue(request.min_base_lsn()));
}

absl::Status PageService::SelectPages(const pb::FetchPagesRequest& request, Selection& selection) {
  const Lsn min_base = Lsn::FromValue(request.min_base_lsn());
  const CopyPointer copy = store_.FindCopy(request.copy().segment(), request.copy().copy_id());
  if (copy == nullptr || !copy->HasPages()) return RefusePages(request.copy(), min_base);
  const PageIndex begin = request.first_page_index();
  if (copy->page_base.lsn < min_base) {
    throttle_.WaitForBudget(request.page_count() * kPageBytes);
    const Lsn max_lsn = std::min({copy->indexed_lsn, copy->chain.GetScl(), store_.GetEpochs().GetMinReadPoint()});
    if (!copy->HasPages() || min_base > max_lsn) return RefusePages(request.copy(), min_base);
    RecordProbe("storage.pages_built_for_peer");
    selection.built_indexes.resize(std::min(request.page_count(), kMaxSegmentPageCount - begin));
    std::iota(selection.built_indexes.begin(), selection.built_indexes.end(), begin);
    if (selection.built_indexes.empty()) return absl::OkStatus();
    HEXAD_ASSIGN_OR_RETURN(selection.built_pages, ReadPages(store_, *copy, selection.built_indexes, min_base));
    return absl::OkStatus();
  }
  // During the wait, these pages can only become newer, and any others change only above `min_base`.
  std::vector<PageIndex> pages =
      copy->pages.ListPages(begin, begin + request.page_count(), Lsn::FromValue(request.changed_after()));
  if (request.max_image_bytes() > 0) {
    std::erase_if(pages,
                  [&](PageIndex page) { return copy->pages.GetImageBytes({&page, 1}) > request.max_image_bytes(); });
  }
  if (!pages.empty()) throttle_.WaitForBudget(copy->pages.GetImageBytes(pages));
  for (const PageIndex page : pages) selection.locations.push_back(copy->pages.LocateImage(page));
  return absl::OkStatus();
}

}  // namespace hexad::storage
