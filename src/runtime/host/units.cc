#include "runtime/host/units.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <span>

namespace hexad {
namespace {

struct Unit {
  std::string_view suffix;
  double multiplier;
};

// In ascending order.
constexpr std::array<Unit, 5> kBinaryUnits{
    {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}}};
constexpr std::array<Unit, 5> kDecimalUnits{{{"", 1}, {"kB", 1e3}, {"MB", 1e6}, {"GB", 1e9}, {"TB", 1e12}}};
constexpr std::array<Unit, 6> kNanosecondUnits{
    {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"h", 3600e9}, {"d", 86400e9}}};

std::optional<int64_t> ParseQuantity(std::string_view text, std::span<const Unit> units) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  double number = 0;
  const auto [number_end, error] =
      std::from_chars(trimmed.data(), trimmed.data() + trimmed.size(), number, std::chars_format::fixed);
  if (error != std::errc()) return std::nullopt;
  const std::string suffix = boost::trim_copy(std::string(number_end, trimmed.data() + trimmed.size()));
  for (const Unit& unit : units) {
    const double quantity = number * unit.multiplier;
    if (boost::iequals(suffix, unit.suffix) && quantity >= 0 && quantity < 0x1p62) return std::llround(quantity);
  }
  return std::nullopt;
}

std::string FormatQuantity(double quantity, std::span<const Unit> units) {
  const Unit* largest_unit = &units.front();
  for (const Unit& unit : units) {
    if (quantity >= unit.multiplier) largest_unit = &unit;
  }
  return fmt::format("{:g}{}", std::round(quantity / largest_unit->multiplier * 10) / 10, largest_unit->suffix);
}

}  // namespace

std::optional<uint64_t> ParseSize(std::string_view text) {
  const std::optional<int64_t> byte_count = ParseQuantity(text, kBinaryUnits);
  return byte_count ? byte_count : ParseQuantity(text, kDecimalUnits);
}

std::optional<Duration> ParseDuration(std::string_view text) {
  const std::optional<int64_t> nanoseconds = ParseQuantity(text, kNanosecondUnits);
  return nanoseconds ? std::optional(Duration(*nanoseconds)) : std::nullopt;
}

std::string FormatSize(uint64_t byte_count) { return FormatQuantity(static_cast<double>(byte_count), kBinaryUnits); }

std::string FormatDuration(Duration duration) {
  return FormatQuantity(static_cast<double>(duration.count()), kNanosecondUnits);
}

}  // namespace hexad
