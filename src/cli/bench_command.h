#pragma once

#include <CLI/CLI.hpp>

namespace hexad::cli {

// Adds `hexad bench`. Its callback throws CLI::RuntimeError after an error or a violation.
void AddBenchCommand(CLI::App& app);

}  // namespace hexad::cli
