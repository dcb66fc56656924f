/* Tests lockspaces from C99. Usage: c_lockspace_test CONFIG_FILE SOCKET_FILE, for a cluster whose
 * node 0 serves SOCKET_FILE, whose node 1 is stopped, and which has the lockspaces `reports`, with
 * max_lock_count=1, and `private`, which excludes this user. */
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) check_condition((condition), #condition, __LINE__)
#define EXPECT_OK(call) EXPECT((call) == INTERLOCK_OK)

static void check_condition(bool is_true, const char* text, int line) {
  if (!is_true) {
    fprintf(stderr, "line %d: expected %s; last error: %s\n", line, text,
            interlock_get_last_error());
    exit(EXIT_FAILURE);
  }
}

static interlock_status try_lock(interlock_node* node, const char* name, interlock_lock** lock) {
  const interlock_request_options options = {.size = sizeof options, .no_wait = true};
  return interlock_node_acquire(node, name, strlen(name), INTERLOCK_EX, &options, NULL, NULL, lock);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 3);
  interlock_node* node = NULL;
  interlock_node* embedded = NULL;
  interlock_node* attached = NULL;
  EXPECT_OK(interlock_node_open(arguments[1], 1, NULL, &node));
  EXPECT(interlock_node_open_lockspace(node, NULL, &embedded) == INTERLOCK_INVALID_ARGUMENT);
  EXPECT(interlock_node_open_lockspace(node, "missing", &embedded) == INTERLOCK_INVALID_ARGUMENT);
  EXPECT(interlock_node_attach_lockspace(arguments[2], NULL, &attached) ==
         INTERLOCK_INVALID_ARGUMENT);
  EXPECT(interlock_node_attach_lockspace(arguments[2], "private", &attached) ==
         INTERLOCK_PERMISSION_DENIED);
  EXPECT_OK(interlock_node_open_lockspace(node, "reports", &embedded));
  EXPECT_OK(interlock_node_attach_lockspace(arguments[2], "reports", &attached));

  interlock_lock* locks[2] = {NULL, NULL};
  EXPECT_OK(try_lock(embedded, "seat", &locks[0]));
  EXPECT(try_lock(attached, "seat", &locks[1]) == INTERLOCK_CONFLICT);
  EXPECT(try_lock(embedded, "row", &locks[1]) == INTERLOCK_RETRYABLE);
  EXPECT(strstr(interlock_get_last_error(), "max_lock_count=1") != NULL);
  EXPECT_OK(try_lock(node, "seat", &locks[1]));

  interlock_lock_destroy(locks[0]);
  interlock_lock_destroy(locks[1]);
  interlock_node_destroy(attached);
  interlock_node_destroy(embedded);
  interlock_node_destroy(node);
  puts("passed");
  return EXIT_SUCCESS;
}
