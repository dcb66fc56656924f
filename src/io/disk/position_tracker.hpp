// The newest image position that the disk clients of one node have seen.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "disk/run_gate.hpp"
#include "disk/state_file.hpp"

namespace interlock::disk {

// Each connection presents the position, and the service refuses it unless its image contains the
// position. Thread-safe. Only the constructor and the destructor wait for a file.
class PositionTracker {
 public:
  using ErrorHandler = std::function<void(const Status&)>;

  // Starts with the empty position, stores nothing, and has no gate.
  PositionTracker() = default;
  // Starts with the position in `file`, which a thread keeps current within 50 ms. An unusable file
  // is reported to `handle_error`. Throws std::system_error.
  // `known_position` replaces an older one in the file.
  PositionTracker(StateFile file, ErrorHandler handle_error,
                  const ImagePosition& known_position = {});
  ~PositionTracker();

  ImagePosition get_position() const;
  // Returns 0 until the first call of record_position().
  std::uint64_t get_connected_run_id() const { return connected_run_id_; }
  // Calls may come out of order, since they report the replies of several connections.
  void record_position(const ImagePosition& position);
  // Makes the thread store the newest position durably. Returns an argument for
  // is_store_finished().
  std::uint64_t request_store();
  // A failed write also finishes a store.
  bool is_store_finished(std::uint64_t store_number) const {
    return store_number <= finished_store_number_;
  }
  // The thread calls `observer`, which must not call this object, after each requested store.
  void add_store_observer(const void* owner, std::function<void()> observer);
  // Allocates nothing.
  void remove_store_observer(const void* owner);
  // Returns null if the clients may use every run of the service.
  RunGate* get_run_gate() { return file_ ? &run_gate_ : nullptr; }
  // The size that the service stated for the latest connection, or 0 before the first.
  std::uint64_t get_data_size() const { return data_size_; }
  void record_data_size(std::uint64_t size) { data_size_ = size; }

 private:
  void store_position(const ImagePosition& position, bool is_durable);
  void store_positions();

  RunGate run_gate_;
  const ErrorHandler handle_error_;
  // Only the thread changes the next four.
  std::optional<StateFile> file_;
  ImagePosition stored_position_;
  ImagePosition durable_position_;
  bool has_store_failed_ = false;

  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  ImagePosition position_;
  std::atomic<std::uint64_t> connected_run_id_ = 0;
  std::atomic<std::uint64_t> data_size_ = 0;
  std::uint64_t requested_store_number_ = 0;
  std::atomic<std::uint64_t> finished_store_number_ = 0;
  std::map<const void*, std::function<void()>> store_observers_;
  bool is_thread_idle_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace interlock::disk
