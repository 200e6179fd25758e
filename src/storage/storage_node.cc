#include "storage/storage_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/read_relay_server.h"
#include "rpc/relay_server.h"
#include "runtime/fiber.h"
#include "storage/copy/chunk_indexer.h"
#include "storage/deltas/delta_loader.h"
#include "storage/node_run.h"
#include "storage/registration_monitor.h"
#include "storage/repair/page_shrinker.h"
#include "storage/repair/scrubber.h"
#include "storage/service/append_receiver.h"
#include "storage/service/copy_exchange.h"
#include "storage/service/leadership_service.h"
#include "storage/service/page_service.h"
#include "storage/service/peer_service.h"
#include "storage/service/rebuild_service.h"
#include "storage/service/volume_service.h"
#include "storage/startup.h"

namespace hexad::storage {
namespace {

std::vector<EventLoop*> CreateTransferLoops(Environment& environment, size_t loop_count) {
  std::vector<EventLoop*> loops;
  for (size_t index = 0; index < loop_count; ++index) {
    loops.push_back(&environment.CreateEventLoop(fmt::format("transfer-{}", index)));
    environment.PreferThroughput(*loops.back());
  }
  return loops;
}

}  // namespace

class StorageNode::Components {
 public:
  Components(Environment& environment, metadata::ClusterStore& cluster_store, const StorageOptions& options,
             std::unique_ptr<CopyStore> store, std::vector<EventLoop*> transfer_loops,
             std::function<bool()> is_memory_low)
      : environment_(environment),
        options_(options),
        store_(std::move(store)),
        run_(cluster_store, *store_),
        background_loop_(environment.CreateEventLoop("materializer")),
        transfer_loops_(std::move(transfer_loops)),
        peers_(environment.GetNetwork(), transfer_loops_),
        page_throttle_(*store_, options, options.loaded_transfer_bytes_per_second),
        indexer_(*store_, options),
        page_cache_(options.page_cache_bytes, std::move(is_memory_low)),
        materializer_(*store_, page_cache_, options, background_loop_,
                      [this] { return leadership_service_.HasAppendStream(); }),
        delta_writer_(*store_, background_loop_, [this] { return leadership_service_.HasAppendStream(); }),
        transfer_(*store_, options, transfer_loops_, page_throttle_),
        gossip_(*store_, options, peers_, transfer_, delta_writer_, materializer_, background_loop_),
        scrubber_(*store_, options, peers_),
        shrinker_(*store_, peers_),
        retired_files_(*store_, peers_),
        memberships_(cluster_store, *store_, options, peers_, gossip_, retired_files_),
        registration_monitor_(environment, cluster_store, *store_, options),
        volume_service_(environment, *store_, page_cache_, options, materializer_, gossip_, memberships_,
                        retired_files_),
        peer_service_(*store_, memberships_, delta_writer_) {}

  absl::Status Start(const metadata::NodeView& view, const Extension& extension) {
    environment_.ShortenTimeSlice(*EventLoop::GetCurrent());
    HEXAD_RETURN_IF_ERROR(retired_files_.Start());
    store_->Start();
    memberships_.Start(view, run_.RegisterRun());
    run_.StartMarker();
    indexer_.Start();
    StartLoadingDeltas(*store_, transfer_loops_, options_.delta_load_timeout);
    materializer_.Start();
    delta_writer_.Start();
    gossip_.Start();
    scrubber_.Start();
    shrinker_.Start();
    registration_monitor_.Start();
    environment_.GetMetrics().AddCollector([this, &main_loop = *EventLoop::GetCurrent()](MetricSink& sink) {
      RunOnLoop(main_loop, [&] { CollectMetrics(sink); });
    });

    rebuild_service_.AddHandlers(server_);
    volume_service_.AddHandlers(server_);
    peer_service_.AddHandlers(server_);
    page_service_.AddHandlers(server_);
    leadership_service_.AddHandlers(server_);
    if (options_.is_log_node) distributor_.AddHandlers(server_);
    if (extension) extension(server_, exchange_);
    server_.HandleStreams<pb::OpenAppendStream>([this](const pb::OpenAppendStream& request, Channel& channel) {
      const auto tracked_stream = leadership_service_.TrackAppendStream();
      return AppendReceiver(*store_, options_, materializer_, gossip_, memberships_, distributor_, channel)
          .Serve(request);
    });
    server_.HandleStreams<pb::OpenRelay>([this](const pb::OpenRelay& request, Channel& channel) {
      return ServeRelay(environment_.GetNetwork(), request, channel);
    });
    server_.HandleStreams<pb::OpenReadRelay>(std::bind_front(&ServeReadRelay, std::ref(environment_.GetNetwork())));
    const std::string& address = options_.listen_address.empty() ? options_.address : options_.listen_address;
    HEXAD_RETURN_IF_ERROR(server_.Listen(environment_.GetNetwork(), address));
    spdlog::info("storage node {} listens on {} with {} copies, in epoch {}", options_.name, address,
                 store_->GetCopies().size(), store_->GetEpochs().GetEpoch());
    return absl::OkStatus();
  }

  void Shutdown() { store_->GetWal().Stop(); }

 private:
  void CollectMetrics(MetricSink& sink) const {
    const Wal& wal = store_->GetWal();
    const Backlog& backlog = materializer_.GetBacklog();
    sink.AddCounter("hexad_storage_records_total", "Redo records logged.", store_->GetChunkLog().GetRecordCount());
    sink.AddCounter("hexad_storage_wal_syncs_total", "Durable WAL writes.", wal.GetSyncCount());
    sink.AddHistogram("hexad_storage_append_seconds", "From the receipt of the writer's redo until it is synced.",
                      store_->GetAppendLatencies());
    sink.AddCounter("hexad_storage_page_reads_total", "Page read requests.", volume_service_.GetPageReadCount());
    sink.AddCounter("hexad_storage_read_batches_total", "Messages of batched reads that have been answered.",
                    volume_service_.GetReadBatchCount());
    sink.AddCounter("hexad_storage_read_batch_seconds_total", "Time taken to answer those messages.",
                    volume_service_.GetReadBatchDuration() / 1.0s);
    sink.AddCounter("hexad_storage_page_cache_hits_total", "Page reads that needed no disk read.",
                    page_cache_.GetHitCount());
    sink.AddGauge("hexad_storage_page_cache_bytes", "Pages in the node's cache.", page_cache_.GetCachedBytes());
    sink.AddCounter("hexad_storage_page_writes_total", "Page images written.",
                    store_->GetManifests().GetPageWriteCount());
    sink.AddCounter("hexad_storage_cleaned_pages_total", "The part of the page writes that cleaning has made.",
                    materializer_.GetCounters().cleaned_page_count);
    sink.AddCounter("hexad_storage_background_page_reads_total", "Page images read by materialization and cleaning.",
                    materializer_.GetCounters().page_read_count);
    sink.AddCounter("hexad_storage_gossip_bytes_total", "Redo fetched from peers.", gossip_.GetFetchedBytes());
    sink.AddCounter("hexad_storage_transfer_bytes_total", "Page images fetched from peers.",
                    transfer_.GetFetchedBytes());
    sink.AddCounter("hexad_storage_page_repairs_total", "Damaged pages repaired.", scrubber_.GetRepairedPageCount());
    if (const absl::StatusOr<DiskSpace> space = environment_.GetDisk().GetSpace(); space.ok()) {
      sink.AddGauge("hexad_storage_disk_capacity_bytes", "Size of the file system.", space->capacity_bytes);
      sink.AddGauge("hexad_storage_disk_available_bytes", "Free space in the file system.", space->available_bytes);
    }
    sink.AddGauge("hexad_storage_space_level", "0 if disk space is sufficient, 1 if low, and 2 if exhausted.",
                  store_->GetDiskSpace().GetLevel());
    sink.AddGauge("hexad_storage_invalid_pages", "Stored pages to which a committed record did not apply.",
                  store_->GetInvalidPageCount());
    sink.AddGauge("hexad_storage_copies", "Segment copies on the node.", store_->GetCopies().size());
    sink.AddGauge("hexad_storage_wal_bytes", "Size of the WAL.", wal.GetFileBytes());
    sink.AddGauge("hexad_storage_page_file_bytes", "Size of the page files.", store_->GetPageFileBytes());
    sink.AddGauge("hexad_storage_delta_file_bytes", "Size of the delta files.", store_->GetDeltaFileBytes());
    sink.AddCounter("hexad_storage_delta_written_bytes_total", "Bytes written to delta files.",
                    delta_writer_.GetWrittenBytes());
    sink.AddGauge("hexad_storage_live_page_bytes", "Size of each page's newest image.", store_->GetLivePageBytes());
    sink.AddGauge("hexad_storage_pinned_page_bytes", "Size of the images that only pinned snapshots read.",
                  store_->GetPinnedPageBytes());
    sink.AddGauge("hexad_storage_backlog_bytes", "Redo that is not yet materialized.", backlog.total_bytes);
    sink.AddGauge("hexad_storage_redo_memory_bytes", "Backlog that is held in memory.", store_->GetIndexedBytes());
    sink.AddGauge("hexad_storage_redo_pool_bytes", "Memory for redo, used or free.",
                  store_->GetBlockPool().GetPooledBytes());
    sink.AddGauge("hexad_storage_held_bytes", "Backlog held by the minimum read point.", backlog.held_bytes);
    sink.AddGauge("hexad_storage_acknowledgement_delay_seconds", "Backpressure applied to the writer.",
                  std::chrono::duration<double>(materializer_.GetAcknowledgementDelay()).count());
  }

  Environment& environment_;
  const StorageOptions& options_;
  std::unique_ptr<CopyStore> store_;
  NodeRun run_;
  EventLoop& background_loop_;
  const std::vector<EventLoop*> transfer_loops_;
  PeerDirectory peers_;
  CatchUpThrottle page_throttle_;
  ChunkIndexer indexer_;
  PageCache page_cache_;
  Materializer materializer_;
  DeltaWriter delta_writer_;
  PageTransfer transfer_;
  Gossip gossip_;
  LogDistributor distributor_{store_->GetEpochs(), background_loop_};
  Scrubber scrubber_;
  PageShrinker shrinker_;
  RetiredFileCollector retired_files_;
  MembershipFollower memberships_;
  RegistrationMonitor registration_monitor_;
  RebuildService rebuild_service_{*store_};
  VolumeService volume_service_;
  PeerService peer_service_;
  PageService page_service_{*store_, page_throttle_, transfer_loops_};
  LeadershipService leadership_service_{*store_};
  CopyExchange exchange_{*store_, volume_service_, page_throttle_, *transfer_loops_.front()};
  RpcServer server_;
};

StorageNode::StorageNode(Environment& environment, metadata::ClusterStore& cluster_store, StorageOptions options)
    : environment_(environment), cluster_store_(cluster_store), options_(std::move(options)) {}

StorageNode::~StorageNode() = default;

absl::Status StorageNode::Start() {
  HEXAD_RETURN_IF_ERROR(ValidateOptions(options_));
  cluster_store_.RestartAfterRebuild(environment_);
  if (const absl::StatusOr<DiskSpace> space = environment_.GetDisk().GetSpace(); space.ok()) {
    options_.max_page_file_bytes = ComputeMaxPageFileBytes(options_, space->capacity_bytes);
  }
  std::vector<EventLoop*> transfer_loops = CreateTransferLoops(environment_, options_.transfer_loop_count);
  HEXAD_ASSIGN_OR_RETURN(RegisteredStore registered,
                         RecoverAndRegister(environment_, cluster_store_, options_, transfer_loops));
  components_ = std::make_unique<Components>(environment_, cluster_store_, options_, std::move(registered.store),
                                             std::move(transfer_loops), is_memory_low_);
  return components_->Start(registered.view, extension_);
}

void StorageNode::Shutdown() {
  if (components_ != nullptr) components_->Shutdown();
}

}  // namespace hexad::storage
