#include "daemon/etcd/raft_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <sstream>

#include "daemon/etcd/raft_records.pb.h"
#include "protocol/checksum.h"
#include "protocol/encoding.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;
using pb::etcd::Record;

// A frame is a header, a Record, and padding to a multiple of the header's size. The header holds the record's size,
// and in its top byte kPaddingFlag plus the size of any padding. A header of zero ends a preallocated file.
constexpr size_t kHeaderBytes = 8;
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr size_t kSectorBytes = 512;
// etcd 3.4.23 refuses to start with a longer frame, even a torn one. --max-request-bytes keeps every entry below it.
constexpr size_t kMaxFrameBytes = (size_t{10} << 20) - 1;

// etcd's own test for an interrupted write: the part of `frame` in some sector is all zeros.
bool IsTornFrame(std::string_view frame, uint64_t offset) {
  while (!frame.empty()) {
    const std::string_view part = frame.substr(0, kSectorBytes - offset % kSectorBytes);
    if (part.find_first_not_of('\0') == std::string_view::npos) return true;
    frame.remove_prefix(part.size());
    offset += part.size();
  }
  return false;
}

// The sizes of the record and of the record with its padding.
std::pair<size_t, size_t> DecodeHeader(uint64_t header) {
  const size_t record_bytes = header & ((uint64_t{1} << kPaddingShift) - 1);
  const uint64_t top_byte = header >> kPaddingShift;
  return {record_bytes, record_bytes + ((top_byte & kPaddingFlag) != 0 ? top_byte % kHeaderBytes : 0)};
}

// Appends a frame to `output`, and advances the running `checksum`.
void AppendFrame(Record::Type type, const std::string& data, uint32_t& checksum, std::string& output) {
  checksum = ComputeChecksum(data, checksum);
  Record record;
  record.set_type(type);
  record.set_checksum(checksum);
  if (!data.empty()) record.set_data(data);
  const std::string record_bytes = record.SerializeAsString();
  const uint64_t padding_bytes = -record_bytes.size() % kHeaderBytes;
  AppendFixed<uint64_t>(record_bytes.size() | (padding_bytes > 0 ? (kPaddingFlag | padding_bytes) << kPaddingShift : 0),
                        output);
  output.append(record_bytes).append(padding_bytes, '\0');
}

// True if `input` starts with records whose checksums form a chain, and that prove a completed sync: etcd writes a
// batch's entries and its hard state, and syncs them before it writes anything else.
bool StartsWithSyncedBatch(std::string_view input) {
  std::optional<uint32_t> checksum;
  bool has_entry = false;
  bool has_batch_end = false;
  for (uint64_t header = 0; ConsumeFixed(input, header) && header != 0;) {
    const auto [record_bytes, frame_bytes] = DecodeHeader(header);
    Record record;
    if (frame_bytes > kMaxFrameBytes || frame_bytes > input.size() ||
        !record.ParseFromArray(input.data(), static_cast<int>(record_bytes)) || !record.has_type() ||
        (checksum && record.checksum() != ComputeChecksum(record.data(), *checksum))) {
      return false;
    }
    if (has_batch_end) return true;
    has_batch_end = has_entry && record.type() == Record::HARD_STATE;
    has_entry |= record.type() == Record::ENTRY;
    checksum = record.checksum();
    input.remove_prefix(frame_bytes);
  }
  return false;
}

// Differs for a copy that was put in the place of `path`, even if it got the same inode number.
std::string ReadFileIdentity(const Path& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &attributes) != 0) return "missing";
  return fmt::format("{}.{}.{}", attributes.stx_ino, attributes.stx_btime.tv_sec, attributes.stx_btime.tv_nsec);
}

}  // namespace

std::string ReadBytes(const FileDescriptor& file, const Path& path, uint64_t offset, size_t byte_count) {
  std::string bytes(byte_count, '\0');
  size_t size = 0;
  while (size < byte_count) {
    const ssize_t result = TEMP_FAILURE_RETRY(pread(file.GetNumber(), &bytes[size], byte_count - size, offset + size));
    if (result < 0) ThrowSystemError("read " + path.string());
    if (result == 0) break;
    size += result;
  }
  bytes.resize(size);
  return bytes;
}

void CreateEmptyRaftLog(const Path& data_directory, uint64_t cluster_id, uint64_t member_id) {
  pb::etcd::Metadata metadata;
  metadata.set_member_id(member_id);
  metadata.set_cluster_id(cluster_id);
  pb::etcd::Snapshot snapshot;
  snapshot.set_index(0);
  snapshot.set_term(0);
  std::string frames;
  uint32_t checksum = 0;
  AppendFrame(Record::CHECKSUM, "", checksum, frames);
  AppendFrame(Record::METADATA, metadata.SerializeAsString(), checksum, frames);
  AppendFrame(Record::SNAPSHOT, snapshot.SerializeAsString(), checksum, frames);

  const Path member_directory = data_directory / "member";
  const Path temporary_directory = member_directory / "wal.tmp";
  fs::create_directories(temporary_directory);
  for (const Path& directory : {member_directory, temporary_directory})
    fs::permissions(directory, fs::perms::owner_all);
  WriteFile(temporary_directory / "0000000000000000-0000000000000000.wal", frames, kSecretFileMode);
  fs::rename(temporary_directory, member_directory / "wal");
  for (const Path& directory : {member_directory, data_directory}) {
    ThrowIfError(SyncDirectoryAt(directory), "create etcd's log");
  }
}

std::vector<std::string> RaftLog::ListFileNames() const {
  std::vector<std::string> names;
  if (!fs::exists(directory_)) return names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    if (entry.path().extension() == ".wal") names.push_back(entry.path().filename());
  }
  // A name starts with a sequence number of fixed width.
  std::ranges::sort(names);
  return names;
}

absl::Status RaftLog::ReadNewRecords() {
  const std::vector<std::string> names = ListFileNames();
  if (!file_name_.empty()) return ReadFromFile({std::ranges::lower_bound(names, file_name_), names.end()});
  // Each file repeats the metadata and the hard state, so older ones matter only while no entry has been found.
  for (size_t file_count = 1; file_count <= names.size() && last_entry_.second == 0; ++file_count) {
    HEXAD_RETURN_IF_ERROR(ReadFromFile(std::span(names).last(file_count)));
  }
  return absl::OkStatus();
}

absl::Status RaftLog::ReadAllRecords() {
  verifies_file_chain_ = true;
  return ReadFromFile(ListFileNames());
}

absl::Status RaftLog::CheckUnreadTail() const {
  const Path path = directory_ / file_name_;
  const FileDescriptor file = AdoptDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string());
  const std::string tail = ReadBytes(file, path, offset_, fs::file_size(path) - offset_);
  for (size_t index = tail.find_first_not_of('\0'); index != std::string::npos;) {
    index -= index % kHeaderBytes;
    if (StartsWithSyncedBatch(std::string_view(tail).substr(index))) {
      return MakeError(absl::StatusCode::kDataLoss, "{} is damaged at offset {}, before synced records at offset {}",
                       path.string(), offset_, offset_ + index);
    }
    index = tail.find_first_not_of('\0', index + kHeaderBytes);
  }
  return absl::OkStatus();
}

std::vector<std::pair<uint64_t, uint64_t>> RaftLog::ListCommittedSnapshots() const {
  auto snapshots = snapshots_;
  std::erase_if(snapshots, [this](const auto& snapshot) { return snapshot.second > commit_index_; });
  std::ranges::sort(snapshots);
  return snapshots;
}

uint64_t RaftLog::GetLastMissingIndex() const {
  return last_snapshot_.second > last_entry_.second ? last_snapshot_.second : last_skipped_index_;
}

absl::Status RaftLog::ReadFromFile(std::span<const std::string> file_names) {
  for (const std::string& name : file_names) {
    if (std::exchange(file_name_, name) != name) offset_ = 0;
    HEXAD_RETURN_IF_ERROR(ReadRecordsOfFile());
    // etcd syncs a file's first records before it gives the file its name, so no crash leaves one without any.
    if (offset_ == 0)
      return MakeError(absl::StatusCode::kDataLoss, "{} has no first record", (directory_ / name).string());
  }
  return absl::OkStatus();
}

absl::Status RaftLog::ReadRecordsOfFile() {
  const Path path = directory_ / file_name_;
  const FileDescriptor file = AdoptDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string());
  while (true) {
    const std::string header_bytes = ReadBytes(file, path, offset_, kHeaderBytes);
    uint64_t header = 0;
    if (std::string_view input = header_bytes; !ConsumeFixed(input, header) || header == 0) return absl::OkStatus();
    const auto [record_bytes, frame_bytes] = DecodeHeader(header);
    if (frame_bytes > kMaxFrameBytes) break;
    const std::string frame = ReadBytes(file, path, offset_ + kHeaderBytes, frame_bytes);
    if (frame.size() < frame_bytes) return absl::OkStatus();
    if (!ApplyRecord(std::string_view(frame).substr(0, record_bytes))) {
      if (IsTornFrame(frame, offset_ + kHeaderBytes)) return absl::OkStatus();
      break;
    }
    offset_ += kHeaderBytes + frame_bytes;
  }
  return MakeError(absl::StatusCode::kDataLoss, "{} is damaged at offset {}", path.string(), offset_);
}

bool RaftLog::ApplyRecord(std::string_view frame) {
  Record record;
  if (!record.ParseFromArray(frame.data(), static_cast<int>(frame.size())) || !record.has_type()) return false;
  if (record.type() != Record::CHECKSUM && record.checksum() != ComputeChecksum(record.data(), checksum_)) return false;
  // A file starts with the last checksum of its predecessor. As in etcd, zero means that there is none.
  if (record.type() == Record::CHECKSUM && verifies_file_chain_ && checksum_ != 0 && record.checksum() != checksum_) {
    return false;
  }
  // The checksum does not cover the type, so the data may be that of another type.
  if (record.type() == Record::METADATA) {
    pb::etcd::Metadata metadata;
    if (!metadata.ParseFromString(record.data()) || (member_id_ != 0 && metadata.member_id() != member_id_))
      return false;
    member_id_ = metadata.member_id();
    cluster_id_ = metadata.cluster_id();
  } else if (record.type() == Record::ENTRY) {
    pb::etcd::Entry entry;
    if (!entry.ParseFromString(record.data())) return false;
    // An entry replaces those with its index or a higher one.
    if (entry.index() > last_entry_.second + 1) last_skipped_index_ = entry.index() - 1;
    last_entry_ = {entry.term(), entry.index()};
  } else if (record.type() == Record::HARD_STATE) {
    pb::etcd::HardState state;
    if (!state.ParseFromString(record.data())) return false;
    term_ = state.term();
    commit_index_ = state.commit_index();
  } else if (record.type() == Record::SNAPSHOT) {
    pb::etcd::Snapshot snapshot;
    if (!snapshot.ParseFromString(record.data())) return false;
    pending_snapshot_ = {snapshot.term(), snapshot.index()};
    snapshots_.push_back(pending_snapshot_);
  }
  checksum_ = record.checksum();
  // etcd ignores a snapshot until a hard state has committed it.
  if (pending_snapshot_.second <= commit_index_) last_snapshot_ = std::max(last_snapshot_, pending_snapshot_);
  return true;
}

std::string RaftLog::FormatMarker() const {
  return fmt::format("{} {} {}\n", file_name_, offset_, ReadFileIdentity(directory_ / file_name_));
}

bool RaftLog::ReachesMarker(std::string_view marker) const {
  std::string file_name;
  uint64_t offset = 0;
  std::string identity;
  return std::istringstream(std::string(marker)) >> file_name >> offset >> identity &&
         fs::exists(directory_ / file_name) && identity == ReadFileIdentity(directory_ / file_name) &&
         std::tie(file_name_, offset_) >= std::tie(file_name, offset);
}

void RaftLog::RaiseTerm(uint64_t term) {
  if (term <= term_) return;
  pb::etcd::HardState state;
  state.set_term(term);
  state.set_commit_index(commit_index_);
  std::string frame;
  uint32_t checksum = checksum_;
  AppendFrame(Record::HARD_STATE, state.SerializeAsString(), checksum, frame);

  // The truncation drops a torn record, as etcd's own repair would. It is synced first, so that the new record never
  // precedes the remains of one.
  const Path path = directory_ / file_name_;
  const FileDescriptor file = AdoptDescriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC), "open " + path.string());
  if (ftruncate(file.GetNumber(), offset_) != 0 || fsync(file.GetNumber()) != 0 ||
      pwrite(file.GetNumber(), frame.data(), frame.size(), offset_) != std::ssize(frame) ||
      fsync(file.GetNumber()) != 0) {
    ThrowSystemError("append to " + path.string());
  }
  ThrowIfError(ReadNewRecords(), "raise the term");
}

}  // namespace hexad
