// Decodes one history file from start to end, through a buffer of fixed size. Not thread-safe.
#pragma once

#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <vector>

#include "history/record.hpp"

namespace interlock::history {

// A file cannot be read or is malformed. The message names the file and the cause.
class HistoryError : public std::runtime_error {
 public:
  HistoryError(const std::filesystem::path& path, std::string_view cause);
};

// The constructor and read_record() throw HistoryError.
class HistoryReader {
 public:
  explicit HistoryReader(std::filesystem::path path);

  const FileHeader& get_header() const { return header_; }
  // Returns null at the end. The record and its name are valid until the next call.
  const Record* read_record();

 private:
  void refill_buffer();
  void decode_fields(unsigned detail);
  template <typename Enumeration>
  Enumeration decode_enumerator(std::uint64_t value, Enumeration last, std::string_view field);
  std::string_view read_bytes(std::size_t size);
  std::uint64_t read_integer(std::uint64_t maximum = UINT64_MAX);
  void read_lock();
  [[noreturn]] void throw_malformed(std::string_view cause) const;

  std::filesystem::path path_;
  std::ifstream file_;
  FileHeader header_;
  std::vector<char> buffer_;
  std::size_t buffer_begin_ = 0;
  std::size_t buffer_end_ = 0;
  std::uint64_t loaded_size_ = 0;
  Record record_;  // Also the base of the next record's differences.
};

}  // namespace interlock::history
