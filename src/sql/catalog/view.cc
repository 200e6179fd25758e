#include "sql/catalog/view.h"

#include <algorithm>
#include <set>

#include "sql/catalog.pb.h"
#include "sql/expression/deparse.h"
#include "sql/limits.h"
#include "sql/parser/identifier.h"
#include "sql/parser/syntax.h"
#include "sql/parser/tokens.h"
#include "sql/row_codec.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

using Kind = ViewReference::Kind;

// Names the columns that were added or renamed after the view was created, so that its query refers to none of them.
class UnusedColumnNamer {
 public:
  explicit UnusedColumnNamer(const View& view) : view_(view) {}

  std::string ChooseName(const std::string& column_name) {
    if (taken_names_.empty()) CollectNames();
    if (has_hidden_names_) taken_names_.insert(column_name);
    std::string name = column_name;
    for (size_t number = 1; !taken_names_.insert(name).second; ++number) {
      const std::string suffix = fmt::format("_{}", number);
      name = std::string(TruncateText(column_name, kMaxNameBytes - suffix.size())) + suffix;
    }
    return name;
  }

 private:
  void CollectNames() {
    std::string text;
    for (const ViewReference& reference : view_.references) {
      text += reference.preceding_text + " ";
      for (const ViewColumn& column : reference.columns) taken_names_.insert(column.name);
    }
    text += view_.final_text;
    for (const Token& token : ScanTokens(text)) {
      has_hidden_names_ |= token.kind == PG_QUERY__TOKEN__NATURAL || token.kind == PG_QUERY__TOKEN__UIDENT;
      if (token.kind != PG_QUERY__TOKEN__IDENT && !token.is_keyword) continue;
      if (const auto names = SplitIdentifiers(std::string_view(text).substr(token.start, token.end - token.start), '.'))
        taken_names_.emplace(TruncateText(names->front(), kMaxNameBytes));
    }
  }

  const View& view_;
  std::set<std::string> taken_names_;
  // The query has a U&"..." name, or a natural join, which also compares the unnamed columns of a function.
  bool has_hidden_names_ = false;
};

// The alias and the column aliases under which the query knows `table`. Empty if they are its own names.
std::string FormatAlias(const ViewReference& reference, const Table& table, UnusedColumnNamer& namer) {
  std::vector<std::string> names;
  size_t alias_count = 0;
  auto used_count = std::ranges::count_if(reference.columns, &ViewColumn::is_used);
  for (const Column& column : table.columns) {
    const auto known = std::ranges::lower_bound(reference.columns, column.id, {}, &ViewColumn::id);
    const bool keeps_name =
        known != reference.columns.end() && known->id == column.id && (known->is_used || known->name == column.name);
    const std::string name = keeps_name ? known->name : namer.ChooseName(column.name);
    names.push_back(QuoteIdentifier(name));
    if (name != column.name) alias_count = names.size();
    if (keeps_name && known->is_used) --used_count;
  }
  if (used_count > 0)
    throw Error(sql_state::kUndefinedColumn, R"(relation "{}" lacks a column that a view uses)", table.name);
  if (alias_count == 0) return reference.alias == table.name ? "" : " " + QuoteIdentifier(reference.alias);
  return fmt::format(" {}({})", QuoteIdentifier(reference.alias), fmt::join(std::span(names).first(alias_count), ", "));
}

std::string FormatObject(TypeId kind, Oid oid, const ValueContext& context) {
  if (std::optional<std::string> name = context.resolver->FormatObjectName(kind, oid)) return *std::move(name);
  throw Error(sql_state::kUndefinedObject, "a view refers to the object with OID {}, which does not exist", oid);
}

}  // namespace

bool ViewReference::UsesColumn(uint32_t id) const {
  return std::ranges::any_of(columns, [id](const ViewColumn& column) { return column.id == id && column.is_used; });
}

bool View::HasRelation(Oid oid, absl::FunctionRef<bool(const ViewReference&)> predicate) const {
  return std::ranges::any_of(references, [&](const ViewReference& reference) {
    return reference.kind == Kind::kRelation && reference.oid == oid && predicate(reference);
  });
}

std::vector<Oid> View::ListNamedObjects() const {
  std::vector<Oid> oids;
  for (const ViewReference& reference : references) {
    const TypeId type{reference.oid};
    if (reference.kind == Kind::kRelation) continue;
    if (IsUserType(type)) oids.push_back(static_cast<Oid>(GetScalarType(type)));
    if (type == TypeId::kRegclass && std::get<int64_t>(reference.value) >= kFirstUserOid)
      oids.push_back(static_cast<Oid>(std::get<int64_t>(reference.value)));
  }
  return oids;
}

std::string FormatViewQuery(const View& view, RelationFinder find_relation, const ValueContext& context,
                            bool omits_visible_schemas) {
  std::string text;
  UnusedColumnNamer namer(view);
  for (const ViewReference& reference : view.references) {
    if (reference.kind == Kind::kSharedLiteral) continue;
    text += reference.preceding_text;
    // The original may have started with a quote, directly after a keyword.
    if (!text.ends_with(' ') && !text.ends_with('(') && !text.ends_with(':')) text += ' ';
    if (reference.kind == Kind::kTypeName) {
      text += FormatObject(TypeId::kRegtype, reference.oid, context);
    } else if (reference.kind == Kind::kConstant) {
      std::string value;
      AppendEncodedValue(TypeId{reference.oid}, Format::kText, reference.value, context, value);
      text += QuoteLiteral(value);
    } else if (const Table* table = find_relation(reference)) {
      text += omits_visible_schemas && !view.has_ctes
                  ? FormatObject(TypeId::kRegclass, table->oid, context)
                  : fmt::format("{}.{}", QuoteIdentifier(table->schema), QuoteIdentifier(table->name));
      text += FormatAlias(reference, *table, namer);
    } else {
      throw Error(sql_state::kUndefinedTable, R"(relation "{}", which a view reads, does not exist)", reference.name);
    }
  }
  return text + view.final_text;
}

void EncodeView(const View& view, stored::View& message) {
  for (const ViewReference& reference : view.references) {
    stored::ViewReference& item = *message.add_references();
    item.set_preceding_text(reference.preceding_text);
    item.set_kind(static_cast<uint32_t>(reference.kind));
    item.set_oid(reference.oid);
    if (reference.HasValue()) AppendRowColumn(TypeId{reference.oid}, reference.value, *item.mutable_value());
    item.set_schema_name(reference.schema);
    item.set_name(reference.name);
    item.set_alias(reference.alias);
    for (const ViewColumn& column : reference.columns) {
      stored::ViewColumn& stored_column = *item.add_columns();
      stored_column.set_id(column.id);
      stored_column.set_name(column.name);
      stored_column.set_is_used(column.is_used);
    }
    item.set_uses_primary_key(reference.uses_primary_key);
  }
  message.set_final_text(view.final_text);
  message.mutable_output_names()->Assign(view.output_names.begin(), view.output_names.end());
  message.set_has_ctes(view.has_ctes);
  message.set_has_postgres_syntax(view.has_postgres_syntax);
}

View DecodeView(const stored::View& message) {
  View view{.final_text = message.final_text(),
            .output_names = {message.output_names().begin(), message.output_names().end()},
            .has_ctes = message.has_ctes(),
            .has_postgres_syntax = message.has_postgres_syntax()};
  for (const stored::ViewReference& item : message.references()) {
    ViewReference& reference = view.references.emplace_back(ViewReference{.preceding_text = item.preceding_text(),
                                                                          .kind = static_cast<Kind>(item.kind()),
                                                                          .oid = item.oid(),
                                                                          .schema = item.schema_name(),
                                                                          .name = item.name(),
                                                                          .alias = item.alias(),
                                                                          .uses_primary_key = item.uses_primary_key()});
    if (std::string_view bytes = item.value(); reference.HasValue())
      ReadRowColumn(TypeId{item.oid()}, bytes, reference.value);
    for (const stored::ViewColumn& column : item.columns())
      reference.columns.push_back({column.id(), column.name(), column.is_used()});
  }
  return view;
}

}  // namespace hexad::sql
