// The requests for new locks that this node has sent and that have no position yet, by name.
#pragma once

#include <vector>

#include "base/prefetch.hpp"
#include "requester/records.hpp"

namespace interlock {

// A hash table of fixed size, chained through the records, with the latest request first. Adding
// and removing are O(1). See journal/bugs/order-32-forwarded-request.md. Not thread-safe.
class SentRequestIndex {
 public:
  explicit SentRequestIndex(Pool<RequestRecord>& requests) : requests_(requests) {}

  void add_request(PoolIndex index, std::uint64_t name_hash) {
    RequestRecord& request = requests_[index];
    request.name_key = get_key(name_hash);
    const PoolIndex next = std::exchange(get_bucket(request.name_key), index);
    request.name_links = {0, next};
    if (next != 0) {
      requests_[next].name_links.previous = index;
    }
  }

  // Accepts a request that was never added.
  void remove_request(RequestRecord& request) {
    if (request.name_key == 0) {
      return;
    }
    const auto [previous, next] = request.name_links;
    (previous != 0 ? requests_[previous].name_links.next : get_bucket(request.name_key)) = next;
    if (next != 0) {
      requests_[next].name_links.previous = previous;
    }
    request.name_key = 0;
  }

  void prefetch_bucket(std::uint64_t name_hash) const {
    prefetch_cache_line(&buckets_[get_key(name_hash) % kBucketCount]);
  }
  // False if no request has `name_hash`.
  bool may_contain(std::uint64_t name_hash) const {
    return buckets_[get_key(name_hash) % kBucketCount] != 0;
  }
  // Calls visit(request) for the requests with `name_hash`, and possibly others, from the latest
  // on. Stops once it returns false.
  template <typename Visitor>
  void visit_requests(std::uint64_t name_hash, const Visitor& visit) const {
    const std::uint32_t key = get_key(name_hash);
    visit_chain(buckets_[key % kBucketCount], key, visit);
  }
  // The same for those that were added before `request`. Visits none if `request` was never added.
  template <typename Visitor>
  void visit_earlier_requests(const RequestRecord& request, const Visitor& visit) const {
    visit_chain(request.name_key != 0 ? request.name_links.next : 0, request.name_key, visit);
  }

 private:
  static constexpr std::uint32_t kBucketCount = 4096;

  // Never 0. The lowest bits of a hash select the shard.
  static std::uint32_t get_key(std::uint64_t name_hash) { return name_hash >> 32 | 1U << 31; }
  PoolIndex& get_bucket(std::uint32_t key) { return buckets_[key % kBucketCount]; }
  template <typename Visitor>
  void visit_chain(PoolIndex index, std::uint32_t key, const Visitor& visit) const {
    while (index != 0) {
      const RequestRecord& request = requests_[index];
      index = request.name_key != key || visit(request) ? request.name_links.next : 0;
    }
  }

  Pool<RequestRecord>& requests_;
  std::vector<PoolIndex> buckets_ = std::vector<PoolIndex>(kBucketCount);
};

}  // namespace interlock
