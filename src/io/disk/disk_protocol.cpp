#include "disk/disk_protocol.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

namespace interlock::disk {

// Each parser reads leniently, then accepts only text that equals the formatted result.

std::string format_export_name(const ExportName& name) {
  return fmt::format("{}/{}/{}/{}/{}", name.kind == ExportKind::data ? "data" : "control",
                     name.cluster_id, get_node(name.member), get_incarnation_number(name.member),
                     name.generation);
}

std::optional<ExportName> parse_export_name(std::string_view text) {
  std::string words(text);
  std::replace(words.begin(), words.end(), '/', ' ');
  ExportName name;
  std::string kind;
  Incarnation incarnation;
  std::istringstream(words) >> kind >> name.cluster_id >> incarnation.node >> incarnation.number >>
      name.generation;
  name.kind = kind == "data" ? ExportKind::data : ExportKind::control;
  name.member = make_member_id(incarnation.node, incarnation.number);
  return format_export_name(name) == text ? std::optional(name) : std::nullopt;
}

std::string format_identity(const ServiceIdentity& identity) {
  return fmt::format("interlock-disk-1 image {:016x} cache {:016x} revision {:016x}",
                     identity.image_id, identity.cache_id, identity.revision);
}

std::optional<ServiceIdentity> parse_identity(const std::string& text) {
  ServiceIdentity identity;
  std::string label;
  std::istringstream(text) >> std::hex >> label >> label >> identity.image_id >> label >>
      identity.cache_id >> label >> identity.revision;
  return format_identity(identity) == text ? std::optional(identity) : std::nullopt;
}

}  // namespace interlock::disk
