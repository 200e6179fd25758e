// A program that embeds the volume library and calls it from its main thread, for tests/integration/test_library.py.
// It commits once, and prints a line for each step up to its deposition.
//
//   embedding_host PROCESS_DIRECTORY NAME SITE OWN_ADDRESS ETCD_ADDRESS
#include <future>
#include <thread>

#include "metadata/etcd_client.h"
#include "protocol/redo_operations.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/system_environment.h"
#include "volume/cluster_volume.h"

namespace hexad {
namespace {

struct Listener final : volume::VolumeListener {
  void HandleAttachment(Lsn /*position*/, bool /*is_contiguous*/) override {}
  void HandleRedo(std::span<const RedoRecord> /*records*/, Lsn /*position*/) override {}
  void HandlePromotion(Lsn /*position*/, bool /*is_contiguous*/) override { promotion.set_value(); }
  void HandleDeposition() override { deposition.set_value(); }
  Lsn GetOldestSnapshot() override { return Lsn::GetMax(); }
  absl::StatusOr<std::string> CheckContents() override { return ""; }

  std::promise<void> promotion;
  std::promise<void> deposition;
};

void PrintLine(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

absl::Status CommitRecord(volume::Volume& volume, TimePoint deadline) {
  std::string operations;
  AppendInitialize(operations);
  RedoTransaction transaction;
  transaction.AddRecord({0, 1}, 0, operations);
  HEXAD_RETURN_IF_ERROR(volume.AdmitWrite(deadline));
  return volume.WaitUntilDurable(volume.Append(transaction), deadline);
}

[[noreturn]] void RunHost(const std::vector<std::string>& arguments) {
  PrintLine("started");
  HEXAD_CHECK(arguments.size() == 5 && ConfigureLogging("warning").ok());
  const std::string credentials_file = arguments[0] + "/credentials.pem";
  SystemEnvironment& environment =
      *CreateSystemEnvironment(
           {.ca_file = arguments[0] + "/ca.crt", .certificate_file = credentials_file, .key_file = credentials_file})
           .value();
  metadata::EtcdClient etcd(environment, {.endpoints = {{.address = arguments[4]}}});
  metadata::ClusterStore store(etcd);
  Listener listener;
  const auto volume = volume::CreateClusterVolume(
      environment, store,
      {.name = arguments[1], .site = arguments[2], .peer_address = arguments[3], .is_preferred_writer = true});
  volume->Start(listener);
  listener.promotion.get_future().wait();

  Page page;
  PrintLine("read: " + volume->ReadPage({0, 1}, volume->GetDurableLsn(), page, GetTime() + 60s).ToString());
  while (!volume->CheckWriteAvailability().ok()) std::this_thread::sleep_for(10ms);
  const auto commit = [&] { PrintLine("commit: " + CommitRecord(*volume, GetTime() + 60s).ToString()); };
  environment.RunFiber([&] { environment.RunFiber(commit); });

  listener.deposition.get_future().wait();
  while (volume->GetSegmentCount() > 0) std::this_thread::sleep_for(10ms);
  environment.RunFiber(commit);
  EndProcess(EXIT_SUCCESS);
}

}  // namespace
}  // namespace hexad

int main(int argument_count, char** arguments) { hexad::RunHost({arguments + 1, arguments + argument_count}); }
