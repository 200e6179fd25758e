// Runs against real etcd processes on loopback.
#include "metadata/etcd_client.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>

#include "runtime/probe.h"
#include "unit/runtime/test_support.h"

namespace hexad::metadata {
namespace {

using testing::IsEmpty;

class EtcdProcess {
 public:
  ~EtcdProcess() { Kill(); }

  void Start(std::vector<std::string> arguments, const std::string& log_file) {
    std::vector<char*> pointers;
    std::ranges::transform(arguments, std::back_inserter(pointers), [](std::string& text) { return text.data(); });
    pointers.push_back(nullptr);
    process_id_ = fork();
    HEXAD_CHECK(process_id_ >= 0);
    if (process_id_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      dup2(open(log_file.c_str(), O_WRONLY | O_CREAT, 0600), STDERR_FILENO);
      execvp(pointers[0], pointers.data());
      _exit(127);
    }
  }

  void SendSignal(int signal) const { kill(process_id_, signal); }

  // SIGSTOP goes to one thread, and the others keep answering requests until that one is scheduled.
  void Pause() const {
    SendSignal(SIGSTOP);
    int wait_status = 0;
    HEXAD_CHECK(TEMP_FAILURE_RETRY(waitpid(process_id_, &wait_status, WUNTRACED)) > 0 && WIFSTOPPED(wait_status));
  }

  void Kill() {
    if (process_id_ > 0) {
      SendSignal(SIGKILL);
      waitpid(std::exchange(process_id_, 0), nullptr, 0);
    }
  }

  const ReservedPort client_port;
  const ReservedPort peer_port;

 private:
  pid_t process_id_ = 0;
};

class EtcdClientTest : public RuntimeTest {
 protected:
  // Member i is in site "i".
  void StartMembers(size_t count) {
    members_.resize(count);
    std::vector<std::string> peers(count);
    for (size_t index = 0; index < count; ++index) {
      peers[index] = fmt::format("m{}={}", index, GetPeerUrl(index));
    }
    for (size_t index = 0; index < count; ++index) {
      const std::string path = directory_ / fmt::format("m{}", index);
      const std::string client_url = "https://" + members_[index].client_port.GetAddress();
      members_[index].Start(
          {"etcd", fmt::format("--name=m{}", index), "--data-dir=" + path, "--listen-client-urls=" + client_url,
           "--advertise-client-urls=" + client_url, "--listen-peer-urls=" + GetPeerUrl(index),
           "--initial-advertise-peer-urls=" + GetPeerUrl(index),
           fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--cert-file=" + tls_.certificate_file,
           "--key-file=" + tls_.key_file, "--trusted-ca-file=" + tls_.ca_file, "--client-cert-auth",
           "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote", "--strict-reconfig-check=false"},
          path + ".log");
    }
  }

  [[nodiscard]] std::string GetPeerUrl(size_t index) const {
    return "http://" + members_[index].peer_port.GetAddress();
  }

  std::unique_ptr<EtcdClient> CreateClient(size_t own_member, EtcdClientOptions options = {}) {
    options.site = std::to_string(own_member);
    for (size_t index = 0; index < members_.size(); ++index) {
      options.endpoints.push_back({members_[index].client_port.GetAddress(), std::to_string(index)});
    }
    return std::make_unique<EtcdClient>(environment_, options);
  }

  // Increments the key "counter" by compare-and-swap. Returns false if the update may not have been applied.
  static bool IncrementCounter(EtcdClient& client) {
    const KeyValue counter = ReadCounter(client);
    const absl::StatusOr<KeyValueResult> result =
        client.Execute({.comparisons = {{"counter", counter.modified_revision}},
                        .writes = {{"counter", std::to_string(std::stoi(counter.value) + 1)}}},
                       GetTestDeadline());
    return result.ok() && result->comparisons_held;
  }

  static KeyValue ReadCounter(EtcdClient& client) {
    const KeyValueResult result = GetValue(client.Execute({.reads = {{"counter"}}}, GetTestDeadline()));
    return result.reads[0].empty() ? KeyValue{.value = "0"} : result.reads[0][0];
  }

  const SystemOptions tls_ = WriteTlsFiles("etcd", authority_, kDefaultCertificateValidity, HolderKind::kEtcd);
  SystemEnvironment& environment_ = CreateEnvironment(tls_);
  std::deque<EtcdProcess> members_;
};

TEST_F(EtcdClientTest, ExecutesTransactions) {
  StartMembers(1);
  environment_.RunFiber([&] {
    const auto client = CreateClient(0);
    const auto execute = [&](const KeyValueTransaction& transaction) {
      return GetValue(client->Execute(transaction, GetTestDeadline()));
    };
    const std::string bytes = MakeRandomBytes(1000);
    const KeyValueResult first = execute(
        {.comparisons = {{"p/a", 0}}, .writes = {{"p/a", bytes}, {"p/b"}, {"p0", "x"}}, .reads = {{"p/", true}}});
    EXPECT_TRUE(first.comparisons_held);
    ASSERT_EQ(first.reads[0].size(), 2);
    EXPECT_EQ(first.reads[0][0].value, bytes);
    EXPECT_EQ(first.reads[0][1].modified_revision, first.revision);

    const KeyValueResult conflict = execute({.comparisons = {{"p/a", 0}}, .writes = {{"p/a"}}, .reads = {{"p/a"}}});
    EXPECT_FALSE(conflict.comparisons_held);
    EXPECT_EQ(conflict.revision, first.revision);
    EXPECT_EQ(conflict.reads[0].at(0).value, bytes);

    execute({.writes = {{.key = "p/a", .is_deletion = true}, {"p/c", "y"}}});
    const KeyValueResult changes = execute({.reads = {{"p/", true, first.revision + 1}, {"p/a"}}});
    EXPECT_TRUE(changes.comparisons_held);
    ASSERT_EQ(changes.reads[0].size(), 1);
    EXPECT_EQ(changes.reads[0][0].key, "p/c");
    EXPECT_THAT(changes.reads[1], IsEmpty());

    KeyValueTransaction too_large;
    too_large.reads.resize(129, {"p/b"});
    EXPECT_THAT(client->Execute(too_large, GetTestDeadline()).status(),
                HasError(absl::StatusCode::kInvalidArgument, "too many operations"));
  });
}

TEST_F(EtcdClientTest, FailsOverPastPausedAndDeadMembers) {
  StartMembers(3);
  environment_.RunFiber([&] {
    int confirmed_count = 0;
    int attempt_count = 0;
    const auto increment_once = [&](EtcdClient& client) {
      do {
        ++attempt_count;
      } while (!IncrementCounter(client));
      ++confirmed_count;
    };
    // Each member is paused in turn, so the leader is at least once.
    for (size_t index = 0; index < members_.size(); ++index) {
      const auto client = CreateClient(index);
      increment_once(*client);
      members_[index].Pause();
      increment_once(*client);
      EXPECT_THAT(client->Execute({.writes = {{"unconditional"}}}, GetTestDeadline()).status(), IsOk());
      members_[index].SendSignal(SIGCONT);
    }
    members_[0].Kill();
    const auto client = CreateClient(0);
    increment_once(*client);
    EXPECT_THAT(std::stoi(ReadCounter(*client).value),
                testing::AllOf(testing::Ge(confirmed_count), testing::Le(attempt_count)));

    members_[1].Kill();
    EXPECT_THAT(client->Execute({.reads = {{"counter"}}}, GetTime() + 500ms).status(),
                HasError(absl::StatusCode::kDeadlineExceeded, "etcd is unavailable"));
  });
}

TEST_F(EtcdClientTest, TriesAnotherSiteAfterTwoSilentMembers) {
  StartMembers(1);
  environment_.RunFiber([&] {
    ReadCounter(*CreateClient(0));
    // Trying each of the silent members in turn would take longer than the test's deadline.
    EtcdClientOptions options{.endpoints = {{members_[0].client_port.GetAddress(), "remote"}}, .site = "own"};
    const ReservedPort silent_port;
    const auto listener = GetValue(environment_.GetNetwork().Listen(silent_port.GetAddress(), Security::kMutualTls));
    options.endpoints.resize(1000, {silent_port.GetAddress(), "own"});
    options.request_timeout = 1h;
    EtcdClient client(environment_, options);
    EXPECT_THAT(client.Execute({.reads = {{"counter"}}}, GetTestDeadline()).status(), IsOk());
  });
}

TEST_F(EtcdClientTest, ExpensiveTransactionStartsAtLiveMemberAndIsNotHedgedEarly) {
  StartMembers(3);
  environment_.RunFiber([&] {
    const EtcdClientOptions options{.expensive_hedge_delay = 1h, .trust_duration = 1h};
    const KeyValueTransaction scan{.reads = {{"p/", true}}, .is_large_scan = true};
    const KeyValueTransaction point_reads{.reads = std::vector<KeyValueTransaction::Read>(100, {"counter"})};
    const auto trusting_client = CreateClient(0, options);
    ReadCounter(*trusting_client);
    members_[0].Pause();
    for (const KeyValueTransaction& transaction : {scan, point_reads}) {
      EXPECT_THAT(CreateClient(0, options)->Execute(transaction, GetTestDeadline()).status(), IsOk());
    }

    members_[1].Pause();
    members_[2].Pause();
    static int unanswered_attempt_count;
    probe_observer = [](const char* name) {
      unanswered_attempt_count += name == std::string_view("metadata.etcd_hedge") ? 1 : 0;
    };
    for (const KeyValueTransaction& transaction : {scan, point_reads}) {
      unanswered_attempt_count = 0;
      EXPECT_FALSE(trusting_client->Execute(transaction, GetTime() + 2 * options.hedge_delay).ok());
      EXPECT_LE(unanswered_attempt_count, 1);
    }
    probe_observer = nullptr;
  });
}

TEST_F(EtcdClientTest, AddsAndRemovesMembers) {
  StartMembers(3);
  environment_.RunFiber([&] {
    for (size_t index = 0; index < members_.size(); ++index) {
      ReadCounter(*CreateClient(index));
    }
    const auto client = CreateClient(0);
    const ReservedPort port;
    const std::string url = "http://" + port.GetAddress();
    const std::vector<EtcdMember> members = GetValue(client->AddMember(url, GetTestDeadline()));
    ASSERT_EQ(members.size(), 4);
    const auto added = std::ranges::find(members, std::vector{url}, &EtcdMember::peer_urls);
    ASSERT_NE(added, members.end());
    EXPECT_EQ(added->name, "");

    EXPECT_THAT(client->RemoveMember(added->id, GetTestDeadline()), IsOk());
    EXPECT_THAT(client->RemoveMember(added->id, GetTestDeadline()), HasError(absl::StatusCode::kNotFound, "not found"));
    EXPECT_EQ(GetValue(client->ListMembers(GetTestDeadline())).size(), 3);
  });
}

}  // namespace
}  // namespace hexad::metadata
