#include "sql/types/time_of_day.h"

#include <iterator>

#include "engine/error.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"

namespace hexad::sql {
namespace {

int64_t CheckTimeOfDay(int64_t microseconds) {
  if (microseconds >= 0 && microseconds <= kMicrosecondsPerDay) return microseconds;
  throw engine::Error(sql_state::kDatetimeFieldOverflow, "time out of range");
}

// `text` has a colon. Its time can be the end of its day, which a timestamp stores as the start of the next one.
int64_t ParseTimeAfterDate(std::string_view text, bool wraps) {
  const int64_t time = WrapTimeOfDay(ParseDatetime(TypeId::kTimestamp, text, TimeZone()));
  if (wraps) return time;
  const std::string_view prefix = text.substr(0, text.find(':'));
  const bool is_late_hour = prefix.ends_with("24") || prefix.ends_with("23") || prefix.ends_with("11");
  return CheckTimeOfDay(is_late_hour && time < kMicrosecondsPerSecond ? time + kMicrosecondsPerDay : time);
}

int64_t ParseTime(std::string_view text, bool wraps_after_date) {
  std::string_view rest = TrimSpaces(text);
  ConsumeWhile(rest, IsDigit);
  if (text.find(':') == std::string_view::npos) {
    throw engine::Error(sql_state::kInvalidDatetimeFormat, "invalid input syntax for type time: {}", QuoteInput(text));
  }
  if (!rest.starts_with(':')) return ParseTimeAfterDate(text, wraps_after_date);
  // A timestamp of this day is its time.
  return CheckTimeOfDay(ParseDatetime(TypeId::kTimestamp, fmt::format("2000-01-01 {}", text), TimeZone()));
}

}  // namespace

int64_t ParseTimeOfDay(std::string_view text) { return ParseTime(text, /*wraps_after_date=*/false); }

int64_t ParseLegacyTimeOfDay(std::string_view text) { return ParseTime(text, /*wraps_after_date=*/true); }

int64_t DecodeBinaryTimeOfDay(std::string_view bytes) {
  CheckBinarySize(TypeId::kTime, bytes, sizeof(int64_t));
  return CheckTimeOfDay(LoadBigEndian<int64_t>(bytes));
}

void AppendTimeOfDay(uint64_t microseconds, std::string& output) {
  const uint64_t seconds = microseconds / kMicrosecondsPerSecond;
  fmt::format_to(std::back_inserter(output), "{:02}:{:02}:{:02}.{:06}", seconds / 3600, seconds / 60 % 60, seconds % 60,
                 microseconds % kMicrosecondsPerSecond);
  output.resize(output.find_last_not_of('0') + 1);
  if (output.back() == '.') output.pop_back();
}

int64_t WrapTimeOfDay(int64_t microseconds) {
  return (microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) % kMicrosecondsPerDay;
}

}  // namespace hexad::sql
