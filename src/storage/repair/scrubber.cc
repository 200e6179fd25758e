#include "storage/repair/scrubber.h"

#include <spdlog/spdlog.h>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// The WAL is read once in this many periods.
constexpr int kWalCheckPeriodCount = 10;
// A node without writes saves its manifest for no other reason.
constexpr int kSavePeriodCount = 600;

}  // namespace

Scrubber::Scrubber(CopyStore& store, const StorageOptions& options, PeerDirectory& peers)
    : store_(store), options_(options), peers_(peers) {}

void Scrubber::Start() {
  const pb::Manifest& manifest = store_.GetManifests().GetManifest();
  next_page_ = {manifest.scrub_segment(), manifest.scrub_page_index()};
  Spawn([this] {
    while (true) {
      Sleep(options_.scrub_period);
      VerifyNextPages();
      store_.GetManifests().SetScrubPosition(next_page_);
      for (const CopyPointer& copy : store_.ListCopies()) {
        if (!copy->damaged_pages.empty() && !copy->IsWritingPages()) RepairPages(*copy);
      }
    }
  });
  Spawn([this] {
    while (true) {
      Sleep(kSavePeriodCount * options_.scrub_period);
      store_.GetManifests().SaveManifest();
    }
  });
  // A peer that is down delays these, which must not delay repairs.
  Spawn([this] {
    while (true) {
      Sleep(kWalCheckPeriodCount * options_.scrub_period);
      CheckWal();
      CheckNextInvalidPage();
    }
  });
}

// Otherwise a node that can write and not read would acknowledge chunks that it can never supply.
void Scrubber::CheckWal() {
  const absl::Status status = store_.GetWal().CheckReadable();
  ExitOnDiskError(store_.GetEnvironment(), status, "the WAL, whose files are kept");
}

void Scrubber::CheckNextInvalidPage() {
  for (const CopyPointer& copy : store_.ListCopies()) {
    if (!copy->HasPages() || copy->segment < next_invalid_page_.segment) continue;
    const std::set<PageIndex>& pages = copy->pages.GetInvalidPages();
    const auto entry = pages.lower_bound(copy->segment == next_invalid_page_.segment ? next_invalid_page_.index : 0);
    if (entry == pages.end()) continue;
    const PageIndex page = *entry;
    next_invalid_page_ = {copy->segment, page + 1};
    size_t member_index = 0;
    const std::optional<std::string> image = FetchPage(*copy, page, member_index);
    if (!image || GetPageImageHeader(*image).is_invalid) return;
    // The same fault may have struck the others.
    store_.ReportDamagedPages(*copy, std::vector(pages.begin(), pages.end()));
    return;
  }
  next_invalid_page_ = {};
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
  if (const absl::Status status = copy.pages.CheckFiles(damaged_pages); !status.ok()) {
    if (!IsResourceShortage(status)) store_.FailUnreadableCopy(copy, GetMessage(status));
    return;
  }
  std::vector<PageIndex> repaired_pages;
  PageFileWriter writer = store_.CreatePageWriter(copy, SpaceUse::kPageWrite);
  size_t member_index = 0;
  for (const PageIndex page : damaged_pages) {
    const std::optional<std::string> image = FetchPage(copy, page, member_index);
    // A stored image that can be read again is preferable to an invalid one, or to none.
    if (!image || GetPageImageHeader(*image).is_invalid) {
      const StoredImages stored = copy.pages.ReadImages({&page, 1});
      if (Page contents; stored.damaged_pages.empty() && DecodePageImage(stored.images.front(), contents)) {
        copy.damaged_pages.erase(page);
        continue;
      }
    }
    if (image && writer.AddImage(*image)) repaired_pages.push_back(page);
  }
  const absl::StatusOr<std::vector<PageFile>> files = writer.Finish();
  if (repaired_pages.empty() || !files.ok()) return;
  store_.GetManifests().CommitPages(copy, *files, copy.manifest_base);
  for (const PageIndex page : repaired_pages) copy.damaged_pages.erase(page);
  RecordProbe("storage.page_repaired");
  repaired_page_count_ += repaired_pages.size();
  spdlog::info("segment {}: repaired {} pages from peers", copy.segment, repaired_pages.size());
}

std::optional<std::string> Scrubber::FetchPage(const SegmentCopy& copy, PageIndex page, size_t& member_index) {
  pb::FetchPageVersionRequest request;
  *request.mutable_progress() = store_.GetEpochs().GetProgress();
  request.set_page_index(page);
  request.set_min_lsn(store_.GetEpochs().GetMaterializableLsn(copy).GetValue());
  const QuorumRule rule = copy.rule;
  std::optional<std::string> invalid_image;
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
    if (!GetPageImageHeader(image).is_invalid) return image;
    invalid_image = image;
  }
  return invalid_image;
}

}  // namespace hexad::storage
