#pragma once

#include <string>
#include <vector>

namespace hexad::sql {

// Returns each statement of `query`, which parses, with "?" for each literal and without comments.
std::vector<std::string> RedactStatements(const std::string& query);

}  // namespace hexad::sql
