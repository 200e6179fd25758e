// Servers on an in-memory volume, and a client that returns responses as text.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session.h"
#include "unit/engine/memory_volume.h"

namespace hexad::sql {

inline constexpr engine::EngineOptions kTestEngineOptions{.cache_bytes = size_t{64} << 20};

struct TestServer {
  // The first server of `storage` is the writer. Suspends until the engine is ready.
  TestServer(Environment& environment, volume::MemoryStorage& storage, const DatabaseOptions& options = {},
             const engine::EngineOptions& engine_options = kTestEngineOptions);

  Environment& environment;
  volume::MemoryStorage& storage;
  volume::MemoryVolume& volume;
  const engine::EngineOptions engine_options;
  std::unique_ptr<engine::Engine> engine;
  std::unique_ptr<Database> database;

  // Like every server, it is never destroyed.
  TestServer& AddReplica() const;
};

// Runs `body` in a simulated process, on a fiber with a session's stack.
void RunWithServer(const std::function<void(TestServer&)>& body, const DatabaseOptions& options = {},
                   const engine::EngineOptions& engine_options = kTestEngineOptions);

// A response is the rows, as in "1,a;2,NULL"; or for a statement without rows its tag; or an SQLSTATE.
class TestClient final : public Client {
 public:
  explicit TestClient(TestServer& server, SessionOptions options = {.user = "admin", .database = "test"})
      : session_(server.database->CreateSession(std::move(options), *this)) {}

  Session& GetSession() { return *session_; }

  // Runs a simple query, and returns the response to its last statement.
  std::string Query(std::string_view text);
  // Starts Query in another fiber, and returns once that has finished or waits. `response` is set when it finishes.
  void StartQuery(std::string text, std::string& response);

  StatementPointer Prepare(std::string_view text);
  std::unique_ptr<Portal> Bind(const StatementPointer& statement, std::vector<Value> parameters = {},
                               bool is_named = false);
  // Appends "..." if the portal is suspended. Does not commit.
  std::string Execute(Portal& portal, uint64_t row_limit = 0);

  // The next COPY FROM STDIN receives this.
  std::string copy_input;
  ExecutionResult last_result;
  std::string last_error_message;
  int last_error_position = 0;
  std::map<std::string, std::string> reported_parameters;

 private:
  void SendRow(std::span<const Value> row) override;
  void SendNotice(std::string_view, const char*, std::string_view) override {}
  void SendParameterStatus(std::string_view name, std::string_view value) override {
    reported_parameters[std::string(name)] = value;
  }
  void BeginCopyIn(size_t) override {}
  std::optional<std::string_view> ReceiveCopyData() override;
  void BeginCopyOut(size_t) override {}
  void SendCopyData(std::string_view) override {}
  void EndCopyOut() override {}

  // Returns the SQLSTATE if `action` throws.
  std::optional<std::string> CatchError(const std::function<void()>& action);
  std::string ExecuteOrThrow(Portal& portal, uint64_t row_limit);

  std::unique_ptr<Session> session_;
  std::map<const Portal*, StatementPointer> portal_statements_;
  std::span<const ResultColumn> columns_;
  std::vector<std::string> rows_;
  std::string sent_copy_input_;
};

// Creates t (id int PRIMARY KEY, k int, padding text) with an index on k, and rows (i, -i) for i in [1, row_count].
void CreateNumberedTable(TestClient& client, int row_count, size_t padding_bytes = 0);

}  // namespace hexad::sql
