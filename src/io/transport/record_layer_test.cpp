// Checks the record layer against OpenSSL's, which must understand it in both directions.
#include "transport/record_layer.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "transport/tls_stream.hpp"

namespace interlock::transport {
namespace {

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

// Pairs a TlsStream with an SSL object that uses OpenSSL's record layer throughout.
class RecordLayerTest : public testing::TestWithParam<ConnectionRole> {
 protected:
  void SetUp() override {
    SSL_set_bio(reference_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    if (GetParam() == ConnectionRole::client) {
      SSL_set_accept_state(reference_.get());
    } else {
      SSL_set_connect_state(reference_.get());
    }
    for (int round = 0; round < 3; ++round) {
      ASSERT_TRUE(stream_.decrypt(take_reference_output(), plaintext_).is_ok());
      deliver_to_reference();
      SSL_do_handshake(reference_.get());
    }
    ASSERT_TRUE(stream_.is_established());
  }

  void deliver_to_reference() {
    const std::string bytes = take_bytes(stream_.get_output());
    BIO_write(SSL_get_rbio(reference_.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  std::string take_reference_output() {
    BIO* bio = SSL_get_wbio(reference_.get());
    std::string bytes(BIO_pending(bio), '\0');
    BIO_read(bio, bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string encrypt_with_reference(const std::string& data) {
    EXPECT_EQ(SSL_write(reference_.get(), data.data(), static_cast<int>(data.size())), data.size());
    return take_reference_output();
  }

  std::string decrypt_with_reference() {
    deliver_to_reference();
    std::string data;
    std::array<char, 4096> buffer{};
    for (int size = 0; (size = SSL_read(reference_.get(), buffer.data(), buffer.size())) > 0;) {
      data.append(buffer.data(), size);
    }
    return data;
  }

  static constexpr std::uint64_t kRecordsPerKey = 300;

  spdlog::logger logger_{"test"};
  TlsContext context_{"/nonexistent", {{"key", std::string(32, 'k')}}, logger_};
  TlsStream stream_{context_, GetParam(), kRecordsPerKey};
  std::unique_ptr<SSL, decltype(&SSL_free)> reference_{SSL_new(context_.get_native_context()),
                                                       SSL_free};
  ByteQueue plaintext_;
};

TEST_P(RecordLayerTest, WritesRecordsThatOpenSslReadsAcrossKeyUpdates) {
  for (std::size_t count = 1; count < 4 * kRecordsPerKey; ++count) {
    const std::string data = make_random_bytes(count % 100 == 0 ? 16383 + count / 100 * 2 : count);
    stream_.encrypt(data);
    ASSERT_EQ(decrypt_with_reference(), data);
  }
}

TEST_P(RecordLayerTest, ReadsPaddedAndSplitRecordsAcrossKeyUpdates) {
  for (std::size_t count = 1; count < 1000; ++count) {
    if (count % 300 == 0) {
      SSL_key_update(reference_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      SSL_set_block_padding(reference_.get(), count);
    }
    const std::string data = make_random_bytes(count % 100 == 0 ? 40000 : count);
    const std::string records = encrypt_with_reference(data);
    for (std::size_t offset = 0; offset < records.size(); offset += count % 50 + 1) {
      ASSERT_TRUE(stream_.decrypt(records.substr(offset, count % 50 + 1), plaintext_).is_ok());
    }
    ASSERT_EQ(take_bytes(plaintext_), data);
  }
}

TEST_P(RecordLayerTest, RefusesReplayedRecord) {
  const std::string record = encrypt_with_reference("grant");
  ASSERT_TRUE(stream_.decrypt(record, plaintext_).is_ok());
  EXPECT_FALSE(stream_.decrypt(record, plaintext_).is_ok());
  EXPECT_EQ(take_bytes(plaintext_), "grant");
}

TEST_P(RecordLayerTest, ReportsAlertAsError) {
  SSL_shutdown(reference_.get());
  EXPECT_FALSE(stream_.decrypt(take_reference_output(), plaintext_).is_ok());
  EXPECT_TRUE(plaintext_.is_empty());
}

INSTANTIATE_TEST_SUITE_P(Roles, RecordLayerTest,
                         testing::Values(ConnectionRole::client, ConnectionRole::server));

TEST(RecordReaderTest, YieldsNothingFromRecordWithAnyBitChanged) {
  const TrafficSecret secret{1, 2, 3};
  ByteQueue output;
  RecordWriter(secret).write_data("release", output);
  const std::string record = take_bytes(output);
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string changed = record;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
    // A changed length is noticed once that many bytes have arrived.
    EXPECT_FALSE(RecordReader(secret).read_data(changed + std::string(20000, 'x'), output).is_ok());
    EXPECT_TRUE(output.is_empty());
  }
}

}  // namespace
}  // namespace interlock::transport
