#include "ticketing/demo/cluster_audit.hpp"

#include "cluster/local_cluster.hpp"
#include "ticketing/error.hpp"

namespace ticketing::demo {

AuditResult audit_cluster(const std::filesystem::path& directory, bool has_voters,
                          std::span<const Booking> confirmed_bookings, PageId end_page) {
  const std::filesystem::path config_file = interlock::get_config_file(directory);
  std::optional<interlock::ChildProcess> confirmation;
  if (!has_voters) {
    confirmation = require_value(
        interlock::start_image_confirmation(config_file, directory / "confirm-image.log"));
  }
  interlock::Node node = require_value(interlock::Node::open(config_file, 0));
  return audit_disk(node, confirmed_bookings, end_page);
}

}  // namespace ticketing::demo
