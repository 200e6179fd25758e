// The options of a COPY statement.
#pragma once

#include "sql/copy_format.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {

struct CopyOptions {
  CopyFormat format;
  bool has_header = false;
  // HEADER MATCH: the header must name the columns, in their order.
  bool checks_header = false;
};

// Throws 42601, 22023 or 0A000. The grammar gives old-style options the same form as new-style ones.
CopyOptions ParseCopyOptions(ast::List nodes);

}  // namespace hexad::sql
