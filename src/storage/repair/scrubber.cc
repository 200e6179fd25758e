#include "storage/repair/scrubber.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"
#include "storage/repair/file_check.h"

namespace hexad::storage {
namespace {

// A repair that finds the PageWriteLock held tries again within this many scrub periods.
constexpr int kLockRequestPeriodCount = 3;
// The WAL is read once in this many periods.
constexpr int kWalCheckPeriodCount = 10;
// The pause after a pass over the files is one to two times this multiple of its duration, within these numbers of
// periods. A node with little data would otherwise reread it every few seconds, which is half of its wake-ups while it
// is idle.
constexpr int kFilePauseRatio = 8;
constexpr int kMinFilePausePeriodCount = 10;
constexpr int kMaxFilePausePeriodCount = 120;
// A node without writes saves its manifest for no other reason.
constexpr int kSavePeriodCount = 600;
// By default this verifies 4 MiB of the WAL a second, or 16 indexes.
constexpr int kFileReadsPerPeriod = 8;
// One repair copies at most this many damaged page files, which it frees only at its end.
constexpr size_t kMaxCopiedFileCount = 4;

uint64_t CountBatchesPerPeriod(CopyStore& store) {
  uint64_t page_count = 0;
  for (const auto& [segment, copy] : store.GetCopies()) page_count += copy->pages.GetPageLimit();
  return 1 + page_count / (store.GetOptions().batch_page_count * store.GetOptions().max_scrub_period_count);
}

}  // namespace

Scrubber::Scrubber(CopyStore& store, const StorageOptions& options, PeerDirectory& peers)
    : store_(store), options_(options), peers_(peers) {}

void Scrubber::Start() {
  const pb::Manifest& manifest = store_.GetManifests().GetManifest();
  next_page_ = {manifest.scrub_segment(), manifest.scrub_page_index()};
  Spawn([this] {
    while (true) {
      Sleep(options_.scrub_period);
      // An idle node would write no further group.
      if (store_.GetWal().CanLeaveDamagedFile()) store_.GetEpochs().LogReadPoints();
      for (uint64_t count = CountBatchesPerPeriod(store_); count > 0; --count) VerifyNextPages();
      store_.GetManifests().SetScrubPosition(next_page_);
      for (const CopyPointer& copy : store_.ListCopies()) {
        const bool is_damaged = !copy->damaged_pages.empty() || !copy->pages.GetDamagedFiles().empty();
        if (!is_damaged || !copy->IsUsable()) continue;
        if (copy->IsWritingPages()) {
          copy->page_write_request_deadline = GetTime() + kLockRequestPeriodCount * options_.scrub_period;
        } else {
          copy->page_write_request_deadline = TimePoint::min();
          RepairCopy(*copy);
        }
      }
    }
  });
  Spawn([this] {
    // The nodes of one machine start together, and would otherwise all read their WALs at the same times.
    const int pause_ratio = kFilePauseRatio + static_cast<int>(store_.GetIncarnation() / 2 % kFilePauseRatio);
    for (Duration pass_duration{};;) {
      Sleep(std::clamp(pause_ratio * pass_duration, kMinFilePausePeriodCount * options_.scrub_period,
                       kMaxFilePausePeriodCount * options_.scrub_period));
      const TimePoint start_time = GetTime();
      VerifyFiles();
      pass_duration = GetTime() - start_time;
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

void Scrubber::VerifyFiles() {
  for (std::optional position = pb::FileCheckPosition(); position;) {
    const FileCheckResult result = CheckNextFile(store_, *position);
    position = result.next_position;
    Sleep(result.read_count * options_.scrub_period / kFileReadsPerPeriod);
  }
}

bool Scrubber::CheckFilesAreReadable(SegmentCopy& copy, std::span<const PageIndex> pages) {
  const absl::Status status = copy.pages.CheckFiles(pages);
  if (!status.ok() && !IsResourceShortage(status)) store_.FailUnreadableCopy(copy, GetMessage(status));
  return status.ok();
}

void Scrubber::CopyDamagedFiles(SegmentCopy& copy, PageFileWriter& writer, std::set<PageIndex>& pages_to_fetch) {
  std::vector<size_t> slot_indexes(copy.pages.GetDamagedFiles().begin(), copy.pages.GetDamagedFiles().end());
  if (slot_indexes.empty()) return;
  slot_indexes.resize(std::min(slot_indexes.size(), store_.GetDiskSpace().IsReclaiming() ? 1 : kMaxCopiedFileCount));
  std::vector<PageIndex> pages = copy.pages.ListPagesInFiles(slot_indexes);
  std::erase_if(pages, [&](PageIndex page) { return pages_to_fetch.contains(page); });
  // Copying only a part of a file would take space and free none.
  if (!store_.GetDiskSpace().HasSpace(SpaceUse::kCleaning, copy.pages.GetImageBytes(pages))) return;
  for (size_t index = 0; index < pages.size() && copy.IsUsable(); index += options_.batch_page_count) {
    const StoredImages stored = copy.pages.ReadImages(
        std::span(pages).subspan(index, std::min(options_.batch_page_count, pages.size() - index)));
    store_.ReportDamagedPages(copy, stored.damaged_pages);
    if (!CheckFilesAreReadable(copy, stored.damaged_pages)) return;
    pages_to_fetch.insert(stored.damaged_pages.begin(), stored.damaged_pages.end());
    for (const std::string& image : stored.images) {
      if (!image.empty() && !writer.AddImage(image)) return;
    }
  }
}

void Scrubber::RepairCopy(SegmentCopy& copy) {
  const PageWriteLock lock(copy);
  const std::vector<PageIndex> damaged_pages(copy.damaged_pages.begin(), copy.damaged_pages.end());
  if (!CheckFilesAreReadable(copy, damaged_pages)) return;
  // The fault that has damaged a page may extend to its file's index.
  for (const pb::PageFileRecord& record : copy.pages.ListFilesOfPages(damaged_pages)) {
    CheckIndex(store_, copy, record).IgnoreError();
  }
  PageFileWriter writer = store_.CreatePageWriter(copy, SpaceUse::kCleaning);
  std::set<PageIndex> pages_to_fetch(damaged_pages.begin(), damaged_pages.end());
  CopyDamagedFiles(copy, writer, pages_to_fetch);
  std::vector<PageIndex> repaired_pages;
  size_t member_index = 0;
  for (const PageIndex page : pages_to_fetch) {
    // Unlike other page writes, a repair may use the space of cleaning, except that for one file.
    const DiskSpaceMonitor& space = store_.GetDiskSpace();
    const bool has_space = space.HasSpace(SpaceUse::kPageWrite, kMaxPageImageBytes) ||
                           space.HasSpace(SpaceUse::kCleaning, options_.max_page_file_bytes + kMaxPageImageBytes);
    const std::optional<std::string> image = has_space ? FetchPage(copy, page, member_index) : std::nullopt;
    // A stored image that can be read again is preferable to an invalid one, or to none.
    if (!image || GetPageImageHeader(*image).is_invalid) {
      const StoredImages stored = copy.pages.ReadImages({&page, 1});
      if (Page contents; stored.damaged_pages.empty() && DecodePageImage(stored.images.front(), contents)) {
        copy.damaged_pages.erase(page);
        continue;
      }
    }
    // Cleaning needs the copy's lock to make space.
    if (!has_space) break;
    if (image && writer.AddImage(*image)) repaired_pages.push_back(page);
  }
  const absl::StatusOr<std::vector<PageFile>> files = writer.Finish();
  if (!files.ok() || files->empty()) return;
  if (!store_.GetManifests().CommitFetchedPages(copy, *files) || repaired_pages.empty()) return;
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
  const int full_voter_count = std::popcount(rule.GetVoters() & rule.GetFullCopies());
  // A record applies only to the version that it was made for. So if the writer has built on a wrong version from one
  // copy, only that copy's page is valid, and it must not replace the others.
  bool needs_majority = copy.pages.GetInvalidPages().contains(page);
  int valid_count = 0;
  int invalid_count = needs_majority ? 1 : 0;
  std::optional<std::string> valid_image;
  std::optional<std::string> invalid_image;
  for (size_t attempt = 0; attempt < rule.GetMembers().size() && copy.IsUsable(); ++attempt, ++member_index) {
    const pb::Copy& member = rule.GetMembers()[member_index % rule.GetMembers().size()];
    const bool is_voter = (rule.GetVoters() & GetMemberBit(member_index % rule.GetMembers().size())) != 0;
    const std::shared_ptr<Peer> peer = peers_.FindPeer(member.node());
    if (peer == nullptr || member.log_only() || member.id() == copy.id) continue;
    *request.mutable_copy() = CreateCopyReference(copy.segment, member.id());
    const auto reply = peer->gossip_client.Call<pb::FetchPagesReply>(request, GetTime() + options_.fetch_timeout);
    if (!reply.ok() || reply->image_sizes_size() != 1) continue;
    const std::string& image = reply->contents();
    if (!IsValidPageImage(copy.segment, image) || GetPageImageHeader(image).page_index != page) continue;
    store_.GetEpochs().AdoptProgress(reply->progress());
    const bool is_invalid = GetPageImageHeader(image).is_invalid;
    if (!is_invalid && !needs_majority) return image;
    needs_majority = true;
    if (!is_voter) continue;
    ++(is_invalid ? invalid_count : valid_count);
    (is_invalid ? invalid_image : valid_image) = image;
    if (2 * valid_count > full_voter_count) break;
  }
  if (valid_count == invalid_count) return std::nullopt;
  return valid_count > invalid_count ? valid_image : invalid_image;
}

}  // namespace hexad::storage
