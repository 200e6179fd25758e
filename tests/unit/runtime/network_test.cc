#include <openssl/sha.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <thread>

#include "runtime/reader_spawner.h"
#include "runtime/system/openssl_support.h"
#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

using enum absl::StatusCode;

class NetworkTest : public RuntimeTest {
 protected:
  struct Connection {
    absl::StatusOr<std::unique_ptr<Stream>> client;
    std::unique_ptr<Stream> server;
    absl::Status server_status;
  };

  // Connects `client_network` to a listener of environment_, and completes both sides' handshakes.
  Connection OpenConnection(Network& client_network, std::string_view host = "127.0.0.1") {
    const auto listener = GetValue(network_.Listen(port_.GetAddress(host), Security::kMutualTls));
    Connection connection;
    RunConcurrently(2, 2, [&](size_t index) {
      if (index == 0) {
        connection.client = client_network.Connect(port_.GetAddress(host), GetTestDeadline());
      } else {
        connection.server = GetValue(listener->Accept());
        connection.server_status = connection.server->Write("", GetTestDeadline());
      }
    });
    return connection;
  }

  // Runs `body` in a fiber with the two ends of a connection.
  void RunWithConnection(const std::function<void(Stream& client, Stream& server)>& body) {
    environment_.RunFiber([&] {
      const Connection connection = OpenConnection(network_);
      ASSERT_THAT(connection.client.status(), IsOk());
      body(**connection.client, *connection.server);
    });
  }

  static absl::Status ReadOneByte(Stream& stream, TimePoint deadline) {
    char byte = 0;
    return stream.Read({&byte, 1}, deadline).status();
  }

  const SystemOptions options_ = [this] {
    SystemOptions options = WriteTlsFiles("node", authority_);
    options.tls_records_per_key = 5;
    return options;
  }();
  SystemEnvironment& environment_ = CreateEnvironment(options_);
  Network& network_ = environment_.GetNetwork();
  const ReservedPort port_;
};

TEST_F(NetworkTest, TransfersInBothDirectionsAtOnceAcrossKeyUpdates) {
  const std::string data = MakeRandomBytes(12'000'001);
  RunWithConnection([&](Stream& client, Stream& server) {
    RunConcurrently(4, 4, [&](size_t index) {
      Stream& stream = index % 2 == 0 ? client : server;
      if (index < 2) {
        EXPECT_THAT(stream.Write(data, GetTestDeadline()), IsOk());
      } else {
        EXPECT_TRUE(ReadBytes(stream, data.size()) == data);
      }
    });
  });
}

TEST_F(NetworkTest, ReadTimeoutIsNotFinal) {
  RunWithConnection([](Stream& client, Stream& server) {
    EXPECT_EQ(ReadOneByte(server, GetTime() + 1ms).code(), kDeadlineExceeded);
    EXPECT_THAT(client.Write("ab", GetTestDeadline()), IsOk());
    EXPECT_EQ(ReadBytes(server, 1), "a");
    EXPECT_EQ(ReadBytes(server, 1), "b");
  });
}

TEST_F(NetworkTest, WriteTimeoutIsFinal) {
  RunWithConnection([](Stream& client, Stream& /*server*/) {
    EXPECT_EQ(client.Write(std::string(64 << 20, 'x'), GetTime() + 10ms).code(), kDeadlineExceeded);
    EXPECT_THAT(ReadOneByte(client, GetTestDeadline()), HasError(kUnavailable, "write timed out"));
  });
}

TEST_F(NetworkTest, DataPrecedesTheEndOfStream) {
  RunWithConnection([](Stream& client, Stream& server) {
    EXPECT_THAT(client.Write("last", GetTestDeadline()), IsOk());
    client.Close();
    Sleep(1ms);
    EXPECT_EQ(ReadBytes(server, 4), "last");
    EXPECT_THAT(ReadOneByte(server, GetTestDeadline()), HasError(kUnavailable, "closed by the peer"));
  });
}

TEST_F(NetworkTest, SpawnsAReaderOnlyForInputOrFailure) {
  RunWithConnection([](Stream& client, Stream& server) {
    Event spawned;
    const auto spawn_reader = [&] { dynamic_cast<ReaderSpawner&>(server).SpawnReader([&] { spawned.Notify(); }); };
    EXPECT_EQ(ReadOneByte(server, GetTime() + 1ms).code(), kDeadlineExceeded);
    spawn_reader();
    EXPECT_THAT(client.Write("ab", GetTestDeadline()), IsOk());
    ASSERT_TRUE(spawned.Wait(GetTestDeadline()));
    EXPECT_EQ(ReadBytes(server, 1), "a");

    // TLS has taken the second byte from the socket.
    spawn_reader();
    ASSERT_TRUE(spawned.Wait(GetTestDeadline()));
    EXPECT_EQ(ReadBytes(server, 1), "b");

    spawn_reader();
    EXPECT_FALSE(spawned.Wait(GetTime() + 10ms));
    server.Close();
    ASSERT_TRUE(spawned.Wait(GetTestDeadline()));
    spawn_reader();
    ASSERT_TRUE(spawned.Wait(GetTestDeadline()));
  });
}

TEST_F(NetworkTest, CloseFailsPendingOperations) {
  RunWithConnection([](Stream& client, Stream& /*server*/) {
    RunConcurrently(3, 3, [&](size_t index) {
      if (index == 0) {
        EXPECT_EQ(ReadOneByte(client, kNoDeadline).code(), kUnavailable);
      } else if (index == 1) {
        EXPECT_EQ(client.Write(std::string(64 << 20, 'x'), kNoDeadline).code(), kUnavailable);
      } else {
        client.Close();
      }
    });
  });
}

TEST_F(NetworkTest, ConnectedStreamMovesToAnotherLoop) {
  EventLoop& other_loop = environment_.CreateEventLoop("other");
  RunWithConnection([&](Stream& client, Stream& server) {
    EXPECT_THAT(server.Write("moved", GetTestDeadline()), IsOk());
    RunOnLoop(other_loop, [&] { EXPECT_EQ(ReadBytes(client, 5), "moved"); });
  });
}

TEST_F(NetworkTest, ResolvesHostNames) {
  environment_.RunFiber([&] { EXPECT_THAT(OpenConnection(network_, "localhost").client.status(), IsOk()); });
}

TEST_F(NetworkTest, ReportsEachKindOfConnectionFailure) {
  environment_.RunFiber([&] {
    const std::string address = port_.GetAddress();
    EXPECT_THAT(network_.Connect(address, GetTestDeadline()).status(), HasError(kUnavailable, "refused"));
    EXPECT_THAT(network_.Connect("127.0.0.1:65536", GetTestDeadline()).status(), HasError(kInvalidArgument, "port"));
    const auto silent_listener = GetValue(network_.Listen(address, Security::kMutualTls));
    EXPECT_THAT(network_.Connect(address, GetTime() + 20ms).status(), HasError(kDeadlineExceeded, address));
    EXPECT_THAT(network_.Listen(address, Security::kNone).status(), HasError(kUnavailable, "in use"));
  });
}

// Unavailable would mean a reset, after which the writer does not wait for a stalled node.
TEST_F(NetworkTest, HandshakeThatTimesOutInItsQueueReportsTheTimeout) {
  constexpr size_t kConnectionCount = 200;
  environment_.RunFiber([&] {
    const auto silent_listener = GetValue(network_.Listen(port_.GetAddress(), Security::kMutualTls));
    RunConcurrently(kConnectionCount, kConnectionCount, [&](size_t index) {
      const absl::Status status = network_.Connect(port_.GetAddress(), GetTime() + index * 100us).status();
      EXPECT_THAT(status, HasError(kDeadlineExceeded, "timed out"));
    });
  });
}

TEST_F(NetworkTest, EachSideRejectsACertificateOfAnotherAuthority) {
  const Credentials other_authority = GetValue(GenerateCertificateAuthority("other authority"));
  const SystemOptions other_options = WriteTlsFiles("other", other_authority);
  Network& distrusting_network = CreateEnvironment(other_options).GetNetwork();
  const SystemOptions trusting_options = WriteTlsFiles("trusting", other_authority);
  ASSERT_THAT(
      ReplaceFileDurably(trusting_options.ca_file, other_authority.certificate_pem + authority_.certificate_pem, 0644),
      IsOk());
  Network& trusting_network = CreateEnvironment(trusting_options).GetNetwork();
  environment_.RunFiber([&] {
    EXPECT_THAT(OpenConnection(distrusting_network).client.status(), HasError(kUnavailable, "verify failed"));
    EXPECT_THAT(OpenConnection(trusting_network).server_status, HasError(kUnavailable, "verify failed"));
  });
}

// Connects with a blocking OpenSSL client that has no certificate, and sends "hello". Returns the server's certificate.
OpenSslPointer<X509> SendWithoutCertificate(const FileDescriptor& socket) {
  const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_client_method()));
  const OpenSslPointer<SSL> session(SSL_new(context.get()));
  SSL_set_fd(session.get(), socket.GetNumber());
  EXPECT_EQ(SSL_connect(session.get()), 1);
  EXPECT_STREQ(SSL_get_cipher_name(session.get()), "TLS_AES_128_GCM_SHA256");
  SSL_write(session.get(), "hello", 5);
  return OpenSslPointer<X509>(SSL_get1_peer_certificate(session.get()));
}

TEST_F(NetworkTest, MutualListenerRejectsAClientWithoutACertificate) {
  const auto listener = GetValue(network_.Listen(port_.GetAddress(), Security::kMutualTls));
  const FileDescriptor socket = port_.ConnectSocket();
  const std::jthread client([&] { SendWithoutCertificate(socket); });
  environment_.RunFiber([&] {
    EXPECT_THAT(ReadOneByte(*GetValue(listener->Accept()), GetTestDeadline()), HasError(kUnavailable, "certificate"));
  });
}

TEST_F(NetworkTest, AcceptTlsReturnsTheCertificateDigest) {
  const auto listener = GetValue(network_.Listen(port_.GetAddress(), Security::kNone));
  const FileDescriptor socket = port_.ConnectSocket();
  std::string expected_binding(SHA256_DIGEST_LENGTH, '\0');
  std::thread client([&] {
    X509_digest(SendWithoutCertificate(socket).get(), EVP_sha256(),
                reinterpret_cast<unsigned char*>(expected_binding.data()), nullptr);
  });
  std::string binding;
  environment_.RunFiber([&] {
    const auto stream = GetValue(listener->Accept());
    binding = GetValue(stream->AcceptTls(GetTestDeadline()));
    EXPECT_EQ(ReadBytes(*stream, 5), "hello");
  });
  client.join();
  EXPECT_EQ(binding, expected_binding);
}

TEST_F(NetworkTest, AcceptSurvivesDescriptorExhaustion) {
  const auto listener = GetValue(network_.Listen(port_.GetAddress(), Security::kNone));
  const FileDescriptor first_socket = port_.ConnectSocket();
  const FileDescriptor second_socket = port_.ConnectSocket();
  environment_.RunFiber([&] {
    rlimit original_limit{};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    bool is_restored = false;
    EventLoop::GetCurrent()->StartTimer(GetTime() + 10ms,
                                        [&] { is_restored = setrlimit(RLIMIT_NOFILE, &original_limit) == 0; });
    // UBSan needs a descriptor to check a dynamic type that it has not seen, so the same types are used once before.
    spdlog::warn("lowering RLIMIT_NOFILE to {}", 0);
    EXPECT_THAT(listener->Accept().status(), IsOk());
    const rlimit exhausted_limit{0, original_limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &exhausted_limit);
    EXPECT_THAT(listener->Accept().status(), IsOk());
    EXPECT_TRUE(is_restored);
  });
}

TEST_F(NetworkTest, ReloadsRenewedFilesAndIgnoresBrokenOnes) {
  SystemOptions options = WriteTlsFiles("renewed", GetValue(GenerateCertificateAuthority("old authority")), 1h);
  options.certificate_poll_period = 20ms;
  SystemEnvironment& renewed = CreateEnvironment(options);
  environment_.RunFiber([&] {
    EXPECT_FALSE(OpenConnection(renewed.GetNetwork()).client.ok());
    const auto get_expiry_sample = [&] {
      const std::string metrics = renewed.GetMetrics().RenderMetrics();
      const size_t offset = metrics.find("\nhexad_certificate_expiry_timestamp_seconds");
      return offset == std::string::npos ? "" : metrics.substr(offset, metrics.find('\n', offset + 1) - offset);
    };
    const std::string old_sample = get_expiry_sample();
    ASSERT_NE(old_sample, "");
    options = WriteTlsFiles("renewed", authority_);
    while (get_expiry_sample() == old_sample) {
      Sleep(1ms);
    }
    EXPECT_THAT(OpenConnection(renewed.GetNetwork()).server_status, IsOk());

    EXPECT_THAT(ReplaceFileDurably(options.key_file, "truncated", 0600), IsOk());
    Sleep(60ms);
    EXPECT_THAT(OpenConnection(renewed.GetNetwork()).server_status, IsOk());
  });
}

}  // namespace
}  // namespace hexad
