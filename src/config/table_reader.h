#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <cstdint>
#include <limits>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/clock.h"

namespace hexad {

// Reads typed values from one TOML table. Each Read method leaves `value` unchanged if the key is absent, and
// otherwise sets it or throws a CommandError that names the file, the line, the key and the cause.
class TableReader {
 public:
  // `path` is the table's dotted name, for messages. A null `table` is an empty one.
  TableReader(const toml::table* table, std::string path) : layers_{{table, std::move(path)}} {}

  // Keys that the table lacks are then taken from `defaults`.
  void AddDefaults(const TableReader& defaults) { layers_.push_back(defaults.layers_.front()); }

  void ReadString(std::string_view key, std::string& value);
  void ReadBoolean(std::string_view key, bool& value);
  void ReadSize(std::string_view key, uint64_t& value, uint64_t min_value, uint64_t max_value = uint64_t{1} << 50);
  void ReadDuration(std::string_view key, Duration& value, Duration min_value = 1ms);

  template <std::integral Integer>
  void ReadInteger(std::string_view key, Integer& value, int64_t min_value, int64_t max_value) {
    if (const toml::node* node = FindNode(key)) value = ConvertInteger(key, *node, min_value, max_value);
  }

  TableReader ReadTable(std::string_view key);
  std::vector<TableReader> ReadTableArray(std::string_view key);

  [[nodiscard]] bool HasTable() const { return layers_.front().table != nullptr; }

  // Call after the last read.
  void RejectUnknownKeys() const;
  [[noreturn]] void RejectKey(std::string_view key, std::string_view cause) const;

 private:
  struct Layer {
    const toml::table* table;
    std::string path;

    [[nodiscard]] std::string QualifyKey(std::string_view key) const;
  };

  // The first layer that has `key`, or null.
  [[nodiscard]] const Layer* FindLayer(std::string_view key) const;
  // Also marks `key` as known.
  const toml::node* FindNode(std::string_view key);
  [[nodiscard]] int64_t ConvertInteger(std::string_view key, const toml::node& node, int64_t min_value,
                                       int64_t max_value) const;
  [[noreturn]] void RejectValue(std::string_view key, const toml::node& node, std::string_view expected) const;

  std::vector<Layer> layers_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace hexad
