// What the fuzzers share. docs/internals/testing.md describes them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <interlock/types.hpp>
#include <string>
#include <string_view>

#include "framing.hpp"

namespace interlock::fuzz {

// Reads a fuzzer's input from the front, so that a mutation changes only later decisions. After
// the end it yields zeros.
class Input {
 public:
  Input(const std::uint8_t* bytes, std::size_t size)
      : bytes_(reinterpret_cast<const char*>(bytes), size) {}

  bool is_exhausted() const { return bytes_.empty(); }
  std::string_view take_rest() { return take_bytes(bytes_.size()); }
  std::string_view take_bytes(std::size_t max_size) {
    const std::string_view taken = bytes_.substr(0, max_size);
    bytes_.remove_prefix(taken.size());
    return taken;
  }
  template <typename Integer>
  Integer take_integer() {
    Integer value = 0;
    take_bytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  }
  // Returns a value below `count`, which is from 1 to 256.
  std::uint32_t take_index(std::size_t count) { return take_integer<std::uint8_t>() % count; }
  bool take_flag() { return take_index(2) != 0; }
  Mode take_mode() { return static_cast<Mode>(take_index(6)); }

  // Replaces up to 15 bytes of `bytes`, usually by as many others.
  void edit_bytes(std::string& bytes) {
    const std::size_t offset = take_integer<std::uint16_t>() % (bytes.size() + 1);
    const std::string_view replacement = take_bytes(take_index(16));
    bytes.replace(offset, take_index(4) == 3 ? take_index(16) : replacement.size(), replacement);
  }

 private:
  std::string_view bytes_;
};

// Returns a framed message of up to 64 KiB whose payload repeats one byte.
inline std::string take_message(Input& input) {
  const std::size_t unit_size = input.take_flag() ? 256 : 1;
  const std::size_t size = input.take_index(256) * unit_size;
  const MessageType type = input.take_index(128);
  return frame_payload(type, std::string(size, input.take_integer<char>()));
}

template <typename Value>
Value get_or_abort(Result<Value> result) {
  INTERLOCK_CHECK(result.is_ok(), "{}", result.get_status().get_message());
  return *std::move(result);
}

// Aborts unless `message` is a line that cannot control a terminal.
inline void verify_message(std::string_view message) {
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  INTERLOCK_CHECK(!message.empty() && std::none_of(message.begin(), message.end(), is_control),
                  "message=\"{}\" is empty or has a control character", message);
}

// Each fuzzer defines it. An abort, an exception, a sanitizer report or a timeout is a finding.
void run_input(Input& input);

}  // namespace interlock::fuzz

// Each fuzzer is one translation unit.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, std::size_t size) {
  interlock::fuzz::Input input(bytes, size);
  interlock::fuzz::run_input(input);
  return 0;
}
