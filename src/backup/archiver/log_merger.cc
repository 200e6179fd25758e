#include "backup/archiver/log_merger.h"

#include <spdlog/spdlog.h>

#include "backup/format/sorted_run.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

constexpr RunFormat kMergedFormat{.part_bytes = size_t{32} << 20};

absl::StatusOr<pb::SortedRun> MergeRuns(const ArchiveStore& store, const std::vector<pb::LogRun>& inputs,
                                        pb::SortedRun output, const std::atomic<bool>& is_stopped) {
  std::vector<pb::SortedRun> runs(inputs.size());
  std::ranges::transform(inputs, runs.begin(), &pb::LogRun::run);
  RunMerger merger(store, runs, std::nullopt);
  RunWriter writer(store, std::move(output), kMergedFormat);
  while (!is_stopped) {
    HEXAD_RETURN_IF_ERROR(merger.Advance());
    if (merger.GetEntry() == nullptr) return writer.Finish();
    HEXAD_RETURN_IF_ERROR(writer.AddEntry(*merger.GetEntry()));
  }
  return absl::CancelledError("the term has ended");
}

}  // namespace

std::vector<pb::LogRun> LogMerger::FindInputs(uint32_t level) const {
  const auto& runs = context_.archive.GetCatalog().log_runs();
  const int fan_in = static_cast<int>(context_.options.merge_fan_in);
  for (int index = 0, count = 0; index < runs.size(); ++index) {
    const bool is_candidate = runs[index].level() == level && !excluded_lsns_.contains(runs[index].begin_lsn());
    const bool is_consecutive = count > 0 && runs[index - 1].last().lsn() == runs[index].begin_lsn();
    count = !is_candidate ? 0 : is_consecutive ? count + 1 : 1;
    if (count < fan_in) continue;
    const int first_index = index + 1 - fan_in;
    // Retention drops only whole runs.
    const int64_t duration_us = GetRetentionTime(runs[index].last()) - GetRetentionTime(runs[first_index].first());
    if (duration_us * 1us <= context_.options.retention / 4)
      return {runs.begin() + first_index, runs.begin() + index + 1};
  }
  return {};
}

void LogMerger::HandleEntry(const pb::LogEntry& entry) {
  for (const pb::LogRun& merged : entry.merged_runs()) jobs_.erase(merged.level() - 1);
  for (uint32_t level = 0; level < context_.options.max_merge_level; ++level) {
    if (jobs_.contains(level)) continue;
    std::vector<pb::LogRun> inputs = FindInputs(level);
    if (inputs.empty()) continue;
    const pb::SortedRun run = context_.CreateRun();
    jobs_[level].log_number = run.log_number();
    Spawn([self = shared_from_this(), inputs = std::move(inputs), run] { self->RunJob(inputs, run); });
  }
}

void LogMerger::RunJob(const std::vector<pb::LogRun>& inputs, pb::SortedRun run) {
  absl::StatusOr<pb::SortedRun> output;
  RunOnLoop(context_.merge_loop,
            [&] { output = MergeRuns(context_.archive.GetStore(), inputs, std::move(run), is_stopped_); });
  const uint32_t level = inputs.front().level();
  if (output.ok()) {
    RecordProbe("backup.runs_merged");
    pb::LogRun& merged = jobs_.at(level).result.emplace(inputs.front());
    *merged.mutable_run() = *std::move(output);
    *merged.mutable_last() = inputs.back().last();
    merged.clear_inner_points();
    for (size_t index = 0; index + 1 < inputs.size(); ++index) *merged.add_inner_points() = inputs[index].last();
    merged.set_level(level + 1);
    return;
  }
  if (absl::IsDataLoss(output.status()) || absl::IsNotFound(output.status())) {
    spdlog::warn("cannot merge the archived log: {}", GetMessage(output.status()));
    for (const pb::LogRun& input : inputs) excluded_lsns_.insert(input.begin_lsn());
  }
  jobs_.erase(level);
}

void LogMerger::AddResults(pb::LogEntry& entry) const {
  for (const auto& [level, job] : jobs_) {
    if (job.result) *entry.add_merged_runs() = *job.result;
  }
}

uint64_t LogMerger::GetOldestJobNumber() const {
  uint64_t number = UINT64_MAX;
  for (const auto& [level, job] : jobs_) number = std::min(number, job.log_number);
  return number;
}

}  // namespace hexad::backup
