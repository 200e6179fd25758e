#include "sql/session/settings.h"

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <cstdlib>
#include <limits>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "sql/limits.h"
#include "sql/parser/identifier.h"
#include "sql/parser/syntax.h"
#include "sql/session/postgres_settings.h"
#include "sql/types/conversion.h"
#include "sql/types/integer.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

// Validates `text`, updates the parsed field if there is one, and returns the canonical text.
using SettingParser = std::string (*)(std::string_view name, std::string_view text, SettingValues& values);

struct SettingDefinition {
  std::string_view name;
  std::string_view default_text;
  // Null if the setting cannot be changed.
  SettingParser parse = nullptr;
  bool is_reported = false;
};

constexpr size_t kMaxSearchPathLength = 10'000;
constexpr size_t kMaxCustomSettingCount = 1000;

struct TimeUnit {
  std::string_view name;
  Duration duration;
};
constexpr std::array kTimeUnits =
    std::to_array<TimeUnit>({{"d", 24h}, {"h", 1h}, {"min", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}});

[[noreturn]] void RejectInvalidValue(std::string_view name, std::string_view text) {
  throw Error(sql_state::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")", name, text);
}

[[noreturn]] void RejectUnsupportedValue(std::string_view name, std::string_view text) {
  RejectFeature(fmt::format(R"(value "{}" for parameter "{}")", text, name));
}

std::string FormatBoolean(bool value) { return value ? "on" : "off"; }

std::string FormatIsolation(engine::Isolation isolation) {
  return isolation == engine::Isolation::kRepeatableRead ? "repeatable read" : "read committed";
}

std::vector<std::string> SplitLowerCaseList(std::string_view text) {
  return absl::StrSplit(ConvertToLowerCase(text), absl::ByAnyChar(", \"'"), absl::SkipEmpty());
}

bool IsOneOf(std::string_view text, std::initializer_list<std::string_view> choices) {
  return std::ranges::find(choices, text) != choices.end();
}

// Consumes a number and the spaces after it. As in PostgreSQL, an integer may be octal (010) or hexadecimal (0x10).
double ConsumeNumber(std::string_view name, std::string_view& text) {
  const std::string terminated_text(text);
  const char* const start = terminated_text.c_str();
  char* end = nullptr;
  errno = 0;
  auto number = static_cast<double>(std::strtoll(start, &end, 0));
  if (*end == '.' || *end == 'e' || *end == 'E' || errno == ERANGE) {
    errno = 0;
    number = std::strtod(start, &end);
  }
  if (end == start || errno == ERANGE) RejectInvalidValue(name, text);
  text = TrimSpaces(text.substr(end - start));
  return number;
}

double ConvertToMilliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

template <Duration SettingValues::* Field>
std::string ParseTimeout(std::string_view name, std::string_view text, SettingValues& values) {
  std::string_view unit_name = text;
  double milliseconds = ConsumeNumber(name, unit_name);
  const auto* unit = std::ranges::find(kTimeUnits, unit_name, &TimeUnit::name);
  if (!unit_name.empty()) {
    if (unit == kTimeUnits.end()) RejectInvalidValue(name, text);
    milliseconds *= ConvertToMilliseconds(unit->duration);
    // A fraction is rounded to the next smaller unit.
    if (++unit != kTimeUnits.end()) {
      const double step = ConvertToMilliseconds(unit->duration);
      milliseconds = std::rint(milliseconds / step) * step;
    }
  }
  milliseconds = std::rint(milliseconds);
  if (!(milliseconds >= 0 && milliseconds <= std::numeric_limits<int32_t>::max())) RejectInvalidValue(name, text);

  const Duration timeout = values.*Field = static_cast<int64_t>(milliseconds) * 1ms;
  if (timeout == 0ms) return "0";
  unit = std::ranges::find_if(kTimeUnits, [&](const TimeUnit& larger) { return timeout % larger.duration == 0ms; });
  return fmt::format("{}{}", timeout / unit->duration, unit->name);
}

std::string ParseApplicationName(std::string_view, std::string_view text, SettingValues&) {
  std::string printable_text(text.substr(0, kMaxNameBytes));
  std::ranges::replace_if(printable_text, [](char byte) { return !absl::ascii_isprint(byte); }, '?');
  return printable_text;
}

// SQL_ASCII means that the client asks for no conversion.
std::string ParseClientEncoding(std::string_view name, std::string_view text, SettingValues&) {
  std::string encoding = ConvertToLowerCase(text);
  std::erase_if(encoding, [](char character) { return !absl::ascii_isalnum(character); });
  if (encoding == "sqlascii") return "SQL_ASCII";
  if (!IsOneOf(encoding, {"utf8", "unicode"})) RejectUnsupportedValue(name, text);
  return "UTF8";
}

std::string ParseMessageLevel(std::string_view name, std::string_view text, SettingValues& values) {
  std::string level = ConvertToLowerCase(text);
  if (level == "debug") level = "debug2";
  if (!IsOneOf(level,
               {"debug1", "debug2", "debug3", "debug4", "debug5", "log", "info", "notice", "warning", "error"})) {
    RejectInvalidValue(name, text);
  }
  values.sends_warnings = level != "error";
  values.sends_notices = values.sends_warnings && level != "warning";
  return level;
}

std::string ParseDateStyle(std::string_view name, std::string_view text, SettingValues&) {
  for (const std::string& word : SplitLowerCaseList(text)) {
    if (!IsOneOf(word, {"iso", "mdy", "us"})) RejectUnsupportedValue(name, text);
  }
  return "ISO, MDY";
}

std::string ParseDefaultIsolation(std::string_view name, std::string_view text, SettingValues& values) {
  values.default_isolation = ParseIsolation(name, text);
  return ConvertToLowerCase(text);
}

std::string ParseDefaultReadOnly(std::string_view name, std::string_view text, SettingValues& values) {
  values.is_default_read_only = ParseBooleanSetting(name, text);
  return FormatBoolean(values.is_default_read_only);
}

std::string ParseFloatDigits(std::string_view name, std::string_view text, SettingValues&) {
  std::string_view rest = text;
  const double digit_count = std::rint(ConsumeNumber(name, rest));
  if (!rest.empty() || digit_count < -15 || digit_count > 3) RejectInvalidValue(name, text);
  return std::to_string(static_cast<int>(digit_count));
}

std::string QuoteListItem(const std::string& name) {
  const auto is_plain = [](char byte) { return absl::ascii_islower(byte) || IsDigit(byte) || byte == '_'; };
  if (!name.empty() && !IsDigit(name.front()) && std::ranges::all_of(name, is_plain)) return name;
  return fmt::format(R"("{}")", absl::StrReplaceAll(name, {{R"(")", R"("")"}}));
}

std::string ParseSearchPath(std::string_view name, std::string_view text, SettingValues& values) {
  std::optional<std::vector<std::string>> schemas = SplitIdentifiers(text, ',');
  if (!schemas) RejectInvalidValue(name, text);
  if (schemas->size() > kMaxSearchPathLength) {
    throw Error(sql_state::kProgramLimitExceeded, "search_path exceeds the limit of {} schemas", kMaxSearchPathLength);
  }
  values.search_path = std::make_shared<const std::vector<std::string>>(std::move(*schemas));
  return std::string(text);
}

std::string ParseIntervalStyle(std::string_view name, std::string_view text, SettingValues& values) {
  std::string style = ConvertToLowerCase(text);
  if (IsOneOf(style, {"postgres_verbose", "sql_standard"})) RejectUnsupportedValue(name, text);
  if (!IsOneOf(style, {"postgres", "iso_8601"})) RejectInvalidValue(name, text);
  values.interval_style = style == "postgres" ? IntervalStyle::kPostgres : IntervalStyle::kIso8601;
  return style;
}

std::string ParseXmlOption(std::string_view name, std::string_view text, SettingValues&) {
  std::string option = ConvertToLowerCase(text);
  if (!IsOneOf(option, {"content", "document"})) RejectInvalidValue(name, text);
  return option;
}

// Commits are durable at every level.
std::string ParseSynchronousCommit(std::string_view name, std::string_view text, SettingValues&) {
  if (!IsOneOf(ConvertToLowerCase(text), {"local", "remote_write", "remote_apply"})) ParseBooleanSetting(name, text);
  return "on";
}

std::string ParseTimeZone(std::string_view, std::string_view text, SettingValues& values) {
  std::string shown_name;
  values.time_zone = TimeZone::Load(text, &shown_name);
  return shown_name;
}

std::string ParseBoolean(std::string_view name, std::string_view text, SettingValues&) {
  return FormatBoolean(ParseBooleanSetting(name, text));
}

std::string ParseDeferLocks(std::string_view name, std::string_view text, SettingValues& values) {
  values.defers_locks = ParseBooleanSetting(name, text);
  return FormatBoolean(values.defers_locks);
}

// For settings whose other values would need behaviour that is not implemented.
std::string RequireUnchanged(std::string_view name, std::string_view text, SettingValues& values) {
  const std::string& current_text = values.texts[FindSetting(name)];
  const bool is_unchanged =
      current_text == "on" ? ParseBooleanSetting(name, text) : ConvertToLowerCase(text) == current_text;
  if (!is_unchanged) RejectUnsupportedValue(name, text);
  return current_text;
}

// Settings::GetText computes those without a default, except application_name and default_tablespace.
constexpr std::array kDefinitions = std::to_array<SettingDefinition>({
    {"application_name", "", ParseApplicationName, true},
    {"bytea_output", "hex", RequireUnchanged},
    {"check_function_bodies", "on", ParseBoolean},
    {"client_encoding", "UTF8", ParseClientEncoding, true},
    {"client_min_messages", "notice", ParseMessageLevel},
    {"DateStyle", "ISO, MDY", ParseDateStyle, true},
    {"default_table_access_method", "heap", RequireUnchanged},
    {"default_tablespace", "", RequireUnchanged},
    {"default_transaction_deferrable", "off", ParseBoolean},
    {"default_transaction_isolation", "read committed", ParseDefaultIsolation},
    {"default_transaction_read_only", "off", ParseDefaultReadOnly, true},
    {"extra_float_digits", "1", ParseFloatDigits},
    {"hexad.defer_locks", "off", ParseDeferLocks},
    {"idle_in_transaction_session_timeout", "0", ParseTimeout<&SettingValues::idle_in_transaction_timeout>},
    {"in_hot_standby", "", nullptr, true},
    {"integer_datetimes", "on", nullptr, true},
    {"IntervalStyle", "postgres", ParseIntervalStyle, true},
    {"is_superuser", "", nullptr, true},
    {"lc_collate", "C"},
    {"lc_ctype", "C"},
    {"lock_timeout", "0", ParseTimeout<&SettingValues::lock_timeout>},
    {"max_identifier_length", "63"},
    {"max_index_keys", "32"},
    {"max_prepared_transactions", "0"},
    {"password_encryption", "scram-sha-256"},
    {"row_security", "on", ParseBoolean},
    {"search_path", "\"$user\", public", ParseSearchPath},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", kServerVersion, nullptr, true},
    {"server_version_num", "150000"},
    {"session_authorization", "", nullptr, true},
    {"standard_conforming_strings", "on", RequireUnchanged, true},
    {"statement_timeout", "0", ParseTimeout<&SettingValues::statement_timeout>},
    {"synchronize_seqscans", "on", ParseBoolean},
    {"synchronous_commit", "on", ParseSynchronousCommit},
    {"TimeZone", "UTC", ParseTimeZone, true},
    {"transaction_isolation", ""},
    {"transaction_read_only", ""},
    {"xmloption", "content", ParseXmlOption},
});
static_assert(kDefinitions.size() == SettingValues::kCount);

// Two or more identifiers, with dots between them.
void CheckCustomName(std::string_view name) {
  const auto is_plain = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '_' || byte == '$' || !absl::ascii_isascii(byte);
  };
  for (const absl::string_view part : absl::StrSplit(absl::string_view(name.data(), name.size()), '.')) {
    if (part.empty() || part.size() > kMaxNameBytes || IsDigit(part.front()) || part.front() == '$' ||
        !std::ranges::all_of(part, is_plain)) {
      throw Error(sql_state::kInvalidName, "invalid configuration parameter name {}", QuoteInput(name));
    }
  }
}

std::shared_ptr<const SettingValues> CopyWithValue(const SettingValues& original, std::string_view name,
                                                   std::string_view text) {
  CheckValueSize(text.size());
  auto values = std::make_shared<SettingValues>(original);
  if (IsCustomSetting(name)) {
    CheckCustomName(name);
    values->custom_texts[ConvertToLowerCase(name)] = text;
    size_t custom_bytes = 0;
    for (const auto& [custom_name, custom_text] : values->custom_texts)
      custom_bytes += custom_name.size() + custom_text.size();
    CheckValueSize(custom_bytes);
    return values;
  }
  const SettingId setting = FindSetting(name);
  const SettingDefinition& definition = kDefinitions[setting];
  if (definition.parse == nullptr) {
    throw Error(sql_state::kCantChangeRuntimeParameter, R"(parameter "{}" cannot be changed)", definition.name);
  }
  values->texts[setting] = definition.parse(definition.name, text, *values);
  return values;
}

std::shared_ptr<const SettingValues> CopyWithRole(const std::shared_ptr<const SettingValues>& original,
                                                  std::string_view role) {
  if (original->role == role) return original;
  auto values = std::make_shared<SettingValues>(*original);
  values->role = role;
  // "$user" has a new meaning.
  values->search_path = std::make_shared<const std::vector<std::string>>(*original->search_path);
  return values;
}

std::string_view GetStoredText(const SettingValues& values, std::string_view name) {
  if (!IsCustomSetting(name)) return values.texts[FindSetting(name)];
  const auto entry = values.custom_texts.find(ConvertToLowerCase(name));
  return entry == values.custom_texts.end() ? std::string_view() : entry->second;
}

const SettingDefinition* FindDefinition(std::string_view name) {
  return std::ranges::find_if(
      kDefinitions, [name](const SettingDefinition& candidate) { return EqualsIgnoringCase(candidate.name, name); });
}

}  // namespace

size_t SettingValues::GetMemoryBytes() const {
  size_t byte_count = sizeof(*this);
  for (const std::string& text : texts) byte_count += text.size();
  for (const auto& entry : custom_texts) byte_count += 2 * sizeof(entry) + entry.first.size() + entry.second.size();
  return byte_count;
}

SettingId FindSetting(std::string_view name) {
  if (const auto* definition = FindDefinition(name); definition != kDefinitions.end()) {
    return definition - kDefinitions.begin();
  }
  RejectUnsupportedSetting(name);
  throw Error(sql_state::kUndefinedObject, R"(unrecognized configuration parameter "{}")", name);
}

void RejectUnsupportedSetting(std::string_view name) {
  if (FindDefinition(name) == kDefinitions.end() && IsPostgresSetting(name)) {
    RejectFeature(fmt::format(R"(configuration parameter "{}")", name));
  }
}

bool IsCustomSetting(std::string_view name) {
  const size_t dot_offset = name.find('.');
  return dot_offset != std::string_view::npos && !EqualsIgnoringCase(name.substr(0, dot_offset), "hexad");
}

std::string_view GetSettingName(SettingId setting) { return kDefinitions[setting].name; }

std::string JoinSettingArguments(std::string_view name, std::vector<std::string> arguments) {
  if (EqualsIgnoringCase(name, "search_path")) {
    std::ranges::transform(arguments, arguments.begin(), QuoteListItem);
  } else if (arguments.size() > 1 && (IsCustomSetting(name) || GetSettingName(FindSetting(name)) != "DateStyle")) {
    throw Error(sql_state::kInvalidParameterValue, "SET {} takes only one argument", name);
  }
  return absl::StrJoin(arguments, ", ");
}

bool ParseBooleanSetting(std::string_view name, std::string_view text) {
  if (const std::optional<bool> value = FindBooleanWord(text)) return *value;
  RejectInvalidValue(name, text);
}

engine::Isolation ParseIsolation(std::string_view name, std::string_view text) {
  const std::string level = ConvertToLowerCase(text);
  RejectFeatureIf(level == "serializable", "isolation level SERIALIZABLE");
  if (level == "repeatable read") return engine::Isolation::kRepeatableRead;
  if (!IsOneOf(level, {"read committed", "read uncommitted"})) RejectInvalidValue(name, text);
  return engine::Isolation::kReadCommitted;
}

Settings::Settings(const engine::Engine& engine, const SessionOptions& session_options)
    : engine_(engine), session_options_(session_options) {
  auto values = std::make_shared<SettingValues>();
  std::ranges::transform(kDefinitions, values->texts.begin(), &SettingDefinition::default_text);
  ParseSearchPath("search_path", GetStoredText(*values, "search_path"), *values);
  state_.current = state_.after_commit = committed_values_ = startup_values_ = std::move(values);
}

std::string Settings::GetText(SettingId setting) const {
  const std::string_view name = GetSettingName(setting);
  const bool is_standby = engine_.GetRole() != engine::Role::kWriter || session_options_.stays_read_only;
  if (name == "in_hot_standby") return FormatBoolean(is_standby);
  if (name == "is_superuser")
    return FormatBoolean(!session_options_.is_read_only_user && !session_options_.is_restricted_user &&
                         GetValues().role.empty());
  if (name == "session_authorization") return session_options_.user;
  if (name == "transaction_isolation") return FormatIsolation(transaction_modes_.isolation);
  if (name == "transaction_read_only") return FormatBoolean(transaction_modes_.is_read_only || is_standby);
  // Not for a read-only user: libpq's target_session_attrs=read-write would then reject every server.
  if (name == "default_transaction_read_only" && is_standby) return FormatBoolean(true);
  return GetValues().texts[setting];
}

bool Settings::IsWritingForbidden() const {
  // A deposed writer is left to the engine, whose error tells the client to look for the new writer.
  return session_options_.is_read_only_user || session_options_.stays_read_only ||
         engine_.GetRole() == engine::Role::kReplica;
}

std::optional<std::string> Settings::FindText(std::string_view name, bool may_be_missing) const {
  const std::string key = ConvertToLowerCase(name);
  if (key == "role") return GetValues().role.empty() ? "none" : GetValues().role;
  if (custom_names_.contains(key) || GetValues().custom_texts.contains(key))
    return std::string(GetStoredText(GetValues(), key));
  if (may_be_missing && FindDefinition(name) == kDefinitions.end() && !IsPostgresSetting(name)) return std::nullopt;
  return GetText(FindSetting(name));
}

void Settings::SetStartupValue(std::string_view name, std::string_view text) {
  startup_values_ = CopyWithValue(*startup_values_, name, text);
  state_.current = state_.after_commit = committed_values_ = startup_values_;
}

void Settings::SetValue(std::string_view name, std::optional<std::string_view> text, bool is_local) {
  const std::string_view new_text = text.value_or(GetStoredText(*startup_values_, name));
  const bool has_local_values = state_.current != state_.after_commit;
  std::shared_ptr<const SettingValues> values = CopyWithValue(*state_.current, name, new_text);
  if (IsCustomSetting(name) && !custom_names_.contains(ConvertToLowerCase(name))) {
    if (custom_names_.size() == kMaxCustomSettingCount) {
      throw Error(sql_state::kProgramLimitExceeded, "session exceeds the limit of {} custom settings",
                  kMaxCustomSettingCount);
    }
    custom_names_.insert(ConvertToLowerCase(name));
  }
  if (!is_local) state_.after_commit = has_local_values ? CopyWithValue(*state_.after_commit, name, new_text) : values;
  state_.current = std::move(values);
}

void Settings::SetRole(std::string_view role, bool is_local) {
  if (!is_local) state_.after_commit = CopyWithRole(state_.after_commit, role);
  state_.current = CopyWithRole(state_.current, role);
}

void Settings::ResetAll() {
  state_ = {CopyWithRole(startup_values_, state_.current->role),
            CopyWithRole(startup_values_, state_.after_commit->role)};
}

void Settings::EndTransaction(bool is_committed) {
  if (state_.current == committed_values_ && state_.after_commit == committed_values_) return;
  if (is_committed) committed_values_ = state_.after_commit;
  state_.current = state_.after_commit = committed_values_;
}

bool Settings::ReportChanges(Client& client) {
  const engine::Role role = engine_.GetRole();
  if (reported_values_ == state_.current && reported_role_ == role) return false;
  const bool is_first_report = reported_values_ == nullptr;
  reported_values_ = state_.current;
  reported_role_ = role;
  for (SettingId setting = 0; setting < kDefinitions.size(); ++setting) {
    if (!kDefinitions[setting].is_reported) continue;
    std::string text = GetText(setting);
    if (!is_first_report && text == reported_texts_[setting]) continue;
    client.SendParameterStatus(GetSettingName(setting), text);
    reported_texts_[setting] = std::move(text);
  }
  return true;
}

}  // namespace hexad::sql
