#include <dlfcn.h>
#include <fmt/core.h>
#include <link.h>

#include <stdexcept>

#include "base/text.hpp"
#include "rbd/rbd_module.hpp"

namespace interlock::rbd {
namespace {

// This code is in PREFIX/bin, in PREFIX/lib, or in PREFIX/lib/ARCHITECTURE.
std::filesystem::path get_installation_prefix() {
  Dl_info symbol{};
  link_map* object = nullptr;
  ::dladdr1(reinterpret_cast<void*>(&get_installation_prefix), &symbol,
            reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP);
  const bool is_program = *object->l_name == '\0';
  const std::filesystem::path parent =
      std::filesystem::canonical(is_program ? "/proc/self/exe" : object->l_name)
          .parent_path()
          .parent_path();
  return !is_program && parent.filename() == "lib" ? parent.parent_path() : parent;
}

}  // namespace

Module& load_module() {
  const std::filesystem::path file = get_installation_prefix() / "lib/interlock/interlock-rbd.so";
  void* const library = ::dlopen(file.c_str(), RTLD_NOW | RTLD_NODELETE);
  void* const symbol = library != nullptr ? ::dlsym(library, kModuleSymbol) : nullptr;
  if (symbol == nullptr) {
    throw std::invalid_argument(fmt::format(
        "disk.backend = rbd needs the module that `scripts/build --rbd` builds, and librbd: {}",
        escape_bytes(::dlerror())));  // NOLINT(concurrency-mt-unsafe): glibc's is per thread.
  }
  Module* const module = reinterpret_cast<ModuleGetter>(symbol)(INTERLOCK_RELEASE);
  if (module == nullptr) {
    throw std::invalid_argument(
        fmt::format("{} is not of version {}", escape_bytes(file.native()), INTERLOCK_RELEASE));
  }
  return *module;
}

}  // namespace interlock::rbd
