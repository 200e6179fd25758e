#include "unit/engine/test_database.h"

#include "engine/error.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::engine {

std::unique_ptr<Transaction> TestServer::Begin(Isolation isolation) {
  std::unique_ptr<Transaction> transaction = engine->CreateTransaction(++last_session);
  transaction->Begin();
  transaction->BeginStatement(isolation, kNoDeadline, {});
  return transaction;
}

Lsn TestServer::Run(const std::function<void(Transaction&)>& body) {
  const std::unique_ptr<Transaction> transaction = Begin();
  body(*transaction);
  return transaction->Commit();
}

TreeId TestServer::CreateTree() {
  TreeId tree = 0;
  Run([&](Transaction& transaction) { tree = transaction.CreateTree(); });
  return tree;
}

void TestServer::WaitForRole(Role role) const {
  while (engine->GetRole() != role) Sleep(1ms);
}

std::string TestServer::VerifyContents() const {
  const absl::StatusOr<std::string> summary = engine->CheckContents();
  EXPECT_TRUE(summary.ok()) << summary.status();
  return summary.value_or("");
}

TestServer& TestDatabase::StartServer() {
  volume::MemoryVolume& volume = storage_.CreateVolume();
  servers_.push_back({volume, CreateEngine(environment_, volume, options_)});
  TestServer& server = servers_.back();
  volume.Start(*server.engine);
  while (server.engine->GetRole() == Role::kStarting) Sleep(1ms);
  return server;
}

TestServer& TestDatabase::RestartWriter() {
  storage_.CrashWriter();
  return StartServer();
}

void SimulatedEngineTest::RunTest(const std::function<void()>& body) {
  simulator.RunFiber([&](Environment& environment) {
    if (database != nullptr) earlier_databases.push_back(std::move(database));
    database = std::make_unique<TestDatabase>(environment, options);
    storage = &database->GetStorage();
    writer = &database->StartServer();
    tree = writer->CreateTree();
    body();
  });
}

std::string MakeKey(uint64_t number) { return fmt::format("{:010}", number); }

void PutRange(Transaction& transaction, TreeId tree, uint64_t begin, uint64_t end, std::string_view value) {
  for (uint64_t number = begin; number < end; ++number) transaction.Put(tree, MakeKey(number), value);
}

void EraseRange(Transaction& transaction, TreeId tree, uint64_t begin, uint64_t end) {
  for (uint64_t number = begin; number < end; ++number) transaction.Erase(tree, MakeKey(number));
}

std::optional<std::string> GetValue(Transaction& transaction, TreeId tree, std::string_view key) {
  std::string value;
  return transaction.Get(tree, key, value) ? std::optional(value) : std::nullopt;
}

std::optional<std::string> LockValue(Transaction& transaction, TreeId tree, std::string_view key) {
  std::string value;
  return transaction.LockAndGet(tree, key, value) ? std::optional(value) : std::nullopt;
}

Entries ReadRemainingEntries(Cursor& cursor) {
  Entries entries;
  for (std::string_view key, value; cursor.ReadNext(key, value);) entries.emplace_back(key, value);
  return entries;
}

size_t CountEntries(Transaction& transaction, TreeId tree) {
  return ReadRemainingEntries(*transaction.Scan(tree, {}, false)).size();
}

std::string GetSqlState(const std::function<void()>& body) {
  try {
    body();
    return sql_state::kSuccessfulCompletion;
  } catch (const Error& error) {
    return error.sql_state;
  }
}

BackgroundCall::BackgroundCall(std::function<void()> body) {
  Spawn([this, body = std::move(body)] { sql_state_ = GetSqlState(body); });
  // Lets the call get as far as it can.
  Sleep(1ms);
}

std::string BackgroundCall::WaitForSqlState() {
  while (!IsFinished()) Sleep(1ms);
  return *sql_state_;
}

}  // namespace hexad::engine
