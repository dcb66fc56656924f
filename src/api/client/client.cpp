#include "client/client.hpp"

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <list>
#include <random>
#include <thread>

#include "posix/cancellation_guard.hpp"
#include "posix/descriptor_passing.hpp"

namespace interlock::detail {
namespace {

// How long detach() waits for the node to end this client's locks.
constexpr int kDetachTimeoutMs = 5000;
// The delays of pass_descriptor() add up to five times this.
constexpr Duration kMaxDescriptorRetryDelay = std::chrono::seconds(2);

// A thread's use of one session.
struct SessionLease {
  const Client* client = nullptr;
  std::weak_ptr<Client> owner;  // Once it has expired, another client may have the same address.
  ReusableList<ThreadSession>::Entry* entry = nullptr;

  ~SessionLease() {
    if (const std::shared_ptr<Client> live_client = owner.lock()) {
      entry->is_borrowed = false;
    }
  }
};

// Shares no cache line with another thread's reference count.
struct alignas(kCacheLineSize) ClientReference {
  std::shared_ptr<Client> client;
};

// A POSIX key owns the list, because the destructors of static and thread-local handles still need
// it after those of thread-local objects have run.
thread_local std::list<SessionLease>* thread_leases = nullptr;

std::list<SessionLease>& get_thread_leases() {
  if (thread_leases == nullptr) [[unlikely]] {
    static const pthread_key_t key = [] {
      pthread_key_t new_key{};
      pthread_key_create(&new_key, [](void*) { delete std::exchange(thread_leases, nullptr); });
      return new_key;
    }();
    thread_leases = new std::list<SessionLease>();
    pthread_setspecific(key, thread_leases);
  }
  return *thread_leases;
}

}  // namespace

std::shared_ptr<Client> Client::create(std::shared_ptr<const posix::MemoryMapping> page,
                                       std::shared_ptr<ClientChannel> channel,
                                       posix::FileDescriptor socket, Duration clock_offset,
                                       std::uint64_t node_process_key) {
  // A forked child may have reused the numbers of the descriptors.
  return {new Client(std::move(page), std::move(channel), std::move(socket), clock_offset,
                     node_process_key),
          [](const Client* client) {
            const posix::CancellationGuard cancellation_guard;
            delete (client->is_forked_child() ? nullptr : client);
          }};
}

Client::Client(std::shared_ptr<const posix::MemoryMapping> page,
               std::shared_ptr<ClientChannel> channel, posix::FileDescriptor socket,
               Duration clock_offset, std::uint64_t node_process_key)
    : page_mapping_(std::move(page)),
      channel_(std::move(channel)),
      socket_(std::move(socket)),
      page_(*reinterpret_cast<const NodePage*>(page_mapping_->get_bytes().data())),
      clock_offset_(clock_offset),
      handles_(std::random_device()()),
      commit_numbers_(page_, header_, node_process_key) {}

Status Client::make_stopped_error() const {
  if (is_forked_child()) {
    return {StatusCode::invalid_argument, get_status().reason};
  }
  return {StatusCode::fenced, "this incarnation is no longer a member: " + get_status().reason};
}

Duration Client::get_remaining_lease() const {
  const MonotonicTime expiry = convert_to_local_time(page_.lease_expiry);
  return is_stopped() ? Duration() : std::max(expiry - posix::read_boot_clock(), Duration());
}

Duration Client::promise_remaining_lease() {
  if (!is_stopped() && header_.has_read_lease == 0) [[unlikely]] {
    header_.has_read_lease = 1;
  }
  return get_remaining_lease();
}

LeaseState Client::get_lease_state() const {
  if (get_remaining_lease() != Duration()) [[likely]] {
    return LeaseState::valid;
  }
  return is_stopped() ? LeaseState::lost : LeaseState::lapsed;
}

NodeStatus Client::get_status() const {
  if (is_forked_child()) {
    return {NodeState::failed, posix::kForkedChildMessage};
  }
  check_connection();
  if (local_state_ == NodeState::left) {
    return {NodeState::left, "this process has detached"};
  }
  for (const StopRecord* stop : {&std::as_const(header_.stop), &page_.stop}) {
    if (stop->is_stopped()) {
      return {stop->state,
              {stop->reason.data(), strnlen(stop->reason.data(), stop->reason.size())}};
    }
  }
  const NodeState state = local_state_;
  if (state != NodeState::member && header_.has_timed_out != 0) {
    return {state, fmt::format("the node has not run for {} ms",
                               page_.max_silence / std::chrono::milliseconds(1))};
  }
  return {state, state == NodeState::member ? "" : "the node's process has closed the connection"};
}

ThreadSession& Client::get_thread_session() {
  for (const SessionLease& lease : get_thread_leases()) {
    if (lease.client == this && !lease.owner.expired()) [[likely]] {
      return lease.entry->value;
    }
  }
  return open_session();
}

ThreadSession& Client::open_session() {
  thread_leases->remove_if([](const SessionLease& lease) { return lease.owner.expired(); });
  std::list<SessionLease> new_leases(1);
  SessionLease& lease = new_leases.front();
  lease.entry = &sessions_.borrow_entry(
      [this] { return ThreadSession{ClientSession(*this, allocate_ring_block())}; });
  lease.client = this;
  lease.owner = weak_from_this();
  thread_leases->splice(thread_leases->end(), new_leases);
  return lease.entry->value;
}

const std::shared_ptr<ClientSession>& Client::share_session() {
  auto& [session, reference] = get_thread_session();
  if (!reference) [[unlikely]] {
    reference = {std::make_shared<ClientReference>(ClientReference{shared_from_this()}), &session};
  }
  return reference;
}

void Client::unshare_sessions() {
  sessions_.for_each_value([](ThreadSession& value) { value.reference.reset(); });
}

Client::QueueBlockEntry& Client::borrow_queue_block() {
  return queue_blocks_.borrow_entry([this] { return allocate_ring_block(); });
}

std::uint32_t Client::allocate_block() {
  std::uint32_t last_block = header_.last_block;
  do {
    if (last_block + 1 >= get_segment().get_block_count()) {
      throw std::bad_alloc();
    }
    get_segment().get_block<char>(last_block + 1);
  } while (!header_.last_block.compare_exchange_weak(last_block, last_block + 1));
  return last_block + 1;
}

std::uint32_t Client::allocate_ring_block() {
  const std::uint32_t index = allocate_block();
  if (!channel_->ring_blocks.empty()) {
    channel_->ring_blocks[index / 64] |= std::uint64_t{1} << (index % 64);
  }
  return index;
}

void Client::ring_doorbell() const { ::eventfd_write(channel_->doorbell.get(), 1); }

std::uint64_t Client::pass_descriptor(int descriptor) {
  if (!is_attached()) {
    return descriptor;
  }
  const std::uint64_t tag = ++last_descriptor_tag_;
  for (Duration delay = std::chrono::milliseconds(1);
       !posix::send_descriptors(socket_.get(), {reinterpret_cast<const char*>(&tag), sizeof(tag)},
                                std::array{descriptor}, MSG_DONTWAIT);) {
    const int error = errno;
    check_connection();
    if (is_stopped()) {
      break;
    }
    if (error == EAGAIN) {
      posix::wait_for_events(socket_.get(), POLLOUT, kConnectionCheckInterval);
      continue;
    }
    // unix(7): this process's RLIMIT_NOFILE limits the descriptors that all processes of its user
    // have in flight. No event reports that the node has received some.
    if (error != ETOOMANYREFS || delay > kMaxDescriptorRetryDelay) {
      throw std::system_error(error, std::generic_category(), "sendmsg");
    }
    std::this_thread::sleep_for(delay);
    delay += delay / 4;
  }
  return tag;
}

void Client::sleep_on_word(WaitWord& word, Duration timeout) const {
  word.wait(is_attached() ? std::min(timeout, kConnectionCheckInterval) : timeout);
  if (word.state.load() != WaitState::awake) {
    check_connection();
  }
}

void Client::check_connection() const {
  if (is_attached() &&
      (page_.engine_liveness.has_owner_died() || posix::wait_for_hangup(socket_.get(), 0))) {
    stop_locally(NodeState::fenced);
  } else if (is_attached() && !is_stopped() && has_node_timed_out()) {
    header_.has_timed_out = 1;
    stop_locally(NodeState::fenced);
    ::shutdown(socket_.get(), SHUT_RDWR);
  }
}

// It takes two checks, since this process may resume before its node after a pause of their host.
bool Client::has_node_timed_out() const {
  const MonotonicTime now = posix::read_boot_clock();
  const MonotonicTime deadline = get_heartbeat_time() + page_.max_silence;
  if (now < deadline) [[likely]] {
    return false;
  }
  if (silence_detection_time_.load() < deadline) {
    silence_detection_time_ = now;
  }
  return now - silence_detection_time_.load() >= kConnectionCheckInterval;
}

bool Client::is_termination_pending() const {
  return is_attached() && !is_forked_child() && header_.stop.is_stopped() &&
         !page_.stop.is_stopped() && !posix::wait_for_hangup(socket_.get(), 0) &&
         !page_.engine_liveness.has_owner_died() && !has_node_timed_out();
}

void Client::stop_locally(NodeState state) const {
  NodeState expected = NodeState::member;
  local_state_.compare_exchange_strong(expected, state);
}

Status Client::detach() {
  if (!is_stopped()) {
    stop_locally(NodeState::left);
  }
  ::shutdown(socket_.get(), SHUT_WR);
  if (local_state_ != NodeState::left) {
    return make_stopped_error();
  }
  if (!posix::wait_for_hangup(socket_.get(), kDetachTimeoutMs)) {
    return {StatusCode::timeout, "the node keeps this process's locks until its writes complete"};
  }
  return {};
}

void Client::report_failure() noexcept {
  if (!is_stopped()) {
    header_.has_failed = 1;
    ring_doorbell();
  }
}

}  // namespace interlock::detail
