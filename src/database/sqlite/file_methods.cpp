#include "sqlite/file_methods.hpp"

#include <algorithm>

namespace interlock::sqlite {
namespace {

// `call` returns a result code or nothing.
template <typename Call>
int call_file(sqlite3_file* handle, int io_code, Call call) noexcept {
  File& file = *static_cast<FileHandle*>(handle)->file;
  try {
    if constexpr (std::is_void_v<decltype(call(file))>) {
      call(file);
      return SQLITE_OK;
    } else {
      return call(file);
    }
  } catch (const std::exception&) {
    return file.handle_exception(io_code);
  }
}

int close_file(sqlite3_file* handle) {
  delete static_cast<FileHandle*>(handle)->file;
  return SQLITE_OK;
}

int read_file(sqlite3_file* handle, void* data, int size, sqlite3_int64 offset) {
  return call_file(handle, SQLITE_IOERR_READ, [&](File& file) {
    const std::span buffer(static_cast<std::byte*>(data), size);
    const std::span remainder = buffer.subspan(file.read_bytes(offset, buffer));
    std::ranges::fill(remainder, std::byte{0});
    return remainder.empty() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
  });
}

int write_file(sqlite3_file* handle, const void* data, int size, sqlite3_int64 offset) {
  return call_file(handle, SQLITE_IOERR_WRITE, [&](File& file) {
    file.write_bytes(offset, std::span(static_cast<const std::byte*>(data), size));
  });
}

int truncate_file(sqlite3_file* handle, sqlite3_int64 size) {
  return call_file(handle, SQLITE_IOERR_TRUNCATE, [&](File& file) { file.truncate_bytes(size); });
}

int sync_file(sqlite3_file* handle, int /*flags*/) {
  return call_file(handle, SQLITE_IOERR_FSYNC, [](File& file) { return file.sync_file(); });
}

int get_file_size(sqlite3_file* handle, sqlite3_int64* size) {
  return call_file(handle, SQLITE_IOERR_FSTAT, [&](File& file) { *size = file.get_size(); });
}

int lock_file(sqlite3_file* handle, int level) {
  return call_file(handle, SQLITE_IOERR_LOCK, [&](File& file) { file.raise_lock(level); });
}

int unlock_file(sqlite3_file* handle, int level) {
  return call_file(handle, SQLITE_IOERR_UNLOCK, [&](File& file) { file.lower_lock(level); });
}

int control_file(sqlite3_file* handle, int operation, void* argument) {
  return call_file(handle, SQLITE_IOERR_FSYNC,
                   [&](File& file) { return file.control_file(operation, argument); });
}

int check_reserved_lock(sqlite3_file* /*handle*/, int* is_reserved) {
  *is_reserved = 0;
  return SQLITE_OK;
}

// Without a mapping, SQLite uses its cache or xRead.
int fetch_page(sqlite3_file* handle, sqlite3_int64 /*offset*/, int /*size*/, void** mapping) {
  *mapping = nullptr;
  return call_file(handle, SQLITE_IOERR_READ, [](File& file) { file.verify_cache(); });
}

constexpr sqlite3_io_methods kMethods = {
    .iVersion = 3,
    .xClose = close_file,
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = sync_file,
    .xFileSize = get_file_size,
    .xLock = lock_file,
    .xUnlock = unlock_file,
    .xCheckReservedLock = check_reserved_lock,
    .xFileControl = control_file,
    .xSectorSize = [](sqlite3_file*) { return 512; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; },
    .xFetch = fetch_page,
    .xUnfetch = [](sqlite3_file*, sqlite3_int64, void*) { return SQLITE_OK; }};

}  // namespace

void install_file(sqlite3_file* handle, std::unique_ptr<File> file) {
  static_cast<FileHandle*>(handle)->file = file.release();
  handle->pMethods = &kMethods;
}

File* find_file(sqlite3_file* handle) {
  return handle->pMethods == &kMethods ? static_cast<FileHandle*>(handle)->file : nullptr;
}

std::span<std::byte> clip_to_file(std::span<std::byte> buffer, std::uint64_t offset,
                                  std::uint64_t file_size) {
  return buffer.first(
      std::min<std::uint64_t>(buffer.size(), file_size - std::min(offset, file_size)));
}

}  // namespace interlock::sqlite
