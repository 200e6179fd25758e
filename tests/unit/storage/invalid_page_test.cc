// A committed record that does not apply to its page.
#include <gmock/gmock.h>

#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;
using testing::HasSubstr;

// The model never writes it.
constexpr PageIndex kPage = TestCluster::kPageCount;

std::string EncodeWrite(size_t offset, std::string_view bytes, bool initializes_page = false) {
  std::string operations;
  if (initializes_page) AppendInitialize(operations);
  AppendWriteBytes(operations, offset, bytes);
  return operations;
}

struct BadRecord {
  std::string name;
  uint16_t page_version;
  std::string operations;
};

std::vector<BadRecord> ListBadRecords() {
  std::string removal;
  AppendRemoveCells(removal, 5, 1);
  return {{"Offset", 1, EncodeWrite(kPagePayloadBytes - 1, "long")},
          {"Version", 7, EncodeWrite(100, "x")},
          {"CellIndex", 1, removal},
          {"OperationCode", 1, "\x7f"},
          {"Initialization", 0, EncodeWrite(kPagePayloadBytes, "x", true)}};
}

class InvalidPageTest : public testing::TestWithParam<BadRecord>, protected TestCluster {
 protected:
  void CommitRecord(uint16_t page_version, std::string_view operations) {
    SendChunks(kVoters, GetModel().CreateUncheckedChunk(kPage, page_version, operations));
    CommitChunks(kVoters, 1);
  }

  // The page's bytes at offset 100, or the error.
  std::string ReadPage(size_t node) {
    pb::ReadPageRequest request;
    *request.mutable_version() = GetVersion(node, GetModel().GetTail());
    request.set_page_index(kPage);
    const absl::StatusOr<pb::ReadPageReply> reply = Call<pb::ReadPageReply>(node, request);
    return reply.ok() ? reply->page().substr(offsetof(Page, payload) + 100, 4) : reply.status().ToString();
  }
};

TEST_P(InvalidPageTest, OnlyThatPageFailsUntilItIsInitializedAgain) {
  RunTest([&] {
    const auto is_invalid = HasSubstr("DATA_LOSS: page 100 of segment 0 is invalid");
    CommitRecord(0, EncodeWrite(100, "good", true));
    CommitRecord(GetParam().page_version, GetParam().operations);
    EXPECT_THAT(ReadPage(0), is_invalid);
    // Whichever version the engine believes in, a later record must not pass for a cure.
    for (const uint16_t page_version : {0, 1, 2}) CommitRecord(page_version, EncodeWrite(100, "late"));

    CommitChunks(kVoters, 600);
    for (const size_t node : kVoters) {
      WaitUntilMaterialized(node);
      EXPECT_TRUE(HasPages(node));
      EXPECT_THAT(ReadPage(node), is_invalid);
      EXPECT_EQ(GetNodeStatus(node).invalid_page_count(), 1);
      EXPECT_LT(GetFileBytes(node, "wal-"), 2 * GetOptions().max_replay_bytes);
    }

    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_TRUE(HasPages(kSpareNode));
    ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
    EXPECT_EQ(GetNodeStatus(kSpareNode).invalid_page_count(), 1);
    Sleep(30s);
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.page_repaired"), 0);

    CommitRecord(0, EncodeWrite(100, "cure", true));
    CommitRecord(1, EncodeWrite(103, "d"));
    for (const size_t node : kVoters) EXPECT_EQ(ReadPage(node), "curd");
    for (const size_t node : kVoters) {
      WaitUntilMaterialized(node);
      EXPECT_EQ(ReadPage(node), "curd");
      EXPECT_EQ(GetNodeStatus(node).invalid_page_count(), 0);
    }
  });
}

TEST_P(InvalidPageTest, PageThatIsInvalidOnOneCopyIsRepairedAndDoesNotSpread) {
  RunTest([&] {
    CommitRecord(0, EncodeWrite(100, "good", true));
    // Node 0 alone gets another record, as after a corruption of its memory.
    SendChunks({0}, LogModel(GetModel()).CreateUncheckedChunk(kPage, GetParam().page_version, GetParam().operations));
    CommitRecord(1, EncodeWrite(100, "best"));
    for (const size_t node : kVoters) WaitUntilMaterialized(node);
    ASSERT_EQ(GetNodeStatus(0).invalid_page_count(), 1);

    // Node 1 asks node 0 first.
    for (const std::string& name : ListFiles(1, "pages-")) {
      for (uint64_t offset = 0; offset < GetFileBytes(1, name) - kDiskBlockBytes; offset += 16)
        GetMachine(1).GetDisk().CorruptByte(name, offset);
    }
    EXPECT_THAT(ReadPage(1), HasSubstr("is damaged"));
    EXPECT_TRUE(WaitUntil([&] { return GetNodeStatus(1).invalid_page_count() > 0 || ReadPage(1) == "best"; }, 30s));
    EXPECT_EQ(GetNodeStatus(1).invalid_page_count(), 0);
    EXPECT_TRUE(WaitUntil([&] { return ReadPage(0) == "best"; }, 30s));
    EXPECT_EQ(GetNodeStatus(0).invalid_page_count(), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(BadRecords, InvalidPageTest, testing::ValuesIn(ListBadRecords()),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace hexad::storage
