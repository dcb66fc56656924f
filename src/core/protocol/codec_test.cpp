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
      "\x01\x20\0\0\x0c\x07\0\0\0\x42\0\0\0\x03row\x08\x07\x06\x05\x04\x03\x02\x01\x07\x09\0\0\0\x03\x01\0\0\0\0"sv);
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
  const std::string bytes = encode(kAcquire, kMinProtocolVersion);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<AcquireMessage>(bytes.substr(0, size)), ProtocolError);
  }
  EXPECT_THROW(decode<Route>(encode(kAcquire.route) + "x"), ProtocolError);
  EXPECT_THROW(decode<BlockingMessage>("\x06\0"sv), ProtocolError);
  EXPECT_THROW(decode<BlockingMessage>("\x05\xff\xff\xff\xff\x0f"sv), ProtocolError);
}

TEST(CodecTest, RefusesTruncatedOrInvalidRange) {
  AcquireMessage message = kAcquire;
  message.range.value = RangeView("\1ab");
  const std::string bytes = encode(message);
  const std::size_t range_offset = bytes.find("\3\1ab");
  ASSERT_EQ(range_offset, encode(kAcquire, kMinProtocolVersion).size());
  for (std::size_t size = range_offset + 1; size < range_offset + 4; ++size) {
    EXPECT_THROW(decode<AcquireMessage>(bytes.substr(0, size)), ProtocolError) << "size=" << size;
  }
  message.range.value = RangeView("\1ba");
  EXPECT_THROW(decode<AcquireMessage>(encode(message)), ProtocolError);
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

struct Version7Message {
  static constexpr MessageType kType = 1;
  struct Part {
    std::uint8_t number = 0;
  };
  std::vector<Part> parts;
  std::uint8_t last_number = 0;
};

struct Version8Message {
  static constexpr MessageType kType = Version7Message::kType;
  struct Part {
    std::uint8_t number = 0;
    AddedField<8, std::uint16_t> added_number;
  };
  std::vector<Part> parts;
  std::uint8_t last_number = 0;
  AddedField<8, std::string> added_text;
};

struct AddedMessage {
  static constexpr MessageType kType = 2;
  static constexpr std::uint32_t kFirstVersion = 8;
};

TEST(CodecTest, OmitsAddedFieldsAtEarlierVersion) {
  const std::string bytes = encode(Version7Message{{{1}, {2}}, 3});
  EXPECT_EQ(encode(Version8Message{{{1}, {2}}, 3}, 7), bytes);
  const auto message = decode<Version8Message>(bytes);
  EXPECT_EQ(message.parts.at(0).added_number.value, 0);
  EXPECT_EQ(message.parts.at(1).number, 2);
  EXPECT_EQ(message.last_number, 3);
}

TEST(CodecTest, SendsAddedFieldsAtTheirVersion) {
  Outbox outbox;
  outbox.set_protocol_version(8);
  outbox.send(1, Version8Message{{{1, {100}}, {2, {200}}}, 3, {"text"}});
  outbox.send(1, AddedMessage{});
  std::string_view frames = outbox.take_bytes(1);
  const std::string_view payload = take_frame(frames).payload;
  EXPECT_EQ(decode<Version8Message>(payload).parts.at(1).added_number.value, 200);
  EXPECT_EQ(decode<Version8Message>(payload).added_text.value, "text");
  EXPECT_EQ(decode<Version7Message>(payload).last_number, 3);
  EXPECT_EQ(take_frame(frames).type, AddedMessage::kType);
}

TEST(CodecDeathTest, RefusesToSendWhatTheActiveVersionLacks) {
  Outbox outbox;
  outbox.set_protocol_version(7);
  EXPECT_DEATH(outbox.send(1, AddedMessage{}), "message_type=2 of first_version=8");
  EXPECT_DEATH(outbox.send(1, Version8Message{{{1, {100}}}}),
               "first_version=8 is set at version=7");
}

}  // namespace
}  // namespace interlock
