#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "absl/container/flat_hash_set.h"
#include "engine/cache/layout.h"

namespace hexad::engine {

// A node that uses less than this is merged with a sibling if they fit in one page.
inline constexpr size_t kSparseNodeBytes = kSlottedCapacityBytes / 4;

// Only a hint: by the time it is served, the page may be anything.
struct MergeRequest {
  TreeId tree = 0;
  PageId page_id;
  size_t level = 0;
  // A key that the node's parent covers.
  std::string key;
};

// The writer's background work, as transactions report it. Thread-safe. Nothing here suspends.
class MaintenanceQueue {
 public:
  // `start_worker` is called when there is work and no worker. The worker runs until TryStopWorker succeeds.
  explicit MaintenanceQueue(std::function<void()> start_worker) : start_worker_(std::move(start_worker)) {}

  void AddMergeRequest(MergeRequest request) {
    const std::scoped_lock lock(mutex_);
    // A dropped request leaves a sparse node. If it is empty, the next scan that meets it asks again.
    if (merge_requests_.size() >= kMaxMergeRequestCount || !requested_pages_.insert(request.page_id).second) return;
    merge_requests_.push_back(std::move(request));
    EnsureWorker();
  }

  void AddDroppedTree(TreeId tree) {
    const std::scoped_lock lock(mutex_);
    dropped_trees_.push_back(tree);
    EnsureWorker();
  }

  void StartWorker() {
    const std::scoped_lock lock(mutex_);
    EnsureWorker();
  }

  std::optional<MergeRequest> TakeMergeRequest() {
    const std::scoped_lock lock(mutex_);
    std::optional<MergeRequest> request = PopFront(merge_requests_);
    if (request) requested_pages_.erase(request->page_id);
    return request;
  }

  std::optional<TreeId> TakeDroppedTree() {
    const std::scoped_lock lock(mutex_);
    return PopFront(dropped_trees_);
  }

  bool TryStopWorker() {
    const std::scoped_lock lock(mutex_);
    has_worker_ = !merge_requests_.empty() || !dropped_trees_.empty();
    return !has_worker_;
  }

 private:
  static constexpr size_t kMaxMergeRequestCount = size_t{1} << 17;

  template <typename Element>
  static std::optional<Element> PopFront(std::deque<Element>& queue) {
    if (queue.empty()) return std::nullopt;
    std::optional<Element> element = std::move(queue.front());
    queue.pop_front();
    return element;
  }

  void EnsureWorker() {
    if (!std::exchange(has_worker_, true)) start_worker_();
  }

  const std::function<void()> start_worker_;
  std::mutex mutex_;
  bool has_worker_ = false;
  std::deque<MergeRequest> merge_requests_;
  absl::flat_hash_set<PageId> requested_pages_;
  std::deque<TreeId> dropped_trees_;
};

}  // namespace hexad::engine
