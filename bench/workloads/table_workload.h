// Workloads whose every answer is known in advance.
//
// A workload's rows belong to groups. Each transaction takes one group from its generation to the next, and all of a
// group's rows are a function of its index and generation. Keys are random, so a group's rows share no leaves.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tools/bench/workloads.h"

namespace hexad::bench {

// PostgreSQL's type identifiers.
enum FieldType : unsigned { kBigintField = 20, kTextField = 25, kUuidField = 2950 };

struct Field {
  FieldType type = kTextField;
  // In PostgreSQL's binary format.
  std::string bytes;
};
using Fields = std::vector<Field>;

Field MakeBigint(int64_t value);
inline Field MakeText(std::string text) { return {kTextField, std::move(text)}; }
// Appends a line in COPY's text format. Text must need no escapes.
void AppendCopyLine(const Fields& row, std::string& lines);

struct Group {
  // These are random, and the same for the same `purpose` and `number`.
  [[nodiscard]] uint64_t DrawNumber(int purpose, int64_t number) const;
  [[nodiscard]] Field DrawUuid(int purpose, int64_t number = 0) const;
  // Hexadecimal digits. With at least 32, it is unique.
  [[nodiscard]] Field DrawText(int purpose, int64_t number, size_t size) const;

  uint64_t index = 0;
  int64_t generation = 0;
};

struct Call {
  // An index into TableWorkload::GetDefinitions.
  size_t statement = 0;
  Fields parameters;
  // The fields of all rows.
  Fields expected_fields;
};
using Calls = std::vector<Call>;

struct TableDefinition {
  const char* name;
  // It leads the primary key.
  const char* first_column;
  // With its indexes.
  const char* creation_query;
};

// Thread-safe.
class TableWorkload {
 public:
  virtual ~TableWorkload() = default;

  [[nodiscard]] virtual std::span<const TableDefinition> GetTables() const = 0;
  [[nodiscard]] virtual std::vector<Fields> ListRows(size_t table_index, const Group& group) const = 0;

  [[nodiscard]] virtual std::span<const StatementDefinition> GetDefinitions() const = 0;
  // The transaction that ends the group's generation.
  [[nodiscard]] virtual Calls ListCalls(const Group& group) const = 0;
  // Zero for a workload of one read, which changes no generation.
  [[nodiscard]] virtual uint32_t GetRowChangeCount() const = 0;
};

// Null for an unknown name.
std::unique_ptr<TableWorkload> CreateTableWorkload(std::string_view name);
inline constexpr std::array<const char*, 4> kTableWorkloadNames = {"payments", "orders", "cards", "readings"};

}  // namespace hexad::bench
