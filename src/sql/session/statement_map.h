// A session's named statements.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "sql/session/session_statement.h"

namespace hexad::sql {

// The statements that were found last are found again without the hash table. Its session's fiber owns it.
class StatementMap {
 public:
  [[nodiscard]] size_t GetCount() const { return statements_.size(); }
  // Null if there is none.
  SessionStatement* FindStatement(std::string_view name) {
    const uint32_t tag = ComputeTag(name);
    for (size_t index = 0; index < kRecentCount; ++index) {
      SessionStatement* const statement = recent_statements_[index];
      if (recent_tags_[index] == tag && statement != nullptr && statement->name == name) return statement;
    }
    return FindAndRemember(name);
  }
  // No statement has its name yet.
  void AddStatement(const SessionStatementPointer& statement);
  // Returns false if there is none.
  bool RemoveStatement(std::string_view name);
  void Clear();

  void PrefetchRecentStatements() const;

 private:
  static constexpr size_t kRecentCount = 8;

  // Drivers number their statements, so names differ at their ends.
  static uint32_t ComputeTag(std::string_view name) {
    uint32_t tag = name.size();
    for (const uint8_t byte : name.substr(name.size() - std::min<size_t>(name.size(), 3))) tag = tag << 8 | byte;
    return tag;
  }
  SessionStatement* FindAndRemember(std::string_view name);

  std::array<uint32_t, kRecentCount> recent_tags_{};
  std::array<SessionStatement*, kRecentCount> recent_statements_{};
  size_t next_recent_index_ = 0;
  // The statements own the keys.
  absl::flat_hash_map<absl::string_view, SessionStatementPointer> statements_;
};

}  // namespace hexad::sql
