// The lines of the server's log that say who logged in, changed the schema or privileges, or was refused.
#pragma once

#include <string_view>

#include "sql/session/execution_context.h"

namespace hexad::sql {

// `detail` has no row values.
void WriteAuditRecord(const ExecutionContext& context, std::string_view event, std::string_view detail);

}  // namespace hexad::sql
