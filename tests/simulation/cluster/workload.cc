#include "simulation/cluster/workload.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <set>
#include <string>

#include "engine/btree/node.h"
#include "engine/error.h"
#include "engine/speculative_reader.h"
#include "runtime/check.h"
#include "runtime/probe.h"

namespace hexad::simulation {
namespace {

using engine::Isolation;
using engine::Role;
using engine::TreeId;

constexpr std::string_view kTreeKey = "tree";
constexpr std::string_view kScratchTreeKey = "scratch";

void Require(const absl::Status& status) { HEXAD_CHECK(status.ok(), "{}", GetMessage(status)); }

uint64_t ParseNumber(std::string_view text) {
  uint64_t number = 0;
  HEXAD_CHECK(std::from_chars(text.begin(), text.end(), number).ec == std::errc(), "a row has an invalid value");
  return number;
}

std::string DrawBytes(Random& random, size_t size) {
  std::string bytes(size, 0);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t bits = random.DrawBits();
    std::memcpy(&bytes[offset], &bits, std::min(sizeof(bits), size - offset));
  }
  return bytes;
}

// The head sorts before the group's data rows.
std::string FormatHeadKey(GroupIndex group) { return {static_cast<char>(group)}; }

std::string FormatRowKey(const WorkloadOptions& options, GroupIndex group, size_t row) {
  return FormatHeadKey(group) + static_cast<char>(row) + std::string(options.key_padding_bytes, 'k');
}

std::string FormatRowValue(const WorkloadOptions& options, TransactionId id, size_t row) {
  Random random(uint64_t{id} << 8 | row);
  const size_t size =
      random.DrawIndex(random.DrawIndex(16) == 0 ? options.max_large_value_bytes : options.max_value_bytes);
  return fmt::format("{:08}", id) + (random.DrawBoolean() ? DrawBytes(random, size) : std::string(size, id % 256));
}

size_t GetLeafBytes(std::string_view key, std::string_view value) {
  constexpr size_t kOverflowReferenceBytes = 16;
  const bool is_inline = engine::FitsInLeaf(key, value);
  return engine::GetStoredLeafBytes(key, is_inline ? value : value.substr(0, kOverflowReferenceBytes));
}

}  // namespace

class Workload::Client {
 public:
  Client(Workload& workload, engine::Engine& engine, size_t server_index, size_t client_index)
      : workload_(workload),
        options_(workload.options_),
        history_(workload.history_),
        counters_(workload.counters_),
        random_(workload.scheduler_.GetRandom()),
        engine_(engine),
        server_index_(server_index),
        client_index_(client_index),
        transaction_(engine.CreateTransaction(client_index + 1)) {}

  [[noreturn]] void Run() {
    while (true) {
      WaitBetweenTransactions();
      const Role role = engine_.GetRole();
      if (role != Role::kWriter && role != Role::kReplica) {
        continue;
      }
      try {
        if (role == Role::kWriter && workload_.are_writes_enabled_ && random_.DrawBoolean(0.75)) {
          RunWrite();
        } else {
          RunRead(role == Role::kWriter);
        }
      } catch (const engine::Error& error) {
        HandleError(error);
      }
    }
  }

 private:
  [[nodiscard]] Duration GetVirtualTime() const { return workload_.scheduler_.GetTime(); }

  void WaitBetweenTransactions() {
    if (GetVirtualTime() < workload_.burst_end_time_) {
      Sleep(random_.DrawDuration(10us, engine_.GetRole() == Role::kWriter ? 2ms : 10ms));
    } else {
      const int factor = engine_.GetRole() == Role::kWriter ? 1 : 2;
      workload_.burst_started_.Wait(GetTime() + random_.DrawDuration({}, factor * options_.max_think_time));
    }
  }

  // The pages that the current transaction may rightly need at its commit. See journal/bugs/loosened_checks.md.
  [[nodiscard]] size_t GetMaxPageCount(size_t group_count) const {
    if (!options_.uses_point_access) {
      return has_replaced_scratch_tree_ && options_.may_scratch_tree_exceed_page_limit ? SIZE_MAX : 0;
    }
    constexpr size_t kInnerNodeCount = 3;
    constexpr size_t kBitmapCount = 4;
    // The format page, and a leaf of each of the first two trees.
    constexpr size_t kSchemaPageCount = 3;
    // Split leaves may be half full, and a group shares a leaf with each neighbour.
    const size_t leaf_count = (2 * leaf_bytes_ + kPageBytes - 1) / kPageBytes + 2 * group_count;
    return leaf_count + overflow_page_count_ + kInnerNodeCount + kBitmapCount +
           (has_replaced_scratch_tree_ ? kSchemaPageCount : 0);
  }

  void PutRow(TreeId tree, std::string_view key, std::string_view value) {
    leaf_bytes_ += GetLeafBytes(key, value);
    overflow_page_count_ += engine::FitsInLeaf(key, value) ? 0 : 1;
    transaction_->Put(tree, key, value);
  }

  void HandleError(const engine::Error& error) {
    const std::string_view state = error.sql_state;
    spdlog::debug("client {}: {} {}", client_index_, state, error.what());
    HEXAD_CHECK(workload_.error_checker_.IsExpected(error, trace_), "unexpected error {}: {}", state, error.what());
    counters_.refused_count += state == "57P03" ? 1 : 0;
    counters_.unknown_count += state == "08007" ? 1 : 0;
    counters_.expired_snapshot_count += state == "72000" ? 1 : 0;
    RecordProbe(fmt::format("client.error_{}", state).c_str());
    // A new session, as after a reconnection.
    transaction_.reset();
    transaction_ = engine_.CreateTransaction(client_index_ + 1);
  }

  TimePoint RenewStatementDeadline() { return trace_.statement_deadline = GetTime() + options_.statement_timeout; }

  void BeginTransaction(Isolation isolation) {
    has_replaced_scratch_tree_ = false;
    leaf_bytes_ = 0;
    overflow_page_count_ = 0;
    trace_ = workload_.error_checker_.BeginTrace(server_index_, engine_.GetRole() == Role::kWriter);
    transaction_->Begin();
    transaction_->BeginStatement(isolation, RenewStatementDeadline(), {});
  }

  void WaitForOutput() {
    trace_.output_deadline = GetTime() + options_.commit_timeout;
    engine_.WaitForBarrier(transaction_->TakeOutputBarrier(), trace_.output_deadline);
  }

  std::optional<TreeId> FindTree() {
    std::string value;
    return transaction_->Get(engine::kCatalogTree, kTreeKey, value) ? std::optional(ParseNumber(value)) : std::nullopt;
  }

  TreeId FindOrCreateTree() {
    if (const std::optional<TreeId> tree = FindTree()) {
      return *tree;
    }
    if (std::string value; transaction_->LockAndGet(engine::kCatalogTree, kTreeKey, value)) {
      return ParseNumber(value);
    }
    const TreeId tree = transaction_->CreateTree();
    transaction_->Put(engine::kCatalogTree, kTreeKey, std::to_string(tree));
    return tree;
  }

  // Frees many pages at once, in the background, for the other tree to reuse. CheckContents accounts for them.
  void ReplaceScratchTree(TransactionId id) {
    has_replaced_scratch_tree_ = true;
    if (std::string value; transaction_->LockAndGet(engine::kCatalogTree, kScratchTreeKey, value)) {
      transaction_->LockTree(ParseNumber(value), engine::TreeLockMode::kExclusive);
      transaction_->DropTree(ParseNumber(value));
    }
    const TreeId tree = transaction_->CreateTree();
    transaction_->Put(engine::kCatalogTree, kScratchTreeKey, std::to_string(tree));
    for (size_t row = 0; row < options_.rows_per_group; ++row) {
      PutRow(tree, FormatRowKey(options_, 0, row), FormatRowValue(options_, id, row));
    }
  }

  std::set<GroupIndex> DrawGroups(size_t max_count) {
    if (options_.uses_point_access && random_.DrawBoolean(0.7)) {
      // Following another client makes one's commit meet the other's read of the same leaf.
      if (random_.DrawBoolean(0.6)) workload_.last_drawn_group_ = random_.DrawIndex(options_.group_count);
      return {workload_.last_drawn_group_};
    }
    std::set<GroupIndex> groups;
    for (size_t count = 1 + random_.DrawIndex(max_count); count > 0; --count) {
      groups.insert(random_.DrawIndex(options_.group_count));
    }
    return groups;
  }

  const RowVersions& GetExpectedRows(GroupIndex group, TransactionId head) {
    const RowVersions* rows = history_.FindRows(group, head);
    HEXAD_CHECK(rows != nullptr, "group {} has head {}, which never wrote it", group, head);
    return *rows;
  }

  // Returns the group's previous head.
  TransactionId WriteGroup(TreeId tree, GroupIndex group, TransactionId id, const std::string& marker) {
    std::string value;
    const TransactionId head = transaction_->LockAndGet(tree, FormatHeadKey(group), value) ? ParseNumber(value) : 0;
    RowVersions rows = GetExpectedRows(group, head);
    // Fills a new group. Later it erases the present rows and inserts the others, which merges and splits leaves.
    const bool inverts_all_rows = options_.uses_point_access && (head == 0 || random_.DrawBoolean(0.02));
    const size_t max_count = options_.uses_point_access ? 2 : 3;
    for (size_t count = inverts_all_rows ? rows.size() : random_.DrawIndex(max_count + 1); count > 0; --count) {
      const size_t row = inverts_all_rows ? rows.size() - count : random_.DrawIndex(rows.size());
      const std::string key = FormatRowKey(options_, group, row);
      const bool is_present = transaction_->LockAndGet(tree, key, value);
      HEXAD_CHECK(is_present ? value == FormatRowValue(options_, rows[row], row) : rows[row] == 0,
                  "row {} of group {} is not the one that transaction {} wrote", row, group, rows[row]);
      rows[row] = is_present && (inverts_all_rows || random_.DrawBoolean(options_.erase_probability)) ? 0 : id;
      if (rows[row] == 0) {
        leaf_bytes_ += GetLeafBytes(key, value);
        transaction_->Erase(tree, key);
      } else {
        PutRow(tree, key, FormatRowValue(options_, id, row));
      }
    }
    transaction_->Put(tree, FormatHeadKey(group), fmt::format("{:08} {}", id, marker));
    history_.RecordWrite(id, group, {head, std::move(rows)});
    return head;
  }

  // Also starts a statement, which holds no snapshot, so that storage can collect the versions that its loads ask for.
  void AnnounceHeads(TreeId tree, const std::set<GroupIndex>& groups) {
    transaction_->BeginStatement(Isolation::kReadCommitted, RenewStatementDeadline(), {});
    if (random_.DrawBoolean()) return;
    for (const GroupIndex group : groups) transaction_->PrefetchForUpdate(tree, FormatHeadKey(group));
  }

  void RunWrite() {
    const Duration start_time = GetVirtualTime();
    const TransactionId id = history_.BeginTransaction();
    const std::string marker = DrawBytes(random_, DurabilityChecker::kMarkerBytes);
    std::vector<TransactionId> observed_heads;
    Lsn lsn;
    try {
      BeginTransaction(Isolation::kReadCommitted);
      const TreeId tree = FindOrCreateTree();
      if (random_.DrawBoolean(options_.scratch_tree_probability)) {
        ReplaceScratchTree(id);
      }
      const std::set<GroupIndex> groups = DrawGroups(3);
      if (options_.uses_point_access) AnnounceHeads(tree, groups);
      for (const GroupIndex group : groups) {
        observed_heads.push_back(WriteGroup(tree, group, id, marker));
      }
      if (random_.DrawBoolean(0.1)) {
        transaction_->Rollback();
      } else {
        workload_.durability_checker_.TrackMarker(client_index_, marker);
        trace_.max_page_count = GetMaxPageCount(groups.size());
        lsn = transaction_->Commit();
        HEXAD_CHECK(lsn != Lsn(), "transaction {} has no LSN", id);
      }
    } catch (const engine::Error&) {
      Require(history_.RecordRefusal(id));
      throw;
    }

    if (lsn == Lsn()) {
      // The locking reads may have seen commits that were not durable. Their results reach the client all the same.
      Require(history_.RecordRefusal(id));
      WaitForOutput();
      for (const TransactionId head : observed_heads) {
        Require(history_.ConfirmTransaction(head));
      }
      return;
    }
    Require(history_.RecordLsn(id, lsn));
    spdlog::trace("transaction {} has LSN {}", id, lsn);
    WaitForOutput();
    spdlog::debug("transaction {} at {} is acknowledged", id, lsn);
    Require(workload_.durability_checker_.CheckMarker(client_index_));
    Require(history_.ConfirmTransaction(id));
    ++counters_.acknowledged_count;
    counters_.last_commit_start_time = std::max(counters_.last_commit_start_time, start_time);
    counters_.max_commit_latency = std::max(counters_.max_commit_latency, GetVirtualTime() - start_time);
  }

  // Returns the group's head, after comparing its rows with the model.
  TransactionId ScanGroup(TreeId tree, GroupIndex group) {
    const auto cursor = transaction_->Scan(tree, {FormatHeadKey(group), FormatHeadKey(group + 1)}, false);
    std::string_view key;
    std::string_view value;
    if (!cursor->ReadNext(key, value)) {
      return 0;
    }
    HEXAD_CHECK(key == FormatHeadKey(group), "group {} has rows and no head", group);
    const TransactionId head = ParseNumber(value);
    const RowVersions& rows = GetExpectedRows(group, head);
    for (size_t row = 0; row < rows.size(); ++row) {
      HEXAD_CHECK(rows[row] == 0 || (cursor->ReadNext(key, value) && key == FormatRowKey(options_, group, row) &&
                                     value == FormatRowValue(options_, rows[row], row)),
                  "torn read: row {} of group {} does not match head {}", row, group, head);
    }
    HEXAD_CHECK(!cursor->ReadNext(key, value), "torn read: group {} has a row that head {} lacks", group, head);
    return head;
  }

  // The same, for the head and up to two rows, each read by its key.
  TransactionId GetGroup(TreeId tree, GroupIndex group) {
    std::vector<size_t> row_indexes(random_.DrawIndex(3));
    for (size_t& row : row_indexes) {
      row = random_.DrawIndex(options_.rows_per_group);
      if (random_.DrawBoolean(0.3)) transaction_->Prefetch(tree, FormatRowKey(options_, group, row));
    }
    if (row_indexes.size() == 2) {
      engine::SpeculativeReader& reader = transaction_->GetSpeculativeReader();
      const auto request_rows = [&] {
        for (const size_t row : row_indexes) {
          reader.RequestKey(tree, FormatRowKey(options_, group, row), engine::SpeculativeReader::Use::kRead);
        }
      };
      reader.LoadPages(request_rows, engine::SpeculativeReader::Wait::kForAllPages);
    }
    std::string value;
    const TransactionId head = transaction_->Get(tree, FormatHeadKey(group), value) ? ParseNumber(value) : 0;
    const RowVersions& rows = GetExpectedRows(group, head);
    for (const size_t row : row_indexes) {
      const bool is_present = transaction_->Get(tree, FormatRowKey(options_, group, row), value);
      HEXAD_CHECK(is_present ? value == FormatRowValue(options_, rows[row], row) : rows[row] == 0,
                  "torn read: row {} of group {} does not match head {}", row, group, head);
    }
    return head;
  }

  void RunRead(bool is_writer) {
    const Duration start_time = GetVirtualTime();
    History::Read read = history_.BeginRead(server_index_, is_writer, engine_.GetVisibleLsn());
    const bool reads_all_groups = !workload_.are_writes_enabled_;
    std::set<GroupIndex> groups = DrawGroups(4);
    for (GroupIndex group = 0; reads_all_groups && group < options_.group_count; ++group) {
      groups.insert(group);
    }

    BeginTransaction(Isolation::kRepeatableRead);
    const std::optional<TreeId> tree = FindTree();
    for (const GroupIndex group : groups) {
      if (!reads_all_groups && random_.DrawBoolean(0.03)) {
        // Lets the snapshot age, so that it needs old page versions.
        const Duration delay = random_.DrawDuration({}, options_.statement_timeout / 2);
        if (GetVirtualTime() >= workload_.no_read_delay_until_) workload_.read_delays_ended_.Wait(GetTime() + delay);
        transaction_->ResumeStatement(RenewStatementDeadline());
      }
      // A scan of all groups takes as many reads as there are leaves.
      if (options_.uses_point_access) transaction_->ResumeStatement(RenewStatementDeadline());
      const bool uses_keys = options_.uses_point_access && !reads_all_groups && random_.DrawBoolean(0.9);
      read.heads[group] = !tree ? 0 : uses_keys ? GetGroup(*tree, group) : ScanGroup(*tree, group);
    }
    transaction_->Commit();
    WaitForOutput();
    Require(history_.FinishRead(read));
    ++counters_.read_counts[server_index_];
    if (reads_all_groups && history_.IsCurrent(read)) {
      Duration& time = counters_.last_current_read_start_times[server_index_];
      time = std::max(time, start_time);
    } else if (workload_.may_lose_suffix_) {
      RecordProbe("beyond.lost_suffix");
    }
  }

  Workload& workload_;
  const WorkloadOptions& options_;
  History& history_;
  WorkloadCounters& counters_;
  Random& random_;
  engine::Engine& engine_;
  size_t server_index_;
  size_t client_index_;
  std::unique_ptr<engine::Transaction> transaction_;
  // In the current transaction.
  TransactionTrace trace_;
  bool has_replaced_scratch_tree_ = false;
  // Of the data rows that it writes or erases.
  size_t leaf_bytes_ = 0;
  // With point access, no value needs more than one.
  size_t overflow_page_count_ = 0;
};

Workload::Workload(Simulator& simulator, metadata::ClusterStore& store, const ClusterConfiguration& configuration)
    : scheduler_(simulator.GetScheduler()),
      options_(configuration.workload),
      history_(options_.group_count, options_.rows_per_group, configuration.server_count),
      durability_checker_(store),
      error_checker_(simulator, store, configuration) {
  counters_.read_counts.resize(configuration.server_count);
  counters_.last_current_read_start_times.resize(configuration.server_count);
}

void Workload::StartClients(Environment& environment, engine::Engine& engine, size_t server_index) {
  std::vector<EventLoop*> loops(options_.loops_per_server);
  for (size_t index = 0; index < loops.size(); ++index) {
    loops[index] = &environment.CreateEventLoop(fmt::format("session-{}", index));
  }
  for (size_t index = 0; index < options_.clients_per_server; ++index) {
    Spawn(*loops[index % loops.size()], [this, &engine, server_index, index] {
      Client(*this, engine, server_index, server_index * options_.clients_per_server + index).Run();
    });
  }
}

void Workload::AllowLostSuffix() {
  are_writes_enabled_ = false;
  may_lose_suffix_ = true;
  history_.AllowLostSuffix();
  GetDurabilityChecker().GetDistributionChecker().Disable();
}

void Workload::SkipReadDelays(Duration duration) {
  no_read_delay_until_ = scheduler_.GetTime() + duration;
  read_delays_ended_.NotifyAll();
}

void Workload::StartBurst(Duration duration) {
  burst_end_time_ = std::max(burst_end_time_, scheduler_.GetTime() + duration);
  burst_started_.NotifyAll();
}

}  // namespace hexad::simulation
