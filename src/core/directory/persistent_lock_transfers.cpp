// The methods of PersistentLockRegistry that copy entries and ends between members.
#include "directory/persistent_lock_registry.hpp"

namespace interlock {
namespace {

// With the longest names and labels, a part stays below kMaxPayloadSize.
constexpr std::uint32_t kMaxSnapshotPartSize = 256;
constexpr int kMaxUnacknowledgedPartCount = 4;
// Most tombstones need no repetition, and are only read.
constexpr std::uint32_t kVisitedTombstonesPerEnd = 16;

std::uint32_t get_part_size(const NodeContext& context) {
  return std::clamp(context.slice_size, 1U, kMaxSnapshotPartSize);
}

}  // namespace

// The ends precede this member's snapshot, which a joiner awaits.
void PersistentLockRegistry::begin_transfers(const View& previous_view) {
  const View& view = context_.view;
  copies_.try_emplace(context_.self);
  const bool has_member_departed = std::ranges::any_of(previous_view.members, [&](MemberId member) {
    return member != MemberId::none && !view.contains(member);
  });
  visit_nodes(get_peers(), [&](NodeId node) {
    const MemberId peer = view.members[node];
    if (!previous_view.contains(peer)) {
      repeat_ends(peer, /*includes_own_ends=*/true);
      begin_snapshot(peer, context_.self);
    } else if (has_member_departed) {
      repeat_ends(peer, /*includes_own_ends=*/false);
    }
  });
  for (const auto& [owner, copy] : copies_) {
    if (!view.contains(owner)) {
      context_.outbox.broadcast(get_peers(), PersistentLockOffer{owner, copy.version});
    }
  }
}

bool PersistentLockRegistry::needs_snapshot(MemberId owner, std::uint64_t version) const {
  const auto copy = copies_.find(owner);
  return owner != context_.self && is_unrecovered(owner) &&
         (copy == copies_.end() || version > copy->second.version);
}

// The offer precedes its sender's reply to any barrier of the epoch. With the restart, the first
// part of the snapshot does too.
void PersistentLockRegistry::handle_message(MemberId sender, const PersistentLockOffer& offer) {
  if (!needs_snapshot(offer.owner, offer.version)) {
    return;
  }
  AcceptedOffer& accepted = accepted_offers_[offer.owner];
  if (!context_.view.contains(accepted.sender) || offer.version > accepted.version) {
    accepted = {sender, offer.version};
    context_.send(sender, PersistentLockDemand{offer.owner});
    barrier_.restart_rounds();
  }
}

void PersistentLockRegistry::handle_message(MemberId sender, const PersistentLockDemand& demand) {
  if (demand.is_acknowledgement) {
    send_next_part({sender, demand.owner});
    update_progress();
    barrier_.run_continuations();
  } else if (copies_.contains(demand.owner)) {
    begin_snapshot(sender, demand.owner);
  }
}

NodeMask PersistentLockRegistry::confirm_snapshots() {
  const auto is_snapshot = [](const auto& entry) { return entry.first.second != MemberId::none; };
  if (std::ranges::any_of(outgoing_transfers_, is_snapshot)) {
    return 0;
  }
  if (confirmation_barrier_ == 0) {
    confirmation_barrier_ = barrier_.start_barrier([] {});
  }
  return barrier_.get_replied_nodes(confirmation_barrier_);
}

void PersistentLockRegistry::begin_snapshot(MemberId receiver, MemberId owner) {
  confirmation_barrier_ = 0;
  outgoing_transfers_[{receiver, owner}] = {};
  for (int count = 0; count < kMaxUnacknowledgedPartCount; ++count) {
    send_next_part({receiver, owner});
  }
}

// A member that has failed during a broadcast may have reached only some of the others.
void PersistentLockRegistry::repeat_ends(MemberId receiver, bool includes_own_ends) {
  const auto [entry, is_new] = outgoing_transfers_.try_emplace({receiver, MemberId::none});
  Transfer& transfer = entry->second;
  transfer = {.includes_own_ends = includes_own_ends || transfer.includes_own_ends};
  if (is_new && send_ends(receiver, transfer)) {
    outgoing_transfers_.erase(entry);
  } else if (is_new) {
    context_.send(receiver, PersistentLockSnapshot());
  }
}

void PersistentLockRegistry::send_next_part(TransferId id) {
  const auto transfer = outgoing_transfers_.find(id);
  if (transfer == outgoing_transfers_.end()) {
    return;
  }
  const auto [receiver, owner] = id;
  const bool is_last = owner == MemberId::none ? send_ends(receiver, transfer->second)
                                               : send_entries(id, transfer->second);
  if (owner == MemberId::none) {
    context_.send(receiver, PersistentLockSnapshot{.is_last = is_last});
  }
  if (is_last) {
    outgoing_transfers_.erase(transfer);
  }
  if (is_last && owner == MemberId::none) {
    barrier_.restart_rounds();  // The receiver's earlier replies do not cover these ends.
  }
}

// This member's own changes reach the receiver between the parts. The copy of a departed owner
// changes its version only as a whole, so its transfer then starts again.
bool PersistentLockRegistry::send_entries(TransferId id, Transfer& transfer) const {
  const auto [receiver, owner] = id;
  const Copy& copy = copies_.at(owner);
  if (std::exchange(transfer.version, copy.version) != copy.version && owner != context_.self) {
    transfer.cursor = {};
  }
  const PersistentLockTable::Entries& entries = copy.locks->get_entries();
  PersistentLockSnapshot part{owner, copy.version};
  auto next = entries.upper_bound(transfer.cursor.get_key());
  for (; next != entries.end() && part.locks.size() < get_part_size(context_); ++next) {
    part.locks.push_back(*next);
  }
  part.is_last = next == entries.end();
  if (!part.is_last) {
    transfer.cursor.set_key(part.locks.back().key);
  }
  context_.send(receiver, part);
  return part.is_last;
}

bool PersistentLockRegistry::send_ends(MemberId receiver, Transfer& transfer) const {
  std::int64_t budget = std::int64_t{get_part_size(context_)} * kMaxUnacknowledgedPartCount *
                        kVisitedTombstonesPerEnd;
  for (auto table = tombstones_.lower_bound(transfer.cursor_owner); table != tombstones_.end();
       ++table) {
    if (std::exchange(transfer.cursor_owner, table->first) != table->first) {
      transfer.cursor = {};
    }
    const PersistentLockTable::Entries& entries = table->second.get_entries();
    for (auto entry = entries.upper_bound(transfer.cursor.get_key()); entry != entries.end();
         ++entry) {
      const bool is_repeated = !context_.view.contains(entry->sender) ||
                               (entry->sender == context_.self && transfer.includes_own_ends);
      if (is_repeated) {
        context_.send(receiver, PersistentLockEnd{entry->key});
      }
      budget -= is_repeated ? kVisitedTombstonesPerEnd : 1;
      if (budget <= 0) {
        transfer.cursor.set_key(entry->key);
        return false;
      }
    }
  }
  return true;
}

bool PersistentLockRegistry::receive_part(MemberId sender, const PersistentLockSnapshot& part) {
  if (part.owner != MemberId::none && !needs_snapshot(part.owner, part.version)) {
    return false;
  }
  Copy& copy = incomplete_snapshots_[{sender, part.owner}];
  if (copy.version != part.version && sender != part.owner) {
    copy = {};
  }
  copy.version = part.version;
  const auto tombstones = tombstones_.find(part.owner);
  for (const PersistentLock& lock : part.locks) {
    if (tombstones == tombstones_.end() || !tombstones->second.contains(lock.key)) {
      copy.locks->apply_change(lock);
    }
  }
  if (part.is_last && part.owner != MemberId::none) {
    copies_.insert_or_assign(part.owner, std::move(copy));
  }
  return !part.is_last;
}

void PersistentLockRegistry::update_progress() {
  const View& view = context_.view;
  const auto repeats_ends = [](const auto& entry) { return entry.first.second == MemberId::none; };
  barrier_.set_suspended(!incomplete_snapshots_.empty() ||
                         std::ranges::any_of(outgoing_transfers_, repeats_ends));
  const auto lacks_member = [&](MemberId member) {
    return member != MemberId::none && !has_delivered_locks(member);
  };
  const auto lacks_departure = [this](const Departure& departure) {
    return departure.needs_recovery && !has_delivered_locks(departure.member);
  };
  is_complete_ =
      is_complete_ || get_peers() == 0 ||
      (incomplete_snapshots_.empty() && std::ranges::none_of(view.members, lacks_member) &&
       std::ranges::none_of(view.departures, lacks_departure));
}

}  // namespace interlock
