// The part of SessionTransaction that begins statements, buffers writes, and creates and drops trees.
#include "engine/transaction/session_transaction.h"

#include <algorithm>

#include "engine/bulk/tree_builder.h"
#include "engine/error.h"
#include "runtime/fiber.h"

namespace hexad::engine {
namespace {

// Of the entries that LoadTree sorts in memory, unless half of a transaction's limit is less.
constexpr size_t kMaxSortBytes = size_t{256} << 20;

void CheckValueSize(std::string_view value) {
  if (value.size() > kMaxValueBytes) {
    throw Error(sql_state::kProgramLimitExceeded, "row size {} exceeds the maximum of {} bytes", value.size(),
                kMaxValueBytes);
  }
}

}  // namespace

SessionTransaction::SessionTransaction(Components& engine, SessionId session)
    : engine_(engine),
      owner_(session),
      reader_(engine.pool, context_, &engine.old_version_quota),
      prefetcher_(engine.pool, engine.snapshots, engine.descenders, engine.spare_key_buffers),
      reservation_(engine.row_locks, owner_),
      transaction_snapshot_(engine.snapshots),
      write_set_(std::min(engine.options.max_transaction_bytes, engine.options.cache_bytes / 2),
                 engine.write_set_quota),
      deferred_(write_set_),
      statement_snapshot_(engine.snapshots) {
  engine_.tree_locks.AddOwner(owner_);
}

SessionTransaction::~SessionTransaction() {
  Rollback();
  ReleaseAdvisoryLocks();
  engine_.tree_locks.RemoveOwner(owner_);
}

void SessionTransaction::Begin() {
  PrefetchState();
  const Role role = engine_.role;
  if (role == Role::kStarting) throw Error(sql_state::kCannotConnectNow, "the database system is starting up");
  is_writer_ = role == Role::kWriter;
  UpdateLoop();
  engine_.miss_history.CountTransaction(context_.loop);
  pacer_.BeginTransaction(engine_.row_locks.BeginTransaction(owner_, context_.loop));
  BeginStatement(Isolation::kReadCommitted, kNoDeadline, {});
}

void SessionTransaction::PrefetchState() const {
  const auto* const begin = reinterpret_cast<const char*>(this);
  PrefetchBytes<PrefetchLineToWrite>({begin, reinterpret_cast<const char*>(&speculative_reader_)});
}

void SessionTransaction::RecordLoop() {
  event_loop_ = EventLoop::GetCurrent();
  context_.loop = engine_.loops.GetCurrentIndex();
}

void SessionTransaction::BorrowBuffers() { loan_.BorrowBuffers(context_.loop, *this); }

void SessionTransaction::SwapBuffers(TransactionBuffers& buffers) {
  write_set_.SwapBuffers(buffers.write_set);
  deferred_.SwapBuffers(buffers.deferred_locks);
  locked_rows_.swap(buffers.locked_rows);
  tree_writes_.swap(buffers.tree_writes);
}

void SessionTransaction::BeginStatement(Isolation isolation, TimePoint deadline, Duration lock_timeout) {
  isolation_ = isolation;
  lock_timeout_ = lock_timeout;
  statement_snapshot_.Release();
  visible_write_count_ = view_row_count_ = SIZE_MAX;
  // A deposed writer cannot confirm a snapshot, so it takes one only for a statement that reads.
  if (isolation == Isolation::kRepeatableRead && engine_.role != Role::kDeposed) GetStatementSnapshot();
  ResumeStatement(deadline);
  pacer_.CountStatement();
  ThrowIfInterrupted();
}

void SessionTransaction::ResumeStatement(TimePoint deadline) {
  context_.deadline = deadline;
  pacer_.ResumeStatement();
}

void SessionTransaction::CheckWriteAvailability() {
  if (engine_.role == Role::kDeposed) ThrowIfRefused(absl::UnavailableError("this server is no longer the writer"));
  if (is_writer_) ThrowIfRefused(engine_.volume.CheckWriteAvailability());
}

void SessionTransaction::Put(TreeId tree, std::string_view key, std::string_view value) {
  AddWrite(AddRow(tree, key), value, Erasure::kNone);
}

void SessionTransaction::PutNew(TreeId tree, std::string_view key, std::string_view value) {
  CheckKeyIsWritable(key);
  EnsureBuffersBorrowed();
  AddWrite(write_set_.AddNewRow(tree, key, HashKey(tree, key)), value, Erasure::kNone);
}

void SessionTransaction::Erase(TreeId tree, std::string_view key) {
  AddWrite(AddRow(tree, key), {}, Erasure::kDeletion);
}

void SessionTransaction::EraseForKeyChange(TreeId tree, std::string_view key) {
  AddWrite(AddRow(tree, key), {}, Erasure::kKeyChange);
}

TreeId SessionTransaction::CreateTree() {
  CheckWritable();
  const TreeLocation location = created_trees_.emplace_back(engine_.directory.CreateTree(context_));
  Erase(kDirectoryTree, EncodeDirectoryKey(TreeState::kDropped, location.tree));
  Put(kDirectoryTree, EncodeDirectoryKey(TreeState::kLive, location.tree), EncodePageId(location.root));
  return location.tree;
}

void SessionTransaction::DropBoundedTree(TreeId tree, size_t max_entry_bytes) {
  if (FindCreatedTree(tree) == nullptr) LockTree(tree, TreeLockMode::kExclusive);
  MarkTreeDropped(tree, max_entry_bytes);
}

void SessionTransaction::ReplaceTree(TreeId tree, TreeId replacement, size_t max_entry_bytes) {
  HEXAD_CHECK(FindCreatedTree(replacement) != nullptr, "tree {} was not created by this transaction", replacement);
  MarkTreeDropped(tree, max_entry_bytes);
  engine_.replacements.AddReplacement(tree, replacement);
}

void SessionTransaction::MarkTreeDropped(TreeId tree, size_t max_entry_bytes) {
  CheckWritable();
  HEXAD_CHECK(tree > kCatalogTree, "tree {} cannot be dropped", tree);
  const PageId root = GetLatestRoot(tree);
  Erase(kDirectoryTree, EncodeDirectoryKey(TreeState::kLive, tree));
  Put(kDirectoryTree, EncodeDirectoryKey(TreeState::kDropped, tree),
      EncodeDroppedTree({root, max_entry_bytes > kMaxInlineEntryBytes}));
  dropped_trees_.push_back(tree);
}

void SessionTransaction::LoadTree(TreeId tree, Cursor& source, DuplicateHandler handle_duplicate) {
  HEXAD_CHECK(FindCreatedTree(tree) != nullptr, "tree {} was not created by this transaction", tree);
  TreeBuilder builder(engine_, *this, reader_, context_, std::min(kMaxSortBytes, write_set_.GetMaxBytes() / 2),
                      handle_duplicate);
  for (std::string_view key, value; source.ReadNext(key, value);) {
    CheckKeyIsWritable(key);
    CheckValueSize(value);
    builder.AddEntry(key, value);
  }
  builder.Finish(*FindCreatedTree(tree));
}

uint64_t SessionTransaction::GenerateUniqueId() {
  CheckWritable();
  return engine_.directory.GenerateUniqueId(context_);
}

void SessionTransaction::ThrowIfInterrupted() const {
  if (owner_.is_interrupted.load(std::memory_order_relaxed)) ThrowInterruption();
}

void SessionTransaction::CheckForInterrupt() {
  ThrowIfInterrupted();
  pacer_.CountStep(context_.deadline);
}

void SessionTransaction::Interrupt() {
  owner_.is_interrupted = true;
  owner_.wakeup.Notify();
}

void SessionTransaction::CheckWritable() const {
  if (!is_writer_) throw Error(sql_state::kReadOnlySqlTransaction, "cannot write or lock rows on a read replica");
}

void SessionTransaction::CheckKeyIsWritable(std::string_view key) const {
  CheckWritable();
  if (key.size() > kMaxKeyBytes) {
    throw Error(sql_state::kProgramLimitExceeded, "key size {} exceeds the maximum of {} bytes", key.size(),
                kMaxKeyBytes);
  }
}

WriteSet::Row& SessionTransaction::AddRow(TreeId tree, std::string_view key) {
  CheckKeyIsWritable(key);
  EnsureBuffersBorrowed();
  return write_set_.FindOrAddRow(tree, key);
}

void SessionTransaction::AddWrite(WriteSet::Row& row, std::string_view value, Erasure erasure) {
  CheckValueSize(value);
  write_set_.AddWrite(row, value, erasure);
  if (prewriter_.IsDue()) [[unlikely]] {
    prewriter_.PrewriteRuns([this](TreeId tree) { return GetLatestRoot(tree); });
  }
}

}  // namespace hexad::engine
