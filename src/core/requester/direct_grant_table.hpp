// What a requester knows about the direct grants of its contended locks.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "base/pool.hpp"
#include "protocol/direct_grant_messages.hpp"

namespace interlock {

// Covers one period in which a lock requests and then holds `mode`. A master names a successor only
// for such a period, and learns of its end from the lock's next update or release.
struct DirectGrantState {
  // A direct grant that has overtaken the master's QueuedMessage.
  struct EarlyGrant {
    MemberId master = MemberId::none;
    FencingToken token = 0;
    std::optional<std::string> value;
  };

  MemberId master = MemberId::none;  // See NodeContext::get_master_id().
  Mode mode = Mode::NL;
  std::optional<std::uint32_t> attempt;  // Of the request for `mode`, if that is known.
  bool is_granted = false;
  FencingToken accepted_token = 0;  // Of the direct grant of `attempt`, if it has had one.
  ModeMask blocked_modes = 0;       // See SuccessorMessage.
  std::optional<Successor> successor;
  std::optional<EarlyGrant> early_grant;

  // A direct grant can overtake the master's recall of an earlier plan, and any SuccessorMessage of
  // that plan. Tokens rise within a plan and across plans, so this rules out exactly those.
  bool has_current_successor() const { return successor && successor->token > accepted_token; }
};

// By lock. Each of them has MasterBinding::is_awaited, so no other lock pays for a search.
using DirectGrantTable = boost::unordered_flat_map<PoolIndex, DirectGrantState>;

}  // namespace interlock
