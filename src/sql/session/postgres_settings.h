#pragma once

#include <string_view>

namespace hexad::sql {

// Whether PostgreSQL 15 has a setting `name`, in any case. It takes any name with a dot as a custom setting.
bool IsPostgresSetting(std::string_view name);

}  // namespace hexad::sql
