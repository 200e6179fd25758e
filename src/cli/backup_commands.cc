// `hexad backup`, and the flags of a restore.
#include <nlohmann/json.hpp>

#include "backup/restorable_ranges.h"
#include "backup/restore/archive_verifier.h"
#include "cli/commands.h"
#include "config/backup_files.h"
#include "daemon/admin/status_report.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"
#include "runtime/host/units.h"

namespace hexad::cli {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxListedProblemCount = 20;
// The commands also work while the cluster is down.
constexpr Duration kHeadTimeout = 2s;
constexpr char kOtherStoreProblem[] =
    "a controller archives to another store at this URL. Check that this host and every controller's host have the "
    "store's mount";

const BackupConfig& GetBackupConfig(const ClusterDirectory& cluster) {
  if (!cluster.GetConfig().backup) {
    throw CommandError("the cluster has no backup. Add a [backup] table to {}, or run `hexad local up --backup URL`",
                       cluster.GetFile().string());
  }
  return *cluster.GetConfig().backup;
}

// Needs no process of the cluster, unless its key has also served another volume.
absl::StatusOr<backup::ArchiveStore> FindOwnArchive(const ClusterDirectory& cluster, ClusterClient& client) {
  const backup::StoreLocation& location = GetBackupConfig(cluster).location;
  const backup::BackupKey key = ReadBackupKey(cluster.GetAdminDirectory().GetBackupKeyFile());
  HEXAD_ASSIGN_OR_RETURN(backup::ObjectStore * store,
                         backup::OpenObjectStore(ResolveCredentialsFile(cluster.GetFile().parent_path(), location)));
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> directories, backup::ListArchiveDirectories(*store, key));
  if (directories.size() == 1) return backup::ArchiveStore(*store, key, directories.front());
  HEXAD_ASSIGN_OR_RETURN(const metadata::VolumeView view, client.GetStore().ReadVolume(0, GetTime() + kRequestTimeout));
  return backup::FindArchive(*store, key,
                             backup::FormatArchiveDirectory(view.volume ? view.volume->volume_id() : 0, key));
}

Json DescribeRange(const pb::LogPoint& first, const pb::LogPoint& last) {
  return {{"earliest_time", backup::FormatTime(first.time_us())},
          {"earliest_lsn", first.lsn()},
          {"latest_time", backup::FormatTime(last.time_us())},
          {"latest_lsn", last.lsn()}};
}

// Nothing in the store shows that its newest log objects are missing, but etcd does. Returns false if that is down.
bool RequireRecordedHead(const ClusterDirectory& cluster, ClusterClient& client, backup::Archive& archive) {
  const absl::StatusOr<pb::BackupHead> head = client.GetStore().ReadBackupHead(GetTime() + kHeadTimeout);
  if (head.ok() && backup::IsHeadOfArchive(*head, GetBackupConfig(cluster).location.url, archive.GetStore())) {
    archive.RequireHead(*head);
  }
  return head.ok();
}

// Whether etcd names another store than that of `archive`, which has been refreshed, as the one written last.
bool IsOtherStoreWritten(const ClusterDirectory& cluster, ClusterClient& client, const backup::Archive& archive) {
  // An archiver records a store only shortly after it has become restorable.
  if (backup::ListReplayableRanges(archive.GetCatalog()).empty()) return false;
  for (const TimePoint deadline = GetTime() + kHeadTimeout; GetTime() < deadline; Sleep(kPollPeriod)) {
    const absl::StatusOr<pb::BackupHead> head = client.GetStore().ReadBackupHead(GetTime() + kHeadTimeout);
    if (!head.ok() || !backup::IsHeadOfArchive(*head, GetBackupConfig(cluster).location.url, archive.GetStore()) ||
        archive.MayHaveHead(*head)) {
      return false;
    }
  }
  return true;
}

// Returns the catalog without what depends on a missing object, and adds the first such error to `damage`.
absl::StatusOr<pb::Catalog> ReadIntactCatalog(backup::Archive& archive, absl::Status& damage) {
  const auto refresh_archive = [&] {
    damage = archive.Refresh();
    return absl::IsDataLoss(damage) ? absl::OkStatus() : damage;
  };
  HEXAD_RETURN_IF_ERROR(refresh_archive());
  HEXAD_ASSIGN_OR_RETURN(const auto missing_runs, backup::FindMissingRuns(archive.GetStore(), archive.GetCatalog()));
  // A merge or retention may have replaced them.
  if (!missing_runs.empty()) HEXAD_RETURN_IF_ERROR(refresh_archive());
  pb::Catalog catalog = archive.GetCatalog();
  catalog.clear_missing_run_ids();
  backup::VisitRuns(archive.GetCatalog(), [&](const pb::SortedRun& run) {
    if (!missing_runs.contains(run.id())) return;
    catalog.add_missing_run_ids(run.id());
    damage.Update(missing_runs.at(run.id()));
  });
  return backup::OmitMissingRuns(std::move(catalog));
}

absl::Status AddStoreStatus(const ClusterDirectory& cluster, ClusterClient& client, Json& status) {
  HEXAD_ASSIGN_OR_RETURN(backup::ArchiveStore store, FindOwnArchive(cluster, client));
  backup::Archive archive(std::move(store));
  const bool has_compared_head = RequireRecordedHead(cluster, client, archive);
  absl::Status damage;
  HEXAD_ASSIGN_OR_RETURN(const pb::Catalog catalog, ReadIntactCatalog(archive, damage));
  const std::vector<backup::RestorableRange> ranges = backup::ListRestorableRanges(catalog);
  if (!ranges.empty()) status.update(DescribeRange(ranges.front().first, ranges.back().last));
  for (const backup::RestorableRange& range : ranges)
    status["ranges"].push_back(DescribeRange(range.first, range.last));
  for (const auto& [first, last] : backup::ListTimeOverlaps(ranges)) {
    status["ambiguous_times"].push_back(
        {{"earliest_time", backup::FormatTime(first)}, {"latest_time", backup::FormatTime(last)}});
  }
  for (const auto& [first, last] : backup::ListLsnOverlaps(backup::ListReplayableRanges(archive.GetCatalog()))) {
    status["ambiguous_lsns"].push_back({{"earliest_lsn", first}, {"latest_lsn", last}});
  }
  status["gap_count"] = std::max<size_t>(ranges.size(), 1) - 1;
  std::map<uint64_t, uint64_t> run_sizes;
  backup::VisitRuns(archive.GetCatalog(), [&](const pb::SortedRun& run) { run_sizes[run.id()] = run.size_bytes(); });
  uint64_t size_bytes = 0;
  for (const auto& [id, size] : run_sizes) size_bytes += size;
  status["size_bytes"] = size_bytes;
  if (has_compared_head && damage.ok() && status["problem"].get<std::string>().empty() &&
      IsOtherStoreWritten(cluster, client, archive)) {
    status["problem"] = kOtherStoreProblem;
  }
  return damage;
}

Json FetchBackupStatus(const ClusterDirectory& cluster, ClusterClient& client) {
  Json status = {{"url", GetBackupConfig(cluster).location.url},
                 {"retention_seconds", GetBackupConfig(cluster).archiver.retention / 1s},
                 {"ranges", Json::array()},
                 {"ambiguous_times", Json::array()},
                 {"ambiguous_lsns", Json::array()}};
  for (const char* key : {"earliest_time", "earliest_lsn", "latest_time", "latest_lsn", "gap_count", "size_bytes"})
    status[key] = nullptr;
  // First, so that the times from the store are as recent as they can be.
  std::vector<std::string> names_without_backup;
  const std::optional<pb::ClusterStatus> controller =
      client.FetchControllerStatus(/*include_segments=*/false, &names_without_backup);
  const pb::ClusterStatus::Backup archiver = controller.value_or(pb::ClusterStatus()).backup();
  status["problem"] = !controller                  ? "no controller replies, so nothing is being archived"
                      : archiver.problem().empty() ? DescribeControllersWithoutBackup(names_without_backup)
                                                   : archiver.problem();
  const absl::Status store_status = AddStoreStatus(cluster, client, status);
  if (store_status.ok()) return status;
  if (!archiver.is_enabled() && status["latest_time"].is_null()) ThrowIfError(store_status, "read the backup");
  status["problem"] = GetMessage(store_status);
  const bool is_store_unreachable = !absl::IsNotFound(store_status) && !absl::IsDataLoss(store_status);
  if (is_store_unreachable && !archiver.latest_time().empty()) {
    status.update({{"earliest_time", archiver.earliest_time()},
                   {"latest_time", archiver.latest_time()},
                   {"gap_count", archiver.gap_count()}});
  }
  return status;
}

void PrintStatusText(const Json& status) {
  const auto print_row = [](std::string_view label, std::string_view text) { fmt::print("{:12}{}\n", label, text); };
  const auto format_range = [](const Json& range) {
    return fmt::format("{} to {}", range["earliest_time"].get<std::string>(), range["latest_time"].get<std::string>());
  };
  print_row("Store", status["url"].get<std::string>());
  print_row("Retention", FormatDuration(status["retention_seconds"].get<int64_t>() * 1s));
  if (!status["size_bytes"].is_null()) print_row("Size", FormatSize(status["size_bytes"]));
  if (status["ranges"].empty()) {
    print_row("Restorable", status["latest_time"].is_null() ? "nothing yet" : format_range(status) + ", as last known");
  }
  for (const Json& range : status["ranges"]) {
    print_row(&range == &status["ranges"].front() ? "Restorable" : "After a gap",
              fmt::format("{} (LSN {} to {})", format_range(range), Lsn::FromValue(range["earliest_lsn"]),
                          Lsn::FromValue(range["latest_lsn"])));
  }
  for (const Json& range : status["ambiguous_times"]) {
    print_row("Ambiguous", format_range(range) + ", because a writer's clock was wrong. Restore by LSN");
  }
  for (const Json& range : status["ambiguous_lsns"]) {
    print_row("Ambiguous", fmt::format("LSN {} to {}, because the cluster was rolled back. Restore by time",
                                       Lsn::FromValue(range["earliest_lsn"]), Lsn::FromValue(range["latest_lsn"])));
  }
  if (const std::string problem = status["problem"]; !problem.empty()) print_row("Problem", problem);
}

void VerifyBackup(const ClusterDirectory& cluster, ClusterClient& client) {
  backup::Archive archive(GetValueOrThrow(FindOwnArchive(cluster, client), "read the backup"));
  const bool has_compared_head = RequireRecordedHead(cluster, client, archive);
  ProgressReporter progress;
  backup::VerificationResult result = GetValueOrThrow(
      backup::VerifyArchive(archive, std::bind_front(&ProgressReporter::Report, &progress)), "read the backup");
  if (has_compared_head && IsOtherStoreWritten(cluster, client, archive)) {
    result.problems.emplace(result.problems.begin(), kOtherStoreProblem);
  }
  if (const size_t problem_count = result.problems.size(); problem_count > 0) {
    result.problems.resize(std::min(problem_count, kMaxListedProblemCount));
    throw CommandError("the backup has {} problem{}:\n  {}", problem_count, problem_count == 1 ? "" : "s",
                       fmt::join(result.problems, "\n  "));
  }
  fmt::print("The backup is intact: {} objects with {}. Its latest point replays to {} pages.\n", result.object_count,
             FormatSize(result.size_bytes), result.page_count);
  if (!has_compared_head) fmt::print("etcd does not answer, so missing objects at the backup's end cannot be found.\n");
}

}  // namespace

CLI::Option* AddRestoreOptions(CLI::App& command, RestoreRequest& request) {
  // An unset shell variable must not yield an empty cluster, or the latest point.
  const CLI::Validator is_not_empty([](const std::string& text) { return text.empty() ? "the value is empty" : ""; },
                                    "");
  CLI::Option* url = command.add_option("--restore-from", request.url, "Create the cluster from this backup")
                         ->type_name("URL")
                         ->check(is_not_empty);
  CLI::Option* key = command.add_option("--backup-key", request.key_file, "The source's admin/backup_key")
                         ->type_name("FILE")
                         ->needs(url);
  CLI::Option* time = command.add_option("--to-time", request.time, "Restore the commits up to this time [the latest]")
                          ->type_name("RFC3339")
                          ->check(is_not_empty)
                          ->needs(url);
  command.add_option("--to-lsn", request.lsn, "Restore the commits up to this LSN")
      ->type_name("LSN")
      ->check(is_not_empty)
      ->needs(url)
      ->excludes(time);
  return url->needs(key);
}

void AddBackupCommands(CLI::App& app) {
  CLI::App& group = AddCommandGroup(app, "backup", "Inspect the cluster's backup");
  const auto print_json = std::make_shared<bool>();
  const auto print_status = [print_json](const ClusterDirectory& cluster, ClusterClient& client) {
    const Json status = FetchBackupStatus(cluster, client);
    *print_json ? fmt::print("{}\n", status.dump(2, ' ', false, Json::error_handler_t::replace))
                : PrintStatusText(status);
  };
  AddClientCommand(group, "status", "Show the times that can be restored", print_status)
      .add_flag("--json", *print_json, "Print JSON");
  AddClientCommand(group, "verify", "Read and check everything that a restore would need", VerifyBackup);
}

}  // namespace hexad::cli
