#include "runtime/system/log_sink.h"

#include <fcntl.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

// The parameter holds the flags of the pipe's writing end.
class LogSinkTest : public testing::TestWithParam<int> {
 protected:
  LogSinkTest() {
    std::array<int, 2> descriptors{};
    HEXAD_CHECK(pipe2(descriptors.data(), O_CLOEXEC) == 0 && fcntl(descriptors[1], F_SETFL, GetParam()) == 0);
    reader_ = FileDescriptor(descriptors[0]);
    logger_.sinks().push_back(NonBlockingLogSink::Create(descriptors[1]));
  }

  std::string ReadUntil(std::string_view suffix) {
    std::string text;
    for (std::array<char, 65536> buffer{}; !text.ends_with(suffix);) {
      const ssize_t size = read(reader_.GetNumber(), buffer.data(), buffer.size());
      HEXAD_CHECK(size > 0);
      text.append(buffer.data(), size);
    }
    return text;
  }

  FileDescriptor reader_;
  spdlog::logger logger_{"test"};
};

TEST_P(LogSinkTest, StalledReaderBlocksNothingAndLearnsWhatWasDropped) {
  const std::string message(1000, 'x');
  const size_t message_count = 3 * NonBlockingLogSink::kMaxBufferedBytes / message.size();
  for (size_t index = 0; index < message_count; ++index) logger_.info(message);
  logger_.flush();

  // If the thread first ran late, it has reported drops before it blocked, and ordinary messages may come last.
  size_t accounted_count = 0;
  size_t report_count = 0;
  while (accounted_count < message_count) {
    std::istringstream lines(ReadUntil("\n"));
    for (std::string line; std::getline(lines, line);) {
      accounted_count += line == message ? 1 : std::stoul(line.substr(line.find(' ')));
      report_count += line.ends_with("was not read");
    }
  }
  EXPECT_EQ(accounted_count, message_count);
  EXPECT_GT(report_count, 0);
  logger_.info("resumed");
  EXPECT_EQ(ReadUntil("\n"), "resumed\n");
}

TEST_P(LogSinkTest, ClosedReaderBlocksNothing) {
  ConfigureProcess();
  logger_.info("first");
  EXPECT_EQ(ReadUntil("\n"), "first\n");
  reader_ = FileDescriptor();
  for (int index = 0; index < 100; ++index) {
    logger_.info("lost");
    logger_.flush();
  }
}

INSTANTIATE_TEST_SUITE_P(Pipes, LogSinkTest, testing::Values(0, O_NONBLOCK));

}  // namespace
}  // namespace hexad
