#include "admin/client/report_json.hpp"

#include "base/text.hpp"

namespace interlock::admin {

Json make_duration_json(Duration duration) {
  const std::int64_t microseconds = duration / std::chrono::microseconds(1);
  return static_cast<double>(microseconds) / 1000;
}

Json make_mode_json(std::optional<Mode> mode) { return mode ? Json(get_mode_name(*mode)) : Json(); }

Json add_range_json(Json object, RangeView range) {
  if (!range.is_whole()) {
    object["range"] = format_range(range);
  }
  return object;
}

Json make_lock_json(const LockEntry& lock) {
  const char* state = lock.is_orphan ? "orphan" : "granted";
  if (lock.requested_mode) {
    state = lock.sequence == 0 ? "requested" : lock.held_mode ? "converting" : "waiting";
  }
  Json object{{"name", escape_bytes(lock.name)},
              {"state", state},
              {"node", lock.node},
              {"master", lock.master ? Json(*lock.master) : Json()},
              {"transaction", format_transaction_id(lock.transaction)},
              {"host", escape_bytes(lock.host)},
              {"pid", lock.process_id},
              {"label", escape_bytes(lock.label)},
              {"held_mode", make_mode_json(lock.held_mode)},
              {"requested_mode", make_mode_json(lock.requested_mode)},
              {"hold_age_ms", lock.held_mode ? make_duration_json(lock.hold_age) : Json()},
              {"wait_age_ms", lock.requested_mode ? make_duration_json(lock.wait_age) : Json()}};
  return add_range_json(std::move(object), lock.range.value.get_view());
}

Json make_coverage_json(const Survey& survey) {
  Json unanswered = Json::array();
  for (const auto& [id, node] : survey.nodes) {
    if (!node.error.empty()) {
      const bool is_membership_known = survey.disk.is_ok() || survey.newest.revision != 0;
      unanswered.push_back(
          {{"node", id},
           {"address", format_address(node.address)},
           {"is_member", is_membership_known ? Json(survey.is_member(id)) : Json()},
           {"error", node.error}});
    }
  }
  return {{"is_partial", !unanswered.empty()}, {"unanswered_nodes", unanswered}};
}

}  // namespace interlock::admin
