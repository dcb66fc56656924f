#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>

static void exit_on_error(interlock_status status) {
  if (status != INTERLOCK_OK) {
    fprintf(stderr, "%s: %s\n", interlock_get_status_name(status), interlock_get_last_error());
    exit(1);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fprintf(stderr, "usage: first_lock CONFIG_FILE NODE_ID\n");
    return 2;
  }
  interlock_node* node;
  interlock_transaction* transaction;
  interlock_lock_id lock;
  exit_on_error(interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node));
  exit_on_error(interlock_node_begin_transaction(node, NULL, &transaction));

  /* A blocking request. */
  exit_on_error(interlock_transaction_acquire(transaction, "table", 5, INTERLOCK_CW, NULL, &lock));

  /* An asynchronous request, with a timeout of 30 s. */
  interlock_queue* queue;
  interlock_request_options options = {
      .size = sizeof options, .has_timeout = true, .timeout_ns = 30000000000};
  exit_on_error(interlock_node_create_queue(node, &queue));
  exit_on_error(interlock_queue_request_lock(queue, transaction, "seat/17", 7, INTERLOCK_EX,
                                             &options, NULL, &lock));
  interlock_event event;
  size_t count;
  do {
    exit_on_error(interlock_queue_poll(queue, &event, sizeof event, 1, -1, &count));
  } while (count == 0 || event.type == INTERLOCK_EVENT_QUEUED);
  const bool is_granted = event.type == INTERLOCK_EVENT_GRANTED;
  puts(is_granted ? "holding seat/17 in EX" : interlock_get_status_name(event.status));

  exit_on_error(interlock_transaction_end(transaction, NULL));
  interlock_transaction_destroy(transaction);
  interlock_queue_destroy(queue);
  interlock_node_destroy(node);
  return is_granted ? 0 : 1;
}
