#include "simulation/cluster/shadow_log.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "protocol/partial_page.h"
#include "protocol/redo_operations.h"
#include "runtime/check.h"
#include "runtime/event_loop.h"

namespace hexad::simulation {
namespace {

constexpr absl::StatusCode kMismatch = absl::StatusCode::kDataLoss;

// A linear search, so that it shares no defect with the storage node's and notices a cell that is out of order.
absl::Status ComparePartialCell(const Page& actual, const PartialKey& known, const Page& expected) {
  const auto& [key, position] = known;
  CellPosition expected_position;
  for (size_t index = 0; index < GetCellCount(expected); ++index) {
    const std::string_view cell_key = GetCellKey(GetCell(expected, index));
    if (index > 0 && cell_key <= GetCellKey(GetCell(expected, index - 1))) {
      return MakeError(kMismatch, "the log has put cell {} out of order", index);
    }
    expected_position.index += cell_key < key ? 1 : 0;
    expected_position.is_match |= cell_key == key;
  }
  if (position != expected_position) {
    return MakeError(kMismatch, "its key has index {} and is_match {}, expected {} and {}", position.index,
                     position.is_match, expected_position.index, expected_position.is_match);
  }
  if (position.is_match && GetCell(actual, position.index) != GetCell(expected, position.index)) {
    return MakeError(kMismatch, "its key's cell, at index {}, differs", position.index);
  }
  return absl::OkStatus();
}

}  // namespace

void ShadowLog::AddTransaction(const RedoTransaction& transaction, Lsn first_lsn) {
  if (!cuts_.contains(first_lsn.GetEpoch())) ReadCuts();
  last_used_epoch_ = std::max(last_used_epoch_, first_lsn.GetEpoch());
  std::string_view operations = transaction.GetOperations();
  Lsn lsn = first_lsn;
  for (const RedoTransaction::Entry& entry : transaction.GetEntries()) {
    records_[entry.page][lsn] = {entry.page_version, std::string(operations.substr(0, entry.operation_bytes))};
    operations.remove_prefix(entry.operation_bytes);
    lsn = lsn + 1;
  }
  append_times_[first_lsn + (transaction.GetEntries().size() - 1)] = EventLoop::GetCurrent()->GetClock().GetWallTime();
}

std::vector<PageId> ShadowLog::ListPages() const {
  const auto pages = std::views::keys(records_);
  return {pages.begin(), pages.end()};
}

void ShadowLog::ReadCuts() {
  const absl::StatusOr<metadata::VolumeView> view = store_.ReadVolume(0, kNoDeadline);
  if (!view.ok() || !view->volume) return;
  const pb::VolumeEpoch& volume_epoch = view->volume->volume_epoch();
  // A rebuild of etcd may lose a cut under which no server has read or written. Any other must stay in effect.
  const metadata::Generation generation = metadata::GetGeneration(view->revision);
  if (std::exchange(generation_, generation) != generation) {
    std::erase_if(cuts_, [&](const auto& cut) {
      return cut.first > std::max(last_used_epoch_, volume_epoch.pruned_epoch()) && cut.first <= volume_epoch.epoch();
    });
  }
  for (const pb::Cut& cut : volume_epoch.cuts()) {
    cuts_[cut.opened_epoch()] = Lsn::FromValue(cut.last_lsn());
  }
}

ShadowLog::Version ShadowLog::ComputePage(PageId page_id, Lsn position) {
  if (!cuts_.contains(position.GetEpoch())) ReadCuts();
  last_used_epoch_ = std::max(last_used_epoch_, position.GetEpoch());
  // Newest first, back to the last initialization.
  std::vector<RedoRecord> records;
  std::string discard_operations;
  AppendInitialize(discard_operations);
  for (const auto& [lsn, record] : std::views::reverse(records_[page_id])) {
    if (lsn > position || std::any_of(cuts_.upper_bound(lsn.GetEpoch()), cuts_.upper_bound(position.GetEpoch()),
                                      [last_lsn = lsn](const auto& cut) { return last_lsn > cut.second; })) {
      continue;
    }
    records.push_back({.lsn = lsn, .page_version = record.page_version, .operations = record.operations});
    if (InitializesPage(record.operations) && records.size() > 1) break;
  }

  Version version;
  for (const RedoRecord& record : std::views::reverse(records)) {
    version.undiscarded_lsn = record.operations == discard_operations ? version.page.lsn : record.lsn;
    const absl::Status status = ApplyRedo(record, version.page);
    HEXAD_CHECK(status.ok(), "the record at {} does not apply to the shadow of page {} of segment {}: {}", record.lsn,
                page_id.index, page_id.segment, GetMessage(status));
  }
  return version;
}

absl::Status ComparePages(const Page& actual, const Page& expected) {
  const auto describe_header = [](const Page& page) {
    return fmt::format("LSN {}, version {}, {} cells and {} used bytes", page.lsn, page.version, GetCellCount(page),
                       GetUsedBytes(page));
  };
  if (describe_header(actual) != describe_header(expected)) {
    return MakeError(kMismatch, "it has {}, expected {}", describe_header(actual), describe_header(expected));
  }
  const auto get_engine_header = [](const Page& page) {
    return std::string_view(page.payload.data() + kEngineHeaderOffset, kEngineHeaderBytes);
  };
  if (get_engine_header(actual) != get_engine_header(expected))
    return MakeError(kMismatch, "its engine header differs");
  if (IsPartialPage(actual)) {
    for (const PartialKey& known : ListPartialKeys(actual))
      HEXAD_RETURN_IF_ERROR(ComparePartialCell(actual, known, expected));
    return absl::OkStatus();
  }
  if (!IsWellFormedSlottedPage(actual)) return MakeError(kMismatch, "it is malformed");
  // The heap of an upgraded page has another layout, so the payloads may differ.
  for (size_t index = 0; index < GetCellCount(actual); ++index) {
    if (GetCell(actual, index) != GetCell(expected, index)) return MakeError(kMismatch, "its cell {} differs", index);
  }
  return absl::OkStatus();
}

}  // namespace hexad::simulation
