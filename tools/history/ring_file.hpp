// An append-only file whose latest bytes are in a ring buffer, mapped from the same file.
//
// append() stores to the ring, so the bytes are in the page cache and survive SIGKILL. A background
// thread copies them to the log behind the ring. The appending thread takes no page fault and makes
// no system call, unless the ring is full; it then waits, and loses nothing.
//
// One thread at a time calls the methods.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <thread>

#include "history/record.hpp"

namespace interlock::history {

class RingFile {
 public:
  // Creates `path_prefix`-XXXXXX.history, where XXXXXX makes the name unique.
  static Result<std::unique_ptr<RingFile>> create(const std::filesystem::path& path_prefix,
                                                  const FileHeader& header);
  RingFile(const RingFile&) = delete;
  RingFile& operator=(const RingFile&) = delete;
  ~RingFile();

  // Appends all of `bytes` or, once the log cannot be written and the ring is full, nothing more.
  void append(std::string_view bytes);
  // Fails if append() has dropped bytes.
  Status get_status() const;

 private:
  RingFile(std::string path, int descriptor, char* mapping);

  bool wait_for_space(std::size_t size);
  void copy_ring_to_log();

  const std::string path_;
  const int descriptor_;
  FileHeader& header_;
  char* const ring_;
  std::atomic<int> write_error_ = 0;
  bool is_truncated_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::thread log_thread_;
};

}  // namespace interlock::history
