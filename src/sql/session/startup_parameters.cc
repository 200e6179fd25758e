#include "sql/session/startup_parameters.h"

#include <algorithm>

#include "engine/error.h"

namespace hexad::sql {
namespace {

// Splits the startup parameter "options" at spaces that no backslash precedes.
std::vector<std::string> SplitCommandLine(std::string_view text) {
  std::vector<std::string> words(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == ' ') {
      words.emplace_back();
    } else {
      words.back() += text[index] == '\\' && index + 1 < text.size() ? text[++index] : text[index];
    }
  }
  std::erase_if(words, [](const std::string& word) { return word.empty() || word == "-c"; });
  return words;
}

}  // namespace

void ApplyStartupParameter(std::string_view name, std::string_view value, Settings& settings) {
  if (name != "options") return settings.SetStartupValue(name, value);
  for (std::string& word : SplitCommandLine(value)) {
    if (word.starts_with("-c") || word.starts_with("--")) word.erase(0, 2);
    const size_t separator = word.find('=');
    if (separator == std::string::npos) {
      throw engine::Error(sql_state::kSyntaxError, R"(startup option "{}" is not of the form -c name=value)", word);
    }
    std::replace(word.begin(), word.begin() + separator, '-', '_');
    settings.SetStartupValue(word.substr(0, separator), word.substr(separator + 1));
  }
}

}  // namespace hexad::sql
