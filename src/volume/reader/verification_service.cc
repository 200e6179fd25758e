#include "volume/reader/verification_service.h"

#include <optional>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/synchronization.h"
#include "volume/reader/copy_verifier.h"

namespace hexad::volume {
namespace {

constexpr Duration kReplyPeriod = 1s;
// Without a request for this long, a run pauses.
constexpr Duration kInterruptionTimeout = 5s;
// A paused run holds three bits for each page of the volume. It also ends when another starts.
constexpr Duration kResumptionTimeout = 24h;

}  // namespace

class VerificationService::Run final : public CheckMonitor {
 public:
  [[nodiscard]] bool IsInterrupted() const {
    return is_caller_disconnected != nullptr ? is_caller_disconnected->load()
                                             : is_abandoned || GetTime() >= interruption_time;
  }

  bool ReportProgress(uint64_t checked_page_count) override {
    progress.set_checked_page_count(checked_page_count);
    return !IsInterrupted();
  }

  bool WaitForResumption() override {
    if (is_caller_disconnected != nullptr) {
      RecordProbe("volume.verify_cancelled");
      return false;
    }
    RecordProbe("volume.verify_paused");
    for (const TimePoint deadline = GetTime() + kResumptionTimeout; IsInterrupted() && !is_abandoned;) {
      if (!changed.Wait(deadline)) is_abandoned = true;
    }
    return !is_abandoned;
  }

  uint64_t id = 0;
  // Only for a run without an id, which no other request can resume.
  const std::atomic<bool>* is_caller_disconnected = nullptr;
  pb::VerifyReply progress;
  DamageReports damage_reports;
  std::optional<absl::Status> result;
  TimePoint interruption_time = kNoDeadline;
  bool is_abandoned = false;
  ConditionVariable changed;
};

absl::Status VerificationService::HandleRequest(const pb::VerifyRequest& request, pb::VerifyReply& reply,
                                                const std::atomic<bool>& is_disconnected) {
  absl::Status status;
  RunOnLoop(loop_, [&] {
    if (request.run_id() != 0) {
      status = PollRun(request, reply);
      return;
    }
    Run run;
    run.is_caller_disconnected = &is_disconnected;
    status = ExecuteRun(run);
    reply = run.progress;
  });
  return status;
}

absl::Status VerificationService::PollRun(const pb::VerifyRequest& request, pb::VerifyReply& reply) {
  if (const auto entry = runs_.find(request.run_id()); entry == runs_.end() || entry->second->is_abandoned) {
    std::erase_if(runs_, [](const auto& other) {
      Run& run = *other.second;
      run.is_abandoned = run.IsInterrupted();
      run.changed.NotifyAll();
      return run.is_abandoned;
    });
    const std::shared_ptr<Run> run = runs_[request.run_id()] = std::make_shared<Run>();
    run->id = request.run_id();
    run->progress = request.checkpoint();
    run->progress.clear_checked_page_count();
    run->progress.clear_damage_reports();
    for (const pb::VerifyReply::DamageReport& report : request.checkpoint().damage_reports()) {
      run->damage_reports.emplace(report.node(), report.description());
    }
    Spawn([this, run] {
      run->result = ExecuteRun(*run);
      run->changed.NotifyAll();
    });
  }
  const std::shared_ptr<Run> run = runs_.at(request.run_id());
  const TimePoint reply_time = GetTime() + kReplyPeriod;
  run->interruption_time = reply_time + kInterruptionTimeout;
  run->changed.NotifyAll();
  while (!run->result && run->changed.Wait(reply_time)) {
  }
  reply = run->progress;
  reply.set_is_running(!run->result);
  for (const auto& [node, description] : run->damage_reports) {
    pb::VerifyReply::DamageReport& report = *reply.add_damage_reports();
    report.set_node(node);
    report.set_description(description);
  }
  if (!run->result) return absl::OkStatus();
  std::erase_if(runs_, [&](const auto& entry) { return entry.second == run; });
  return *run->result;
}

absl::Status VerificationService::ExecuteRun(Run& run) {
  absl::Status status = CompareRemainingCopies(run);
  while (absl::IsCancelled(status) && run.WaitForResumption()) status = CompareRemainingCopies(run);
  HEXAD_RETURN_IF_ERROR(status);
  HEXAD_ASSIGN_OR_RETURN(std::string summary, listener_.CheckMonitoredContents(run));
  run.progress.set_engine_summary(std::move(summary));
  return SummarizeDamage(run.damage_reports);
}

absl::Status VerificationService::CompareRemainingCopies(Run& run) {
  std::optional<Lsn> held_snapshot;
  const auto hold_snapshot = [&](std::optional<Lsn> snapshot) {
    if (held_snapshot) held_snapshots_.erase(held_snapshots_.find(*held_snapshot));
    held_snapshot = snapshot;
    if (snapshot) held_snapshots_.insert(*snapshot);
    oldest_snapshot_ = held_snapshots_.empty() ? Lsn::GetMax() : *held_snapshots_.begin();
  };
  // The copies can be compared only up to the readable LSN. It should cover the commits before the request. The
  // snapshot is chosen after this wait, and renewed without one, since the wait can exceed a snapshot's lifetime.
  WaitUntilReadable(state_, state_.commit_lsn.GetLsn(), GetTime() + state_.options.silence_timeout);
  const auto acquire_snapshot = [&] {
    // If the read point passes it before it is held, the comparison takes that for an expiry.
    hold_snapshot(state_.tail_index.GetReadableLsn(state_.commit_lsn.GetLsn()));
    return *held_snapshot;
  };
  absl::Status status = CompareCopies(
      state_, run.id, acquire_snapshot, [&] { return run.IsInterrupted(); }, run.progress, run.damage_reports);
  hold_snapshot(std::nullopt);
  return status;
}

}  // namespace hexad::volume
