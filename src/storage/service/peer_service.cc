#include "storage/service/peer_service.h"

#include <algorithm>
#include <functional>

#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

constexpr uint32_t kMaxFetchPageCount = kMaxFrameBytes / 2 / kMaxPageImageBytes;

absl::Status RefuseCopy(const pb::CopyReference& copy, Lsn lsn) {
  return MakeError(absl::StatusCode::kUnavailable, "copy {:016x} of segment {} cannot supply pages as of {}",
                   copy.copy_id(), copy.segment(), lsn);
}

}  // namespace

PeerService::PeerService(CopyStore& store, MembershipFollower& memberships, CatchUpThrottle& throttle,
                         const DeltaWriter& delta_writer)
    : store_(store), memberships_(memberships), throttle_(throttle), delta_writer_(delta_writer) {}

void PeerService::AddHandlers(RpcServer& server) {
  server.HandleCalls<pb::CompareCopiesRequest, pb::CompareCopiesReply>(
      std::bind_front(&PeerService::HandleCompareCopies, this));
  server.HandleCalls<pb::FetchPagesRequest, pb::FetchPagesReply>(std::bind_front(&PeerService::HandleFetchPages, this));
  server.HandleCalls<pb::FetchDeltaRequest, pb::FetchDeltaReply>(std::bind_front(&PeerService::HandleFetchDelta, this));
  server.HandleCalls<pb::FetchPageVersionRequest, pb::FetchPagesReply>(
      std::bind_front(&PeerService::HandleFetchPageVersion, this));
}

absl::Status PeerService::HandleCompareCopies(const pb::CompareCopiesRequest& request, pb::CompareCopiesReply& reply) {
  HEXAD_RETURN_IF_ERROR(store_.GetWal().CheckProgress());
  store_.GetEpochs().AdoptProgress(request.progress());
  store_.GetEpochs().WaitUntilEpochIsDurable();
  *reply.mutable_progress() = store_.GetEpochs().GetProgress();
  for (const pb::CopyReference& reference : request.copies()) {
    const CopyPointer copy = store_.FindCopy(reference.segment(), reference.copy_id());
    if (copy == nullptr) {
      memberships_.RequestRefresh();
      continue;
    }
    const ChunkChain& chain = copy->chain;
    pb::CopyDescription& description = *reply.add_copies();
    copy->GetStatus(store_.GetEpochs().GetDurableLsn(), *description.mutable_status());
    description.set_log_start(chain.GetStart().GetValue());
    description.set_base_lsn(copy->GetPageBase().lsn.GetValue());
    description.set_base_record_count(copy->GetPageBase().record_count);
    description.set_delta_end_lsn(chain.GetBase().GetValue());
    description.set_initialized_lsn(copy->initialized_lsn.GetValue());
    description.set_page_limit(copy->pages.GetPageLimit());
  }
  return absl::OkStatus();
}

absl::Status PeerService::HandleFetchPages(const pb::FetchPagesRequest& request, pb::FetchPagesReply& reply) {
  if (request.page_count() > kMaxFetchPageCount || request.first_page_index() >= kMaxSegmentPageCount) {
    return MakeError(absl::StatusCode::kInvalidArgument, "page_count {} or first_page_index {} is out of range",
                     request.page_count(), request.first_page_index());
  }
  const Lsn min_base = Lsn::FromValue(request.min_base_lsn());
  const CopyPointer copy = store_.FindCopy(request.copy().segment(), request.copy().copy_id());
  if (copy == nullptr || !copy->HasPages() || copy->page_base.lsn < min_base) {
    return RefuseCopy(request.copy(), min_base);
  }
  const Lsn changed_after = Lsn::FromValue(request.changed_after());
  const PageIndex begin = request.first_page_index();
  // During the wait, these pages can only become newer, and any others change only above `min_base`.
  std::vector<PageIndex> pages = copy->pages.ListPages(begin, begin + request.page_count(), changed_after);
  if (request.max_image_bytes() > 0) {
    std::erase_if(pages,
                  [&](PageIndex page) { return copy->pages.GetImageBytes({&page, 1}) > request.max_image_bytes(); });
  }
  if (!pages.empty()) throttle_.WaitForBudget(copy->pages.GetImageBytes(pages));
  StoredImages stored = copy->pages.ReadImages(pages);
  if (!stored.damaged_pages.empty()) {
    store_.ReportDamagedPages(*copy, stored.damaged_pages);
    return RefuseCopy(request.copy(), min_base);
  }
  for (std::string& image : stored.images) {
    if (GetPageImageHeader(image).lsn > changed_after) reply.add_images(std::move(image));
  }
  *reply.mutable_progress() = store_.GetEpochs().GetProgress();
  return absl::OkStatus();
}

absl::Status PeerService::HandleFetchDelta(const pb::FetchDeltaRequest& request, pb::FetchDeltaReply& reply) {
  const Lsn after = Lsn::FromValue(request.after_lsn());
  const CopyPointer copy = store_.FindCopy(request.copy().segment(), request.copy().copy_id());
  if (copy == nullptr || !copy->HasPages() || !copy->HasLoadedDeltas() || after < copy->manifest_page_base.lsn ||
      after >= copy->chain.GetBase()) {
    return MakeError(absl::StatusCode::kUnavailable, "copy {:016x} of segment {} has no delta after {}",
                     request.copy().copy_id(), request.copy().segment(), after);
  }
  const Lsn prefix_end = copy->deltas.FindPrefixEnd(after, store_.GetOptions().max_delta_bytes);
  const ChainPoint end = copy->FindPoint(std::min(prefix_end, copy->chain.GetBase()));
  reply.set_contents(delta_writer_.EncodeDelta(*copy, after, end).contents);
  if (!copy->IsUsable()) return RefuseCopy(request.copy(), end.lsn);
  reply.set_end_lsn(end.lsn.GetValue());
  reply.set_end_record_count(end.record_count);
  *reply.mutable_progress() = store_.GetEpochs().GetProgress();
  return absl::OkStatus();
}

absl::Status PeerService::HandleFetchPageVersion(const pb::FetchPageVersionRequest& request,
                                                 pb::FetchPagesReply& reply) {
  store_.GetEpochs().AdoptProgress(request.progress());
  const Lsn min_lsn = Lsn::FromValue(request.min_lsn());
  const CopyPointer copy = store_.FindCopy(request.copy().segment(), request.copy().copy_id());
  if (copy == nullptr || !copy->HasPages() ||
      min_lsn > std::min(copy->chain.GetScl(), store_.GetEpochs().GetDurableLsn())) {
    return RefuseCopy(request.copy(), min_lsn);
  }
  const PageIndex page = request.page_index();
  HEXAD_ASSIGN_OR_RETURN(const std::vector<Page> pages, ReadPages(store_, *copy, {&page, 1}, min_lsn));
  EncodePageImage({copy->segment, page}, pages.front(), *reply.add_images());
  *reply.mutable_progress() = store_.GetEpochs().GetProgress();
  return absl::OkStatus();
}

}  // namespace hexad::storage
