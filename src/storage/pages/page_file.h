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
#include "storage/manifest.pb.h"
#include "storage/storage_options.h"

namespace hexad::storage {

inline constexpr std::string_view kPageFilePrefix = "pages-";
inline constexpr std::string_view kPageFileFormatTag = "HXPAGES1";

struct PageFileEntry {
  PageIndex page_index = 0;
  uint32_t image_bytes = 0;
  Lsn lsn;
};

struct PageFile {
  pb::PageFileRecord record;
  std::shared_ptr<File> file;
  std::vector<PageFileEntry> entries;
};

std::string GetPageFileName(uint64_t copy_id, uint64_t number);

// Opens a file and reads its index. Returns DataLoss if that is damaged or missing. Suspends.
absl::StatusOr<PageFile> LoadPageFile(Environment& environment, uint64_t copy_id, const pb::PageFileRecord& record);

// Writes images to new files, sequentially and in small pieces. The fibers of one loop may share it. Every method
// suspends, and a disk error ends the process.
class PageFileWriter {
 public:
  PageFileWriter(Environment& environment, const StorageOptions& options, uint64_t copy_id, uint64_t first_number);
  ~PageFileWriter();

  // `image` is valid, and is the only one of its page.
  void AddImage(std::string_view image);
  // Call one of these once every AddImage has returned. Finish makes the files durable.
  std::vector<PageFile> Finish();
  void Discard();

 private:
  struct Output;

  void WriteBlocks(Output& output);
  void AppendIndex(Output& output);

  Environment& environment_;
  const StorageOptions& options_;
  const uint64_t copy_id_;
  const uint64_t first_number_;
  std::vector<std::unique_ptr<Output>> outputs_;
};

}  // namespace hexad::storage
