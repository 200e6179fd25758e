// The rows of one scan of a system view or a sequence. They are generated at once, and kept encoded in work memory.
#pragma once

#include <optional>

#include "sql/catalog/table.h"
#include "sql/executor/query_memory.h"

namespace hexad::sql {

// Its session's fiber owns it.
class GeneratedRows {
 public:
  // Omits the rows that the simple conditions of `filter` reject. The caller still applies `filter`. Throws 53200.
  GeneratedRows(const Table& table, const std::optional<Expression>& filter, ExecutionContext& context);

  // Returns false after the last row.
  bool ReadRow(Row& row);
  [[nodiscard]] size_t GetUnchargedBytes() const { return memory_.GetUnchargedBytes(); }

 private:
  const Table& table_;
  QueryMemory memory_;
  ByteStringList rows_{memory_};
  size_t next_row_index_ = 0;
};

}  // namespace hexad::sql
