// Orders every use of OpenSSL before exit() frees its global state.
#pragma once

namespace interlock::transport {

// Surrounds each call of OpenSSL, since a node's threads keep running during exit(). An exit
// handler that precedes OpenSSL's own waits for the active scopes, and makes all later ones
// inactive. Scopes may nest.
class OpenSslScope {
 public:
  OpenSslScope();
  OpenSslScope(const OpenSslScope&) = delete;
  OpenSslScope& operator=(const OpenSslScope&) = delete;
  ~OpenSslScope();

  // If false, the caller must not call OpenSSL.
  bool is_active() const { return is_active_; }

 private:
  bool is_active_ = false;
};

// Leaks the object once the process is exiting.
template <auto kFreeFunction>
struct OpenSslDeleter {
  void operator()(auto* object) const {
    if (const OpenSslScope scope; scope.is_active()) {
      kFreeFunction(object);
    }
  }
};

}  // namespace interlock::transport
