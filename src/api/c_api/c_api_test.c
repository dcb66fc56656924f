/* Tests the C API from C99, with two nodes in this process.
 * Usage: c_api_test CONFIG_FILE, for a cluster of two nodes whose disk service runs. */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */

#include <interlock/interlock.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) check_condition((condition), #condition, __LINE__)
#define EXPECT_OK(call) EXPECT((call) == INTERLOCK_OK)
#define EXPECT_INVALID(call, text) \
  EXPECT((call) == INTERLOCK_INVALID_ARGUMENT && strstr(interlock_get_last_error(), text) != NULL)
#define NAME(literal) literal, sizeof(literal) - 1

enum { kTimeoutMs = 30000, kNanosecondsPerMs = 1000000 };

static const interlock_request_options kNoWait = {.size = sizeof kNoWait, .no_wait = true};
static const interlock_release_options kAcknowledge = {.size = sizeof kAcknowledge,
                                                       .acknowledge = true};

static interlock_node* nodes[2];
static interlock_queue* queues[2];

static void check_condition(bool is_true, const char* text, int line) {
  if (!is_true) {
    fprintf(stderr, "line %d: expected %s; last error: %s\n", line, text,
            interlock_get_last_error());
    exit(EXIT_FAILURE);
  }
}

static interlock_event receive_event(interlock_queue* queue) {
  interlock_event event;
  size_t count = 0;
  EXPECT_OK(interlock_queue_poll(queue, &event, sizeof event, 1,
                                 (int64_t)kTimeoutMs * kNanosecondsPerMs, &count));
  EXPECT(count == 1);
  return event;
}

static interlock_event expect_event(interlock_queue* queue, interlock_event_type type) {
  const interlock_event event = receive_event(queue);
  EXPECT(event.type == type);
  return event;
}

static interlock_transaction* begin_transaction(int node_index) {
  interlock_transaction_options options = {
      .size = sizeof options, .label = "c", .label_size = 1, .victim_cost = 7};
  interlock_transaction* transaction = NULL;
  EXPECT_OK(interlock_node_begin_transaction(nodes[node_index], &options, &transaction));
  return transaction;
}

static void commit_transaction(interlock_transaction* transaction) {
  EXPECT_OK(interlock_transaction_end(transaction, &kAcknowledge));
  interlock_transaction_destroy(transaction);
}

static void test_text_forms(void) {
  interlock_mode mode = 0;
  EXPECT_OK(interlock_parse_mode("sx", &mode));
  EXPECT(strcmp(interlock_get_mode_name(mode), "CW") == 0);
  EXPECT_INVALID(interlock_parse_mode("RW", &mode), "RW");
  EXPECT(strcmp(interlock_get_status_name(INTERLOCK_DEADLOCK), "deadlock") == 0);
  EXPECT(interlock_get_status_name(99) == NULL && interlock_get_mode_name(-1) == NULL);

  char text[INTERLOCK_TRANSACTION_ID_TEXT_SIZE];
  interlock_transaction_id id = {0xab, 2};
  EXPECT_OK(interlock_format_transaction_id(id, text));
  EXPECT(strcmp(text, "00000000000000ab0000000000000002") == 0);
  text[31] = '3';
  EXPECT_OK(interlock_parse_transaction_id(text, &id));
  EXPECT(id.origin == 0xab && id.sequence == 3);
}

static void* fail_on_other_thread(void* argument) {
  EXPECT(strcmp(interlock_get_last_error(), "") == 0);
  EXPECT_INVALID(interlock_queue_wake(NULL), "queue is NULL");
  return argument;
}

static void test_last_error_is_per_thread(void) {
  pthread_t thread;
  EXPECT_INVALID(interlock_node_leave(NULL), "node is NULL");
  EXPECT(pthread_create(&thread, NULL, fail_on_other_thread, NULL) == 0);
  EXPECT(pthread_join(thread, NULL) == 0);
  EXPECT(strcmp(interlock_get_last_error(), "node is NULL") == 0);
}

static void test_failed_open(const char* config_file) {
  interlock_node* node = (interlock_node*)&node;
  EXPECT_INVALID(interlock_node_open(config_file, 9, NULL, &node), "9");
  EXPECT(node == NULL);

  interlock_node_options options = {.size = sizeof options};
  EXPECT_OK(interlock_stop_source_create(&options.stop_source));
  EXPECT_OK(interlock_stop_source_request_stop(options.stop_source));
  EXPECT(interlock_node_open(config_file, 0, &options, &node) == INTERLOCK_CANCELLED);
  interlock_stop_source_destroy(options.stop_source);
}

static void test_struct_versions(void) {
  struct {
    interlock_request_options known;
    uint64_t later_field;
  } newer = {{.size = sizeof newer}, 1};
  interlock_lock* lock = NULL;
  EXPECT_INVALID(interlock_node_acquire(nodes[0], NAME("v"), 0, &newer.known, NULL, NULL, &lock),
                 "beyond");
  newer.later_field = 0;
  EXPECT_OK(interlock_node_acquire(nodes[0], NAME("v"), 0, &newer.known, NULL, NULL, &lock));
  newer.known.size = 0;
  EXPECT_INVALID(interlock_node_convert(nodes[0], interlock_lock_get_id(lock), 0, &newer.known),
                 "size=0");
  EXPECT_INVALID(interlock_node_convert(nodes[0], interlock_lock_get_id(lock), 256, NULL), "256");
  interlock_lock_destroy(lock);

  interlock_statistics older = {.size = offsetof(interlock_statistics, grant_count),
                                .grant_count = 12345};
  EXPECT_OK(interlock_node_get_statistics(nodes[0], &older));
  EXPECT(older.request_count == 1 && older.grant_count == 12345);
}

static void test_blocking_calls(void) {
  interlock_transaction* writer = begin_transaction(0);
  interlock_transaction* reader = begin_transaction(1);
  interlock_lock_id kept = 0;
  interlock_lock_id lock = 0;
  EXPECT_OK(interlock_transaction_acquire(reader, NAME("row"), INTERLOCK_NL, NULL, &kept));
  EXPECT_OK(interlock_transaction_acquire(writer, NAME("row"), INTERLOCK_PR, NULL, &lock));

  interlock_hold_result hold = {.size = sizeof hold};
  EXPECT_OK(interlock_transaction_hold_at_least(writer, NAME("row"), INTERLOCK_EX, NULL, &hold));
  EXPECT(hold.lock == lock && hold.has_prior_mode && hold.prior_mode == INTERLOCK_PR);
  EXPECT_OK(interlock_node_set_value(nodes[0], lock, NAME("a\0b")));
  EXPECT(interlock_node_convert(nodes[1], kept, INTERLOCK_PR, &kNoWait) == INTERLOCK_CONFLICT);
  const interlock_request_options timed = {
      .size = sizeof timed, .timeout_ns = kNanosecondsPerMs, .has_timeout = true};
  EXPECT(interlock_node_convert(nodes[1], kept, INTERLOCK_PR, &timed) == INTERLOCK_TIMEOUT);
  commit_transaction(writer);

  interlock_value_block value = {.size = sizeof value};
  EXPECT_OK(interlock_node_convert(nodes[1], kept, INTERLOCK_PR, NULL));
  EXPECT_OK(interlock_node_get_value(nodes[1], kept, &value));
  EXPECT(value.is_valid && value.byte_count == 3 && memcmp(value.bytes, "a\0b", 3) == 0);

  interlock_location location;
  EXPECT_OK(interlock_node_locate(nodes[0], NAME("@1/unused"), &location));
  EXPECT(location.directory == 1 && location.master == -1);

  const interlock_lock_specification both[] = {{NAME("a"), INTERLOCK_EX},
                                               {NAME("b"), INTERLOCK_CR}};
  interlock_lock_id locks[2];
  EXPECT_OK(interlock_transaction_acquire_all(reader, both, 2, NULL, locks));
  EXPECT_OK(interlock_node_release(nodes[1], locks[1], &kAcknowledge));
  EXPECT_INVALID(interlock_node_release(nodes[1], locks[1], NULL), "lock ID");
  commit_transaction(reader);

  interlock_transaction* transaction = begin_transaction(1);
  EXPECT_OK(
      interlock_queue_request_ordered_locks(queues[1], transaction, both, 2, NULL, NULL, locks));
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_GRANTED).lock == locks[0]);
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_GRANTED).lock == locks[1]);
  commit_transaction(transaction);
}

static void test_events(void) {
  int holder_context = 0;
  int waiter_context = 0;
  interlock_lock* cached = NULL;
  EXPECT_OK(interlock_node_acquire(nodes[0], NAME("cache"), INTERLOCK_EX, NULL, queues[0],
                                   &holder_context, &cached));
  interlock_transaction* owner = begin_transaction(0);
  EXPECT_OK(interlock_transaction_attach(owner, interlock_lock_get_id(cached)));
  EXPECT_OK(interlock_transaction_detach(owner, interlock_lock_get_id(cached)));
  EXPECT_OK(interlock_transaction_set_label(owner, NAME("label")));
  EXPECT_OK(interlock_transaction_set_victim_cost(owner, 1));

  interlock_transaction_id id;
  interlock_transaction* part = NULL;
  interlock_lock_id lock = 0;
  EXPECT_OK(interlock_transaction_get_id(owner, &id));
  EXPECT_OK(interlock_node_join_transaction(nodes[1], id, NULL, &part));
  EXPECT_OK(interlock_queue_request_lock(queues[1], part, NAME("cache"), INTERLOCK_PR, NULL,
                                         &waiter_context, &lock));
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_QUEUED).context == &waiter_context);

  struct pollfd descriptor = {.events = POLLIN};
  EXPECT_OK(interlock_queue_get_file_descriptor(queues[0], &descriptor.fd));
  EXPECT(poll(&descriptor, 1, kTimeoutMs) == 1);
  const interlock_event notice = expect_event(queues[0], INTERLOCK_EVENT_BLOCKING);
  EXPECT(notice.context == &holder_context && notice.mode == INTERLOCK_PR);
  EXPECT_OK(interlock_node_convert(nodes[0], notice.lock, INTERLOCK_PR, NULL));
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_GRANTED).lock == lock);

  EXPECT_OK(interlock_node_prefetch_lock(nodes[1], "next", 4, INTERLOCK_PR));
  EXPECT_OK(interlock_node_prefetch_release(nodes[1], lock));
  EXPECT_INVALID(interlock_node_prefetch_release(nodes[1], 0), "names no lock");

  bool was_pending = false;
  EXPECT_OK(interlock_queue_request_conversion(queues[1], lock, INTERLOCK_EX, NULL, NULL));
  expect_event(queues[1], INTERLOCK_EVENT_QUEUED);
  expect_event(queues[0], INTERLOCK_EVENT_BLOCKING);
  EXPECT_OK(interlock_node_cancel(nodes[1], lock, &was_pending));
  EXPECT(was_pending);
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_FAILED).status == INTERLOCK_CANCELLED);

  interlock_hold_result hold = {.size = sizeof hold};
  EXPECT_OK(interlock_queue_request_at_least(queues[1], part, NAME("cache"), INTERLOCK_CR, NULL,
                                             NULL, &hold));
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_GRANTED).mode == INTERLOCK_PR);
  EXPECT_OK(interlock_queue_release(queues[1], hold.lock, &kAcknowledge, NULL));
  expect_event(queues[1], INTERLOCK_EVENT_RELEASED);
  EXPECT_OK(interlock_queue_locate(queues[1], NAME("@0/x"), NULL));
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_LOCATED).location.directory == 0);

  EXPECT_OK(interlock_lock_release(cached, NULL));
  EXPECT(interlock_lock_get_id(cached) == 0);
  interlock_lock_destroy(cached);
  interlock_transaction_destroy(part);
  interlock_transaction_destroy(owner);
}

static void test_many_events(void) {
  enum { kLockCount = 200 };
  interlock_lock_specification specifications[kLockCount];
  interlock_lock_id locks[kLockCount];
  interlock_event events[kLockCount];
  for (size_t index = 0; index < kLockCount; ++index) {
    specifications[index] = (interlock_lock_specification){NAME("@0/shared"), INTERLOCK_NL};
  }
  interlock_transaction* transaction = begin_transaction(0);
  interlock_batch* batch = NULL;
  EXPECT_OK(interlock_node_begin_batch(nodes[0], &batch));
  EXPECT_OK(interlock_queue_request_locks(queues[0], transaction, specifications, kLockCount, NULL,
                                          NULL, locks));
  interlock_batch_end(batch);
  size_t count = 0;
  for (size_t total_count = 0; total_count < kLockCount; total_count += count) {
    EXPECT_OK(interlock_queue_poll(queues[0], &events[total_count], sizeof events[0],
                                   kLockCount - total_count, -1, &count));
  }
  for (size_t index = 0; index < kLockCount; ++index) {
    EXPECT(events[index].type == INTERLOCK_EVENT_GRANTED && events[index].lock == locks[index]);
  }
  EXPECT_OK(interlock_queue_end_transaction(queues[0], transaction, &kAcknowledge, NULL));
  expect_event(queues[0], INTERLOCK_EVENT_RELEASED);
  interlock_transaction_destroy(transaction);

  EXPECT_OK(interlock_queue_watch_descriptor(queues[0], -1));
  EXPECT_OK(interlock_queue_wake(queues[0]));
  EXPECT_OK(interlock_queue_poll(queues[0], events, sizeof events[0], 1, -1, &count));
  EXPECT(count == 0);
}

static void count_open_range(const interlock_lock_details* lock, void* count) {
  *(int*)count += lock->range.begin_size == INTERLOCK_INTEGER_KEY_SIZE && lock->range.end == NULL;
}

static void test_range_locks(void) {
  char keys[2][INTERLOCK_INTEGER_KEY_SIZE];
  EXPECT_OK(interlock_make_integer_key(-1, keys[0]));
  EXPECT_OK(interlock_make_integer_key(7, keys[1]));
  interlock_key_range range = {keys[0], sizeof keys[0], keys[1], sizeof keys[1]};
  const interlock_request_options options = {
      .size = sizeof options, .no_wait = true, .ranges = &range};
  interlock_transaction* first = begin_transaction(0);
  interlock_transaction* second = begin_transaction(1);
  interlock_lock_id lock = 0;
  EXPECT_OK(interlock_transaction_acquire(first, NAME("seat"), INTERLOCK_EX, &options, &lock));
  EXPECT_INVALID(interlock_node_convert(nodes[0], lock, INTERLOCK_PR, &options), "ranges");
  EXPECT(interlock_transaction_acquire(second, NAME("seat"), INTERLOCK_PR, &options, &lock) ==
         INTERLOCK_CONFLICT);
  range = (interlock_key_range){keys[1], sizeof keys[1], keys[0], sizeof keys[0]};
  EXPECT_INVALID(interlock_transaction_acquire(second, NAME("seat"), INTERLOCK_EX, &options, &lock),
                 "range");
  range = (interlock_key_range){keys[1], sizeof keys[1], NULL, 0};
  EXPECT_OK(interlock_transaction_acquire(second, NAME("seat"), INTERLOCK_EX, &options, &lock));
  int count = 0;
  EXPECT_OK(interlock_node_query_resource(nodes[0], NAME("seat"), count_open_range, &count));
  EXPECT(count == 1);
  commit_transaction(first);
  commit_transaction(second);
}

static void test_disk(void) {
  char buffer[6];
  uint64_t disk_size = 0;
  EXPECT_OK(interlock_node_write_disk(nodes[0], 5, NAME("abc"), false));
  EXPECT_OK(interlock_node_flush_disk(nodes[0]));
  EXPECT_OK(interlock_queue_write_disk(queues[0], 8, NAME("def"), true, NULL));
  EXPECT_OK(expect_event(queues[0], INTERLOCK_EVENT_DISK_COMPLETED).status);
  EXPECT_OK(interlock_queue_flush_disk(queues[0], NULL));
  EXPECT_OK(expect_event(queues[0], INTERLOCK_EVENT_DISK_COMPLETED).status);
  EXPECT_OK(interlock_queue_read_disk(queues[1], 5, buffer, sizeof buffer, buffer));
  EXPECT(expect_event(queues[1], INTERLOCK_EVENT_DISK_COMPLETED).context == buffer);
  EXPECT(memcmp(buffer, "abcdef", sizeof buffer) == 0);
  EXPECT_OK(interlock_node_get_disk_size(nodes[1], &disk_size));
  EXPECT(interlock_node_read_disk(nodes[1], disk_size, buffer, 1) == INTERLOCK_INVALID_ARGUMENT);
  const uint64_t owner_offset = (UINT64_C(1) << 59) + 5;
  EXPECT_INVALID(interlock_node_write_disk(nodes[1], owner_offset, "x", 1, true), "outside");
  EXPECT_OK(interlock_node_allow_owner_writes(nodes[1]));
  EXPECT_OK(interlock_node_write_disk(nodes[1], owner_offset, "x", 1, true));
  EXPECT_INVALID(interlock_node_read_disk(nodes[1], 0, NULL, 1), "buffer is NULL");
}

static void test_leave(void) {
  interlock_membership membership = {.size = sizeof membership};
  interlock_incarnation leaver;
  EXPECT_OK(interlock_node_get_membership(nodes[0], &membership));
  EXPECT_OK(interlock_node_get_incarnation(nodes[1], &leaver));
  EXPECT(membership.member_count == 2 && leaver.node == 1);

  interlock_lock_id lock = 0;
  EXPECT_OK(interlock_queue_adopt_lock(queues[1], NULL, NAME("free"), INTERLOCK_EX, NULL, &lock));
  expect_event(queues[1], INTERLOCK_EVENT_GRANTED);
  EXPECT(interlock_node_complete_recovery(nodes[0], leaver) == INTERLOCK_INVALID_ARGUMENT);

  interlock_transaction* transaction = begin_transaction(1);
  EXPECT_OK(interlock_queue_subscribe_membership(queues[0], NULL));
  EXPECT_OK(interlock_node_leave(nodes[1]));
  interlock_event event = receive_event(queues[0]);
  while (event.type != INTERLOCK_EVENT_MEMBER_LEFT || event.incarnation.node != 1) {
    event = receive_event(queues[0]);
  }
  EXPECT(event.incarnation.number == leaver.number);
  /* The leaver held EX. Unless node 0 ends that recovery, the next start inherits it. */
  do {
    EXPECT_OK(interlock_node_get_membership(nodes[0], &membership));
  } while (membership.unrecovered_count != 0);

  interlock_node_status status = {.size = sizeof status};
  EXPECT_OK(interlock_node_get_status(nodes[1], &status));
  EXPECT(status.state == INTERLOCK_NODE_LEFT && !interlock_node_is_lease_valid(nodes[1]));
  EXPECT(interlock_node_get_remaining_lease_ns(nodes[0]) > 0);
  EXPECT(interlock_node_get_remaining_lease_ns(nodes[1]) == 0);
  interlock_node_destroy(nodes[1]);
  EXPECT(interlock_transaction_acquire(transaction, NAME("x"), 0, NULL, &lock) == INTERLOCK_FENCED);
  interlock_transaction_destroy(transaction);
}

static void count_orphan(const interlock_lock_details* lock, void* count) {
  EXPECT(lock->is_orphan && lock->held_mode == INTERLOCK_EX && lock->requested_mode == -1);
  EXPECT(lock->name_size == 4 && memcmp(lock->name, "kept", 4) == 0);
  ++*(int*)count;
}

static void test_savepoints_and_orphans(void) {
  interlock_request_options options = {.size = sizeof options, .persistent = true};
  interlock_release_options release_options = {.size = sizeof release_options, .acknowledge = true};
  interlock_transaction* transaction = begin_transaction(0);
  interlock_lock_id lock = 0;
  uint64_t tokens[2] = {0, 0};
  uint64_t savepoint = 0;
  EXPECT_OK(
      interlock_transaction_acquire(transaction, NAME("kept"), INTERLOCK_EX, &options, &lock));
  EXPECT_OK(interlock_node_get_fencing_token(nodes[0], lock, &tokens[0]));
  EXPECT_OK(interlock_transaction_create_savepoint(transaction, &savepoint));
  EXPECT_OK(
      interlock_transaction_acquire(transaction, NAME("undone"), INTERLOCK_EX, &options, &lock));
  EXPECT_INVALID(interlock_transaction_roll_back_to(transaction, savepoint + 1, NULL), "savepoint");
  EXPECT_OK(interlock_transaction_roll_back_to(transaction, savepoint, &release_options));
  release_options.orphan = true;
  EXPECT_OK(interlock_transaction_end(transaction, &release_options));
  interlock_transaction_destroy(transaction);

  int count = 0;
  EXPECT_OK(interlock_node_list_orphans(nodes[0], NULL, count_orphan, &count));
  EXPECT_OK(interlock_node_query_resource(nodes[1], NAME("kept"), count_orphan, &count));
  EXPECT_OK(interlock_node_query_resource(nodes[1], NAME("undone"), count_orphan, &count));
  EXPECT(count == 2);
  interlock_lock* adopted = NULL;
  options.adopt_orphan = true;
  EXPECT_OK(
      interlock_node_acquire(nodes[1], NAME("kept"), INTERLOCK_EX, &options, NULL, NULL, &adopted));
  EXPECT_OK(interlock_node_get_fencing_token(nodes[1], interlock_lock_get_id(adopted), &tokens[1]));
  EXPECT(tokens[1] > tokens[0]);
  EXPECT_OK(interlock_lock_release(adopted, &release_options));
  interlock_lock_destroy(adopted);
  const interlock_orphan_filter filter = {sizeof filter, NAME("kep"), NULL, true};
  size_t purged_count = 0;
  EXPECT_INVALID(interlock_node_purge_orphans(nodes[1], NULL, &purged_count), "needs a name");
  EXPECT_OK(interlock_node_purge_orphans(nodes[1], &filter, &purged_count));
  EXPECT(purged_count == 1);
}

static void count_prepared_orphan(const interlock_prepared_transaction* prepared, void* count) {
  EXPECT(prepared->is_orphan && !prepared->is_retained);
  EXPECT(prepared->global_id_size == 4 && memcmp(prepared->global_id, "xa/1", 4) == 0);
  ++*(int*)count;
}

static void store_adopted_lock(const interlock_adopted_lock* adopted, void* lock) {
  EXPECT(adopted->mode == INTERLOCK_EX);
  EXPECT(adopted->name_size == 4 && memcmp(adopted->name, "kept", 4) == 0);
  *(interlock_lock_id*)lock = adopted->lock;
}

static void test_prepared_transactions(void) {
  const interlock_release_options options = {
      .size = sizeof options, .acknowledge = true, .orphan = true};
  interlock_transaction* transaction = begin_transaction(0);
  interlock_lock_id lock = 0;
  EXPECT_OK(interlock_transaction_acquire(transaction, NAME("kept"), INTERLOCK_EX, NULL, &lock));
  EXPECT_INVALID(interlock_transaction_prepare(transaction, NULL, 1), "global_id");
  EXPECT_INVALID(interlock_queue_prepare_transaction(NULL, transaction, NAME("xa/1"), NULL),
                 "queue");
  EXPECT_OK(interlock_transaction_prepare(transaction, NAME("xa/1")));
  EXPECT_OK(interlock_transaction_end(transaction, &options));
  interlock_transaction_destroy(transaction);

  int count = 0;
  EXPECT_OK(
      interlock_node_list_prepared_transactions(nodes[1], NULL, 0, count_prepared_orphan, &count));
  EXPECT_OK(interlock_node_list_prepared_locks(nodes[1], NAME("xa/1"), count_orphan, &count));
  EXPECT(count == 2);
  uint64_t token = 0;
  lock = 0;
  EXPECT_OK(interlock_node_adopt_prepared_transaction(nodes[1], NAME("xa/1"), NULL,
                                                      store_adopted_lock, &lock, &transaction));
  EXPECT_OK(interlock_node_get_fencing_token(nodes[1], lock, &token));
  EXPECT_OK(interlock_transaction_end(transaction, &options));
  interlock_transaction_destroy(transaction);
  bool has_existed = false;
  EXPECT_OK(interlock_node_end_prepared_transaction(nodes[0], NAME("xa/1"), &has_existed));
  EXPECT(has_existed);
  EXPECT(interlock_node_adopt_prepared_transaction(nodes[1], NAME("xa/1"), NULL, NULL, NULL,
                                                   &transaction) == INTERLOCK_CONFLICT);
  EXPECT(transaction == NULL);
}

static interlock_incarnation recovered_incarnation;

static void release_retained_lock(const interlock_retained_lock* lock, void* count) {
  EXPECT(lock->mode == INTERLOCK_PR && lock->is_persistent);
  EXPECT_OK(interlock_node_release_retained_lock(nodes[0], recovered_incarnation, lock->name,
                                                 lock->name_size));
  ++*(int*)count;
}

static const interlock_node_options recovering_node_options = {
    .size = sizeof recovering_node_options, .has_recovery_handler = true};

static void* open_second_node(void* config_file) {
  EXPECT_OK(interlock_node_open(config_file, 1, &recovering_node_options, &nodes[1]));
  return NULL;
}

/* A node that leaves with a persistent lock needs a recovery. */
static void test_retained_locks(char* config_file) {
  interlock_request_options options = {
      .size = sizeof options, .padding = UINT32_MAX, .persistent = true, .fail_if_retained = true};
  /* No member runs, so each node waits for the other. */
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, open_second_node, config_file) == 0);
  EXPECT_OK(interlock_node_open(config_file, 0, &recovering_node_options, &nodes[0]));
  EXPECT(pthread_join(thread, NULL) == 0);
  interlock_transaction* reader = begin_transaction(1);
  interlock_transaction* writer = begin_transaction(0);
  interlock_lock_id lock = 0;
  EXPECT_OK(
      interlock_transaction_acquire(reader, NAME("@0/prepared"), INTERLOCK_PR, &options, &lock));
  EXPECT_OK(interlock_node_leave(nodes[1]));
  EXPECT_OK(interlock_node_create_queue(nodes[0], &queues[0]));
  EXPECT_OK(interlock_queue_subscribe_membership(queues[0], NULL));
  interlock_event event = receive_event(queues[0]);
  while (event.type != INTERLOCK_EVENT_RECOVERY_REQUESTED) {
    event = receive_event(queues[0]);
  }
  recovered_incarnation = event.incarnation;

  EXPECT(interlock_transaction_acquire(writer, NAME("@0/prepared"), INTERLOCK_EX, &options,
                                       &lock) == INTERLOCK_CONFLICT);
  int count = 0;
  EXPECT_INVALID(interlock_node_list_retained_locks(nodes[0], event.incarnation, NULL, NULL),
                 "visit");
  EXPECT_OK(interlock_node_list_retained_locks(nodes[0], event.incarnation, release_retained_lock,
                                               &count));
  EXPECT(count == 1);
  EXPECT_OK(
      interlock_transaction_acquire(writer, NAME("@0/prepared"), INTERLOCK_EX, &options, &lock));
  EXPECT_OK(interlock_node_complete_recovery(nodes[0], event.incarnation));
  commit_transaction(writer);
  interlock_transaction_destroy(reader);
  interlock_queue_destroy(queues[0]);
  interlock_node_destroy(nodes[1]);
  interlock_node_destroy(nodes[0]);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  test_text_forms();
  test_last_error_is_per_thread();
  test_failed_open(arguments[1]);
  for (uint32_t index = 0; index < 2; ++index) {
    EXPECT_OK(interlock_node_open(arguments[1], index, NULL, &nodes[index]));
    EXPECT_OK(interlock_node_create_queue(nodes[index], &queues[index]));
  }
  test_struct_versions();
  test_blocking_calls();
  test_events();
  test_many_events();
  test_savepoints_and_orphans();
  test_prepared_transactions();
  test_range_locks();
  test_disk();
  test_leave();
  interlock_queue_destroy(queues[1]);
  interlock_node_destroy(nodes[0]);
  interlock_queue_destroy(queues[0]);
  test_retained_locks(arguments[1]);
  puts("passed");
  return EXIT_SUCCESS;
}
