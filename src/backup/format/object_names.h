// The objects in the directory of a backup. Each name in a subdirectory begins with a log number.
//
//   log/NUMBER              A pb::LogEntry and, if it is small, its run; or a pb::Catalog. Numbers begin at 1
//   runs/NUMBER-ID-PART     A part of a pb::SortedRun
//   catalogs/NUMBER-ID      The pb::Catalog after that log object
//   pins/TIME-EXPIRY-ID     Empty. A restore to TIME is running
//   probe                   Empty. Its repeated creation must fail
//   reserve                 Random bytes. Its deletion gives a full store the space to record what has expired
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "backup/archive.pb.h"

namespace hexad::backup {

inline constexpr const char* kLogDirectory = "log/";
inline constexpr const char* kRunDirectory = "runs/";
inline constexpr const char* kCatalogDirectory = "catalogs/";
inline constexpr const char* kPinDirectory = "pins/";
inline constexpr const char* kProbeName = "probe";
inline constexpr const char* kReserveName = "reserve";

inline std::string FormatLogName(uint64_t number) { return fmt::format("{}{:012}", kLogDirectory, number); }

inline std::string FormatCatalogName(uint64_t number, uint64_t id) {
  return fmt::format("{}{:012}-{:016x}", kCatalogDirectory, number, id);
}

inline size_t CountObjects(const pb::SortedRun& run) { return std::max<size_t>(run.part_count(), 1); }

inline std::string FormatObjectName(const pb::SortedRun& run, size_t part_index) {
  if (run.part_count() == 0) return FormatLogName(run.log_number());
  return fmt::format("{}{:012}-{:016x}-{:06}", kRunDirectory, run.log_number(), run.id(), part_index);
}

// The number at the start of a listed name.
inline std::optional<uint64_t> ParseLeadingNumber(std::string_view name) {
  uint64_t number = 0;
  return std::from_chars(name.begin(), name.end(), number).ec == std::errc() ? std::optional(number) : std::nullopt;
}

// True for the file of a creation that DirectoryStore has not finished.
inline bool IsTemporaryName(std::string_view name) { return name.find('.') != std::string_view::npos; }

}  // namespace hexad::backup
