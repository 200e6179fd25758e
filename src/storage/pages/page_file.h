// An immutable file of page images:
//
//   format tag   images, unpadded   padding to a block   index: a PageFileEntry for each image   padding to a block
//
// The manifest holds the index's offset and checksum.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/page.h"
#include "storage/disk_io.h"
#include "storage/disk_space_monitor.h"
#include "storage/manifest.pb.h"
#include "storage/open_file_cache.h"
#include "storage/storage_options.h"

namespace hexad::storage {

inline constexpr std::string_view kPageFilePrefix = "pages-";
inline constexpr std::string_view kPageFileFormatTag = "HXPAGES1";

struct PageFileEntry {
  PageIndex page_index = 0;
  uint16_t image_bytes = 0;
  // 0 or 1, as in the image's header.
  uint16_t is_invalid = 0;
  Lsn lsn;
};

struct PageFile {
  pb::PageFileRecord record;
  std::shared_ptr<File> file;
  std::vector<PageFileEntry> entries;
};

std::string GetPageFileName(uint64_t copy_id, uint64_t number);

// Reads a file's index. Returns DataLoss if that is damaged, and NotFound if the file is missing. Suspends.
absl::StatusOr<PageFile> LoadPageFile(OpenFileCache& open_files, uint64_t copy_id, const pb::PageFileRecord& record);

// Returns the error that LoadPageFile would return in a new process. It opens the file anew, because an open
// descriptor outlives the file's removal or replacement. Suspends.
absl::Status CheckPageFileIndex(Disk& disk, uint64_t copy_id, const pb::PageFileRecord& record);

// What a PageFileWriter draws on.
struct PageWriteResources {
  OpenFileCache& open_files;
  DiskSpaceMonitor& space;
  SpaceUse space_use;
  // Writers of one copy may run together if each has another `writer_index` of the same `writer_count`. Their files
  // must be installed in the order of their numbers.
  size_t writer_index = 0;
  size_t writer_count = 1;
  // Reserves each file's blocks first. A direct write that extends a file excludes all others on ext4 and XFS.
  bool preallocates = false;
  // Multiplies StorageOptions::background_write_bytes.
  size_t write_size_factor = 1;
};

// Writes images to new files, sequentially and in small pieces. The fibers of one loop may share it. Every method
// suspends. A disk error ends the process, unless it is a shortage of space or descriptors.
class PageFileWriter {
 public:
  PageFileWriter(Environment& environment, const StorageOptions& options, const PageWriteResources& resources,
                 uint64_t copy_id, uint64_t first_number);
  ~PageFileWriter();

  // `image` is valid, and is the only one of its page. Returns false, and omits it, if there is no space for it.
  [[nodiscard]] bool AddImage(std::string_view image);
  // Call one of these once every AddImage has returned. Finish makes the files durable, or discards them and fails.
  absl::StatusOr<std::vector<PageFile>> Finish();
  void Discard();

 private:
  struct Output;

  void WriteBlocks(Output& output);
  void AppendIndex(Output& output);
  void RecordStatus(const absl::Status& status, std::string_view file_name);

  Environment& environment_;
  const StorageOptions& options_;
  const PageWriteResources resources_;
  const uint64_t copy_id_;
  const uint64_t first_number_;
  // The first failure, after which nothing more is written.
  absl::Status status_;
  std::vector<std::unique_ptr<Output>> outputs_;
};

}  // namespace hexad::storage
