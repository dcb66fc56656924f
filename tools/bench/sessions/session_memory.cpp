#include "bench/sessions/session_memory.hpp"

#include <algorithm>
#include <thread>

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "posix/system_call.hpp"

namespace interlock::bench {

void Mailbox::initialize_semaphore() {
  posix::check_result(::sem_init(&semaphore_, 1, 0), "sem_init");
}

void Mailbox::post_script(const Script& script) {
  const std::size_t steps_size = script.steps.size() * sizeof(Step);
  if (steps_size + script.names.size() > bytes_.size()) {
    throw Failure(
        fmt::format("a transaction of {} steps takes {} bytes, and a blocking session "
                    "accepts {}; use --session-model queue or workers",
                    script.steps.size(), steps_size + script.names.size(), bytes_.size()));
  }
  ownership_ = script.ownership;
  start_time_ = script.start_time;
  step_count_ = script.steps.size();
  names_size_ = script.names.size();
  std::copy_n(reinterpret_cast<const char*>(script.steps.data()), steps_size, bytes_.data());
  std::copy_n(script.names.data(), names_size_, bytes_.data() + steps_size);
  ::sem_post(&semaphore_);
}

void Mailbox::request_stop() {
  should_stop_ = true;
  ::sem_post(&semaphore_);
}

bool Mailbox::receive_script(Script& script) {
  while (!should_stop_ && ::sem_wait(&semaphore_) != 0) {
  }
  if (should_stop_) {
    return false;
  }
  script.ownership = ownership_;
  script.start_time = start_time_;
  script.steps.resize(step_count_);
  script.names.resize(names_size_);
  const std::size_t steps_size = step_count_ * sizeof(Step);
  std::copy_n(bytes_.data(), steps_size, reinterpret_cast<char*>(script.steps.data()));
  std::copy_n(bytes_.data() + steps_size, names_size_, script.names.data());
  return true;
}

bool Mailbox::sleep_until(MonotonicTime deadline) {
  const Duration time = deadline.time_since_epoch();
  const timespec native_deadline{time / 1s, (time % 1s).count()};
  while (!should_stop_ && read_clock() < deadline) {
    ::sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &native_deadline);
  }
  return !should_stop_;
}

void ProgressLog::append_entry(const Progress& progress) {
  const std::uint64_t position = write_position_++;
  while (position >= read_position_ + entries_.size()) {
    std::this_thread::sleep_for(1ms);
  }
  Entry& entry = entries_[position % entries_.size()];
  entry.progress = progress;
  entry.end_position.store(position + 1, std::memory_order_release);
}

std::optional<Progress> ProgressLog::take_entry() {
  const std::uint64_t position = read_position_;
  const Entry& entry = entries_[position % entries_.size()];
  if (entry.end_position != position + 1) {
    return std::nullopt;
  }
  const Progress progress = entry.progress;
  read_position_.store(position + 1, std::memory_order_release);
  return progress;
}

}  // namespace interlock::bench
