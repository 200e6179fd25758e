// What the binders record about the query of a CREATE VIEW.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {

// The maps are by the location of a node in the statement's text.
struct ViewAnalysis {
  struct RelationUse {
    const ast::Relation* syntax = nullptr;
    const Table* table = nullptr;
    // Has the column aliases.
    const Table* description = nullptr;
    // One for each time that it was bound, which is twice in an operand of BETWEEN.
    std::vector<Slot> first_slots;
  };
  // For a number of tokens.
  struct Replacement {
    size_t token_count = 0;
    std::string text;
  };
  struct TypeUse {
    size_t token_count = 0;
    TypeId type = TypeId::kUnknown;
  };

  void RecordColumns(const Expression& value) {
    VisitNodes(value, [this](const Expression& node) {
      if (node.kind == ExpressionKind::kColumn) used_slots.insert(node.detail);
    });
  }

  // Call for each conversion of the string literal `text`, which is `constant` in the creator's `context`. BETWEEN and
  // IN convert one literal several times. Throws 0A000 if no single text keeps all its values for every reader.
  void RecordLiteral(int location, const std::string& text, Expression constant, const ValueContext& context);

  std::map<int, RelationUse> relations;
  std::map<int, TypeUse> user_types;
  // Those whose text depends on the catalog or on the time zone.
  std::map<int, Expression> constants;
  // The value of each string literal in each type that it has.
  std::map<int, std::vector<Expression>> literal_values;
  // They expand each *, remove the schemas from column names, and give a literal with several types its time zone.
  std::map<int, Replacement> replacements;
  // The outputs that have no alias, and are named after a type that can be renamed.
  std::map<int, std::string> implicit_aliases;
  std::set<Slot> used_slots;
  // The first slots of the tables whose primary key a GROUP BY relies on.
  std::set<Slot> grouped_tables;
};

}  // namespace hexad::sql
