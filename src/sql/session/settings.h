// A session's run-time parameters: what SET, RESET and SHOW act on.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "engine/engine.h"
#include "sql/session.h"

namespace hexad::sql {

// Drivers parse the leading number to choose their features.
inline constexpr std::string_view kServerVersion = "15.0 (Hexad)";

struct SettingValues {
  static constexpr size_t kCount = 39;

  [[nodiscard]] size_t GetMemoryBytes() const;

  // What SHOW returns, by SettingId. The fields below are parsed from these.
  std::array<std::string, kCount> texts;
  // The settings for which IsCustomSetting holds, by their names in lower case.
  std::map<std::string, std::string, std::less<>> custom_texts;

  // Of SET ROLE. Empty for the session's user.
  std::string role;
  TimeZone time_zone;
  IntervalStyle interval_style = IntervalStyle::kPostgres;
  // Shared, so that a change is found by comparing pointers.
  std::shared_ptr<const std::vector<std::string>> search_path;
  Duration statement_timeout{};
  Duration lock_timeout{};
  Duration idle_in_transaction_timeout{};
  engine::Isolation default_isolation = engine::Isolation::kReadCommitted;
  bool is_default_read_only = false;
  bool defers_locks = false;
  bool sends_notices = true;
  bool sends_warnings = true;
};

// The modes of the current transaction.
struct TransactionModes {
  engine::Isolation isolation = engine::Isolation::kReadCommitted;
  bool is_read_only = false;
};

using SettingId = size_t;

// Ignores case. Throws 0A000 for a setting that only PostgreSQL has, and 42704 for other names.
SettingId FindSetting(std::string_view name);
// Throws only the 0A000 of FindSetting.
void RejectUnsupportedSetting(std::string_view name);
// True for a name with a dot, unless it has the reserved prefix "hexad.".
bool IsCustomSetting(std::string_view name);
std::string_view GetSettingName(SettingId setting);

// The value that SET `name` TO `arguments` gives the setting. Throws 22023 if there are several and it is no list.
std::string JoinSettingArguments(std::string_view name, std::vector<std::string> arguments);

// These throw 22023, or 0A000 for SERIALIZABLE.
bool ParseBooleanSetting(std::string_view name, std::string_view text);
engine::Isolation ParseIsolation(std::string_view name, std::string_view text);

// Changes are transactional. Values are immutable and shared between states, so a transaction that changes no setting
// pays nothing. Its session's fiber owns it.
class Settings {
 public:
  struct State {
    std::shared_ptr<const SettingValues> current;
    // `current` without the effects of SET LOCAL.
    std::shared_ptr<const SettingValues> after_commit;
  };

  Settings(const engine::Engine& engine, const SessionOptions& session_options);

  [[nodiscard]] const SettingValues& GetValues() const { return *state_.current; }
  [[nodiscard]] std::string GetText(SettingId setting) const;
  [[nodiscard]] TransactionModes& GetTransactionModes() { return transaction_modes_; }
  // Whether the server's role or the user's rights forbid writing.
  [[nodiscard]] bool IsWritingForbidden() const;

  // These three also accept the name of a custom setting, and otherwise throw as FindSetting does. The first returns
  // std::nullopt instead of throwing 42704 if `may_be_missing`.
  [[nodiscard]] std::optional<std::string> FindText(std::string_view name, bool may_be_missing) const;
  // Outside any transaction. Also sets the value that RESET returns to.
  void SetStartupValue(std::string_view name, std::string_view text);
  // An absent `text` resets the setting.
  void SetValue(std::string_view name, std::optional<std::string_view> text, bool is_local);
  // The caller has checked `role`. Empty for the session's user.
  void SetRole(std::string_view role, bool is_local);
  // Keeps the role.
  void ResetAll();

  [[nodiscard]] const State& GetState() const { return state_; }
  void RestoreState(State state) { state_ = std::move(state); }
  void EndTransaction(bool is_committed);

  // Sends the reported settings that changed since the last call, or all of them. Returns false if none can have.
  bool ReportChanges(Client& client);

 private:
  const engine::Engine& engine_;
  const SessionOptions& session_options_;
  std::shared_ptr<const SettingValues> startup_values_;
  std::shared_ptr<const SettingValues> committed_values_;
  State state_;
  // A custom setting that has ever been set exists, with an empty value, for the rest of the session.
  std::set<std::string, std::less<>> custom_names_;
  TransactionModes transaction_modes_;

  std::shared_ptr<const SettingValues> reported_values_;
  engine::Role reported_role_ = engine::Role::kStarting;
  // Outside this object, since few transactions use them.
  std::vector<std::string> reported_texts_ = std::vector<std::string>(SettingValues::kCount);
};

}  // namespace hexad::sql
