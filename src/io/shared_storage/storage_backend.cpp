#include "shared_storage/storage_backend.hpp"

namespace interlock::shared_storage {

void submit_control_request(StorageBackend& backend, ControlRequest request,
                            Arbiter::ReplyCallback callback) {
  if (request.operation == ControlOperation::fence) {
    callback = [&data_fence = backend.get_data_fence(), target = request.target,
                deliver_reply = std::move(callback)](const ControlReply& reply) {
      if (reply.outcome != ControlOutcome::ok) {
        deliver_reply(reply);
        return;
      }
      data_fence.fence_writer(target, [deliver_reply, reply](const Status& status) {
        deliver_reply(status.is_ok() ? reply
                                     : ControlReply{reply.id, ControlOutcome::unavailable, 0,
                                                    std::string(status.get_message())});
      });
    };
  }
  backend.get_arbiter().submit_request(std::move(request), std::move(callback));
}

}  // namespace interlock::shared_storage
