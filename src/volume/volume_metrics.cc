#include "volume/volume_metrics.h"

namespace hexad::volume {

void ExportMetrics(const pb::ServerStatus& status, MetricSink& sink) {
  const auto add_counter = [&sink](std::string_view name, std::string_view help, uint64_t value) {
    sink.AddCounter(name, help, static_cast<double>(value));
  };
  const bool is_writer = status.role() == pb::ServerStatus::WRITER;
  sink.AddGauge("hexad_server_is_writer", "1 on the writer, 0 on other servers.", is_writer ? 1 : 0);
  sink.AddGauge("hexad_volume_epoch", "The newest volume epoch that this server has seen.", status.epoch());
  add_counter("hexad_page_reads_total", "Pages read from storage.", status.page_reads());
  add_counter("hexad_read_received_bytes_total", "Replies to reads of pages and cells.", status.read_bytes_received());
  add_counter("hexad_page_read_requests_total", "Page read requests, hedges and retries included.",
              status.page_read_requests());
  if (!is_writer) return;
  add_counter("hexad_commits_total", "Transactions appended to the log.", status.transaction_count());
  add_counter("hexad_redo_records_total", "Redo records appended to the log.", status.record_count());
  add_counter("hexad_redo_sent_bytes_total", "Redo sent to all copies, framing included.", status.redo_bytes_sent());
  add_counter("hexad_replica_sent_bytes_total", "Redo that the writer sent to replicas.", status.replica_bytes_sent());
  add_counter("hexad_append_messages_total", "Append frames sent to storage nodes.", status.append_messages_sent());
  sink.AddGauge("hexad_undurable_bytes", "Redo that lacks a write quorum.",
                static_cast<double>(status.undurable_bytes()));
  sink.AddGauge("hexad_writer_has_lease", "1 while the writer's lease is valid.", status.has_lease() ? 1 : 0);
  sink.AddGauge("hexad_blocked_segments",
                "Segments with fewer than four reachable copies; writes are refused unless 0.",
                status.blocked_segments_size());
  sink.AddGauge("hexad_commit_p99_seconds", "99th percentile from append to durability, over the last second.",
                status.commit_p99_ms() / 1000);
  for (const pb::ServerStatus::Replica& replica : status.replicas()) {
    ExportReplicaLag(replica.name(), replica.lag_p99_ms() / 1000, sink);
  }
}

void ExportMetrics(const CommitLatencies& latencies, MetricSink& sink) {
  const auto add_phase = [&sink](const std::string& phase, const LatencyHistogram& histogram) {
    sink.AddHistogram("hexad_commit_phase_seconds",
                      "batch: append to seal. quorum, first_acknowledgement, last_acknowledgement: from the seal. "
                      "release: quorum until the session runs.",
                      histogram, {{"phase", phase}});
  };
  add_phase("batch", latencies.batch);
  add_phase("first_acknowledgement", latencies.first_acknowledgement);
  add_phase("quorum", latencies.quorum);
  add_phase("last_acknowledgement", latencies.last_acknowledgement);
  add_phase("release", latencies.release);
  const auto add_point = [&sink](const std::string& point, const LatencyHistogram& histogram) {
    sink.AddHistogram("hexad_distribution_seconds",
                      "From a distribution batch's first append until the readable LSN or VDL (durable) covers it.",
                      histogram, {{"point", point}});
  };
  add_point("readable", latencies.readable);
  add_point("durable", latencies.distributed);
}

void ExportReplicaLag(const std::string& replica_name, double lag_seconds, MetricSink& sink) {
  sink.AddGauge("hexad_replica_lag_seconds",
                "From the writer, a replica's lag (p99 of the last second). From a replica, its time without a writer.",
                lag_seconds, {{"replica", replica_name}});
}

void ExportMetrics(const ReadCounters& counters, MetricSink& sink) {
  sink.AddCounter("hexad_read_refusals_total", "Batched reads that a copy did not answer, and that were repeated.",
                  static_cast<double>(counters.refusal_count));
  sink.AddCounter("hexad_read_queue_seconds_total", "Time that batched reads have waited for their batch to leave.",
                  static_cast<double>(counters.queue_wait_us) / 1e6);
  const LatencyHistogram& latencies = counters.batch_latencies;
  sink.AddHistogram("hexad_read_message_seconds", "From sending a message of batched reads to its end.", latencies);
  uint64_t batch_count = 0;
  for (size_t index = 0; index < LatencyHistogram::kBucketCount; ++index) batch_count += latencies.GetCount(index);
  sink.AddCounter("hexad_read_batches_total", "Messages of batched reads that have ended.",
                  static_cast<double>(batch_count));
  sink.AddCounter("hexad_read_batch_seconds_total", "The sum of those messages' latencies.", latencies.GetSumSeconds());
}

}  // namespace hexad::volume
