// The messages and the durable state of the voters. See docs/internals/arbiter.md.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "arbiter/stamp.hpp"
#include "base/time.hpp"
#include "protocol/disk_control.hpp"

namespace interlock::arbiter {

inline constexpr std::uint32_t kVoterCount = 3;

// Numbers a proposal, or a run of a voter. The token is random, so no two processes share one.
struct Ballot {
  std::uint64_t counter = 0;
  std::uint64_t token = 0;

  auto operator<=>(const Ballot&) const = default;
};

struct Record {
  std::uint64_t revision = 0;
  std::uint64_t swap_token = 0;  // Identifies the swap that has produced this revision.
  std::string bytes;
};

// A node's heartbeat. A higher writer and sequence make it newer.
struct Slot {
  MemberId writer = MemberId::none;
  std::uint64_t sequence = 0;
  std::string bytes;

  bool is_newer_than(const Slot& other) const {
    return writer != other.writer ? writer > other.writer : sequence > other.sequence;
  }
};

struct Acceptor {
  Ballot promise;
  Ballot accepted_ballot;
  // Another run of this voter may have promised a higher ballot without reporting `record`, which
  // comes from a peer or from a clone's state. So it reports the record, but that is no vote for
  // it.
  bool is_vote_revoked = false;
  Record record;
};

struct VoterState {
  std::vector<Ballot> runs = std::vector<Ballot>(kVoterCount);  // The latest known, by voter.
  Acceptor acceptor;
  std::vector<MemberId> fences;  // At most one per node.
};

enum class Operation : std::uint8_t {
  // Of clients. These are answered at once, from the stored state.
  check_issuer,
  read_record,
  write_slot,
  read_slots,  // The reply has no record bytes.
  // Of clients. These are answered once their effect is stored.
  prepare,
  accept,
  fence,
  // Of peers.
  register_run,  // `ballot` is the new run of `voter_id`.
  announce_run,  // `ballot` is the receiver's latest run that the sender knows. Has no reply.
  // Of operators, without a reply.
  found,          // Gives `ballot`, `record` and `fences` to a voter that has no state.
  confirm_state,  // States that the stored state is current, so that one peer suffices.
};

// Every request is idempotent. Decoders ignore trailing bytes, so later versions can add fields.
struct Request {
  static constexpr std::size_t kRequiredFieldCount = 8;

  Operation operation = Operation::check_issuer;
  std::uint64_t id = 0;
  MemberId issuer = MemberId::none;
  std::uint32_t voter_id = 0;
  Ballot ballot;
  Record record;
  std::vector<MemberId> fences;
  Slot slot;
  // With these, a check_issuer also stores them and `fences`, and returns the voter's stamps. A
  // voter of 0.4.0 only checks the issuer.
  std::optional<Stamps> stamps;
};

enum class Outcome : std::uint8_t { ok, superseded, fenced };

struct Reply {
  static constexpr std::size_t kRequiredFieldCount = 5;

  std::uint64_t id = 0;
  Outcome outcome = Outcome::ok;
  VoterState state;  // Has record bytes and fences only where the operation needs them.
  std::vector<Slot> slots;
  // Of a fence: the voter has accepted no heartbeat of the target's node for this long.
  Duration renewal_age{};
  Stamps stamps;  // Of register_run too.
};

// Each throws ProtocolError.
Request decode_request(std::string_view bytes);
Reply decode_reply(std::string_view bytes);
VoterState decode_voter_state(std::string_view bytes);

// Returns whether `fences` has changed.
bool add_fence(std::vector<MemberId>& fences, MemberId target);
bool is_fenced(const std::vector<MemberId>& fences, MemberId member);
// Returns the epoch of the latest reset of the voters, by any release, or 0. A reset fences every
// node at that number, which no two other fences share.
std::uint32_t find_reset_epoch(const std::vector<MemberId>& fences);

// Returns the first counter of the ballots and runs of voters that are founded with a record of
// `epoch`. So each of them exceeds all of an earlier founding, whose state files may come back.
constexpr std::uint64_t get_founding_counter(std::uint32_t epoch) {
  return std::uint64_t{epoch} << 32;
}

}  // namespace interlock::arbiter
