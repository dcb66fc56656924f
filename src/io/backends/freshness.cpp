#include "backends/freshness.hpp"

#include <fmt/core.h>

#include <future>

#include "backends/operator_storage.hpp"
#include "backends/storage_settings.hpp"
#include "base/status_macros.hpp"
#include "protocol/codec.hpp"
#include "protocol/fencing_clock.hpp"
#include "voter/quorum_arbiter.hpp"
#include "voter/stamp_table.hpp"

namespace interlock::backends {
namespace {

using arbiter::RecordPosition;
using arbiter::Stamps;

// A read of a local file may see a part of a concurrent write.
constexpr int kMaxReadCount = 3;

std::string format_reset_advice(std::uint32_t used_epoch) {
  return fmt::format("Reset them, with `--highest-token {}` or more",
                     FencingToken{used_epoch + 1} << FencingClock::kCounterBitCount);
}

// A departure replaces earlier ones of its node, whose fence it includes.
bool is_listed(const MembershipRecord& record, MemberId writer) {
  const MemberEntry* member = record.find_member(get_node(writer));
  return (member != nullptr && member->id == writer) ||
         std::ranges::any_of(record.departures, [writer](const Departure& departure) {
           return get_node(departure.member) == get_node(writer) && departure.member >= writer;
         });
}

// Changes after a reversion can raise the record's position past that of each stamp.
Status verify_writers(const FreshnessReaders& readers, const MembershipRecord& record,
                      const Stamps& stored) {
  for (const arbiter::Stamp& stamp : stored) {
    const Result<bool> is_known =
        is_listed(record, stamp.writer) ? true : readers.is_fenced_by_voters(stamp.writer);
    INTERLOCK_RETURN_IF_ERROR(is_known.get_status());
    if (!*is_known) {
      return {kStaleCode,
              fmt::format("the storage has a stamp of node {}, incarnation {}, which the voters "
                          "neither list nor fence, so the voters were reverted. {}",
                          get_node(stamp.writer), get_incarnation_number(stamp.writer),
                          format_reset_advice(record.epoch))};
    }
  }
  return {};
}

Status verify_settings(const MembershipRecord& record, const StorageSettings& settings) {
  const LockspaceTable& stored = settings.lockspaces;
  const LockspaceTable& table = record.lockspaces.value;
  if (record.protocol_version >= settings.protocol_version &&
      (stored.is_empty() ||
       (stored.marker == table.marker && stored.definitions.size() <= table.definitions.size()))) {
    return {};
  }
  return {kStaleCode,
          fmt::format("the storage needs protocol version {} and its {} lockspaces, which the "
                      "voters' membership record lacks, as after `reset-voters` of 0.5.0. {}",
                      settings.protocol_version, stored.get_lockspace_count(),
                      format_reset_advice(record.epoch))};
}

class BlockingVoters {
 public:
  BlockingVoters(ClusterConfig config, Duration timeout) : timeout_(timeout) {
    config.timing.suspicion_timeout = std::max(config.timing.suspicion_timeout, 2 * timeout);
    voters_ = voter::open_quorum_arbiter(config);
  }

  // The result lacks read_stamp_area.
  FreshnessReaders make_readers() {
    return {.read_voter_stamps = [this]() -> Result<Stamps> {
              const Result<ControlReply> reply = exchange_stamps(MemberId::none);
              INTERLOCK_RETURN_IF_ERROR(reply.get_status());
              return decode<Stamps>(reply->bytes);
            },
            .read_record =
                [this] {
                  return run_request([this](auto callback) {
                    voters_->submit_request({.operation = ControlOperation::read_record},
                                            std::move(callback));
                  });
                },
            .is_fenced_by_voters = [this](MemberId member) -> Result<bool> {
              const Result<ControlReply> reply = exchange_stamps(member);
              INTERLOCK_RETURN_IF_ERROR(reply.get_status());
              return reply->outcome == ControlOutcome::fenced;
            }};
  }

 private:
  Result<ControlReply> exchange_stamps(MemberId issuer) {
    return run_request(
        [&](auto callback) { voters_->exchange_stamps(issuer, {}, std::move(callback)); });
  }

  Result<ControlReply> run_request(
      const std::function<void(shared_storage::Arbiter::ReplyCallback)>& start) {
    const auto promise = std::make_shared<std::promise<ControlReply>>();
    std::future<ControlReply> future = promise->get_future();
    start([promise](ControlReply reply) { promise->set_value(std::move(reply)); });
    ControlReply reply = future.wait_for(timeout_) == std::future_status::ready
                             ? future.get()
                             : ControlReply{0, ControlOutcome::unavailable, 0, "timed out"};
    if (reply.outcome == ControlOutcome::unavailable) {
      return Status(StatusCode::io_error, "cannot use the voters: " + reply.bytes);
    }
    return reply;
  }

  const Duration timeout_;
  std::unique_ptr<voter::QuorumArbiter> voters_;
};

}  // namespace

Result<std::string> read_required_stamps(const std::function<Result<std::string>()>& read_slots,
                                         const Stamps& required, std::string_view cluster_id) {
  for (int read_count = 1;; ++read_count) {
    Result<std::string> slots = read_slots();
    INTERLOCK_RETURN_IF_ERROR(slots.get_status());
    const std::optional<arbiter::Stamp> missing = arbiter::find_missing_stamp(
        required, voter::decode_stamp_table(*slots, shared_storage::kStampSlotSize, cluster_id));
    if (!missing) {
      return slots;
    }
    if (read_count == kMaxReadCount) {
      return Status(
          kStaleCode,
          fmt::format(
              "the storage is an older copy or a clone: it lacks stamp {} of node {}, incarnation "
              "{}. Attach the cluster's current storage. To continue with this one, reset the "
              "voters",
              missing->count, get_node(missing->writer), get_incarnation_number(missing->writer)));
    }
  }
}

Status make_reversion_error(RecordPosition position, std::string_view witness,
                            RecordPosition seen) {
  return {kStaleCode,
          fmt::format("the voters' membership record has epoch {} and revision {}, but {} has "
                      "epoch {} and revision {}, so the voters were reverted. {}",
                      position.epoch, position.revision, witness, seen.epoch, seen.revision,
                      format_reset_advice(seen.epoch))};
}

Result<RecordPosition> verify_freshness(const FreshnessReaders& readers,
                                        std::string_view cluster_id) try {
  const Result<Stamps> required = readers.read_voter_stamps();
  INTERLOCK_RETURN_IF_ERROR(required.get_status());
  const Result<std::string> area =
      read_required_stamps(readers.read_stamp_area, *required, cluster_id);
  INTERLOCK_RETURN_IF_ERROR(area.get_status());
  const Result<ControlReply> reply = readers.read_record();
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  const MembershipRecord record =
      reply->revision == 0 ? MembershipRecord() : decode_record(reply->bytes);
  const RecordPosition position{record.epoch, reply->revision};
  const Stamps stored =
      voter::decode_stamp_table(*area, shared_storage::kStampSlotSize, cluster_id);
  const RecordPosition stored_position = arbiter::find_highest_position(stored);
  if (stored_position > position) {
    return make_reversion_error(position, "the storage", stored_position);
  }
  INTERLOCK_RETURN_IF_ERROR(verify_writers(readers, record, stored));
  // Nodes of 0.5.0 write no settings, so earlier ones may be from before a reset by that release.
  if (const std::optional<StorageSettings> settings = find_newest_settings(*area, cluster_id);
      settings && settings->position >= stored_position) {
    if (settings->position > position) {  // A command has stored them.
      return make_reversion_error(position, "the storage", settings->position);
    }
    INTERLOCK_RETURN_IF_ERROR(verify_settings(record, *settings));
  }
  return position;
} catch (const ProtocolError& error) {
  return Status(kStaleCode, error.what());
}

Result<Stamps> read_voter_stamps(const ClusterConfig& config, Duration timeout) {
  return BlockingVoters(config, timeout).make_readers().read_voter_stamps();
}

Status verify_freshness(const ClusterConfig& config, Duration timeout, const Stamps& required,
                        const std::string& stamp_area) {
  BlockingVoters voters(config, timeout);
  FreshnessReaders readers = voters.make_readers();
  readers.read_voter_stamps = [&required] { return required; };
  readers.read_stamp_area = [&stamp_area] { return stamp_area; };
  return verify_freshness(readers, config.cluster_id).get_status();
}

Status verify_freshness(const ClusterConfig& config, Duration timeout) {
  BlockingVoters voters(config, timeout);
  OperatorStorage storage(config, timeout);
  FreshnessReaders readers = voters.make_readers();
  readers.read_stamp_area = [&storage] { return storage.read_stamp_area(); };
  return verify_freshness(readers, config.cluster_id).get_status();
}

}  // namespace interlock::backends
