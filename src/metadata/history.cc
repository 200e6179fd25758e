#include "metadata/history.h"

#include <algorithm>

namespace hexad::metadata {
namespace {

// Bounds the history, which every snapshot for a node repeats, to about 1 KiB.
constexpr int kMaxTermCount = 64;

}  // namespace

pb::MetadataPosition GetNewestPosition(const pb::MetadataHistory& history) {
  return history.term_ends().empty() ? pb::MetadataPosition() : *history.term_ends().rbegin();
}

bool ContainsPosition(const pb::MetadataHistory& history, const pb::MetadataPosition& position) {
  if (position.revision() <= history.pruned_revision()) return true;
  return std::ranges::any_of(history.term_ends(), [&](const pb::MetadataPosition& end) {
    return end.term_id() == position.term_id() && end.revision() >= position.revision();
  });
}

void EnterTerm(uint64_t term_id, pb::MetadataHistory& history) {
  if (!history.term_ends().empty() && GetNewestPosition(history).term_id() == term_id) return;
  history.add_term_ends()->set_term_id(term_id);
  if (history.term_ends_size() > kMaxTermCount) {
    history.set_pruned_revision(history.term_ends(0).revision());
    history.mutable_term_ends()->DeleteSubrange(0, 1);
  }
}

void SetNewestRevision(Revision revision, pb::MetadataHistory& history) {
  if (!history.term_ends().empty()) history.mutable_term_ends()->rbegin()->set_revision(revision);
}

}  // namespace hexad::metadata
