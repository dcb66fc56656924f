#include "bench/sessions/session_pool.hpp"

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"

namespace interlock::bench {

SessionPool::SessionPool(const Plan& plan, NodeId node_id)
    : model_(plan.options.session_model),
      session_count_(plan.get_sessions_per_node()),
      log_file_(plan.get_log_file(fmt::format("sessions-{}", node_id))) {
  for (Mailbox& mailbox : std::span(memory_->mailboxes).first(session_count_)) {
    mailbox.initialize_semaphore();
  }
}

SessionPool::~SessionPool() {
  for (Mailbox& mailbox : std::span(memory_->mailboxes).first(threads_.size())) {
    mailbox.request_stop();
  }
  for (const std::future<void>& thread : threads_) {
    while (thread.wait_for(1ms) != std::future_status::ready) {
      while (memory_->log.take_entry()) {  // The thread may wait for space in the log.
      }
    }
  }
}

void SessionPool::start_threads(Node& node) {
  for (std::uint32_t index = 0; index < session_count_; ++index) {
    threads_.push_back(std::async(std::launch::async, [this, index, &node]() noexcept {
      for (BlockingSession session(*memory_, index, make_api_client(node));
           session.run_next_script();) {
      }
    }));
  }
  wait_for_connections();
}

void SessionPool::start_processes(const std::filesystem::path& socket_file) {
  const int descriptor = memory_.get_descriptor();
  parent_process_ = take_value(
      ChildProcess::spawn({{std::filesystem::read_symlink("/proc/self/exe"), "bench-sessions",
                            std::to_string(static_cast<int>(model_)), socket_file,
                            std::to_string(session_count_), std::to_string(descriptor)},
                           log_file_,
                           {descriptor}}));
  wait_for_connections();
}

void SessionPool::wait_for_connections() {
  while (memory_->connected_count < session_count_) {
    require_no_interruption();
    require_no_failure();
    std::this_thread::sleep_for(5ms);
  }
}

void SessionPool::require_no_failure() {
  if (parent_process_ && !parent_process_->is_running()) {
    throw Failure("a session process has ended; their log ends with:\n" + read_log_tail(log_file_));
  }
}

}  // namespace interlock::bench
