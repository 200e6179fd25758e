#include "sql/catalog/type_names.h"

#include <charconv>

#include "sql/expression/coercion.h"
#include "sql/privileges/authorizer.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

// Each between spaces. The last two come from extensions.
constexpr std::string_view kUnsupportedTypeNames =
    " aclitem anyarray anyelement bit box cid cidr circle cstring datemultirange daterange inet int4multirange "
    "int4range"
    " int8multirange int8range jsonpath line lseg macaddr macaddr8 money nummultirange numrange path pg_lsn "
    "pg_node_tree"
    " pg_snapshot point polygon record refcursor regcollation regconfig regdictionary regoper regoperator regproc"
    " regprocedure regrole tid timetz trigger tsmultirange tsquery tsrange tstzmultirange tstzrange tsvector"
    " txid_snapshot unknown varbit void xid xid8 xml citext hstore ";

TypeId ResolveTypeId(QualifiedName name, SessionCatalog& catalog) {
  const bool may_be_builtin = name.schema.empty() || name.schema == "pg_catalog";
  if (const std::optional<TypeId> id = may_be_builtin ? FindTypeByName(name.name) : std::nullopt) return *id;
  if (const Oid oid = catalog.ResolveType(name); oid != 0) return TypeId{oid};
  if (name.name.starts_with('_')) {
    if (const Oid oid = catalog.ResolveType({name.schema, name.name.substr(1)}); oid != 0)
      return GetArrayType(TypeId{oid});
  }
  CheckSchemaExists(name.schema, catalog);
  const std::shared_ptr<const Catalog>& relation = catalog.ResolveRelation(name);
  if (relation->FindTable(relation->key) != nullptr || name.schema == "information_schema" ||
      (may_be_builtin && kUnsupportedTypeNames.find(fmt::format(" {} ", name.name)) != std::string_view::npos)) {
    RejectFeature(fmt::format("type {}", name.name));
  }
  throw Error(sql_state::kUndefinedObject, R"(type "{}" does not exist)", FormatName(name));
}

int64_t ReadModifierArgument(const ParsedStatement& statement, const ast::Node& node) {
  if (node.node_case == HEXAD_AST_KIND(A_CONST)) {
    const std::string text = statement.GetLiteral(*node.a_const).text;
    int32_t argument = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), argument);
    if (error == std::errc() && end == text.data() + text.size()) return argument;
  }
  throw Error(sql_state::kSyntaxError, "type modifiers must be integer constants");
}

// Null unless `root` is SELECT NULL::type, with nothing in the type's place that starts another clause or expression.
const ast::TypeName* FindCastType(const ast::Node& root) {
  const ast::Select& select = *root.select_stmt;
  if (select.n_target_list != 1 || select.n_from_clause > 0 || select.where_clause != nullptr) return nullptr;
  const ast::Target& target = *select.target_list[0]->res_target;
  const bool is_cast = target.val->node_case == HEXAD_AST_KIND(TYPE_CAST) && !IsPresent(target.name) &&
                       target.val->type_cast->arg->node_case == HEXAD_AST_KIND(A_CONST);
  return is_cast ? target.val->type_cast->type_name : nullptr;
}

}  // namespace

Type ResolveType(const ParsedStatement& statement, const ast::TypeName& name, ExecutionContext& context) {
  RejectFeatureIf(name.setof != 0, "SETOF");
  const TypeId id = ResolveTypeId(GetQualifiedName(HEXAD_AST_LIST(name, names)), context.catalog);
  if (IsUserType(id) && context.authorizer.IsRestricted()) {
    const std::string schema = context.object_resolver.GetEnumType(GetScalarType(id)).schema;
    context.authorizer.CheckNameLookup(schema);
  }
  std::vector<int64_t> arguments;
  for (const ast::Node* node : HEXAD_AST_LIST(name, typmods))
    arguments.push_back(ReadModifierArgument(statement, *node));
  // As in PostgreSQL, declared sizes and dimensions have no effect.
  return {name.n_array_bounds > 0 ? GetArrayType(id) : id, MakeType(GetScalarType(id), arguments).modifier};
}

Type ParseTypeName(std::string_view text, ExecutionContext& context) {
  const auto statements = Parser(0).ParseQuery(fmt::format("SELECT NULL::{}", text));
  const ast::TypeName* name = statements.size() == 1 ? FindCastType(statements[0]->GetRoot()) : nullptr;
  if (name == nullptr) throw Error(sql_state::kSyntaxError, R"(invalid type name "{}")", text);
  return ResolveType(*statements[0], *name, context);
}

void CheckSchemaExists(std::string_view schema, SessionCatalog& catalog) {
  if (schema.empty() || IsSystemSchema(schema) || catalog.FindSchema(schema) != nullptr) return;
  throw Error(sql_state::kInvalidSchemaName, R"(schema "{}" does not exist)", schema);
}

}  // namespace hexad::sql
