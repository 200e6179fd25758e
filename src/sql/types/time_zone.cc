// Time zones by name, as PostgreSQL's TimeZone setting reads them.

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <filesystem>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"
#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxZoneNameBytes = 255;
// Of a POSIX zone.
constexpr int64_t kEndOffsetHours = 168;

// From the lower-case to the real name of each file in the directory from which Abseil loads zones.
absl::flat_hash_map<std::string, std::string> ListZoneNames() {
  const char* configured_directory = std::getenv("TZDIR");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  const bool is_configured = configured_directory != nullptr && *configured_directory != '\0';
  const std::filesystem::path directory = is_configured ? configured_directory : "/usr/share/zoneinfo";
  absl::flat_hash_map<std::string, std::string> names;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    std::string name = entry->path().lexically_relative(directory);
    // The names in the IANA database start with a capital, unlike "localtime" and the directories "posix" and "right".
    if (absl::ascii_isupper(name.front())) {
      names.emplace(absl::AsciiStrToLower(name), name);
    } else {
      entry.disable_recursion_pending();
    }
  }
  return names;
}

const std::string* FindZoneName(const std::string& name) {
  static const auto& names = *new auto(ListZoneNames());
  const auto entry = names.find(absl::AsciiStrToLower(name));
  return entry == names.end() ? nullptr : &entry->second;
}

// Returns the seconds east of UTC of a name such as "UTC+3" or "<+0530>-5:30". All digits before a colon are hours.
std::optional<int64_t> ParsePosixZone(std::string_view name) {
  if (ConsumeCharacter(name, '<')) {
    ConsumeWhile(name, [](char character) { return character != '>'; });
    if (!ConsumeCharacter(name, '>')) return std::nullopt;
  } else {
    ConsumeWhile(name, absl::ascii_isalpha);
  }
  const bool is_east = !ConsumeCharacter(name, '+') && ConsumeCharacter(name, '-');
  const int64_t hours = ConvertDigits(ConsumeWhile(name, IsDigit));
  const int64_t minutes = ConsumeCharacter(name, ':') ? ConvertDigits(ConsumeWhile(name, IsDigit)) : 0;
  // PostgreSQL takes an offset with seconds for a zone with leap seconds, and refuses it.
  const int64_t seconds = ConsumeCharacter(name, ':') ? ConvertDigits(ConsumeWhile(name, IsDigit)) : 0;
  if (hours >= kEndOffsetHours || minutes >= 60 || seconds != 0) return std::nullopt;
  if (!name.empty()) {
    if (name.front() != '<' && !absl::ascii_isalpha(name.front())) return std::nullopt;
    throw engine::Error(sql_state::kFeatureNotSupported,
                        "a POSIX time zone with daylight saving time is not supported; use an IANA name");
  }
  return (is_east ? 60 : -60) * (hours * 60 + minutes);
}

[[noreturn]] void ThrowUnknownZone(std::string_view name) {
  throw engine::Error(sql_state::kInvalidParameterValue, "time zone {} not recognized", QuoteInput(name));
}

}  // namespace

TimeZone TimeZone::Load(std::string_view name, std::string* shown_name) {
  if (name.empty() || name.size() > kMaxZoneNameBytes) ThrowUnknownZone(name);
  TimeZone zone;
  std::string text(name);
  char* number_end = nullptr;
  if (const double hours = std::strtod(text.c_str(), &number_end); *number_end == '\0') {
    if (!(std::abs(hours) < kEndOffsetHours)) ThrowUnknownZone(name);
    zone.fixed_offset_seconds_ = static_cast<int64_t>(hours * 3600);
    std::string offset;
    AppendOffset(zone.fixed_offset_seconds_, offset);
    text = fmt::format("<{}>{}{}", offset, zone.fixed_offset_seconds_ < 0 ? '+' : '-', offset.substr(1));
  } else if (EqualsIgnoringCase(name, "utc") || EqualsIgnoringCase(name, "gmt")) {
    absl::AsciiStrToUpper(&text);
  } else if (const std::string* file_name = FindZoneName(text)) {
    if (!absl::LoadTimeZone(*file_name, &zone.rules_)) ThrowUnknownZone(name);
    text = *file_name;
  } else if (const std::optional<int64_t> offset_seconds = ParsePosixZone(name)) {
    zone.fixed_offset_seconds_ = *offset_seconds;
    absl::AsciiStrToUpper(&text);
  } else {
    ThrowUnknownZone(name);
  }
  if (shown_name != nullptr) *shown_name = std::move(text);
  return zone;
}

int64_t TimeZone::FindOffset(absl::Time instant) const { return fixed_offset_seconds_ + rules_.At(instant).offset; }

int64_t TimeZone::FindLocalOffset(absl::CivilSecond local_time) const {
  const absl::TimeZone::TimeInfo info = rules_.At(local_time);
  return fixed_offset_seconds_ + (local_time - absl::CivilSecond(1970)) -
         absl::ToUnixSeconds(std::max(info.pre, info.post));
}

}  // namespace hexad::sql
