#include "daemon/etcd/database_file.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <optional>
#include <unordered_set>
#include <utility>

#include "daemon/etcd/raft_log.h"
#include "daemon/etcd/raft_records.pb.h"
#include "runtime/check.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint32_t kFormatVersion = 2;
constexpr uint16_t kBranchPageFlag = 0x01;
constexpr uint16_t kLeafPageFlag = 0x02;
constexpr uint16_t kFreelistPageFlag = 0x10;
constexpr uint32_t kBucketElementFlag = 0x01;
constexpr uint64_t kNoFreelistPageId = ~uint64_t{0};
constexpr size_t kMinRevisionBytes = 17;

// These structures are stored in the host's byte order.
struct PageHeader {
  uint64_t page_id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_page_count;
};

struct BucketHeader {
  // 0 if the bucket's only page follows inline.
  uint64_t root_page_id;
  uint64_t sequence;
};

struct MetaRecord {
  uint32_t magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t flags;
  BucketHeader root_bucket;
  uint64_t freelist_page_id;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;
};

// In both kinds of element, `key_offset` is relative to the element.
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_bytes;
  uint64_t child_page_id;
};

struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;
  uint32_t key_bytes;
  uint32_t value_bytes;
};

template <typename Structure>
std::optional<Structure> DecodeStructure(std::string_view bytes, size_t offset = 0) {
  if (offset + sizeof(Structure) > bytes.size()) return std::nullopt;
  Structure structure{};
  std::memcpy(&structure, &bytes[offset], sizeof(Structure));
  return structure;
}

uint64_t ComputeFnv1aHash(std::string_view bytes) {
  constexpr uint64_t kOffsetBasis = 0xcbf29ce484222325;
  constexpr uint64_t kPrime = 0x100000001b3;
  uint64_t hash = kOffsetBasis;
  for (const char byte : bytes) hash = (hash ^ static_cast<uint8_t>(byte)) * kPrime;
  return hash;
}

class DatabaseReader {
 public:
  explicit DatabaseReader(const Path& path)
      : path_(path),
        file_(AdoptDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string())),
        file_bytes_(std::filesystem::file_size(path)) {}

  absl::StatusOr<uint64_t> ReadAppliedIndex() {
    // A crash may tear one of the two meta pages. bbolt uses the newest valid one.
    std::optional<MetaRecord> meta = ReadMetaRecord(0);
    const std::optional<MetaRecord> second_meta = ReadMetaRecord(meta ? meta->page_bytes : sysconf(_SC_PAGESIZE));
    if (!meta || (second_meta && second_meta->transaction_id > meta->transaction_id)) meta = second_meta;
    if (!meta || meta->page_bytes == 0) return MakeDamageError(0);
    page_bytes_ = meta->page_bytes;
    page_count_ = std::min(meta->page_count, file_bytes_ / page_bytes_);

    if (meta->freelist_page_id != kNoFreelistPageId) {
      const auto header = DecodeStructure<PageHeader>(ReadPage(meta->freelist_page_id));
      if (!header || header->flags != kFreelistPageFlag) return MakeDamageError(meta->freelist_page_id);
    }
    pending_pages_.emplace_back(meta->root_bucket.root_page_id, "");
    while (!pending_pages_.empty()) {
      const auto [page_id, bucket_name] = std::move(pending_pages_.back());
      pending_pages_.pop_back();
      if (!VisitPage(ReadPage(page_id), bucket_name)) return MakeDamageError(page_id);
    }
    return applied_index_;
  }

 private:
  [[nodiscard]] absl::Status MakeDamageError(uint64_t page_id) const {
    return MakeError(absl::StatusCode::kDataLoss, "{} is damaged at page {}", path_.string(), page_id);
  }

  [[nodiscard]] std::optional<MetaRecord> ReadMetaRecord(uint64_t page_offset) const {
    const std::string bytes = ReadBytes(file_, path_, page_offset + sizeof(PageHeader), sizeof(MetaRecord));
    const auto meta = DecodeStructure<MetaRecord>(bytes);
    if (!meta || meta->magic != kMagic ||
        meta->checksum != ComputeFnv1aHash(std::string_view(bytes).substr(0, offsetof(MetaRecord, checksum)))) {
      return std::nullopt;
    }
    if (meta->version != kFormatVersion) {
      throw CommandError("{} has format version {}, expected {}", path_.string(), meta->version, kFormatVersion);
    }
    return meta;
  }

  // Includes the overflow pages. Empty if `page_id` is out of range, was read before, or differs from the header's.
  std::string ReadPage(uint64_t page_id) {
    if (page_id >= page_count_ || !visited_page_ids_.insert(page_id).second) return "";
    const uint64_t offset = page_id * page_bytes_;
    const auto header = DecodeStructure<PageHeader>(ReadBytes(file_, path_, offset, sizeof(PageHeader)));
    if (!header || header->page_id != page_id || page_id + header->overflow_page_count >= page_count_) return "";
    for (uint64_t index = 1; index <= header->overflow_page_count; ++index) {
      if (!visited_page_ids_.insert(page_id + index).second) return "";
    }
    return ReadBytes(file_, path_, offset, (uint64_t{header->overflow_page_count} + 1) * page_bytes_);
  }

  // Each Visit method returns false for damage. `bucket_name` is empty for the root bucket.
  bool VisitPage(std::string_view page, std::string_view bucket_name) {
    const auto header = DecodeStructure<PageHeader>(page);
    if (!header || (header->flags != kBranchPageFlag && header->flags != kLeafPageFlag)) return false;
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    std::string_view previous_key;
    for (size_t index = 0; index < header->element_count; ++index) {
      const size_t offset = sizeof(PageHeader) + index * sizeof(LeafElement);
      if (header->flags == kBranchPageFlag) {
        const auto element = DecodeStructure<BranchElement>(page, offset);
        if (!element || offset + element->key_offset + element->key_bytes > page.size()) return false;
        pending_pages_.emplace_back(element->child_page_id, bucket_name);
      } else if (!VisitLeafElement(page, offset, bucket_name, previous_key)) {
        return false;
      }
    }
    return true;
  }

  bool VisitLeafElement(std::string_view page, size_t offset, std::string_view bucket_name,
                        std::string_view& previous_key) {
    const auto element = DecodeStructure<LeafElement>(page, offset);
    if (!element || element->key_bytes == 0) return false;
    const size_t key_offset = offset + element->key_offset;
    if (key_offset + element->key_bytes + element->value_bytes > page.size()) return false;
    const std::string_view key = page.substr(key_offset, element->key_bytes);
    const std::string_view value = page.substr(key_offset + key.size(), element->value_bytes);
    if (key <= std::exchange(previous_key, key)) return false;
    // etcd has no nested buckets.
    if (!bucket_name.empty()) return VisitValue(bucket_name, key, value);
    const auto bucket = DecodeStructure<BucketHeader>(value);
    if (!bucket || (element->flags & kBucketElementFlag) == 0) return false;
    if (bucket->root_page_id == 0) return VisitPage(value.substr(sizeof(BucketHeader)), key);
    pending_pages_.emplace_back(bucket->root_page_id, key);
    return true;
  }

  // etcd decodes these values when it starts.
  bool VisitValue(std::string_view bucket_name, std::string_view key, std::string_view value) {
    if (bucket_name == "key") {
      return key.size() >= kMinRevisionBytes &&
             pb::etcd::OpaqueMessage().ParseFromArray(value.data(), static_cast<int>(value.size()));
    }
    if (bucket_name == "members") return nlohmann::json::accept(value);
    if (bucket_name == "meta" && key == "consistent_index") {
      const auto big_endian_index = DecodeStructure<uint64_t>(value);
      if (!big_endian_index) return false;
      applied_index_ = be64toh(*big_endian_index);
    }
    return true;
  }

  const Path path_;
  const FileDescriptor file_;
  const uint64_t file_bytes_;
  uint64_t page_bytes_ = 0;
  uint64_t page_count_ = 0;
  // Page IDs, each with the name of its bucket.
  std::vector<std::pair<uint64_t, std::string>> pending_pages_;
  std::unordered_set<uint64_t> visited_page_ids_;
  uint64_t applied_index_ = 0;
};

}  // namespace

absl::StatusOr<uint64_t> ReadEtcdAppliedIndex(const Path& path) {
  if (!std::filesystem::exists(path) || std::filesystem::is_empty(path)) return 0;
  return DatabaseReader(path).ReadAppliedIndex();
}

}  // namespace hexad
