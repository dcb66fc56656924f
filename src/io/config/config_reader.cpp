// Parses the configuration file.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <concepts>
#include <set>
#include <sstream>
#include <stdexcept>

#include "base/text.hpp"
#include "config/config_schema.hpp"
#include "posix/files.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxConfigFileSize = 1 << 20;
// The parser recurses for each part of a dotted key.
constexpr std::ptrdiff_t kMaxDotCount = 8192;

// The message follows the file name.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns 0 unless `text` is a number and a binary unit that amount to at most `maximum` bytes.
std::uint64_t parse_byte_count(std::string_view text, std::uint64_t maximum) {
  int shift = 0;
  for (const std::string_view unit : {"KiB", "MiB", "GiB", "TiB", "PiB"}) {
    shift += 10;
    if (boost::iends_with(text, unit, std::locale::classic())) {
      text.remove_suffix(unit.size());
      text = text.substr(0, text.find_last_not_of(' ') + 1);
      return parse_number(text, maximum >> shift).value_or(0) << shift;
    }
  }
  return 0;
}

// The visitor of config_schema.hpp that reads one table. An absent key leaves its field unchanged.
// Methods throw ConfigError.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string prefix, std::filesystem::path directory)
      : table_(table), prefix_(std::move(prefix)), directory_(std::move(directory)) {}

  void operator()(std::string_view key, std::string& field) {
    field = find_value<std::string>(key, "a string").value_or(field);
  }

  void operator()(std::string_view key, bool& field) {
    field = find_value<bool>(key, "true or false").value_or(field);
  }

  void operator()(std::string_view key, std::filesystem::path& field) {
    if (const auto text = find_value<std::string>(key, "a path");
        text && !(text->empty() && field.empty())) {
      if (text->empty() || text->find('\0') != std::string::npos) {
        reject_value(key, "a path");
      }
      field = (directory_ / *text).lexically_normal();
    }
  }

  void operator()(std::string_view key, Address& field) {
    constexpr std::string_view kExpected = "\"HOST:PORT\" with a port from 1 to 65535";
    if (const auto text = find_value<std::string>(key, kExpected); text && !text->empty()) {
      const Result<Address> address = parse_address(*text);
      if (!address.is_ok()) {
        reject_value(key, kExpected);
      }
      field = *address;
    }
  }

  template <NamedEnumeration Enumeration>
  void operator()(std::string_view key, Enumeration& field) {
    const auto& names = get_value_names(field);
    const std::string expected = fmt::format("one of {}", fmt::join(names, ", "));
    if (const auto text = find_value<std::string>(key, expected)) {
      const auto* name = std::find_if(names.begin(), names.end(),
                                      [&](auto other) { return matches_keyword(*text, other); });
      if (name == names.end()) {
        reject_value(key, expected);
      }
      field = static_cast<Enumeration>(name - names.begin());
    }
  }

  template <std::integral Integer>
  void operator()(std::string_view key, Integer& field, std::int64_t minimum,
                  std::int64_t maximum) {
    if (const auto value = find_integer(key, minimum, maximum)) {
      field = static_cast<Integer>(*value);
    }
  }

  void operator()(std::string_view key, ByteCount field, std::int64_t minimum,
                  std::int64_t maximum) {
    if (!table_[key].is_string()) {
      return (*this)(key, field.value, minimum, maximum);
    }
    const std::string expected = fmt::format(
        "{} to {} bytes, as an integer or as a string with the unit KiB, MiB, GiB, TiB or PiB",
        minimum, maximum);
    field.value = parse_byte_count(find_value<std::string>(key, expected).value_or(""), maximum);
    if (std::cmp_less(field.value, minimum)) {
      reject_value(key, expected);
    }
  }

  void operator()(std::string_view key, Duration& field, std::int64_t minimum_ms,
                  std::int64_t maximum_ms) {
    if (const auto value = find_integer(key, minimum_ms, maximum_ms)) {
      field = std::chrono::milliseconds(*value);
    }
  }

  // Returns null if `key` is absent.
  const toml::node* find_key(std::string_view key) {
    known_keys_.insert(key);
    return table_.get(key);
  }

  // Call after every known key was visited.
  void verify_keys(std::initializer_list<std::string_view> required_keys) const {
    for (const auto& [key, value] : table_) {
      if (!known_keys_.contains(key.str())) {
        throw ConfigError(fmt::format("line {}: unknown key {}{}; the valid keys are {}",
                                      key.source().begin.line, prefix_, escape_bytes(key.str()),
                                      fmt::join(known_keys_, ", ")));
      }
    }
    for (const std::string_view key : required_keys) {
      if (!table_.contains(key)) {
        throw ConfigError(fmt::format("the required key {}{} is missing", prefix_, key));
      }
    }
  }

  [[noreturn]] void reject_value(std::string_view key, std::string_view expected) const {
    std::ostringstream value;
    value << table_[key];
    throw ConfigError(fmt::format("line {}: {}{} = {}: expected {}",
                                  table_.at(key).source().begin.line, prefix_, key,
                                  escape_bytes(value.str()), expected));
  }

 private:
  template <typename Value>
  std::optional<Value> find_value(std::string_view key, std::string_view expected) {
    const toml::node* node = find_key(key);
    if (node != nullptr && !node->is<Value>()) {
      reject_value(key, expected);
    }
    return table_[key].value_exact<Value>();
  }

  std::optional<std::int64_t> find_integer(std::string_view key, std::int64_t minimum,
                                           std::int64_t maximum) {
    const std::string expected = fmt::format("an integer from {} to {}", minimum, maximum);
    const auto value = find_value<std::int64_t>(key, expected);
    if (value && (*value < minimum || *value > maximum)) {
      reject_value(key, expected);
    }
    return value;
  }

  const toml::table& table_;
  std::string prefix_;
  std::filesystem::path directory_;
  std::set<std::string_view> known_keys_;
};

NodeConfig read_node(const toml::table& table, std::size_t index,
                     const std::filesystem::path& directory) {
  TableReader reader(table, fmt::format("node[{}].", index), directory);
  NodeConfig node =
      make_default_node(directory, table["id"].value_exact<std::int64_t>().value_or(0));
  visit_keys(node, reader);
  reader.verify_keys({"id", "address"});
  if (node.address.port == 0) {
    reader.reject_value("address", "\"HOST:PORT\"");
  }
  // ClusterLabs agents are installed there.
  if (const std::string agent = table["fence_agent"].value_or("");
      !agent.empty() && agent.find('/') == std::string::npos) {
    node.fence_agent = "/usr/sbin/" + agent;
  }
  if (node.fence_agent.empty() && !node.fence_options_file.empty()) {
    reader.reject_value("fence_options_file", "a fence_agent too");
  }
  return node;
}

std::vector<VoterConfig> read_voters(const toml::array& tables,
                                     const std::filesystem::path& directory) {
  std::vector<VoterConfig> voters;
  for (const toml::node& node : tables) {
    const toml::table& table = *node.as_table();
    TableReader reader(table, fmt::format("voter[{}].", voters.size()), directory);
    VoterConfig& voter = voters.emplace_back(
        make_default_voter(directory, table["id"].value_exact<std::int64_t>().value_or(0)));
    visit_keys(voter, reader);
    reader.verify_keys({"id", "address"});
    if (voter.address.port == 0) {
      reader.reject_value("address", "\"HOST:PORT\"");
    }
  }
  std::ranges::sort(voters, {}, &VoterConfig::id);
  return voters;
}

void verify_backend_keys(const toml::table& disk, DiskBackend backend) {
  for (const auto& [key, value] : disk) {
    if (!is_backend_key(backend, key.str())) {
      throw ConfigError(fmt::format("line {}: disk.{} has no effect with disk.backend = {}",
                                    key.source().begin.line, key.str(),
                                    kDiskBackendNames.at(static_cast<std::size_t>(backend))));
    }
  }
}

ClusterConfig read_config(const toml::table& root, const std::filesystem::path& directory) {
  ClusterConfig config = make_default_config(directory);
  TableReader root_reader(root, "", directory);
  visit_keys(config, root_reader);
  visit_sections(config, [&](std::string_view name, auto& section) {
    const toml::node* node = root_reader.find_key(name);
    if (node == nullptr) {
      return;
    }
    if (!node->is_table()) {
      root_reader.reject_value(name, fmt::format("a [{}] table", name));
    }
    TableReader reader(*node->as_table(), fmt::format("{}.", name), directory);
    visit_keys(section, reader);
    reader.verify_keys({});
  });
  if (const toml::node* nodes = root_reader.find_key("node")) {
    if (!nodes->is_array_of_tables()) {
      root_reader.reject_value("node", "[[node]] tables");
    }
    for (const toml::node& node : *nodes->as_array()) {
      config.nodes.push_back(read_node(*node.as_table(), config.nodes.size(), directory));
    }
  }
  if (const toml::node* voters = root_reader.find_key("voter")) {
    if (!voters->is_array_of_tables()) {
      root_reader.reject_value("voter", "[[voter]] tables");
    }
    config.voters = read_voters(*voters->as_array(), directory);
  }
  root_reader.verify_keys({"cluster_id"});
  if (const toml::table* disk = root["disk"].as_table()) {
    verify_backend_keys(*disk, config.disk.backend);
  }
  if (config.disk.backend == DiskBackend::san) {
    config.disk.size = 0;  // The application has its own storage, so there is no data area.
  }
  if (config.disk.backend == DiskBackend::image && !config.has_voters() &&
      config.disk.address.port == 0) {
    throw ConfigError("the required key disk.address is missing");
  }
  if (const Status status = validate_config(config); !status.is_ok()) {
    throw ConfigError(status.get_message());
  }
  return config;
}

}  // namespace

Result<ClusterConfig> load_config(const std::filesystem::path& config_file) {
  const Result<std::string> content =
      posix::read_configuration_file(config_file, kMaxConfigFileSize);
  if (!content.is_ok()) {
    return content.get_status();
  }
  std::string cause;
  try {
    if (std::ranges::count(*content, '.') > kMaxDotCount) {
      throw std::runtime_error(fmt::format(
          "it has more than {} dots, which bounds the depth of its keys", kMaxDotCount));
    }
    ClusterConfig config = read_config(
        toml::parse(*content),
        std::filesystem::canonical(std::filesystem::absolute(config_file).parent_path()));
    config.source_file = std::filesystem::absolute(config_file);
    return config;
  } catch (const toml::parse_error& error) {
    cause =
        fmt::format("line {}: {}", error.source().begin.line, escape_bytes(error.description()));
  } catch (const std::runtime_error& error) {
    cause = error.what();
  }
  return Status(StatusCode::invalid_argument,
                fmt::format("{}: {}", escape_bytes(config_file.native()), cause));
}

}  // namespace interlock
