#pragma once

#include "client/client_transaction.hpp"

namespace interlock::detail {

// Implements Transaction::roll_back_to().
Status roll_back_transaction(ClientTransaction& transaction, Savepoint savepoint,
                             const ReleaseOptions& options);

}  // namespace interlock::detail
