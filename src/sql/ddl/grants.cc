// GRANT and REVOKE on tables, sequences and schemas.
#include "sql/catalog/type_names.h"
#include "sql/ddl/roles.h"
#include "sql/ddl/schemas.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"

namespace hexad::sql {
namespace {

// Its session's fiber owns it.
class PrivilegeChanger {
 public:
  PrivilegeChanger(ExecutionContext& context, const PgQuery__GrantStmt& statement)
      : context_(context), statement_(statement) {}

  // As in PostgreSQL, ON TABLE also names sequences.
  void ChangeRelation(QualifiedName name) {
    if (statement_.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE ||
        FindRelationKind(context_, name) == RelationKind::kSequence) {
      std::optional<Sequence> sequence = LockSequence(context_, name);
      if (!sequence) return ReportMissingRelation(context_, name, /*may_be_missing=*/false);
      ChangeObject("sequence", *sequence, privilege::kAllOfSequence);
      return StoreSequence(context_, *sequence);
    }
    std::optional<Table> table = LockTableOrView(context_, name, engine::TreeLockMode::kShared);
    if (!table) return ReportMissingRelation(context_, name, /*may_be_missing=*/false);
    ChangeObject("table", *table, privilege::kAllOfTable);
    context_.catalog.StoreTable(*table);
  }

  void ChangeRelationsOfSchema(std::string_view schema) {
    CheckSchemaExists(schema, context_.catalog);
    const SchemaContents contents = ListSchemaContents(context_, schema);
    for (const std::string& name :
         statement_.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE ? contents.tables : contents.sequences) {
      ChangeRelation({schema, name});
    }
  }

  void ChangeSchema(std::string_view name) {
    Schema schema = LockExistingSchema(context_, name, engine::TreeLockMode::kWriteExclusive);
    ChangeObject("schema", schema, privilege::kAllOfSchema);
    StoreSchema(context_, schema);
  }

  // Follows the changes, since a REVOKE also accepts a removed user that had privileges.
  void CheckGranteesExist() {
    for (const ast::Node* node : HEXAD_AST_LIST(statement_, grantees)) {
      const std::string grantee = ResolveGrantee(*node->role_spec);
      if (grantee != kPublicRole && !revoked_grantees_.contains(grantee)) CheckRoleExists(context_, grantee);
    }
  }

 private:
  [[nodiscard]] std::string ResolveGrantee(const PgQuery__RoleSpec& role) const {
    return role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC ? std::string(kPublicRole)
                                                                      : ResolveRole(context_, role);
  }

  template <typename Object>
  void ChangeObject(std::string_view kind, Object& object, Privileges all_privileges) {
    Privileges privileges = statement_.n_privileges == 0 ? all_privileges : 0;
    for (const ast::Node* node : HEXAD_AST_LIST(statement_, privileges)) {
      const std::string_view name = node->access_priv->priv_name;
      const Privileges flag = FindPrivilege(name);
      if ((flag & all_privileges) == 0) {
        throw Error(flag == 0 ? sql_state::kSyntaxError : sql_state::kInvalidGrantOperation,
                    R"(invalid privilege type "{}" for a {})", name, kind);
      }
      privileges |= flag;
    }
    for (const ast::Node* node : HEXAD_AST_LIST(statement_, grantees)) {
      const std::string grantee = ResolveGrantee(*node->role_spec);
      const std::string principal = grantee == kPublicRole ? grantee : context_.authorizer.ResolvePrincipal(grantee);
      // A REVOKE also applies to the removed users of that name.
      for (const AccessList::Grant& grant :
           statement_.is_grant == 0 ? object.access.grants : std::vector<AccessList::Grant>()) {
        if (GetPrincipalName(grant.grantee) != grantee) continue;
        revoked_grantees_.insert(grantee);
        object.access.ChangePrivileges(object.owner, grant.grantee, privileges, /*is_granted=*/false);
      }
      object.access.ChangePrivileges(object.owner, principal, privileges, statement_.is_grant != 0);
    }
  }

  ExecutionContext& context_;
  const PgQuery__GrantStmt& statement_;
  std::set<std::string> revoked_grantees_;
};

}  // namespace

void CheckGrantSyntax(const PgQuery__GrantStmt& statement) {
  const PgQuery__ObjectType type = statement.objtype;
  if (type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE && type != PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE &&
      type != PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) {
    RejectFeature(
        fmt::format("a privilege ON {}", FormatEnumerator(pg_query__object_type__descriptor, type, "OBJECT_")));
  }
  RejectFeatureIf(statement.grant_option != 0 || statement.grantor != nullptr, "GRANT OPTION or GRANTED BY");
  for (const ast::Node* node : HEXAD_AST_LIST(statement, privileges))
    RejectFeatureIf(node->access_priv->n_cols > 0, "a privilege on columns");
}

void ExecuteGrant(Binder& binder, const PgQuery__GrantStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  LockRolesForReference(context);
  PrivilegeChanger changer(context, statement);
  for (const ast::Node* node : HEXAD_AST_LIST(statement, objects)) {
    if (node->node_case == HEXAD_AST_KIND(RANGE_VAR)) {
      const QualifiedName name = GetQualifiedName(*node->range_var);
      RejectFeatureIf(context.catalog.ResolveSystemView(name) != nullptr, "a privilege on a system view");
      changer.ChangeRelation(name);
    } else if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) {
      changer.ChangeSchema(node->string->sval);
    } else {
      changer.ChangeRelationsOfSchema(node->string->sval);
    }
  }
  changer.CheckGranteesExist();
}

}  // namespace hexad::sql
