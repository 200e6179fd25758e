#include "simulation/cluster/history.h"

#include <algorithm>
#include <utility>

#include "runtime/check.h"

namespace hexad::simulation {
namespace {

constexpr absl::StatusCode kViolation = absl::StatusCode::kDataLoss;

}  // namespace

History::History(size_t group_count, size_t rows_per_group, size_t server_count)
    : transactions_(1), chains_(group_count, {ChainEntry()}), shown_depths_(server_count, Depths(group_count)) {
  transactions_[0].is_confirmed = true;
  for (GroupIndex group = 0; group < group_count; ++group) {
    transactions_[0].links[group].write.rows.resize(rows_per_group);
  }
}

TransactionId History::BeginTransaction() {
  transactions_.emplace_back();
  return transactions_.size() - 1;
}

void History::RecordWrite(TransactionId id, GroupIndex group, GroupWrite write) {
  const size_t depth = transactions_[write.predecessor].links.at(group).depth + 1;
  transactions_[id].links[group] = {std::move(write), depth};
}

absl::Status History::RecordLsn(TransactionId id, Lsn lsn) {
  transactions_[id].lsn = lsn;
  if (!transactions_[id].is_confirmed && !unconfirmed_commits_.emplace(lsn, id).second) {
    return MakeError(kViolation, "transactions {} and {} both have LSN {}", unconfirmed_commits_[lsn], id, lsn);
  }
  return absl::OkStatus();
}

absl::Status History::RecordRefusal(TransactionId id) {
  transactions_[id].is_refused = true;
  return transactions_[id].is_confirmed ? MakeError(kViolation, "refused transaction {} is visible", id)
                                        : absl::OkStatus();
}

absl::Status History::ConfirmTransaction(TransactionId id) {
  // The transaction implies those that it read and, as the database is a prefix of the log, all earlier commits of
  // its epoch. They are appended depth first, so that each follows its predecessors.
  std::vector<TransactionId> stack{id};
  while (!stack.empty()) {
    const Transaction& transaction = transactions_[stack.back()];
    if (transaction.is_confirmed) {
      stack.pop_back();
      continue;
    }
    const auto earliest = unconfirmed_commits_.lower_bound(Lsn(transaction.lsn.GetEpoch(), 0));
    const auto unconfirmed_link = std::ranges::find_if(transaction.links, [&](const auto& entry) {
      return !transactions_[entry.second.write.predecessor].is_confirmed;
    });
    if (stack.size() > transactions_.size()) {
      return MakeError(kViolation, "transaction {} depends on a transaction with a later LSN", id);
    }
    if (earliest != unconfirmed_commits_.end() && earliest->first < transaction.lsn) {
      stack.push_back(earliest->second);
    } else if (unconfirmed_link != transaction.links.end()) {
      stack.push_back(unconfirmed_link->second.write.predecessor);
    } else {
      HEXAD_RETURN_IF_ERROR(AppendToChains(stack.back()));
    }
  }
  return absl::OkStatus();
}

absl::Status History::AppendToChains(TransactionId id) {
  Transaction& transaction = transactions_[id];
  if (transaction.is_refused) {
    return MakeError(kViolation, "refused transaction {} is visible", id);
  }
  transaction.is_confirmed = true;
  unconfirmed_commits_.erase(transaction.lsn);
  for (const auto& [group, link] : transaction.links) {
    std::vector<ChainEntry>& chain = chains_[group];
    if (link.depth < chain.size()) {
      const TransactionId other = chain[link.depth].id;
      return MakeError(kViolation, "lost commit: transactions {} at {} and {} at {} both follow {} in group {}", other,
                       transactions_[other].lsn, id, transaction.lsn, link.write.predecessor, group);
    }
    chain.push_back({id});
    HEXAD_RETURN_IF_ERROR(CheckSuccessor(group, link.depth - 1));
  }
  return absl::OkStatus();
}

absl::Status History::CheckSuccessor(GroupIndex group, size_t depth) const {
  const std::vector<ChainEntry>& chain = chains_[group];
  if (depth + 1 < chain.size()) {
    const TransactionId successor = chain[depth + 1].id;
    const Lsn lsn = transactions_[successor].lsn;
    if (lsn != Lsn() && lsn <= chain[depth].last_visible_lsn) {
      return MakeError(kViolation, "not a prefix of the log: a snapshot at {} lacks transaction {} at {} in group {}",
                       chain[depth].last_visible_lsn, successor, lsn, group);
    }
  }
  return absl::OkStatus();
}

History::Read History::BeginRead(size_t server_index, bool is_writer, Lsn visible_lsn) const {
  if (may_lose_suffix_) {
    return {server_index, Depths(chains_.size()), Lsn()};
  }
  Read read{server_index, shown_depths_[server_index], visible_lsn};
  for (GroupIndex group = 0; is_writer && group < chains_.size(); ++group) {
    read.min_depths[group] = chains_[group].size() - 1;
  }
  return read;
}

absl::Status History::FinishRead(const Read& read) {
  Lsn snapshot_lsn = read.min_lsn;
  for (const auto& [group, head] : read.heads) {
    HEXAD_RETURN_IF_ERROR(ConfirmTransaction(head));
    snapshot_lsn = std::max(snapshot_lsn, transactions_[head].lsn);
  }
  for (const auto& [group, head] : read.heads) {
    const size_t depth = transactions_[head].links.at(group).depth;
    if (depth < read.min_depths[group]) {
      const TransactionId missing = chains_[group][depth + 1].id;
      return MakeError(kViolation, "stale read: server {} lacks transaction {} at {} in group {}", read.server_index,
                       missing, transactions_[missing].lsn, group);
    }
    Lsn& last_visible_lsn = chains_[group][depth].last_visible_lsn;
    last_visible_lsn = std::max(last_visible_lsn, snapshot_lsn);
    HEXAD_RETURN_IF_ERROR(CheckSuccessor(group, depth));
    size_t& shown_depth = shown_depths_[read.server_index][group];
    shown_depth = std::max(shown_depth, depth);
  }
  return absl::OkStatus();
}

bool History::IsCurrent(const Read& read) const {
  return std::ranges::all_of(read.heads,
                             [&](const auto& entry) { return chains_[entry.first].back().id == entry.second; });
}

const RowVersions* History::FindRows(GroupIndex group, TransactionId head) const {
  if (head >= transactions_.size()) {
    return nullptr;
  }
  const auto link = transactions_[head].links.find(group);
  return link != transactions_[head].links.end() ? &link->second.write.rows : nullptr;
}

}  // namespace hexad::simulation
