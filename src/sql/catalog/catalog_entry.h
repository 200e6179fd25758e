// The schema objects, and their entries in the catalog tree.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "sql/catalog/names.h"
#include "sql/catalog/table.h"
#include "sql/types/enum_type.h"

namespace hexad::sql {

struct Sequence {
  Oid oid = 0;
  std::string schema;
  std::string name;
  std::string owner;
  std::string comment;
  // Holds the counter. ALTER SEQUENCE replaces it, so that the change can be rolled back.
  engine::TreeId tree = 0;
  TypeId type = TypeId::kInt8;
  int64_t start = 1;
  int64_t increment = 1;
  int64_t min_value = 1;
  int64_t max_value = INT64_MAX;
  // Has no effect: all sessions draw from one counter in memory.
  int64_t cache_size = 1;
  bool cycles = false;
  AccessList access;
};

struct Schema {
  Oid oid = 0;
  std::string name;
  // Empty for the initial schema.
  std::string owner;
  std::string comment;
  AccessList access;
};

// For each role of CREATE ROLE, the roles and users to which it has been granted.
using RoleMembers = std::map<std::string, std::set<std::string>, std::less<>>;

// One version of the schema, or the part of it that one key holds. Immutable once it is shared.
struct Catalog {
  template <typename Object>
  using NameMap = std::map<std::string, Object, std::less<>>;

  // These three are by key. The tables include the views.
  NameMap<Table> tables;
  // The table of each index. Null if that table is not in this part.
  NameMap<const Table*> index_tables;
  // The names of sequences and types.
  NameMap<Oid> named_oids;
  // By key: what a SELECT from a sequence reads.
  NameMap<Table> sequence_views;
  // The keys of tables and indexes.
  std::map<Oid, std::string> relation_keys;
  // The table of each foreign key, and the pairs of an index and a foreign key that refers to it.
  std::map<Oid, Oid> foreign_key_tables;
  std::set<std::pair<Oid, Oid>> index_references;
  std::map<Oid, Sequence> sequences;
  std::map<Oid, EnumType> enum_types;
  // By name, without the system schemas.
  NameMap<Schema> schemas;
  RoleMembers roles;
  // For a part: its key, and the stored entry, if any.
  std::string key;
  std::string stored_entry;
  // Set if it was read before it was durable.
  Lsn change_lsn;

  [[nodiscard]] const Table* FindTable(std::string_view table_key) const;
  [[nodiscard]] const Table* FindTableByOid(Oid oid) const;
  [[nodiscard]] const Table* FindTableOfIndex(std::string_view index_key) const;
  // Zero if `name_key` is not the name of a sequence or a type.
  [[nodiscard]] Oid FindNamedOid(std::string_view name_key) const;
  // Also true for a type's key.
  [[nodiscard]] bool HasRelation(std::string_view relation_key) const;
  // For two parts. True if they have the same key, and only other entries have changed between them.
  [[nodiscard]] bool IsEquivalentTo(const Catalog& other) const {
    return this == &other || (stored_entry == other.stored_entry && key == other.key);
  }

  // Throws if `entry` is malformed or has a newer format version.
  void AddEntry(std::string_view entry_key, std::string_view entry);
  // Adds schema public. Its entry, if one is added later, replaces or removes it.
  void AddInitialSchema();
};

std::string EncodeEntry(const Table& table);
std::string EncodeEntry(const Sequence& sequence);
std::string EncodeEntry(const EnumType& type);
std::string EncodeEntry(const Schema& schema);
std::string EncodeEntry(const RoleMembers& roles);
std::string EncodeDroppedSchemaEntry();
// With an OID of zero, the entry of an index.
std::string EncodeNameEntry(Oid oid);

}  // namespace hexad::sql
