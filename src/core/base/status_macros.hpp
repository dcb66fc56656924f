// Propagation of errors.
#pragma once

#include <interlock/types.hpp>

// Returns the Status of `expression` from the calling function, unless it is ok.
#define INTERLOCK_RETURN_IF_ERROR(expression)                                                  \
  do {                                                                                         \
    if (::interlock::Status error_status = (expression); !error_status.is_ok()) [[unlikely]] { \
      return error_status;                                                                     \
    }                                                                                          \
  } while (false)
