#include "sql/catalog/catalog_entry.h"

#include <algorithm>

#include "protocol/format_version.h"
#include "sql/catalog.pb.h"
#include "sql/catalog/sequence_state.h"
#include "sql/catalog/view.h"

namespace hexad::sql {
namespace {

std::string SerializeEntry(stored::Entry& entry) {
  entry.set_format_version(kFormatVersion);
  return entry.SerializeAsString();
}

template <typename Object>
stored::Object& EncodeObject(const Object& object, std::string_view schema, stored::Entry& entry) {
  stored::Object& message = *entry.mutable_object();
  message.set_oid(object.oid);
  message.set_schema_name(std::string(schema));
  message.set_name(object.name);
  message.set_owner(object.owner);
  message.set_comment(object.comment);
  if constexpr (requires { object.access; }) EncodeAccessList(object.access, *message.mutable_access());
  return message;
}

Sequence DecodeSequence(const stored::Object& object) {
  const stored::Sequence& message = object.sequence();
  return {object.oid(),           object.schema_name(),
          object.name(),          object.owner(),
          object.comment(),       message.tree(),
          TypeId{message.type()}, message.start(),
          message.increment(),    message.min_value(),
          message.max_value(),    message.cache_size(),
          message.cycles(),       DecodeAccessList(object.access())};
}

// Until a GRANT or REVOKE, everyone may use the initial schema, as in PostgreSQL.
AccessList GetSchemaAccess(Oid oid, AccessList access) {
  if (oid == kUserSchemaOid && !access.is_explicit)
    access.ChangePrivileges("", kPublicRole, privilege::kUsage, /*is_granted=*/true);
  return access;
}

EnumType DecodeEnumType(const stored::Object& object) {
  EnumType type{object.oid(), object.schema_name(), object.name(), object.owner(), object.comment()};
  for (const stored::EnumLabel& label : object.enum_type().labels())
    type.labels.push_back({label.name(), label.sort_key()});
  return type;
}

void AddObject(const stored::Object& object, Catalog& catalog) {
  if (object.has_sequence()) {
    catalog.sequences.emplace(object.oid(), DecodeSequence(object));
  } else if (object.has_enum_type()) {
    catalog.enum_types.emplace(object.oid(), DecodeEnumType(object));
  } else if (object.schema().is_dropped()) {
    catalog.schemas.erase(object.name());
  } else {
    catalog.schemas[object.name()] = {object.oid(), object.name(), object.owner(), object.comment(),
                                      GetSchemaAccess(object.oid(), DecodeAccessList(object.access()))};
  }
}

std::string FormatKey(std::string_view key) {
  std::string text(key);
  std::ranges::replace(text, '\0', '.');
  return text;
}

}  // namespace

const Table* Catalog::FindTable(std::string_view table_key) const {
  const auto table = tables.find(table_key);
  return table == tables.end() ? nullptr : &table->second;
}

const Table* Catalog::FindTableByOid(Oid oid) const {
  const auto entry = relation_keys.find(oid);
  return entry == relation_keys.end() ? nullptr : FindTable(entry->second);
}

const Table* Catalog::FindTableOfIndex(std::string_view index_key) const {
  const auto entry = index_tables.find(index_key);
  return entry == index_tables.end() ? nullptr : entry->second;
}

Oid Catalog::FindNamedOid(std::string_view name_key) const {
  const auto entry = named_oids.find(name_key);
  return entry == named_oids.end() ? 0 : entry->second;
}

bool Catalog::HasRelation(std::string_view relation_key) const {
  return tables.contains(relation_key) || index_tables.contains(relation_key) || named_oids.contains(relation_key);
}

void Catalog::AddEntry(std::string_view entry_key, std::string_view entry) {
  stored::Entry message;
  if (!message.ParseFromArray(entry.data(), static_cast<int>(entry.size()))) {
    throw Error(sql_state::kDataCorrupted, R"(catalog entry of relation "{}" is malformed)", FormatKey(entry_key));
  }
  if (!IsReadableFormatVersion(message.format_version())) {
    throw Error(sql_state::kFeatureNotSupported,
                R"(relation "{}" has format version {}, but this server reads at most {})", FormatKey(entry_key),
                message.format_version(), kFormatVersion);
  }
  if (message.has_table()) {
    const Table& table = tables.emplace(entry_key, DecodeTable(entry_key, message.table())).first->second;
    relation_keys.emplace(table.oid, entry_key);
    for (const ForeignKey& foreign_key : table.foreign_keys) {
      foreign_key_tables.emplace(foreign_key.oid, table.oid);
      index_references.emplace(foreign_key.referenced_index, foreign_key.oid);
    }
    for (const Index* index : table.ListIndexes()) {
      const std::string& index_key = relation_keys[index->oid] = MakeRelationKey({table.schema, index->name});
      index_tables[index_key] = &table;
    }
  } else if (message.has_view()) {
    Table& view = tables.emplace(entry_key, DecodeTable(entry_key, message.view().table())).first->second;
    view.view = std::make_shared<const View>(DecodeView(message.view()));
    relation_keys.emplace(view.oid, entry_key);
  } else if (message.has_object()) {
    AddObject(message.object(), *this);
  } else if (message.has_role_list()) {
    for (const stored::Role& role : message.role_list().roles())
      roles[role.name()] = {role.members().begin(), role.members().end()};
  } else if (message.named_oid() != 0) {
    named_oids.emplace(entry_key, message.named_oid());
    if (!entry_key.starts_with('\0'))
      sequence_views.emplace(entry_key, MakeSequenceView(entry_key, message.named_oid()));
  } else {
    index_tables.emplace(entry_key, nullptr);
  }
}

void Catalog::AddInitialSchema() {
  schemas.emplace(kUserSchema, Schema{.oid = kUserSchemaOid,
                                      .name = std::string(kUserSchema),
                                      .comment = "standard public schema",
                                      .access = GetSchemaAccess(kUserSchemaOid, {})});
}

std::string EncodeEntry(const Table& table) {
  stored::Entry entry;
  if (table.IsView()) EncodeView(*table.view, *entry.mutable_view());
  EncodeTable(table, table.IsView() ? *entry.mutable_view()->mutable_table() : *entry.mutable_table());
  return SerializeEntry(entry);
}

std::string EncodeEntry(const Sequence& sequence) {
  stored::Entry entry;
  stored::Sequence& message = *EncodeObject(sequence, sequence.schema, entry).mutable_sequence();
  message.set_tree(sequence.tree);
  message.set_type(static_cast<uint32_t>(sequence.type));
  message.set_start(sequence.start);
  message.set_increment(sequence.increment);
  message.set_min_value(sequence.min_value);
  message.set_max_value(sequence.max_value);
  message.set_cache_size(sequence.cache_size);
  message.set_cycles(sequence.cycles);
  return SerializeEntry(entry);
}

std::string EncodeEntry(const EnumType& type) {
  stored::Entry entry;
  stored::EnumType& message = *EncodeObject(type, type.schema, entry).mutable_enum_type();
  for (const EnumLabel& label : type.labels) {
    stored::EnumLabel& stored_label = *message.add_labels();
    stored_label.set_name(label.name);
    stored_label.set_sort_key(label.sort_key);
  }
  return SerializeEntry(entry);
}

std::string EncodeEntry(const Schema& schema) {
  stored::Entry entry;
  EncodeObject(schema, "", entry).mutable_schema();
  return SerializeEntry(entry);
}

std::string EncodeEntry(const RoleMembers& roles) {
  stored::Entry entry;
  stored::RoleList& message = *entry.mutable_role_list();
  for (const auto& [name, members] : roles) {
    stored::Role& role = *message.add_roles();
    role.set_name(name);
    role.mutable_members()->Assign(members.begin(), members.end());
  }
  return SerializeEntry(entry);
}

std::string EncodeDroppedSchemaEntry() {
  stored::Entry entry;
  EncodeObject(Schema{.name = std::string(kUserSchema)}, "", entry).mutable_schema()->set_is_dropped(true);
  return SerializeEntry(entry);
}

std::string EncodeNameEntry(Oid oid) {
  stored::Entry entry;
  if (oid != 0) entry.set_named_oid(oid);
  return SerializeEntry(entry);
}

}  // namespace hexad::sql
