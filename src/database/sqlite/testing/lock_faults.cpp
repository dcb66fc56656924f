// Refuses chosen lock requests and disk operations of the extension. tests/sqlite_checks loads this
// library first, so that its methods take precedence over those of libinterlock.
#include <dlfcn.h>

#include <interlock/interlock.hpp>
#include <map>

namespace interlock {
namespace {

struct Schedule {
  std::string target;  // The last component of a lock's name, and the mode, such as "page/EX".
  StatusCode status = StatusCode::ok;
  int skip_count = 0;
  int refusal_limit = 0;
  int refusal_count = 0;
};

struct LockState {
  std::string kind;
  Mode mode = Mode::NL;  // The latest one that was requested.
};

thread_local Schedule schedule;
thread_local void (*refusal_callback)() = nullptr;
thread_local std::map<std::pair<const CompletionQueue*, LockId>, LockState> lock_states;

bool take_refusal(const std::string& target) {
  if (schedule.refusal_count == schedule.refusal_limit || target != schedule.target ||
      schedule.skip_count-- > 0) {
    return false;
  }
  ++schedule.refusal_count;
  if (refusal_callback != nullptr) {
    refusal_callback();
  }
  return true;
}

Status inject_fault(const std::string& kind, Mode mode, const RequestOptions& options) {
  if (!take_refusal(kind + "/" + std::string(get_mode_name(mode)))) {
    return {};
  }
  const bool is_conflict = options.no_wait && schedule.status != StatusCode::retryable;
  return {is_conflict ? StatusCode::conflict : schedule.status, "an injected fault"};
}

// Returns libinterlock's definition of the calling method.
[[gnu::noinline]] void* find_original_method() {
  Dl_info caller{};
  ::dladdr(__builtin_return_address(0), &caller);
  return ::dlsym(RTLD_NEXT, caller.dli_sname);
}

}  // namespace

Result<LockId> CompletionQueue::request_lock(Transaction* transaction, std::string_view name,
                                             Mode mode, const RequestOptions& options,
                                             void* context) {
  using Method = Result<LockId> (*)(CompletionQueue*, Transaction*, std::string_view, Mode,
                                    const RequestOptions&, void*);
  const auto original = reinterpret_cast<Method>(find_original_method());
  const std::string kind(name.substr(name.rfind('/') + 1));
  if (Status status = inject_fault(kind, mode, options); !status.is_ok()) {
    return status;
  }
  Result<LockId> lock = original(this, transaction, name, mode, options, context);
  if (lock.is_ok()) {
    lock_states[{this, *lock}] = {kind, mode};
  }
  return lock;
}

Status CompletionQueue::request_conversion(LockId lock, Mode mode, const RequestOptions& options,
                                           void* context) {
  using Method = Status (*)(CompletionQueue*, LockId, Mode, const RequestOptions&, void*);
  const auto original = reinterpret_cast<Method>(find_original_method());
  LockState& state = lock_states.at({this, lock});
  if (mode > state.mode) {  // A down-conversion never fails.
    if (Status status = inject_fault(state.kind, mode, options); !status.is_ok()) {
      return status;
    }
  }
  state.mode = mode;
  return original(this, lock, mode, options, context);
}

Status CompletionQueue::read_disk(std::uint64_t offset, std::span<std::byte> buffer,
                                  void* context) {
  using Method = Status (*)(CompletionQueue*, std::uint64_t, std::span<std::byte>, void*);
  const auto original = reinterpret_cast<Method>(find_original_method());
  return take_refusal("disk/read") ? Status(StatusCode::io_error, "an injected fault")
                                   : original(this, offset, buffer, context);
}

Status CompletionQueue::write_disk(std::uint64_t offset, std::span<const std::byte> bytes,
                                   bool is_durable, void* context) {
  using Method =
      Status (*)(CompletionQueue*, std::uint64_t, std::span<const std::byte>, bool, void*);
  const auto original = reinterpret_cast<Method>(find_original_method());
  return take_refusal("disk/write") ? Status(StatusCode::io_error, "an injected fault")
                                    : original(this, offset, bytes, is_durable, context);
}

// `callback` runs in each refused call on this thread. It may be null.
extern "C" INTERLOCK_API void set_refusal_callback(void (*callback)()) {
  refusal_callback = callback;
}

// After `skip_count` requests for `target` on this thread, the next `refusal_limit` ones get the
// status `status_name`. Returns the number of refusals since the previous call.
extern "C" INTERLOCK_API int schedule_lock_faults(const char* target, const char* status_name,
                                                  int skip_count, int refusal_limit) {
  Schedule next{target, StatusCode::timeout, skip_count, refusal_limit};
  for (const StatusCode status : {StatusCode::deadlock, StatusCode::retryable}) {
    next.status = get_status_code_name(status) == status_name ? status : next.status;
  }
  return std::exchange(schedule, std::move(next)).refusal_count;
}

}  // namespace interlock
