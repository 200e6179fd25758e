// `hexad node check-disk`: the offline check and the salvage of a storage node's data directory.
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <memory>
#include <system_error>

#include "cli/commands.h"
#include "config/process_directory.h"
#include "runtime/host/command_error.h"
#include "runtime/host/files.h"
#include "runtime/host/machine.h"
#include "runtime/system_environment.h"
#include "storage/copy/manifest.h"
#include "storage/disk_check.h"

namespace hexad::cli {
namespace {

struct CheckDiskOptions {
  std::string directory;
  bool accepts_data_loss = false;
};

void CheckOrSalvageDisk(Environment& environment, const ProcessConfig& node, bool accepts_data_loss) {
  const absl::StatusOr<storage::DiskCheckResult> result = storage::CheckDisk(environment, node.storage);
  ThrowIfError(result.status(), "check the data directory of " + node.name);
  for (const std::string& description : result->damage_descriptions) fmt::print("{}: {}\n", node.name, description);
  if (result->has_damaged_tail) {
    fmt::print("{}: the last WAL group is incomplete, as after a power loss, and a start drops it\n", node.name);
  }
  if (accepts_data_loss) {
    ThrowIfError(storage::RequestSalvage(environment, node.storage), "salvage the data directory of " + node.name);
    fmt::print("The next start of {} skips damaged WAL groups, and accepts a WAL that is too short\n", node.name);
  } else if (result->damage_descriptions.empty()) {
    fmt::print("The data directory of {} is usable\n", node.name);
  } else {
    throw CommandError(
        "the data directory of {} is damaged. Start the node while the others run, and it is rebuilt from them (no "
        "risk). If the WALs of four copies of a segment are damaged, repeat this command with --accept-data-loss "
        "instead, which can lose commits",
        node.name);
  }
}

// The node could not open a file that root has created in `directory`.
void SwitchToOwner(const Path& directory) {
  if (geteuid() != 0) return;
  struct stat directory_attributes = {};
  const bool has_directory = stat(directory.c_str(), &directory_attributes) == 0;
  // The directory may be a mount point that root owns, and that the node uses through its group.
  struct stat attributes = {};
  if (stat((directory / storage::kManifestFileName).c_str(), &attributes) != 0) attributes = directory_attributes;
  if (!has_directory ||
      (attributes.st_uid != 0 && (setgroups(1, &directory_attributes.st_gid) != 0 || setgid(attributes.st_gid) != 0 ||
                                  setuid(attributes.st_uid) != 0))) {
    throw CommandError("cannot switch to the owner of {}: {}", directory.string(),
                       std::generic_category().message(errno));
  }
}

void RunCheckDisk(const CheckDiskOptions& options) {
  const ProcessDirectory directory{std::filesystem::absolute(options.directory)};
  const Path file = directory.GetConfigFile();
  const ClusterConfig config = ParseClusterConfig(ParseToml(ReadFile(file), file), DetectMachineResources());
  const ProcessConfig& node = config.GetProcess(ProcessKind::kStorage, config.own_name);
  const Path data_directory = directory.GetDataDirectory(node);
  // The environment would create it.
  if (!std::filesystem::is_directory(data_directory)) {
    throw CommandError("--dir: the data directory {} does not exist", data_directory.string());
  }
  SwitchToOwner(data_directory);
  const absl::StatusOr<SystemEnvironment*> environment = CreateSystemEnvironment({.data_directory = data_directory});
  ThrowIfError(environment.status(), fmt::format("open the data directory of {}, which must be stopped", node.name));
  (*environment)->RunFiber([&] { CheckOrSalvageDisk(**environment, node, options.accepts_data_loss); });
}

}  // namespace

void AddCheckDiskCommand(CLI::App& node_group) {
  const auto options = std::make_shared<CheckDiskOptions>();
  CLI::App& command = *node_group.add_subcommand(
      "check-disk", "On a stopped node's host: check the files that its next start reads, without changing them");
  command.callback([options] { RunCheckDisk(*options); });
  command.add_option("--dir", options->directory, "The node's directory, as for `hexad storage`")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_flag("--accept-data-loss", options->accepts_data_loss,
                   "Have the next start use what is left of a damaged or restored WAL. This can lose acknowledged "
                   "commits");
}

}  // namespace hexad::cli
