#include "sql/session/settings.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "sql/catalog/catalog.h"
#include "sql/limits.h"
#include "sql/parser/syntax.h"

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

template <Duration SettingValues::* Field>
std::string ParseTimeout(std::string_view name, std::string_view text, SettingValues& values) {
  std::string compact_text(text);
  std::erase(compact_text, ' ');
  double amount = 0;
  const auto [number_end, error] =
      std::from_chars(compact_text.data(), compact_text.data() + compact_text.size(), amount);
  const auto* unit = std::ranges::find(kTimeUnits, IsPresent(number_end) ? number_end : "ms", &TimeUnit::name);
  if (error != std::errc() || unit == kTimeUnits.end()) RejectInvalidValue(name, text);
  const double milliseconds = std::rint(amount * unit->duration / 1ms);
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
  if (!level.starts_with("debug") && !IsOneOf(level, {"log", "info", "notice", "warning", "error"})) {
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
  int digit_count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), digit_count);
  if (error != std::errc() || end != text.end() || digit_count < -15 || digit_count > 3) RejectInvalidValue(name, text);
  return std::to_string(digit_count);
}

std::string ParseSearchPath(std::string_view name, std::string_view text, SettingValues&) {
  const std::vector<std::string> schemas = SplitLowerCaseList(text);
  if (std::ranges::find(schemas, kUserSchema) == schemas.end()) RejectUnsupportedValue(name, text);
  return std::string(text);
}

// Commits are durable at every level.
std::string ParseSynchronousCommit(std::string_view name, std::string_view text, SettingValues&) {
  if (!IsOneOf(ConvertToLowerCase(text), {"local", "remote_write"})) ParseBooleanSetting(name, text);
  return "on";
}

std::string ParseTimeZone(std::string_view, std::string_view text, SettingValues& values) {
  values.time_zone = TimeZone::Load(text);
  return ConvertToLowerCase(text) == "utc" ? "UTC" : std::string(text);
}

std::string ParseBoolean(std::string_view name, std::string_view text, SettingValues&) {
  return FormatBoolean(ParseBooleanSetting(name, text));
}

// For settings whose other values would need behaviour that is not implemented.
std::string RequireUnchanged(std::string_view name, std::string_view text, SettingValues& values) {
  const std::string& current_text = values.texts[FindSetting(name)];
  const bool is_unchanged =
      current_text == "on" ? ParseBooleanSetting(name, text) : ConvertToLowerCase(text) == current_text;
  if (!is_unchanged) RejectUnsupportedValue(name, text);
  return current_text;
}

// Settings::GetText computes those without a default, except application_name.
constexpr std::array kDefinitions = std::to_array<SettingDefinition>({
    {"application_name", "", ParseApplicationName, true},
    {"bytea_output", "hex", RequireUnchanged},
    {"client_encoding", "UTF8", ParseClientEncoding, true},
    {"client_min_messages", "notice", ParseMessageLevel},
    {"DateStyle", "ISO, MDY", ParseDateStyle, true},
    {"default_transaction_deferrable", "off", ParseBoolean},
    {"default_transaction_isolation", "read committed", ParseDefaultIsolation},
    {"default_transaction_read_only", "off", ParseDefaultReadOnly, true},
    {"extra_float_digits", "1", ParseFloatDigits},
    {"idle_in_transaction_session_timeout", "0", ParseTimeout<&SettingValues::idle_in_transaction_timeout>},
    {"in_hot_standby", "", nullptr, true},
    {"integer_datetimes", "on", nullptr, true},
    {"IntervalStyle", "postgres", RequireUnchanged, true},
    {"is_superuser", "", nullptr, true},
    {"lc_collate", "C"},
    {"lc_ctype", "C"},
    {"lock_timeout", "0", ParseTimeout<&SettingValues::lock_timeout>},
    {"max_identifier_length", "63"},
    {"max_index_keys", "32"},
    {"max_prepared_transactions", "0"},
    {"password_encryption", "scram-sha-256"},
    {"search_path", "\"$user\", public", ParseSearchPath},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", kServerVersion, nullptr, true},
    {"server_version_num", "150000"},
    {"session_authorization", "", nullptr, true},
    {"standard_conforming_strings", "on", RequireUnchanged, true},
    {"statement_timeout", "0", ParseTimeout<&SettingValues::statement_timeout>},
    {"synchronous_commit", "on", ParseSynchronousCommit},
    {"TimeZone", "UTC", ParseTimeZone, true},
    {"transaction_isolation", ""},
    {"transaction_read_only", ""},
});
static_assert(kDefinitions.size() == SettingValues::kCount);

std::shared_ptr<const SettingValues> CopyWithValue(const SettingValues& original, SettingId setting,
                                                   std::string_view text) {
  const SettingDefinition& definition = kDefinitions[setting];
  if (definition.parse == nullptr) {
    throw Error(sql_state::kCantChangeRuntimeParameter, R"(parameter "{}" cannot be changed)", definition.name);
  }
  auto values = std::make_shared<SettingValues>(original);
  values->texts[setting] = definition.parse(definition.name, text, *values);
  return values;
}

}  // namespace

SettingId FindSetting(std::string_view name) {
  const auto* definition = std::ranges::find_if(kDefinitions, [name](const SettingDefinition& candidate) {
    return absl::EqualsIgnoreCase({candidate.name.data(), candidate.name.size()}, {name.data(), name.size()});
  });
  if (definition == kDefinitions.end()) {
    throw Error(sql_state::kUndefinedObject, R"(unrecognized configuration parameter "{}")", name);
  }
  return definition - kDefinitions.begin();
}

std::string_view GetSettingName(SettingId setting) { return kDefinitions[setting].name; }

bool ParseBooleanSetting(std::string_view name, std::string_view text) {
  const std::string word = ConvertToLowerCase(text);
  if (IsOneOf(word, {"on", "true", "t", "yes", "y", "1"})) return true;
  if (IsOneOf(word, {"off", "false", "f", "no", "n", "0"})) return false;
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
  state_.current = state_.after_commit = committed_values_ = startup_values_ = std::move(values);
}

std::string Settings::GetText(SettingId setting) const {
  const std::string_view name = GetSettingName(setting);
  const bool is_standby = engine_.GetRole() != engine::Role::kWriter || session_options_.stays_read_only;
  if (name == "in_hot_standby") return FormatBoolean(is_standby);
  if (name == "is_superuser") return FormatBoolean(!session_options_.is_read_only_user);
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

void Settings::SetStartupValue(SettingId setting, std::string_view text) {
  startup_values_ = CopyWithValue(*startup_values_, setting, text);
  state_.current = state_.after_commit = committed_values_ = startup_values_;
}

void Settings::SetValue(SettingId setting, std::optional<std::string_view> text, bool is_local) {
  const std::string_view new_text = text.value_or(startup_values_->texts[setting]);
  const bool has_local_values = state_.current != state_.after_commit;
  state_.current = CopyWithValue(*state_.current, setting, new_text);
  if (is_local) return;
  state_.after_commit = has_local_values ? CopyWithValue(*state_.after_commit, setting, new_text) : state_.current;
}

void Settings::ResetAll() { state_.current = state_.after_commit = startup_values_; }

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
