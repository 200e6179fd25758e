#include "backup/archiver/log_spool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/checksum.h"
#include "runtime/check.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

constexpr std::string_view kFilePrefix = "spool-";
// A piece grows to this share of the spool's memory.
constexpr size_t kPiecesInMemory = 32;

std::string FormatFileName(Lsn end) { return fmt::format("{}{:016x}", kFilePrefix, end.GetValue()); }

}  // namespace

absl::Status LogSpool::RemoveOldFiles() {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk_.ListFiles());
  for (const std::string& name : names) {
    if (name.starts_with(kFilePrefix)) HEXAD_RETURN_IF_ERROR(disk_.RemoveFile(name));
  }
  return absl::OkStatus();
}

bool LogSpool::MakeSpace() {
  if (memory_bytes_ <= options_.spool_memory_bytes) return true;
  const std::scoped_lock lock(mutex_);
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && memory_bytes_ > options_.spool_memory_bytes;
       ++entry) {
    if (entry->piece == nullptr || entry->size == 0) continue;
    // The last entry would otherwise leave the memory at every size, so that each frame became a file.
    if (entry == entries_.rbegin() && entry->is_growing) return true;
    if (const absl::Status status = WriteFile(*entry); !status.ok()) {
      spdlog::debug("cannot spool the log: {}", GetMessage(status));
      return false;
    }
  }
  return true;
}

absl::Status LogSpool::WriteFile(Entry& entry) {
  HEXAD_ASSIGN_OR_RETURN(const DiskSpace space, disk_.GetSpace());
  if (disk_bytes_ + entry.size > std::min(options_.spool_disk_bytes, (space.available_bytes + disk_bytes_) / 2)) {
    return absl::ResourceExhaustedError("the spool is full");
  }
  const std::string name = FormatFileName(entry.end);
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, disk_.OpenFile(name, FileMode::kBuffered));
  const WriteRequest request{0, entry.piece->chunks};
  if (absl::Status status = file->Write({&request, 1}); !status.ok()) {
    disk_.RemoveFile(name).IgnoreError();
    return status;
  }
  RecordProbe("backup.spooled_to_disk");
  entry.checksum = ComputeChecksum(entry.piece->chunks);
  entry.piece.reset();
  entry.is_growing = false;
  memory_bytes_ -= entry.size;
  disk_bytes_ += entry.size;
  return absl::OkStatus();
}

absl::StatusOr<LogPiecePointer> LogSpool::ReadFile(const Entry& entry) {
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                         disk_.OpenFile(FormatFileName(entry.end), FileMode::kBuffered));
  auto piece = std::make_shared<LogPiece>(LogPiece{entry.begin, entry.end, std::string(entry.size, '\0')});
  const ReadRequest request{0, piece->chunks};
  HEXAD_RETURN_IF_ERROR(file->Read({&request, 1}));
  if (ComputeChecksum(piece->chunks) != entry.checksum) return absl::DataLossError("its checksum is wrong");
  return piece;
}

void LogSpool::AppendPiece(const LogPiece& piece) {
  const size_t size = piece.chunks.size();
  memory_bytes_ += size;
  if (entries_.empty() || !entries_.back().is_growing || entries_.back().end != piece.begin || size == 0) {
    if (!entries_.empty()) entries_.back().is_growing = false;
    entries_.push_back({.begin = piece.begin, .piece = std::make_shared<LogPiece>(LogPiece{piece.begin})});
  }
  Entry& entry = entries_.back();
  entry.piece->chunks += piece.chunks;
  entry.end = entry.piece->end = piece.end;
  entry.size += size;
  entry.is_growing = size != 0 && entry.size < options_.spool_memory_bytes / kPiecesInMemory;
}

bool LogSpool::HasGap() const {
  const auto is_gap = [](const Entry& entry, const Entry& next) { return entry.end != next.begin; };
  return std::ranges::adjacent_find(entries_, is_gap) != entries_.end();
}

std::vector<LogPiecePointer> LogSpool::ReadPieces(size_t max_bytes) {
  const std::scoped_lock lock(mutex_);
  std::vector<LogPiecePointer> pieces;
  for (size_t size = 0; pieces.size() < entries_.size() && size < max_bytes;) {
    Entry& entry = entries_[pieces.size()];
    if (!pieces.empty() && pieces.back()->end != entry.begin) break;
    entry.is_growing = false;
    const absl::StatusOr<LogPiecePointer> piece =
        entry.piece != nullptr ? LogPiecePointer(entry.piece) : ReadFile(entry);
    if (!piece.ok()) {
      if (!pieces.empty()) break;
      spdlog::warn("dropping the spooled log up to LSN {}: {}", entry.end, GetMessage(piece.status()));
      RemoveFirstEntry();
      break;
    }
    size += entry.size;
    pieces.push_back(*piece);
  }
  return pieces;
}

void LogSpool::TrimUpTo(Lsn lsn) {
  const std::scoped_lock lock(mutex_);
  while (!entries_.empty() && entries_.front().end <= lsn) RemoveFirstEntry();
  // A standby would otherwise keep adding to a piece whose start is archived.
  if (!entries_.empty() && entries_.front().begin < lsn) entries_.front().is_growing = false;
}

void LogSpool::RemoveFirstEntry() {
  const Entry entry = std::move(entries_.front());
  entries_.pop_front();
  (entry.piece != nullptr ? memory_bytes_ : disk_bytes_) -= entry.size;
  if (entry.piece == nullptr) disk_.RemoveFile(FormatFileName(entry.end)).IgnoreError();
}

}  // namespace hexad::backup
