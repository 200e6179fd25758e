// The decoders of a backup: sealed objects, the blocks of sorted runs, and log entries.

#include <gtest/gtest.h>

#include "backup/format/sorted_run.h"
#include "backup/restorable_ranges.h"
#include "fuzz/fuzzer.h"
#include "simulation/simulator.h"

namespace hexad::backup {
namespace {

constexpr size_t kIterationCount = 30'000;

// Holds one object under every name, and never suspends.
struct SingleObjectStore final : ObjectStore {
  absl::Status CreateObject(const std::string&, std::string_view contents) override {
    object = contents;
    return absl::OkStatus();
  }
  absl::StatusOr<std::string> ReadObject(const std::string&, uint64_t offset, uint64_t max_bytes) override {
    return object.substr(std::min(offset, object.size()), max_bytes);
  }
  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string&) override { return std::vector<ObjectInfo>(); }
  absl::Status DeleteObject(const std::string&) override { return absl::OkStatus(); }

  std::string object;
};

BackupKey GetKey() { return BackupKey::Parse(std::string(64, '1')).value(); }

ObjectContents CreateSampleObject(bool should_compress) {
  SingleObjectStore objects;
  ObjectContents contents;
  simulation::RunSimulated([&](Environment&) {
    RunWriter writer({objects, GetKey(), ""}, {}, {.block_bytes = 200, .should_compress = should_compress});
    for (uint32_t index = 0; index < 12; ++index) {
      ASSERT_TRUE(writer.AddEntry({{index / 4, index}, Lsn(2, 100 - index), std::string(30, 'v')}).ok());
    }
    ASSERT_TRUE(writer.Finish(&contents).ok());
  });
  return contents;
}

TEST(ArchiveFuzz, OnlyTheWrittenObjectIsAccepted) {
  SingleObjectStore objects;
  const ArchiveStore store(objects, GetKey(), "volume/");
  const ObjectContents contents = CreateSampleObject(/*should_compress=*/true);
  ASSERT_TRUE(store.WriteObject("name", contents).ok());
  const std::string original = objects.object;
  fuzz::RunFuzzer({original}, kIterationCount, [&](std::string_view input) {
    objects.object = input;
    const absl::StatusOr<SealedObject> object = store.OpenObject("name");
    if (!object.ok()) return false;
    const absl::StatusOr<std::vector<std::string>> first_block = object->ReadBlocks(0, 1);
    if (first_block.ok()) {
      EXPECT_EQ(first_block->front(), contents.blocks.front());
    }
    EXPECT_EQ(object->ReadBlocks(0, contents.blocks.size()).ok() && object->CheckEnd().ok(), input == original);
    return true;
  });
}

TEST(ArchiveFuzz, DecodedBlocksAreSorted) {
  const std::vector samples = {CreateSampleObject(false).blocks.front(), CreateSampleObject(true).blocks.front()};
  fuzz::RunFuzzer(samples, kIterationCount, [](std::string_view input) {
    std::string buffer;
    std::vector<RunEntry> entries;
    if (!DecodeBlock(input, buffer, entries).ok()) return false;
    EXPECT_TRUE(std::ranges::is_sorted(entries, {}, &RunEntry::GetKey));
    const std::string_view source = buffer.empty() ? input : buffer;
    for (const RunEntry& entry : entries) {
      EXPECT_TRUE(entry.value.begin() >= source.begin() && entry.value.end() <= source.end());
    }
    return true;
  });
}

TEST(ArchiveFuzz, NoLogEntryYieldsAPlanWhoseSnapshotIsTooNew) {
  pb::ObjectHeader header;
  pb::LogEntry& entry = *header.mutable_log_entry();
  entry.mutable_log_run()->mutable_first()->set_lsn(5);
  entry.mutable_log_run()->mutable_last()->set_lsn(10);
  entry.add_segment_log_bytes(1);
  pb::Catalog initial_catalog;
  ASSERT_TRUE(ApplyLogObject(header, initial_catalog).ok());
  entry.mutable_log_run()->set_begin_lsn(10);
  entry.mutable_log_run()->mutable_last()->set_lsn(20);
  entry.add_snapshots()->mutable_usable_from()->set_lsn(20);
  *entry.add_merged_runs() = initial_catalog.log_runs(0);
  entry.set_trim_time_us(1);
  entry.add_lost_run_ids(1);
  fuzz::RunFuzzer({header.SerializeAsString()}, kIterationCount, [&](std::string_view input) {
    pb::ObjectHeader parsed;
    pb::Catalog catalog = initial_catalog;
    const google::protobuf::LogSilencer silencer;
    if (!parsed.ParseFromString(std::string(input))) return false;
    if (!ApplyLogObject(parsed, catalog).ok()) {
      EXPECT_EQ(catalog.SerializeAsString(), initial_catalog.SerializeAsString());
    }
    for (const RestorableRange& range : ListRestorableRanges(catalog)) {
      const absl::StatusOr<pb::SegmentPlan> plan =
          PlanSegment(FindHistory(catalog, range.history_id), 0, Lsn::FromValue(range.last.lsn()));
      EXPECT_TRUE(!plan.ok() || plan->snapshot().usable_from().lsn() <= range.last.lsn());
    }
    return true;
  });
}

}  // namespace
}  // namespace hexad::backup
