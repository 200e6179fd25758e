// Measures the resident memory of the page indexes of a node with 40 full segments of 10 GiB. It installs the page
// files' index entries through the production code, in the order of a growing table, and stores no images.
#include <fmt/format.h>
#include <unistd.h>

#include <deque>
#include <fstream>

#include "simulation/simulator.h"
#include "storage/pages/page_store.h"

namespace hexad::storage {
namespace {

constexpr SegmentId kCopyCount = 40;
constexpr PageIndex kPagesPerSegment = 1'310'720;

double GetResidentBytes() {
  double total_page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * static_cast<double>(sysconf(_SC_PAGESIZE));
}

void MeasureIndexes(Environment& environment) {
  const StorageOptions options;
  const auto pages_per_file = static_cast<PageIndex>(options.max_page_file_bytes / kPageBytes);
  PageFile file{.file = environment.GetDisk().OpenFile("pages", FileMode::kDirect).value()};
  std::deque<PageStore> stores;
  for (SegmentId segment = 0; segment < kCopyCount; ++segment)
    stores.emplace_back(environment, options, segment, segment);

  const double start_bytes = GetResidentBytes();
  for (PageIndex page_count = 0; page_count < kPagesPerSegment;) {
    file.record.set_number(page_count / pages_per_file + 1);
    file.entries.clear();
    while (file.entries.size() < pages_per_file) file.entries.push_back({page_count++, kPageBytes, 0, Lsn(1, 1)});
    std::vector<ObsoleteFile> obsolete_files;
    for (PageStore& store : stores) store.InstallFile(file, obsolete_files);
    if (page_count % (kPagesPerSegment / 8) != 0) continue;
    const double bytes = GetResidentBytes() - start_bytes;
    const double total_page_count = 1.0 * kCopyCount * page_count;
    fmt::print("stored_gb={:.0f} resident_mb={:.0f} bytes_per_page={:.1f}\n", total_page_count * kPageBytes / 1e9,
               bytes / 1e6, bytes / total_page_count);
  }
}

}  // namespace
}  // namespace hexad::storage

int main() { hexad::simulation::RunSimulated(hexad::storage::MeasureIndexes); }
