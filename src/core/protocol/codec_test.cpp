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
      "\x01\x1f\0\0\x07\0\0\0\x42\0\0\0\x03row\x08\x07\x06\x05\x04\x03\x02\x01\x09\0\0\0\x03\x01\0\0\0\0\0"sv);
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
  EXPECT_THROW(decode<Route>(encode(kAcquire.route) + "x"), ProtocolError);
  EXPECT_THROW(decode<BlockingMessage>("\x06\0"sv), ProtocolError);
  EXPECT_THROW(decode<BlockingMessage>("\x05\xff\xff\xff\xff\x0f"sv), ProtocolError);
}

struct OldEntry {
  std::uint8_t number = 0;
  UnknownFields unknown_fields;
};

struct NewEntry {
  static constexpr std::size_t kRequiredFieldCount = 1;
  std::uint8_t number = 0;
  std::uint16_t added_number = 7;
  UnknownFields unknown_fields;
};

struct OldMessage {
  static constexpr MessageType kType = 1;
  std::vector<OldEntry> entries;
};

struct NewMessage {
  static constexpr MessageType kType = OldMessage::kType;
  static constexpr std::size_t kRequiredFieldCount = 1;
  std::vector<NewEntry> entries;
  std::string added_text = "default";
};

TEST(CodecTest, PreservesUnknownFieldsOfNestedAggregates) {
  const auto message = decode<OldMessage>(encode(NewMessage{{{1, 100}, {2, 200}}, "text"}));
  EXPECT_EQ(message.entries.at(1).number, 2);
  EXPECT_EQ(decode<NewMessage>(encode(message)).entries.at(1).added_number, 200);
}

TEST(CodecTest, GivesDefaultsToAppendedFieldsThatAreAbsent) {
  const auto message = decode<NewMessage>(encode(OldMessage{{{1}, {2}}}));
  EXPECT_EQ(message.entries.at(0).added_number, 7);
  EXPECT_EQ(message.entries.at(1).number, 2);
  EXPECT_EQ(message.added_text, "default");
}

TEST(CodecTest, RefusesMissingRequiredFieldAndTruncatedAppendedField) {
  EXPECT_THROW(decode<NewEntry>("\0"sv), ProtocolError);
  EXPECT_THROW(decode<NewEntry>("\x02\x01\x01"sv), ProtocolError);
  EXPECT_THROW(decode<NewEntry>("\x04\x01\x01\x01"sv), ProtocolError);
}

}  // namespace
}  // namespace interlock
