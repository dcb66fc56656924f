// Makes a change of the lockspaces or of the protocol version outlast the loss of the record.
#pragma once

#include "admin/client/record_client.hpp"

namespace interlock::cli {

// As wait_for_record_copies(), for such a change. With voters, it succeeds only once the storage
// has the settings of `record`, since `reset-voters` reads them there. It writes them itself if no
// member does. `timeout` applies to each request.
Result<bool> wait_for_settings_copy(const ClusterConfig& config, admin::RecordClient& disk,
                                    const MembershipRecord& record, Duration timeout);

}  // namespace interlock::cli
