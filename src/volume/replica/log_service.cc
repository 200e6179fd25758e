#include "volume/replica/log_service.h"

#include <algorithm>

#include "protocol/append_frame.h"
#include "volume/replica/log_service.pb.h"

namespace hexad::volume {
namespace {

// An archiver writes once a second, so it needs no frame sooner.
constexpr Duration kMaxFrameInterval = 20ms;
// The backlog must hold the redo of one frame interval, at up to 1 GB/s.
constexpr Duration kFrameIntervalPerBacklogByte = 1ns;

}  // namespace

void AddLogServiceHandlers(RpcServer& server, RedoBacklog& backlog, const LogServiceHost& host) {
  const auto is_detached = [host] { return !host.is_attached_replica() && !host.is_writer(); };
  server.HandleCalls<pb::LogPositionRequest, pb::LogPosition>(
      [&backlog, host, is_detached](const pb::LogPositionRequest& request, pb::LogPosition& reply) {
        if (is_detached()) return absl::UnavailableError("this server is neither the writer nor attached to it");
        backlog.SetIsNeeded(true);
        reply.set_is_writer(host.is_writer());
        if (request.reports_progress() && reply.is_writer())
          backlog.RaiseArchiverLsn(Lsn::FromValue(request.position()));
        if (request.needs_commit() && reply.is_writer()) host.append_empty_commit();
        reply.set_lsn(host.get_durable_lsn().GetValue());
        if (request.needs_segment_lsns()) {
          const auto [lsn, segment_lsns] = host.get_segment_lsns();
          reply.set_lsn(lsn.GetValue());
          for (const Lsn segment_lsn : segment_lsns) reply.add_segment_lsns(segment_lsn.GetValue());
        }
        const pb::VolumeEpoch volume_epoch = host.get_volume_epoch();
        for (const pb::Cut& cut : volume_epoch.cuts()) {
          if (&cut == &*volume_epoch.cuts().rbegin() ||
              cut.opened_epoch() == Lsn::FromValue(request.position()).GetEpoch()) {
            (*reply.mutable_cut_ids())[cut.opened_epoch()] = cut.id();
          }
        }
        reply.set_can_resume(backlog.HasRedoAfter(Lsn::FromValue(request.position())));
        return absl::OkStatus();
      });
  server.HandleStreams<pb::OpenLogStream>(
      [&backlog, host, is_detached](const pb::OpenLogStream& request, Channel& channel) {
        Lsn position = Lsn::FromValue(request.position());
        if (position == Lsn()) {
          position = host.get_durable_lsn();
          AppendFrameHeader(position, Lsn(), channel.BeginFrame());
          channel.EndFrame();
        }
        const Duration frame_interval =
            std::min<Duration>(kMaxFrameInterval, backlog.GetMaxBytes() * kFrameIntervalPerBacklogByte);
        return backlog.SendRedo(channel, position, frame_interval, is_detached);
      });
}

}  // namespace hexad::volume
