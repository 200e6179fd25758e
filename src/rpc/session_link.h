#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "protocol/proxy.pb.h"
#include "rpc/send_pacer.h"
#include "rpc/session_frame.h"
#include "rpc/session_stream.h"

namespace hexad {

// One end of a connection that carries many sessions between a proxy and a server. One read serves all the sessions
// whose frames it holds, and one write carries all that they have queued. A session that is not read delays no other,
// since the link always takes what its window allows.
// It belongs to the loop that calls Run, and must live until that returns.
class SessionLink {
 public:
  // An idle link sends a frame this often.
  static constexpr Duration kHeartbeatPeriod = 1s;
  static constexpr Duration kSilenceTimeout = 5s;
  // Applies instead while `is_peer_alive` returns true and the peer's host acknowledges this link's packets.
  static constexpr Duration kExtendedSilenceTimeout = 60s;

  // What the links of one loop have sent. Any thread may read them.
  struct alignas(64) Counters {
    void AddCounts(const Counters& other) {
      frame_count += other.frame_count;
      write_count += other.write_count;
    }

    std::atomic<uint64_t> frame_count = 0;
    std::atomic<uint64_t> write_count = 0;
  };

  struct Options {
    Duration max_batch_interval{};
    // While sends are paced, the loop sleeps from one to the next. For a proxy, whose clients would each wake it.
    bool delays_polling = false;
    // For a server whose proxy accepts kReplies frames.
    bool encodes_replies = false;
    // Set on a server. It must not suspend. To refuse the session, it drops the stream and returns false.
    std::function<bool(std::unique_ptr<SessionStream>, const pb::ProxiedClient&)> accept_session;
    // Optional. True if there is other evidence that the peer runs, so that only its loop may be busy.
    std::function<bool()> is_peer_alive;
    // Optional. Called about once in each heartbeat period while frames arrive. An error ends the link.
    std::function<absl::Status()> check_peer;
  };

  SessionLink(Channel& channel, Options options, Counters& counters)
      : channel_(channel), options_(std::move(options)), counters_(counters), pacer_(options_.max_batch_interval) {}

  // Suspends until the link fails or is closed, and returns the cause. All of its sessions are then closed.
  absl::Status Run();
  void Close() { channel_.Close(); }
  // Thread-safe.
  [[nodiscard]] size_t GetSessionCount() const { return session_count_; }
  // After Run: the sessions that were open when the link ended.
  [[nodiscard]] size_t GetLostSessionCount() const { return lost_session_count_; }

  // For a proxy. Suspends until the server has accepted the session. After a failure the server has none of its data.
  absl::StatusOr<std::unique_ptr<SessionStream>> OpenSession(const pb::ProxiedClient& client, TimePoint deadline);

 private:
  friend class SessionStream;

  absl::Status ReceiveFrames();
  // Waits for one frame, and adds those that are buffered, until `frames` is full or `byte_count` calls for a yield.
  // Shortens `frames` to those received, also after an error.
  absl::Status ReceiveFrameBatch(std::span<SessionFrame>& frames, size_t& byte_count);
  void PrefetchSessions(std::span<const SessionFrame> frames) const;
  absl::StatusOr<std::string_view> WaitForFrame();
  absl::Status HandleFrame(const SessionFrame& frame);
  absl::Status HandleOpen(const SessionFrame& frame);
  std::unique_ptr<SessionStream> AddSession(uint64_t id, const pb::ProxiedClient& client);
  void RemoveSession(uint64_t id);
  void QueueFrame(const SessionFrame& frame);
  void QueueData(uint64_t session_id, std::string_view data);
  // Sends the queued frames without waiting for the pacer.
  void ExpediteBatch();
  void SendBatches();
  void WaitForBatch();

  Channel& channel_;
  const Options options_;
  Counters& counters_;
  SendPacer pacer_;
  absl::flat_hash_map<uint64_t, SessionStream*> sessions_;
  std::atomic<size_t> session_count_ = 0;
  size_t lost_session_count_ = 0;
  uint64_t last_session_id_ = 0;
  TimePoint next_check_time_;
  bool has_ended_ = false;
  // For one kReplies frame that is being encoded or decoded.
  std::string reply_buffer_;

  // Identifies the frames that are being queued.
  uint64_t batch_number_ = 1;
  uint64_t batch_frame_count_ = 0;
  bool is_batch_urgent_ = false;
  std::vector<uint64_t> sessions_awaiting_turn_;
  // The sender waits for this many queued bytes.
  size_t awaited_bytes_ = SIZE_MAX;
  Event sender_event_;
};

}  // namespace hexad
