#include "unit/runtime/test_support.h"

#include <netinet/in.h>
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif
#include <sys/socket.h>

#include <algorithm>
#include <random>

namespace hexad {
namespace {

sockaddr_in MakeLoopbackAddress(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

}  // namespace

std::string ReadBytes(Stream& stream, size_t size) {
  std::string data(size, '\0');
  for (size_t offset = 0; offset < size;) {
    const absl::StatusOr<size_t> read_size = stream.Read(std::span(data).subspan(offset), GetTestDeadline());
    if (!read_size.ok()) {
      return data.substr(0, offset);
    }
    offset += *read_size;
  }
  return data;
}

std::string MakeRandomBytes(size_t size) {
  std::string data(size, '\0');
  std::ranges::generate(data, std::minstd_rand(size));
  return data;
}

ReservedPort::ReservedPort() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const int enabled = 1;
  setsockopt(socket_.GetNumber(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  sockaddr_in address = MakeLoopbackAddress(0);
  socklen_t size = sizeof(address);
  HEXAD_CHECK(bind(socket_.GetNumber(), reinterpret_cast<sockaddr*>(&address), size) == 0);
  getsockname(socket_.GetNumber(), reinterpret_cast<sockaddr*>(&address), &size);
  port_ = ntohs(address.sin_port);
}

std::string ReservedPort::GetAddress(std::string_view host) const { return fmt::format("{}:{}", host, port_); }

FileDescriptor ReservedPort::ConnectSocket() const {
  FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = MakeLoopbackAddress(port_);
  HEXAD_CHECK(connect(client.GetNumber(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
  return client;
}

RuntimeTest::RuntimeTest() {
  std::string path = testing::TempDir() + "hexad_runtime_XXXXXX";
  HEXAD_CHECK(mkdtemp(path.data()) != nullptr);
  directory_ = path;
}

RuntimeTest::~RuntimeTest() { std::filesystem::remove_all(directory_); }

SystemOptions RuntimeTest::WriteTlsFiles(const std::string& name, const Credentials& authority,
                                         std::chrono::seconds validity, HolderKind kind) const {
  SystemOptions options{.ca_file = directory_ / (name + "-ca.pem"),
                        .certificate_file = directory_ / (name + ".pem"),
                        .key_file = directory_ / (name + ".key")};
  EXPECT_THAT(ReplaceFileDurably(options.ca_file, authority.certificate_pem, 0644), IsOk());
  const Credentials credentials =
      GetValue(IssueCertificate(authority, name, {"localhost", "127.0.0.1"}, validity, kind));
  EXPECT_THAT(WriteCredentials(credentials, options.certificate_file, options.key_file), IsOk());
  return options;
}

SystemEnvironment& RuntimeTest::CreateEnvironment(const SystemOptions& options) {
  return *GetValue(CreateSystemEnvironment(options));
}

}  // namespace hexad

// The tests' loops keep running, so static destructors must not.
int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  HEXAD_CHECK(hexad::ConfigureLogging("info").ok());
  const int exit_code = RUN_ALL_TESTS();
#ifdef __SANITIZE_ADDRESS__
  __lsan_do_leak_check();
#endif
  hexad::EndProcess(exit_code);
}
