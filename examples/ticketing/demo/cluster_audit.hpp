#pragma once

#include <filesystem>

#include "ticketing/audit.hpp"

namespace ticketing::demo {

// Joins the local cluster in `directory`, which every server has left, and calls audit_disk().
AuditResult audit_cluster(const std::filesystem::path& directory, bool has_voters,
                          std::span<const Booking> confirmed_bookings,
                          PageId end_page = std::numeric_limits<PageId>::max());

}  // namespace ticketing::demo
