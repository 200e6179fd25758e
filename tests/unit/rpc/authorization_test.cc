// Real TLS connections to one RpcServer, which has the certificate of the storage node "destination".
#include "rpc/authorization.h"

#include <set>

#include "controller/controller.pb.h"
#include "protocol/distribution.pb.h"
#include "protocol/proxy.pb.h"
#include "protocol/server.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "storage/peer.pb.h"
#include "storage/service/rebuild_service.h"
#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

using enum HolderKind;
using Kinds = std::set<HolderKind>;

class AuthorizationTest : public RuntimeTest {
 protected:
  AuthorizationTest() {
    AcceptCalls<pb::FenceRequest, pb::EnterEpochRequest, pb::ReadPageRequest, pb::ReadTailRequest,
                pb::ReadChainPointsRequest, pb::NodeStatusRequest, pb::CompareCopiesRequest, pb::FetchPagesRequest,
                pb::FetchPageVersionRequest, pb::ServerStatusRequest, pb::ServerRoleRequest, pb::CancelStatementRequest,
                pb::OpenProxyLink, pb::OpenChunkStream, pb::VerifyRequest, pb::ClusterStatusRequest,
                pb::ReplaceCopyRequest>();
    server_.HandleStreams<pb::OpenAppendStream>([](const pb::OpenAppendStream&, Channel&) { return absl::OkStatus(); });
    server_.HandleStreams<pb::OpenRelay>([](const pb::OpenRelay& request, Channel& channel) -> absl::Status {
      while (true) {
        HEXAD_RETURN_IF_ERROR(channel.ReceiveFrame(kNoDeadline).status());
        HEXAD_RETURN_IF_ERROR(channel.SendMessage(request, kNoDeadline));
      }
    });
    AcceptCalls<pb::DiskReportRequest, pb::MirroredRecords, pb::WitnessRequest>();
    destination_.RunFiber([&] { ASSERT_THAT(server_.Listen(destination_.GetNetwork(), port_.GetAddress()), IsOk()); });
  }

  template <typename... Requests>
  void AcceptCalls() {
    (server_.HandleCalls<Requests, pb::NodeStatus>([](const Requests&, pb::NodeStatus&) { return absl::OkStatus(); }),
     ...);
  }

  SystemEnvironment& CreateProcess(const std::string& name, HolderKind kind) {
    return CreateEnvironment(WriteTlsFiles(name, authority_, kDefaultCertificateValidity, kind));
  }

  absl::Status SendCall(SystemEnvironment& client, const google::protobuf::MessageLite& request) {
    absl::Status status;
    client.RunFiber([&] {
      RpcClient rpc_client(client.GetNetwork(), client.GetMainLoop(), port_.GetAddress());
      status = rpc_client.Call<pb::NodeStatus>(request, GetTestDeadline()).status();
    });
    return status;
  }

  bool CanAppend(SystemEnvironment& client, const pb::OpenAppendStream& request) {
    absl::Status status;
    client.RunFiber(
        [&] { status = OpenStream(client.GetNetwork(), port_.GetAddress(), request, GetTestDeadline()).status(); });
    EXPECT_TRUE(status.ok() || absl::IsPermissionDenied(status)) << status;
    return status.ok();
  }

  const ReservedPort port_;
  SystemEnvironment& destination_ = CreateProcess("destination", kStorage);
  RpcServer& server_ = *new RpcServer;
};

TEST_F(AuthorizationTest, EachKindSendsOnlyWhatItNeeds) {
  std::map<HolderKind, SystemEnvironment*> clients;
  for (const HolderKind kind : {kEtcd, kStorage, kController, kServer, kOperator, kProxy}) {
    clients[kind] = &CreateProcess(std::string(FormatHolderKind(kind)), kind);
  }
  const auto list_permitted_kinds = [&](const google::protobuf::MessageLite& request) {
    Kinds kinds;
    for (const auto& [kind, client] : clients) {
      const absl::Status status = SendCall(*client, request);
      if (status.ok()) kinds.insert(kind);
      EXPECT_TRUE(status.ok() || GetMessage(status).find("does not permit") != std::string_view::npos) << status;
    }
    return kinds;
  };
  EXPECT_EQ(list_permitted_kinds(pb::FenceRequest()), Kinds{kServer});
  EXPECT_EQ(list_permitted_kinds(pb::EnterEpochRequest()), Kinds{kServer});
  EXPECT_EQ(list_permitted_kinds(pb::ReadPageRequest()), Kinds{kServer});
  EXPECT_EQ(list_permitted_kinds(pb::ReadTailRequest()), (Kinds{kStorage, kServer}));
  EXPECT_EQ(list_permitted_kinds(pb::ReadChainPointsRequest()), Kinds{kServer});
  EXPECT_EQ(list_permitted_kinds(pb::CompareCopiesRequest()), Kinds{kStorage});
  EXPECT_EQ(list_permitted_kinds(pb::OpenChunkStream()), (Kinds{kStorage, kServer}));
  EXPECT_EQ(list_permitted_kinds(pb::FetchPagesRequest()), Kinds{kStorage});
  EXPECT_EQ(list_permitted_kinds(pb::FetchPageVersionRequest()), Kinds{kStorage});
  EXPECT_EQ(list_permitted_kinds(pb::ServerStatusRequest()), (Kinds{kController, kServer, kOperator}));
  EXPECT_EQ(list_permitted_kinds(pb::ServerRoleRequest()), Kinds{kProxy});
  EXPECT_EQ(list_permitted_kinds(pb::CancelStatementRequest()), Kinds{kProxy});
  EXPECT_EQ(list_permitted_kinds(pb::OpenProxyLink()), Kinds{kProxy});
  EXPECT_EQ(list_permitted_kinds(pb::VerifyRequest()), Kinds{kOperator});
  EXPECT_EQ(list_permitted_kinds(pb::ClusterStatusRequest()), Kinds{kOperator});
  EXPECT_EQ(list_permitted_kinds(pb::ReplaceCopyRequest()), Kinds{kOperator});
  EXPECT_EQ(list_permitted_kinds(pb::DiskReportRequest()), Kinds{kOperator});
  EXPECT_EQ(list_permitted_kinds(pb::MirroredRecords()), (Kinds{kServer, kOperator}));
  EXPECT_EQ(list_permitted_kinds(pb::WitnessRequest()), Kinds{kServer});
  pb::NodeStatusRequest status_request;
  EXPECT_EQ(list_permitted_kinds(status_request), (Kinds{kStorage, kController, kServer, kOperator}));
  status_request.set_snapshot("memberships");
  EXPECT_EQ(list_permitted_kinds(status_request), Kinds{kController});
  status_request.clear_snapshot();
  status_request.add_log_only_bases();
  EXPECT_EQ(list_permitted_kinds(status_request), Kinds{kController});
  for (const auto& [kind, client] : clients) EXPECT_EQ(CanAppend(*client, {}), kind == kServer);
}

TEST_F(AuthorizationTest, RelayAppendsOnlyWhatAServerHasDelegatedToIt) {
  SystemEnvironment& relay = CreateProcess("relay", kStorage);
  Network& writer = CreateProcess("writer", kServer).GetNetwork();
  pb::OpenAppendStream request;
  request.mutable_volume_epoch()->set_epoch(7);
  pb::OpenAppendStream delegated = DelegateAppendStream(writer, request, "relay", "destination");
  EXPECT_TRUE(CanAppend(relay, delegated));

  EXPECT_FALSE(CanAppend(CreateProcess("other", kStorage), delegated));
  EXPECT_FALSE(CanAppend(relay, DelegateAppendStream(writer, request, "relay", "other")));
  EXPECT_FALSE(CanAppend(relay, DelegateAppendStream(relay.GetNetwork(), request, "relay", "destination")));
  Network& foreign_writer =
      CreateEnvironment(WriteTlsFiles("foreign", GetValue(GenerateCertificateAuthority("test authority"))))
          .GetNetwork();
  EXPECT_FALSE(CanAppend(relay, DelegateAppendStream(foreign_writer, request, "relay", "destination")));
  delegated.mutable_volume_epoch()->set_epoch(8);
  EXPECT_FALSE(CanAppend(relay, delegated));
}

TEST_F(AuthorizationTest, PeerIsANodeOnlyWithThatNameAndKind) {
  const ReservedPort server_port;
  SystemEnvironment& server_process = CreateProcess("destination", kServer);
  RpcServer& other_server = *new RpcServer(server_);
  server_process.RunFiber(
      [&] { ASSERT_THAT(other_server.Listen(server_process.GetNetwork(), server_port.GetAddress()), IsOk()); });
  SystemEnvironment& client = CreateProcess("client", kServer);
  client.RunFiber([&] {
    const auto check_peer = [&](const ReservedPort& port, std::string_view name) {
      const auto channel =
          GetValue(OpenStream(client.GetNetwork(), port.GetAddress(), pb::OpenRelay(), GetTestDeadline()));
      return CheckPeerIsNode(client.GetNetwork(), *channel, name).code();
    };
    EXPECT_EQ(check_peer(port_, "destination"), absl::StatusCode::kOk);
    EXPECT_EQ(check_peer(port_, "other"), absl::StatusCode::kPermissionDenied);
    EXPECT_EQ(check_peer(server_port, "destination"), absl::StatusCode::kPermissionDenied);
  });
}

TEST_F(AuthorizationTest, RevocationAppliesToOpenConnectionsAndNotToLaterCertificates) {
  SystemEnvironment& client = CreateProcess("removed", kStorage);
  const int64_t issue_time = client.GetNetwork().GetAuthenticator()->GetOwnHolder().issue_unix_seconds;
  EXPECT_NEAR(issue_time, std::time(nullptr), 600);
  Authenticator& authenticator = *destination_.GetNetwork().GetAuthenticator();
  client.RunFiber([&] {
    RpcClient rpc_client(client.GetNetwork(), client.GetMainLoop(), port_.GetAddress());
    const auto send_call = [&] {
      return rpc_client.Call<pb::NodeStatus>(pb::FetchPagesRequest(), GetTestDeadline()).status();
    };
    authenticator.SetRevocations({{"removed", issue_time - 1}, {"other", issue_time}});
    EXPECT_THAT(send_call(), IsOk());
    authenticator.SetRevocations({{"removed", issue_time}});
    EXPECT_THAT(GetMessage(send_call()), testing::HasSubstr("the certificate of removed has been revoked"));
  });
}

TEST_F(AuthorizationTest, RevocationEndsOpenStreamsAtEitherEnd) {
  SystemEnvironment& client = CreateProcess("writer", kServer);
  for (SystemEnvironment* checker : {&destination_, &client}) {
    Authenticator& authenticator = *checker->GetNetwork().GetAuthenticator();
    const std::string peer_name = checker == &client ? "destination" : "writer";
    client.RunFiber([&] {
      const auto open_stream = [&] {
        return OpenStream(client.GetNetwork(), port_.GetAddress(), pb::OpenRelay(), GetTestDeadline());
      };
      const std::unique_ptr<Channel> channel = GetValue(open_stream());
      const auto exchange_message = [&] {
        HEXAD_RETURN_IF_ERROR(channel->SendMessage(pb::OpenRelay(), GetTestDeadline()));
        return channel->ReceiveFrame(GetTestDeadline()).status();
      };
      authenticator.SetRevocations({{peer_name, 1}, {"other", INT64_MAX}});
      EXPECT_THAT(exchange_message(), IsOk());
      authenticator.SetRevocations({{peer_name, INT64_MAX}});
      EXPECT_TRUE(absl::IsUnavailable(exchange_message())) << peer_name;
      EXPECT_THAT(GetMessage(open_stream().status()), testing::HasSubstr(peer_name + " has been revoked"));
      authenticator.SetRevocations({});
    });
  }
}

}  // namespace
}  // namespace hexad
