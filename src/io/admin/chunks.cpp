#include "admin/chunks.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

constexpr std::size_t kMaxChunkSize = 64 * 1024;

enum class ChunkType : std::uint8_t { part, last, refusal };

struct Chunk {
  ChunkType type = ChunkType::part;
  std::string_view bytes;
};

void write_chunk(transport::Connection& connection, const Chunk& chunk) {
  connection.write_segment({.payload = encode(chunk)});
}

}  // namespace

void write_part(transport::Connection& connection, std::string_view part) {
  write_chunk(connection, {ChunkType::part, part});
}

void write_message(transport::Connection& connection, std::string_view message) {
  for (; message.size() > kMaxChunkSize; message.remove_prefix(kMaxChunkSize)) {
    write_part(connection, message.substr(0, kMaxChunkSize));
  }
  write_chunk(connection, {ChunkType::last, message});
}

void write_refusal(transport::Connection& connection, std::string_view reason) {
  write_chunk(connection, {ChunkType::refusal, reason});
}

bool read_message(transport::Connection& connection, std::string& message) {
  while (const std::optional<transport::Segment> segment = connection.read_segment()) {
    const auto chunk = decode<Chunk>(segment->payload);
    if (chunk.type > ChunkType::last) {
      throw ProtocolError("refused: " + escape_bytes(chunk.bytes));
    }
    if (message.size() + chunk.bytes.size() > kMaxMessageSize) {
      throw ProtocolError(fmt::format("a message exceeds {} bytes", kMaxMessageSize));
    }
    message += chunk.bytes;
    if (chunk.type == ChunkType::last) {
      return true;
    }
  }
  return false;
}

}  // namespace interlock::admin
