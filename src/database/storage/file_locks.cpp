#include "storage/file_locks.hpp"

#include <thread>

namespace interlock::storage {
namespace {

constexpr int kMaxContentIdAttemptCount = 8;
constexpr std::uint64_t kContentIdBackoffUs = 100;

}  // namespace

FileLocks::FileLocks(LockClient& client, Transaction& transaction, BusyHandler busy_handler,
                     PageId root_page)
    : client_(client),
      transaction_(transaction),
      busy_handler_(std::move(busy_handler)),
      access_{get_access_lock_name(root_page)},
      writer_{std::to_string(root_page) + "/writer"},
      null_lock_(client.request_one(nullptr, {.name = access_.name}, {}).lock) {}

bool FileLocks::lock_for_read(Mode mode, bool may_wait) {
  if (read_mode_ >= mode) {
    return true;
  }
  for (int attempt = 1;; ++attempt) {
    const StatusCode status =
        raise_lock(access_, access_.mode == Mode::CW ? Mode::PW : mode, may_wait);
    if (status == StatusCode::conflict && !may_wait) {
      return false;
    }
    throw_if_error(status, "the wait for the database's writer");
    if (access_.mode != Mode::PR || establish_content_id() ||
        attempt == kMaxContentIdAttemptCount) {
      read_mode_ = mode;
      return true;
    }
    // Readers that start together block each other's PW. If they kept PR, the file would have no
    // content ID until the last one ends.
    lower_access_lock(read_mode_);
    std::this_thread::sleep_for(
        std::chrono::microseconds(random_() % (kContentIdBackoffUs << attempt)));
  }
}

bool FileLocks::lock_writer(Mode mode, bool may_wait) {
  return writer_.mode >= mode || raise_lock(writer_, mode, may_wait) == StatusCode::ok;
}

void FileLocks::lock_for_commit() {
  const auto wait_for_readers = [this](Mode mode) {
    throw_if_error(raise_lock(access_, mode, /*may_wait=*/true),
                   "the wait for the database's readers");
  };
  if (read_mode_ == Mode::PR) {
    wait_for_readers(is_serial_writer() ? Mode::EX : Mode::PW);
    return;
  }
  wait_for_readers(Mode::CW);
  // An invalid value may hide a content ID that a demoted node has yet to restore.
  if (const ValueBlock value = client_.get_value(access_.id); !value.is_valid || value.size != 0) {
    lower_access_lock(Mode::CR);  // Two conversions from CW to PW would be a deadlock.
    wait_for_readers(Mode::PW);
    client_.clear_value(access_.id);
    lower_access_lock(Mode::CW);
  }
}

void FileLocks::try_run_exclusively(std::chrono::nanoseconds timeout,
                                    const std::function<void()>& operation) {
  const Mode prior_mode = access_.mode;
  if (prior_mode == Mode::EX ||
      client_
          .request_one(&transaction_, {.lock = access_.id, .mode = Mode::EX}, {.timeout = timeout})
          .is_granted()) {
    access_.mode = Mode::EX;
    operation();
    lower_access_lock(prior_mode);
  }
}

void FileLocks::verify_locks(LockClient& client) const {
  const LockRequest request = client.request_one(nullptr, {.name = access_.name}, {});
  throw_if_error(request.status, "the check of the database's locks");
  client.release_lock(request.lock);
}

void FileLocks::replace_content_id() {
  if (access_.mode >= Mode::PW) {
    content_id_ = random_();
    client_.set_value(access_.id, *content_id_);
  }
}

void FileLocks::unlock_writer() {
  lower_access_lock(read_mode_);
  if (std::exchange(writer_.mode, Mode::NL) != Mode::NL) {
    // A release in flight would fail the next writer's try-lock.
    client_.release_and_wait(std::exchange(writer_.id, LockId::none));
  }
}

void FileLocks::clear_locks() noexcept {
  access_.id = writer_.id = LockId::none;
  access_.mode = writer_.mode = read_mode_ = Mode::NL;
  content_id_.reset();
}

StatusCode FileLocks::raise_lock(FileLock& lock, Mode mode, bool may_wait) {
  const LockRequest request =
      client_.request_one(&transaction_, {.name = lock.name, .lock = lock.id, .mode = mode},
                          {.no_wait = !may_wait}, busy_handler_);
  if (request.is_granted()) {
    lock.id = request.lock;
    lock.mode = mode;
  }
  return request.status;
}

void FileLocks::lower_access_lock(Mode mode) {
  if (std::exchange(access_.mode, mode) != mode) {
    client_.wait_for_conversions();
    client_.convert_down(access_.id, mode, {});
  }
}

// The access lock is in PR. Returns whether the file has a content ID.
bool FileLocks::establish_content_id() {
  content_id_ = decode_value<std::uint64_t>(client_.get_value(access_.id));
  if (!content_id_ && raise_lock(access_, Mode::PW, /*may_wait=*/false) == StatusCode::ok) {
    replace_content_id();
    lower_access_lock(Mode::PR);
  }
  return content_id_.has_value();
}

}  // namespace interlock::storage
