#include "config/process_directory.h"

#include <boost/crc.hpp>

#include "runtime/host/command_error.h"

namespace hexad {

std::string ProcessDirectory::ReadClusterId() const {
  const std::string certificate = ReadFile(GetCaFile());
  boost::crc_32_type checksum;
  checksum.process_bytes(certificate.data(), certificate.size());
  return fmt::format("{:08x}", checksum.checksum());
}

SystemEnvironment& ProcessDirectory::CreateEnvironment(SystemOptions options) const {
  options.ca_file = GetCaFile();
  options.certificate_file = GetCredentialsFile();
  options.key_file = GetCredentialsFile();
  return *GetValueOrThrow(CreateSystemEnvironment(options), "start with the files in " + path.string());
}

}  // namespace hexad
