#include "sql/ddl/view_definition.h"

#include <algorithm>
#include <array>

#include "sql/binder/query_binder.h"
#include "sql/catalog/view.h"
#include "sql/expression/view_analysis.h"
#include "sql/limits.h"
#include "sql/parser/identifier.h"
#include "sql/parser/tokens.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

// The tokens between AS and the end of the statement that starts before `view_location`.
std::vector<Token> ListQueryTokens(const std::string& text, size_t view_location) {
  std::vector<Token> tokens = ScanTokens(text);
  // The first token of the name cannot be AS, but the next ones can.
  auto position = std::ranges::lower_bound(tokens, view_location, {}, &Token::start) + 1;
  while (position->kind != PG_QUERY__TOKEN__AS) position += position->kind == PG_QUERY__TOKEN__ASCII_46 ? 2 : 1;
  return {position + 1, std::ranges::find(position, tokens.end(), PG_QUERY__TOKEN__ASCII_59, &Token::kind)};
}

// Of the name and the alias of `relation`, which start at `tokens`. Includes the * of `name *`, and the closing
// parenthesis of `ONLY (name)`.
size_t CountRelationTokens(const ast::Relation& relation, std::span<const Token> tokens, bool is_parenthesized) {
  size_t count = IsPresent(relation.schemaname) ? 3 : 1;
  if (is_parenthesized || (count < tokens.size() && tokens[count].kind == PG_QUERY__TOKEN__ASCII_42)) ++count;
  if (relation.alias == nullptr) return count;
  count += tokens[count].kind == PG_QUERY__TOKEN__AS ? 2 : 1;
  return count + (relation.alias->n_colnames == 0 ? 0 : 2 * relation.alias->n_colnames + 1);
}

// Of the output without an alias that starts at `tokens`.
size_t CountOutputTokens(std::span<const Token> tokens) {
  constexpr std::array kEndTokens = {PG_QUERY__TOKEN__ASCII_44,  PG_QUERY__TOKEN__ASCII_41, PG_QUERY__TOKEN__FROM,
                                     PG_QUERY__TOKEN__WHERE,     PG_QUERY__TOKEN__GROUP_P,  PG_QUERY__TOKEN__HAVING,
                                     PG_QUERY__TOKEN__WINDOW,    PG_QUERY__TOKEN__ORDER,    PG_QUERY__TOKEN__LIMIT,
                                     PG_QUERY__TOKEN__OFFSET,    PG_QUERY__TOKEN__FETCH,    PG_QUERY__TOKEN__UNION,
                                     PG_QUERY__TOKEN__INTERSECT, PG_QUERY__TOKEN__EXCEPT};
  int depth = 0;
  for (size_t count = 0; count < tokens.size(); ++count) {
    // After a dot, a keyword is a name.
    if (count > 0 && tokens[count - 1].kind == PG_QUERY__TOKEN__ASCII_46) continue;
    const PgQuery__Token kind = tokens[count].kind;
    if (depth == 0 && count > 0 && std::ranges::count(kEndTokens, kind) > 0) return count;
    if (kind == PG_QUERY__TOKEN__ASCII_40 || kind == PG_QUERY__TOKEN__ASCII_91 || kind == PG_QUERY__TOKEN__CASE)
      ++depth;
    if (kind == PG_QUERY__TOKEN__ASCII_41 || kind == PG_QUERY__TOKEN__ASCII_93 || kind == PG_QUERY__TOKEN__END_P)
      --depth;
  }
  return tokens.size();
}

ViewReference DescribeRelation(const ViewAnalysis& analysis, const ViewAnalysis::RelationUse& use) {
  const Table& table = *use.table;
  ViewReference reference{.oid = table.oid,
                          .schema = table.schema,
                          .name = table.name,
                          .alias = use.syntax->alias != nullptr ? use.syntax->alias->aliasname : table.name};
  const auto contains_slot = [&use](const std::set<Slot>& slots, size_t position) {
    return std::ranges::any_of(
        use.first_slots, [&](Slot first_slot) { return slots.contains(first_slot + static_cast<Slot>(position)); });
  };
  for (size_t position = 0; position < table.columns.size(); ++position) {
    reference.columns.push_back({table.columns[position].id, use.description->columns[position].name,
                                 contains_slot(analysis.used_slots, position)});
  }
  reference.uses_primary_key = contains_slot(analysis.grouped_tables, 0);
  return reference;
}

// Divides `tokens` of `text` into references and the text between them.
View SplitQuery(std::string_view text, std::span<const Token> tokens, const ViewAnalysis& analysis) {
  View view;
  const auto add_reference = [&view](ViewReference reference) {
    reference.preceding_text = std::exchange(view.final_text, {});
    view.references.push_back(std::move(reference));
  };
  size_t substitution_count = 0;
  // By the index of the token that follows the output.
  std::map<size_t, std::string_view> pending_aliases;
  for (size_t index = 0; index < tokens.size();) {
    const auto location = static_cast<int>(tokens[index].start);
    size_t token_count = 1;
    bool is_substituted = true;
    if (const auto alias = analysis.implicit_aliases.find(location); alias != analysis.implicit_aliases.end())
      pending_aliases[index + CountOutputTokens(tokens.subspan(index))] = alias->second;
    if (const auto use = analysis.relations.find(location); use != analysis.relations.end()) {
      const bool is_parenthesized = index >= 2 && tokens[index - 2].kind == PG_QUERY__TOKEN__ONLY &&
                                    tokens[index - 1].kind == PG_QUERY__TOKEN__ASCII_40;
      if (is_parenthesized)
        view.final_text.resize(view.final_text.size() - (tokens[index].start - tokens[index - 1].start));
      add_reference(DescribeRelation(analysis, use->second));
      token_count = CountRelationTokens(*use->second.syntax, tokens.subspan(index), is_parenthesized);
    } else if (const auto type = analysis.user_types.find(location); type != analysis.user_types.end()) {
      add_reference({.kind = ViewReference::Kind::kTypeName, .oid = static_cast<Oid>(type->second.type)});
      token_count = type->second.token_count;
    } else if (const auto constant = analysis.constants.find(location); constant != analysis.constants.end()) {
      add_reference({.kind = ViewReference::Kind::kConstant,
                     .oid = static_cast<Oid>(constant->second.type.id),
                     .value = constant->second.value});
    } else if (const auto replacement = analysis.replacements.find(location);
               replacement != analysis.replacements.end()) {
      if (tokens[index - 1].end == tokens[index].start) view.final_text += ' ';
      view.final_text += replacement->second.text;
      token_count = replacement->second.token_count;
    } else {
      view.final_text += text.substr(tokens[index].start, tokens[index].end - tokens[index].start);
      is_substituted = false;
    }
    substitution_count += is_substituted ? 1 : 0;
    index += token_count;
    if (const auto alias = pending_aliases.find(index); alias != pending_aliases.end()) {
      view.final_text += " AS " + QuoteIdentifier(std::string(alias->second));
      is_substituted = true;
    }
    if (index >= tokens.size()) break;
    const size_t gap_start = tokens[index - 1].end;
    view.final_text += text.substr(gap_start, tokens[index].start - gap_start);
    // A substitute may end with a name where the original ended with a quote or a parenthesis.
    const bool is_word = tokens[index].is_keyword || tokens[index].kind == PG_QUERY__TOKEN__IDENT ||
                         tokens[index].kind == PG_QUERY__TOKEN__SCONST;
    if (is_substituted && is_word && gap_start == tokens[index].start && !view.final_text.ends_with(' '))
      view.final_text += ' ';
  }
  // The grammar makes some nodes itself, such as the * of TABLE name.
  RejectFeatureIf(substitution_count != analysis.relations.size() + analysis.user_types.size() +
                                            analysis.constants.size() + analysis.replacements.size(),
                  "a RECURSIVE VIEW, or TABLE in a view,");
  for (const auto& [location, values] : analysis.literal_values) {
    for (const Expression& value : values) {
      if (values.size() == 1 || !IsUserType(value.type.id)) continue;
      view.references.push_back(
          {.kind = ViewReference::Kind::kSharedLiteral, .oid = static_cast<Oid>(value.type.id), .value = value.value});
    }
  }
  return view;
}

std::shared_ptr<const Catalog> LockRelationForReading(ExecutionContext& context, QualifiedName name) {
  for (std::optional<engine::TreeId> locked_tree;;) {
    std::shared_ptr<const Catalog> part = context.catalog.ResolveRelation(name);
    const Table* const table = part->FindTable(part->key);
    if (table == nullptr || std::exchange(locked_tree, table->primary_key.tree) == table->primary_key.tree) return part;
    context.transaction.LockTree(*locked_tree, engine::TreeLockMode::kRead);
  }
}

// A binder for queries, which locks their relations. Its session's fiber owns it.
struct ViewQueryBinder {
  explicit ViewQueryBinder(const Binder& statement_binder)
      : binder(statement_binder.GetStatement(), statement_binder.GetContext(), &parameter_types) {
    binder.SetTableResolver([&context = binder.GetContext()](const ast::Relation& relation) {
      return LockRelationForReading(context, GetQualifiedName(relation));
    });
  }

  std::vector<TypeId> parameter_types;
  Binder binder;
  QueryBinder query_binder{binder};
};

// Binds the definition as a statement that reads the view will.
void CheckDefinition(const Binder& statement_binder, const Table& table) {
  try {
    ViewQueryBinder binders(statement_binder);
    const std::unique_ptr<Query> query = binders.query_binder.BindViewQuery(table);
    if (std::ranges::equal(query->columns, table.view->output_names, {}, &ResultColumn::name)) return;
  } catch (const Error& error) {
    // Class 42 has the errors of syntax and names.
    if (!std::string_view(error.sql_state).starts_with("42")) throw;
  }
  RejectFeature("a view whose query is ambiguous or invalid once its relations are renamed and each * is expanded");
}

}  // namespace

Table DescribeView(const Binder& statement_binder, const PgQuery__ViewStmt& statement) {
  ViewAnalysis analysis;
  ViewQueryBinder binders(statement_binder);
  binders.binder.SetViewAnalysis(analysis);
  const BoundStatement& bound = binders.query_binder.BindStatement(*statement.query);
  if (!binders.parameter_types.empty())
    throw Error(sql_state::kUndefinedParameter, "there is no parameter ${}", binders.parameter_types.size());
  RejectFeatureIf(bound.writes_rows || bound.locks_rows, "a write or FOR UPDATE in a view");
  RejectFeatureIf(!binders.binder.TakeSequenceCatalogs().empty(), "a sequence in the FROM clause of a view");
  for (const auto& [location, use] : analysis.relations) {
    if (!IsSystemSchema(use.table->schema))
      statement_binder.GetContext().authorizer.CheckSchemaPrivilege(use.table->schema, privilege::kUsage);
  }

  const std::string text(statement_binder.GetStatement().GetQueryText());
  View view = SplitQuery(text, ListQueryTokens(text, statement.view->location), analysis);
  view.has_ctes = !bound.ctes.empty();
  const std::vector<ResultColumn>& outputs = bound.query->columns;
  if (statement.n_aliases > outputs.size())
    throw Error(sql_state::kSyntaxError, "CREATE VIEW specifies more column names than columns");
  if (outputs.size() > kMaxTableColumns)
    throw Error(sql_state::kTooManyColumns, "views can have at most {} columns", kMaxTableColumns);
  Table table{.name = statement.view->relname};
  for (size_t index = 0; index < outputs.size(); ++index) {
    const std::string name = index < statement.n_aliases ? statement.aliases[index]->string->sval : outputs[index].name;
    if (table.FindColumn(name))
      throw Error(sql_state::kDuplicateColumn, R"(column "{}" specified more than once)", name);
    table.columns.push_back({.name = name, .type = outputs[index].type, .id = ++table.last_column_id});
    view.output_names.push_back(outputs[index].name);
  }
  table.view = std::make_shared<const View>(std::move(view));
  CheckDefinition(statement_binder, table);
  return table;
}

}  // namespace hexad::sql
