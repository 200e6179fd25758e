#include "storage/file_remover.h"

#include <gmock/gmock.h>

#include <optional>
#include <set>

#include "simulation/simulator.h"
#include "simulation/small_storage_options.h"
#include "storage/disk_io.h"

namespace hexad::storage {
namespace {

class FileRemoverTest : public testing::Test {
 protected:
  static constexpr size_t kStepCount = 4;

  // Runs `body` with the handle of a durable file named "data".
  void RunWithFile(const std::function<void(Disk&, std::shared_ptr<File>)>& body) {
    machine_.Start();
    simulator_.RunFiber(machine_, [&](Environment& environment) {
      remover_.emplace(environment, options_);
      std::shared_ptr<File> file = OpenDirectFile(environment, "data");
      ASSERT_TRUE(file->WriteDurably({0, contents_}).ok());
      body(environment.GetDisk(), std::move(file));
    });
  }

  const StorageOptions options_ = CreateSmallStorageOptions();
  const AlignedBuffer contents_ = AlignedBuffer(kStepCount * options_.truncation_step_bytes, 'x');
  // Outlives the simulator, which may still hold its fiber.
  std::optional<FileRemover> remover_;
  simulation::Simulator simulator_;
  simulation::Machine& machine_ = simulator_.AddMachine("node");
};

TEST_F(FileRemoverTest, UnlinksAtOnceAndTruncatesInSteps) {
  RunWithFile([&](Disk& disk, std::shared_ptr<File> file) {
    const std::unique_ptr<File> observer = disk.OpenFile("data", FileMode::kDirect).value();
    const std::weak_ptr<File> handle = file;
    remover_->RemoveFile({"data", std::move(file)});
    EXPECT_THAT(disk.ListFiles().value(), testing::IsEmpty());

    std::set<uint64_t> sizes;
    for (const TimePoint deadline = GetTime() + 10s; GetTime() < deadline; Sleep(1ms)) {
      sizes.insert(observer->GetSize().value());
    }
    EXPECT_EQ(sizes.size(), kStepCount + 1);
    EXPECT_EQ(*sizes.begin(), 0);
    EXPECT_TRUE(handle.expired());
  });
}

TEST_F(FileRemoverTest, KeepsTheContentsWhileAReaderHoldsTheHandle) {
  RunWithFile([&](Disk&, std::shared_ptr<File> file) {
    const std::weak_ptr<File> handle = file;
    remover_->RemoveFile({"data", file});
    Sleep(10s);
    EXPECT_TRUE(ReadBlocks(*file, 0, contents_.size()).value() == contents_);
    file = nullptr;
    Sleep(10s);
    EXPECT_TRUE(handle.expired());
  });
}

}  // namespace
}  // namespace hexad::storage
