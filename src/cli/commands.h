// The subcommands of `hexad`. Their callbacks throw CommandError.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <string>

#include "config/cluster_directory.h"
#include "daemon/admin/backup_setup.h"
#include "daemon/admin/cluster_client.h"

namespace hexad::cli {

// etcd, storage, controller, server, proxy
void AddDaemonCommands(CLI::App& app);
// init, dsn, status, verify, switchover, certificates
void AddClusterCommands(CLI::App& app);
// node, copy
void AddNodeCommands(CLI::App& app);
void AddCheckDiskCommand(CLI::App& node_group);
void AddDeclareLostCommand(CLI::App& node_group);
void AddRecoverCommand(CLI::App& app);
void AddMemberCommands(CLI::App& app);
void AddMetadataCommand(CLI::App& app);
void AddUserCommands(CLI::App& app);
void AddBackupCommands(CLI::App& app);
// Adds --restore-from and its companions, and returns it. `request` outlives the command.
CLI::Option* AddRestoreOptions(CLI::App& command, RestoreRequest& request);
void AddLocalCommands(CLI::App& app);
void AddDsnCommand(CLI::App& parent);

using ClusterAction = std::function<void(const ClusterDirectory&)>;

// Adds a subcommand that loads the cluster named by --dir, and runs `action`.
CLI::App& AddDirectoryCommand(CLI::App& parent, const std::string& name, const std::string& description,
                              ClusterAction action);
// The same, but refuses a local cluster while a copy of its directory is running, which `action` would reach instead.
CLI::App& AddClusterCommand(CLI::App& parent, const std::string& name, const std::string& description,
                            ClusterAction action);
// The same, for an action that runs in a fiber and connects to the cluster as its operator.
CLI::App& AddClientCommand(CLI::App& parent, const std::string& name, const std::string& description,
                           ClientAction action);

// Adds a subcommand that only groups others.
CLI::App& AddCommandGroup(CLI::App& parent, const std::string& name, const std::string& description);

CLI::App& AddVerifyCommand(CLI::App& app);

// etcd's peer port checks no revocations, so a revoked member gives up its identity, as in `hexad member replace`.
// `name` is an etcd member, or is not in the cluster file. Throws CommandError if it still votes.
void RemoveRevokedVoter(const ClusterDirectory& cluster, ClusterClient& client, const std::string& name);

// The storage nodes and etcd members that `targets` name, directly or as site-NAME, each once. Throws CommandError.
ProcessList ResolveDiskTargets(const ClusterConfig& config, const std::vector<std::string>& targets);

// Tells the operator how to start `process` on its host.
void PrintStartInstruction(const ClusterDirectory& cluster, const ProcessConfig& process);

// Accepts what ParseSize accepts.
CLI::Validator CreateSizeValidator();

}  // namespace hexad::cli
