#include "storage/repair/catch_up_offer.h"

#include <algorithm>

namespace hexad::storage {
namespace {

// A delta is worth its file and manifest at this fraction of `min_page_offer_bytes`.
constexpr uint64_t kDeltaOfferDivisor = 8;

}  // namespace

Lsn GetDeltaLimit(const EpochState& epochs, const SegmentCopy& copy) {
  const Lsn lsn = std::min({copy.indexed_lsn, copy.chain.GetScl(), epochs.GetDurableLsn()});
  return std::max(copy.chain.GetBase(), copy.chain.FindChunkEnd(lsn));
}

void AddCatchUpOffer(CopyStore& store, const SegmentCopy& copy, const pb::CatchUpRequest& request,
                     pb::CopyDescription& description) {
  if (!copy.HasPages() || !copy.HasLoadedDeltas()) return;
  const EpochState& epochs = store.GetEpochs();
  const Lsn tail = Lsn::FromValue(request.tail_lsn());
  const auto compute_read_bytes = [&](Lsn after, Lsn last) {
    return copy.chain.CountChunks(after, last) * kDiskBlockBytes;
  };
  // A voter keeps the redo that it fetches, and so spares the writes of its pages. A new copy has yet to write them.
  const auto is_cheaper_as_pages = [&](Lsn after, Lsn last) {
    if (last <= after) return false;
    const uint64_t redo_bytes =
        copy.deltas.GetRedoBytes(after, std::min(last, copy.chain.GetStart())) + copy.chain.GetRedoBytes(after, last);
    return compute_read_bytes(after, last) + (request.is_filling() ? redo_bytes : 0) >
           std::max(store.GetOptions().min_page_offer_bytes, copy.pages.GetLiveBytes());
  };
  const Lsn delta_limit = GetDeltaLimit(epochs, copy);
  // Records that are not indexed would be read from the WAL again for each range of pages.
  const ChainPoint base = copy.FindPoint(std::min(epochs.GetMaterializableLsn(copy), copy.indexed_lsn));
  description.set_is_offer_held(is_cheaper_as_pages(std::max(tail, base.lsn), delta_limit));
  if (is_cheaper_as_pages(tail, base.lsn)) {
    description.set_offer(pb::CopyDescription::PAGES);
    description.set_base_lsn(base.lsn.GetValue());
    description.set_base_record_count(base.record_count);
    description.set_page_limit(std::max(copy.pages.GetPageLimit(), copy.redo.GetPageLimit()));
    return;
  }
  // The redo of a volume that cannot be opened must stay in the WAL (see DeltaWriter).
  if (request.accepts_deltas() && epochs.IsVolumeCommitting() && copy.page_base.lsn <= tail &&
      compute_read_bytes(tail, delta_limit) > store.GetOptions().min_page_offer_bytes / kDeltaOfferDivisor) {
    description.set_offer(pb::CopyDescription::DELTAS);
    description.set_delta_end_lsn(delta_limit.GetValue());
  }
}

}  // namespace hexad::storage
