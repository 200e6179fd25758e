#include "storage/wal/wal_format.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "protocol/checksum.h"
#include "protocol/encoding.h"
#include "runtime/check.h"

namespace hexad::storage {
namespace {

constexpr std::string_view kWalFilePrefix = "wal-";

struct GroupHeader {
  uint32_t checksum;
  uint32_t format_version;
  WalPosition position;
  WalPosition previous_end;
  uint64_t entry_bytes;
};
static_assert(sizeof(GroupHeader) == kWalGroupHeaderBytes);

uint32_t ComputeGroupChecksum(std::string_view group, uint64_t incarnation) {
  return ComputeChecksum(group.substr(sizeof(uint32_t)), static_cast<uint32_t>(incarnation ^ (incarnation >> 32)));
}

uint32_t ComputeBlockChecksum(std::string_view block) { return ComputeChecksum(block.substr(0, kWalGroupHeaderBytes)); }

bool HasOnlyZeros(std::string_view bytes) { return bytes.find_first_not_of('\0') == std::string_view::npos; }

}  // namespace

void WalBlockChecksums::RecordBlocks(uint64_t offset, std::string_view bytes) {
  checksums_.resize(std::max<size_t>(checksums_.size(), RoundUpToBlock(offset + bytes.size()) / kDiskBlockBytes));
  for (size_t start = 0; start < bytes.size(); start += kDiskBlockBytes) {
    checksums_[(offset + start) / kDiskBlockBytes] = ComputeBlockChecksum(bytes.substr(start));
  }
}

void WalBlockChecksums::RecordZeroedFile(uint64_t file_bytes) {
  checksums_.assign(file_bytes / kDiskBlockBytes, ComputeBlockChecksum(std::string(kWalGroupHeaderBytes, '\0')));
}

uint32_t WalBlockChecksums::GetChecksum(uint64_t offset) const {
  return offset / kDiskBlockBytes < checksums_.size() ? checksums_[offset / kDiskBlockBytes] : 0;
}

std::string GetWalFileName(WalFileNumber file) { return fmt::format("{}{:010}", kWalFilePrefix, file); }

std::optional<WalFileNumber> ParseWalFileName(std::string_view name) {
  if (!name.starts_with(kWalFilePrefix)) return std::nullopt;
  WalFileNumber file = 0;
  std::from_chars(name.data() + kWalFilePrefix.size(), name.data() + name.size(), file);
  return GetWalFileName(file) == name ? std::optional(file) : std::nullopt;
}

WalGroupBuilder::WalGroupBuilder(WalPosition position, WalPosition previous_end, AlignedBuffer buffer)
    : position_(position), previous_end_(previous_end), buffer_(std::move(buffer)) {
  buffer_.assign(kWalGroupHeaderBytes, '\0');
}

WalPosition WalGroupBuilder::AddEntry(WalEntryType type, std::string_view payload) {
  char prefix[1 + kMaxVarintBytes] = {static_cast<char>(type)};
  buffer_.append(prefix, static_cast<size_t>(WriteVarint(payload.size(), prefix + 1) - prefix));
  const WalPosition position = position_ + buffer_.size();
  buffer_.append(payload.data(), payload.size());
  return position;
}

void WalGroupBuilder::Seal(uint64_t incarnation, uint32_t next_block_checksum) {
  GroupHeader header{0, kWalFormatVersion, position_, previous_end_, buffer_.size() - kWalGroupHeaderBytes};
  std::memcpy(buffer_.data(), &header, sizeof header);
  header.checksum = ComputeGroupChecksum(GetBytes(), incarnation);
  std::memcpy(buffer_.data(), &header, sizeof header);
  const size_t group_bytes = buffer_.size();
  buffer_.resize(RoundUpToBlock(group_bytes));
  if (const size_t offset = buffer_.size() - sizeof next_block_checksum; offset >= group_bytes) {
    std::memcpy(buffer_.data() + offset, &next_block_checksum, sizeof next_block_checksum);
  }
  is_sealed_ = true;
}

std::optional<WalGroup> ParseWalGroup(std::string_view bytes, WalPosition position, uint64_t incarnation) {
  std::string_view remainder = bytes;
  GroupHeader header;
  std::string_view entries;
  if (!ConsumeFixed(remainder, header) || header.position != position ||
      !ConsumeBytes(remainder, header.entry_bytes, entries)) {
    return std::nullopt;
  }
  const size_t group_bytes = kWalGroupHeaderBytes + entries.size();
  if (header.checksum != ComputeGroupChecksum(bytes.substr(0, group_bytes), incarnation)) return std::nullopt;
  const size_t padded_bytes = RoundUpToBlock(group_bytes);
  uint32_t next_block_checksum = 0;
  if (const size_t offset = padded_bytes - sizeof next_block_checksum;
      offset >= group_bytes && padded_bytes <= bytes.size()) {
    std::memcpy(&next_block_checksum, bytes.data() + offset, sizeof next_block_checksum);
  }
  return WalGroup{header.format_version == kWalFormatVersion,
                  header.previous_end,
                  padded_bytes,
                  entries,
                  position + kWalGroupHeaderBytes,
                  next_block_checksum};
}

uint64_t PeekWalGroupBytes(std::string_view bytes, WalPosition position) {
  GroupHeader header;
  if (!ConsumeFixed(bytes, header) || header.position != position || header.entry_bytes > UINT32_MAX) return 0;
  return RoundUpToBlock(kWalGroupHeaderBytes + header.entry_bytes);
}

bool HasDamagedWalGroup(std::string_view bytes, WalPosition position, WalPosition wal_end, uint32_t block_checksum) {
  if (block_checksum != 0 && !bytes.empty() && ComputeBlockChecksum(bytes) != block_checksum) return true;
  bool is_recycled = false;
  for (size_t offset = 0; offset < bytes.size(); offset += kDiskBlockBytes) {
    std::string_view block = bytes.substr(offset);
    GroupHeader header;
    if (!ConsumeFixed(block, header)) break;
    // Each of the two fields identifies the header if the other is damaged.
    if (header.position == position + offset || header.previous_end == wal_end) return true;
    const bool is_old_header =
        header.format_version == kWalFormatVersion && GetWalOffset(header.position) == GetWalOffset(position + offset);
    // A file begins with zeros or an old header. Its own first group follows the previous file, whose end is unknown
    // once that has been released.
    if (GetWalOffset(position + offset) == 0 && !HasOnlyZeros(bytes.substr(0, kWalGroupHeaderBytes)) &&
        (!is_old_header || GetWalFile(header.previous_end) == GetWalFile(position) - 1)) {
      return true;
    }
    is_recycled |= is_old_header;
  }
  return !is_recycled && !HasOnlyZeros(bytes.substr(0, 2 * kDiskBlockBytes));
}

absl::StatusOr<WalEntry> ConsumeWalEntry(WalGroup& group) {
  const size_t original_bytes = group.entries.size();
  WalEntry entry{};
  uint64_t size = 0;
  if (!ConsumeFixed(group.entries, entry.type) || !ConsumeVarint(group.entries, size) ||
      !ConsumeBytes(group.entries, size, entry.payload)) {
    return MakeError(absl::StatusCode::kDataLoss, "malformed WAL entry at position {:#x}", group.entries_position);
  }
  group.entries_position += original_bytes - group.entries.size();
  entry.position = group.entries_position - size;
  return entry;
}

}  // namespace hexad::storage
