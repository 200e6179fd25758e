// The settings that a client gives in its startup message.
#pragma once

#include <string_view>

#include "sql/session/settings.h"

namespace hexad::sql {

// `name` is that of a setting, or "options", whose `value` has settings as command-line arguments.
void ApplyStartupParameter(std::string_view name, std::string_view value, Settings& settings);

}  // namespace hexad::sql
