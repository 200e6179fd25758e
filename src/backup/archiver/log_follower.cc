#include "backup/archiver/log_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/append_frame.h"
#include "protocol/chunk.h"

namespace hexad::backup {
namespace {

// Once one server has answered, the others get this share of the request timeout.
constexpr int kLateReplyDivisor = 10;
// Failed attempts are repeated this often in a write period.
constexpr int kAttemptsPerPeriod = 20;
constexpr int kReportsPerPeriod = 4;

}  // namespace

LogFollower::LogFollower(Environment& environment, const ArchiverOptions& options, const ClusterView& view,
                         LogSpool& spool)
    : environment_(environment), options_(options), view_(view), spool_(spool) {
  for (const LogServer& server : options.servers) {
    clients_.emplace_back(environment.GetNetwork(), *EventLoop::GetCurrent(), server.address);
  }
}

std::vector<LogFollower::Source> LogFollower::QueryServers(const pb::LogPositionRequest& request) {
  struct Replies {
    std::vector<Source> sources;
    size_t count = 0;
    Event arrived;
  };
  const auto replies = std::make_shared<Replies>();
  TimePoint deadline = GetTime() + options_.request_timeout;
  for (size_t index = 0; index < clients_.size(); ++index) {
    clients_[index].StartCall(request, deadline,
                              [replies, server = &options_.servers[index]](absl::StatusOr<std::string_view> reply) {
                                Source source{server};
                                if (reply.ok() && ParseMessage(*reply, source.position).ok()) {
                                  replies->sources.push_back(std::move(source));
                                }
                                ++replies->count;
                                replies->arrived.Notify();
                              });
  }
  while (replies->count < clients_.size() && replies->arrived.Wait(deadline)) {
    if (replies->sources.empty()) continue;
    deadline = std::min(deadline, GetTime() + options_.request_timeout / kLateReplyDivisor);
  }
  std::vector<Source> sources = replies->sources;
  std::erase_if(sources, [this](const Source& source) {
    return std::ranges::any_of(source.position.cut_ids(),
                               [this](const auto& cut) { return view_.ExcludesCut(cut.first, cut.second); });
  });
  const auto get_epoch = [](const Source& source) { return Lsn::FromValue(source.position.lsn()).GetEpoch(); };
  Epoch newest_epoch = position_.GetEpoch();
  for (const Source& source : sources) newest_epoch = std::max(newest_epoch, get_epoch(source));
  std::erase_if(sources, [&](const Source& source) { return get_epoch(source) < newest_epoch; });
  return sources;
}

std::optional<pb::LogPosition> LogFollower::FetchPosition(bool needs_segment_lsns) {
  pb::LogPositionRequest request;
  request.set_needs_segment_lsns(needs_segment_lsns);
  const std::vector<Source> sources = QueryServers(request);
  if (sources.empty()) return std::nullopt;
  return std::ranges::max_element(sources, {}, [](const Source& source) { return source.position.lsn(); })->position;
}

void LogFollower::Run() {
  Spawn([this] { RequestCommitsForever(); });
  Spawn([this] { ReportProgressForever(); });
  while (true) {
    if (is_reset_pending_) {
      spool_.TrimUpTo(Lsn::GetMax());
      position_ = archived_lsn_ = Lsn();
      is_reset_pending_ = false;
    }
    position_ = std::max(position_, archived_lsn_);
    status_ = spool_.MakeSpace() ? FollowServer() : absl::ResourceExhaustedError("the spool is full");
    if (!status_.ok()) Sleep(options_.write_period / kAttemptsPerPeriod);
  }
}

void LogFollower::Reset() {
  is_reset_pending_ = true;
  while (is_reset_pending_) Sleep(options_.write_period / kAttemptsPerPeriod);
}

void LogFollower::RequestCommitsForever() {
  pb::LogPositionRequest request;
  request.set_needs_commit(true);
  // The first archiver usually makes the others' requests unnecessary.
  const Duration period = options_.write_period + options_.write_period * options_.rank / 4;
  for (TimePoint request_time;; request_time = GetTime()) {
    while (GetTime() < std::max(progress_time_, request_time) + period) {
      SleepUntil(std::max(progress_time_, request_time) + period);
    }
    QueryServers(request);
  }
}

void LogFollower::ReportProgressForever() {
  pb::LogPositionRequest request;
  request.set_reports_progress(true);
  while (true) {
    request.set_position(position_.GetValue());
    QueryServers(request);
    Sleep(options_.write_period / kReportsPerPeriod);
  }
}

// After a restart of all servers none has a backlog, but nothing is missing if the position is the cut.
void LogFollower::CrossKnownCuts() {
  if (!view_.GetVolume() || position_ == Lsn()) return;
  for (const pb::Cut& cut : view_.GetVolume()->volume_epoch().cuts()) {
    if (cut.last_lsn() == position_.GetValue()) AppendPiece(Lsn(cut.opened_epoch(), 0), "");
  }
}

absl::Status LogFollower::FollowServer() {
  CrossKnownCuts();
  pb::LogPositionRequest request;
  request.set_position(position_.GetValue());
  const std::vector<Source> sources = QueryServers(request);
  if (sources.empty()) return absl::UnavailableError("no server is the writer or attached to it");
  // A replica that is stuck below the position makes way for any server above it.
  const Source& source = *std::ranges::max_element(sources, {}, [this](const Source& candidate) {
    return std::tuple(candidate.position.lsn() > position_.GetValue() && candidate.position.can_resume(),
                      candidate.position.can_resume(), !candidate.position.is_writer(),
                      candidate.server->site == options_.site);
  });
  const Source& newest_source =
      *std::ranges::max_element(sources, {}, [](const Source& each) { return each.position.lsn(); });
  const bool has_gap = !source.position.can_resume() || source.position.lsn() < position_.GetValue();
  if (has_gap) {
    if (newest_source.position.lsn() <= position_.GetValue()) {
      return absl::UnavailableError("the servers are behind the backup");
    }
    // A server that has the redo may be slow to answer, and etcd may show a cut.
    if (!gap_time_) gap_time_ = GetTime();
    if (position_ != Lsn() && GetTime() - options_.takeover_timeout < *gap_time_) {
      return absl::UnavailableError("no server has the redo that the backup lacks");
    }
  }

  // Any position that the archiver named could have left a small backlog again before the stream opens.
  const Source& chosen_source = has_gap ? newest_source : source;
  pb::OpenLogStream open_request;
  if (!has_gap) open_request.set_position(position_.GetValue());
  const TimePoint deadline = GetTime() + options_.request_timeout;
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<Channel> channel,
                         OpenStream(environment_.GetNetwork(), chosen_source.server->address, open_request, deadline));
  if (has_gap) {
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, channel->ReceiveFrame(deadline));
    HEXAD_ASSIGN_OR_RETURN(const AppendFrame frame, ParseAppendFrame(payload));
    if (frame.durable_lsn <= position_) return absl::UnavailableError("the servers are behind the backup");
    if (position_ != Lsn()) spdlog::warn("no server has the redo from LSN {} to {}", position_, frame.durable_lsn);
    position_ = frame.durable_lsn;
  }
  gap_time_.reset();
  return ReceiveRedo(*channel, chosen_source.position.is_writer());
}

bool LogFollower::CanResumeFromReplica() {
  pb::LogPositionRequest request;
  request.set_position(position_.GetValue());
  return std::ranges::any_of(QueryServers(request), [this](const Source& source) {
    return !source.position.is_writer() && source.position.can_resume() &&
           source.position.lsn() >= position_.GetValue();
  });
}

absl::Status LogFollower::ReceiveRedo(Channel& channel, bool is_writer) {
  // There is a commit in every write period, so a stream without one has a source that is cut off or deposed.
  const Duration progress_timeout = 2 * options_.write_period;
  TimePoint replica_check_time = GetTime() + progress_timeout;
  std::string incomplete_chunks;
  for (TimePoint deadline = GetTime() + progress_timeout; !is_reset_pending_ && spool_.MakeSpace();) {
    const uint64_t received_bytes = channel.GetLargeFrameBytes();
    const absl::StatusOr<std::string_view> payload = channel.ReceiveFrame(deadline);
    const std::pair previous_state(position_, incomplete_chunks.size());
    if (payload.ok()) HEXAD_RETURN_IF_ERROR(HandleFrame(*payload, incomplete_chunks));
    if (!absl::IsDeadlineExceeded(payload.status())) HEXAD_RETURN_IF_ERROR(payload.status());
    if (previous_state != std::pair(position_, incomplete_chunks.size()) ||
        channel.GetLargeFrameBytes() != received_bytes) {
      status_ = absl::OkStatus();
      deadline = GetTime() + progress_timeout;
    }
    if (GetTime() >= deadline) return absl::DeadlineExceededError("the volume makes no commit");
    if (is_writer && GetTime() >= replica_check_time && incomplete_chunks.empty()) {
      if (CanResumeFromReplica()) break;
      deadline = replica_check_time = GetTime() + progress_timeout;
    }
  }
  return absl::OkStatus();
}

absl::Status LogFollower::HandleFrame(std::string_view payload, std::string& incomplete_chunks) {
  HEXAD_ASSIGN_OR_RETURN(const AppendFrame frame, ParseAppendFrame(payload));
  if (frame.durable_lsn > position_ && frame.durable_lsn.GetCounter() == 0) {
    if (frame.min_read_point != position_) return absl::AbortedError("the stream crosses a cut at another LSN");
    incomplete_chunks.clear();
    AppendPiece(frame.durable_lsn, "");
    return absl::OkStatus();
  }
  incomplete_chunks += frame.chunks;
  if (frame.durable_lsn <= position_) return absl::OkStatus();
  if (frame.durable_lsn.GetEpoch() != position_.GetEpoch()) return absl::AbortedError("the stream skips a cut");
  // The first frame may repeat earlier chunks, and any may end with the start of a large transaction.
  std::string_view rest = incomplete_chunks;
  size_t begin = 0;
  size_t end = 0;
  while (!rest.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(rest));
    if (chunk.end > frame.durable_lsn) break;
    end += chunk.encoded.size();
    if (chunk.end <= position_) begin = end;
  }
  AppendPiece(frame.durable_lsn, std::string_view(incomplete_chunks).substr(begin, end - begin));
  incomplete_chunks = incomplete_chunks.substr(end);
  return absl::OkStatus();
}

void LogFollower::AppendPiece(Lsn end, std::string_view chunks) {
  spool_.AppendPiece({std::exchange(position_, end), end, std::string(chunks)});
  progress_time_ = GetTime();
}

}  // namespace hexad::backup
