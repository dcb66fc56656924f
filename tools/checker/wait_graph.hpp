// The wait-for graph over a span of time, and the search for a cycle that existed at one instant.
//
// Records bound each real interval from inside and from outside. A victim is wrong only if even the
// outer bounds give it no cycle; a cycle lasted too long only if the inner bounds show it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <list>
#include <span>

#include "checker/timeline.hpp"

namespace interlock::checker {

// Includes both ends.
struct Interval {
  MonotonicTime begin = kNever;
  MonotonicTime end = kNever;
};

// A request, or the hold that results from it. Both have the same request_number.
struct LockSpan {
  std::uint64_t request_number = 0;
  LockKey key;
  std::uint64_t resource = 0;
  history::KeySet keys = 0;
  std::uint64_t transaction = 0;
  Mode mode = Mode::NL;
  Interval possible;  // Begins with the request call.
  Interval certain;   // Begins with `queued` for a request, and with `granted` for a hold.

  // For a span of the same resource.
  bool overlaps(const LockSpan& other) const {
    return keys == other.keys || (keys & other.keys) != 0;
  }
};

struct Request : LockSpan {
  std::string name;
  bool is_conversion = false;
  bool is_unexplained_victim = false;  // No other victim's cycle may pass through it.
  bool is_on_reported_cycle = false;
};

enum class GraphKind : std::uint8_t {
  possible,    // Every edge that may have existed.
  persistent,  // Every edge that had certainly existed for longer than kDeadlockLimit.
};

struct SearchResult {
  std::vector<Request*> cycle;  // Empty if none was found.
  MonotonicTime time;           // An instant at which the cycle existed.
  bool is_abandoned = false;    // The search reached its step limit.
};

// Refers to the spans that it was built from. Building it and each instant of a search are linear.
class WaitGraph {
 public:
  // `requests` are in call order. The client of file i had received every event from before
  // progress_times[i].
  WaitGraph(GraphKind kind, std::list<Request>& requests, const std::list<LockSpan>& holds,
            std::span<const MonotonicTime> progress_times);

  // Searches for a cycle through `start`, from the end of its interval backwards.
  SearchResult find_cycle(const Request& start, bool avoids_unexplained_victims) const;
  // Whether a request of another lock may wait for the transaction of `request`. Every cycle has a
  // request for which this is true.
  bool may_block_by_transaction(const Request& request) const;

 private:
  class Search;

  struct Vertex {
    Request* request = nullptr;
    Interval interval;
  };

  struct Hold {
    const LockSpan* span = nullptr;
    Interval interval;
  };

  struct Resource {
    std::vector<std::size_t> conversions;  // Indexes in vertices_, in call order.
    std::vector<std::size_t> new_requests;
    std::vector<Hold> holds;
  };

  GraphKind kind_;
  std::vector<Vertex> vertices_;
  boost::unordered_flat_map<std::uint64_t, Resource> resources_;
  boost::unordered_flat_map<std::uint64_t, std::vector<std::size_t>> transaction_vertices_;
  boost::unordered_flat_set<std::uint64_t> holding_transactions_;
};

}  // namespace interlock::checker
