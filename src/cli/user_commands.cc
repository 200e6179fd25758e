#include <algorithm>
#include <iostream>
#include <memory>

#include "cli/commands.h"
#include "daemon/access_control.h"
#include "metadata/utf8.h"
#include "runtime/connect_error.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "server/scram.h"
#include "server/users.pb.h"
#include "sql/types/conversion.h"

namespace hexad::cli {
namespace {

constexpr size_t kMaxUserNameBytes = 63;
constexpr Duration kEvictionTimeout = 3s;

struct UserOptions {
  std::string name;
  bool is_read_only = false;
  bool is_restricted = false;
  bool read_password_from_stdin = false;
};

std::string ObtainPassword(const UserOptions& options) {
  if (!options.read_password_from_stdin) return GeneratePassword();
  std::string password;
  std::getline(std::cin, password);
  if (password.ends_with('\r')) password.pop_back();
  if (password.empty()) throw CommandError("--password-stdin: the first line of the input is empty");
  ThrowIfError(server::CheckNewPassword(password), "use the input of --password-stdin");
  return password;
}

void ReportPassword(const ClusterDirectory& cluster, const UserOptions& options, const std::string& password) {
  if (options.name == kInitialUserName) WriteFile(cluster.GetPasswordFile(), password + "\n", kSecretFileMode);
  if (!options.read_password_from_stdin) fmt::print("{}\n", password);
}

std::vector<pb::User> ListUsers(ClusterClient& client) {
  std::vector<pb::User> users =
      GetValueOrThrow(client.GetStore().ListEditableUsers(GetTime() + kRequestTimeout), "read the users from etcd");
  std::erase_if(users, std::mem_fn(&pb::User::is_removed));
  return users;
}

void CreateUser(const ClusterDirectory& cluster, ClusterClient& client, const UserOptions& options) {
  const auto is_control_character = [](unsigned char character) { return std::iscntrl(character) != 0; };
  if (options.name.empty() || options.name.size() > kMaxUserNameBytes || !metadata::IsValidUtf8(options.name) ||
      std::ranges::any_of(options.name, is_control_character)) {
    throw CommandError("NAME: expected 1 to {} bytes of UTF-8 without control characters, got {:?}", kMaxUserNameBytes,
                       options.name);
  }
  // GRANT reads the first as every role, and SET ROLE the second as no role. The prefix is that of built-in roles.
  if (options.name == "public" || options.name == "none" || options.name.starts_with("pg_")) {
    throw CommandError("NAME: {:?} is reserved in SQL, as are public, none and the prefix pg_", options.name);
  }
  const std::string password = ObtainPassword(options);
  pb::User user;
  user.set_name(options.name);
  user.set_id(sql::LoadBigEndian<uint64_t>(server::GenerateSecret(sizeof(uint64_t))));
  user.set_is_id_in_principal(true);
  user.set_scram_verifier(server::CreateScramVerifier(password));
  user.set_is_read_only(options.is_read_only);
  user.set_is_restricted(options.is_restricted);
  WaitForPrecondition([&]() -> std::string {
    const absl::Status status = client.GetStore().CreateUser(user, GetTime() + kRequestTimeout);
    if (status.ok()) return "";
    std::string problem = fmt::format("cannot create the user {}: {}", options.name, GetMessage(status));
    if (absl::IsUnknown(status) || absl::IsUnavailable(status)) return problem;
    // An attempt with an unknown outcome may have created it. The random salt identifies that attempt's verifier.
    if (absl::IsAlreadyExists(status) &&
        std::ranges::count(ListUsers(client), user.scram_verifier(), &pb::User::scram_verifier) > 0) {
      return "";
    }
    throw CommandError("{}", problem);
  });
  ReportPassword(cluster, options, password);
  if (const absl::Status status = SaveUsersOnNodes(client, /*retry_duration=*/0s); !status.ok()) {
    fmt::print(stderr, "warning: a rebuild of etcd could lose the user {}: {}\n", options.name, GetMessage(status));
  }
}

void ChangePassword(const ClusterDirectory& cluster, ClusterClient& client, const UserOptions& options) {
  std::vector<pb::User> users = ListUsers(client);
  const auto user = std::ranges::find(users, options.name, &pb::User::name);
  if (user == users.end()) throw CommandError("there is no user {:?}", options.name);
  const std::string password = ObtainPassword(options);
  user->set_scram_verifier(server::CreateScramVerifier(password));
  ThrowIfError(client.GetStore().SaveUser(*user, GetTime() + kRequestTimeout), "save the password in etcd");
  ReportPassword(cluster, options, password);
  if (const absl::Status status = SaveUsersOnNodes(client); !status.ok()) {
    throw CommandError("the password of {} is changed, but a rebuild of etcd could undo that: {}", options.name,
                       GetMessage(status));
  }
}

// Servers read the users from etcd by themselves, but only after this command's end, and not while they are cut off.
void EvictUser(ClusterClient& client, const std::string& name) {
  pb::EvictUserRequest request;
  request.set_name(name);
  const ProcessList servers = client.GetConfig().ListProcesses(ProcessKind::kServer);
  RunConcurrently(servers.size(), servers.size(), [&](size_t index) {
    const absl::Status status =
        client.GetRpcClient(*servers[index]).Call<pb::EvictUserReply>(request, GetTime() + kEvictionTimeout).status();
    if (status.ok() || HasConnectError(status, ConnectError::kRefused)) return;
    fmt::print(stderr,
               "warning: {} has not confirmed the removal: {}. It ends the user's sessions when it next reads etcd, or "
               "when you repeat this command\n",
               servers[index]->name, GetMessage(status));
  });
}

void RemoveUser(ClusterClient& client, const std::string& name) {
  bool may_have_removed = false;
  absl::Status status;
  WaitForPrecondition([&]() -> std::string {
    status = client.GetStore().RemoveUser(name, GetTime() + kRequestTimeout);
    if (status.ok() || absl::IsNotFound(status)) return "";
    std::string problem = fmt::format("cannot remove the user {}: {}", name, GetMessage(status));
    if (!absl::IsUnknown(status) && !absl::IsUnavailable(status)) throw CommandError("{}", problem);
    may_have_removed |= absl::IsUnknown(status);
    return problem;
  });
  // Also if etcd has no such user: an earlier command may not have reached every server, or enough nodes.
  EvictUser(client, name);
  if (const absl::Status save_status = SaveUsersOnNodes(client); !save_status.ok()) {
    throw CommandError("etcd has no user {:?} now, but a rebuild of etcd could bring one back: {}", name,
                       GetMessage(save_status));
  }
  if (!status.ok() && !may_have_removed) throw CommandError("{}", GetMessage(status));
}

void PrintUsers(const ClusterDirectory&, ClusterClient& client) {
  for (const pb::User& user : ListUsers(client)) {
    fmt::print("{}\t{}{}\n", user.name(), user.is_read_only() ? "read-only" : "read-write",
               user.is_restricted() ? "\trestricted" : "");
  }
}

}  // namespace

void AddUserCommands(CLI::App& app) {
  const auto options = std::make_shared<UserOptions>();
  CLI::App& group = AddCommandGroup(app, "user", "Manage database users");
  CLI::App& create = AddClientCommand(
      group, "create", "Create a user, and print the generated password",
      [options](const ClusterDirectory& cluster, ClusterClient& client) { CreateUser(cluster, client, *options); });
  create.add_flag("--read-only", options->is_read_only, "Refuse the user's writes");
  create.add_flag("--restricted", options->is_restricted, "Allow the user only what GRANT gives it");
  CLI::App& password = AddClientCommand(
      group, "password", "Change a user's password, and print the generated one",
      [options](const ClusterDirectory& cluster, ClusterClient& client) { ChangePassword(cluster, client, *options); });
  for (CLI::App* command : {&create, &password}) {
    command->add_option("NAME", options->name, "The user")->required();
    command->add_flag("--password-stdin", options->read_password_from_stdin,
                      "Read a password of at least 12 characters instead of generating one");
  }
  AddClientCommand(group, "remove", "Remove a user, and end that user's sessions on every server",
                   [options](const ClusterDirectory&, ClusterClient& client) { RemoveUser(client, options->name); })
      .add_option("NAME", options->name, "The user")
      ->required();
  AddClientCommand(group, "list", "List the users", PrintUsers);
}

}  // namespace hexad::cli
