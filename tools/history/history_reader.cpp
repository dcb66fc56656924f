#include "history/history_reader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <system_error>

#include "base/text.hpp"

namespace interlock::history {
namespace {

constexpr std::size_t kBufferSize = std::size_t{128} << 10;
// About 146 years. It leaves room to add durations to any recorded time.
constexpr std::int64_t kMaxTimeNs = std::int64_t{1} << 62;

}  // namespace

HistoryError::HistoryError(const std::filesystem::path& path, std::string_view cause)
    : std::runtime_error(fmt::format("{}: {}", escape_bytes(path.string()), cause)) {}

HistoryReader::HistoryReader(std::filesystem::path path)
    : path_(std::move(path)), file_(path_, std::ios::binary), buffer_(kBufferSize) {
  if (!file_) {
    throw HistoryError(path_, std::generic_category().message(errno));
  }
  if (!file_.read(reinterpret_cast<char*>(&header_), sizeof(header_)) ||
      header_.magic != FileHeader::kMagic) {
    throw HistoryError(path_, "the file does not start with a history header of version 1");
  }
  if (!std::has_single_bit(header_.ring_size) || header_.logged_size > header_.appended_size ||
      header_.appended_size - header_.logged_size > header_.ring_size ||
      !(header_.sampled_fraction > 0 && header_.sampled_fraction <= 1)) {
    throw HistoryError(path_, "the header's sizes or sampled_fraction are out of range");
  }
}

const Record* HistoryReader::read_record() {
  if (buffer_end_ - buffer_begin_ < kMaxRecordSize) {
    refill_buffer();
    if (buffer_begin_ == buffer_end_) {
      return nullptr;
    }
  }
  const auto first_byte = static_cast<std::uint8_t>(read_bytes(1)[0]);
  record_.type =
      decode_enumerator(first_byte & ((1U << kTypeBitCount) - 1), RecordType::recovery, "type");
  record_.time += Duration(read_integer(kMaxTimeNs - record_.time.time_since_epoch().count()));
  decode_fields(first_byte >> kTypeBitCount);
  return &record_;
}

void HistoryReader::decode_fields(unsigned detail) {
  switch (record_.type) {
    case RecordType::request:
      record_.mode = decode_enumerator(detail & ~kHasKeysDetail, Mode::EX, "mode");
      read_lock();
      record_.transaction.origin ^= read_integer();
      record_.transaction.sequence ^= read_integer();
      record_.name = read_bytes(static_cast<std::uint8_t>(read_bytes(1)[0]));
      record_.keys = (detail & kHasKeysDetail) != 0 ? read_integer() : 0;
      return;
    case RecordType::conversion:
    case RecordType::granted:
      record_.mode = decode_enumerator(detail, Mode::EX, "mode");
      return read_lock();
    case RecordType::failed:
      record_.is_thrashing_refusal = detail == kThrashingRefusalDetail;
      record_.status = record_.is_thrashing_refusal
                           ? StatusCode::retryable
                           : decode_enumerator(detail, StatusCode::io_error, "status");
      return read_lock();
    case RecordType::queued:
    case RecordType::release:
      return read_lock();
    case RecordType::drained:
      record_.poll_start_time =
          record_.time - Duration(read_integer(record_.time.time_since_epoch().count()));
      return;
    case RecordType::rebuild:
      return;
    case RecordType::fence:
    case RecordType::recovery:
      record_.incarnation.node = read_integer(UINT32_MAX);
      record_.incarnation.number = read_integer(UINT32_MAX);
      return;
    case RecordType::fault:
      record_.action = decode_enumerator(detail, FaultAction::start_disk, "action");
      record_.incarnation.node = read_integer(UINT32_MAX);
      return;
    case RecordType::close:
      record_.ending = decode_enumerator(detail, Ending::outcomes_received, "ending");
      return;
  }
}

// Loads from the log, and past its end from the ring.
void HistoryReader::refill_buffer() {
  buffer_end_ -= buffer_begin_;
  std::memmove(buffer_.data(), buffer_.data() + buffer_begin_, buffer_end_);
  buffer_begin_ = 0;
  while (buffer_end_ < buffer_.size() && loaded_size_ < header_.appended_size) {
    const bool is_in_log = loaded_size_ < header_.logged_size;
    const std::uint64_t offset =
        is_in_log ? header_.ring_size + loaded_size_ : loaded_size_ & (header_.ring_size - 1);
    const std::uint64_t contiguous_size =
        is_in_log ? header_.logged_size - loaded_size_
                  : std::min(header_.appended_size - loaded_size_, header_.ring_size - offset);
    const std::size_t size = std::min(contiguous_size, buffer_.size() - buffer_end_);
    file_.seekg(static_cast<std::streamoff>(FileHeader::kRingOffset + offset));
    if (!file_.read(buffer_.data() + buffer_end_, static_cast<std::streamsize>(size))) {
      throw HistoryError(path_, fmt::format("the file is truncated: its header declares {} bytes "
                                            "of records",
                                            header_.appended_size));
    }
    buffer_end_ += size;
    loaded_size_ += size;
  }
}

template <typename Enumeration>
Enumeration HistoryReader::decode_enumerator(std::uint64_t value, Enumeration last,
                                             std::string_view field) {
  if (value > static_cast<std::uint64_t>(last)) [[unlikely]] {
    throw_malformed(fmt::format("unknown {} {}", field, value));
  }
  return static_cast<Enumeration>(value);
}

std::string_view HistoryReader::read_bytes(std::size_t size) {
  if (buffer_end_ - buffer_begin_ < size) [[unlikely]] {
    throw_malformed("the record is incomplete");
  }
  buffer_begin_ += size;
  return {buffer_.data() + buffer_begin_ - size, size};
}

std::uint64_t HistoryReader::read_integer(std::uint64_t maximum) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(read_bytes(1)[0]);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80 && value <= maximum) {
      return value;
    }
    if (byte < 0x80) {
      break;
    }
  }
  throw_malformed("an integer is out of range");
}

void HistoryReader::read_lock() {
  record_.lock = LockId{static_cast<std::uint64_t>(record_.lock) ^ read_integer()};
}

void HistoryReader::throw_malformed(std::string_view cause) const {
  throw HistoryError(path_, fmt::format("malformed record before byte {} of the records: {}",
                                        loaded_size_ - (buffer_end_ - buffer_begin_), cause));
}

}  // namespace interlock::history
