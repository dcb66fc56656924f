// Lock states for tests and benchmarks, and a brute-force model of their wait-for graph.
#pragma once

#include <interlock/types.hpp>
#include <optional>
#include <ostream>
#include <set>
#include <string>
#include <vector>

namespace interlock::deadlock {

struct LockSpec {
  std::uint64_t transaction = 0;  // A higher number made its first request later.
  std::string name;
  std::optional<Mode> held_mode;
  std::optional<Mode> requested_mode;
  NodeId node = 0;
  std::uint32_t victim_cost = 0;
};

std::ostream& operator<<(std::ostream& stream, const LockSpec& lock);

// Requests arrive in index order, after every held mode has been granted.
using Scenario = std::vector<LockSpec>;
using IndexSet = std::set<std::size_t>;

inline constexpr NodeId kScenarioNodeCount = 4;

// These put the lock on node `transaction` modulo kScenarioNodeCount.
LockSpec make_hold(std::uint64_t transaction, std::string name, Mode mode = Mode::EX);
LockSpec make_wait(std::uint64_t transaction, std::string name, Mode mode = Mode::EX);
LockSpec make_conversion(std::uint64_t transaction, std::string name, Mode held_mode,
                         Mode requested_mode);

// Each transaction from `first_transaction` on holds one row and waits for the next one's.
Scenario make_ring(std::uint64_t first_transaction, std::size_t length);
Scenario make_converter_group(std::uint64_t first_transaction, std::size_t converter_count);
Scenario make_disjoint_cycles(std::size_t cycle_count);
// Transactions 1 and 2 form a cycle, and `waiter_count` others are queued between them.
Scenario make_cycle_behind_waiters(std::size_t waiter_count);
// Transactions 1 and 2 form a cycle, and transaction 2 holds `lock_count` more locks.
Scenario make_cycle_through_large_transaction(std::size_t lock_count);
// Each group holds one table in PR, and waits for the next group's table in EX.
Scenario make_ring_of_groups(std::size_t group_count, std::size_t group_size);
// Each transaction holds 3 rows in PR and waits for one in EX, all drawn from `transaction_count`.
Scenario make_random_waits(std::size_t transaction_count);
// A square grid of transactions in a random order, whose opposite sides are joined. Each waits for
// a row that its right and lower neighbors hold in PR.
Scenario make_torus(std::size_t width);
// Each transaction requests `request_count` of `row_count` rows at once, in one of `modes`, and the
// requests arrive in a random order. Victim costs are drawn from `cost_count` values.
struct DenseShape {
  std::size_t transaction_count = 0;
  std::size_t request_count = 0;
  std::size_t row_count = 0;
  std::vector<Mode> modes{Mode::EX};
  std::uint32_t cost_count = 1;
  std::uint64_t seed = 0;
};
std::ostream& operator<<(std::ostream& stream, const DenseShape& shape);
Scenario make_dense_waits(const DenseShape& shape);
// Transactions that each hold one table in PR, and request a second lock on it in EX.
Scenario make_self_blocked_group(std::size_t group_size);
Scenario concatenate_scenarios(Scenario first, const Scenario& second);

// Returns the requests that the request at `index` waits for, by the definition of the graph.
IndexSet list_awaited_requests(const Scenario& scenario, std::size_t index);
// Returns the requests that lie on a cycle which avoids `excluded_requests`.
IndexSet list_requests_on_cycles(const Scenario& scenario, const IndexSet& excluded_requests = {});
// Whether the request at `index` lies on a cycle that has no lower victim cost.
bool is_cheapest_on_a_cycle(const Scenario& scenario, std::size_t index);

}  // namespace interlock::deadlock
