#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "runtime/clock.h"

namespace hexad::backup {

struct LogServer {
  std::string site;
  std::string address;
};

// See journal/decisions/backup.md.
struct ArchiverOptions {
  std::string name;
  std::string site;
  // Identifies the store in pb::BackupHead.
  std::string store_url;
  std::vector<LogServer> servers;
  // Its index among the archivers. Each one takes over half a `write_period` later than the previous.
  size_t rank = 0;

  // Every point of this period before the latest one stays restorable.
  Duration retention = 7 * 24h;
  // A log object is written this often, or at once while the spool holds `max_entry_bytes`.
  Duration write_period = 1s;
  size_t max_entry_bytes = size_t{128} << 20;
  // A standby takes over once it has seen no new log object for this long, plus twice the last one's time to write. It
  // waits twice as long if it would leave a gap.
  Duration takeover_timeout = 2s;
  // For requests to servers and etcd.
  Duration request_timeout = 1s;

  // The redo that awaits the store stays in memory up to the first size, and then on the archiver's disk. Beyond the
  // second, or half of the disk's free space, the log gets a gap.
  size_t spool_memory_bytes = size_t{256} << 20;
  uint64_t spool_disk_bytes = uint64_t{16} << 30;

  // A gap of up to this many records is filled from the storage nodes. The archiver holds about 150 bytes for each.
  uint64_t max_filled_record_count = 4'000'000;

  // This many log runs of one level become one of the next: by default those of 32 s, and then those of 17 min.
  size_t merge_fan_in = 32;
  uint32_t max_merge_level = 2;

  // A segment gets a snapshot once its log since the last one is as large as that, and at least this large.
  uint64_t min_snapshot_log_bytes = uint64_t{64} << 20;
  // Snapshots are incremental until they would have more layers.
  int max_layer_count = 8;
  size_t max_snapshot_job_count = 256;

  // A checkpoint is written, and unused objects are deleted, after this period or an eighth of `retention`. An object
  // stays for at least one such period after its last use.
  Duration max_collection_period = 5min;
  // The size of the object that is deleted when the store is full.
  size_t reserve_bytes = size_t{8} << 20;
};

}  // namespace hexad::backup
