#include "disk/disk_protocol.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/classic_stream.hpp"

namespace interlock::disk {
namespace {

constexpr std::array<std::string_view, 4> kExportKindNames = {"data", "control", "snapshot", "log"};

constexpr std::string_view kIdentityPrefix = "interlock-disk-";
// A client of version 1 prints the description of a later version as the cause of its refusal.
constexpr std::string_view kVersionNotice =
    "(incompatible with other versions: stop and upgrade every process together)";

}  // namespace

std::string_view get_export_kind_name(ExportKind kind) {
  return kExportKindNames.at(static_cast<std::size_t>(kind));
}

// Each parser reads leniently, then accepts only text that equals the formatted result.

std::string format_export_name(const ExportName& name) {
  return fmt::format(
      "{}/{}/{}/{}/{}{}", get_export_kind_name(name.kind), name.cluster_id, get_node(name.member),
      get_incarnation_number(name.member), name.generation,
      name.seen_position.image_id != 0 ? "/" + format_position(name.seen_position) : "");
}

std::optional<ExportName> parse_export_name(std::string_view text) {
  std::string words(text);
  std::replace(words.begin(), words.end(), '/', ' ');
  ExportName name;
  std::string kind;
  std::string position;
  Incarnation incarnation;
  make_classic_stream(words) >> kind >> name.cluster_id >> incarnation.node >> incarnation.number >>
      name.generation >> position;
  name.kind = static_cast<ExportKind>(
      std::find(kExportKindNames.begin(), kExportKindNames.end() - 1, kind) -
      kExportKindNames.begin());
  name.seen_position = parse_position(position).value_or(ImagePosition{});
  name.member = make_member_id(incarnation.node, incarnation.number);
  return format_export_name(name) == text ? std::optional(name) : std::nullopt;
}

std::string format_identity(const ServiceIdentity& identity) {
  return fmt::format("{}4 position {} cache {:016x} size {:016x} relocated {:d} {}",
                     kIdentityPrefix, format_position(identity.position), identity.cache_id,
                     identity.data_size, identity.is_relocated, kVersionNotice);
}

std::optional<ServiceIdentity> parse_identity(const std::string& text) {
  ServiceIdentity identity;
  std::string label;
  std::string position;
  make_classic_stream(text) >> std::hex >> label >> label >> position >> label >>
      identity.cache_id >> label >> identity.data_size >> label >> identity.is_relocated;
  identity.position = parse_position(position).value_or(ImagePosition{});
  return format_identity(identity) == text ? std::optional(identity) : std::nullopt;
}

std::string explain_refusal(const std::string& description) {
  if (description == kInvalidExportNameRefusal) {
    return fmt::format(
        "the service has an older version {}; to back it up, stop it and copy its image",
        kVersionNotice);
  }
  return description.starts_with(kIdentityPrefix)
             ? fmt::format("the service has the protocol {} {}",
                           description.substr(0, description.find(' ')), kVersionNotice)
             : description;
}

}  // namespace interlock::disk
