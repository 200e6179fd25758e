// The tables of pg_catalog that describe the database, its schemas, users, settings and sessions.
#include <array>
#include <boost/crc.hpp>
#include <map>
#include <set>

#include "sql/privileges/authorizer.h"
#include "sql/session/session_registry.h"
#include "sql/system_catalog/system_table.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

// It owns the tables of format versions 1 and 2, which record no owner.
constexpr std::string_view kInitialUser = "admin";
constexpr std::string_view kDatabaseOwnerRole = "pg_database_owner";

void ListSchemas(RowList& rows) {
  rows.AddRow({{"oid", kPgCatalogOid}, {"nspname", "pg_catalog"}});
  rows.AddRow({{"oid", kInformationSchemaOid}, {"nspname", "information_schema"}});
  for (const auto& [name, schema] : rows.catalog->schemas) {
    rows.AddRow({{"oid", schema.oid},
                 {"nspname", name},
                 {"nspowner", GetRoleOid(rows.context, schema.owner.empty() ? kDatabaseOwnerRole : schema.owner)}});
    rows.SetFields({{"nspacl", FormatAccessList(rows.context, schema.access,
                                                schema.owner.empty() ? kDatabaseOwnerRole : schema.owner,
                                                privilege::kAllOfSchema)}});
  }
}

void ListDatabases(RowList& rows) {
  rows.AddRow({{"oid", kDatabaseOid}, {"datname", rows.context.session_options.database}});
}

void ListTablespaces(RowList& rows) { rows.AddRow({{"oid", kDefaultTablespaceOid}, {"spcname", "pg_default"}}); }

bool CanLogIn(const Catalog& catalog, std::string_view role) {
  return role != kDatabaseOwnerRole && !catalog.roles.contains(role);
}

void ListRoleMembers(RowList& rows) {
  for (const auto& [role, members] : rows.catalog->roles) {
    for (const std::string& member : members)
      rows.AddRow({{"roleid", GetRoleOid(role)}, {"member", GetRoleOid(rows.context, member)}});
  }
}

void ListRoles(RowList& rows) {
  for (const std::string& name : ListRoleNames(*rows.catalog, rows.context)) {
    rows.AddRow({{"oid", GetRoleOid(name)}, {"rolname", name}, {"rolcanlogin", CanLogIn(*rows.catalog, name)}});
  }
}

void ListUsers(RowList& rows) {
  for (const std::string& name : ListRoleNames(*rows.catalog, rows.context)) {
    if (CanLogIn(*rows.catalog, name)) rows.AddRow({{"usesysid", GetRoleOid(name)}, {"usename", name}});
  }
}

void ListSettings(RowList& rows) {
  const Settings& settings = rows.context.settings;
  const SettingValues& values = settings.GetValues();
  const std::map<std::string_view, Duration> durations = {
      {"statement_timeout", values.statement_timeout},
      {"lock_timeout", values.lock_timeout},
      {"idle_in_transaction_session_timeout", values.idle_in_transaction_timeout}};
  for (SettingId setting = 0; setting < SettingValues::kCount; ++setting) {
    rows.AddRow({{"name", GetSettingName(setting)}, {"setting", settings.GetText(setting)}});
    if (const auto duration = durations.find(GetSettingName(setting)); duration != durations.end()) {
      rows.SetFields({{"setting", std::to_string(duration->second / 1ms)}, {"unit", "ms"}});
    }
  }
}

std::string_view FormatState(const SessionActivity& session) {
  if (session.is_active) return "active";
  if (session.status == TransactionStatus::kIdle) return "idle";
  return session.status == TransactionStatus::kFailed ? "idle in transaction (aborted)" : "idle in transaction";
}

void ListSessions(RowList& rows) {
  ExecutionContext& context = rows.context;
  std::map<engine::SessionId, int64_t> blockers;
  for (const engine::LockWait& wait : context.engine.ListLockWaits()) blockers.emplace(wait.waiter, wait.holder);
  for (const SessionActivity& session : context.sessions.ListSessions(context.authorizer.FindSessionRestriction())) {
    const bool is_in_transaction = session.is_active || session.status != TransactionStatus::kIdle;
    rows.AddRow(
        {{"datname", session.database},
         {"pid", session.id},
         {"usename", session.user},
         {"application_name", session.application_name},
         {"client_addr", session.client_address},
         {"backend_start", ConvertToTimestamp(session.start_time)},
         {"xact_start", MakeOptionalValue(is_in_transaction, ConvertToTimestamp(session.transaction_start_time))},
         {"state", FormatState(session)},
         {"query", session.query}});
    if (const auto blocker = blockers.find(session.id); blocker != blockers.end()) {
      rows.SetFields({{"wait_event_type", "Lock"}, {"blocking_pid", blocker->second}});
    }
  }
}

constexpr auto kTables = std::to_array<SystemTableDefinition>({
    {kPgNamespaceOid, "pg_namespace", "oid oid, nspname name, nspowner oid=10, nspacl _text", ListSchemas},
    {1262, "pg_database",
     "oid oid, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c, datistemplate bool, datallowconn "
     "bool=t, datconnlimit int4=-1, datfrozenxid oid, datminmxid oid, dattablespace oid=1663, datcollate text=C, "
     "datctype text=C, daticulocale text, datcollversion text, datacl _text",
     ListDatabases},
    {1213, "pg_tablespace", "oid oid, spcname name, spcowner oid=10, spcacl _text, spcoptions _text", ListTablespaces},
    {1261, "pg_auth_members", "roleid oid, member oid, grantor oid=10, admin_option bool", ListRoleMembers},
    {12000, "pg_roles",
     "rolname name, rolsuper bool=f, rolinherit bool=t, rolcreaterole bool=f, rolcreatedb bool=f, rolcanlogin bool, "
     "rolreplication bool=f, rolconnlimit int4=-1, rolpassword text=********, rolvaliduntil timestamptz, rolbypassrls "
     "bool=f, rolconfig _text, oid oid",
     ListRoles},
    {12014, "pg_user",
     "usename name, usesysid oid, usecreatedb bool=f, usesuper bool=f, userepl bool=f, usebypassrls bool=f, passwd "
     "text=********, valuntil timestamptz, useconfig _text",
     ListUsers},
    {12104, "pg_settings", "name text, setting text, unit text", ListSettings,
     "category short_desc extra_desc context vartype source min_val max_val enumvals boot_val reset_val sourcefile "
     "sourceline pending_restart"},
    {12222, "pg_stat_activity",
     "datname name, pid int4, usename name, application_name text, client_addr text, backend_start timestamptz, "
     "xact_start timestamptz, wait_event_type text, blocking_pid int4, state text, query text",
     ListSessions,
     "datid leader_pid usesysid client_hostname client_port query_start state_change wait_event backend_xid "
     "backend_xmin query_id backend_type"},
});

}  // namespace

std::span<const SystemTableDefinition> ListServerTables() { return kTables; }

Oid GetSchemaOid(const Catalog& catalog, std::string_view schema) {
  if (IsSystemSchema(schema)) return schema == "pg_catalog" ? kPgCatalogOid : kInformationSchemaOid;
  const auto entry = catalog.schemas.find(schema);
  return entry == catalog.schemas.end() ? 0 : entry->second.oid;
}

std::string GetRoleName(const ExecutionContext& context, std::string_view principal) {
  if (principal.empty()) return std::string(kInitialUser);
  return fmt::format("{}{}", context.authorizer.IsSuperseded(principal) ? "(removed) " : "",
                     GetPrincipalName(principal));
}

// Users are not in the catalog, so the OID is derived from the name.
Oid GetRoleOid(std::string_view name) {
  if (name.empty() || name == kInitialUser) return kInitialUserOid;
  if (name == kDatabaseOwnerRole) return kDatabaseOwnerRoleOid;
  boost::crc_32_type hash;
  hash.process_bytes(name.data(), name.size());
  return kFirstUserOid + hash.checksum() % (INT32_MAX - kFirstUserOid);
}

std::vector<std::string> ListRoleNames(const Catalog& catalog, const ExecutionContext& context) {
  std::set<std::string_view> principals = {kDatabaseOwnerRole};
  const auto add_roles = [&principals](const auto& objects) {
    for (const auto& [key, object] : objects) {
      principals.insert(object.owner);
      if constexpr (requires { object.access; }) {
        for (const AccessList::Grant& grant : object.access.grants) principals.insert(grant.grantee);
      }
    }
  };
  add_roles(catalog.tables);
  add_roles(catalog.sequences);
  add_roles(catalog.enum_types);
  add_roles(catalog.schemas);
  for (const auto& [role, members] : catalog.roles) {
    principals.insert(role);
    principals.insert(members.begin(), members.end());
  }
  std::set<std::string> names = {std::string(kInitialUser), context.session_options.user};
  for (const std::string_view principal : principals) names.insert(GetRoleName(context, principal));
  return {names.begin(), names.end()};
}

Value FormatAccessList(const ExecutionContext& context, AccessList access, std::string_view owner,
                       Privileges all_privileges) {
  if (!access.is_explicit) return {};
  std::erase_if(access.grants, [&context](const AccessList::Grant& grant) {
    return grant.grantee != kPublicRole && context.authorizer.IsSuperseded(grant.grantee);
  });
  for (AccessList::Grant& grant : access.grants) grant.grantee = std::string(GetPrincipalName(grant.grantee));
  const std::vector<std::string> items = access.FormatItems(GetRoleName(context, owner), all_privileges);
  return EncodeArray(TypeId::kTextArray, std::vector<Value>(items.begin(), items.end()));
}

}  // namespace hexad::sql
