#include "server/pipeline_prefetcher.h"

#include <algorithm>
#include <utility>

#include "runtime/flatten.h"
#include "runtime/probe.h"
#include "runtime/processor.h"
#include "server/parameters.h"

namespace hexad::server {
namespace {

// More than an input buffer of the usual size holds.
constexpr size_t kMaxLaterBindCount = 2048;
constexpr size_t kMaxDecodedBytesBeforeRelease = size_t{1} << 20;
// The processor follows longer input by itself.
constexpr size_t kMaxPrefetchedInputBytes = 2048;

}  // namespace

// Borrows its thread's values, which stay in the processor's cache.
class PipelinePrefetcher::ParameterBuffer {
 public:
  ParameterBuffer() = default;
  ParameterBuffer(const ParameterBuffer&) = delete;
  ParameterBuffer& operator=(const ParameterBuffer&) = delete;
  ~ParameterBuffer() {
    if (storage_.decoded_bytes <= kMaxDecodedBytesBeforeRelease) GetSpareStorage() = std::move(storage_);
  }

  // For `count` values from a message of `message_bytes`.
  std::span<sql::Value> Resize(size_t count, size_t message_bytes) {
    if (storage_.values.size() < count) storage_.values.resize(count);
    storage_.decoded_bytes += message_bytes;
    count_ = count;
    return std::span(storage_.values).first(count);
  }
  [[nodiscard]] std::span<const sql::Value> GetValues() const { return std::span(storage_.values).first(count_); }

 private:
  struct Storage {
    std::vector<sql::Value> values;
    // Bounds the capacity that their strings keep.
    size_t decoded_bytes = 0;
  };

  static Storage& GetSpareStorage() {
    thread_local Storage storage;
    return storage;
  }

  Storage storage_ = std::exchange(GetSpareStorage(), {});
  size_t count_ = 0;
};

PipelinePrefetcher::PipelinePrefetcher(sql::Session& session, ClientChannel& channel, size_t max_message_bytes,
                                       const sql::StatementPointer& unnamed_statement)
    : session_(session),
      reader_(session.GetSpeculativeReader()),
      channel_(channel),
      max_message_bytes_(max_message_bytes),
      unnamed_statement_(unnamed_statement) {
  session_.SetPipeline(this);
}

PipelinePrefetcher::~PipelinePrefetcher() { session_.SetPipeline(nullptr); }

void PipelinePrefetcher::Reset() {
  batch_size_ = bind_index_ = 0;
  RemoveLaterBinds(later_binds_.size());
  // The keys of failed transactions would accumulate, and the next one that runs would read all of their pages.
  reader_.DiscardAnnouncedKeys();
}

HEXAD_FLATTEN void PipelinePrefetcher::AnnounceBatch(const sql::PreparedStatement& statement,
                                                     std::span<const sql::Value> parameters) {
  batch_size_ = bind_index_ = 0;
  is_batch_loaded_ = false;
  unresolved_binds_.reset();
  const auto announce = [this](const sql::PreparedStatement* next_statement, std::span<const sql::Value> values) {
    try {
      if (next_statement != nullptr && !session_.Prefetch(*next_statement, values)) unresolved_binds_.set(batch_size_);
    } catch (const engine::Error&) {
      RecordProbe("server.prefetch_error");
    }
    ++batch_size_;
  };
  const std::string_view input = channel_.GetBufferedInput();
  const bool expects_misses = std::exchange(expects_misses_, false);
  // A statement that is alone gains nothing.
  if (std::string_view rest = input; std::optional<std::string_view> payload = ConsumeBind(rest)) {
    announce(&statement, parameters);
    // What follows a Sync is usually another transaction, whose locks and reads this one should not wait for. While all
    // pages are cached, pairing a lone statement with it still overlaps their processor cache misses.
    if (expects_misses) payload = ConsumeBind(rest = input, /*stops_at_sync=*/true);
    ParameterBuffer next_parameters;
    std::string_view input_after_batch = input;
    for (; payload && batch_size_ < kMaxBatchSize; payload = ConsumeBind(rest, /*stops_at_sync=*/true)) {
      const sql::PreparedStatement* const next_statement = DecodeBind(*payload, next_parameters);
      announce(next_statement, next_parameters.GetValues());
      input_after_batch = rest;
    }
    may_have_later_binds_ = ConsumeBind(input_after_batch).has_value();
  }
  if (!later_binds_.empty()) RemoveLaterBinds(std::clamp<size_t>(batch_size_, 1, later_binds_.size()));
}

void PipelinePrefetcher::RemoveLaterBinds(size_t count) {
  size_t load_count = 0;
  for (const LaterBind& bind : std::span(later_binds_).first(count)) load_count += bind.load_count;
  reader_.ReleaseLookahead(load_count);
  later_binds_.erase(later_binds_.begin(), later_binds_.begin() + static_cast<ptrdiff_t>(count));
  removed_count_ += count;
}

bool PipelinePrefetcher::LoadPages(absl::FunctionRef<void()> request_reads) {
  expects_misses_ = true;
  if (batch_size_ == 0) return false;
  if (std::exchange(is_batch_loaded_, true)) return !unresolved_binds_[bind_index_];
  const auto start_lookahead = [this] {
    if (!may_have_later_binds_) return;
    std::string_view input = channel_.GetBufferedInput();
    for (size_t index = bind_index_ + 1; index < batch_size_; ++index) ConsumeBind(input);
    if (std::string_view rest = input; ConsumeBind(rest)) reader_.StartLookahead([&] { RequestLaterReads(input); });
  };
  reader_.LoadPages([&] { RequestBatchReads(request_reads); }, engine::SpeculativeReader::Wait::kForAllPages,
                    [&] {
                      has_waited_ = true;
                      start_lookahead();
                    });
  if (has_waited_) {
    PrefetchBytes(channel_.GetBufferedInput().substr(0, kMaxPrefetchedInputBytes));
    session_.PrefetchState();
  }
  if (IsLookaheadDue()) start_lookahead();
  return !unresolved_binds_[bind_index_];
}

void PipelinePrefetcher::RequestBatchReads(absl::FunctionRef<void()> request_reads) {
  std::string_view input = channel_.GetBufferedInput();
  size_t load_count = 0;
  for (size_t index = bind_index_; index < batch_size_ && (unresolved_binds_ >> index).any(); ++index) {
    const std::optional<std::string_view> payload = index == bind_index_ ? std::nullopt : ConsumeBind(input);
    if (!unresolved_binds_[index]) continue;
    // The remaining statements load their own pages. These would be evicted before their use.
    if (load_count > reader_.GetMaxKeyCount()) return;
    if (index == bind_index_) request_reads();
    if (payload) RequestReads(*payload);
    const engine::SpeculativeReader::Outcome outcome = reader_.TakeOutcome();
    unresolved_binds_[index] = !outcome.is_resolved;
    load_count += outcome.load_count;
  }
}

void PipelinePrefetcher::RequestLaterReads(std::string_view input) {
  removed_count_ = 0;
  for (size_t index = 0; index < kMaxLaterBindCount && reader_.HasCapacity(); ++index) {
    const std::optional<std::string_view> payload = ConsumeBind(input);
    if (!payload) return;
    LaterBind& bind = index < later_binds_.size() ? later_binds_[index] : later_binds_.emplace_back();
    if (bind.is_resolved) continue;
    RequestReads(*payload);
    const engine::SpeculativeReader::Outcome outcome = reader_.TakeOutcome();
    bind.load_count += outcome.load_count;
    bind.is_resolved = outcome.is_resolved && reader_.HasCapacity();
  }
}

void PipelinePrefetcher::RequestReads(std::string_view bind_payload) {
  ParameterBuffer parameters;
  if (const sql::PreparedStatement* const statement = DecodeBind(bind_payload, parameters)) {
    session_.RequestReads(*statement, parameters.GetValues());
  }
}

std::optional<std::string_view> PipelinePrefetcher::ConsumeBind(std::string_view& input, bool stops_at_sync) const {
  while (true) {
    const std::string_view message = PeekWholeMessage(input, max_message_bytes_);
    input.remove_prefix(message.size());
    if (HasType(message, FrontendMessage::kBind)) return GetPayload(message);
    // Parse and Query may change what a later statement name refers to.
    if (message.empty() || HasType(message, FrontendMessage::kParse) || HasType(message, FrontendMessage::kQuery))
      break;
    if (stops_at_sync && HasType(message, FrontendMessage::kSync)) break;
  }
  input = {};
  return std::nullopt;
}

const sql::PreparedStatement* PipelinePrefetcher::DecodeBind(std::string_view payload, ParameterBuffer& parameters) {
  try {
    FieldReader fields(payload);
    fields.ReadString();
    const std::string_view name = fields.ReadString();
    const sql::PreparedStatement* const statement =
        (name.empty() ? unnamed_statement_ : session_.FindStatement(name)).get();
    if (statement == nullptr) return nullptr;
    const std::span<const sql::TypeId> types = statement->GetParameterTypes();
    ReadParameters(fields, name, types, session_.GetValueContext(/*is_speculative=*/true),
                   parameters.Resize(types.size(), payload.size()));
    return statement;
  } catch (const engine::Error&) {
    RecordProbe("server.prefetch_error");
    return nullptr;
  }
}

}  // namespace hexad::server
