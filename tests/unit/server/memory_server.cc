// Serves an empty database on an in-memory volume, for trying clients and profiling without a cluster.
//
//   memory_server PORT [SESSION_THREAD_COUNT]
//   psql "host=127.0.0.1 port=PORT user=hexad password=password"

#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "absl/strings/numbers.h"
#include "runtime/certificates.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/system_environment.h"
#include "unit/server/memory_database.h"

namespace hexad::server {
namespace {

absl::Status Serve(const FrontendOptions& options) {
  std::string directory = std::filesystem::temp_directory_path() / "hexad-memory-server-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return absl::InternalError("cannot create a temporary directory");
  const SystemOptions system_options = {.ca_file = directory + "/ca.crt",
                                        .certificate_file = directory + "/server.crt",
                                        .key_file = directory + "/server.key"};
  HEXAD_ASSIGN_OR_RETURN(const Credentials authority, GenerateCertificateAuthority("memory-server-ca"));
  HEXAD_ASSIGN_OR_RETURN(const Credentials credentials, IssueCertificate(authority, "memory-server", {"127.0.0.1"}));
  HEXAD_RETURN_IF_ERROR(WriteCredentials(authority, system_options.ca_file, directory + "/ca.key"));
  HEXAD_RETURN_IF_ERROR(WriteCredentials(credentials, system_options.certificate_file, system_options.key_file));
  HEXAD_RETURN_IF_ERROR(ConfigureLogging("info"));
  HEXAD_ASSIGN_OR_RETURN(SystemEnvironment* const environment, CreateSystemEnvironment(system_options));

  environment->RunUntilSignal(
      [&] {
        MemoryDatabase database(*environment, options);
        database.StartVolume();
        database.StartFrontend();
        while (true) {
          Sleep(1s);
          database.GetStorage().CollectVersions();
        }
      },
      [] {});
  std::filesystem::remove_all(directory);
  return absl::OkStatus();
}

}  // namespace
}  // namespace hexad::server

int main(int argc, char** argv) {
  hexad::server::FrontendOptions options = {.require_tls = false};
  if (argc < 2 || argc > 3 || (argc == 3 && !absl::SimpleAtoi(argv[2], &options.session_thread_count))) {
    fmt::print(stderr, "usage: memory_server PORT [SESSION_THREAD_COUNT]\n");
    return EXIT_FAILURE;
  }
  options.client_address = fmt::format("127.0.0.1:{}", argv[1]);
  const absl::Status status = hexad::server::Serve(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", hexad::GetMessage(status));
  hexad::EndProcess(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}
