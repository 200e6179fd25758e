// Deliberate bugs that the simulator must detect: see tests/simulation/mutations/bugs.toml. Include only in .cc files.
#pragma once

#include <cstdlib>
#include <string_view>

namespace hexad {

#ifdef HEXAD_INJECT_BUGS
// True if the environment variable HEXAD_INJECTED_BUG equals `name`. Only the mutation tests build this version.
inline bool IsBugInjected(std::string_view name) {
  static const char* const injected_name = std::getenv("HEXAD_INJECTED_BUG");
  return injected_name != nullptr && name == injected_name;
}
#else
// A constant, so the binary contains no injected bug.
consteval bool IsBugInjected(std::string_view /*name*/) { return false; }
#endif

}  // namespace hexad
