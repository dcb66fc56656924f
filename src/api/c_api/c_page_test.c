/* Tests pages and commit numbers from C99.
 * Usage: c_page_test SOCKET_FILE SOCKET_FILE, for two nodes of one cluster. */
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) check_condition((condition), #condition, __LINE__)
#define EXPECT_OK(call) EXPECT((call) == INTERLOCK_OK)
#define TEXT(literal) literal, sizeof(literal) - 1

static void check_condition(bool is_true, const char* text, int line) {
  if (!is_true) {
    fprintf(stderr, "line %d: expected %s; last error: %s\n", line, text,
            interlock_get_last_error());
    exit(EXIT_FAILURE);
  }
}

static interlock_event skip_to_event(interlock_queue* queue, interlock_event_type type) {
  interlock_event event;
  do {
    size_t count = 0;
    EXPECT_OK(interlock_queue_poll(queue, &event, sizeof event, 1, INT64_C(30000000000), &count));
    EXPECT(count == 1);
  } while (event.type != type);
  return event;
}

static void store_page_version(const char* name, size_t name_size, uint64_t version,
                               void* context) {
  EXPECT(name_size == 4 && memcmp(name, "page", 4) == 0);
  *(uint64_t*)context = version;
}

int main(int argc, char** argv) {
  EXPECT(argc == 3);
  interlock_node* nodes[2];
  interlock_queue* queues[2];
  for (int index = 0; index < 2; ++index) {
    EXPECT_OK(interlock_node_attach(argv[index + 1], &nodes[index]));
    EXPECT_OK(interlock_node_create_queue(nodes[index], &queues[index]));
  }
  char buffer[16];
  interlock_grant_data grant = {
      .size = sizeof grant, .page_buffer = buffer, .page_buffer_size = sizeof buffer};
  const interlock_request_options request = {.size = sizeof request, .grant_data = &grant};
  interlock_lock_id lock = 0;
  EXPECT_OK(interlock_queue_request_lock(queues[0], NULL, TEXT("page"), INTERLOCK_EX, &request,
                                         NULL, &lock));
  skip_to_event(queues[0], INTERLOCK_EVENT_GRANTED);
  EXPECT(grant.page_state == INTERLOCK_PAGE_ON_DISK && !grant.is_value_valid);

  uint64_t version = 0;
  EXPECT_OK(interlock_node_issue_commit_number(nodes[0], &version));
  const interlock_release_data data = {sizeof data, TEXT("value"), TEXT("bytes"), version, false};
  const interlock_release_options release = {.size = sizeof release, .release_data = &data};
  EXPECT_OK(interlock_queue_release(queues[0], lock, &release, buffer));
  EXPECT_OK(interlock_queue_request_lock(queues[1], NULL, TEXT("page"), INTERLOCK_PR, &request,
                                         NULL, &lock));
  skip_to_event(queues[1], INTERLOCK_EVENT_GRANTED);
  EXPECT(grant.page_buffer == buffer && grant.page_buffer_size == sizeof buffer);
  EXPECT(grant.page_state == INTERLOCK_PAGE_CURRENT && grant.page_version == version);
  EXPECT(grant.page_size == 5 && memcmp(buffer, "bytes", 5) == 0);
  EXPECT(grant.is_value_valid && grant.value_size == 5 && memcmp(grant.value, "value", 5) == 0);
  uint64_t number = 0;
  EXPECT_OK(interlock_node_get_commit_number(nodes[1], &number));
  EXPECT(number >= version);

  buffer[0] = '?';
  EXPECT_OK(interlock_node_read_page(nodes[1], lock, &grant));
  EXPECT(buffer[0] == 'b');
  buffer[0] = '?';
  EXPECT_OK(interlock_queue_read_page(queues[1], lock, &grant, NULL));
  EXPECT(skip_to_event(queues[1], INTERLOCK_EVENT_PAGE_READ).status == INTERLOCK_OK);
  EXPECT(buffer[0] == 'b');
  EXPECT(interlock_node_read_page(nodes[1], lock, NULL) == INTERLOCK_INVALID_ARGUMENT);
  grant.size = 0;
  EXPECT(interlock_node_read_page(nodes[1], lock, &grant) == INTERLOCK_INVALID_ARGUMENT);

  number = 0;
  EXPECT_OK(interlock_node_list_unwritten_pages(nodes[0], store_page_version, &number));
  EXPECT(number == version);
  EXPECT_OK(interlock_node_confirm_page_written(nodes[1], TEXT("page"), version));
  const interlock_event written = skip_to_event(queues[0], INTERLOCK_EVENT_PAGE_WRITTEN);
  EXPECT(written.page_version == version && written.context == buffer);

  for (int index = 0; index < 2; ++index) {
    interlock_queue_destroy(queues[index]);
    interlock_node_destroy(nodes[index]);
  }
  puts("passed");
  return EXIT_SUCCESS;
}
