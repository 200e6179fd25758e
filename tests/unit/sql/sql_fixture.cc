#include "unit/sql/sql_fixture.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "absl/debugging/leak_check.h"
#include "engine/error.h"
#include "runtime/synchronization.h"
#include "simulation/simulator.h"

namespace hexad::sql {

TestServer::TestServer(Environment& environment, volume::MemoryStorage& storage, const DatabaseOptions& options,
                       const engine::EngineOptions& engine_options)
    : environment(environment),
      storage(storage),
      volume(storage.CreateVolume()),
      engine_options(engine_options),
      engine(engine::CreateEngine(environment, volume, engine_options)),
      database(CreateDatabase(environment, *engine, options)) {
  volume.Start(*engine);
  while (engine->GetRole() == engine::Role::kStarting) Sleep(1ms);
}

TestServer& TestServer::AddReplica() const {
  return *absl::IgnoreLeak(new TestServer(environment, storage, {}, engine_options));
}

void RunWithServer(const std::function<void(TestServer&)>& body, const DatabaseOptions& options,
                   const engine::EngineOptions& engine_options) {
  simulation::RunSimulated([&](Environment& environment) {
    auto& storage = *absl::IgnoreLeak(new volume::MemoryStorage(environment));
    TestServer& server = *absl::IgnoreLeak(new TestServer(environment, storage, options, engine_options));
    Event finished;
    const auto run_body = [&] {
      body(server);
      finished.Notify();
    };
    Spawn(*EventLoop::GetCurrent(), run_body, kSessionStackBytes);
    finished.Wait();
  });
}

std::string TestClient::Query(std::string_view text) {
  std::string response;
  const auto run_statements = [&] {
    for (auto& statement : session_->Parse(text)) {
      const std::unique_ptr<Portal> portal = Bind(session_->Prepare("", std::move(statement), {}));
      response = ExecuteOrThrow(*portal, 0);
      portal_statements_.erase(portal.get());
    }
    session_->CommitImplicitTransaction();
  };
  const std::optional<std::string> sql_state = CatchError(run_statements);
  session_->ReportParameters();
  return sql_state.value_or(response);
}

void TestClient::StartQuery(std::string text, std::string& response) {
  Spawn([this, text = std::move(text), &response] { response = Query(text); });
  Sleep(100ms);
}

StatementPointer TestClient::Prepare(std::string_view text) {
  auto statement = session_->Prepare("", session_->Parse(text).at(0), {});
  session_->CommitImplicitTransaction();
  return statement;
}

std::unique_ptr<Portal> TestClient::Bind(const StatementPointer& statement, std::vector<Value> parameters,
                                         bool is_named) {
  std::unique_ptr<Portal> portal = session_->CreatePortal(is_named ? "portal" : "");
  session_->Bind(*portal, statement);
  std::ranges::move(parameters, portal->GetParameters().begin());
  portal_statements_[portal.get()] = statement;
  return portal;
}

std::string TestClient::Execute(Portal& portal, uint64_t row_limit) {
  std::string response;
  const std::optional<std::string> sql_state = CatchError([&] { response = ExecuteOrThrow(portal, row_limit); });
  return sql_state.value_or(response);
}

std::string TestClient::ExecuteOrThrow(Portal& portal, uint64_t row_limit) {
  const PreparedStatement& statement = *portal_statements_.at(&portal);
  columns_ = statement.GetResultColumns();
  rows_.clear();
  last_result = session_->Execute(portal, row_limit);
  if (!statement.ReturnsRows()) return std::string(last_result.command_tag);
  return fmt::format("{}{}", fmt::join(rows_, ";"), last_result.is_suspended ? "..." : "");
}

std::optional<std::string> TestClient::CatchError(const std::function<void()>& action) {
  std::string sql_state;
  try {
    action();
    return std::nullopt;
  } catch (const engine::Error& error) {
    sql_state = error.sql_state;
    last_error_message = error.what();
    last_error_position = error.position;
  }
  session_->AbortStatement();
  return sql_state;
}

std::optional<std::string_view> TestClient::ReceiveCopyData() {
  sent_copy_input_ = std::exchange(copy_input, "");
  if (sent_copy_input_.empty()) return std::nullopt;
  return sent_copy_input_;
}

void TestClient::SendRow(std::span<const Value> row) {
  std::string& text = rows_.emplace_back();
  for (size_t index = 0; index < row.size(); ++index) {
    if (index > 0) text += ',';
    if (IsNull(row[index])) {
      text += "NULL";
    } else {
      AppendEncodedValue(columns_[index].type.id, Format::kText, row[index],
                         session_->GetValueContext(/*is_speculative=*/false), text);
    }
  }
}

void CreateNumberedTable(TestClient& client, int row_count, size_t padding_bytes) {
  ASSERT_EQ(client.Query("CREATE TABLE t (id int PRIMARY KEY, k int, padding text); CREATE INDEX ON t (k)"),
            "CREATE INDEX");
  const auto insert = client.Prepare("INSERT INTO t VALUES ($1, $2, $3)");
  for (int64_t id = 1; id <= row_count; ++id) {
    ASSERT_EQ(client.Execute(*client.Bind(insert, {id, -id, std::string(padding_bytes, 'x')})), "INSERT 0 1");
  }
  client.GetSession().CommitImplicitTransaction();
}

}  // namespace hexad::sql
