#include "cli/commands.h"

#include <memory>

#include "runtime/host/units.h"
#include "tools/local/local_cluster.h"

namespace hexad::cli {

CLI::App& AddDirectoryCommand(CLI::App& parent, const std::string& name, const std::string& description,
                              ClusterAction action) {
  const auto location = std::make_shared<std::string>();
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("--dir", *location, "The cluster file, or the directory that holds cluster.toml")
      ->type_name("PATH")
      ->envname("HEXAD_DIR")
      ->required();
  command.callback([location, action = std::move(action)] { action(ClusterDirectory::Load(*location)); });
  return command;
}

CLI::App& AddClusterCommand(CLI::App& parent, const std::string& name, const std::string& description,
                            ClusterAction action) {
  return AddDirectoryCommand(parent, name, description, [action = std::move(action)](const ClusterDirectory& cluster) {
    if (cluster.GetConfig().is_local && std::filesystem::exists(cluster.GetPasswordFile())) {
      LocalCluster(cluster).CheckNoCopyIsRunning();
    }
    action(cluster);
  });
}

CLI::App& AddClientCommand(CLI::App& parent, const std::string& name, const std::string& description,
                           ClientAction action) {
  return AddClusterCommand(parent, name, description, [action = std::move(action)](const ClusterDirectory& cluster) {
    RunClientAction(cluster, action);
  });
}

CLI::App& AddCommandGroup(CLI::App& parent, const std::string& name, const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

void PrintStartInstruction(const ClusterDirectory& cluster, const ProcessConfig& process) {
  fmt::print("Copy {} to {}, and run `hexad {} --dir {}` there.\n", cluster.GetProcessDirectory(process).path.string(),
             process.host, GetKindName(process.kind), process.name);
  std::fflush(stdout);
}

CLI::Validator CreateSizeValidator() {
  const auto describe_error = [](const std::string& text) {
    return ParseSize(text) ? "" : fmt::format("expected a size such as 512MiB or 10GiB, got {:?}", text);
  };
  return {describe_error, "SIZE"};
}

}  // namespace hexad::cli
