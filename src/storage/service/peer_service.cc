#include "storage/service/peer_service.h"

#include <algorithm>
#include <functional>

#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"
#include "storage/repair/catch_up_offer.h"
#include "storage/service/page_service.h"

namespace hexad::storage {

PeerService::PeerService(CopyStore& store, MembershipFollower& memberships, const DeltaWriter& delta_writer)
    : store_(store), memberships_(memberships), delta_writer_(delta_writer) {}

void PeerService::AddHandlers(RpcServer& server) {
  server.HandleCalls<pb::CompareCopiesRequest, pb::CompareCopiesReply>(
      std::bind_front(&PeerService::HandleCompareCopies, this));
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
    if (!request.has_catch_up()) continue;
    AddCatchUpOffer(store_, *copy, request.catch_up(), description);
    description.set_is_node_filling(std::ranges::any_of(store_.GetCopies(), [](const auto& entry) {
      return entry.second->HasPages() && entry.second->state.IsFilling();
    }));
  }
  return absl::OkStatus();
}

absl::Status PeerService::HandleFetchDelta(const pb::FetchDeltaRequest& request, pb::FetchDeltaReply& reply) {
  const Lsn after = Lsn::FromValue(request.after_lsn());
  const CopyPointer copy = store_.FindCopy(request.copy().segment(), request.copy().copy_id());
  if (copy == nullptr || !copy->HasPages() || !copy->HasLoadedDeltas() || after < copy->manifest_page_base.lsn ||
      after >= GetDeltaLimit(store_.GetEpochs(), *copy)) {
    return MakeError(absl::StatusCode::kUnavailable, "copy {:016x} of segment {} has no delta after {}",
                     request.copy().copy_id(), request.copy().segment(), after);
  }
  const uint64_t max_bytes = store_.GetOptions().max_delta_bytes;
  const ChunkChain& chain = copy->chain;
  const ChainPoint end = copy->FindPoint(
      after < chain.GetBase() ? std::min(copy->deltas.FindPrefixEnd(after, max_bytes), chain.GetBase())
                              : chain.FindRunEnd(after, GetDeltaLimit(store_.GetEpochs(), *copy), max_bytes));
  reply.set_contents(delta_writer_.EncodeDelta(*copy, after, end).contents);
  if (!copy->IsUsable()) return RefusePages(request.copy(), end.lsn);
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
    return RefusePages(request.copy(), min_lsn);
  }
  const PageIndex page = request.page_index();
  HEXAD_ASSIGN_OR_RETURN(const std::vector<Page> pages, ReadPages(store_, *copy, {&page, 1}, min_lsn));
  EncodePageImage({copy->segment, page}, pages.front(), *reply.mutable_contents());
  reply.add_image_sizes(reply.contents().size());
  *reply.mutable_progress() = store_.GetEpochs().GetProgress();
  return absl::OkStatus();
}

}  // namespace hexad::storage
