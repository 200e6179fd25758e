#include "protocol/redo_operations.h"

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "protocol/slotted_page.h"
#include "simulation/random.h"

namespace hexad {
namespace {

using Cells = std::vector<std::string>;

Cells ListCells(const Page& page) {
  Cells cells;
  for (size_t index = 0; index < GetCellCount(page); ++index) cells.emplace_back(GetCell(page, index));
  return cells;
}

std::string DrawBytes(simulation::Random& random) {
  std::string bytes(random.DrawIndex(random.DrawChoice({4, 100, 1500})), '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.DrawBits());
  return bytes;
}

// Applies a random operation to `cells`, and returns its encoding.
std::string DrawOperation(simulation::Random& random, Cells& cells) {
  std::string operation;
  const size_t index = random.DrawIndex(cells.size() + 1);
  const size_t choice = random.DrawIndex(4);
  if (choice == 0 || index == cells.size()) {
    AppendInsertCell(operation, index, *cells.insert(cells.begin() + index, DrawBytes(random)));
  } else if (choice == 1) {
    const Cells added = {DrawBytes(random), DrawBytes(random)};
    AppendInsertCells(operation, index, std::vector<std::string_view>(added.begin(), added.end()));
    cells.insert(cells.begin() + index, added.begin(), added.end());
  } else if (choice == 2) {
    const size_t count = random.DrawIndex(std::min<size_t>(cells.size() - index, 4) + 1);
    AppendRemoveCells(operation, index, count);
    cells.erase(cells.begin() + index, cells.begin() + index + count);
  } else {
    const size_t offset = random.DrawIndex(cells[index].size() + 1);
    const std::string bytes = DrawBytes(random);
    const size_t removed_bytes = std::min(cells[index].size() - offset, random.DrawChoice({bytes.size(), size_t{9}}));
    AppendSpliceCell(operation, index, offset, removed_bytes, bytes);
    cells[index].replace(offset, removed_bytes, bytes);
  }
  return operation;
}

TEST(RedoOperationsTest, CellOperationsAndTheirInversesAgreeWithAVector) {
  simulation::Random random(1);
  Page page{};
  Cells cells;
  for (int round = 0; round < 2000; ++round) {
    const Cells old_cells = cells;
    std::string undo;
    for (int step = 0; step < 5; ++step) {
      Cells new_cells = cells;
      const std::string operation = DrawOperation(random, new_cells);
      size_t used_bytes = 0;
      for (const std::string& cell : new_cells) used_bytes += cell.size() + kSlotBytes;
      if (used_bytes > kSlottedCapacityBytes) {
        Page copy = page;
        ASSERT_FALSE(ApplyOperations(operation, copy));
        continue;
      }
      ASSERT_TRUE(AreOperationsWellFormed(operation));
      ASSERT_TRUE(ApplyInvertibly(operation, page, undo));
      cells = new_cells;
      ASSERT_TRUE(IsWellFormedSlottedPage(page));
      ASSERT_EQ(GetUsedBytes(page), used_bytes);
    }
    ASSERT_TRUE(ListCells(page) == cells);
    Page old_page = page;
    ASSERT_TRUE(ApplyOperations(undo, old_page));
    ASSERT_TRUE(ListCells(old_page) == old_cells);
  }
}

TEST(RedoOperationsTest, ChecksThePageChainUnlessItInitializes) {
  std::string operations;
  AppendWriteBytes(operations, kPagePayloadBytes - 3, "abc");
  AppendMoveBytes(operations, kPagePayloadBytes - 4, kPagePayloadBytes - 3, 3);
  Page page{};
  ASSERT_TRUE(ApplyRedo({.lsn = Lsn(1, 1), .operations = operations}, page).ok());
  EXPECT_EQ(std::string_view(page.payload.end() - 4, 4), "abcc");
  EXPECT_EQ(page.lsn, Lsn(1, 1));
  EXPECT_TRUE(absl::IsDataLoss(ApplyRedo({.lsn = Lsn(1, 2), .operations = operations}, page)));

  operations.clear();
  AppendInitialize(operations);
  ASSERT_TRUE(ApplyRedo({.lsn = Lsn(1, 3), .page_version = 77, .operations = operations}, page).ok());
  EXPECT_EQ(page.payload, Page{}.payload);
  AppendInitialize(operations);
  EXPECT_TRUE(absl::IsDataLoss(ApplyRedo({.lsn = Lsn(1, 4), .operations = operations}, page)));
}

// AddressSanitizer checks the accesses beyond the page and the operations; the header fields check those before the
// payload.
TEST(RedoOperationsTest, StaysWithinThePayloadOnDamagedRecordsAndPages) {
  simulation::Random random(2);
  const auto page = std::make_unique<Page>();
  size_t rejected_count = 0;
  for (int round = 0; round < 5000; ++round) {
    *page = {.checksum = 0x5a5a5a5a, .reserved = 0x5a5a};
    Cells cells;
    for (int step = 0; step < 20; ++step) {
      std::string operation = DrawOperation(random, cells);
      if (random.DrawBoolean(0.1))
        operation[random.DrawIndex(std::min<size_t>(operation.size(), 8))] ^= random.DrawBits();
      if (random.DrawBoolean(0.02)) operation.resize(random.DrawIndex(operation.size()));
      if (random.DrawBoolean(0.1)) page->payload[random.DrawIndex(40)] ^= random.DrawBits();
      const std::vector<char> exact_copy(operation.begin(), operation.end());
      const bool is_applied = ApplyOperations({exact_copy.data(), exact_copy.size()}, *page);
      ASSERT_TRUE(AreOperationsWellFormed({exact_copy.data(), exact_copy.size()}) || !is_applied);
      rejected_count += is_applied ? 0 : 1;
    }
    ASSERT_TRUE(page->checksum == 0x5a5a5a5a && page->version == 0 && page->reserved == 0x5a5a);
  }
  EXPECT_GT(rejected_count, 0);
}

}  // namespace
}  // namespace hexad
