#include "arbiter/messages.hpp"

#include <algorithm>

#include "protocol/codec.hpp"

namespace interlock::arbiter {
namespace {

void require_field(bool is_valid, const char* field_name) {
  if (!is_valid) {
    throw ProtocolError(std::string("invalid field ") + field_name);
  }
}

template <typename Type>
Type decode_prefix(std::string_view bytes) {
  Type value;
  Decoder(bytes).read(value);
  return value;
}

void validate_state(const VoterState& state) {
  require_field(state.runs.size() == kVoterCount, "runs");
  require_field(state.acceptor.record.bytes.size() <= kMaxRecordSize, "record");
}

}  // namespace

Request decode_request(std::string_view bytes) {
  auto request = decode_prefix<Request>(bytes);
  require_field(request.operation <= Operation::confirm_state, "operation");
  require_field(request.voter_id < kVoterCount, "voter_id");
  require_field(request.record.bytes.size() <= kMaxRecordSize, "record");
  require_field(request.slot.bytes.size() <= kMaxHeartbeatSize, "slot");
  return request;
}

Reply decode_reply(std::string_view bytes) {
  auto reply = decode_prefix<Reply>(bytes);
  require_field(reply.outcome <= Outcome::fenced, "outcome");
  validate_state(reply.state);
  return reply;
}

VoterState decode_voter_state(std::string_view bytes) {
  auto state = decode<VoterState>(bytes);
  validate_state(state);
  return state;
}

bool add_fence(std::vector<MemberId>& fences, MemberId target) {
  if (get_incarnation_number(target) == 0 || is_fenced(fences, target)) {
    return false;
  }
  std::erase_if(fences, [target](MemberId fence) { return get_node(fence) == get_node(target); });
  fences.push_back(target);
  return true;
}

bool is_fenced(const std::vector<MemberId>& fences, MemberId member) {
  return get_incarnation_number(member) != 0 &&
         std::ranges::any_of(fences, [member](MemberId fence) {
           return get_node(fence) == get_node(member) && fence >= member;
         });
}

std::uint32_t find_reset_epoch(const std::vector<MemberId>& fences) {
  if (fences.size() != kMaxNodeCount) {
    return 0;
  }
  const std::uint32_t epoch = get_incarnation_number(std::ranges::min(fences));
  return std::ranges::count(fences, epoch, get_incarnation_number) > 1 ? epoch : 0;
}

}  // namespace interlock::arbiter
