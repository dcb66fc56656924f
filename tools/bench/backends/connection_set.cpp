#include "bench/backends/connection_set.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/epoll.h>

#include <array>
#include <cstring>

#include "bench/clock.hpp"
#include "posix/system_call.hpp"

namespace interlock::bench {
namespace {

constexpr std::size_t kInputSize = 65536;
constexpr Duration kSendRetryInterval = 100us;

}  // namespace

ConnectionSet::ConnectionSet(std::size_t node_count)
    : epoll_(posix::check_result(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      sockets_(node_count),
      outputs_(node_count),
      delays_(node_count),
      input_(kInputSize) {}

void ConnectionSet::add_connection(NodeId node, posix::FileDescriptor socket, Duration send_delay) {
  delays_.at(node).delay = send_delay;
  delayed_nodes_ |= send_delay != Duration() ? get_node_bit(node) : 0;
  const int is_enabled = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  epoll_event event{EPOLLIN, {.u32 = node}};
  posix::check_result(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event), "epoll_ctl");
  sockets_.at(node) = std::move(socket);
}

void ConnectionSet::advance_delay_lines() {
  const MonotonicTime now = read_clock();
  delay_deadline_ = kNever;
  visit_nodes(delayed_nodes_, [&](NodeId node) {
    SendDelay& each = delays_[node];
    if (each.output.size() != 0) {
      each.line.append_bytes(now + each.delay, {each.output.data(), each.output.size()});
      each.output.clear();
    }
    each.line.send_due_bytes(now, [&](std::string_view bytes, transport::SendPriority) {
      outputs_[node].append(bytes);
      unsent_nodes_ |= get_node_bit(node);
    });
    delay_deadline_ = std::min(delay_deadline_, each.line.get_next_deadline());
  });
}

void ConnectionSet::flush_output() {
  if (delayed_nodes_ != 0) {
    advance_delay_lines();
  }
  if (unsent_nodes_ == 0) {
    return;
  }
  visit_nodes(unsent_nodes_, [this](NodeId node) {
    fmt::memory_buffer& output = outputs_[node];
    const ssize_t size =
        ::send(sockets_[node].get(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno == EAGAIN) {
      return;
    }
    ++send_count_;
    const std::size_t unsent_size = output.size() - posix::check_result(size, "send");
    std::memmove(output.data(), output.data() + size, unsent_size);
    output.resize(unsent_size);
    unsent_nodes_ &= unsent_size == 0 ? ~get_node_bit(node) : ~NodeMask{0};
  });
  send_time_ = read_clock();
}

void ConnectionSet::receive_input(Duration timeout, const Receiver& receive) {
  flush_output();
  MonotonicTime now = read_clock();
  const MonotonicTime deadline =
      std::min(delay_deadline_,
               now + (unsent_nodes_ != 0 ? std::min(timeout, kSendRetryInterval) : timeout));
  std::array<epoll_event, kMaxNodeCount> events;
  int event_count = 0;
  for (;;) {
    const bool is_spinning = spin_policy_.should_spin(now, send_time_);
    const Duration wait_time = is_spinning ? Duration() : std::max(deadline - now, Duration());
    const timespec wait{wait_time / 1s, (wait_time % 1s).count()};
    event_count = ::epoll_pwait2(epoll_.get(), events.data(), events.size(), &wait, nullptr);
    if (event_count < 0 && errno != EINTR) {
      posix::check_result(event_count, "epoll_pwait2");
    }
    if (event_count > 0) {
      spin_policy_.record_input(read_clock());
      break;
    }
    if (!is_spinning || now >= deadline) {
      break;
    }
    ::sched_yield();
    const MonotonicTime start_time = std::exchange(now, read_clock());
    spin_policy_.record_step(start_time, now);
  }
  for (int index = 0; index < event_count; ++index) {
    read_connection(events[index].data.u32, receive);
  }
}

void ConnectionSet::read_connection(NodeId node, const Receiver& receive) {
  const ssize_t size = ::recv(sockets_[node].get(), input_.data(), input_.size(), MSG_DONTWAIT);
  if (size > 0) {
    ++read_count_;
    receive(node, {input_.data(), static_cast<std::size_t>(size)});
  } else if (size == 0 || errno != EAGAIN) {
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, sockets_[node].get(), nullptr);
    receive(node, {});
  }
}

}  // namespace interlock::bench
