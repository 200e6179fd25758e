#include <fmt/ranges.h>

#include <cstdio>
#include <cstring>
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

// Returns the arguments in the reverse order that CLI11 takes. Overwrites each connection string in the originals,
// which every local user can read, because it may have a password.
std::vector<std::string> TakeArguments(int argument_count, char** arguments) {
  std::vector<std::string> copies(arguments + 1, arguments + argument_count);
  bool has_dsn_values = false;
  for (size_t index = 0; index < copies.size(); ++index) {
    const bool is_option = copies[index].starts_with("--");
    if (is_option) has_dsn_values = copies[index].starts_with("--dsn") || copies[index].starts_with("--read-dsn");
    const size_t offset = is_option ? std::min(copies[index].find('='), copies[index].size() - 1) + 1 : 0;
    if (has_dsn_values) std::memset(arguments[index + 1] + offset, 'x', copies[index].size() - offset);
  }
  return {copies.rbegin(), copies.rend()};
}

int RunCommandLine(int argument_count, char** arguments) {
  std::vector<std::string> reversed_arguments = TakeArguments(argument_count, arguments);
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
      app.parse(reversed_arguments);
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
