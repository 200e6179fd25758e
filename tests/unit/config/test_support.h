#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

#include "config/cluster_config.h"
#include "runtime/host/command_error.h"
#include "runtime/host/units.h"

namespace hexad {

inline constexpr MachineResources kTestMachine{.core_count = 8, .memory_bytes = 32 * kGibibyte};

inline auto ThrowsCommandError(const std::string& expected_text) {
  return testing::ThrowsMessage<CommandError>(testing::HasSubstr(expected_text));
}

// The smallest valid cluster file. Each process has a host of its own, and each table has four lines.
inline std::string CreateMinimalClusterText() {
  std::string text;
  int host_index = 0;
  for (const std::string_view name : {"etcd-a1", "controller-a1", "server-a1", "storage-a1", "storage-a2", "storage-b1",
                                      "storage-b2", "storage-c1", "storage-c2"}) {
    const size_t dash_index = name.find('-');
    text += fmt::format("[[{}]]\nname = '{}'\nsite = '{}'\nhost = '192.0.2.{}'\n", name.substr(0, dash_index), name,
                        name[dash_index + 1], ++host_index);
  }
  return text;
}

class TemporaryDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "hexad-cli-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    directory = pattern;
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  Path directory;
};

}  // namespace hexad
