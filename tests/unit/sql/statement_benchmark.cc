// Measures what the SQL layer adds to a ledger transaction: the same rows are written through prepared statements,
// through simple queries, and directly through the engine. Transactions roll back, so commits are not included.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <new>

#include "sql/row_codec.h"
#include "unit/sql/sql_fixture.h"

namespace {

size_t allocation_count = 0;

}  // namespace

[[gnu::noinline]] void* operator new(size_t size) {
  ++allocation_count;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }

namespace hexad::sql {
namespace {

constexpr int64_t kAccountCount = 10'000;
constexpr int kLegCount = 5;
constexpr int kStatementCount = 2 * kLegCount + 2;
constexpr std::string_view kMemo = "card settlement batch reference text";

// Calls `run_transaction` with a function that returns the next account.
template <typename Function>
void MeasureTransactions(benchmark::State& state, Function run_transaction) {
  int64_t account = 0;
  const auto draw_account = [&account] { return account = (account + 7919) % kAccountCount; };
  run_transaction(draw_account);
  const size_t initial_count = allocation_count;
  while (state.KeepRunningBatch(kStatementCount)) run_transaction(draw_account);
  state.counters["allocations"] = {static_cast<double>(allocation_count - initial_count),
                                   benchmark::Counter::kAvgIterations};
}

void CreateLedger(TestClient& client) {
  client.Query(
      "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, holder text NOT NULL);"
      "CREATE TABLE entries (account_id bigint, transfer_id bigint, leg int, amount bigint NOT NULL,"
      "  reference_high bigint NOT NULL, reference_low bigint NOT NULL, memo text NOT NULL,"
      "  PRIMARY KEY (account_id, transfer_id, leg))");
  for (int64_t id = 0; id < kAccountCount; ++id) {
    client.Query(fmt::format("INSERT INTO accounts VALUES ({0}, 0, '{0:064}')", id));
  }
}

void MeasurePreparedStatements(benchmark::State& state) {
  RunWithServer([&state](TestServer& server) {
    TestClient client(server);
    CreateLedger(client);
    Session& session = client.GetSession();
    const auto begin = client.Prepare("BEGIN");
    const auto update = client.Prepare("UPDATE accounts SET balance = balance + $1 WHERE id = $2");
    const auto insert = client.Prepare(fmt::format("INSERT INTO entries VALUES ($1, $2, 1, $3, $4, $4, '{}')", kMemo));
    const auto rollback = client.Prepare("ROLLBACK");
    const std::unique_ptr<Portal> portal = session.CreatePortal();
    const auto execute = [&](const auto& statement, std::initializer_list<int64_t> parameters) {
      session.Bind(*portal, statement);
      std::ranges::copy(parameters, portal->GetParameters().begin());
      session.Execute(*portal, 0);
    };
    MeasureTransactions(state, [&](auto draw_account) {
      execute(begin, {});
      for (int leg = 0; leg < kLegCount; ++leg) {
        const int64_t account = draw_account();
        execute(update, {100, account});
        execute(insert, {account, 123'456'789, 100, INT64_MAX});
      }
      execute(rollback, {});
      session.CommitImplicitTransaction();
    });
  });
}
BENCHMARK(MeasurePreparedStatements);

// With an argument of 1, the tree of the previous query is never reused.
void MeasureSimpleQueries(benchmark::State& state) {
  const auto body = [&state](TestServer& server) {
    TestClient client(server);
    CreateLedger(client);
    MeasureTransactions(state, [&client](auto draw_account) {
      client.Query("BEGIN");
      for (int leg = 0; leg < kLegCount; ++leg) {
        const int64_t account = draw_account();
        client.Query(fmt::format("UPDATE accounts SET balance = balance + 100 WHERE id = {}", account));
        client.Query(fmt::format("INSERT INTO entries VALUES ({0}, 123456789, 1, 100, {1}, {1}, '{2}')", account,
                                 INT64_MAX, kMemo));
      }
      client.Query("ROLLBACK");
    });
  };
  RunWithServer(body, state.range(0) == 1 ? DatabaseOptions{.parse_cache_bytes = 0} : DatabaseOptions());
}
BENCHMARK(MeasureSimpleQueries)->ArgName("uncached")->Arg(0)->Arg(1);

void MeasureEngineAlone(benchmark::State& state) {
  RunWithServer([&state](TestServer& server) {
    const std::unique_ptr<engine::Transaction> transaction = server.engine->CreateTransaction(1);
    std::string key;
    std::string value(70, 'x');
    const auto encode_key = [&key](int64_t account) -> const std::string& {
      key.clear();
      AppendKeyColumn(TypeId::kInt8, account, key);
      return key;
    };
    transaction->Begin();
    const engine::TreeId accounts = transaction->CreateTree();
    const engine::TreeId entries = transaction->CreateTree();
    for (int64_t id = 0; id < kAccountCount; ++id) transaction->Put(accounts, encode_key(id), value);
    transaction->Commit();

    const auto begin_statement = [&transaction](engine::TreeId tree) {
      transaction->BeginStatement(engine::Isolation::kReadCommitted, kNoDeadline, {});
      transaction->LockTree(tree, engine::TreeLockMode::kShared);
    };
    MeasureTransactions(state, [&](auto draw_account) {
      transaction->Begin();
      for (int leg = 0; leg < kLegCount; ++leg) {
        begin_statement(accounts);
        transaction->LockAndGet(accounts, encode_key(draw_account()), value);
        transaction->Put(accounts, key, value);
        begin_statement(entries);
        transaction->Insert(entries, key, value);
      }
      transaction->Rollback();
    });
  });
}
BENCHMARK(MeasureEngineAlone);

}  // namespace
}  // namespace hexad::sql

BENCHMARK_MAIN();
