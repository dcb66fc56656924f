// The client's state of one CompletionQueue: its ring, and the ways to wait for it.
#pragma once

#include <mutex>

#include "client/overload_detector.hpp"
#include "client/pending_operations.hpp"
#include "posix/event_descriptor.hpp"

namespace interlock::detail {

// Thread-safe, except that one thread at a time polls. Its mutex is shared only by the users of
// this queue, and is not held during a wait for events.
class EventQueue {
 public:
  // Holds the queue's mutex while a call submits.
  class Submission {
   public:
    explicit Submission(EventQueue& queue) : queue_(queue), lock_(queue.mutex_) {
      queue.submissions_ = &session_.get_block().submissions;
    }

    PoolIndex add_operation(const PendingOperation& operation);
    PoolIndex add_disk_operation(DiskTransfer transfer, void* context);

    ClientSession& get_session() { return session_; }
    PendingOperations& get_pending() { return queue_.pending_; }
    bool is_behind() const { return queue_.overload_.is_behind(); }
    // Fails if the client has stopped, or if kMaxQueueBacklog events wait.
    Status check_backlog();
    // Precedes the start of a transaction. Fails while the queue is overloaded.
    Status check_overload();
    // Ends the pending operation `index`, which needed no engine, with an event of `type`.
    void complete_operation(PoolIndex index, EventType type);

   private:
    EventQueue& queue_;
    ClientSession& session_ = *queue_.client_->get_session();
    std::lock_guard<std::mutex> lock_;
  };

  // Throws std::system_error.
  explicit EventQueue(std::shared_ptr<Client> client);
  // Waits for the queue's disk operations.
  ~EventQueue();
  // Precedes every other call.
  Status open();

  Client& get_client() const { return *client_; }
  PortId get_port() const { return port_; }
  // Whether releases wait for this queue's writes.
  std::atomic<bool>& get_write_ordering() { return has_write_ordering_; }

  // These implement the methods of CompletionQueue.
  std::size_t poll(std::span<Event> events, Duration timeout);
  std::size_t take_local_events(std::span<Event> events);
  void interrupt();
  int export_descriptor();
  void set_watched_descriptor(int descriptor) { watched_descriptor_ = descriptor; }

 private:
  std::size_t take_events(std::span<Event> events);
  // Whether take_events() has something to do. Needs no mutex.
  bool has_input() const;
  // Waits until has_input() or `deadline`, or less. Returns whether the watched descriptor is
  // readable.
  bool wait_for_input(MonotonicTime deadline);
  bool sleep_on_descriptors(Duration timeout);
  void wake_consumer();

  // These need mutex_.
  void read_ring(std::size_t max_count);
  // Lets waiting transactions start as far as the backlog permits, and measures its delay.
  void update_admission();
  // The events that the engine has published, and the operations that it has yet to run.
  std::size_t count_backlog() const;
  void update_exported_descriptor();
  // In an attached process: ends the operations that a silent node delays beyond their limits.
  void check_node();
  void advance_node_check(const RequestLimit& limit);
  void set_node_check_time(MonotonicTime time);

  const std::shared_ptr<Client> client_;
  posix::EventDescriptor descriptor_;
  // These two are for an attached process. epoll_ is readable with descriptor_ or timer_, and after
  // the death of the node.
  posix::FileDescriptor timer_;  // Expires at node_check_time_, if epoll_ is exported.
  posix::FileDescriptor epoll_;
  Client::QueueBlockEntry& block_entry_;
  QueueBlock& ring_;
  PortId port_ = 0;
  std::atomic<int> watched_descriptor_ = -1;
  std::atomic<bool> has_write_ordering_ = true;
  std::atomic<bool> is_interrupted_ = false;
  std::atomic<bool> has_unanswered_cancel_ = false;
  // For the polling thread. A wait lasts from one event or submission to the next.
  SpinPolicy spin_policy_;
  WaitKind wait_kind_ = WaitKind::idle;
  MonotonicTime wait_start_time_;

  std::mutex mutex_;  // Guards the writes to the rest.
  PendingOperations pending_;
  EventBuffer buffer_;
  std::atomic<bool> has_buffered_events_ = false;
  std::atomic<bool> has_pending_operations_ = false;
  std::atomic<bool> has_activity_ = false;
  std::atomic<bool> is_exported_ = false;
  bool checks_connection_periodically_ = false;  // The socket has been removed from epoll_.
  std::atomic<bool> has_reported_stop_ = false;
  bool has_ended_disk_operations_ = false;  // After that.
  std::atomic<MonotonicTime> node_check_time_ = kNever;
  std::atomic<bool> has_new_check_time_ = false;      // A poll in progress must shorten its wait.
  std::optional<MonotonicTime> lease_wait_deadline_;  // Of an unanswered await_lease.
  const SubmissionRing* submissions_ = nullptr;       // Of the thread that has submitted last.
  bool has_requested_wakeup_ = false;  // A completion follows the operations that delay admission.
  OverloadDetector overload_;
};

}  // namespace interlock::detail
