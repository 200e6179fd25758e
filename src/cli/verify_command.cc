// `hexad verify`, which polls a verification that the writer runs.
#include <algorithm>
#include <fstream>
#include <memory>
#include <random>

#include "cli/commands.h"
#include "protocol/lsn.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/files.h"
#include "runtime/host/progress.h"
#include "volume/reader/copy_verifier.h"

namespace hexad::cli {
namespace {

// The writer replies after a second.
constexpr Duration kReplyTimeout = 15s;

pb::VerifyRequest LoadCheckpoint(const Path& file) {
  std::ifstream input(file, std::ios::binary);
  if (!input) throw CommandError("no interrupted verification can be resumed: cannot open {}", file.string());
  pb::VerifyRequest request;
  if (!request.ParseFromIstream(&input) || request.run_id() == 0) {
    throw CommandError("{} is damaged. Run hexad verify without --resume", file.string());
  }
  return request;
}

// Returns false, with a warning, if the directory is not writable.
bool TrySaveCheckpoint(const Path& file, const pb::VerifyRequest& request) {
  try {
    WriteFile(file, request.SerializeAsString());
    return true;
  } catch (const std::exception& error) {
    fmt::print(stderr, "warning: this verification cannot be resumed if it is interrupted: {}\n", error.what());
    return false;
  }
}

std::string FormatProgress(const pb::VerifyReply& progress) {
  const auto compared_count = std::ranges::count(progress.next_page_indexes(), volume::kEndOfSegment);
  if (compared_count == 0 || compared_count < progress.next_page_indexes_size()) {
    return fmt::format("comparing the copies: {} pages, and {} of {} segments complete", progress.page_count(),
                       compared_count, progress.segment_count());
  }
  return fmt::format("checking the B-trees: {} of about {} pages", progress.checked_page_count(),
                     progress.page_count());
}

void PrintResult(const pb::VerifyReply& reply) {
  std::string position = fmt::format("at LSN {}", Lsn::FromValue(reply.snapshot_lsn()));
  if (reply.last_snapshot_lsn() > reply.snapshot_lsn()) {
    position = fmt::format("at one LSN for each range of pages, from {} to {}", Lsn::FromValue(reply.snapshot_lsn()),
                           Lsn::FromValue(reply.last_snapshot_lsn()));
  }
  fmt::print("OK: {} pages in {} segments are identical on all {} copies {}\n{}\n", reply.page_count(),
             reply.segment_count(), reply.copy_count(), position, reply.engine_summary());
}

// Repeats a request that times out while `writer` still reports that role. The connection to a paused one stays open.
absl::StatusOr<pb::VerifyReply> PollVerification(ClusterClient& client, const ProcessConfig& writer,
                                                 const pb::VerifyRequest& request) {
  while (true) {
    const TimePoint deadline = GetTime() + kReplyTimeout;
    auto reply = client.GetRpcClient(writer).Call<pb::VerifyReply>(request, deadline);
    if (!absl::IsDeadlineExceeded(reply.status()) || GetTime() < deadline) return reply;
    if (client.FetchServerStatus(writer).role() != pb::ServerStatus::WRITER) {
      return MakeError(absl::StatusCode::kDeadlineExceeded, "the writer {} has not replied for {} s", writer.name,
                       kReplyTimeout / 1s);
    }
  }
}

// Adds the damage reports of `checkpoint` to `reply`, and returns all of them. A writer of release 0.2.0 ignores them,
// and so does one that still has the run from an earlier resumption.
volume::DamageReports MergeDamageReports(const pb::VerifyReply& checkpoint, pb::VerifyReply& reply) {
  volume::DamageReports reports;
  for (const auto& report : reply.damage_reports()) reports.emplace(report.node(), report.description());
  for (const auto& report : checkpoint.damage_reports()) {
    if (reports.emplace(report.node(), report.description()).second) *reply.add_damage_reports() = report;
  }
  return reports;
}

void VerifyCluster(const ClusterDirectory& cluster, ClusterClient& client, bool should_resume) {
  const Path checkpoint_file = cluster.GetAdminDirectory().path / "verify_checkpoint";
  pb::VerifyRequest request;
  if (should_resume) {
    request = LoadCheckpoint(checkpoint_file);
  } else {
    std::random_device random;
    request.set_run_id(std::uniform_int_distribution<uint64_t>(1)(random));
  }
  const ProcessConfig& writer = client.GetConfig().GetProcess(ProcessKind::kServer, client.FetchWriterStatus().name());
  bool is_resumable = TrySaveCheckpoint(checkpoint_file, request);
  for (ProgressReporter progress;;) {
    auto reply = PollVerification(client, writer, request);
    if (!reply.ok() && !absl::IsDataLoss(reply.status()) && reply.status().code() != volume::kDamagedFilesCode) {
      throw CommandError("cannot complete the verification: {}{}", GetMessage(reply.status()),
                         is_resumable ? ". To continue it, run hexad verify --resume" : "");
    }
    if (reply.ok()) {
      const absl::Status damage_status = volume::SummarizeDamage(MergeDamageReports(request.checkpoint(), *reply));
      if (!reply->is_running() && !damage_status.ok()) reply = damage_status;
    }
    if (!reply.ok() || !reply->is_running()) {
      std::error_code ignored_error;
      std::filesystem::remove(checkpoint_file, ignored_error);
      if (!reply.ok()) throw CommandError("verification FAILED: {}", GetMessage(reply.status()));
      return PrintResult(*reply);
    }
    *request.mutable_checkpoint() = *std::move(reply);
    is_resumable = is_resumable && TrySaveCheckpoint(checkpoint_file, request);
    progress.Report(FormatProgress(request.checkpoint()));
  }
}

}  // namespace

CLI::App& AddVerifyCommand(CLI::App& app) {
  const auto should_resume = std::make_shared<bool>(false);
  CLI::App& command =
      AddClientCommand(app, "verify", "Compare every copy of every page, and check the nodes' files and the B-trees",
                       [should_resume](const ClusterDirectory& cluster, ClusterClient& client) {
                         VerifyCluster(cluster, client, *should_resume);
                       });
  command.add_flag("--resume", *should_resume, "Continue the last verification, which was interrupted");
  return command;
}

}  // namespace hexad::cli
