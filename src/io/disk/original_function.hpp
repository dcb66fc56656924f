// Support for the functions that the preloaded plugin replaces in nbdkit.
#pragma once

#include <dlfcn.h>

namespace interlock::disk {

// Returns the definition of `name` that the plugin hides.
template <typename Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace interlock::disk
