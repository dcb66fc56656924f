// Tells other processes, with one load, that a thread has died.
#pragma once

#include <linux/futex.h>
#include <pthread.h>

namespace interlock::posix {

// A robust mutex in shared memory, on which nobody waits. The kernel flags its futex word when the
// owning thread dies. Zeros are the initial state, and readers need no write access.
class LivenessWord {
 public:
  // The constructing thread owns the word until the destructor.
  class Owner {
   public:
    explicit Owner(LivenessWord& word) : mutex_(word.mutex_) {
      pthread_mutexattr_t attributes;
      pthread_mutexattr_init(&attributes);
      pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
      pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
      pthread_mutex_init(&mutex_, &attributes);
      pthread_mutexattr_destroy(&attributes);
      // A try-lock takes no part in ThreadSanitizer's lock order.
      static_cast<void>(pthread_mutex_trylock(&mutex_));
    }
    Owner(const Owner&) = delete;
    Owner& operator=(const Owner&) = delete;
    ~Owner() { pthread_mutex_unlock(&mutex_); }

   private:
    pthread_mutex_t& mutex_;
  };

  bool has_owner_died() const {
    return (__atomic_load_n(&mutex_.__data.__lock, __ATOMIC_ACQUIRE) & FUTEX_OWNER_DIED) != 0;
  }
  // The owner's thread ID in its own PID namespace, or 0 without an owner.
  pid_t get_owner_id() const {
    return __atomic_load_n(&mutex_.__data.__lock, __ATOMIC_ACQUIRE) & FUTEX_TID_MASK;
  }

 private:
  pthread_mutex_t mutex_{};
};

}  // namespace interlock::posix
