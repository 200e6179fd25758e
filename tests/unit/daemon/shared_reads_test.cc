#include "daemon/etcd/shared_reads.h"

#include <gtest/gtest.h>

#include "daemon/etcd/member_records.h"
#include "metadata/etcd_client.h"
#include "metadata/revocations.h"
#include "runtime/fiber.h"
#include "simulation/simulator.h"

namespace hexad {
namespace {

class SharedReadsTest : public testing::Test {
 protected:
  void RunTest(const std::function<void()>& body) {
    simulator_.RunFiber([&](Environment&) { body(); });
  }

  // Returns the number of the forwarded request whose response was returned.
  int SendRequest(const metadata::KeyValueTransaction& transaction, bool accepts_recent_response = true) {
    const auto forward_request = [&]() -> absl::StatusOr<HttpResponse> {
      const int request_number = ++forwarded_count_;
      Sleep(latency_);
      return HttpResponse{.status_code = status_code_, .body = std::to_string(request_number)};
    };
    return std::stoi(
        reads_.ServeRequest(metadata::EncodeTransaction(transaction), accepts_recent_response, forward_request)->body);
  }

  simulation::Simulator simulator_{1};
  SharedReads reads_;
  const metadata::KeyValueTransaction revocation_read_ = metadata::CreateRevocationRead();
  int forwarded_count_ = 0;
  Duration latency_ = 1ms;
  unsigned status_code_ = 200;
};

TEST_F(SharedReadsTest, EachPollIsForwardedOnceInMaxAge) {
  RunTest([&] {
    for (int index = 0; index < 10; ++index) {
      EXPECT_EQ(SendRequest(revocation_read_), 1);
      EXPECT_EQ(SendRequest(CreateMemberRecordRead()), 2);
    }
    Sleep(SharedReads::kMaxAge);
    EXPECT_EQ(SendRequest(revocation_read_), 3);
  });
}

TEST_F(SharedReadsTest, AgeCountsFromStartOfRead) {
  RunTest([&] {
    latency_ = 2 * SharedReads::kMaxAge;
    EXPECT_EQ(SendRequest(revocation_read_), 1);
    EXPECT_EQ(SendRequest(revocation_read_), 2);
  });
}

TEST_F(SharedReadsTest, OtherClientsGetFreshResponsesAndShareThem) {
  RunTest([&] {
    EXPECT_EQ(SendRequest(revocation_read_), 1);
    EXPECT_EQ(SendRequest(revocation_read_, /*accepts_recent_response=*/false), 2);
    EXPECT_EQ(SendRequest(revocation_read_), 2);
  });
}

TEST_F(SharedReadsTest, OtherRequestsAndErrorsAreNotShared) {
  RunTest([&] {
    EXPECT_EQ(SendRequest({.reads = {{"/hexad/volume"}}}), 1);
    EXPECT_EQ(SendRequest({.reads = {{"/hexad/volume"}}}), 2);
    status_code_ = 503;
    EXPECT_EQ(SendRequest(revocation_read_), 3);
    EXPECT_EQ(SendRequest(revocation_read_), 4);
  });
}

}  // namespace
}  // namespace hexad
