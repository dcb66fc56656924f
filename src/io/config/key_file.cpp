// The key file. It has GnuTLS's format, so that NBD tools can read it, and may also have comments.
#include "config/key_file.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <map>
#include <mutex>
#include <sstream>

#include "base/check.hpp"
#include "base/text.hpp"
#include "config/cluster_config.hpp"
#include "config/identifier.hpp"
#include "posix/files.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxKeyFileSize = 4096;
constexpr std::size_t kSecretSize = 32;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

Status make_error(std::string message) {
  return {StatusCode::invalid_argument, std::move(message)};
}

// An error never quotes `line`, which may hold a secret.
Result<PresharedKey> parse_key_line(std::string_view line) {
  const std::size_t separator_index = line.find(':');
  PresharedKey key{std::string(line.substr(0, separator_index)), {}};
  if (separator_index == std::string_view::npos || !is_identifier(key.identity)) {
    return make_error(fmt::format("expected IDENTITY:SECRET, the identity {}", kIdentifierRule));
  }
  const std::string_view digits = line.substr(separator_index + 1);
  if (digits.size() != 2 * kSecretSize ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string_view::npos) {
    return make_error(fmt::format("the secret must be {} hexadecimal digits", 2 * kSecretSize));
  }
  boost::algorithm::unhex(digits, std::back_inserter(key.secret));
  return key;
}

Result<std::vector<PresharedKey>> parse_keys(const std::string& content) {
  std::vector<PresharedKey> keys;
  std::istringstream lines(
      content.substr(content.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  std::string line;
  for (int line_number = 1; std::getline(lines, line); ++line_number) {
    line = boost::algorithm::trim_copy(line.substr(0, line.find('#')), std::locale::classic());
    if (line.empty()) {
      continue;
    }
    Result<PresharedKey> key = parse_key_line(line);
    if (!key.is_ok()) {
      return make_error(fmt::format("line {}: {}", line_number, key.get_status().get_message()));
    }
    if (std::any_of(keys.begin(), keys.end(),
                    [&key](const auto& other) { return other.identity == key->identity; })) {
      return make_error(fmt::format("line {}: duplicate identity {}", line_number, key->identity));
    }
    keys.push_back(*std::move(key));
  }
  if (keys.empty()) {
    return make_error("it contains no key");
  }
  return keys;
}

Result<std::vector<PresharedKey>> read_keys(const std::filesystem::path& key_file) {
  const auto make_key_error = [&key_file](std::string_view cause) {
    return make_error(fmt::format("key file {}: {}", escape_bytes(key_file.native()), cause));
  };
  const Result<std::string> content = posix::read_configuration_file(key_file, kMaxKeyFileSize);
  if (!content.is_ok()) {
    return Status(content.get_status().get_code(),
                  "key file: " + content.get_status().get_message());
  }
  struct stat attributes {};
  if (::stat(key_file.c_str(), &attributes) != 0) {
    return posix::make_file_error("read the attributes of", key_file);
  }
  if ((attributes.st_mode & 0137) != 0) {
    return make_key_error(
        fmt::format("mode {:03o} exceeds 640; run chmod 600 or 640", attributes.st_mode & 0777));
  }
  Result<std::vector<PresharedKey>> keys = parse_keys(*content);
  if (!keys.is_ok()) {
    return make_key_error(keys.get_status().get_message());
  }
  return keys;
}

struct KeyCache {
  std::mutex mutex;
  std::atomic<std::uint64_t> change_count = 0;
  std::map<std::filesystem::path, std::vector<PresharedKey>> keys_by_file;
};

}  // namespace

CurrentKeys load_current_keys(const std::filesystem::path& key_file) {
  // Never destroyed, because a node may outlive static destruction.
  static auto& cache = *new KeyCache;
  while (true) {
    const std::uint64_t change_count = cache.change_count;
    Result<std::vector<PresharedKey>> keys = read_keys(key_file);
    const std::lock_guard lock(cache.mutex);
    // Another thread may have stored a newer content of the file than `keys`.
    if (change_count != cache.change_count) {
      continue;
    }
    std::vector<PresharedKey>& cached_keys = cache.keys_by_file[key_file];
    if (keys.is_ok() && cached_keys != *keys) {
      cached_keys.swap(*keys);
      ++cache.change_count;
    }
    return {cached_keys, keys.get_status()};
  }
}

Result<std::vector<PresharedKey>> load_keys(const std::filesystem::path& key_file) {
  CurrentKeys current = load_current_keys(key_file);
  if (!current.file_status.is_ok()) {
    return current.file_status;
  }
  return std::move(current.keys);
}

Status verify_key_file(const std::filesystem::path& key_file) {
  const Status status = load_keys(key_file).get_status();
  return status.is_ok() ? status : Status(StatusCode::io_error, status.get_message());
}

std::string format_key_line(const PresharedKey& key) {
  return fmt::format("{}:{}\n", key.identity, boost::algorithm::hex_lower(key.secret));
}

std::string generate_random_hexadecimal(std::size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  INTERLOCK_CHECK(::getentropy(bytes.data(), byte_count) == 0, "getentropy failed: byte_count={}",
                  byte_count);
  std::string digits;
  boost::algorithm::hex_lower(bytes, std::back_inserter(digits));
  return digits;
}

std::string generate_key_line() {
  return fmt::format("key-{}:{}\n", generate_random_hexadecimal(4),
                     generate_random_hexadecimal(kSecretSize));
}

}  // namespace interlock
