#include "sql/privileges/audit_log.h"

#include <spdlog/spdlog.h>

#include "sql/privileges/authorizer.h"

namespace hexad::sql {

void WriteAuditRecord(const ExecutionContext& context, std::string_view event, std::string_view detail) {
  const SessionOptions& options = context.session_options;
  spdlog::info("audit event={} session={} user={:?} role={:?} address={:?} detail={:?}", event, context.session_id,
               options.user, context.authorizer.GetCurrentRole(), options.client_address, detail);
}

}  // namespace hexad::sql
