// Keeps a list of notes in one page of a Hexad volume, without the B-tree engine. Each run becomes the volume's writer,
// appends one note durably, and prints the page as a storage node returns it.
//
//   hexad local up --dir cluster --no-servers --base-port 15000
//   page_store cluster/server-a1 127.0.0.1:15001 127.0.0.1:15028 "first note"
#include <fmt/format.h>

#include <atomic>
#include <cstdlib>
#include <string>

#include "metadata/etcd_client.h"
#include "protocol/redo_operations.h"
#include "protocol/slotted_page.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "runtime/system_environment.h"
#include "volume/cluster_volume.h"

namespace hexad {
namespace {

constexpr PageId kNotesPage{.segment = 0, .index = 1};
// The page's first cell.
constexpr std::string_view kHeading = "Notes:";

// The smallest engine: it has no cache to keep current, so it only follows the position.
class Listener final : public volume::VolumeListener {
 public:
  void HandleAttachment(Lsn position, bool /*is_contiguous*/) override { position_ = position; }
  void HandleRedo(std::span<const RedoRecord> /*records*/, Lsn position) override { position_ = position; }
  void HandlePromotion(Lsn position, bool /*is_contiguous*/) override {
    position_ = position;
    promotion_.Notify();
  }
  // A pending wait fails, and ends the program. The outcome of its note is then unknown.
  void HandleDeposition() override {}
  Lsn GetOldestSnapshot() override { return position_; }
  absl::StatusOr<std::string> CheckContents() override { return "one page of notes"; }

  bool WaitForPromotion(TimePoint deadline) { return promotion_.Wait(deadline); }

 private:
  std::atomic<Lsn> position_;
  Event promotion_;
};

// For a volume of format version 1, which records no engine name. The page may have any layout.
bool HasNotes(std::span<const Page> first_pages) {
  const auto& payload = first_pages[kNotesPage.index].payload;
  return std::string_view(payload.data(), payload.size()).find(kHeading) != std::string_view::npos;
}

absl::Status AppendNote(volume::Volume& volume, std::string_view note, TimePoint deadline) {
  Page page;
  HEXAD_RETURN_IF_ERROR(volume.ReadPage(kNotesPage, volume.GetDurableLsn(), page, deadline));
  std::string operations;
  size_t cell_count = 1;
  if (page.lsn == Lsn()) {
    AppendInitialize(operations);
    AppendInsertCell(operations, 0, kHeading);
  } else {
    cell_count = GetCellCount(page);
  }
  AppendInsertCell(operations, cell_count, note);
  // Storage nodes must be able to apply every record, so an engine applies it to its own copy of the page first.
  if (!ApplyOperations(operations, page)) return absl::ResourceExhaustedError("the note does not fit in the page");

  RedoTransaction transaction;
  transaction.AddRecord(kNotesPage, page.version, operations);
  HEXAD_RETURN_IF_ERROR(volume.AdmitWrite(deadline));
  HEXAD_ASSIGN_OR_RETURN(const volume::LsnRange lsns, volume.TryAppend(transaction));
  return volume.WaitUntilDurable(lsns.last, deadline);
}

absl::Status RunExample(Environment& environment, const std::string& own_address, const std::string& etcd_address,
                        std::string_view note) {
  // These live until the process ends.
  auto& etcd = *new metadata::EtcdClient(environment, {.endpoints = {{.address = etcd_address}}});
  auto& store = *new metadata::ClusterStore(etcd);
  auto& listener = *new Listener;
  const volume::VolumeOptions options{.name = "server-a1",
                                      .site = "a",
                                      .peer_address = own_address,
                                      .is_preferred_writer = true,
                                      .engine_name = "page_store",
                                      .recognize_unnamed_volume = HasNotes};
  volume::Volume& volume = *volume::CreateClusterVolume(environment, store, options).release();

  const TimePoint deadline = GetTime() + 60s;
  volume.Start(listener);
  if (!listener.WaitForPromotion(deadline)) return absl::DeadlineExceededError("did not become the writer");
  HEXAD_RETURN_IF_ERROR(AppendNote(volume, note, deadline));

  Page page;
  HEXAD_RETURN_IF_ERROR(volume.ReadPage(kNotesPage, volume.GetDurableLsn(), page, deadline));
  for (size_t index = 0; index < GetCellCount(page); ++index) fmt::print("{}\n", GetCell(page, index));
  return absl::OkStatus();
}

}  // namespace
}  // namespace hexad

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    fmt::print(stderr, "usage: page_store PROCESS_DIRECTORY OWN_ADDRESS ETCD_ADDRESS NOTE\n");
    return EXIT_FAILURE;
  }
  const std::string directory = arguments[1];
  const std::string credentials_file = directory + "/credentials.pem";
  absl::Status status = hexad::ConfigureLogging("warning");
  const auto environment = hexad::CreateSystemEnvironment(
      {.ca_file = directory + "/ca.crt", .certificate_file = credentials_file, .key_file = credentials_file});
  status.Update(environment.status());
  if (status.ok()) {
    (*environment)->RunFiber([&] {
      status = hexad::RunExample(**environment, arguments[2], arguments[3], arguments[4]);
    });
  }
  if (!status.ok()) fmt::print(stderr, "page_store: {}\n", hexad::GetMessage(status));
  hexad::EndProcess(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}
