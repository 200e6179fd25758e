// The PostgreSQL protocol, through the real front end, SQL layer and engine. Every input must end in well-formed
// replies without an internal error, and leave the server able to serve the next client.

#include <gmock/gmock.h>

#include "absl/strings/str_split.h"
#include "engine/error.h"
#include "fuzz/fuzzer.h"
#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;
using testing::Not;

// Reads until the server is silent or has closed the connection.
std::string ReadAllReplies(TestClient& client) {
  std::string transcript;
  std::string reply;
  do {
    reply = client.ReadReply(20ms);
    transcript += reply + ' ';
  } while (!reply.empty() && !reply.ends_with("EOF"));
  EXPECT_THAT(transcript, Not(HasSubstr(":XX00")));
  return transcript;
}

bool HasError(std::string_view transcript) {
  return transcript.find("E:") != std::string_view::npos || transcript.find("EOF") != std::string_view::npos;
}

void RunWithDatabase(const std::function<void(Environment&)>& body) {
  simulation::Simulator simulator(fuzz::GetSeed(), {.fiber_timeout = std::chrono::years(1)});
  simulator.RunFiber([&](Environment& environment) {
    StartTestDatabase(environment);
    body(environment);
    TestClient client(environment);
    client.LogIn();
    EXPECT_EQ(client.RunQuery("SELECT 1"), "T D:1 C:SELECT 1 Z:I");
  });
}

TEST(WireFuzzTest, HandlesMessagesBeforeAuthentication) {
  const std::string first_message = "n,,n=,r=nonce";
  const std::string startup = EncodeStartupPacket(3 << 16, "user\0hexad\0options\0-c a=b\0_pq_.x\0y\0\0"sv);
  const std::string sasl_response =
      EncodeMessage('p', std::string("SCRAM-SHA-256\0"sv) + EncodeInteger32(first_message.size()) + first_message);
  RunWithDatabase([&](Environment& environment) {
    fuzz::RunFuzzer({startup, startup + sasl_response}, 3000, [&](std::string_view input) {
      TestClient client(environment);
      client.Send(input);
      const std::string transcript = ReadAllReplies(client);
      EXPECT_THAT(transcript, Not(HasSubstr("Z:")));
      return !HasError(transcript);
    });
  });
}

TEST(WireFuzzTest, HandlesTheFinalScramMessage) {
  const ScramVerifier verifier = ScramVerifier::CreateMock("secret", "user");
  fuzz::RunFuzzer({"c=biws,r=ab,x=y,p=" + std::string(43, 'A') + '='}, 10'000, [&](std::string_view input) {
    ScramExchange exchange(verifier, "", "b");
    exchange.HandleFirstMessage("SCRAM-SHA-256", "n,,n=,r=a");
    try {
      EXPECT_EQ(exchange.HandleFinalMessage(input), std::nullopt);
      return true;
    } catch (const engine::Error&) {
      return false;
    }
  });
}

// A script is a list of messages without their lengths, so that a mutation usually keeps the framing valid.
constexpr const char* kScriptSeparator = "|||";

std::string CreateScript(const std::vector<std::string>& messages) {
  std::string script;
  for (const std::string& message : messages) script += message.front() + message.substr(5) + kScriptSeparator;
  return script;
}

std::string EncodeScript(std::string_view script) {
  std::string bytes;
  for (const absl::string_view message :
       absl::StrSplit(absl::string_view(script.data(), script.size()), kScriptSeparator, absl::SkipEmpty())) {
    bytes += EncodeMessage(message.front(), {message.data() + 1, message.size() - 1});
  }
  return bytes;
}

TEST(WireFuzzTest, HandlesMessagesOfASession) {
  const std::string binary_bind =
      EncodeMessage('B', "\0\0\0\1\0\1\0\2\0\0\0\4\0\0\0\1\0\0\0\4\x3f\x80\0\0\0\2\0\1\0\0"sv);
  const std::vector<std::string> samples = {
      CreateScript({EncodeQuery("INSERT INTO t VALUES (1, 'a') RETURNING *; UPDATE t SET v = 'b' WHERE k < 5")}),
      CreateScript({EncodeParse("s", "SELECT k, v FROM t WHERE k > $1 ORDER BY k", {20}),
                    EncodeTargetMessage('D', 'S', "s"), EncodeBind("p", "s", {"-5"}),
                    EncodeTargetMessage('D', 'P', "p"), EncodeExecute("p", 1), EncodeMessage('H'),
                    EncodeQuery("SAVEPOINT a; DELETE FROM t; ROLLBACK TO a"), EncodeExecute("p"),
                    EncodeTargetMessage('C', 'P', "p"), EncodeTargetMessage('C', 'S', "s")}),
      CreateScript({EncodeParse("", "SELECT $1, $2", {23, 700}), binary_bind, EncodeExecute(), EncodeSync()}),
      CreateScript({EncodeQuery("COPY t FROM STDIN (FORMAT csv)"), EncodeMessage('d', "2,\"b\"\n3,\n"),
                    EncodeMessage('c'), EncodeQuery("COPY t TO STDOUT")}),
  };
  // Ends any COPY, skipping and transaction, and resets the session, which saves a login per input.
  const std::string epilogue =
      EncodeMessage('c') + EncodeSync() + EncodeQuery("ROLLBACK") + EncodeQuery("DISCARD ALL") + EncodeQuery("BEGIN");

  RunWithDatabase([&](Environment& environment) {
    std::optional<TestClient> client(environment);
    client->LogIn();
    client->RunQuery("CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (10, 'x'), (11, NULL)");
    client->RunQuery("BEGIN");
    fuzz::RunFuzzer(samples, 2000, [&](std::string_view script) {
      client->Send(EncodeScript(script) + epilogue);
      const std::string transcript = ReadAllReplies(*client);
      if (transcript.ends_with("EOF ")) {
        EXPECT_EQ(client.emplace(environment).LogIn(), "K Z:I");
        client->RunQuery("BEGIN");
      } else {
        EXPECT_THAT(transcript, HasSubstr("C:DISCARD ALL Z:I C:BEGIN Z:T"));
      }
      return !HasError(transcript);
    });
  });
}

}  // namespace
}  // namespace hexad::server
