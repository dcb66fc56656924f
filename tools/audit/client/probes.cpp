// Each incarnation holds its pages until it ends, and keeps writing a beacon to the disk:
// sequence * 2 + whether it holds all its pages. Whoever is granted one of those pages has proof
// that the incarnation is fenced, so its beacon must not advance again. That needs no clock.
#include "names.hpp"
#include "workload.hpp"

namespace audit {
namespace {

using interlock::Incarnation;
using interlock::Mode;

constexpr int kLoaderCount = 256;
constexpr int kCachedLockCount = 16;
constexpr int kProbeSessionCount = 16;
constexpr int kHeldValueCount = 16;

Request get_page_request(const Workload& workload, std::int64_t index) {
  return {
      .mode = index % 3 == 0 ? Mode::EX : Mode::PR,
      .is_persistent = index % workload.persistent_interval == 1 % workload.persistent_interval};
}

std::string get_page_name(const Workload& workload, Incarnation owner, std::int64_t index) {
  return fmt::format(
      "{}{}/{}", get_page_request(workload, index).is_persistent ? kPersistentPagePrefix : "page/",
      owner.number, index);
}

// Records whether the recovery of `owner` had completed when one of its retained pages was granted.
Task record_recovery_mark(Driver& driver, const Workload& workload, Incarnation owner,
                          std::int64_t page_index) {
  const Request request = get_page_request(workload, page_index);
  if (request.mode != Mode::EX && !request.is_persistent) {
    co_return;
  }
  std::uint64_t mark = 0;
  DiskOperation read = driver.read_words(kRecoveryMarkIndex + owner.number, {&mark, 1});
  const bool is_read = co_await read;
  if (is_read) {
    driver.recorder.write_record("recovery_mark", read_clock(), owner.number, mark, page_index);
  }
}

Task load_pages(Driver& driver, const Workload& workload, int first_index, int& loaded_count) {
  for (int index = first_index; index < workload.page_count;) {
    TrackedLock lock(driver, nullptr, get_page_name(workload, driver.incarnation, index),
                     Role::ordered, index % workload.sampling_interval == 0);
    co_await lock.request_mode(get_page_request(workload, index));
    if (lock.is_granted()) {
      lock.detach_lock();
      ++loaded_count;
      index += kLoaderCount;
    } else {
      co_await driver.sleep_for(100 * kMillisecond);
    }
  }
}

Task write_beacons(Driver& driver, const Workload& workload) {
  int loaded_count = 0;
  for (int index = 0; index < kLoaderCount; ++index) {
    driver.start_task(load_pages(driver, workload, index, loaded_count));
  }
  for (std::uint64_t sequence = 1;; ++sequence) {
    std::uint64_t word = sequence * 2 + (loaded_count == workload.page_count ? 1 : 0);
    const Time submit_time = read_clock();
    DiskOperation write = driver.write_word(kBeaconIndex + driver.incarnation.number, word);
    const bool is_written = co_await write;
    if (is_written) {
      driver.recorder.write_record("beacon", read_clock(), word, submit_time);
    }
    co_await driver.sleep_for(50 * kMillisecond);
  }
}

// Try-locks random pages, recorded or not, of every incarnation that this node knows.
Task contest_pages(Driver& driver, const Workload& workload) {
  while (true) {
    co_await driver.sleep_for(50 * kMillisecond);
    interlock::Membership membership = driver.node.get_membership();
    std::vector<Incarnation>& owners = membership.unrecovered;
    if (owners.empty() || driver.draw_below(2) == 0) {
      owners.insert(owners.end(), membership.members.begin(), membership.members.end());
      owners.push_back(driver.incarnation);
    }
    const Incarnation owner = owners[driver.draw_below(std::ssize(owners))];
    std::uint64_t beacon = 0;
    co_await driver.read_words(kBeaconIndex + owner.number, {&beacon, 1});
    for (int count = 0; count < 4 && beacon % 2 == 1; ++count) {
      const std::int64_t index = driver.draw_below(workload.page_count);
      TrackedLock lock(driver, nullptr, get_page_name(workload, owner, index), Role::ordered);
      co_await lock.request_mode({Mode::EX, 0, true});
      if (lock.is_granted()) {
        co_await record_recovery_mark(driver, workload, owner, index);
        co_await record_final_beacon(driver, owner, "page");
      }
    }
  }
}

// A lock outside any transaction. It keeps EX until a blocking notice, so a lost notice stalls
// the other nodes.
Task cache_lock(Driver& driver, int index) {
  TrackedLock lock(driver, nullptr, fmt::format("cache/{}", index), Role::cached);
  while (true) {
    co_await driver.sleep_at_most(kSecond);
    const Mode mode = driver.draw_below(2) == 0 ? Mode::EX : Mode::PR;
    co_await lock.request_mode({mode});
    if (!lock.is_granted()) {
      continue;
    }
    if (mode == Mode::EX) {
      lock.increment_value();
    }
    co_await lock.prefetch_release_at_random();
    co_await driver.wait_until([&] { return lock.has_blocking_notice(); },
                               mode == Mode::EX ? Driver::kNoTimeout : kSecond);
    co_await lock.convert_down(Mode::NL);
  }
}

// Uncontended requests, whose whole delay is the cluster's: a new name, a conversion, and a
// try-lock after an acknowledged release.
Task probe_delay(Driver& driver) {
  while (true) {
    TrackedLock lock(driver, nullptr, fmt::format("probe/{}", driver.random()), Role::probe);
    co_await lock.request_mode({Mode::PR, driver.draw_below(4) == 0 ? 200 * kMillisecond : 0});
    co_await driver.sleep_at_most(kSecond);
    co_await lock.request_mode({Mode::EX});
    co_await lock.release_with_acknowledgement();
    if (lock.is_release_acknowledged()) {
      co_await lock.request_mode({Mode::EX, 0, true});
    }
  }
}

// Writes a value, keeps PR, and reads the value with new locks. No change of master may lose it.
Task hold_value(Driver& driver, int home_node) {
  const std::uint64_t word = driver.random() | 1;
  const std::string name = fmt::format("@{}/held/{}", home_node, word);
  TrackedLock holder(driver, nullptr, name, Role::ordered);
  while (!holder.is_granted()) {
    co_await driver.sleep_at_most(kSecond);
    co_await holder.request_mode({Mode::EX});
  }
  holder.write_value(word, 0);
  co_await holder.convert_down(Mode::PR);
  while (holder.is_granted()) {
    co_await driver.sleep_at_most(kSecond);
    TrackedLock reader(driver, nullptr, name, Role::ordered);
    const interlock::Membership membership = driver.node.get_membership();
    co_await reader.request_mode({Mode::PR});
    const auto value = reader.is_granted() ? reader.read_value() : std::nullopt;
    if (reader.is_granted() && driver.node.is_lease_valid()) {
      const bool has_rebuilt =
          membership.is_rebuilding || driver.node.get_membership().epoch != membership.epoch;
      driver.recorder.write_record("held_value", read_clock(), name, word, value ? (*value)[0] : 0,
                                   has_rebuilt ? 1 : 0);
    }
  }
}

// Reads the value of a new name, writes it, invalidates it, and reads it again.
Task invalidate_value(Driver& driver, const Workload&) {
  const std::string name = fmt::format("invalid/{}", driver.random());
  TrackedLock keeper(driver, nullptr, name, Role::probe);
  co_await keeper.request_mode({Mode::NL});
  for (int step = 0; step < 3; ++step) {
    TrackedLock lock(driver, nullptr, name, Role::ordered);
    co_await lock.request_mode({Mode::EX});
    if (!lock.is_granted()) {
      co_return;
    }
    if (step != 1) {
      driver.recorder.write_record("invalid_value", read_clock(), name, lock.read_value() ? 1 : 0);
    }
    lock.write_value(1, 0);
    lock.release_lock(nullptr, step == 1);
    co_await driver.sleep_at_most(200 * kMillisecond);
  }
}

}  // namespace

Task record_final_beacon(Driver& driver, Incarnation departed, std::string_view cause) {
  std::uint64_t beacon = 0;
  DiskOperation read = driver.read_words(kBeaconIndex + departed.number, {&beacon, 1});
  const bool is_read = co_await read;
  if (is_read) {
    driver.recorder.write_record("final_beacon", read_clock(), departed.number, beacon, cause);
  }
}

void start_pages(Driver& driver, const Workload& workload) {
  driver.start_task(write_beacons(driver, workload));
  driver.start_task(contest_pages(driver, workload));
}

void start_probes(Driver& driver, const Workload& workload) {
  driver.start_task(repeat_scenario(driver, workload, invalidate_value));
  for (int index = 0; index < kHeldValueCount; ++index) {
    driver.start_task(hold_value(driver, index % workload.node_count));
  }
  for (int index = 0; index < kCachedLockCount; ++index) {
    driver.start_task(cache_lock(driver, index));
  }
  for (int index = 0; index < kProbeSessionCount; ++index) {
    driver.start_task(probe_delay(driver));
  }
}

}  // namespace audit
