#include "proxy/link_pool.h"

#include <gtest/gtest.h>

namespace hexad::proxy {
namespace {

size_t CountLinks(uint32_t loop_count, uint32_t proxy_count, size_t session_count) {
  pb::ServerRole report;
  report.set_session_loop_count(loop_count);
  report.set_proxy_count(proxy_count);
  return ComputeLinkCount(report, session_count);
}

TEST(LinkCount, IsOneForEachLoopWithFewProxies) {
  EXPECT_EQ(CountLinks(12, 1, 1), 12);
  EXPECT_EQ(CountLinks(12, 4, 5000), 12);
}

TEST(LinkCount, FallsWithManyProxiesUnlessOneHasManySessions) {
  EXPECT_EQ(CountLinks(12, 16, 100), 3);
  EXPECT_EQ(CountLinks(12, 50, 100), 1);
  EXPECT_EQ(CountLinks(12, 50, 2048), 12);
}

TEST(LinkCount, IsOneWithoutAReport) { EXPECT_EQ(CountLinks(0, 0, 0), 1); }

}  // namespace
}  // namespace hexad::proxy
