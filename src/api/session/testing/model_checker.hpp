// Runs a few short threads under every schedule, on a memory with store buffers.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

namespace interlock::detail {

// A store that is not sequentially consistent waits in its thread's buffer, and reaches the memory
// at any later step. Stores to different words may do so in any order. A sequentially consistent
// store and a compare-and-swap first empty the buffer. Loads are not reordered with each other.
//
// A thread is a function of the values that it has read. To advance it by one access, the checker
// runs it from its start with the earlier results, and interrupts it at the following access.
class ModelChecker {
 public:
  using Memory = std::map<const void*, std::uint64_t>;
  using Thread = std::function<std::uint64_t()>;
  using Results = std::vector<std::uint64_t>;  // One for each thread.

  // Replaces std::atomic. With `WeakensStores`, every store is buffered.
  template <bool WeakensStores>
  struct Word {
    std::uint64_t load(std::memory_order /*order*/) const {
      return current->run_access([this](Memory& memory, StoreBuffer& buffer) {
        const auto store = std::find_if(buffer.rbegin(), buffer.rend(),
                                        [this](const auto& entry) { return entry.first == this; });
        return store != buffer.rend() ? store->second : memory[this];
      });
    }
    void store(std::uint64_t value, std::memory_order order) {
      current->run_access([&](Memory& memory, StoreBuffer& buffer) {
        buffer.emplace_back(this, value);
        if (order == std::memory_order_seq_cst && !WeakensStores) {
          flush_buffer(memory, buffer);
        }
        return value;
      });
    }
    bool compare_exchange_strong(std::uint64_t expected, std::uint64_t value) {
      return expected == current->run_access([&](Memory& memory, StoreBuffer& buffer) {
        flush_buffer(memory, buffer);
        return std::exchange(memory[this], memory[this] == expected ? value : memory[this]);
      });
    }
  };

  // Returns each combination of results that some schedule produces.
  static std::set<Results> list_outcomes(const std::vector<Thread>& threads, const Memory& memory) {
    std::set<Results> outcomes;
    std::set<State> visited_states;
    std::vector<State> stack{{memory, std::vector<ThreadState>(threads.size())}};
    while (!stack.empty()) {
      const auto [state, is_new] = visited_states.insert(std::move(stack.back()));
      stack.pop_back();
      Results results;
      for (std::size_t index = 0; is_new && index < threads.size(); ++index) {
        add_store_steps(*state, index, stack);
        if (state->threads[index].is_finished) {
          results.push_back(state->threads[index].result);
        } else {
          ModelChecker(stack.emplace_back(*state), index).run_step(threads[index]);
        }
      }
      if (results.size() == threads.size()) {
        outcomes.insert(results);
      }
    }
    return outcomes;
  }

 private:
  using StoreBuffer = std::vector<std::pair<const void*, std::uint64_t>>;
  struct ThreadState {
    std::vector<std::uint64_t> access_results;
    StoreBuffer buffer;
    bool is_finished = false;
    std::uint64_t result = 0;
    auto operator<=>(const ThreadState&) const = default;
  };
  struct State {
    Memory memory;
    std::vector<ThreadState> threads;
    auto operator<=>(const State&) const = default;
  };
  struct Interruption {};

  ModelChecker(State& state, std::size_t index)
      : memory_(state.memory), thread_(state.threads[index]) {}

  static void flush_buffer(Memory& memory, StoreBuffer& buffer) {
    for (const auto& [word, value] : std::exchange(buffer, {})) {
      memory[word] = value;
    }
  }

  // Adds a state for the oldest buffered store to each word.
  static void add_store_steps(const State& state, std::size_t index, std::vector<State>& stack) {
    const StoreBuffer& buffer = state.threads[index].buffer;
    for (auto store = buffer.begin(); store != buffer.end(); ++store) {
      if (std::ranges::find(buffer, store->first, &StoreBuffer::value_type::first) == store) {
        State& next = stack.emplace_back(state);
        next.memory[store->first] = store->second;
        next.threads[index].buffer.erase(next.threads[index].buffer.begin() +
                                         (store - buffer.begin()));
      }
    }
  }

  void run_step(const Thread& run_thread) {
    current = this;
    try {
      thread_.result = run_thread();
      thread_.is_finished = true;
    } catch (const Interruption&) {
    }
    current = nullptr;
  }

  std::uint64_t run_access(const std::function<std::uint64_t(Memory&, StoreBuffer&)>& access) {
    if (access_index_ == thread_.access_results.size()) {
      if (std::exchange(has_stepped_, true)) {
        throw Interruption();
      }
      thread_.access_results.push_back(access(memory_, thread_.buffer));
    }
    return thread_.access_results[access_index_++];
  }

  static inline ModelChecker* current = nullptr;

  Memory& memory_;
  ThreadState& thread_;
  std::size_t access_index_ = 0;
  bool has_stepped_ = false;
};

}  // namespace interlock::detail
