// Parses queries with libpg_query, and reuses the tree of an earlier query that differs only in its literals.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "engine/memory_quota.h"
#include "sql/parser/query_shape.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {

struct ParseTree;

struct Literal {
  enum class Kind { kNull, kBoolean, kNumber, kString };

  Kind kind = Kind::kNull;
  std::string text;
};

// The text of a query, and the tree of a query with the same shape.
struct ParsedQuery {
  std::string text;
  std::vector<LiteralRange> literals;
  std::shared_ptr<const ParseTree> tree;
  // Filled on demand, and only for schema changes, which no other session shares.
  mutable std::vector<std::string> redacted_statements;
};

// Immutable, so any thread may read it.
class ParsedStatement {
 public:
  ParsedStatement(std::shared_ptr<const ParsedQuery> query, const ast::Node& root, bool has_subquery = false,
                  size_t index = 0)
      : query_(std::move(query)), root_(&root), has_subquery_(has_subquery), index_(index) {}

  [[nodiscard]] const ast::Node& GetRoot() const { return *root_; }
  // For a statement inside this one.
  [[nodiscard]] std::shared_ptr<const ParsedStatement> MakeSubstatement(const ast::Node& root) const {
    return std::make_shared<ParsedStatement>(query_, root, has_subquery_);
  }
  // Whether a write has a subquery in an expression.
  [[nodiscard]] bool HasSubquery() const { return has_subquery_; }
  [[nodiscard]] std::string_view GetQueryText() const { return query_->text; }
  // False if that text has other statements, or if this one is inside another.
  [[nodiscard]] bool IsWholeQuery() const;
  // Of the whole query's text and tree.
  [[nodiscard]] size_t GetMemoryBytes() const;

  // For a statement of Parser::ParseQuery: its text without literals and comments.
  [[nodiscard]] const std::string& GetRedactedText() const;

  // The only correct way to read a constant: the tree may hold another query's value.
  [[nodiscard]] Literal GetLiteral(const ast::Constant& constant) const;
  // Converts a node's location to the value for Error::position.
  [[nodiscard]] int GetPosition(int location) const;

 private:
  std::shared_ptr<const ParsedQuery> query_;
  const ast::Node* root_;
  bool has_subquery_;
  // Among the query's statements.
  size_t index_;
};

// Its session's fiber owns it.
class Parser {
 public:
  // The cache is emptied when it exceeds `cache_bytes`. Its last entry may exceed that only within `surplus_quota`.
  explicit Parser(size_t cache_bytes, engine::MemoryQuota* surplus_quota = nullptr) : max_cache_bytes_(cache_bytes) {
    if (surplus_quota != nullptr) surplus_charge_.emplace(*surplus_quota);
  }

  // `text` is UTF-8 without zero bytes.
  std::vector<std::shared_ptr<const ParsedStatement>> ParseQuery(std::string_view text);

 private:
  // Returns false if the quota cannot cover an entry of `entry_bytes`.
  bool ChargeEntry(size_t entry_bytes);

  size_t max_cache_bytes_;
  std::optional<engine::MemoryCharge> surplus_charge_;
  size_t cache_bytes_ = 0;
  absl::flat_hash_map<std::string, std::shared_ptr<const ParseTree>> trees_by_shape_;
};

}  // namespace hexad::sql
