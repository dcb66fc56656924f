#include "dispatch/lockspace_pages.hpp"

#include <fcntl.h>

namespace interlock::detail {
namespace {

// Each store costs every reader a cache miss.
template <typename Value>
void store_changed_value(std::atomic<Value>& word, std::type_identity_t<Value> value) {
  if (word.load(std::memory_order_relaxed) != value) {
    word = value;
  }
}

}  // namespace

const LockspacePages::NamedPage& LockspacePages::find_or_add_page(LockspaceId lockspace) {
  for (const std::unique_ptr<NamedPage>& named_page : named_pages_) {
    if (named_page->lockspace == lockspace) {
      return *named_page;
    }
  }
  auto named_page = std::make_unique<NamedPage>();
  named_page->lockspace = lockspace;
  named_page->file = posix::create_memory_file("interlock-lockspace", sizeof(NodePage));
  named_page->mapping =
      std::make_shared<posix::MemoryMapping>(named_page->file.get(), sizeof(NodePage));
  posix::check_result(::fcntl(named_page->file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE),
                      "F_ADD_SEALS");
  NodePage& page = named_page->get_page();
  page.layout_version = node_page_.layout_version;
  page.max_layout_version = node_page_.max_layout_version;
  page.incarnation = node_page_.incarnation;
  page.transaction_origin = node_page_.transaction_origin;
  page.is_admission_enabled = node_page_.is_admission_enabled;
  page.default_lock_timeout = node_page_.default_lock_timeout;
  page.max_silence = node_page_.max_silence;
  engine_.get_lockspaces().get_definition(lockspace).name.copy(page.lockspace_name.data(),
                                                               page.lockspace_name.size() - 1);
  copy_node_fields(page);
  publish_lockspace_fields(lockspace, page);
  named_page->liveness.emplace(page.engine_liveness);
  return *named_pages_.emplace_back(std::move(named_page));
}

void LockspacePages::publish_pages() {
  publish_lockspace_fields(kDefaultLockspace, node_page_);
  for (const std::unique_ptr<NamedPage>& named_page : named_pages_) {
    copy_node_fields(named_page->get_page());
    publish_lockspace_fields(named_page->lockspace, named_page->get_page());
  }
}

void LockspacePages::publish_stop() noexcept {
  for (const std::unique_ptr<NamedPage>& named_page : named_pages_) {
    NodePage& page = named_page->get_page();
    page.final_statistics = node_page_.final_statistics;
    page.final_membership = node_page_.final_membership;
    page.stop.publish(node_page_.stop.state, node_page_.stop.reason.data());
    page.lease_expiry = MonotonicTime();
    named_page->liveness.reset();
  }
}

void LockspacePages::publish_lockspace_fields(LockspaceId lockspace, NodePage& page) const {
  const LockspaceUsage& usage = engine_.get_lockspace_usage(lockspace);
  const LockspaceLimits limits = engine_.get_lockspace_limits(lockspace);
  page.lock_capacity.set_counts(limits.max_lock_count, usage.get_quota_lock_count());
  page.transaction_capacity.set_counts(limits.max_transaction_count, usage.transaction_count);
  store_changed_value(page.is_thrashing, engine_.is_thrashing(lockspace));
  store_changed_value(page.is_failing_over, engine_.is_failing_over());
}

void LockspacePages::copy_node_fields(NodePage& page) const {
  store_changed_value(page.disk_size, node_page_.disk_size);
  store_changed_value(page.lease_expiry, node_page_.lease_expiry);
  store_changed_value(page.view_lease_expiry, node_page_.view_lease_expiry);
  store_changed_value(page.spin_limit, node_page_.spin_limit);
  store_changed_value(page.is_leaving, node_page_.is_leaving);
  store_changed_value(page.heartbeat_time, node_page_.heartbeat_time);
  store_changed_value(page.protocol_version, node_page_.protocol_version);
  store_changed_value(page.is_page_memory_full, node_page_.is_page_memory_full);
  store_changed_value(page.commit_number, node_page_.commit_number);
}

}  // namespace interlock::detail
