#include "bench/interruption.hpp"

#include <atomic>
#include <csignal>
#include <stdexcept>

namespace interlock::bench {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void install_interruption_handler() {
  struct sigaction action {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    ::sigaction(signal_number, &action, nullptr);
  }
}

InterruptionWatcher::InterruptionWatcher()
    : thread_([this](const std::stop_token& destruction) {
        while (!destruction.stop_requested() && !is_interrupted) {
          std::this_thread::sleep_for(std::chrono::milliseconds(5));
        }
        if (is_interrupted) {
          source_.request_stop();
        }
      }) {}

void require_no_interruption() {
  if (is_interrupted.load(std::memory_order_relaxed)) {
    throw std::runtime_error("the run was interrupted by a signal");
  }
}

}  // namespace interlock::bench
