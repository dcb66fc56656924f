// Adapts a C++ object to sqlite3_file.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// The methods of sqlite3_io_methods. They report a failure by an exception.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is less than buffer.size() at the end of the file.
  virtual std::size_t read_bytes(std::uint64_t offset, std::span<std::byte> buffer) = 0;
  virtual void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) = 0;
  virtual void truncate_bytes(std::uint64_t size) = 0;
  virtual std::uint64_t get_size() = 0;
  // A database commits in SQLITE_FCNTL_SYNC instead, which synchronous=OFF does not omit.
  virtual int sync_file() { return SQLITE_OK; }
  // Precedes SQLite's use of a page, also of a cached one. See Connection::enable_fetch_calls().
  virtual void verify_cache() {}
  virtual void raise_lock(int /*level*/) {}
  virtual void lower_lock(int /*level*/) {}
  virtual int control_file(int /*operation*/, void* /*argument*/) { return SQLITE_NOTFOUND; }
  // Returns the result code for the exception that is being handled.
  virtual int handle_exception(int io_code) noexcept = 0;
};

struct FileHandle : sqlite3_file {
  File* file;
};

// Makes `handle`, which has the size of a FileHandle, the owner of `file`.
void install_file(sqlite3_file* handle, std::unique_ptr<File> file);
// Returns null if `handle` belongs to another VFS.
File* find_file(sqlite3_file* handle);

// Returns the part of `buffer` that a read at `offset` fills from a file of `file_size` bytes.
std::span<std::byte> clip_to_file(std::span<std::byte> buffer, std::uint64_t offset,
                                  std::uint64_t file_size);

}  // namespace interlock::sqlite
