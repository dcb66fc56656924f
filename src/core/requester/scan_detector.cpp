#include "requester/scan_detector.hpp"

#include <algorithm>
#include <utility>

namespace interlock {
namespace {

constexpr std::string_view kHexadecimalDigits = "0123456789abcdef";
constexpr std::string_view kDecimalDigits = kHexadecimalDigits.substr(0, 10);

void increment_text_number(std::string& name, std::string_view digits) {
  std::size_t end = name.size();
  for (; end != 0 && name[end - 1] == digits.back(); --end) {
    name[end - 1] = '0';
  }
  if (const std::size_t value = end != 0 ? digits.find(name[end - 1]) : std::string_view::npos;
      value != std::string_view::npos) {
    name[end - 1] = digits[value + 1];
  } else {
    name.insert(end, 1, '1');
  }
}

}  // namespace

bool ScanDetector::continue_scan(const HashedName& name) {
  const std::uint8_t previous_byte = std::exchange(last_byte_, name.bytes.back());
  const bool is_match = std::exchange(expected_hash_, 0) == static_cast<std::uint32_t>(name.hash);
  match_count_ = is_match ? std::min<std::uint8_t>(match_count_ + 1, kMaxWindowSize) : 0;
  ahead_count_ = is_match && ahead_count_ != 0 ? ahead_count_ - 1 : 0;
  if (!is_match && last_byte_ != previous_byte + 1 && (previous_byte != '9' || last_byte_ != 'a')) {
    radix_ = Radix::decimal;
    return false;
  }
  const std::size_t value = kHexadecimalDigits.find(name.bytes.back());
  if (value >= kDecimalDigits.size()) {
    radix_ = std::max(radix_, value == std::string_view::npos ? Radix::binary : Radix::hexadecimal);
  }
  return true;
}

void ScanDetector::increment_name(std::string& name) const {
  if (radix_ != Radix::binary) {
    increment_text_number(name, radix_ == Radix::decimal ? kDecimalDigits : kHexadecimalDigits);
    return;
  }
  for (auto byte = name.rbegin(); byte != name.rend(); ++byte) {
    *byte = static_cast<char>(*byte + 1);
    if (*byte != 0) {
      return;
    }
  }
}

}  // namespace interlock
