#include "volume/engine_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "protocol/slotted_page.h"
#include "runtime/backoff.h"
#include "volume/failover/node_survey.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

// The SQL engine of format version 1 wrote this marker before anything else.
constexpr PageIndex kSqlMarkerPageIndex = 2;
constexpr std::string_view kSqlMarker = "hexad btree format 1";
constexpr Duration kReadTimeout = 5s;
constexpr BackoffPolicy kRetryPolicy{.initial_delay = 50ms, .max_delay = 400ms};

struct VolumeContents {
  bool is_empty = true;
  std::array<Page, 8> first_pages{};
};

void RefuseVolume(VolumeState& state, std::string_view owner) {
  state.environment.ExitProcess(
      fmt::format("the volume belongs to {}, and this server runs the engine {:?}; use a "
                  "separate cluster for each engine",
                  owner, state.options.engine_name));
}

absl::Status ReadFirstSegment(const Node& node, const pb::CopyStatus& status, VolumeContents& contents) {
  pb::DigestPagesRequest digest_request;
  pb::SegmentVersion& version = *digest_request.mutable_version();
  version.set_copy_id(status.copy_id());
  version.set_snapshot_lsn(status.scl());
  version.set_required_scl(status.scl());
  digest_request.set_first_page_index(kReservedPage.index + 1);
  HEXAD_ASSIGN_OR_RETURN(const auto digests,
                         node.GetClient()->Call<pb::DigestPagesReply>(digest_request, GetTime() + kReadTimeout));
  for (const PageIndex page_index : digests.page_indexes()) {
    contents.is_empty = false;
    if (page_index >= contents.first_pages.size()) break;
    pb::ReadPageRequest request;
    *request.mutable_version() = version;
    request.set_page_index(page_index);
    HEXAD_ASSIGN_OR_RETURN(const auto reply,
                           node.GetClient()->Call<pb::ReadPageReply>(request, GetTime() + kReadTimeout));
    if (reply.page().size() != kPageBytes) return absl::DataLossError("a page reply has the wrong size");
    std::memcpy(&contents.first_pages[page_index], reply.page().data(), kPageBytes);
  }
  return absl::OkStatus();
}

// Unacknowledged records identify their engine as well as any other, so this needs no recovery.
absl::StatusOr<VolumeContents> InspectVolume(VolumeState& state) {
  const std::vector<RoutePointer> routes = state.topology.ListRoutes();
  NodeSurvey<pb::NodeStatus> survey(GetTime() + state.options.silence_timeout);
  for (const Node* node : state.topology.ListNodes()) survey.StartCall(*node, pb::NodeStatusRequest());
  while (survey.CollectReplies([](const pb::NodeStatus&) { return true; })) {
  }
  VolumeContents contents;
  for (const RoutePointer& route : routes) {
    const MemberSet known =
        survey.SelectMembers(*route, [](const pb::CopyStatus& status) { return HasKnownScl(status.state()); });
    const pb::CopyStatus* newest = nullptr;
    const Node* source = nullptr;
    for (size_t index = 0; index < route->nodes.size(); ++index) {
      if ((known & route->rule.GetFullCopies() & GetMemberBit(index)) == 0) continue;
      const pb::CopyStatus* status = survey.FindStatus(route->rule.GetMembers()[index]);
      if (newest != nullptr && status->scl() <= newest->scl()) continue;
      newest = status;
      source = route->nodes[index];
    }
    if (newest == nullptr || !route->rule.IsReadQuorum(known)) {
      return MakeError(absl::StatusCode::kUnavailable, "segment {} has no read quorum", route->segment);
    }
    if (route->segment == kReservedPage.segment) {
      HEXAD_RETURN_IF_ERROR(ReadFirstSegment(*source, *newest, contents));
    } else if (newest->scl() != 0) {
      contents.is_empty = false;
    }
  }
  return contents;
}

void CheckContents(VolumeState& state, const VolumeContents& contents) {
  if (contents.is_empty) return;
  const VolumeOptions& options = state.options;
  const auto& payload = contents.first_pages[kSqlMarkerPageIndex].payload;
  if (std::string_view(payload.data(), payload.size()).substr(kSlotArrayOffset).starts_with(kSqlMarker)) {
    if (options.engine_name != kSqlEngineName) RefuseVolume(state, fmt::format("the engine {:?}", kSqlEngineName));
  } else if (options.engine_name != kDefaultEngineName &&
             !(options.recognize_unnamed_volume && options.recognize_unnamed_volume(contents.first_pages))) {
    RefuseVolume(state, "an engine that recorded no name");
  }
}

}  // namespace

void CheckRecordedEngine(VolumeState& state, const pb::VolumeRecord& volume) {
  if (!volume.engine_name().empty() && volume.engine_name() != state.options.engine_name) {
    RefuseVolume(state, fmt::format("the engine {:?}", volume.engine_name()));
  }
}

void CheckUnrecordedEngine(VolumeState& state) {
  Backoff backoff(state.environment, kRetryPolicy);
  absl::Status last_failure;
  std::shared_ptr<const ObservedView> view = state.metadata.GetView();
  while (!view->volume.has_value()) view = state.metadata.WaitForView(kNoDeadline);
  // The pages cannot change before a claim, which records a name.
  for (; view->volume->engine_name().empty() && !view->volume->volume_epoch().cuts().empty();
       view = state.metadata.GetView()) {
    const absl::StatusOr<VolumeContents> contents = InspectVolume(state);
    if (contents.ok()) return CheckContents(state, *contents);
    if (std::exchange(last_failure, contents.status()) != contents.status()) {
      spdlog::warn("waiting to identify the volume's engine: {}", GetMessage(last_failure));
    }
    backoff.SleepBeforeRetry();
  }
}

}  // namespace hexad::volume
