#include "config/table_reader.h"

#include <fmt/ranges.h>

#include <sstream>

#include "runtime/host/command_error.h"
#include "runtime/host/units.h"

namespace hexad {
namespace {

// Returns "FILE:LINE: ", or nothing for a value that came from the command line.
std::string FormatLocation(const toml::node* node) {
  if (node == nullptr || !node->source().path) return "";
  return fmt::format("{}:{}: ", *node->source().path, node->source().begin.line);
}

}  // namespace

std::string TableReader::Layer::QualifyKey(std::string_view key) const {
  return path.empty() ? std::string(key) : fmt::format("{}.{}", path, key);
}

const TableReader::Layer* TableReader::FindLayer(std::string_view key) const {
  for (const Layer& layer : layers_) {
    if (layer.table != nullptr && layer.table->contains(key)) return &layer;
  }
  return nullptr;
}

const toml::node* TableReader::FindNode(std::string_view key) {
  known_keys_.emplace(key);
  const Layer* layer = FindLayer(key);
  return layer == nullptr ? nullptr : layer->table->get(key);
}

void TableReader::RejectKey(std::string_view key, std::string_view cause) const {
  const Layer* found_layer = FindLayer(key);
  const Layer& layer = found_layer == nullptr ? layers_.front() : *found_layer;
  const toml::node* node = found_layer == nullptr ? layer.table : layer.table->get(key);
  throw CommandError("{}{}: {}", FormatLocation(node), layer.QualifyKey(key), cause);
}

void TableReader::RejectValue(std::string_view key, const toml::node& node, std::string_view expected) const {
  std::ostringstream actual;
  if (node.is_value()) {
    actual << toml::node_view(node);
  } else {
    actual << (node.is_array() ? "an array" : "a table");
  }
  RejectKey(key, fmt::format("expected {}, got {}", expected, actual.str()));
}

void TableReader::RejectUnknownKeys() const {
  for (const Layer& layer : layers_) {
    if (layer.table == nullptr) continue;
    for (const auto& [key, node] : *layer.table) {
      if (known_keys_.contains(key.str())) continue;
      RejectKey(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(known_keys_, ", ")));
    }
  }
}

void TableReader::ReadString(std::string_view key, std::string& value) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  if (!node->is_string() || node->as_string()->get().empty()) RejectValue(key, *node, "a non-empty string");
  value = node->as_string()->get();
}

void TableReader::ReadBoolean(std::string_view key, bool& value) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) RejectValue(key, *node, "true or false");
  value = node->as_boolean()->get();
}

int64_t TableReader::ConvertInteger(std::string_view key, const toml::node& node, int64_t min_value,
                                    int64_t max_value) const {
  const std::optional<int64_t> integer = node.value_exact<int64_t>();
  if (!integer || *integer < min_value || *integer > max_value) {
    RejectValue(key, node, fmt::format("an integer from {} to {}", min_value, max_value));
  }
  return *integer;
}

void TableReader::ReadSize(std::string_view key, uint64_t& value, uint64_t min_value, uint64_t max_value) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  const std::optional<uint64_t> size =
      node->is_integer() ? node->value<uint64_t>() : ParseSize(node->value_or(std::string_view()));
  if (!size || *size < min_value || *size > max_value) {
    RejectValue(key, *node, fmt::format(R"(a size from "{}" to "{}")", FormatSize(min_value), FormatSize(max_value)));
  }
  value = *size;
}

void TableReader::ReadDuration(std::string_view key, Duration& value, Duration min_value) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  const std::optional<Duration> duration = ParseDuration(node->value_or(std::string_view()));
  if (!duration || *duration < min_value) {
    RejectValue(key, *node,
                fmt::format(R"(a duration of at least "{}", in us, ms, s, m, h or d)", FormatDuration(min_value)));
  }
  value = *duration;
}

TableReader TableReader::ReadTable(std::string_view key) {
  const toml::node* node = FindNode(key);
  if (node != nullptr && !node->is_table()) RejectValue(key, *node, "a table");
  return {node == nullptr ? nullptr : node->as_table(), layers_.front().QualifyKey(key)};
}

std::vector<TableReader> TableReader::ReadTableArray(std::string_view key) {
  std::vector<TableReader> readers;
  const toml::node* node = FindNode(key);
  if (node == nullptr) return readers;
  if (!node->is_array_of_tables()) RejectValue(key, *node, fmt::format("[[{}]] tables", key));
  for (const toml::node& element : *node->as_array()) {
    readers.emplace_back(element.as_table(), layers_.front().QualifyKey(key));
  }
  return readers;
}

}  // namespace hexad
