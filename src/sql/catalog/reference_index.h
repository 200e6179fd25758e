// Finds the objects that have or refer to an OID or a name, without reading the whole catalog.
//
// It is kept only in the writer's memory, and has no versions. It holds a superset: what the committed entries contain,
// and what open transactions have written. So a result is only a candidate, which the caller checks against its entry.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "protocol/lsn.h"
#include "sql/value.h"

namespace hexad::sql {

// An OID, or the result of MakeNameTerm. Every object has its own OID, and the key of its schema. A table also has the
// OIDs of its indexes and constraints; those of the relations, indexes, types and sequences that it refers to or owns;
// and the keys of its indexes.
using ReferenceTerm = uint64_t;

ReferenceTerm MakeNameTerm(std::string_view catalog_key);

// Pairs of a term and the OID of the object that has it.
using TermSet = std::set<std::pair<ReferenceTerm, Oid>>;

// Throws as Catalog::AddEntry does.
TermSet ListTerms(std::string_view key, std::string_view entry);

// Thread-safe.
class ReferenceIndex {
 public:
  // In ascending order.
  [[nodiscard]] std::vector<Oid> ListObjects(ReferenceTerm term) const;
  // Where the table with `oid` may be stored.
  [[nodiscard]] std::vector<std::string> ListKeys(Oid oid) const;
  // The newest commit, durable or not, on which an absence from those results depends.
  [[nodiscard]] Lsn GetLastRemovalLsn() const;

  // The first scan of the catalog lacks what was removed up to `lsn`.
  void RecordScanLsn(Lsn lsn);
  // Records that the entry of `key` had at most `terms` as of `lsn`, or exactly those if `is_exact`. The calls may come
  // in any order of `lsn`.
  void RecordCommittedTerms(const std::string& key, const TermSet& terms, Lsn lsn, bool is_exact);
  // For uncommitted entries. Each addition needs its removal.
  void AddPendingTerms(const std::string& key, const TermSet& terms);
  void RemovePendingTerms(const std::string& key, const TermSet& terms);

 private:
  struct CommittedEntry {
    Lsn lsn;
    TermSet terms;
  };

  void RemoveTerm(const std::string& key, const TermSet::value_type& term);

  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, CommittedEntry> committed_entries_;
  // For a term, an object and a key: the number of committed and pending entries that have them.
  std::map<std::tuple<ReferenceTerm, Oid, std::string>, uint32_t> counts_;
  Lsn last_removal_lsn_;
};

// What one transaction has added to the index. Its session's fiber owns it.
class PendingReferences {
 public:
  explicit PendingReferences(ReferenceIndex& index) : index_(index) {}
  PendingReferences(const PendingReferences&) = delete;
  PendingReferences& operator=(const PendingReferences&) = delete;
  ~PendingReferences() { EndTransaction(Lsn()); }

  [[nodiscard]] bool IsEmpty() const { return changes_.empty(); }
  // Also true if a rollback to a savepoint has undone the change.
  [[nodiscard]] bool HasChange(const std::string& key) const { return changes_.contains(key); }
  // An empty `entry` stands for an erasure.
  void AddChange(std::string_view key, std::string_view entry);
  void OnSavepointRollback() { ++rollback_count_; }
  // `commit_lsn` is zero after a rollback.
  void EndTransaction(Lsn commit_lsn);

 private:
  struct Change {
    TermSet all_terms;
    TermSet last_terms;
    // The last write may have been undone unless this is `rollback_count_`.
    size_t rollback_count = 0;
  };

  ReferenceIndex& index_;
  std::map<std::string, Change> changes_;
  size_t rollback_count_ = 0;
};

}  // namespace hexad::sql
