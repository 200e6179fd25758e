#include "rpc/session_link.h"

#include <gtest/gtest.h>

#include <optional>

#include "protocol/encoding.h"
#include "simulation/simulator.h"

namespace hexad {
namespace {

using Kind = SessionFrame::Kind;
using simulation::RunSimulated;
using simulation::WaitUntil;

// The server's end of a link, and the raw frames of the proxy's end. Never destroyed.
struct TestLink {
  explicit TestLink(Environment& environment, SessionLink::Options options = {}) {
    const std::unique_ptr<Listener> listener = environment.GetNetwork().Listen("test:1", Security::kMutualTls).value();
    peer.emplace(environment.GetNetwork().Connect("test:1", kNoDeadline).value());
    channel.emplace(listener->Accept().value());
    options.accept_session = [this](std::unique_ptr<SessionStream> session, const pb::ProxiedClient&) {
      sessions.push_back(std::move(session));
      return true;
    };
    link.emplace(*channel, std::move(options), counters);
    Spawn([this] { result = link->Run(); });
  }

  void SendFrame(const SessionFrame& frame) {
    QueueSessionFrame(frame, *peer);
    peer->Flush(kNoDeadline).IgnoreError();
  }

  // Skips heartbeats, and returns one after 100 ms of silence.
  SessionFrame ReceiveFrame() {
    for (absl::StatusOr<std::string_view> bytes; (bytes = peer->ReceiveFrame(GetTime() + 100ms)).ok();) {
      if (const SessionFrame frame = ParseSessionFrame(*bytes).value(); frame.kind != Kind::kHeartbeat) return frame;
    }
    return {};
  }

  Stream& OpenSession() {
    SendFrame({sessions.size() + 1, Kind::kOpen, {}});
    EXPECT_EQ(ReceiveFrame().kind, Kind::kAccept);
    return *sessions.back();
  }

  size_t ReceiveAllData() {
    size_t total_bytes = 0;
    for (SessionFrame frame; (frame = ReceiveFrame()).kind == Kind::kData;) total_bytes += frame.payload.size();
    return total_bytes;
  }

  absl::StatusCode WaitForResult() {
    WaitUntil([this] { return !result.ok(); }, 2s);
    return result.code();
  }

  std::optional<Channel> peer;
  std::optional<Channel> channel;
  SessionLink::Counters counters;
  std::optional<SessionLink> link;
  std::vector<std::unique_ptr<SessionStream>> sessions;
  absl::Status result;
};

std::string EncodeCredit(size_t credit_bytes) {
  std::string payload;
  AppendVarint(credit_bytes, payload);
  return payload;
}

std::string ReadOnce(Stream& session, size_t max_bytes = 100) {
  std::string buffer(max_bytes, '\0');
  const absl::StatusOr<size_t> size = session.Read(buffer, GetTime() + 100ms);
  return size.ok() ? buffer.substr(0, *size) : absl::IsDeadlineExceeded(size.status()) ? "timeout" : "closed";
}

void StartWrite(Stream& session, size_t size) {
  Spawn([&session, size] { session.Write(std::string(size, 'x'), kNoDeadline).IgnoreError(); });
}

TEST(SessionLink, SendsNoMoreThanTheWindow) {
  RunSimulated([](Environment& environment) {
    auto& test = *new TestLink(environment);
    StartWrite(test.OpenSession(), 2 * kSessionWindowBytes);
    EXPECT_EQ(test.ReceiveAllData(), kSessionWindowBytes);
    test.SendFrame({1, Kind::kCredit, EncodeCredit(1000)});
    EXPECT_EQ(test.ReceiveAllData(), 1000);
    // A close does not wait for the window.
    test.sessions[0]->Close();
    EXPECT_EQ(test.ReceiveFrame().kind, Kind::kClose);
  });
}

TEST(SessionLink, LetsOtherSessionsSendAfterOneTurn) {
  RunSimulated([](Environment& environment) {
    auto& test = *new TestLink(environment);
    Stream& large = test.OpenSession();
    Stream& small = test.OpenSession();
    StartWrite(large, kSessionWindowBytes);
    StartWrite(small, 1);
    EXPECT_EQ(test.ReceiveFrame().payload.size(), kSessionTurnBytes);
    EXPECT_EQ(test.ReceiveFrame().session_id, 2);
    EXPECT_EQ(test.ReceiveAllData(), kSessionWindowBytes - kSessionTurnBytes);
  });
}

TEST(SessionLink, ReturnsCreditOnlyForWhatHasBeenRead) {
  RunSimulated([](Environment& environment) {
    auto& test = *new TestLink(environment);
    Stream& unread = test.OpenSession();
    Stream& other = test.OpenSession();
    test.SendFrame({1, Kind::kData, std::string(kSessionWindowBytes, 'x')});
    test.SendFrame({2, Kind::kData, "abc"});
    EXPECT_EQ(ReadOnce(other), "abc");
    EXPECT_EQ(test.ReceiveFrame().kind, Kind::kHeartbeat);
    EXPECT_EQ(ReadOnce(unread, kSessionWindowBytes / 2).size(), kSessionWindowBytes / 2);
    EXPECT_EQ(test.ReceiveFrame().payload, EncodeCredit(kSessionWindowBytes / 2));
  });
}

TEST(SessionLink, DoesNotDelayAnUrgentSession) {
  RunSimulated([](Environment& environment) {
    auto& test = *new TestLink(environment, {.max_batch_interval = 1s});
    constexpr size_t kSessionCount = 2000;
    for (size_t index = 0; index < kSessionCount; ++index) test.OpenSession();
    const auto measure_delay = [&test](SessionStream& session) {
      const TimePoint start_time = GetTime();
      EXPECT_TRUE(session.TryWrite("x"));
      while (test.ReceiveFrame().kind != Kind::kData) {
      }
      return GetTime() - start_time;
    };
    // The link is paced from the next period on.
    for (const TimePoint end_time = GetTime() + 3 * SendPacer::kActivityPeriod; GetTime() < end_time;) {
      for (const auto& session : test.sessions) ASSERT_TRUE(session->TryWrite("x"));
      for (size_t index = 0; index < kSessionCount; ++index) ASSERT_EQ(test.ReceiveFrame().kind, Kind::kData);
    }
    SessionStream& session = *test.sessions.front();
    const Duration max_urgent_delay = kSessionCount * SendPacer::kIntervalPerSession / 4;
    session.MarkUrgent();
    EXPECT_LT(measure_delay(session), max_urgent_delay);
    EXPECT_GT(measure_delay(session), max_urgent_delay);
    // As a proxy learns of it.
    test.SendFrame({1, Kind::kUrgent, {}});
    Sleep(max_urgent_delay);
    EXPECT_LT(measure_delay(session), max_urgent_delay);
  });
}

TEST(SessionLink, DeliversWhatArrivedBeforeTheEnd) {
  RunSimulated([](Environment& environment) {
    auto& test = *new TestLink(environment);
    Stream& first = test.OpenSession();
    Stream& second = test.OpenSession();
    EXPECT_EQ(ReadOnce(first), "timeout");
    test.SendFrame({1, Kind::kData, "abcde"});
    test.SendFrame({1, Kind::kClose, {}});
    test.SendFrame({2, Kind::kData, "fg"});
    test.peer->Close();
    EXPECT_EQ(ReadOnce(first, 2), "ab");
    EXPECT_EQ(test.WaitForResult(), absl::StatusCode::kUnavailable);
    EXPECT_EQ(ReadOnce(first), "cde");
    EXPECT_EQ(ReadOnce(first), "closed");
    EXPECT_TRUE(second.IsClosedByPeer());
    EXPECT_FALSE(second.Write("h", kNoDeadline).ok());
    EXPECT_EQ(ReadOnce(second), "fg");
    EXPECT_EQ(test.link->GetLostSessionCount(), 1);
  });
}

TEST(SessionLink, SpawnsAReaderOnlyForDataOrTheEnd) {
  RunSimulated([](Environment& environment) {
    auto& test = *new TestLink(environment);
    Stream& session = test.OpenSession();
    const auto run_reader = [&](std::optional<SessionFrame> frame) {
      std::string input = "not spawned";
      test.sessions.back()->SpawnReader([&] { input = ReadOnce(session, 2); });
      if (frame) {
        Sleep(1s);
        EXPECT_EQ(input, "not spawned");
        test.SendFrame(*frame);
      }
      Sleep(100ms);
      return input;
    };
    EXPECT_EQ(run_reader(SessionFrame{1, Kind::kData, "abc"}), "ab");
    EXPECT_EQ(run_reader(std::nullopt), "c");
    EXPECT_EQ(run_reader(SessionFrame{1, Kind::kClose, {}}), "closed");
    EXPECT_EQ(run_reader(std::nullopt), "closed");
  });
}

TEST(SessionLink, EncodesRepliesOnlyForAProxyThatAcceptsThem) {
  for (const bool encodes_replies : {false, true}) {
    RunSimulated([&](Environment& environment) {
      auto& test = *new TestLink(environment, {.encodes_replies = encodes_replies});
      ASSERT_TRUE(test.OpenSession().Write({"Z\0\0\0\5I", 6}, kNoDeadline).ok());
      EXPECT_EQ(test.ReceiveFrame().kind, encodes_replies ? Kind::kReplies : Kind::kData);
    });
  }
}

TEST(SessionLink, EndsOnAFrameThatBreaksTheProtocol) {
  const std::string oversized_data(kSessionWindowBytes + 1, 'x');
  const std::string excess_credit = EncodeCredit(1);
  for (const SessionFrame& frame : {SessionFrame{1, Kind::kData, oversized_data},
                                    {1, Kind::kCredit, excess_credit},
                                    {1, Kind::kCredit, {}},
                                    {1, Kind::kOpen, {}},
                                    {1, Kind::kReplies, {"\1\0", 2}},
                                    {2, Kind::kOpen, "\xff"},
                                    {1, Kind{200}, {}}}) {
    RunSimulated([&](Environment& environment) {
      auto& test = *new TestLink(environment);
      Stream& session = test.OpenSession();
      test.SendFrame(frame);
      EXPECT_EQ(test.WaitForResult(), absl::StatusCode::kInvalidArgument);
      EXPECT_EQ(ReadOnce(session), "closed");
    });
  }
}

TEST(SessionLink, EndsAfterSilenceUnlessThePeerIsKnownToRun) {
  for (const bool is_alive : {false, true}) {
    RunSimulated([&](Environment& environment) {
      auto& test = *new TestLink(environment, {.is_peer_alive = [is_alive] { return is_alive; }});
      Sleep((is_alive ? SessionLink::kExtendedSilenceTimeout : SessionLink::kSilenceTimeout) - 100ms);
      EXPECT_TRUE(test.result.ok());
      EXPECT_EQ(test.WaitForResult(), absl::StatusCode::kDeadlineExceeded);
    });
  }
}

TEST(SessionLink, EndsOnceItsPeerFailsTheCheck) {
  RunSimulated([](Environment& environment) {
    absl::Status peer_status;
    auto& test = *new TestLink(environment, {.check_peer = [&] { return peer_status; }});
    test.OpenSession();
    peer_status = absl::PermissionDeniedError("revoked");
    Sleep(SessionLink::kHeartbeatPeriod);
    test.SendFrame({});
    EXPECT_EQ(test.WaitForResult(), absl::StatusCode::kPermissionDenied);
  });
}

// Returns the pacer's interval after `session_count` sessions have each sent twice in every period.
Duration MeasureInterval(SendPacer& pacer, TimePoint& now, size_t session_count) {
  std::vector<uint64_t> periods(session_count);
  for (int step = 0; step < 6; ++step) {
    now += SendPacer::kActivityPeriod / 2;
    for (uint64_t& period : periods) pacer.RecordActivity(period);
    pacer.RecordSend(now);
  }
  return pacer.GetNextSendTime() - now;
}

TEST(SendPacer, FollowsTheNumberOfActiveSessions) {
  SendPacer pacer(500us);
  TimePoint now;
  EXPECT_EQ(MeasureInterval(pacer, now, 7), 0us);
  EXPECT_EQ(MeasureInterval(pacer, now, 50), 200us);
  EXPECT_EQ(MeasureInterval(pacer, now, 1000), 500us);
  EXPECT_EQ(MeasureInterval(pacer, now, 1), 0us);
}

TEST(SendPacer, ForgetsTheSessionsAfterAPause) {
  SendPacer pacer(500us);
  TimePoint now;
  MeasureInterval(pacer, now, 1000);
  pacer.RecordSend(now += 1s);
  EXPECT_EQ(pacer.GetNextSendTime(), now);
}

}  // namespace
}  // namespace hexad
