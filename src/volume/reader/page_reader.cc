#include "volume/reader/page_reader.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 100ms;
// Copies differ in their pinned pages, so one that stalls or restarts may have a version that the others lack.
constexpr Duration kMissingVersionTimeout = 3s;

}  // namespace

// Shared with the callbacks, which may run after the read has returned.
struct PageReader::Round {
  // The first valid reply. It is not written again once `has_page` is set, so the reader copies it without the mutex.
  std::string page_bytes;
  std::atomic<bool> has_page = false;
  MemberSet outstanding = 0;
  MemberSet overdue = 0;
  absl::Status failure;
  // The copies on which the page is invalid, and the reply of one.
  MemberSet invalid = 0;
  absl::Status invalid_status;
  // The copies that have only newer versions of the page, and the reply of one.
  MemberSet too_new = 0;
  absl::Status too_new_status;
  Event request_ended;
};

absl::Status PageReader::ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline,
                                  absl::FunctionRef<MemberSet(const Route&, Lsn)> get_members_at) {
  counters_.read_count.fetch_add(1, std::memory_order_relaxed);
  pb::ReadPageRequest request;
  request.set_page_index(page_id.index);
  request.mutable_version()->set_segment(page_id.segment);
  request.mutable_version()->set_snapshot_lsn(snapshot.GetValue());
  TimePoint expiry_time = kNoDeadline;
  for (Duration retry_delay = kMinRetryDelay;; retry_delay = std::min(2 * retry_delay, kMaxRetryDelay)) {
    absl::Status status = absl::UnavailableError("its membership is not known yet");
    if (const RoutePointer route = state_.topology.FindRoute(page_id.segment)) {
      const std::shared_ptr<const PageTail> tail = state_.tail_index.FindPageTail(page_id, snapshot);
      const Lsn required_scl = state_.segment_positions.GetPosition(page_id.segment);
      if (tail != nullptr && tail->InitializesPageAfter(required_scl)) return tail->ApplyRecords(page = Page());
      request.mutable_version()->set_required_scl(required_scl.GetValue());
      status = RunRound(*route, request, get_members_at(*route, required_scl), page, deadline, expiry_time);
      if (status.ok() && tail != nullptr) return tail->ApplyRecords(page);
      if (status.ok() || absl::IsOutOfRange(status) || absl::IsDataLoss(status)) return status;
    }
    if (GetTime() + retry_delay >= deadline) {
      // The caller tells by the clock which of its timeouts has expired.
      SleepUntil(deadline);
      return MakeError(absl::StatusCode::kDeadlineExceeded, "no copy of segment {} served page {}: {}", page_id.segment,
                       page_id.index, GetMessage(status));
    }
    RecordProbe("volume.read_retry");
    request.mutable_version()->set_is_retry(true);
    Sleep(retry_delay);
  }
}

absl::Status PageReader::RunRound(const Route& route, const pb::ReadPageRequest& request, MemberSet preferred,
                                  Page& page, TimePoint deadline, TimePoint& expiry_time) {
  const auto round = std::make_shared<Round>();
  const MemberSet full_voters = route.rule.GetVoters() & route.rule.GetFullCopies();
  MemberSet candidates = full_voters;
  TimePoint hedge_time = TimePoint::min();
  std::unique_lock lock = LockWithSpinning(mutex_);
  while (!round->has_page) {
    const TimePoint now = GetTime();
    const bool is_overdue = now >= hedge_time;
    std::optional<size_t> member;
    if (is_overdue) {
      for (MemberSet late = round->outstanding & ~round->overdue; late != 0; late &= late - 1) {
        RecordProbe("volume.hedged_read");
        selector_.MarkOverdue(*route.nodes[std::countr_zero(late)]);
        selector_.RecordHedge(1);
      }
      round->overdue |= round->outstanding;
    }
    if ((round->outstanding & ~round->overdue) == 0) {
      // A round does not wait long for a stalled copy: one that refused for being behind has probably caught up.
      const bool has_refusal = !round->failure.ok();
      if (now >= deadline ||
          (candidates == 0 && (round->outstanding == 0 || (has_refusal && now >= hedge_time + kMaxRetryDelay)))) {
        // One copy's fault can make a page invalid there, but not on a read quorum.
        if (route.rule.IsReadQuorum(round->invalid)) return round->invalid_status;
        if (round->too_new != 0) {
          expiry_time = std::min({expiry_time, now + kMissingVersionTimeout, deadline - 2 * kMaxRetryDelay});
          const bool has_majority = 2 * std::popcount(round->too_new) >= std::popcount(full_voters);
          if (round->too_new == full_voters || (has_majority && now >= expiry_time)) return round->too_new_status;
        }
        if (absl::IsDataLoss(round->failure) || absl::IsOutOfRange(round->failure))
          return absl::UnavailableError(round->failure.message());
        return has_refusal ? round->failure : absl::DeadlineExceededError("no copy replied in time");
      }
      if (candidates != 0) {
        member = CopySelector::ChooseMember(request.page_index(),
                                            selector_.SelectQuickMembers(route, candidates, preferred, now));
        candidates &= ~GetMemberBit(*member);
        hedge_time = now + (selector_.HasHedgeBudget() ? selector_.GetHedgeDelay(std::popcount(round->outstanding))
                                                       : selector_.GetMaxHedgeDelay());
        round->outstanding |= GetMemberBit(*member);
        selector_.StartRequest(*route.nodes[*member], 1, now);
      }
    }
    lock.unlock();
    if (member) StartRequest(round, route, *member, request, now + kRequestTimeout);
    round->request_ended.Wait(std::min(deadline, is_overdue && !member ? now + kMaxRetryDelay : hedge_time));
    if (round->has_page) break;
    lock = LockWithSpinning(mutex_);
    if (GetTime() >= deadline) hedge_time = TimePoint();
  }
  if (lock) lock.unlock();
  std::memcpy(&page, round->page_bytes.data(), kPageBytes);
  return absl::OkStatus();
}

void PageReader::StartRequest(const std::shared_ptr<Round>& round, const Route& route, size_t member,
                              pb::ReadPageRequest request, TimePoint deadline) {
  counters_.request_count.fetch_add(1, std::memory_order_relaxed);
  request.mutable_version()->set_copy_id(route.rule.GetMembers()[member].id());
  const Node& node = *route.nodes[member];
  const Lsn snapshot = Lsn::FromValue(request.version().snapshot_lsn());
  node.GetClient()->StartCall(
      request, deadline,
      [this, round, &node, member, snapshot, start_time = GetTime()](const absl::StatusOr<std::string_view>& body) {
        if (body.ok()) counters_.received_bytes += body->size();
        pb::ReadPageReply reply;
        absl::Status status = body.ok() ? ParseMessage(*body, reply) : body.status();
        Lsn page_lsn = Lsn::GetMax();
        if (reply.page().size() == kPageBytes) std::memcpy(&page_lsn, reply.page().data(), sizeof page_lsn);
        if (status.ok() && page_lsn > snapshot) status = absl::DataLossError("the reply is not a page of the snapshot");
        if (absl::IsFailedPrecondition(status)) SendVolumeEpoch(node);

        const TimePoint now = GetTime();
        std::unique_lock lock = LockWithSpinning(mutex_);
        selector_.FinishRequest(node, (round->overdue & GetMemberBit(member)) != 0, status, now - start_time, now);
        round->outstanding &= ~GetMemberBit(member);
        if (!status.ok()) {
          if (absl::IsDataLoss(body.status())) {
            round->invalid |= GetMemberBit(member);
            round->invalid_status = status;
          }
          if (absl::IsOutOfRange(status)) {
            round->too_new |= GetMemberBit(member);
            round->too_new_status = status;
          }
          round->failure = status;
        } else if (!round->has_page) {
          round->page_bytes.swap(*reply.mutable_page());
          round->has_page = true;
        }
        lock.unlock();
        round->request_ended.Notify();
      });
}

void PageReader::SendVolumeEpoch(const Node& node) {
  RecordProbe("volume.reader_sends_epoch");
  pb::EnterEpochRequest request;
  *request.mutable_volume_epoch() = state_.metadata.GetView()->volume->volume_epoch();
  node.GetClient()->StartCall(request, GetTime() + kRequestTimeout, [](const absl::StatusOr<std::string_view>&) {});
}

}  // namespace hexad::volume
