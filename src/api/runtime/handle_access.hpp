// Reads the private members of the public handles.
#pragma once

#include "client/client_transaction.hpp"
#include "client/event_queue.hpp"

namespace interlock::detail {

struct HandleAccess {
  // Needs a node that this process has opened.
  static Runtime& get_runtime(Node& node) { return *node.runtime_; }
  static Client& get_client(Node& node) { return *node.client_; }
  static EventQueue& get_queue(CompletionQueue& queue) { return *queue.queue_; }
  // Needs a handle that is not empty.
  static ClientTransaction& get_state(Transaction& transaction) { return *transaction.state_; }
  static Result<Node> make_opened_node(Result<std::unique_ptr<Runtime>> runtime);
  static Transaction make_transaction(std::unique_ptr<ClientTransaction> state) {
    Transaction transaction;
    transaction.state_ = std::move(state);
    return transaction;
  }
  static Node make_attached_node(std::shared_ptr<Client> client);

  // Returns null for null, and an error unless `transaction` is of `client`.
  static Result<ClientTransaction*> get_transaction(const Client& client,
                                                    const Transaction* transaction) {
    ClientTransaction* const state = transaction != nullptr ? transaction->state_.get() : nullptr;
    if (transaction != nullptr && (state == nullptr || &state->get_client() != &client))
        [[unlikely]] {
      return make_handle_error("transaction", state != nullptr ? &state->get_client() : nullptr);
    }
    return state;
  }

  // Returns port 0 for null, and an error unless `queue` is of `client`.
  static Result<NoticeTarget> get_target(const Client& client, const CompletionQueue* queue,
                                         void* context) {
    if (queue == nullptr) {
      return NoticeTarget{};
    }
    const Client* const owner = queue->queue_ ? &queue->queue_->get_client() : nullptr;
    if (owner != &client) [[unlikely]] {
      return make_handle_error("notice_queue", owner);
    }
    return NoticeTarget{queue->queue_->get_port(), context};
  }
};

}  // namespace interlock::detail
