// Engines on one memory volume, and functions that the engine's tests share.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "engine/engine.h"
#include "simulation/simulator.h"
#include "unit/engine/memory_volume.h"

namespace hexad::engine {

using Entries = std::vector<std::pair<std::string, std::string>>;

struct TestServer {
  // A new session, inside a transaction and its first statement.
  std::unique_ptr<Transaction> Begin(Isolation isolation = Isolation::kReadCommitted);
  // Runs `body` in a transaction of a new session, and commits it.
  Lsn Run(const std::function<void(Transaction&)>& body);
  TreeId CreateTree();
  void WaitForRole(Role role) const;
  // Fails the test if CheckContents does. Returns its summary.
  [[nodiscard]] std::string VerifyContents() const;

  volume::MemoryVolume& volume;
  std::unique_ptr<Engine> engine;
  SessionId last_session = 0;
};

// Methods suspend. It must outlive every fiber that may still run.
class TestDatabase {
 public:
  TestDatabase(Environment& environment, const EngineOptions& options, volume::VolumeGeometry geometry = {256, 3})
      : environment_(environment), options_(options), storage_(environment, geometry) {}

  Environment& GetEnvironment() { return environment_; }
  volume::MemoryStorage& GetStorage() { return storage_; }
  // The writer if there is none, and otherwise a replica.
  TestServer& StartServer();
  // Crashes the writer and starts another, with an empty cache.
  TestServer& RestartWriter();

 private:
  Environment& environment_;
  EngineOptions options_;
  volume::MemoryStorage storage_;
  std::deque<TestServer> servers_;
};

// Runs a test in the simulator, with a writer that has one empty tree.
class SimulatedEngineTest : public testing::Test {
 protected:
  void RunTest(const std::function<void()>& body);

  EngineOptions options{.cache_bytes = size_t{4} << 20, .extent_page_count = 4};
  // Declared first, so that they outlive the simulator's fibers. Those of an earlier RunTest still run.
  std::vector<std::unique_ptr<TestDatabase>> earlier_databases;
  std::unique_ptr<TestDatabase> database;
  simulation::Simulator simulator;
  volume::MemoryStorage* storage = nullptr;
  TestServer* writer = nullptr;
  TreeId tree = 0;
};

// Sorts as `number` does.
std::string MakeKey(uint64_t number);
// Keys `begin` to `end - 1`, all with `value`.
void PutRange(Transaction& transaction, TreeId tree, uint64_t begin, uint64_t end, std::string_view value);
void EraseRange(Transaction& transaction, TreeId tree, uint64_t begin, uint64_t end);
std::optional<std::string> GetValue(Transaction& transaction, TreeId tree, std::string_view key);
std::optional<std::string> LockValue(Transaction& transaction, TreeId tree, std::string_view key);
Entries ReadRemainingEntries(Cursor& cursor);
size_t CountEntries(Transaction& transaction, TreeId tree);
// The SQLSTATE that `body` throws, or "00000".
std::string GetSqlState(const std::function<void()>& body);

class EntryListCursor final : public Cursor {
 public:
  explicit EntryListCursor(Entries entries) : entries_(std::move(entries)) {}

  bool ReadNext(std::string_view& key, std::string_view& value) override {
    if (next_index_ == entries_.size()) return false;
    std::tie(key, value) = entries_[next_index_++];
    return true;
  }

 private:
  Entries entries_;
  size_t next_index_ = 0;
};

// Runs `body` in another fiber, and records how it ended.
class BackgroundCall {
 public:
  explicit BackgroundCall(std::function<void()> body);

  [[nodiscard]] bool IsFinished() const { return sql_state_.has_value(); }
  // Suspends until the call has finished.
  std::string WaitForSqlState();

 private:
  std::optional<std::string> sql_state_;
};

}  // namespace hexad::engine
