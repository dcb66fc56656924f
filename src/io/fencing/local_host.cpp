#include "fencing/local_host.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include "posix/files.hpp"

namespace interlock::fencing {
namespace {

constexpr std::size_t kMaxHostFileSize = 4096;

void throw_unless_ok(const Status& status) {
  if (!status.is_ok()) {
    throw std::runtime_error(status.get_message());
  }
}

// Returns an empty string if `path` is missing or not permitted.
std::string read_optional_file(const std::filesystem::path& path) {
  Result<std::string> text = posix::read_configuration_file(path, kMaxHostFileSize);
  if (text.get_status().get_code() == StatusCode::invalid_argument) {
    return {};
  }
  throw_unless_ok(text.get_status());
  return *std::move(text);
}

std::string make_host_id(const NodeConfig& node, const std::filesystem::path& machine_id_file) {
  const std::string text = read_optional_file(machine_id_file);
  return fmt::format("{}/{}", node.address.host, text.substr(0, text.find_first_of(" \t\r\n")));
}

}  // namespace

LocalHost::LocalHost(const std::string& cluster_id, const NodeConfig& node,
                     const std::filesystem::path& machine_id_file)
    : cluster_id_(cluster_id),
      id_(make_host_id(node, machine_id_file)),
      file_(get_companion_file(node.pid_file, ".host")) {
  if (exists(file_)) {
    content_ = read_optional_file(file_);
    return;
  }
  const bool has_run_here = std::ranges::any_of(
      std::array{".processes", ".state", ".stamps", ".revision"},
      [&](const char* suffix) { return exists(get_companion_file(node.pid_file, suffix)); });
  store_content(has_run_here ? format_unverified_content() : "");
}

bool LocalHost::accepts_label(std::string_view label, bool may_have_joined,
                              bool needs_host_file) const {
  if (!label.empty()) {
    return label == id_;
  }
  return !may_have_joined || content_ == format_content("") ||
         (!needs_host_file && content_ == format_unverified_content());
}

std::optional<std::string> LocalHost::find_stored_label() const {
  for (const std::string& label : {std::string(), id_}) {
    if (content_ == format_content(label)) {
      return label;
    }
  }
  return content_ == format_unverified_content() ? std::optional(std::string()) : std::nullopt;
}

void LocalHost::store_label(std::string_view label) {
  if (std::string content = format_content(label); content != content_) {
    store_content(std::move(content));
  }
}

std::string LocalHost::format_content(std::string_view label) const {
  return fmt::format("interlock-host-1 {} {} {}\n", cluster_id_, id_,
                     label.empty() ? "first" : "labelled");
}

std::string LocalHost::format_unverified_content() const {
  return fmt::format("interlock-host-1 {} {} unverified\n", cluster_id_, id_);
}

void LocalHost::store_content(std::string content) {
  const std::filesystem::path temporary_file = fmt::format("{}.{}.tmp", file_.native(), ::getpid());
  std::filesystem::remove(temporary_file);
  throw_unless_ok(posix::create_file(temporary_file, content, 0644));
  std::filesystem::rename(temporary_file, file_);
  throw_unless_ok(posix::sync_parent_directory(file_));
  content_ = std::move(content);
}

}  // namespace interlock::fencing
