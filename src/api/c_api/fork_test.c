/* Holds a lock and forks. tests/test_fork.py checks the lock and the node from outside.
 *
 * The first child checks that each call fails, destroys every handle and exits. The second one
 * lives until its standard input ends. */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */

#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition)                                                    \
  do {                                                                      \
    if (!(condition)) {                                                     \
      printf("line %d failed: %s\n", __LINE__, interlock_get_last_error()); \
      _exit(1);                                                             \
    }                                                                       \
  } while (0)
#define CHECK_REFUSED(call) \
  CHECK((call) == INTERLOCK_INVALID_ARGUMENT && strstr(interlock_get_last_error(), "fork") != NULL)

static interlock_node* node;
static interlock_queue* queue;
static interlock_transaction* transaction;
static interlock_lock* lock;

static void run_exiting_child(void) {
  interlock_lock_id id = 0;
  interlock_event event;
  size_t event_count = 0;
  CHECK(!interlock_node_is_lease_valid(node));
  CHECK_REFUSED(interlock_transaction_acquire(transaction, "@0/new", 6, INTERLOCK_EX, NULL, &id));
  CHECK_REFUSED(interlock_queue_request_lock(queue, NULL, "new", 3, INTERLOCK_EX, NULL, NULL, &id));
  CHECK_REFUSED(interlock_queue_poll(queue, &event, sizeof event, 1, -1, &event_count));
  CHECK_REFUSED(interlock_node_write_disk(node, 0, "x", 1, false));
  CHECK_REFUSED(interlock_node_leave(node));
  CHECK_REFUSED(interlock_node_begin_batch(node, &(interlock_batch*){NULL}));
  CHECK_REFUSED(interlock_transaction_get_id(transaction, &(interlock_transaction_id){0}));
  interlock_lock_destroy(lock);
  interlock_transaction_destroy(transaction);
  interlock_queue_destroy(queue);
  interlock_node_destroy(node);
  _exit(0);
}

int main(int argument_count, char** arguments) {
  interlock_lock_id id = 0;
  int child_status = 0;
  setvbuf(stdout, NULL, _IONBF, 0);
  CHECK(argument_count == 2 && interlock_node_open(arguments[1], 0, NULL, &node) == INTERLOCK_OK);
  CHECK(interlock_node_create_queue(node, &queue) == INTERLOCK_OK);
  CHECK(interlock_node_begin_transaction(node, NULL, &transaction) == INTERLOCK_OK);
  CHECK(interlock_transaction_acquire(transaction, "row", 3, INTERLOCK_EX, NULL, &id) ==
        INTERLOCK_OK);
  CHECK(interlock_node_acquire(node, "page", 4, INTERLOCK_EX, NULL, NULL, NULL, &lock) ==
        INTERLOCK_OK);
  if (fork() == 0) {
    run_exiting_child();
  }
  CHECK(wait(&child_status) > 0 && child_status == 0);
  CHECK(interlock_transaction_acquire(transaction, "@1/new", 6, INTERLOCK_EX, NULL, &id) ==
        INTERLOCK_OK);
  CHECK(interlock_node_write_disk(node, 0, "x", 1, false) == INTERLOCK_OK);
  if (fork() == 0) {
    printf("child %d\n", (int)getpid());
  }
  getchar();
  _exit(0);
}
