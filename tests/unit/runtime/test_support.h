#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <memory>
#include <string>

#include "runtime/certificates.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "runtime/system/file_descriptor.h"
#include "runtime/system_environment.h"

namespace hexad {

template <typename Value>
Value GetValue(absl::StatusOr<Value> result) {
  HEXAD_CHECK(result.ok(), "{}", GetMessage(result.status()));
  return *std::move(result);
}

MATCHER(IsOk, "") { return arg.ok(); }
MATCHER_P2(HasError, code, text, "") {
  return arg.code() == code && GetMessage(arg).find(text) != std::string_view::npos;
}

// A deadline that only a failing test reaches.
inline TimePoint GetTestDeadline() { return GetTime() + 60s; }

// Returns `size` bytes of what `stream` delivers, or fewer after an error.
std::string ReadBytes(Stream& stream, size_t size);
std::string MakeRandomBytes(size_t size);

// A loopback port that is bound but not listening: connections are refused, and only this test can listen on it.
class ReservedPort {
 public:
  ReservedPort();
  [[nodiscard]] std::string GetAddress(std::string_view host = "127.0.0.1") const;
  // Returns a blocking socket without TLS.
  [[nodiscard]] FileDescriptor ConnectSocket() const;

 private:
  FileDescriptor socket_;
  uint16_t port_;
};

class RuntimeTest : public testing::Test {
 protected:
  RuntimeTest();
  ~RuntimeTest() override;

  // Writes a certificate issued by `authority`, and returns options that name it and trust only `authority`.
  [[nodiscard]] SystemOptions WriteTlsFiles(const std::string& name, const Credentials& authority,
                                            std::chrono::seconds validity = kDefaultCertificateValidity,
                                            HolderKind kind = HolderKind::kServer) const;
  static SystemEnvironment& CreateEnvironment(const SystemOptions& options = {});

  std::filesystem::path directory_;
  const Credentials authority_ = GetValue(GenerateCertificateAuthority("test authority"));
};

}  // namespace hexad
