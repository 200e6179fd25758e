#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "server/client_channel.h"
#include "sql/session.h"

namespace hexad::server {

// Overlaps the cache misses of the statements in a connection's buffered input, which would otherwise follow one
// another, some with row locks held.
//
// Bind messages are announced in batches, which usually are transactions. A batch's first statement waits for the pages
// of all. While that takes reads, the loads of the following batches start too. Everything here is a hint: a message's
// error is reported when it is handled. Its session's fiber owns it.
class PipelinePrefetcher final : public sql::Pipeline {
 public:
  PipelinePrefetcher(sql::Session& session, ClientChannel& channel, size_t max_message_bytes,
                     const sql::StatementPointer& unnamed_statement);
  ~PipelinePrefetcher() override;
  PipelinePrefetcher(const PipelinePrefetcher&) = delete;
  PipelinePrefetcher& operator=(const PipelinePrefetcher&) = delete;

  // Follows each Bind message that succeeds.
  void HandleBind(const sql::PreparedStatement& statement, std::span<const sql::Value> parameters) {
    if (!HasAnnouncedBinds()) return AnnounceBatch(statement, parameters);
    ++bind_index_;
  }
  // Whether the batch has more Bind messages.
  [[nodiscard]] bool HasAnnouncedBinds() const { return bind_index_ + 1 < batch_size_; }
  // Follows the skipping or rewinding of messages, and precedes a statement that has no Bind message.
  void Reset();
  // Between transactions: buffers the messages that have arrived during a wait.
  void ReceiveInputIfDue() {
    const bool is_due = std::exchange(has_waited_, false) || IsLookaheadDue();
    if (!is_due || channel_.GetBufferedInput().empty()) return;
    channel_.ReceiveAvailableInput();
    may_have_later_binds_ = true;
  }

  bool LoadPages(absl::FunctionRef<void()> request_reads) override;

 private:
  // This fills the engine's batch of announced keys.
  static constexpr size_t kMaxBatchSize = 64;

  class ParameterBuffer;

  struct LaterBind {
    uint32_t load_count = 0;
    bool is_resolved = false;
  };

  void AnnounceBatch(const sql::PreparedStatement& statement, std::span<const sql::Value> parameters);
  void RemoveLaterBinds(size_t count);
  // Before the earlier ones are used up, so that reads stay in progress.
  [[nodiscard]] bool IsLookaheadDue() const {
    return !later_binds_.empty() && 4 * removed_count_ > later_binds_.size();
  }
  void RequestBatchReads(absl::FunctionRef<void()> request_reads);
  void RequestLaterReads(std::string_view input);
  void RequestReads(std::string_view bind_payload);
  // Consumes `input` through the next Bind message and returns its payload, unless it may not be interpreted yet.
  std::optional<std::string_view> ConsumeBind(std::string_view& input, bool stops_at_sync = false) const;
  // Sets `parameters`. Returns null if the message is invalid.
  const sql::PreparedStatement* DecodeBind(std::string_view payload, ParameterBuffer& parameters);

  sql::Session& session_;
  engine::SpeculativeReader& reader_;
  ClientChannel& channel_;
  const size_t max_message_bytes_;
  const sql::StatementPointer& unnamed_statement_;

  // Zero if the last Bind message was alone, or has been discarded.
  size_t batch_size_ = 0;
  // Of the last Bind message, in its batch.
  size_t bind_index_ = 0;
  bool is_batch_loaded_ = false;
  // LoadPages has been called since the last batch began.
  bool expects_misses_ = true;
  // The statements of the batch that may read more than has been announced or requested.
  std::bitset<kMaxBatchSize> unresolved_binds_;

  // False if the batch has the last Bind message of the buffered input.
  bool may_have_later_binds_ = true;
  // The Bind messages after the batch, as far as they have been requested.
  std::vector<LaterBind> later_binds_;
  // From their front, since the last lookahead.
  size_t removed_count_ = 0;
  bool has_waited_ = false;
};

}  // namespace hexad::server
