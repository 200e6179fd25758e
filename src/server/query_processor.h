#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "server/client_channel.h"
#include "server/frontend_options.h"
#include "server/pipeline_prefetcher.h"
#include "sql/session.h"

namespace hexad::server {

// The simple and extended query protocols on one session. In the steady state, Bind, Describe, Execute and Sync on
// the unnamed portal allocate nothing.
//
// Single-row writes that are followed by more buffered statements run with their locks deferred (engine/transaction.h).
// Their output stays unflushed until the locks are taken. If anything but one written row comes of any of them, they
// are undone, and their messages are handled again in the ordinary way. Its session's fiber owns it.
class QueryProcessor {
 public:
  QueryProcessor(sql::Session& session, ClientChannel& channel, const FrontendOptions& options)
      : session_(session), channel_(channel), options_(options) {}

  // Handles messages until the channel is closed, or until `should_pause` returns true. That is asked when input has
  // arrived between transactions, except for the first input of each call. Suspends.
  void ProcessMessages(absl::FunctionRef<bool()> should_pause);

 private:
  using StatementPointer = sql::StatementPointer;

  struct BoundPortal {
    std::unique_ptr<sql::Portal> portal;
    // Null unless the last Bind succeeded.
    StatementPointer statement;
    // At most one for each result column, or one for all.
    std::vector<sql::Format> result_formats;

    [[nodiscard]] bool IsOpen() const { return statement != nullptr && portal->IsOpen(); }
  };

  void DispatchMessage(const Message& message);
  void ReportError(const engine::Error& error, FrontendMessage type);
  [[nodiscard]] bool IsBetweenTransactions(FrontendMessage last_type) const;
  void YieldIfDue(FrontendMessage type);

  void HandleQuery(FieldReader& fields);
  void HandleParse(FieldReader& fields);
  void HandleBind(FieldReader& fields);
  void HandleDescribe(FieldReader& fields);
  void HandleExecute(FieldReader& fields);
  void HandleSync(FieldReader& fields);
  void HandleClose(FieldReader& fields);
  void FinishQueryCycle();

  // Whether the portal's Execute message has arrived, and at most a Describe message precedes it.
  [[nodiscard]] bool IsExecuteNext(std::string_view portal_name) const;
  // Whether the next message can be received and handled with no effect that UndoDeferredStatements leaves.
  [[nodiscard]] bool IsNextMessageRewindable() const;
  // Takes the locks of the deferred statements, if any. No earlier message can be rewound afterwards.
  void FinishDeferredStatements();
  // Returns false if there were none.
  bool UndoDeferredStatements();

  StatementPointer FindStatement(std::string_view name);
  BoundPortal& FindPortal(std::string_view name);
  // Returns the portal called `name`, bound to `statement`, and not yet marked as open.
  BoundPortal& BindPortal(std::string_view name, const StatementPointer& statement);
  void DescribeResult(const sql::PreparedStatement& statement, std::span<const sql::Format> formats);

  sql::Session& session_;
  ClientChannel& channel_;
  const FrontendOptions& options_;

  StatementPointer unnamed_statement_;
  BoundPortal unnamed_portal_;
  std::map<std::string, BoundPortal, std::less<>> named_portals_;
  bool is_skipping_to_sync_ = false;
  // The session's last commit before the last ReadyForQuery.
  Lsn previous_commit_lsn_;
  size_t messages_since_yield_ = 0;
  PipelinePrefetcher prefetcher_{session_, channel_, options_.max_message_bytes, unnamed_statement_};

  // Precedes the Bind message of the unnamed portal, until that is executed or cannot be rewound.
  std::optional<ClientChannel::Checkpoint> bind_checkpoint_;
  // Precedes the first deferred statement.
  ClientChannel::Checkpoint deferral_checkpoint_;
  // Their output is unflushed, and the session has yet to take their locks.
  bool has_deferred_statements_ = false;
};

}  // namespace hexad::server
