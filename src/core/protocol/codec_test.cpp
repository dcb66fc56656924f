#include <gtest/gtest.h>

#include "protocol/lock_messages.hpp"
#include "protocol/outbox.hpp"

namespace interlock {
namespace {

using namespace std::string_view_literals;

const AcquireMessage kAcquire{.route = {7, make_member_id(2, 1), "row"},
                              .lock = LockId{0x0102030405060708},
                              .request = {.attempt = 9, .mode = Mode::PR, .flags = kNoWait}};

TEST(CodecTest, WritesDocumentedBytes) {
  Outbox outbox;
  outbox.send(1, kAcquire);
  EXPECT_EQ(
      outbox.take_bytes(1),
      "\x01\x1a\0\0\x07\0\0\0\x42\0\0\0\x03row\x08\x07\x06\x05\x04\x03\x02\x01\x09\0\0\0\x03\x01"sv);
  EXPECT_EQ(outbox.get_pending_nodes(), 0U);
  EXPECT_EQ(outbox.get_sent_message_count(), 1U);
}

TEST(CodecTest, DistinguishesUnwrittenInvalidAndEmptyValues) {
  using WrittenValue = std::optional<ValueField>;
  for (const WrittenValue& value : {WrittenValue(), WrittenValue(ValueField()),
                                    WrittenValue(ValueField("")), WrittenValue(ValueField("v"))}) {
    const std::string bytes = encode(ReleaseMessage{.written_value = value});
    EXPECT_EQ(decode<ReleaseMessage>(bytes).written_value, value);
  }
}

TEST(CodecTest, RefusesMalformedPayloads) {
  const std::string bytes = encode(kAcquire);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<AcquireMessage>(bytes.substr(0, size)), ProtocolError);
  }
  EXPECT_THROW(decode<AcquireMessage>(bytes + "x"), ProtocolError);
  EXPECT_THROW(decode<BlockingMessage>("\x06\0"sv), ProtocolError);
  EXPECT_THROW(decode<BlockingMessage>("\x05\xff\xff\xff\xff\x0f"sv), ProtocolError);
}

}  // namespace
}  // namespace interlock
