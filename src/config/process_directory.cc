#include "config/process_directory.h"

#include <spdlog/spdlog.h>

#include <boost/crc.hpp>

#include "runtime/host/command_error.h"
#include "runtime/system/boot_directory.h"

namespace hexad {

std::string ProcessDirectory::ReadClusterId() const {
  const std::string certificate = ReadFile(GetCaFile());
  boost::crc_32_type checksum;
  checksum.process_bytes(certificate.data(), certificate.size());
  return fmt::format("{:08x}", checksum.checksum());
}

std::optional<Path> ProcessDirectory::CreateBootDirectory() const {
  absl::StatusOr<Path> directory = hexad::CreateBootDirectory(path, ReadClusterId());
  if (directory.ok()) return *std::move(directory);
  spdlog::warn("every restart will count as a reboot: {}", GetMessage(directory.status()));
  return std::nullopt;
}

void ProcessDirectory::RemoveBootDirectory() const {
  // A process that has not been initialized has never run.
  if (!std::filesystem::exists(GetCaFile())) return;
  ThrowIfError(hexad::RemoveBootDirectory(path, ReadClusterId()), "remove the restart marker of " + path.string());
}

SystemEnvironment& ProcessDirectory::CreateEnvironment(SystemOptions options) const {
  options.ca_file = GetCaFile();
  options.certificate_file = GetCredentialsFile();
  options.key_file = GetCredentialsFile();
  return *GetValueOrThrow(CreateSystemEnvironment(options), "start with the files in " + path.string());
}

}  // namespace hexad
