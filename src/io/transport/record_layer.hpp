// The TLS 1.3 record layer of an established connection (RFC 8446, sections 5, 7.1 to 7.3).
#pragma once

#include <nettle/gcm.h>

#include <array>
#include <cstdint>
#include <interlock/types.hpp>

#include "base/byte_queue.hpp"

namespace interlock::transport {

// OpenSSL runs the handshake and yields these. Its own record layer costs several microseconds per
// small record, which doubled the p99 lock time. GnuTLS's adds 29%; see journal/tls-library.md.
using TrafficSecret = std::array<std::uint8_t, 32>;

// The TLS_AES_128_GCM_SHA256 state of one direction.
class TrafficCipher {
 public:
  explicit TrafficCipher(const TrafficSecret& secret) : secret_(secret) { derive_key(); }
  TrafficCipher(const TrafficCipher&) = delete;
  TrafficCipher& operator=(const TrafficCipher&) = delete;
  ~TrafficCipher();

  // Sets the nonce of the next record, and authenticates its header.
  gcm_aes128_ctx& begin_record(const std::uint8_t* header);
  // Moves to the next generation of the secret.
  void update_key();
  std::uint64_t get_record_count() const { return record_count_; }

 private:
  void derive_key();

  std::uint64_t record_count_ = 0;
  std::array<std::uint8_t, GCM_IV_SIZE> iv_{};
  gcm_aes128_ctx context_{};
  TrafficSecret secret_;
};

class RecordWriter {
 public:
  // RFC 8446, section 5.5, allows about 2^24.5 records under one AES-GCM key.
  static constexpr std::uint64_t kRecordsPerKey = 1U << 23;

  explicit RecordWriter(const TrafficSecret& secret, std::uint64_t records_per_key = kRecordsPerKey)
      : cipher_(secret), records_per_key_(records_per_key) {}

  // Appends the records that carry `plaintext` to `output`.
  void write_data(std::string_view plaintext, ByteQueue& output);

 private:
  void write_record(std::uint8_t content_type, std::string_view content, ByteQueue& output);

  TrafficCipher cipher_;
  std::uint64_t records_per_key_;
};

// Accepts application data, and key updates that request none in return. Any other record is an
// error, after which the reader must be destroyed.
class RecordReader {
 public:
  explicit RecordReader(const TrafficSecret& secret) : cipher_(secret) {}

  // Consumes all of `ciphertext`, and appends the data of each whole record to `plaintext`.
  Status read_data(std::string_view ciphertext, ByteQueue& plaintext);
  bool has_partial_record() const { return !partial_record_.is_empty(); }

 private:
  // Removes the whole records from the front of `bytes`.
  Status read_records(std::string_view& bytes, ByteQueue& plaintext);
  Status read_record(std::string_view record, ByteQueue& plaintext);

  TrafficCipher cipher_;
  ByteQueue partial_record_;
};

}  // namespace interlock::transport
