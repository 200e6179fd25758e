#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "absl/status/status.h"
#include "runtime/clock.h"

namespace hexad::storage {

struct StorageOptions {
  std::string name;
  std::string site;
  // See pb::NodeRecord.
  bool is_log_node = false;
  // If set, a start is refused once pb::HostRecord shows that the node has moved from this host.
  std::string host;
  // The "host:port" at which servers, controllers and peers reach the node.
  std::string address;
  // Where to listen, if not at `address`.
  std::string listen_address;

  // Bounds the redo that is held in memory until it is materialized. Allocated as needed. Materialization starts at
  // about half of this, so more memory means more records for each page write.
  size_t redo_memory_bytes = size_t{1} << 30;
  // Redo leaves the WAL, for its pages or a delta file, once it is this old or this far back. These bound the replay.
  Duration max_redo_age = 60s;
  uint64_t max_replay_bytes = uint64_t{1} << 30;
  // Copies are materialized while the node has more delta files than this. With 0 it writes none.
  size_t max_delta_file_count = 16384;
  // A delta file ends with the chunk that brings its records to this size in memory.
  size_t max_delta_bytes = size_t{2} << 20;
  // Redo goes to a delta file only if its pages are over this many times its size in memory, and if the node would
  // write over this many pages if all of its copies were alike.
  uint64_t max_write_amplification = 16;
  size_t min_deferred_page_count = 2048;
  // A node that has received no redo for `max_redo_age` materializes its delta files, unless a test clears this.
  bool materializes_when_idle = true;
  // A start waits this long for the delta files. A copy whose files are still being loaded refuses reads.
  Duration delta_load_timeout = 1s;
  // Acknowledgements are delayed by up to twice this while materialization is behind.
  Duration max_acknowledgement_delay = 300ms;
  // How often the backlog is measured, and background work is scheduled.
  Duration maintenance_period = 100ms;

  // WAL files grow from the minimum size to the maximum with the size of the WAL.
  size_t min_wal_file_bytes = size_t{2} << 20;
  size_t max_wal_file_bytes = size_t{64} << 20;
  size_t max_recycled_wal_files = 8;
  // New WAL files are zero-filled no faster than this, and only until they are needed. See
  // journal/decisions/wal_latency.md.
  uint64_t wal_fill_bytes_per_second = uint64_t{2} << 20;
  // One WAL write takes no further entry beyond this size. Appends wait while four times as much is not durable.
  size_t max_wal_group_bytes = size_t{1} << 20;
  // The newest part of the WAL is kept for lagging peers, even if it is materialized.
  uint64_t retained_wal_bytes = uint64_t{256} << 20;

  // The volume stops growing when the disk has only this much space left, or a quarter of its size if that is less.
  // It must cover the redo that arrives before the writer knows, including one whole commit.
  uint64_t disk_reserve_bytes = uint64_t{2} << 30;

  // A node with a small reserve lowers this when it starts (ComputeMaxPageFileBytes).
  size_t max_page_file_bytes = size_t{64} << 20;
  // The size of one background write. A WAL write may queue behind it in the device.
  size_t background_write_bytes = size_t{256} << 10;
  // A removed file is truncated by this much at a time.
  size_t truncation_step_bytes = size_t{1} << 20;
  // Materialization and cleaning are paced by the arriving redo, but never run slower than this.
  size_t min_pages_per_second = 2000;
  // Pages in one background read.
  size_t batch_page_count = 64;
  // Page files are cleaned when the node's dead images exceed both this share of the live ones, and the minimum.
  double max_garbage_ratio = 0.5;
  size_t min_garbage_bytes = size_t{8} << 20;
  // Each period, the scrubber verifies `batch_page_count` pages, or as many more as a pass needs to end within
  // `max_scrub_period_count` periods: by default 20 hours, besides the time of the reads.
  Duration scrub_period = 500ms;
  uint64_t max_scrub_period_count = 144'000;

  // Bounds the pages that are kept for servers' reads. Allocated as needed. With 0, every read goes to the disk.
  size_t page_cache_bytes = size_t{1} << 30;
  // A full cache admits few pages, but always one that a read has built from this many records.
  size_t min_admitted_record_count = 32;
  // A batch with fewer misses stays on the main loop, which saves two thread switches.
  size_t min_detached_read_count = 8;
  // Once three quarters of a batch's misses are read, its reply waits for the rest for once or twice this long.
  Duration slow_read_timeout = 5ms;

  // Each period, the node compares its copies with one peer.
  Duration gossip_period = 1s;
  // A copy that cannot catch up retries with exponential backoff in this range.
  Duration min_gossip_retry_delay = 10ms;
  Duration max_gossip_retry_delay = 400ms;
  // A peer that does not answer a comparison within this time is unreachable (I6).
  Duration comparison_timeout = 1s;
  // Gossip opens at most this many connections to one site at a time. Without a limit, the TLS handshakes of a change
  // to every segment time out and are repeated indefinitely. See journal/decisions/scale.md.
  size_t max_connection_attempts_per_site = 3;
  // For requests that return chunks or pages, from the last bytes received.
  Duration fetch_timeout = 3s;
  // Bound one read of chunks from the WAL.
  size_t max_fetch_bytes = size_t{2} << 20;
  size_t max_fetch_chunk_count = 1024;
  // While the volume is committing, a peer fetches only this many, or `background_write_bytes`: each is one disk read.
  size_t loaded_fetch_chunk_count = 16;

  // The node transfers the pages of this many copies at a time, those with the fewest sources first.
  size_t max_transfer_count = 2;
  // A page transfer keeps this many requests, of this many pages each, outstanding on every connection.
  size_t transfer_requests_per_peer = 4;
  size_t transfer_page_count = 64;
  // The loops that read, encrypt, verify and write transferred pages.
  size_t transfer_loop_count = 2;
  // Bound the rate of the pages that the node sends and receives while the volume is committing (CatchUpThrottle).
  uint64_t min_transfer_bytes_per_second = uint64_t{64} << 20;
  uint64_t loaded_transfer_bytes_per_second = UINT64_MAX;
  // A peer is offered pages in place of redo only if that saves this many bytes of reads (AddCatchUpOffer).
  uint64_t min_page_offer_bytes = uint64_t{8} << 20;

  // Pages in one DigestPagesReply.
  size_t digest_page_count = 2048;
  // A stream is closed if its writer accepts no reply, or the disk delays the first reply, for this long.
  Duration reply_timeout = 30s;
  // While one WAL read or write has taken longer than this, other processes treat the node as silent.
  Duration disk_stall_timeout = 2s;

  Duration metadata_timeout = 2s;
  // A node that is asked for a copy that it lacks gives the controller this long to announce it, and then reads etcd.
  Duration announcement_timeout = 2s;
  // A running node reads its own record in etcd at least this often.
  Duration registration_check_period = 10s;
  Duration metadata_retry_delay = 100ms;
};

// Returns InvalidArgument, naming the first option that is out of range.
absl::Status ValidateOptions(const StorageOptions& options);

}  // namespace hexad::storage
