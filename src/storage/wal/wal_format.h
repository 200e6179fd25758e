// The WAL's bytes. A file is a sequence of groups, each written once by one durable write and padded to a block:
//
//   0 checksum   4 format version   8 position   16 end of the previous group   24 entry bytes   32 entries
//
// An entry is a WalEntryType byte, a varint size and a payload. The checksum is seeded with the node's incarnation
// and covers the group's own position, so neither a recycled file's contents nor user data can pass for a group.
//
// The last four bytes of the padding, if it has as many, hold the *block checksum* that the next block had when the
// group was written, or 0. Any later write of a group changes it, whatever then happens to that group's header.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/disk_io.h"

namespace hexad::storage {

using WalFileNumber = uint32_t;
// A file number in the upper half, and an offset in the lower.
using WalPosition = uint64_t;

inline constexpr WalFileNumber kFirstWalFile = 1;
inline constexpr size_t kWalGroupHeaderBytes = 32;
inline constexpr uint32_t kWalFormatVersion = 1;

constexpr WalPosition MakeWalPosition(WalFileNumber file, uint64_t offset) { return (uint64_t{file} << 32) + offset; }
constexpr WalFileNumber GetWalFile(WalPosition position) { return static_cast<WalFileNumber>(position >> 32); }
constexpr uint64_t GetWalOffset(WalPosition position) { return position & UINT32_MAX; }

std::string GetWalFileName(WalFileNumber file);
std::optional<WalFileNumber> ParseWalFileName(std::string_view name);

// These values are stored on disk.
enum class WalEntryType : uint8_t {
  kChunk = 1,              // An encoded chunk.
  kVolumeEpoch = 2,        // pb::VolumeEpoch.
  kReadPoints = 3,         // VDL, the minimum read point and the pinned snapshots.
  kNewCopy = 4,            // pb::CopyRecord.
  kRunId = 20,             // The run id of the process that writes what follows, and after release 0.2.0 a byte.
  kMetadataPosition = 30,  // pb::MetadataPosition.
  kStoredMetadata = 31,    // pb::StoredMetadata.
};

struct WalEntry {
  WalEntryType type;
  // Of the payload.
  WalPosition position;
  std::string_view payload;
};

// It belongs to the loop of its Wal.
class WalGroupBuilder {
 public:
  // Reuses the capacity of `buffer`.
  WalGroupBuilder(WalPosition position, WalPosition previous_end, AlignedBuffer buffer);

  // Returns the position of the payload.
  WalPosition AddEntry(WalEntryType type, std::string_view payload);
  // Completes the header and pads the group. No entry may follow.
  void Seal(uint64_t incarnation, uint32_t next_block_checksum = 0);

  [[nodiscard]] bool IsSealed() const { return is_sealed_; }
  [[nodiscard]] WalPosition GetPosition() const { return position_; }
  [[nodiscard]] std::string_view GetBytes() const { return {buffer_.data(), buffer_.size()}; }
  [[nodiscard]] WalPosition GetPaddedEnd() const { return position_ + RoundUpToBlock(buffer_.size()); }
  AlignedBuffer ReleaseBuffer() { return std::move(buffer_); }

 private:
  WalPosition position_;
  WalPosition previous_end_;
  AlignedBuffer buffer_;
  bool is_sealed_ = false;
};

struct WalGroup {
  // If false, a newer program wrote the group, and the other fields have no known meaning.
  bool has_known_version;
  WalPosition previous_end;
  size_t padded_bytes;
  // The entries not yet consumed, and their position.
  std::string_view entries;
  WalPosition entries_position;
  uint32_t next_block_checksum;
};

// The block checksums of one file. Each covers the bytes of its block that a group's header would take.
class WalBlockChecksums {
 public:
  // `bytes` are whole blocks, which the file holds at `offset`.
  void RecordBlocks(uint64_t offset, std::string_view bytes);
  void RecordZeroedFile(uint64_t file_bytes);

  [[nodiscard]] bool IsEmpty() const { return checksums_.empty(); }
  // 0 if the block at `offset` has not been recorded.
  [[nodiscard]] uint32_t GetChecksum(uint64_t offset) const;

 private:
  std::vector<uint32_t> checksums_;
};

// Returns the group at the front of `bytes`, if an intact one was written at `position`.
std::optional<WalGroup> ParseWalGroup(std::string_view bytes, WalPosition position, uint64_t incarnation);

// The padded size that the header at the front of `bytes` claims for a group at `position`, or 0. It may be damaged.
uint64_t PeekWalGroupBytes(std::string_view bytes, WalPosition position);

// True if `bytes`, which are the rest of a file from `position` on and hold no intact group, show that a group was
// written there. `wal_end` is the end of the last intact group of any file. `block_checksum` is from the group that
// ends at `position`, or 0. A group whose blocks have their earlier contents again leaves no evidence. Without a
// `block_checksum`, neither does one that lacks its header in the middle of a recycled file.
bool HasDamagedWalGroup(std::string_view bytes, WalPosition position, WalPosition wal_end, uint32_t block_checksum);

// Removes the first entry of `group`. Returns DataLoss if it is malformed.
absl::StatusOr<WalEntry> ConsumeWalEntry(WalGroup& group);

}  // namespace hexad::storage
