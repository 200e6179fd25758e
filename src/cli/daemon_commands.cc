#include <memory>

#include "cli/commands.h"
#include "cli/heap_options.h"
#include "daemon/daemon.h"
#include "runtime/system_environment.h"

namespace hexad::cli {
namespace {

void AddDaemonCommand(CLI::App& app, ProcessKind kind, const std::string& description) {
  const auto directory = std::make_shared<std::string>();
  app.add_subcommand(std::string(GetKindName(kind)), description)
      ->group("Processes")
      ->callback([kind, directory] {
        EnableAutomaticRestart();
        if (kind == ProcessKind::kServer || kind == ProcessKind::kProxy) UseHeapArena();
        if (kind == ProcessKind::kStorage) DelayHeapRelease();
        RunDaemon(kind, {std::filesystem::absolute(*directory)});
      })
      ->add_option("--dir", *directory, "The process's directory, written by `hexad init`")
      ->required()
      ->check(CLI::ExistingDirectory);
}

}  // namespace

void AddDaemonCommands(CLI::App& app) {
  AddDaemonCommand(app, ProcessKind::kEtcd, "Run an etcd member");
  AddDaemonCommand(app, ProcessKind::kStorage, "Run a storage node");
  AddDaemonCommand(app, ProcessKind::kController, "Run a controller");
  AddDaemonCommand(app, ProcessKind::kServer, "Run a database server");
  AddDaemonCommand(app, ProcessKind::kProxy, "Run a session proxy");
}

}  // namespace hexad::cli
