// Pairs of streams that exchange records through memory.
#include "transport/tls_stream.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace interlock::transport {
namespace {

using SequenceNumber = std::array<unsigned char, 8>;  // Big-endian.

std::string make_random_bytes(std::size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  std::generate(bytes.begin(), bytes.end(), [&] { return random() % 4 == 0 ? 0 : random(); });
  return bytes;
}

std::string take_bytes(ByteQueue& queue) {
  std::string bytes(queue.get_bytes());
  queue.consume(bytes.size());
  return bytes;
}

std::string encrypt_bytes(TlsStream& stream, std::string_view plaintext) {
  EXPECT_TRUE(stream.encrypt(plaintext).is_ok());
  return take_bytes(stream.get_output());
}

std::string decrypt_in_chunks(TlsStream& stream, std::string_view records, std::size_t chunk_size) {
  ByteQueue plaintext;
  for (std::size_t offset = 0; offset < records.size(); offset += chunk_size) {
    EXPECT_EQ(stream.decrypt(records.substr(offset, chunk_size), plaintext).get_message(), "");
  }
  return take_bytes(plaintext);
}

struct StreamPair {
  StreamPair() {
    for (int round = 0; round < 2; ++round) {
      EXPECT_TRUE(client.decrypt(take_bytes(server.get_output()), plaintext).is_ok());
      EXPECT_TRUE(server.decrypt(take_bytes(client.get_output()), plaintext).is_ok());
    }
    EXPECT_TRUE(client.is_established() && server.is_established());
  }

  spdlog::logger logger{"test"};
  TlsContext context{"/nonexistent", {{"key", std::string(32, 'k')}}, logger};
  TlsStream client{context, ConnectionRole::client};
  TlsStream server{context, ConnectionRole::server};
  ByteQueue plaintext;
};

TEST(TlsStreamTest, NegotiatesAesWithEphemeralKeyExchange) {
  StreamPair pair;
  gnutls_session_t session = pair.client.get_native_session();
  EXPECT_EQ(gnutls_protocol_get_version(session), GNUTLS_TLS1_3);
  EXPECT_EQ(gnutls_cipher_get(session), GNUTLS_CIPHER_AES_128_GCM);
  EXPECT_EQ(gnutls_kx_get(session), GNUTLS_KX_ECDHE_PSK);
}

// Both directions reach GnuTLS's limit of 2^24 records per key with records in flight.
TEST(TlsStreamTest, CarriesSplitRecordsAcrossSimultaneousKeyUpdates) {
  StreamPair pair;
  const SequenceNumber initial_number = {0, 0, 0, 0, 0, 0xff, 0xff, 0};
  for (TlsStream* stream : {&pair.client, &pair.server}) {
    for (const unsigned is_read : {0, 1}) {
      ASSERT_EQ(
          gnutls_record_set_state(stream->get_native_session(), is_read, initial_number.data()), 0);
    }
  }
  for (std::size_t count = 1; count < 500; ++count) {
    const std::string data = make_random_bytes(count % 100 == 0 ? 40000 : count);
    const std::string client_records = encrypt_bytes(pair.client, data);
    const std::string server_records = encrypt_bytes(pair.server, data);
    ASSERT_EQ(decrypt_in_chunks(pair.server, client_records, count % 50 + 1), data);
    ASSERT_EQ(decrypt_in_chunks(pair.client, server_records, server_records.size()), data);
  }
  SequenceNumber number{};
  gnutls_record_get_state(pair.client.get_native_session(), 0, nullptr, nullptr, nullptr,
                          number.data());
  EXPECT_LT(number, initial_number);
}

TEST(TlsStreamTest, RefusesReplayedRecord) {
  StreamPair pair;
  const std::string record = encrypt_bytes(pair.client, "grant");
  ASSERT_TRUE(pair.server.decrypt(record, pair.plaintext).is_ok());
  EXPECT_FALSE(pair.server.decrypt(record, pair.plaintext).is_ok());
  EXPECT_EQ(take_bytes(pair.plaintext), "grant");
}

TEST(TlsStreamTest, ReportsAlertAsError) {
  StreamPair pair;
  gnutls_bye(pair.client.get_native_session(), GNUTLS_SHUT_WR);
  EXPECT_FALSE(pair.server.decrypt(take_bytes(pair.client.get_output()), pair.plaintext).is_ok());
  EXPECT_FALSE(pair.server.encrypt("grant").is_ok());
}

TEST(TlsStreamTest, YieldsNothingFromChangedRecord) {
  StreamPair pair;
  std::string record = encrypt_bytes(pair.client, "release");
  record[record.size() / 2] ^= 1;
  EXPECT_FALSE(pair.server.decrypt(record, pair.plaintext).is_ok());
  EXPECT_TRUE(pair.plaintext.is_empty());
}

}  // namespace
}  // namespace interlock::transport
