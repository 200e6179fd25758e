// A prepared statement, and the release of the memory that it can rebuild.
#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/session.h"
#include "sql/session/plan_pool.h"
#include "sql/session/retained_memory.h"
#include "sql/session/unnamed_statement_memory.h"
#include "sql/statements/plan.h"

namespace hexad::sql {

using UnlinkingHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

struct SessionStatement final : PreparedStatement {
  SessionStatement(RetainedMemory& memory, UnnamedStatementMemory& unnamed_memory)
      : memory_share(memory), unnamed_share(unnamed_memory) {}

  [[nodiscard]] std::span<const TypeId> GetParameterTypes() const override { return parameter_types; }
  [[nodiscard]] bool ReturnsRows() const override { return returns_rows; }
  [[nodiscard]] std::span<const ResultColumn> GetResultColumns() const override { return result_columns; }
  [[nodiscard]] Lsn GetCatalogLsn() const override { return catalog_lsn; }

  void SetSignature(std::shared_ptr<const StatementSignature> new_signature) {
    signature = std::move(new_signature);
    parameter_types = signature->parameter_types;
    result_columns = signature->result_columns;
  }
  // An estimate for the syntax and the plan, before any execution.
  [[nodiscard]] size_t GetMemoryBytes() const;
  [[nodiscard]] bool IsTransactionExit() const {
    return plan != nullptr && plan->statement_class == StatementClass::kTransactionExit;
  }
  // Throws 53200.
  void ChargeIfUnnamed() {
    if (name.empty()) unnamed_share.SetBytes(GetMemoryBytes());
  }

  // Empty for the unnamed statement.
  std::string name;
  // Both are null for the empty query. With a group, `plan` is only a description, and each execution leases a plan.
  std::shared_ptr<const ParsedStatement> syntax;
  std::shared_ptr<Plan> plan;
  // It is replaced by an equal one when the session has moved to another loop.
  mutable std::shared_ptr<PlanGroup> group;
  // What else than its tables the names in `plan` depend on.
  CatalogStamp catalog_stamp;
  // The session's catalog generation in which `plan->catalog` was last found to be current, or zero, and the change_lsn
  // of the session's part then.
  uint64_t checked_generation = 0;
  Lsn checked_change_lsn;

  // These stay the same when the statement is planned again. `signature` owns the elements of the first two.
  std::span<const TypeId> parameter_types;
  std::span<const ResultColumn> result_columns;
  bool returns_rows = false;
  // The Authorizer::GetVersion under which the plan's requirements were last met, or 0.
  uint64_t authorized_version = 0;
  // A parameter's type is an enum or names an object.
  bool has_catalog_parameters = false;
  Lsn catalog_lsn;
  std::shared_ptr<const StatementSignature> signature;

  // In which `plan` has read its literals.
  TimeZone time_zone;
  // Set while `syntax` has been discarded, and must be parsed again from this.
  std::string discarded_text;
  // How much of the scratch memory of `plan` StatementTrimmer has counted.
  size_t counted_scratch_bytes = 0;
  UnlinkingHook counted_hook;
  UnlinkingHook large_unnamed_hook;
  // Empty for the unnamed statement. `charged_plan_bytes` of it are for the plan, even while that is discarded.
  RetainedMemory::Share memory_share;
  size_t charged_plan_bytes = 0;
  // Empty for a named statement.
  UnnamedStatementMemory::Share unnamed_share;
};

using SessionStatementPointer = boost::intrusive_ptr<SessionStatement>;

// A plan keeps its buffers for the next execution, and the unnamed statement outlives its transaction. This bounds
// both for one session, by discarding what can be built again. Its session's fiber owns it.
class StatementTrimmer {
 public:
  // Follows each execution, which has added `expression_bytes` of intermediate results. May discard any plan.
  void RecordExecution(SessionStatement& statement, size_t expression_bytes) {
    // PlanLease bounds a shared plan.
    if (statement.group != nullptr) return;
    statement.plan->expression_bytes += expression_bytes;
    const size_t scratch_bytes = statement.plan->expression_bytes + statement.plan->GetBufferBytes();
    if (scratch_bytes > statement.counted_scratch_bytes + kUncountedBytes) CountScratch(statement, scratch_bytes);
  }
  void RecordUnnamedStatement(SessionStatement& statement);
  // No portal is open. Releases the charge of a large unnamed statement, and leaves only the text of a data statement.
  void TrimUnnamedStatement();

 private:
  // A statement leaves it when it is destroyed.
  template <UnlinkingHook SessionStatement::* Hook>
  using StatementList =
      boost::intrusive::list<SessionStatement, boost::intrusive::member_hook<SessionStatement, UnlinkingHook, Hook>,
                             boost::intrusive::constant_time_size<false>>;

  static constexpr size_t kUncountedBytes = 1024;

  void CountScratch(SessionStatement& statement, size_t scratch_bytes);

  // The statements that `scratch_bytes_` counts. It still includes those that have been closed.
  StatementList<&SessionStatement::counted_hook> counted_statements_;
  size_t scratch_bytes_ = 0;
  // At most one.
  StatementList<&SessionStatement::large_unnamed_hook> large_unnamed_statements_;
};

}  // namespace hexad::sql
