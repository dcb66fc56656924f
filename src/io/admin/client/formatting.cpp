#include "admin/client/formatting.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>

namespace interlock::admin {

using namespace std::chrono_literals;

std::string format_duration(Duration duration) {
  if (duration < 1ms) {
    return fmt::format("{} us", duration / 1us);
  }
  if (duration < 1s) {
    return fmt::format("{:.{}f} ms", duration / 1.0ms, duration < 10ms ? 1 : 0);
  }
  if (duration < 1min) {
    return fmt::format("{:.1f} s", duration / 1.0s);
  }
  return duration < 1h ? fmt::format("{}m{:02}s", duration / 1min, duration % 1min / 1s)
                       : fmt::format("{}h{:02}m", duration / 1h, duration % 1h / 1min);
}

std::string format_time(WallTime time) {
  const Duration since_epoch = time.time_since_epoch();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(std::time_t{since_epoch / 1s}),
                     since_epoch % 1s / 1ms);
}

std::vector<NodeId> list_nodes(NodeMask nodes) {
  std::vector<NodeId> list;
  visit_nodes(nodes, [&list](NodeId node) { list.push_back(node); });
  return list;
}

std::string format_nodes(NodeMask nodes) {
  return fmt::format("node{} {}", std::has_single_bit(nodes) ? "" : "s",
                     fmt::join(list_nodes(nodes), ", "));
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string_view get_member_state_name(MemberState state) {
  constexpr std::array kNames{"joining", "member", "leaving", "left", "fenced", "failed"};
  const auto index = static_cast<std::size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace interlock::admin
