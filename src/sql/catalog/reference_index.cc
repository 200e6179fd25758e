#include "sql/catalog/reference_index.h"

#include "sql/catalog/catalog_entry.h"
#include "sql/catalog/view.h"
#include "sql/ddl/dependencies.h"

namespace hexad::sql {
namespace {

template <typename Object>
void AddObjectTerms(const Object& object, TermSet& terms) {
  terms.emplace(object.oid, object.oid);
  terms.emplace(MakeNameTerm(MakeSchemaKey(object.schema)), object.oid);
}

void AddTableTerms(const Table& table, TermSet& terms) {
  const auto add_term = [&](ReferenceTerm term) { terms.emplace(term, table.oid); };
  AddObjectTerms(table, terms);
  for (const Index* index : table.ListIndexes()) {
    add_term(index->oid);
    add_term(MakeNameTerm(MakeRelationKey({table.schema, index->name})));
  }
  for (const ForeignKey& key : table.foreign_keys) {
    for (const Oid oid : {key.oid, key.referenced_table, key.referenced_index}) add_term(oid);
  }
  for (const Check& check : table.checks) add_term(check.oid);
  for (const Column& column : table.columns) {
    for (const Oid oid : column.owned_sequences) add_term(oid);
  }
  for (const Oid oid : ListReferencedObjects(table)) add_term(oid);
  if (!table.IsView()) return;
  for (const ViewReference& reference : table.view->references) {
    if (reference.kind == ViewReference::Kind::kRelation) add_term(reference.oid);
  }
}

}  // namespace

// A collision only adds a candidate.
ReferenceTerm MakeNameTerm(std::string_view catalog_key) {
  return std::hash<std::string_view>()(catalog_key) | ReferenceTerm{1} << 63;
}

TermSet ListTerms(std::string_view key, std::string_view entry) {
  Catalog part;
  part.AddEntry(key, entry);
  TermSet terms;
  for (const auto& [table_key, table] : part.tables) AddTableTerms(table, terms);
  for (const auto& [oid, sequence] : part.sequences) AddObjectTerms(sequence, terms);
  for (const auto& [oid, type] : part.enum_types) AddObjectTerms(type, terms);
  for (const auto& [name, schema] : part.schemas) terms.emplace(schema.oid, schema.oid);
  return terms;
}

std::vector<Oid> ReferenceIndex::ListObjects(ReferenceTerm term) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Oid> oids;
  for (auto entry = counts_.lower_bound({term, 0, ""}); entry != counts_.end(); ++entry) {
    const auto& [entry_term, oid, key] = entry->first;
    if (entry_term != term) break;
    if (oids.empty() || oids.back() != oid) oids.push_back(oid);
  }
  return oids;
}

std::vector<std::string> ReferenceIndex::ListKeys(Oid oid) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> keys;
  for (auto entry = counts_.lower_bound({oid, oid, ""}); entry != counts_.end(); ++entry) {
    const auto& [term, entry_oid, key] = entry->first;
    if (term != oid || entry_oid != oid) break;
    keys.push_back(key);
  }
  return keys;
}

Lsn ReferenceIndex::GetLastRemovalLsn() const {
  const std::scoped_lock lock(mutex_);
  return last_removal_lsn_;
}

void ReferenceIndex::RecordScanLsn(Lsn lsn) {
  const std::scoped_lock lock(mutex_);
  last_removal_lsn_ = std::max(last_removal_lsn_, lsn);
}

void ReferenceIndex::RecordCommittedTerms(const std::string& key, const TermSet& terms, Lsn lsn, bool is_exact) {
  const std::scoped_lock lock(mutex_);
  const auto position = committed_entries_.try_emplace(key).first;
  CommittedEntry& entry = position->second;
  if (is_exact && lsn > entry.lsn) {
    std::erase_if(entry.terms, [&](const TermSet::value_type& term) {
      if (terms.contains(term)) return false;
      RemoveTerm(key, term);
      last_removal_lsn_ = std::max(last_removal_lsn_, lsn);
      return true;
    });
  }
  for (const auto& [term, oid] : terms) {
    if (entry.terms.emplace(term, oid).second) ++counts_[{term, oid, key}];
  }
  entry.lsn = std::max(entry.lsn, lsn);
  if (entry.terms.empty()) committed_entries_.erase(position);
}

void ReferenceIndex::AddPendingTerms(const std::string& key, const TermSet& terms) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [term, oid] : terms) ++counts_[{term, oid, key}];
}

void ReferenceIndex::RemovePendingTerms(const std::string& key, const TermSet& terms) {
  const std::scoped_lock lock(mutex_);
  for (const TermSet::value_type& term : terms) RemoveTerm(key, term);
}

void ReferenceIndex::RemoveTerm(const std::string& key, const TermSet::value_type& term) {
  const auto entry = counts_.find({term.first, term.second, key});
  if (--entry->second == 0) counts_.erase(entry);
}

void PendingReferences::AddChange(std::string_view key, std::string_view entry) {
  TermSet terms = entry.empty() ? TermSet() : ListTerms(key, entry);
  auto& [stored_key, change] = *changes_.try_emplace(std::string(key)).first;
  TermSet added_terms;
  for (const TermSet::value_type& term : terms) {
    if (change.all_terms.insert(term).second) added_terms.insert(term);
  }
  index_.AddPendingTerms(stored_key, added_terms);
  change.last_terms = std::move(terms);
  change.rollback_count = rollback_count_;
}

void PendingReferences::EndTransaction(Lsn commit_lsn) {
  for (const auto& [key, change] : std::exchange(changes_, {})) {
    const bool is_exact = change.rollback_count == rollback_count_;
    if (commit_lsn != Lsn())
      index_.RecordCommittedTerms(key, is_exact ? change.last_terms : change.all_terms, commit_lsn, is_exact);
    index_.RemovePendingTerms(key, change.all_terms);
  }
}

}  // namespace hexad::sql
