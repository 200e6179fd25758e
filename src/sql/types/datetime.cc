#include "sql/types/datetime.h"

#include <algorithm>
#include <cstdlib>
#include <iterator>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types/conversion.h"
#include "sql/types/time_of_day.h"

namespace hexad::sql {
namespace {

// 4714-11-24 BC, and the first days beyond the range of each type.
constexpr int64_t kMinDay = absl::CivilDay(-4713, 11, 24) - kEpochDay;
constexpr int64_t kEndDateDay = absl::CivilDay(5'874'898, 1, 1) - kEpochDay;
constexpr int64_t kEndTimestampDay = absl::CivilDay(294'277, 1, 1) - kEpochDay;

constexpr absl::CivilSecond kEpochSecond = kEpochDay;
constexpr int64_t kEpochUnixSeconds = kEpochSecond - absl::CivilSecond(1970);

int64_t DivideRoundingDown(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

bool IsInfinite(TypeId type, int64_t value) { return value == GetInfinity(type, value < 0); }

// Changes no valid value. A speculative read may decode any integer, and adding a time zone's offset must not overflow.
int64_t ClampDatetime(int64_t value) {
  constexpr int64_t kMaxMagnitude = kEndTimestampDay * kMicrosecondsPerDay;
  return std::clamp(value, -kMaxMagnitude, kMaxMagnitude);
}

// The seconds east of UTC at an instant.
int64_t FindOffset(const TimeZone& time_zone, int64_t timestamp) {
  const int64_t seconds = DivideRoundingDown(timestamp, kMicrosecondsPerSecond);
  return time_zone.FindOffset(absl::FromUnixSeconds(seconds + kEpochUnixSeconds));
}

}  // namespace

void AppendOffset(int64_t offset_seconds, std::string& output) {
  const int64_t magnitude = std::abs(offset_seconds);
  const auto inserter = std::back_inserter(output);
  fmt::format_to(inserter, "{}{:02}", offset_seconds < 0 ? '-' : '+', magnitude / 3600);
  if (magnitude % 3600 != 0) fmt::format_to(inserter, ":{:02}", magnitude / 60 % 60);
  if (magnitude % 60 != 0) fmt::format_to(inserter, ":{:02}", magnitude % 60);
}

int64_t ConvertToTimestamp(WallTime time) {
  return time.time_since_epoch().count() - kEpochUnixSeconds * kMicrosecondsPerSecond;
}

int64_t GetInfinity(TypeId type, bool is_negative) {
  if (type == TypeId::kDate) return is_negative ? INT32_MIN : INT32_MAX;
  return is_negative ? INT64_MIN : INT64_MAX;
}

int64_t CheckFiniteDatetime(TypeId type, __int128 value) {
  const bool is_date = type == TypeId::kDate;
  if (is_date ? value < kMinDay || value >= kEndDateDay
              : value < kMinDay * kMicrosecondsPerDay || value >= kEndTimestampDay * kMicrosecondsPerDay) {
    throw engine::Error(sql_state::kDatetimeFieldOverflow, "{} out of range", is_date ? "date" : "timestamp");
  }
  return static_cast<int64_t>(value);
}

void AppendDatetimeText(TypeId type, int64_t value, const TimeZone& time_zone, std::string& output) {
  if (IsInfinite(type, value)) {
    output += value < 0 ? "-infinity" : "infinity";
    return;
  }
  const int64_t offset_seconds = type == TypeId::kTimestampTz ? FindOffset(time_zone, value) : 0;
  value = ClampDatetime(value) + offset_seconds * kMicrosecondsPerSecond;
  const int64_t day_number = type == TypeId::kDate ? value : DivideRoundingDown(value, kMicrosecondsPerDay);
  const absl::CivilDay day = kEpochDay + day_number;
  const bool is_before_christ = day.year() <= 0;
  fmt::format_to(std::back_inserter(output), "{:04}-{:02}-{:02}", is_before_christ ? 1 - day.year() : day.year(),
                 day.month(), day.day());
  if (type != TypeId::kDate) AppendTimeOfDay(value - day_number * kMicrosecondsPerDay, output += ' ');
  if (type == TypeId::kTimestampTz) AppendOffset(offset_seconds, output);
  if (is_before_christ) output += " BC";
}

int64_t DecodeBinaryDatetime(TypeId type, std::string_view bytes) {
  CheckBinarySize(type, bytes, GetTypeLength(type));
  const int64_t value = type == TypeId::kDate ? LoadBigEndian<int32_t>(bytes) : LoadBigEndian<int64_t>(bytes);
  return IsInfinite(type, value) ? value : CheckFiniteDatetime(type, value);
}

int64_t CastDatetime(TypeId source, TypeId target, int64_t value, const TimeZone& time_zone) {
  if (IsInfinite(source, value)) return GetInfinity(target, value < 0);
  int64_t local = ClampDatetime(value);
  if (source == TypeId::kDate) local = CheckFiniteDatetime(TypeId::kTimestamp, __int128{value} * kMicrosecondsPerDay);
  if (source == TypeId::kTimestampTz) local += FindOffset(time_zone, value) * kMicrosecondsPerSecond;
  if (target == TypeId::kDate) return CheckFiniteDatetime(target, DivideRoundingDown(local, kMicrosecondsPerDay));
  if (target == TypeId::kTimestamp) return CheckFiniteDatetime(target, local);
  const absl::CivilSecond local_time = kEpochSecond + DivideRoundingDown(local, kMicrosecondsPerSecond);
  return CheckFiniteDatetime(target, local - time_zone.FindLocalOffset(local_time) * kMicrosecondsPerSecond);
}

int64_t RoundTimestamp(int64_t value, int32_t precision) {
  if (IsInfinite(TypeId::kTimestamp, value)) return value;
  int64_t unit = 1;
  for (int32_t digit = precision; digit < 6; ++digit) unit *= 10;
  return CheckFiniteDatetime(TypeId::kTimestamp, (ClampDatetime(value) + (value < 0 ? -unit : unit) / 2) / unit * unit);
}

}  // namespace hexad::sql
