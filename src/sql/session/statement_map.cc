#include "sql/session/statement_map.h"

#include "runtime/processor.h"

namespace hexad::sql {

SessionStatement* StatementMap::FindAndRemember(std::string_view name) {
  const auto entry = statements_.find(absl::string_view(name.data(), name.size()));
  if (entry == statements_.end()) return nullptr;
  const size_t index = next_recent_index_++ % kRecentCount;
  recent_tags_[index] = ComputeTag(name);
  return recent_statements_[index] = entry->second.get();
}

void StatementMap::AddStatement(const SessionStatementPointer& statement) {
  statements_.emplace(statement->name, statement);
}

bool StatementMap::RemoveStatement(std::string_view name) {
  recent_statements_ = {};
  return statements_.erase(absl::string_view(name.data(), name.size())) > 0;
}

void StatementMap::Clear() {
  recent_statements_ = {};
  statements_.clear();
}

void StatementMap::PrefetchRecentStatements() const {
  for (const SessionStatement* statement : recent_statements_) {
    if (statement == nullptr) continue;
    // What an execution uses precedes `signature`.
    PrefetchBytes<PrefetchLineToWrite>(
        {reinterpret_cast<const char*>(statement), reinterpret_cast<const char*>(&statement->signature)});
  }
}

}  // namespace hexad::sql
