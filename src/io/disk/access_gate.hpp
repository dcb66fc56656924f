// Decides which connections may do I/O, and drains the I/O of those that no longer may.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "disk/image_metadata.hpp"

namespace interlock::disk {

// Thread-safe. The mutex is never held across I/O, so is_fenced() never waits for a drain.
// Memory: one entry for each area that an incarnation has connected to, until its fence.
class AccessGate {
 public:
  explicit AccessGate(FenceTable fences) : fences_(std::move(fences)) {}

  bool is_fenced(MemberId member) const;
  FenceTable get_fences() const;

  // Makes `generation` the only connection of `member` to `area`, unless a higher one has opened.
  // Never waits: to the client, a slow handshake is a failure of its path, and not a slow device.
  void open_connection(MemberId member, std::uint64_t generation,
                       ExportKind area = ExportKind::data);

  // Returns kFencedError, kSupersededError or the result of `operation`. On the newest connection,
  // first waits until the I/O of the member's other connections to `area` has drained.
  int run_operation(MemberId member, std::uint64_t generation,
                    const std::function<int()>& operation, ExportKind area = ExportKind::data);

  // Refuses `target` and the earlier incarnations of its node at once, and returns true when their
  // I/O has drained. Returns false, with no effect, if `issuer` is fenced.
  bool fence_member(MemberId issuer, MemberId target);

 private:
  struct Writer {
    std::uint64_t generation = 0;
    std::size_t active_operation_count = 0;
    std::size_t superseded_operation_count = 0;  // The active ones of lower generations.
  };

  bool is_fenced_locked(MemberId member) const;

  mutable std::mutex mutex_;
  std::condition_variable writer_drained_;
  FenceTable fences_;
  std::map<std::pair<MemberId, ExportKind>, Writer> writers_;
};

}  // namespace interlock::disk
