#include "deadlock/testing/scenario.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <boost/dynamic_bitset.hpp>
#include <numeric>
#include <random>

#include "lock/mode.hpp"

namespace interlock::deadlock {
namespace {

LockSpec make_lock(std::uint64_t transaction, std::string name, std::optional<Mode> held_mode,
                   std::optional<Mode> requested_mode) {
  return {transaction, std::move(name), held_mode, requested_mode,
          static_cast<NodeId>(transaction % kScenarioNodeCount)};
}

std::string make_row_name(std::uint64_t number) { return fmt::format("row/{}", number); }

bool is_queued_ahead(const Scenario& scenario, std::size_t first, std::size_t second) {
  return scenario[first].requested_mode && std::pair(!scenario[first].held_mode, first) <
                                               std::pair(!scenario[second].held_mode, second);
}

}  // namespace

std::ostream& operator<<(std::ostream& stream, const LockSpec& lock) {
  return stream << fmt::format("\n{{transaction={} name={} held={} requested={} node={} cost={}}}",
                               lock.transaction, lock.name,
                               lock.held_mode ? get_mode_name(*lock.held_mode) : "-",
                               lock.requested_mode ? get_mode_name(*lock.requested_mode) : "-",
                               lock.node, lock.victim_cost);
}

std::ostream& operator<<(std::ostream& stream, const DenseShape& shape) {
  return stream << fmt::format("{{transactions={} requests={} rows={} modes={}}}",
                               shape.transaction_count, shape.request_count, shape.row_count,
                               shape.modes.size());
}

LockSpec make_hold(std::uint64_t transaction, std::string name, Mode mode) {
  return make_lock(transaction, std::move(name), mode, std::nullopt);
}

LockSpec make_wait(std::uint64_t transaction, std::string name, Mode mode) {
  return make_lock(transaction, std::move(name), std::nullopt, mode);
}

LockSpec make_conversion(std::uint64_t transaction, std::string name, Mode held_mode,
                         Mode requested_mode) {
  return make_lock(transaction, std::move(name), held_mode, requested_mode);
}

Scenario make_ring(std::uint64_t first_transaction, std::size_t length) {
  Scenario scenario;
  for (std::size_t index = 0; index < length; ++index) {
    const std::uint64_t transaction = first_transaction + index;
    scenario.push_back(make_hold(transaction, make_row_name(transaction)));
    scenario.push_back(
        make_wait(transaction, make_row_name(first_transaction + (index + 1) % length)));
  }
  return scenario;
}

Scenario make_converter_group(std::uint64_t first_transaction, std::size_t converter_count) {
  Scenario scenario;
  for (std::size_t index = 0; index < converter_count; ++index) {
    scenario.push_back(make_conversion(first_transaction + index, make_row_name(first_transaction),
                                       Mode::PR, Mode::EX));
  }
  return scenario;
}

Scenario make_disjoint_cycles(std::size_t cycle_count) {
  Scenario scenario;
  for (std::size_t index = 0; index < cycle_count; ++index) {
    scenario = concatenate_scenarios(std::move(scenario), make_ring(1 + 2 * index, 2));
  }
  return scenario;
}

Scenario make_cycle_behind_waiters(std::size_t waiter_count) {
  Scenario scenario;
  for (std::size_t index = 0; index < waiter_count; ++index) {
    scenario.push_back(make_wait(3 + index, make_row_name(1)));
  }
  return concatenate_scenarios(std::move(scenario), make_ring(1, 2));
}

Scenario make_cycle_through_large_transaction(std::size_t lock_count) {
  Scenario scenario;
  for (std::size_t index = 0; index < lock_count; ++index) {
    scenario.push_back(make_hold(2, make_row_name(3 + index)));
  }
  return concatenate_scenarios(std::move(scenario), make_ring(1, 2));
}

Scenario make_ring_of_groups(std::size_t group_count, std::size_t group_size) {
  Scenario scenario;
  for (std::uint64_t transaction = 1; transaction <= group_count * group_size; ++transaction) {
    scenario.push_back(make_hold(transaction, make_row_name(transaction % group_count), Mode::PR));
    scenario.push_back(make_wait(transaction, make_row_name((transaction + 1) % group_count)));
  }
  return scenario;
}

Scenario make_random_waits(std::size_t transaction_count) {
  Scenario scenario;
  std::mt19937_64 generator(transaction_count);
  for (std::uint64_t transaction = 1; transaction <= transaction_count; ++transaction) {
    for (int count = 0; count < 3; ++count) {
      scenario.push_back(
          make_hold(transaction, make_row_name(generator() % transaction_count), Mode::PR));
    }
    scenario.push_back(make_wait(transaction, make_row_name(generator() % transaction_count)));
  }
  return scenario;
}

Scenario make_torus(std::size_t width) {
  std::vector<std::uint64_t> transactions(width * width);
  std::iota(transactions.begin(), transactions.end(), 1);
  std::shuffle(transactions.begin(), transactions.end(), std::mt19937_64(width));
  Scenario scenario;
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    for (const std::size_t neighbor :
         {index - index % width + (index + 1) % width, (index + width) % transactions.size()}) {
      scenario.push_back(make_hold(transactions[neighbor], make_row_name(index), Mode::PR));
    }
    scenario.push_back(make_wait(transactions[index], make_row_name(index)));
  }
  return scenario;
}

Scenario make_dense_waits(const DenseShape& shape) {
  Scenario scenario;
  std::mt19937_64 generator(shape.seed);
  for (std::uint64_t transaction = 1; transaction <= shape.transaction_count; ++transaction) {
    const std::uint32_t cost = generator() % shape.cost_count;
    for (std::size_t index = 0; index < shape.request_count; ++index) {
      const std::size_t offset = generator() % (shape.row_count / shape.request_count);
      scenario.push_back(
          make_wait(transaction, make_row_name(offset * shape.request_count + index)));
      scenario.back().requested_mode = shape.modes[generator() % shape.modes.size()];
      scenario.back().victim_cost = cost;
    }
  }
  std::shuffle(scenario.begin(), scenario.end(), generator);
  return scenario;
}

Scenario make_self_blocked_group(std::size_t group_size) {
  Scenario scenario;
  for (std::uint64_t transaction = 1; transaction <= group_size; ++transaction) {
    scenario.push_back(make_hold(transaction, make_row_name(0), Mode::PR));
    scenario.push_back(make_wait(transaction, make_row_name(0)));
  }
  return scenario;
}

Scenario concatenate_scenarios(Scenario first, const Scenario& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

IndexSet list_awaited_requests(const Scenario& scenario, std::size_t index) {
  IndexSet requests;
  const std::optional<Mode> requested_mode = scenario[index].requested_mode;
  for (std::size_t other = 0; other < scenario.size(); ++other) {
    if (!requested_mode || other == index || scenario[other].name != scenario[index].name) {
      continue;
    }
    const bool is_ahead = is_queued_ahead(scenario, other, index);
    if (is_ahead) {
      requests.insert(other);
    }
    const auto mode = is_ahead ? scenario[other].requested_mode : scenario[other].held_mode;
    if (are_compatible(mode.value_or(Mode::NL), *requested_mode)) {
      continue;
    }
    for (std::size_t pending = 0; pending < scenario.size(); ++pending) {
      if (scenario[pending].requested_mode &&
          scenario[pending].transaction == scenario[other].transaction) {
        requests.insert(pending);
      }
    }
  }
  return requests;
}

IndexSet list_requests_on_cycles(const Scenario& scenario, const IndexSet& excluded_requests) {
  std::vector reachable(scenario.size(), boost::dynamic_bitset<>(scenario.size()));
  for (std::size_t index = 0; index < scenario.size(); ++index) {
    if (!excluded_requests.contains(index)) {
      for (const std::size_t target : list_awaited_requests(scenario, index)) {
        reachable[index].set(target);
      }
    }
  }
  // Warshall's transitive closure.
  for (std::size_t middle = 0; middle < scenario.size(); ++middle) {
    for (boost::dynamic_bitset<>& targets : reachable) {
      if (targets[middle]) {
        targets |= reachable[middle];
      }
    }
  }
  IndexSet requests;
  for (std::size_t index = 0; index < scenario.size(); ++index) {
    if (reachable[index][index]) {
      requests.insert(index);
    }
  }
  return requests;
}

bool is_cheapest_on_a_cycle(const Scenario& scenario, std::size_t index) {
  IndexSet reached;
  for (std::vector<std::size_t> pending{index}; !pending.empty() && !reached.contains(index);) {
    const IndexSet targets = list_awaited_requests(scenario, pending.back());
    pending.pop_back();
    for (const std::size_t target : targets) {
      if (scenario[target].victim_cost >= scenario[index].victim_cost &&
          reached.insert(target).second) {
        pending.push_back(target);
      }
    }
  }
  return reached.contains(index);
}

}  // namespace interlock::deadlock
