#pragma once

#include <span>
#include <vector>

#include "rpc/rpc_server.h"
#include "storage/copy/copy_store.h"
#include "storage/peer.pb.h"
#include "storage/repair/catch_up_throttle.h"

namespace hexad::storage {

// Serves FetchPagesRequest. The main loop only locates the pages, and a transfer loop reads, verifies and sends them.
// Constructed on the main loop.
class PageService {
 public:
  PageService(CopyStore& store, CatchUpThrottle& throttle, std::span<EventLoop* const> transfer_loops)
      : store_(store), throttle_(throttle), transfer_loops_(transfer_loops) {}

  void AddHandlers(RpcServer& server);

 private:
  // Has either stored images, or pages with redo applied.
  struct Selection {
    std::vector<ImageLocation> locations;
    std::vector<PageIndex> built_indexes;
    std::vector<Page> built_pages;
  };

  // Any loop may call it.
  absl::Status HandleFetchPages(const pb::FetchPagesRequest& request, pb::FetchPagesReply& reply);
  absl::Status SelectPages(const pb::FetchPagesRequest& request, Selection& selection);

  CopyStore& store_;
  CatchUpThrottle& throttle_;
  EventLoop& main_loop_ = *EventLoop::GetCurrent();
  const std::span<EventLoop* const> transfer_loops_;
  size_t connection_count_ = 0;
};

// The error for a peer that asks `copy` for pages as of `lsn`.
absl::Status RefusePages(const pb::CopyReference& copy, Lsn lsn);

}  // namespace hexad::storage
