#include "backup/format/sorted_run.h"

#include <gtest/gtest.h>

#include "simulation/simulated_object_store.h"
#include "simulation/simulator.h"

namespace hexad::backup {
namespace {

using simulation::Random;
using simulation::RunSimulated;
using Entries = std::map<std::pair<PageId, Lsn>, std::string>;

class SortedRunTest : public testing::Test {
 protected:
  pb::SortedRun WriteRun(const Entries& entries, const RunFormat& format) {
    pb::SortedRun run;
    run.set_id(++run_count);
    RunWriter writer(store, run, format);
    for (const auto& [key, value] : entries) EXPECT_TRUE(writer.AddEntry({key.first, key.second, value}).ok());
    return writer.Finish().value();
  }

  Entries ReadRuns(const std::vector<pb::SortedRun>& runs, std::optional<SegmentId> segment) {
    Entries entries;
    RunMerger merger(store, runs, segment);
    while (merger.Advance().ok() && merger.GetEntry() != nullptr) {
      EXPECT_TRUE(entries.empty() || entries.rbegin()->first < merger.GetEntry()->GetKey());
      entries.emplace(merger.GetEntry()->GetKey(), merger.GetEntry()->value);
    }
    return entries;
  }

  simulation::SimulatedObjectStore objects;
  ArchiveStore store{objects, BackupKey::Parse(BackupKey::GenerateText()).value(), "volume/"};
  uint64_t run_count = 0;
};

TEST_F(SortedRunTest, MergesAnySegmentOfRandomRuns) {
  RunSimulated([&](Environment&) {
    Random random(1);
    for (int round = 0; round < 30; ++round) {
      Entries all_entries;
      std::vector<pb::SortedRun> runs;
      for (int64_t count = random.DrawInteger(1, 5); count > 0; --count) {
        Entries entries;
        for (int64_t size = random.DrawChoice({1, 10, 300}); size > 0; --size) {
          const PageId page{random.DrawChoice<SegmentId>({0, 1, 3, 4, kPointPage.segment}),
                            random.DrawChoice<PageIndex>({0, 1, 200, UINT32_MAX})};
          entries[{page, Lsn::FromValue(random.DrawBits())}] = std::string(random.DrawIndex(100), 'a' + size % 3);
        }
        runs.push_back(WriteRun(entries, {.block_bytes = random.DrawChoice<size_t>({1, 500, 50'000}),
                                          .part_bytes = random.DrawChoice<size_t>({1, 2000, 500'000}),
                                          .should_compress = random.DrawBoolean()}));
        all_entries.merge(entries);
      }
      EXPECT_TRUE(ReadRuns(runs, std::nullopt) == all_entries);
      for (const SegmentId segment : {0U, 1U, 2U, 3U, 4U, 5U, kPointPage.segment}) {
        Entries expected = all_entries;
        std::erase_if(expected, [segment](const auto& entry) { return entry.first.first.segment != segment; });
        EXPECT_TRUE(ReadRuns(runs, segment) == expected) << "segment " << segment;
      }
    }
  });
}

TEST_F(SortedRunTest, ReadsOneSegmentWithoutTheOthersAndStoresNoPlaintext) {
  RunSimulated([&](Environment&) {
    const std::string secret(1000, 's');
    Entries entries;
    for (uint32_t index = 0; index < 10'000; ++index) entries[{{index / 100, index}, Lsn(1, 1)}] = secret;
    const pb::SortedRun run = WriteRun(entries, {.part_bytes = 1 << 20, .should_compress = false});
    EXPECT_EQ(ReadRuns({run}, 50).size(), 100);
    EXPECT_LT(objects.read_bytes, objects.written_bytes / 30);
    for (const auto& [name, contents] : objects.objects)
      EXPECT_EQ(contents.find(secret.substr(0, 8)), std::string::npos);
  });
}

TEST_F(SortedRunTest, WriterRefusesARepeatedEntryAndReportsAFailedUpload) {
  RunSimulated([&](Environment&) {
    RunWriter writer(store, {}, {});
    EXPECT_TRUE(writer.AddEntry({{0, 1}, Lsn(1, 1), "a"}).ok());
    EXPECT_TRUE(absl::IsDataLoss(writer.AddEntry({{0, 1}, Lsn(1, 1), "a"})));
    objects.options.capacity_bytes = 0;
    EXPECT_TRUE(absl::IsResourceExhausted(writer.Finish().status()));
  });
}

TEST_F(SortedRunTest, ObjectWithALargeHeaderIsReadWhole) {
  RunSimulated([&](Environment&) {
    ObjectContents contents;
    contents.header.mutable_log_entry()->set_archiver(std::string(100'000, 'a'));
    ASSERT_TRUE(store.WriteObject("large", contents).ok());
    const SealedObject object = store.OpenObject("large").value();
    EXPECT_EQ(object.GetHeader().log_entry().archiver().size(), 100'000);
    EXPECT_TRUE(object.CheckEnd().ok());
  });
}

}  // namespace
}  // namespace hexad::backup
