// Partial pages and the encoding of batched reads, against a std::map of the page's cells.
#include "protocol/partial_page.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/compact_cell.h"
#include "protocol/read_batch.h"
#include "protocol/redo_operations.h"
#include "simulation/random.h"

namespace hexad {
namespace {

using simulation::Random;

constexpr uint64_t kSeedCount = 2000;

std::string MakeCell(std::string_view key, std::string_view value) {
  const size_t header = key.size() * 2;
  std::string cell(1, static_cast<char>(header < 128 ? header : 128 + header % 128));
  if (header >= 128) cell += static_cast<char>(header / 128);
  return cell.append(key).append(value);
}

// A page, and the same cells by key.
class ModelPage {
 public:
  explicit ModelPage(uint64_t seed)
      : random(seed),
        max_key_bytes_(random.DrawChoice({2, 8, 70, 3000})),
        max_value_bytes_(random.DrawChoice({2, 100, 2000})) {
    // Also leaves dead bytes in the heap.
    for (int64_t count = random.DrawChoice({0, 1, 2, 5, 300}); count > 0; --count) ChangeCell(DrawKey(), nullptr);
  }

  // Often present. The bytes include those whose signed and unsigned orders differ.
  std::string DrawKey() {
    if (!cells.empty() && random.DrawBoolean(0.4)) return random.DrawElement(cells).first;
    std::string key(random.DrawIndex(max_key_bytes_ + 1), 0);
    for (char& byte : key) byte = random.DrawChoice({'\0', 'a', '\x7f', '\x80', '\xff'});
    return key;
  }

  [[nodiscard]] CellPosition FindPosition(const std::string& key) const {
    return {static_cast<uint16_t>(std::distance(cells.begin(), cells.lower_bound(key))), cells.contains(key)};
  }

  [[nodiscard]] size_t CountUsedBytes() const {
    size_t used_bytes = 0;
    for (const auto& [key, cell] : cells) used_bytes += cell.size() + kSlotBytes;
    return used_bytes;
  }

  [[nodiscard]] bool CanBePartial(const std::string& key) const {
    size_t hidden_bytes = 0;
    for (const auto& [other_key, cell] : cells) hidden_bytes += other_key == key ? 0 : kSlotBytes + cell.size();
    return hidden_bytes >= kPartialKeyOverheadBytes + key.size();
  }

  // Inserts, replaces or removes the key's cell, if that fits. The same record must then apply to `partial`.
  void ChangeCell(const std::string& key, Page* partial) {
    const auto [index, is_present] = FindPosition(key);
    const std::string cell = MakeCell(key, std::string(1 + random.DrawIndex(max_value_bytes_), random.DrawBits()));
    const bool is_removal = is_present && random.DrawBoolean(0.4);
    std::string operations;
    if (is_removal) {
      AppendRemoveCells(operations, index, 1);
    } else if (is_present) {
      AppendSpliceCell(operations, index, 0, cells[key].size(), cell);
    } else {
      AppendInsertCell(operations, index, cell);
    }
    const RedoRecord record{.lsn = page.lsn + 1, .page_version = page.version, .operations = operations};
    if (!is_removal &&
        CountUsedBytes() + cell.size() + (is_present ? -cells[key].size() : kSlotBytes) > kSlottedCapacityBytes) {
      Page copy = partial != nullptr ? *partial : page;
      EXPECT_FALSE(ApplyRedo(record, copy).ok());
      return;
    }
    last_operations = operations;
    cells[key] = cell;
    if (is_removal) cells.erase(key);
    EXPECT_TRUE(ApplyRedo(record, page).ok());
    EXPECT_TRUE(partial == nullptr || ApplyRedo(record, *partial).ok());
  }

  void ExpectHeader(const Page& actual) const {
    EXPECT_TRUE(IsPartialPage(actual) ? GetPartialPageBytes(actual) <= kPageBytes : IsWellFormedSlottedPage(actual));
    EXPECT_EQ(actual.lsn, page.lsn);
    EXPECT_EQ(actual.version, page.version);
    EXPECT_EQ(GetUsedBytes(actual), CountUsedBytes());
    EXPECT_EQ(GetCellCount(actual), cells.size());
  }

  void ExpectPartialPage(const Page& actual, const std::set<std::string>& keys) const {
    ASSERT_TRUE(IsPartialPage(actual));
    ExpectHeader(actual);
    EXPECT_TRUE(std::ranges::equal(ListPartialKeys(actual), keys, {}, &PartialKey::key));
    EXPECT_FALSE(CoversKey(actual, *keys.rbegin() + '\0'));
    for (const std::string& key : keys) {
      const CellPosition position = FindPosition(key);
      ASSERT_EQ(FindPartialKey(actual, key), position);
      EXPECT_TRUE(!position.is_match || GetCell(actual, position.index) == cells.at(key));
    }
  }

  void ExpectWholePage(const Page& actual) const {
    ASSERT_FALSE(IsPartialPage(actual));
    ExpectHeader(actual);
    size_t index = 0;
    for (const auto& [key, cell] : cells) EXPECT_EQ(GetCell(actual, index++), cell);
  }

  Random random;
  // Of the last change that fitted.
  std::string last_operations;
  Page page{};
  std::map<std::string, std::string> cells;

 private:
  size_t max_key_bytes_;
  size_t max_value_bytes_;
};

// A frame's memory has whatever it held before.
Page CreateDirtyPage() {
  Page page;
  std::memset(static_cast<void*>(&page), 0xa5, sizeof page);
  return page;
}

// Calls `check` for the random pages and keys for which there is a partial page.
void ForEachPartialPage(const std::function<void(ModelPage&, const std::string& key, Page& partial)>& check) {
  uint64_t partial_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ModelPage model(seed);
    const std::string key = model.DrawKey();
    const std::optional<PageSummary> summary = SummarizePage(model.page, key);
    ASSERT_EQ(summary.has_value(), model.CanBePartial(key));
    if (!summary) continue;
    ++partial_count;
    Page partial = CreateDirtyPage();
    BuildPartialPage(*summary, key, partial);
    check(model, key, partial);
  }
  EXPECT_GT(partial_count, kSeedCount / 2);
}

TEST(PartialPageTest, TakesTheSameRedoAsTheWholePageAndMergesWithAnyVersion) {
  ForEachPartialPage([](ModelPage& model, const std::string& key, Page& partial) {
    model.ExpectPartialPage(partial, {key});
    std::vector<Page> versions = {model.page};
    for (int change = 0; change < 12; ++change) {
      model.ChangeCell(key, &partial);
      model.ExpectPartialPage(partial, {key});
      versions.push_back(model.page);
    }
    for (Page& version : versions) {
      ASSERT_TRUE(MergePartialPage(partial, version));
      model.ExpectWholePage(version);
    }
  });
}

TEST(PartialPageTest, TakesFurtherKeysFromAnyVersionAndRedoForAll) {
  uint64_t outdated_count = 0;
  ForEachPartialPage([&](ModelPage& model, const std::string& first_key, Page& partial) {
    std::set keys = {first_key};
    std::vector<Page> versions = {model.page};
    for (int step = 0; step < 24; ++step) {
      model.ExpectPartialPage(partial, keys);
      if (model.random.DrawBoolean()) {
        model.ChangeCell(model.random.DrawElement(keys), &partial);
        versions.push_back(model.page);
        continue;
      }
      const std::string key = model.DrawKey();
      const std::optional<PageSummary> summary = SummarizePage(model.random.DrawElement(versions), key);
      if (!summary) continue;
      Page other = CreateDirtyPage();
      BuildPartialPage(*summary, key, other);
      const size_t old_bytes = GetPartialPageBytes(partial);
      if (AddPartialKey(other, partial)) {
        outdated_count += keys.insert(key).second && summary->cell_count != model.cells.size() ? 1 : 0;
        EXPECT_LE(GetPartialPageBytes(partial),
                  old_bytes + kPartialKeyOverheadBytes + key.size() + summary->cell.size());
      } else if (other.lsn == partial.lsn) {
        // Only a lack of hidden bytes refuses the current version.
        EXPECT_GT(old_bytes + GetPartialPageBytes(other) + (keys.size() + 1) * kSlotBytes, model.CountUsedBytes());
      }
    }
    for (Page& version : versions) {
      ASSERT_TRUE(MergePartialPage(partial, version));
      model.ExpectWholePage(version);
    }
  });
  EXPECT_GT(outdated_count, kSeedCount / 5);
}

TEST(PartialPageTest, RefusesRedoForHiddenCells) {
  ForEachPartialPage([&](ModelPage& model, const std::string& key, Page& partial) {
    const std::string other_key = model.DrawKey();
    if (other_key == key) return;
    model.ChangeCell(other_key, nullptr);
    if (model.page.lsn == partial.lsn) return;
    EXPECT_FALSE(ApplyOperations(model.last_operations, partial));
  });
}

TEST(PartialPageTest, MergeRefusesPageWhoseHiddenCellsHaveOtherSizes) {
  uint64_t refusal_count = 0;
  ForEachPartialPage([&](ModelPage& model, const std::string& key, Page& partial) {
    const std::string other_key = model.DrawKey();
    if (other_key == key) return;
    model.ChangeCell(other_key, nullptr);
    if (model.CountUsedBytes() == GetUsedBytes(partial)) return;
    EXPECT_FALSE(MergePartialPage(partial, model.page));
    ++refusal_count;
  });
  EXPECT_GT(refusal_count, kSeedCount / 4);
}

TEST(PartialPageTest, OnlyLeafOfKeyedCellsHasSummary) {
  const auto create_page = [](std::string_view first_cell) {
    Page page{};
    std::string operations;
    AppendInsertCells(operations, 0, std::vector<std::string_view>{first_cell, MakeCell("m", "value")});
    EXPECT_TRUE(ApplyOperations(operations, page));
    return page;
  };
  const Page leaf = create_page(MakeCell("b", "value"));
  EXPECT_TRUE(SummarizePage(leaf, "a"));
  EXPECT_FALSE(SummarizePage(create_page(""), "a"));
  EXPECT_FALSE(SummarizePage(create_page("\x7e key is cut off"), "a"));
  // Each byte of the cell count, the heap's sizes and the engine header.
  for (size_t offset = 0; offset < kSlotArrayOffset; ++offset) {
    Page page = leaf;
    ++page.payload[offset];
    EXPECT_FALSE(SummarizePage(page, "a")) << offset;
  }
}

TEST(ReadBatchTest, ReadsSurviveEncodingAndTruncatedOnesAreRefused) {
  const std::string long_key(3000, 'k');
  for (const BatchedRead& read :
       {BatchedRead{}, BatchedRead{255, UINT32_MAX, CellQuery{""}}, BatchedRead{1, 128, CellQuery{long_key, true}}}) {
    std::string encoding;
    AppendRead(read, encoding);
    for (size_t size = 0; size < encoding.size(); ++size) {
      std::string_view prefix(encoding.data(), size);
      EXPECT_FALSE(ConsumeRead(prefix)) << size;
    }
    std::string_view input = encoding += "next";
    const BatchedRead decoded = ConsumeRead(input).value_or(BatchedRead{7});
    EXPECT_EQ(input, "next");
    const auto list_fields = [](const BatchedRead& value) {
      const CellQuery query = value.query.value_or(CellQuery());
      return std::tuple(value.version_index, value.page_index, value.query.has_value(), query.key, query.may_insert);
    };
    EXPECT_EQ(list_fields(decoded), list_fields(read));
  }
}

TEST(ReadBatchTest, ResultIsPartialUnlessWholePageIsNeeded) {
  uint64_t split_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ModelPage model(seed);
    const std::string key = model.DrawKey();
    const bool may_insert = model.random.DrawBoolean();
    const auto query = model.random.DrawBoolean(0.9) ? std::optional(CellQuery{key, may_insert}) : std::nullopt;
    std::string encoding;
    AppendReadResult(seed, model.page, query, encoding);
    std::string_view prefix(encoding.data(), model.random.DrawIndex(encoding.size()));
    EXPECT_FALSE(ConsumeReadResult(prefix));

    std::string_view input = encoding;
    const ReadResult result = ConsumeReadResult(input).value_or(ReadResult{kSeedCount});
    ASSERT_EQ(result.read_index, seed);
    ASSERT_TRUE(input.empty() && result.IsValid(query));
    EXPECT_EQ(result.GetLsn(), model.page.lsn);
    Page page = CreateDirtyPage();
    result.BuildPage(query, page);

    size_t max_cell_bytes = 0;
    for (const auto& [other_key, cell] : model.cells) max_cell_bytes = std::max(max_cell_bytes, cell.size());
    const bool may_split = may_insert && !model.cells.contains(key) &&
                           model.CountUsedBytes() + kSlotBytes + max_cell_bytes + 8 > kSlottedCapacityBytes;
    split_count += may_split ? 1 : 0;
    if (query && model.CanBePartial(key) && !may_split) {
      model.ExpectPartialPage(page, {key});
      EXPECT_LE(encoding.size(), 21 + (model.cells.contains(key) ? model.cells[key].size() : 0));
      EXPECT_FALSE(result.IsValid(std::nullopt));
      EXPECT_TRUE(!model.cells.contains(key) || !result.IsValid(CellQuery{key + 'x'}));
    } else {
      model.ExpectWholePage(page);
    }
  }
  EXPECT_GT(split_count, 20);
}

TEST(CompactCellTest, FollowsChangesToAnyCellOrFails) {
  size_t followed_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ModelPage model(seed);
    const std::string key = model.DrawKey();
    const std::optional<PageSummary> summary = SummarizePage(model.page, key);
    if (!summary) continue;
    CompactCell cell(*summary, key);
    for (int count = 0; count < 20; ++count) {
      const std::string changed_key = model.random.DrawBoolean(0.2) ? key : model.DrawKey();
      const bool is_replacement = model.cells.contains(changed_key);
      RedoRecord record{.lsn = model.page.lsn + 1, .page_version = model.page.version};
      model.ChangeCell(changed_key, nullptr);
      if (model.page.lsn != record.lsn) continue;
      record.operations = model.last_operations;
      const bool is_removal = !model.cells.contains(changed_key);
      EXPECT_EQ(CompactCell::CanApplyOperations(record.operations), !is_removal);
      if (!cell.ApplyRecord(record)) {
        EXPECT_TRUE(is_removal || (is_replacement && !model.cells.contains(key)));
        break;
      }
      ASSERT_EQ(cell.IsValid(), model.CanBePartial(key));
      if (!cell.IsValid()) continue;
      ++followed_count;
      Page page;
      cell.BuildPage(page);
      model.ExpectPartialPage(page, {key});
    }
  }
  EXPECT_GT(followed_count, kSeedCount);
}

}  // namespace
}  // namespace hexad
