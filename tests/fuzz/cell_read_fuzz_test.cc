// The decoders of batched reads, and the storage node's search of a page that any engine may have written.

#include <gtest/gtest.h>

#include <memory>

#include "fuzz/fuzzer.h"
#include "protocol/page_outline.h"
#include "protocol/read_batch.h"
#include "protocol/redo_operations.h"

namespace hexad {
namespace {

constexpr size_t kIterationCount = 50'000;
constexpr std::string_view kPresentKey = "key";
constexpr std::string_view kAbsentKey = "kez";

// On the heap, so that AddressSanitizer sees an access past the payload.
std::unique_ptr<Page> CreateSamplePage() {
  auto page = std::make_unique<Page>();
  std::string operations;
  AppendInsertCells(operations, 0, std::vector<std::string_view>{"\2g first", "\6key second", "\2z third"});
  EXPECT_TRUE(ApplyOperations(operations, *page));
  return page;
}

// Returns the partial page.
std::unique_ptr<Page> CheckPartialPage(const PageSummary& summary, std::string_view key) {
  auto page = std::make_unique_for_overwrite<Page>();
  BuildPartialPage(summary, key, *page);
  EXPECT_LE(GetPartialPageBytes(*page), kPageBytes);
  EXPECT_EQ(GetCellCount(*page), summary.cell_count);
  EXPECT_EQ(GetUsedBytes(*page), summary.used_bytes);
  EXPECT_EQ(FindPartialKey(*page, key), summary.position);
  EXPECT_TRUE(!summary.position.is_match || GetCell(*page, summary.position.index) == summary.cell);
  return page;
}

TEST(CellReadFuzzTest, DecodesReads) {
  std::string sample;
  AppendRead({0, 7}, sample);
  AppendRead({1, 70'000, CellQuery{kPresentKey}}, sample);
  AppendRead({200, 0, CellQuery{"", true}}, sample);
  const std::unique_ptr<Page> page = CreateSamplePage();
  fuzz::RunFuzzer({sample}, kIterationCount, [&](std::string_view input) {
    while (!input.empty()) {
      const std::optional<BatchedRead> read = ConsumeRead(input);
      if (!read) return false;
      std::string reply;
      AppendReadResult(0, *page, read->query, reply);
      std::string_view results = reply;
      const std::optional<ReadResult> result = ConsumeReadResult(results);
      EXPECT_TRUE(result && result->IsValid(read->query));
    }
    return true;
  });
}

TEST(CellReadFuzzTest, DecodesResults) {
  std::vector<std::string> samples;
  for (const std::string_view key : {kPresentKey, kAbsentKey}) {
    AppendReadResult(300, *CreateSamplePage(), CellQuery{key}, samples.emplace_back());
  }
  AppendReadResult(0, *CreateSamplePage(), std::nullopt, samples.emplace_back());
  fuzz::RunFuzzer(samples, kIterationCount, [](std::string_view input) {
    const std::optional<ReadResult> result = ConsumeReadResult(input);
    const CellQuery query{kPresentKey};
    if (!result || !result->IsValid(query)) return false;
    const auto page = std::make_unique_for_overwrite<Page>();
    result->BuildPage(query, *page);
    EXPECT_EQ(page->lsn, result->GetLsn());
    const auto* const summary = std::get_if<PageSummary>(&result->contents);
    EXPECT_EQ(IsPartialPage(*page), summary != nullptr);
    if (summary != nullptr) std::ignore = MergePartialPage(*CheckPartialPage(*summary, query.key), *CreateSamplePage());
    return true;
  });
}

TEST(CellReadFuzzTest, DecodesOutlines) {
  const std::unique_ptr<Page> page = CreateSamplePage();
  std::string operations;
  AppendInsertCell(operations, 1, "\3h flagged");
  ASSERT_TRUE(ApplyOperations(operations, *page));
  fuzz::RunFuzzer({EncodePageOutline(*page)}, kIterationCount, [](std::string_view input) {
    std::optional<PageOutline> outline = DecodePageOutline(input);
    while (outline && !outline->flagged_cells.empty()) EXPECT_TRUE(ConsumeFlaggedCell(outline->flagged_cells));
    return outline.has_value();
  });
}

// The input's first half is the start of the payload, with the slots, and its second half is the end, with the cells.
TEST(CellReadFuzzTest, SummarizesPages) {
  constexpr size_t kSampleHalfBytes = 48;
  const std::unique_ptr<Page> sample_page = CreateSamplePage();
  std::string sample(sample_page->payload.data(), kSampleHalfBytes);
  sample.append(sample_page->payload.end() - kSampleHalfBytes, kSampleHalfBytes);
  fuzz::RunFuzzer({sample}, kIterationCount, [](std::string_view input) {
    const auto page = std::make_unique<Page>();
    const size_t half_bytes = std::min(input.size(), kPagePayloadBytes) / 2;
    input.copy(page->payload.data(), half_bytes);
    input.copy(page->payload.end() - half_bytes, half_bytes, input.size() - half_bytes);
    const std::string outline = EncodePageOutline(*page);
    EXPECT_EQ(DecodePageOutline(outline).has_value(), !outline.empty());
    bool has_summary = false;
    for (const std::string_view key : {std::string_view(), kPresentKey, kAbsentKey}) {
      const std::optional<PageSummary> summary = SummarizePage(*page, key);
      if (!summary) continue;
      has_summary = true;
      EXPECT_TRUE(MergePartialPage(*CheckPartialPage(*summary, key), *std::make_unique<Page>(*page)));
    }
    return has_summary;
  });
}

}  // namespace
}  // namespace hexad
