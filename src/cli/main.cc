#include <fmt/ranges.h>

#include <cstdio>
#include <exception>

#include "cli/bench_command.h"
#include "cli/commands.h"
#include "runtime/host/command_error.h"

namespace hexad::cli {
namespace {

constexpr int kUsageExitCode = 2;

// CLI11 reports a missing option or subcommand first, although the cause is usually a misspelled one.
std::string FormatUsageError(const CLI::App* app, const CLI::Error& error) {
  const std::vector<std::string> unknown_arguments = app->remaining(/*recurse=*/true);
  const std::string cause =
      unknown_arguments.empty() ? error.what() : fmt::format("unknown argument: {}", fmt::join(unknown_arguments, " "));
  return fmt::format("hexad: {}\nRun with --help for the usage.\n", cause);
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("Hexad: a relational database on storage with six copies in three sites.", "hexad");
  app.set_version_flag("--version", "hexad " HEXAD_VERSION);
  app.require_subcommand(1);
  app.failure_message(FormatUsageError);
  AddLocalCommands(app);
  AddClusterCommands(app);
  AddRecoverCommand(app);
  AddNodeCommands(app);
  AddMemberCommands(app);
  AddMetadataCommand(app);
  AddUserCommands(app);
  AddBackupCommands(app);
  AddBenchCommand(app);
  AddDaemonCommands(app);
  try {
    ThrowIfError(ConfigureLogging("error"), "configure logging");
    try {
      app.parse(argument_count, arguments);
    } catch (const CLI::Success& request) {
      // Prints the help or the version.
      app.exit(request);
    }
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw CommandError("the command has run, but its standard output could not be written");
    }
    return EXIT_SUCCESS;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  } catch (const std::exception& error) {
    fmt::print(stderr, "hexad: {}\n", error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace
}  // namespace hexad::cli

int main(int argument_count, char** arguments) {
  hexad::EndProcess(hexad::cli::RunCommandLine(argument_count, arguments));
}
