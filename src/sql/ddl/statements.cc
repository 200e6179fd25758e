#include "sql/ddl/statements.h"

#include <algorithm>
#include <array>

#include "sql/ddl/roles.h"
#include "sql/privileges/audit_log.h"

namespace hexad::sql {
namespace {

struct ObjectKind {
  PgQuery__ObjectType type;
  std::string_view alter_tag;
  // Empty for a part of a table.
  std::string_view drop_tag;
};

constexpr auto kObjectKinds = std::to_array<ObjectKind>({
    {PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, "ALTER TABLE", "DROP TABLE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_VIEW, "ALTER VIEW", "DROP VIEW"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN, "ALTER TABLE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT, "ALTER TABLE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_INDEX, "ALTER INDEX", "DROP INDEX"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE, "ALTER SEQUENCE", "DROP SEQUENCE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_TYPE, "ALTER TYPE", "DROP TYPE"},
    {PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA, "ALTER SCHEMA", "DROP SCHEMA"},
});

const ObjectKind& GetObjectKind(std::string_view command, PgQuery__ObjectType type) {
  const auto* kind = std::ranges::find(kObjectKinds, type, &ObjectKind::type);
  if (kind != kObjectKinds.end()) return *kind;
  RejectFeature(fmt::format("{} {}", command, FormatEnumerator(pg_query__object_type__descriptor, type, "OBJECT_")));
}

}  // namespace

std::unique_ptr<Plan> PlanSchemaStatement(const SessionState& session, const ParsedStatement& statement) {
  // `execute` gets a Binder that accepts no parameters.
  const auto make_plan = [&](std::string_view tag, auto execute, const auto* syntax) {
    return std::make_unique<CommandPlan>(StatementClass::kSchema, tag,
                                         [&context = session.context, &statement, execute, syntax] {
                                           BeginLatestSnapshot(context);
                                           Binder binder(statement, context, nullptr);
                                           execute(binder, *syntax);
                                           WriteAuditRecord(context, "change", statement.GetRedactedText());
                                         });
  };
  const ast::Node& root = statement.GetRoot();
  switch (root.node_case) {
    case HEXAD_AST_KIND(CREATE_STMT):
      return make_plan("CREATE TABLE", ExecuteCreateTable, root.create_stmt);
    case HEXAD_AST_KIND(VIEW_STMT):
      CheckCreateViewSyntax(*root.view_stmt);
      return make_plan("CREATE VIEW", ExecuteCreateView, root.view_stmt);
    case HEXAD_AST_KIND(ALTER_TABLE_STMT): {
      const std::string_view tag = GetObjectKind("ALTER", root.alter_table_stmt->objtype).alter_tag;
      CheckAlterTableSyntax(*root.alter_table_stmt);
      return make_plan(tag, ExecuteAlterTable, root.alter_table_stmt);
    }
    case HEXAD_AST_KIND(INDEX_STMT): {
      CheckCreateIndexSyntax(*root.index_stmt);
      const auto execute = [&block = session.block](Binder& binder, const ast::CreateIndex& index) {
        ExecuteCreateIndex(binder, index, block);
      };
      return make_plan("CREATE INDEX", execute, root.index_stmt);
    }
    case HEXAD_AST_KIND(CREATE_SEQ_STMT):
      CheckPersistence(*root.create_seq_stmt->sequence);
      return make_plan("CREATE SEQUENCE", ExecuteCreateSequence, root.create_seq_stmt);
    case HEXAD_AST_KIND(ALTER_SEQ_STMT):
      return make_plan("ALTER SEQUENCE", ExecuteAlterSequence, root.alter_seq_stmt);
    case HEXAD_AST_KIND(CREATE_ENUM_STMT):
      return make_plan("CREATE TYPE", ExecuteCreateEnum, root.create_enum_stmt);
    case HEXAD_AST_KIND(ALTER_ENUM_STMT):
      return make_plan("ALTER TYPE", ExecuteAlterEnum, root.alter_enum_stmt);
    case HEXAD_AST_KIND(CREATE_SCHEMA_STMT):
      RejectFeatureIf(root.create_schema_stmt->n_schema_elts > 0, "CREATE SCHEMA with its objects");
      return make_plan("CREATE SCHEMA", ExecuteCreateSchema, root.create_schema_stmt);
    case HEXAD_AST_KIND(TRUNCATE_STMT):
      return make_plan("TRUNCATE TABLE", ExecuteTruncate, root.truncate_stmt);
    case HEXAD_AST_KIND(DROP_STMT): {
      const auto execute = [&block = session.block](Binder& binder, const ast::Drop& drop) {
        if (drop.concurrent != 0) block.CheckOutsideBlock("DROP INDEX CONCURRENTLY");
        ExecuteDrop(binder, drop);
      };
      return make_plan(GetObjectKind("DROP", root.drop_stmt->remove_type).drop_tag, execute, root.drop_stmt);
    }
    case HEXAD_AST_KIND(RENAME_STMT): {
      const PgQuery__RenameStmt& rename = *root.rename_stmt;
      const bool is_column = rename.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
      return make_plan(GetObjectKind("ALTER", is_column ? rename.relation_type : rename.rename_type).alter_tag,
                       ExecuteRename, &rename);
    }
    case HEXAD_AST_KIND(ALTER_OBJECT_SCHEMA_STMT):
      return make_plan(GetObjectKind("ALTER", root.alter_object_schema_stmt->object_type).alter_tag, ExecuteSetSchema,
                       root.alter_object_schema_stmt);
    case HEXAD_AST_KIND(ALTER_OWNER_STMT):
      return make_plan(GetObjectKind("ALTER", root.alter_owner_stmt->object_type).alter_tag, ExecuteChangeOwner,
                       root.alter_owner_stmt);
    case HEXAD_AST_KIND(COMMENT_STMT):
      GetObjectKind("COMMENT ON", root.comment_stmt->objtype);
      return make_plan("COMMENT", ExecuteComment, root.comment_stmt);
    case HEXAD_AST_KIND(GRANT_STMT):
      CheckGrantSyntax(*root.grant_stmt);
      return make_plan(root.grant_stmt->is_grant != 0 ? "GRANT" : "REVOKE", ExecuteGrant, root.grant_stmt);
    case HEXAD_AST_KIND(GRANT_ROLE_STMT):
      CheckGrantRoleSyntax(*root.grant_role_stmt);
      return make_plan(root.grant_role_stmt->is_grant != 0 ? "GRANT ROLE" : "REVOKE ROLE", ExecuteGrantRole,
                       root.grant_role_stmt);
    case HEXAD_AST_KIND(CREATE_ROLE_STMT):
      CheckCreateRoleSyntax(*root.create_role_stmt);
      return make_plan("CREATE ROLE", ExecuteCreateRole, root.create_role_stmt);
    case HEXAD_AST_KIND(DROP_ROLE_STMT):
      return make_plan("DROP ROLE", ExecuteDropRole, root.drop_role_stmt);
    case HEXAD_AST_KIND(CONSTRAINTS_SET_STMT):
      return PlanSetConstraints(session, *root.constraints_set_stmt);
    case HEXAD_AST_KIND(LOCK_STMT):
      return PlanLockTable(session, *root.lock_stmt);
    default:
      return nullptr;
  }
}

}  // namespace hexad::sql
