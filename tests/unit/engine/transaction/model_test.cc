// Random transactions, snapshots, crashes and promotions, compared with ordered maps.
#include <algorithm>
#include <cstdlib>
#include <map>

#include "engine/error.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

constexpr uint32_t kKeyCount = 3000;
constexpr size_t kStepCount = 250;

// The model stores these instead of the values, so that its history is small.
struct ValueRecipe {
  uint32_t size = 0;
  uint32_t seed = 0;

  // Values of one size differ in a few bytes, as updated rows do.
  [[nodiscard]] std::string BuildValue() const {
    std::string value(size, static_cast<char>('a' + size % 26));
    simulation::Random random(seed);
    for (size_t count = 0; count < std::min<size_t>(size, 2 + size / 500); ++count) {
      value[random.DrawIndex(size)] = static_cast<char>(random.DrawBits());
    }
    return value;
  }
};

using TreeModel = std::map<uint32_t, ValueRecipe>;
using Model = std::map<TreeId, TreeModel>;

class ModelChecker {
 public:
  ModelChecker(TestDatabase& database, uint64_t seed)
      : database_(database),
        random_(seed),
        // Long keys make deep trees.
        key_prefix_(random_.DrawChoice<size_t>({0, 0, 60, 900, kMaxKeyBytes - 10}), 'k'),
        typical_value_bytes_(random_.DrawChoice<uint32_t>({8, 100, 600})),
        writer_(&database.StartServer()) {
    history_[Lsn()] = std::make_shared<Model>();
    StartReplica();
    session_ = writer_->engine->CreateTransaction(0);
  }

  void RunSteps() {
    for (size_t step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      // Some phases mostly delete, so that trees also shrink.
      if (step % 50 == 0) erase_probability_ = random_.DrawChoice({0.1, 0.3, 0.9});
      RunTransaction();
      RunReaders();
      RunEvent();
      if (random_.DrawBoolean(0.3)) Sleep(random_.DrawDuration({}, 2ms));
    }
    database_.GetStorage().SetDurabilityPaused(false);
    CheckEverything(*writer_->Begin(), GetLatestModel());
    EXPECT_NE(writer_->VerifyContents(), "");
  }

 private:
  struct Reader {
    TestServer* server;
    std::unique_ptr<Transaction> transaction;
    std::shared_ptr<const Model> model;
  };
  struct OpenScan {
    std::unique_ptr<Cursor> cursor;
    Entries expected;
  };

  [[nodiscard]] const Model& GetLatestModel() const { return *history_.rbegin()->second; }
  [[nodiscard]] std::string BuildKey(uint32_t number) const { return key_prefix_ + MakeKey(number); }

  ValueRecipe DrawValue(bool allows_overflow) {
    uint32_t size = random_.DrawBoolean() ? typical_value_bytes_ : random_.DrawIndex(2 * typical_value_bytes_);
    if (allows_overflow && random_.DrawBoolean(0.1)) size = random_.DrawIndex(random_.DrawChoice({4200, 30000}));
    return {size, static_cast<uint32_t>(random_.DrawBits())};
  }

  static std::optional<std::string> GetExpected(const TreeModel& model, uint32_t number) {
    const auto entry = model.find(number);
    return entry == model.end() ? std::nullopt : std::optional(entry->second.BuildValue());
  }

  OpenScan OpenRandomScan(Transaction& transaction, TreeId tree, const TreeModel& model) {
    const uint32_t begin = random_.DrawBoolean(0.1) ? 0 : random_.DrawIndex(kKeyCount);
    const uint32_t end = begin + random_.DrawIndex(random_.DrawChoice({10, 300, 3000}));
    const bool is_reverse = random_.DrawBoolean();
    KeyRange range{begin == 0 ? "" : BuildKey(begin)};
    if (end < kKeyCount) range.end = BuildKey(end);
    OpenScan scan{transaction.Scan(tree, range, is_reverse)};
    for (auto entry = model.lower_bound(begin); entry != model.lower_bound(end); ++entry) {
      scan.expected.emplace_back(BuildKey(entry->first), entry->second.BuildValue());
    }
    if (is_reverse) std::ranges::reverse(scan.expected);
    return scan;
  }

  // Not EXPECT_EQ, which would print megabytes.
  static void FinishScan(const OpenScan& scan) { EXPECT_TRUE(ReadRemainingEntries(*scan.cursor) == scan.expected); }

  void CheckEverything(Transaction& transaction, const Model& model) {
    for (const auto& [tree, tree_model] : model) {
      OpenScan scan{transaction.Scan(tree, {}, false)};
      for (const auto& [number, recipe] : tree_model) scan.expected.emplace_back(BuildKey(number), recipe.BuildValue());
      FinishScan(scan);
    }
  }

  void RunPointOperation(TreeId tree, TreeModel& model) {
    // Half the time it uses the hint of an earlier call, which later commits may have invalidated.
    const bool is_announced = random_.DrawBoolean();
    const uint32_t number = is_announced ? announced_number_ : random_.DrawIndex(kKeyCount);
    const std::string key = BuildKey(number);
    const ValueRecipe recipe = DrawValue(true);
    if (!is_announced) {
      announced_number_ = random_.DrawIndex(kKeyCount);
      session_->Prefetch(tree, key);
      session_->Prefetch(tree, BuildKey(announced_number_));
    }
    EXPECT_EQ(GetValue(*session_, tree, key), GetExpected(model, number));
    if (random_.DrawBoolean(0.3)) {
      EXPECT_EQ(session_->Insert(tree, key, recipe.BuildValue()), model.emplace(number, recipe).second);
      return;
    }
    EXPECT_EQ(LockValue(*session_, tree, key), GetExpected(model, number));
    if (random_.DrawBoolean(erase_probability_)) {
      session_->Erase(tree, key);
      model.erase(number);
    } else {
      session_->Put(tree, key, recipe.BuildValue());
      model[number] = recipe;
    }
  }

  void RunRangeOperation(TreeId tree, TreeModel& model) {
    const bool is_erase = random_.DrawBoolean(erase_probability_);
    const size_t count = random_.DrawIndex(60000 / (key_prefix_.size() + typical_value_bytes_ + 100));
    auto number = static_cast<uint32_t>(random_.DrawIndex(kKeyCount));
    for (size_t index = 0; index < count && number < kKeyCount; ++index, ++number) {
      if (!is_erase) {
        session_->Put(tree, BuildKey(number), (model[number] = DrawValue(false)).BuildValue());
      } else if (const auto entry = model.lower_bound(number); entry != model.end()) {
        session_->Erase(tree, BuildKey(entry->first));
        model.erase(entry);
      }
    }
  }

  // Half the time, the tree is loaded with entries in random order.
  void CreateTree(Model& model) {
    const TreeId tree = session_->CreateTree();
    TreeModel& tree_model = model[tree];
    if (random_.DrawBoolean()) return;
    Entries entries;
    for (size_t count = random_.DrawIndex(100000 / (key_prefix_.size() + typical_value_bytes_)); count > 0; --count) {
      const auto [entry, is_new] = tree_model.emplace(random_.DrawIndex(kKeyCount), DrawValue(false));
      if (is_new) entries.emplace_back(BuildKey(entry->first), entry->second.BuildValue());
    }
    EntryListCursor source(std::move(entries));
    session_->LoadTree(tree, source,
                       [](std::string_view key, std::string_view) { ADD_FAILURE() << "duplicate " << key; });
  }

  void RunStatements(Model& model) {
    std::vector<std::pair<size_t, Model>> savepoints;
    std::optional<OpenScan> open_scan;
    for (size_t count = 1 + random_.DrawIndex(10); count > 0; --count) {
      session_->BeginStatement(Isolation::kReadCommitted, kNoDeadline, {});
      const size_t choice = random_.DrawIndex(200);
      if (model.empty() || (choice < 2 && model.size() < 3)) {
        CreateTree(model);
        continue;
      }
      auto& [tree, tree_model] = random_.DrawElement(model);
      session_->LockTree(tree, TreeLockMode::kShared);
      if (choice == 2) {
        session_->DropTree(tree);
        model.erase(TreeId{tree});
      } else if (choice < 10) {
        savepoints.emplace_back(session_->CreateSavepoint(), model);
      } else if (choice < 30 && !savepoints.empty()) {
        open_scan.reset();
        savepoints.resize(1 + random_.DrawIndex(savepoints.size()));
        session_->RollbackToSavepoint(savepoints.back().first);
        model = savepoints.back().second;
      } else if (choice < 45) {
        // It is read after the later statements, whose writes it must not see.
        if (open_scan) FinishScan(*open_scan);
        open_scan = OpenRandomScan(*session_, tree, tree_model);
      } else if (choice < 75) {
        RunRangeOperation(tree, tree_model);
      } else {
        RunPointOperation(tree, tree_model);
      }
    }
    if (open_scan) FinishScan(*open_scan);
  }

  void RunTransaction() {
    auto model = std::make_shared<Model>(GetLatestModel());
    session_->Begin();
    const std::string sql_state = GetSqlState([&] {
      RunStatements(*model);
      if (random_.DrawBoolean(0.1)) return;
      if (const Lsn lsn = session_->Commit(); lsn != Lsn()) history_[lsn] = model;
    });
    // With a tiny cache, a transaction may be too large. It must then change nothing.
    EXPECT_TRUE(sql_state == sql_state::kSuccessfulCompletion || sql_state == sql_state::kProgramLimitExceeded)
        << sql_state;
    session_->Rollback();
  }

  void RunReaders() {
    if (random_.DrawBoolean(0.2)) {
      if (readers_.size() == 4) readers_.erase(readers_.begin() + random_.DrawIndex(readers_.size()));
      TestServer* const server = random_.DrawBoolean() ? writer_ : replica_;
      auto transaction = server->Begin(Isolation::kRepeatableRead);
      const Lsn snapshot = transaction->TakeOutputBarrier().lsn;
      readers_.push_back({server, std::move(transaction), std::prev(history_.upper_bound(snapshot))->second});
    }
    for (const Reader& reader : readers_) {
      if (reader.model->empty() || random_.DrawBoolean(0.7)) continue;
      const auto& [tree, model] = random_.DrawElement(*reader.model);
      const auto number = static_cast<uint32_t>(random_.DrawIndex(kKeyCount));
      reader.transaction->Prefetch(tree, BuildKey(random_.DrawIndex(kKeyCount)));
      reader.transaction->Prefetch(tree, BuildKey(number));
      EXPECT_EQ(GetValue(*reader.transaction, tree, BuildKey(number)), GetExpected(model, number));
      FinishScan(OpenRandomScan(*reader.transaction, tree, model));
    }
  }

  void RunEvent() {
    volume::MemoryStorage& storage = database_.GetStorage();
    const size_t choice = random_.DrawIndex(100);
    if (choice < 30) {
      replica_->volume.DeliverRedo();
    } else if (choice < 33) {
      replica_->volume.SkipRedo();
    } else if (choice < 36) {
      replica_->volume.SetReplicationPaused(random_.DrawBoolean());
    } else if (choice < 42) {
      storage.CollectVersions();
    } else if (choice < 46) {
      EXPECT_NE(writer_->VerifyContents(), "");
    } else if (choice < 49) {
      ReplaceWriter();
    }
  }

  // The last commits before the crash, and whatever maintenance did meanwhile, may be lost.
  void ReplaceWriter() {
    volume::MemoryStorage& storage = database_.GetStorage();
    Sleep(random_.DrawDuration({}, 200us));
    storage.CrashWriter();
    history_.erase(history_.upper_bound(writer_->engine->GetVisibleLsn()), history_.end());
    std::erase_if(readers_, [&](const Reader& reader) { return reader.server == writer_; });
    if (random_.DrawBoolean()) {
      writer_ = &database_.StartServer();
    } else {
      replica_->volume.Promote(random_.DrawBoolean());
      writer_ = replica_;
      writer_->WaitForRole(Role::kWriter);
      StartReplica();
    }
    session_ = writer_->engine->CreateTransaction(0);
    CheckEverything(*writer_->Begin(), GetLatestModel());
  }

  void StartReplica() {
    replica_ = &database_.StartServer();
    replica_->volume.SetReplicationPaused(true);
  }

  TestDatabase& database_;
  simulation::Random random_;
  const std::string key_prefix_;
  const uint32_t typical_value_bytes_;
  double erase_probability_ = 0;
  uint32_t announced_number_ = 0;

  TestServer* writer_;
  TestServer* replica_ = nullptr;
  std::unique_ptr<Transaction> session_;
  std::vector<Reader> readers_;
  // The model after each commit.
  std::map<Lsn, std::shared_ptr<const Model>> history_;
};

uint64_t GetSeedCount() {
  const char* const count = std::getenv("HEXAD_ENGINE_SEED_COUNT");
  return count == nullptr ? 24 : std::stoull(count);
}

class ModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ModelTest, AgreesWithOrderedMaps) {
  const uint64_t seed = GetParam();
  simulation::Random random(~seed);
  const EngineOptions options{.cache_bytes = random.DrawChoice<size_t>({400 << 10, 1 << 20, 16 << 20}),
                              .extent_page_count = random.DrawChoice<uint32_t>({1, 8}),
                              .bulk_batch_bytes = random.DrawChoice<size_t>({100, 2000, 512 << 10})};
  const volume::VolumeGeometry geometry{random.DrawChoice<uint32_t>({16, 500, 200000}), 3};
  std::unique_ptr<TestDatabase> database;
  simulation::RunSimulated(
      [&](Environment& environment) {
        database = std::make_unique<TestDatabase>(environment, options, geometry);
        database->GetStorage().SetReadHook([&](PageId) {
          if (random.DrawBoolean(0.2)) Sleep(random.DrawDuration({}, 1ms));
          return absl::OkStatus();
        });
        // Durability lags behind the commits.
        database->GetStorage().SetDurabilityPaused(true);
        Spawn([&] {
          for (;; Sleep(random.DrawDuration({}, 5ms))) database->GetStorage().MakeDurable();
        });
        ModelChecker(*database, seed).RunSteps();
      },
      seed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<uint64_t>(0, GetSeedCount()));

}  // namespace
}  // namespace hexad::engine
