#include "storage/wal/wal_format.h"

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

}  // namespace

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

void WalGroupBuilder::Seal(uint64_t incarnation) {
  GroupHeader header{0, kWalFormatVersion, position_, previous_end_, buffer_.size() - kWalGroupHeaderBytes};
  std::memcpy(buffer_.data(), &header, sizeof header);
  header.checksum = ComputeGroupChecksum(GetBytes(), incarnation);
  std::memcpy(buffer_.data(), &header, sizeof header);
  buffer_.resize(RoundUpToBlock(buffer_.size()));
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
  return WalGroup{header.format_version == kWalFormatVersion, header.previous_end, RoundUpToBlock(group_bytes), entries,
                  position + kWalGroupHeaderBytes};
}

uint64_t PeekWalGroupBytes(std::string_view bytes, WalPosition position) {
  GroupHeader header;
  if (!ConsumeFixed(bytes, header) || header.position != position || header.entry_bytes > UINT32_MAX) return 0;
  return RoundUpToBlock(kWalGroupHeaderBytes + header.entry_bytes);
}

bool HasDamagedWalGroup(std::string_view bytes, WalPosition position, WalPosition wal_end) {
  bool is_recycled = false;
  for (size_t offset = 0; offset < bytes.size(); offset += kDiskBlockBytes) {
    std::string_view block = bytes.substr(offset);
    GroupHeader header;
    if (!ConsumeFixed(block, header)) break;
    // Each of the two fields identifies the header if the other is damaged.
    if (header.position == position + offset || header.previous_end == wal_end) return true;
    // A file's first group follows the previous file, whose end is unknown once that has been released.
    if (GetWalOffset(position + offset) == 0 && header.format_version == kWalFormatVersion &&
        GetWalFile(header.previous_end) + 1 == GetWalFile(position)) {
      return true;
    }
    is_recycled |=
        header.format_version == kWalFormatVersion && GetWalOffset(header.position) == GetWalOffset(position + offset);
  }
  return !is_recycled && bytes.substr(0, 2 * kDiskBlockBytes).find_first_not_of('\0') != std::string_view::npos;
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
