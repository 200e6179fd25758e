// The oracle: a model of the workload's data, and the checks of promises P1 to P4 on what clients see.
//
// The data is a set of groups. A group is a head row, which names the last transaction that wrote the group, and a
// few data rows. A transaction locks the heads of its groups, so the writers of a group form a chain.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "absl/status/status.h"
#include "protocol/lsn.h"

namespace hexad::simulation {

// 0 stands for the empty database, and for an absent row.
using TransactionId = uint32_t;
using GroupIndex = size_t;
// For each data row of a group, the transaction that wrote it.
using RowVersions = std::vector<TransactionId>;

struct GroupWrite {
  TransactionId predecessor = 0;
  RowVersions rows;
};

// A transaction is *confirmed* once a client has been told of its effects, directly or through a later transaction.
// Every method that returns a status returns DataLoss if a promise is broken.
class History {
 public:
  // For each group, a number of transactions.
  using Depths = std::vector<size_t>;

  struct Read {
    size_t server_index;
    // What the read must include.
    Depths min_depths;
    // The snapshot is at least this.
    Lsn min_lsn;
    std::map<GroupIndex, TransactionId> heads;
  };

  History(size_t group_count, size_t rows_per_group, size_t server_count);

  TransactionId BeginTransaction();
  // Call before the commit, because another session may see the transaction before Commit returns.
  void RecordWrite(TransactionId id, GroupIndex group, GroupWrite write);
  absl::Status RecordLsn(TransactionId id, Lsn lsn);
  // The client was told that the transaction is rolled back.
  absl::Status RecordRefusal(TransactionId id);
  // The client was told that the transaction is committed, or was shown its effects.
  absl::Status ConfirmTransaction(TransactionId id);

  // Call before the snapshot is taken. A writer must show every confirmed transaction, and a replica everything that
  // its machine has shown.
  [[nodiscard]] Read BeginRead(size_t server_index, bool is_writer, Lsn visible_lsn) const;
  // Call when the result reaches the client.
  absl::Status FinishRead(const Read& read);

  // From now on a read may show any prefix of the log. No transaction may follow, as it could fork a chain.
  void AllowLostSuffix() { may_lose_suffix_ = true; }

  // True if `read` shows the last confirmed transaction of each group that it covers.
  [[nodiscard]] bool IsCurrent(const Read& read) const;

  // The rows of `group` after transaction `head`, or null if `head` never wrote the group.
  [[nodiscard]] const RowVersions* FindRows(GroupIndex group, TransactionId head) const;

 private:
  struct Transaction {
    struct Link {
      GroupWrite write;
      size_t depth = 0;
    };
    std::map<GroupIndex, Link> links;
    // Lsn() until Commit returns.
    Lsn lsn;
    bool is_refused = false;
    bool is_confirmed = false;
  };

  struct ChainEntry {
    TransactionId id = 0;
    // The newest snapshot that showed this entry as the head. Its successor must be later.
    Lsn last_visible_lsn;
  };

  absl::Status AppendToChains(TransactionId id);
  [[nodiscard]] absl::Status CheckSuccessor(GroupIndex group, size_t depth) const;

  std::deque<Transaction> transactions_;
  // For each group, its confirmed transactions by depth.
  std::vector<std::vector<ChainEntry>> chains_;
  std::map<Lsn, TransactionId> unconfirmed_commits_;
  std::vector<Depths> shown_depths_;
  bool may_lose_suffix_ = false;
};

}  // namespace hexad::simulation
