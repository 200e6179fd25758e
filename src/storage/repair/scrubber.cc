#include "storage/repair/scrubber.h"

#include <spdlog/spdlog.h>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {

Scrubber::Scrubber(CopyStore& store, const StorageOptions& options, PeerDirectory& peers)
    : store_(store), options_(options), peers_(peers) {}

void Scrubber::Start() {
  Spawn([this] {
    while (true) {
      Sleep(options_.scrub_period);
      VerifyNextPages();
      for (const CopyPointer& copy : store_.ListCopies()) {
        if (!copy->damaged_pages.empty() && !copy->IsWritingPages()) RepairPages(*copy);
      }
    }
  });
}

void Scrubber::VerifyNextPages() {
  const auto has_pages_left = [&](const auto& entry) {
    const SegmentCopy& copy = *entry.second;
    return copy.HasPages() && copy.pages.GetPageLimit() > 0 &&
           PageId{copy.segment, copy.pages.GetPageLimit()} > next_page_;
  };
  const auto entry = std::ranges::find_if(store_.GetCopies(), has_pages_left);
  if (entry == store_.GetCopies().end()) {
    next_page_ = {};
    return;
  }
  const CopyPointer copy = entry->second;
  const PageIndex begin = copy->segment == next_page_.segment ? next_page_.index : 0;
  next_page_ = {copy->segment, static_cast<PageIndex>(begin + options_.batch_page_count)};
  const StoredImages stored = copy->pages.ReadImages(copy->pages.ListPages(begin, next_page_.index, Lsn()));
  store_.ReportDamagedPages(*copy, stored.damaged_pages);
}

void Scrubber::RepairPages(SegmentCopy& copy) {
  const PageWriteLock lock(copy);
  const std::vector<PageIndex> damaged_pages(copy.damaged_pages.begin(), copy.damaged_pages.end());
  std::vector<PageIndex> repaired_pages;
  PageFileWriter writer = copy.pages.CreateWriter();
  size_t member_index = 0;
  for (const PageIndex page : damaged_pages) {
    const std::optional<std::string> image = FetchPage(copy, page, member_index);
    if (!image) continue;
    writer.AddImage(*image);
    repaired_pages.push_back(page);
  }
  if (repaired_pages.empty()) return;
  store_.GetManifests().CommitPages(copy, writer.Finish(), copy.manifest_base);
  for (const PageIndex page : repaired_pages) copy.damaged_pages.erase(page);
  RecordProbe("storage.page_repaired");
  repaired_page_count_ += repaired_pages.size();
  spdlog::info("segment {}: repaired {} pages from peers", copy.segment, repaired_pages.size());
}

std::optional<std::string> Scrubber::FetchPage(const SegmentCopy& copy, PageIndex page, size_t& member_index) {
  pb::FetchPageVersionRequest request;
  *request.mutable_progress() = store_.GetEpochs().GetProgress();
  request.set_page_index(page);
  // The base would do for a bad checksum. This also gets past a record that does not apply.
  request.set_min_lsn(store_.GetEpochs().GetMaterializableLsn(copy).GetValue());
  const QuorumRule rule = copy.rule;
  for (size_t attempt = 0; attempt < rule.GetMembers().size() && copy.IsUsable(); ++attempt, ++member_index) {
    const pb::Copy& member = rule.GetMembers()[member_index % rule.GetMembers().size()];
    const std::shared_ptr<Peer> peer = peers_.FindPeer(member.node());
    if (peer == nullptr || member.log_only()) continue;
    *request.mutable_copy() = CreateCopyReference(copy.segment, member.id());
    const auto reply = peer->gossip_client.Call<pb::FetchPagesReply>(request, GetTime() + options_.fetch_timeout);
    if (!reply.ok() || reply->images_size() != 1) continue;
    const std::string& image = reply->images(0);
    if (!IsValidPageImage(copy.segment, image) || GetPageImageHeader(image).page_index != page) continue;
    store_.GetEpochs().AdoptProgress(reply->progress());
    return image;
  }
  return std::nullopt;
}

}  // namespace hexad::storage
