#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "metadata/cluster_store.h"
#include "metadata/generation_store.h"
#include "protocol/redo_record.h"

namespace hexad::simulation {

// Every record that any writer has appended, from which any version of any page can be computed without the storage
// nodes or a cache. It never suspends, and belongs to no loop.
class ShadowLog {
 public:
  struct Version {
    Page page{};
    // The record before a last one that only initializes the page, as when it is freed. Otherwise `page.lsn`.
    Lsn undiscarded_lsn;
  };

  // `store` must not suspend.
  explicit ShadowLog(metadata::ClusterStore& store) : store_(store) {}

  void AddTransaction(const RedoTransaction& transaction, Lsn first_lsn);
  // Call before each write of the volume record, which may prune cuts.
  void ReadCuts();

  // The page as a server at `position` must see it: without the records that the cuts up to that epoch have voided.
  Version ComputePage(PageId page_id, Lsn position);
  [[nodiscard]] std::vector<PageId> ListPages() const;
  // When each transaction was appended, by its last LSN. Includes void ones.
  [[nodiscard]] const std::map<Lsn, WallTime>& GetAppendTimes() const { return append_times_; }

 private:
  struct Record {
    uint16_t page_version;
    std::string operations;
  };

  metadata::ClusterStore& store_;
  std::map<PageId, std::map<Lsn, Record>> records_;
  std::map<Lsn, WallTime> append_times_;
  // The last LSN that each cut keeps, by the epoch that it opened.
  std::map<Epoch, Lsn> cuts_;
  // The highest in which a server has appended a record, or a page has been computed.
  Epoch last_used_epoch_ = 0;
  // That of etcd when ReadCuts last found a volume record.
  metadata::Generation generation_ = 0;
};

// DataLoss unless `actual`, which may be partial, agrees with the whole page `expected` in all that it has.
absl::Status ComparePages(const Page& actual, const Page& expected);

}  // namespace hexad::simulation
