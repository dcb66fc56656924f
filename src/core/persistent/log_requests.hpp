// The storage requests of the lock log's readers and writers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "persistent/log_format.hpp"

namespace interlock {

// Shared by all readers and writers of a node, so that no ID repeats. The caller removes `requests`
// and sends them to the storage.
struct LogOutbox {
  std::uint64_t next_id = 1;
  std::vector<LogRequest> requests;
};

// The unfinished requests of one reader or writer. Repeats a failed request until it succeeds.
class LogRequestTracker {
 public:
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

  explicit LogRequestTracker(LogOutbox& outbox) : outbox_(outbox) {}

  // These return the request's ID.
  std::uint64_t submit_flush();
  std::uint64_t submit_read(LogExtent extent);
  std::uint64_t submit_write(std::uint64_t offset, std::string bytes);
  bool is_pending(std::uint64_t id) const { return requests_.contains(id); }
  // Whether it is pending, and an attempt has failed.
  bool has_failed(std::uint64_t id) const {
    return is_pending(id) && !requests_.at(id).error.empty();
  }
  // Stops repeating a request whose latest attempt has failed.
  void abandon_request(std::uint64_t id) { requests_.erase(id); }
  bool is_idle() const { return requests_.empty(); }

  // Requires is_pending(reply.id). Returns whether the request has succeeded.
  bool handle_reply(MonotonicTime now, const LogReply& reply);
  void repeat_failed_requests(MonotonicTime now);
  MonotonicTime get_next_deadline() const;
  // Returns the error of a request that has failed and not succeeded since, or an empty string.
  std::string_view get_error() const;
  bool is_fenced() const { return is_fenced_; }

 private:
  struct PendingRequest {
    LogRequest request;
    MonotonicTime retry_time = kNever;
    std::string error;
  };

  std::uint64_t submit_request(LogRequest request);

  LogOutbox& outbox_;
  std::map<std::uint64_t, PendingRequest> requests_;
  bool is_fenced_ = false;
};

}  // namespace interlock
