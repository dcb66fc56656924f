/* The C API of Interlock. Its names follow <interlock/interlock.hpp>.
 *
 * Errors: a function that can fail returns an interlock_status, and interlock_get_last_error()
 * then describes the cause. A null handle or output pointer gives INTERLOCK_INVALID_ARGUMENT.
 * Output values are unspecified after a failure, except that an output handle is then NULL. No C++
 * exception leaves the library.
 *
 * Thread safety: every function may be called from any thread, except that a handle must not be
 * destroyed while another thread uses it, and one thread at a time polls a queue. In the child of a
 * fork(), calls on inherited handles give INTERLOCK_INVALID_ARGUMENT, and destroying them does not
 * affect the parent.
 *
 * Ownership: the caller destroys each handle once, in any order; destroying NULL does nothing. A
 * handle that outlives its node returns INTERLOCK_FENCED. Names, labels, values and options are
 * copied before the call returns. Only grant data and the buffers of asynchronous disk operations
 * are borrowed.
 *
 * Versioning: set the `size` field of a struct to its sizeof, and zero the fields that you do not
 * set. Zero selects each default, and a NULL options pointer selects all of them:
 *
 *   interlock_request_options options = {.size = sizeof options, .no_wait = true};
 *
 * Later versions only append fields. A library that does not know a field refuses a non-zero value
 * in it, and zeroes it in output.
 */
#ifndef INTERLOCK_INTERLOCK_H
#define INTERLOCK_INTERLOCK_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#pragma GCC visibility push(default)

/* Values. */

#define INTERLOCK_MAX_NODE_COUNT 64
#define INTERLOCK_MAX_GLOBAL_ID_SIZE 255
#define INTERLOCK_MAX_NAME_SIZE 255
#define INTERLOCK_MAX_KEY_SIZE 127
#define INTERLOCK_INTEGER_KEY_SIZE 8
#define INTERLOCK_MAX_VALUE_SIZE 64
#define INTERLOCK_MAX_PAGE_SIZE 65536
#define INTERLOCK_MAX_LABEL_SIZE 255
/* 32 hexadecimal digits and a terminating zero. */
#define INTERLOCK_TRANSACTION_ID_TEXT_SIZE 33

typedef int32_t interlock_status;
enum {
  INTERLOCK_OK,
  INTERLOCK_CONFLICT,         /* A try-lock would have had to wait. */
  INTERLOCK_TIMEOUT,          /* The timeout expired. */
  INTERLOCK_CANCELLED,        /* The owner or an operator cancelled the request. */
  INTERLOCK_DEADLOCK,         /* The request was the victim of a deadlock cycle. */
  INTERLOCK_RETRYABLE,        /* A later attempt may succeed. See interlock_retry_cause. */
  INTERLOCK_FENCED,           /* This incarnation is no longer a member; its locks are lost. */
  INTERLOCK_INVALID_ARGUMENT, /* Bad input. Nothing was changed. */
  INTERLOCK_IO_ERROR,         /* The disk or the operating system reported an error. */
  /* A down-conversion with `acknowledge` has lowered the mode, but may not be visible yet. */
  INTERLOCK_UNACKNOWLEDGED,
  /* The feature needs a later version than the cluster or the node has. Nothing was changed. */
  INTERLOCK_UNSUPPORTED,
  /* The lockspace does not permit the user, or the disk operation. Nothing was changed. */
  INTERLOCK_PERMISSION_DENIED
};

/* Why an operation ended with INTERLOCK_RETRYABLE. */
typedef int32_t interlock_retry_cause;
enum {
  INTERLOCK_RETRY_NONE,            /* The status is not INTERLOCK_RETRYABLE. */
  INTERLOCK_RETRY_LIMIT,           /* A limit on locks, transactions, operations or memory. */
  INTERLOCK_RETRY_QUEUE_OVERLOAD,  /* The application is behind with the events of its queue. */
  INTERLOCK_RETRY_MASTER_OVERLOAD, /* The resource's master is behind with its answers. */
  INTERLOCK_RETRY_THRASHING,       /* The transaction both waited and blocked. Roll it back. */
  INTERLOCK_RETRY_RECOVERY,        /* The failure of a node has delayed the operation. */
  INTERLOCK_RETRY_DISK_OUTAGE,     /* A lapsed lease or an unfinished write has delayed it. */
  INTERLOCK_RETRY_NOT_MEMBER       /* The node is joining or leaving. */
};

/* Null, concurrent read, concurrent write, protected read, protected write, exclusive. */
typedef int32_t interlock_mode;
enum { INTERLOCK_NL, INTERLOCK_CR, INTERLOCK_CW, INTERLOCK_PR, INTERLOCK_PW, INTERLOCK_EX };

/* Names one lock on the node that issued it. Never 0. */
typedef uint64_t interlock_lock_id;

/* Names one transaction in the whole cluster. Never reused. Its layout is fixed. */
typedef struct interlock_transaction_id {
  uint64_t origin;
  uint64_t sequence;
} interlock_transaction_id;

/* One run of a node, from its join to its eviction or leave. Its layout is fixed. */
typedef struct interlock_incarnation {
  uint32_t node;
  uint32_t number;
} interlock_incarnation;

/* Its layout is fixed. */
typedef struct interlock_location {
  int32_t directory;
  int32_t master; /* -1 if the resource has none. */
} interlock_location;

/* The keys of a resource from `begin` up to but not including `end`. Keys have up to
 * INTERLOCK_MAX_KEY_SIZE bytes, and are ordered as by memcmp(), a prefix first. All zeros are the
 * whole range, which a plain lock covers. Its layout is fixed. */
typedef struct interlock_key_range {
  const void* begin;
  size_t begin_size; /* The empty key is the lowest. */
  const void* end;   /* NULL if the range has no upper bound. */
  size_t end_size;
} interlock_key_range;

/* One lock of a call that requests several. Its layout is fixed. */
typedef struct interlock_lock_specification {
  const char* name;
  size_t name_size;
  interlock_mode mode;
} interlock_lock_specification;

typedef struct interlock_node interlock_node;
typedef struct interlock_queue interlock_queue;
typedef struct interlock_transaction interlock_transaction;
typedef struct interlock_lock interlock_lock;
typedef struct interlock_batch interlock_batch;
typedef struct interlock_stop_source interlock_stop_source;

typedef uint8_t interlock_page_state;
enum {
  /* The mode is NL or CR, the page exceeds the buffer, or no answer came in time. */
  INTERLOCK_PAGE_UNKNOWN,
  INTERLOCK_PAGE_CURRENT, /* The buffer has the page that was attached last. */
  INTERLOCK_PAGE_ON_DISK, /* No node has an unwritten version. */
  /* The buffer has the newest unwritten version. The latest is that one or the disk's. */
  INTERLOCK_PAGE_COPY_OR_DISK,
  /* A failed node, which is not recovered yet, may have had the latest version. The buffer has the
   * newest unwritten version of the members, unless page_size is 0. */
  INTERLOCK_PAGE_AWAITS_RECOVERY
};

/* What a grant carries. It and its buffer must stay valid until the request's outcome. */
typedef struct interlock_grant_data {
  size_t size;
  void* page_buffer;
  size_t page_buffer_size; /* With 0, no page is read. The other fields are output. */
  bool is_value_valid;
  uint8_t value_size;
  char value[INTERLOCK_MAX_VALUE_SIZE];
  interlock_page_state page_state;
  size_t page_size;
  uint64_t page_version;
} interlock_grant_data;

/* What a holder of PW or EX passes to the next holder. NULL leaves `value` or `page` as it is. */
typedef struct interlock_release_data {
  size_t size;
  const void* value;
  size_t value_size;
  const void* page;
  size_t page_size;
  uint64_t page_version; /* It must rise with each change of the page. */
  bool is_page_on_disk;  /* Otherwise the node keeps a copy until its write is confirmed. */
} interlock_release_data;

/* `name` is valid during the visit. It may call the library. */
typedef void (*interlock_page_visitor)(const char* name, size_t name_size, uint64_t version,
                                       void* context);

typedef struct interlock_request_options {
  size_t size;
  int64_t timeout_ns; /* With has_timeout. Must not be negative. */
  bool has_timeout;
  bool no_wait;            /* Fail with INTERLOCK_CONFLICT instead of waiting. */
  bool notify_blockers;    /* With no_wait: send blocking notices to the conflicting holders. */
  bool acknowledge;        /* A down-conversion is OK only once every later request sees it. */
  uint32_t padding;        /* Ignored. */
  bool persistent;         /* The lock outlives its process and its node, as an orphan. */
  bool fail_if_retained;   /* Fail with INTERLOCK_CONFLICT instead of waiting for a recovery. */
  uint8_t more_padding[6]; /* Ignored. */
  bool adopt_orphan;       /* Take over an orphan of this name and mode, or fail with CONFLICT. */
  interlock_grant_data* grant_data;           /* For a call with one request. */
  const interlock_release_data* release_data; /* For a conversion that raises no mode. */
  /* NULL for plain locks, or one range for each lock of the call. A range lock conflicts only with
   * the locks that overlap it, and has no value block. "Hold at least" reuses only a lock with
   * exactly that range. A conversion keeps its range, and refuses this option. */
  const interlock_key_range* ranges;
} interlock_request_options;

/* A lock that a failed incarnation keeps until its recovery. Later versions may append fields. */
typedef struct interlock_retained_lock {
  const char* name; /* Valid during the visit. */
  size_t name_size;
  interlock_mode mode; /* An upper bound of what it held. */
  bool is_persistent;
  interlock_key_range range;
} interlock_retained_lock;

typedef void (*interlock_retained_lock_visitor)(const interlock_retained_lock* lock, void* context);

/* One holder or waiter of a resource. Later versions may append fields. */
typedef struct interlock_lock_details {
  const char* name; /* Valid during the visit, as is `label`. */
  size_t name_size;
  const char* label;
  size_t label_size;
  interlock_incarnation owner; /* For an orphan, the member that keeps it. */
  interlock_transaction_id transaction;
  interlock_mode held_mode;      /* -1 if it has none. */
  interlock_mode requested_mode; /* -1 if it has none. */
  bool is_persistent;
  bool is_orphan;
  bool is_retained; /* `owner` has failed, and is not recovered yet. */
  interlock_key_range range;
} interlock_lock_details;

/* It may call the library. */
typedef void (*interlock_lock_visitor)(const interlock_lock_details* lock, void* context);

/* Later versions may append fields to these two. Their texts are valid during the visit. */
typedef struct interlock_prepared_transaction {
  const char* global_id;
  size_t global_id_size;
  const char* label;
  size_t label_size;
  interlock_transaction_id transaction;
  interlock_incarnation owner;
  bool is_orphan;   /* No session holds it. */
  bool is_retained; /* `owner` has failed, and is not recovered yet. */
} interlock_prepared_transaction;

typedef struct interlock_adopted_lock {
  const char* name;
  size_t name_size;
  interlock_lock_id lock;
  interlock_mode mode;
  interlock_key_range range;
} interlock_adopted_lock;

/* These may call the library. */
typedef void (*interlock_prepared_visitor)(const interlock_prepared_transaction* transaction,
                                           void* context);
typedef void (*interlock_adopted_lock_visitor)(const interlock_adopted_lock* lock, void* context);

/* Selects the orphans that match both. A name_size of 0 and a NULL transaction match all. */
typedef struct interlock_orphan_filter {
  size_t size;
  const char* name;
  size_t name_size;
  const interlock_transaction_id* transaction;
  bool is_prefix; /* `name` matches each name that starts with it. */
} interlock_orphan_filter;

typedef struct interlock_release_options {
  size_t size;
  bool acknowledge;      /* Complete only when every later try-lock sees the release. */
  bool invalidate_value; /* Flag the value block of each PW or EX lock invalid. */
  uint8_t padding[6];    /* Ignored. */
  bool orphan;           /* Leave each persistent lock in force as an orphan. */
  const interlock_release_data* release_data; /* For the release of one lock. */
} interlock_release_options;

typedef struct interlock_transaction_options {
  size_t size;
  const char* label; /* Shown to operators. */
  size_t label_size;
  /* Receives ABORT_REQUESTED, and BLOCKING for locks taken by the blocking calls. */
  interlock_queue* notice_queue;
  void* notice_context;
  uint32_t victim_cost; /* The lowest cost on a cycle is the preferred deadlock victim. */
} interlock_transaction_options;

typedef struct interlock_node_options {
  size_t size;
  int64_t join_timeout_ns;            /* 0 selects 30 s. */
  interlock_stop_source* stop_source; /* A stop request makes the join fail with CANCELLED. */
  /* The application handles RECOVERY_REQUESTED. A fenced incarnation's CW, PW, EX and persistent
   * locks then delay conflicting requests until interlock_node_complete_recovery(). */
  bool has_recovery_handler;
} interlock_node_options;

/* What "hold at least this mode" found. */
typedef struct interlock_hold_result {
  size_t size;
  interlock_lock_id lock;
  interlock_mode prior_mode; /* With has_prior_mode. */
  bool has_prior_mode;       /* False if the transaction had no lock on the name. */
} interlock_hold_result;

typedef struct interlock_value_block {
  size_t size;
  size_t byte_count;
  char bytes[INTERLOCK_MAX_VALUE_SIZE];
  bool is_valid; /* False until a write, and whenever the latest one may have been lost. */
} interlock_value_block;

typedef int32_t interlock_event_type;
enum {
  INTERLOCK_EVENT_QUEUED,             /* The request waits, and its position is guaranteed. */
  INTERLOCK_EVENT_GRANTED,            /* The lock is now held in `mode`. */
  INTERLOCK_EVENT_FAILED,             /* The request ended with `status`. A new lock is void. */
  INTERLOCK_EVENT_BLOCKING,           /* The lock blocks a request for `mode`. */
  INTERLOCK_EVENT_RELEASED,           /* An acknowledged release ended with `status`. */
  INTERLOCK_EVENT_ABORT_REQUESTED,    /* An operator asks the transaction to roll back. */
  INTERLOCK_EVENT_LOCATED,            /* The answer is in `location`. */
  INTERLOCK_EVENT_DISK_COMPLETED,     /* A disk operation ended with `status`. */
  INTERLOCK_EVENT_MEMBER_JOINED,      /* `incarnation` joined. */
  INTERLOCK_EVENT_MEMBER_LEFT,        /* `incarnation` left gracefully. */
  INTERLOCK_EVENT_MEMBER_FENCED,      /* `incarnation` was evicted, and cannot reach the disk. */
  INTERLOCK_EVENT_REBUILD_COMPLETED,  /* This node grants on all its resources again. */
  INTERLOCK_EVENT_RECOVERY_REQUESTED, /* This node must recover `incarnation`. */
  INTERLOCK_EVENT_FENCED,             /* This node is no longer a member. Sent to every queue. */
  INTERLOCK_EVENT_ADMITTED,           /* The transaction may start, unless `status` is FENCED. */
  INTERLOCK_EVENT_PREPARED,           /* A prepare ended with `status`. */
  INTERLOCK_EVENT_PAGE_READ,          /* interlock_queue_read_page() ended with `status`. */
  INTERLOCK_EVENT_PAGE_WRITTEN /* `page_version` is on the disk, and covers the call's page. */
};

/* Versioned by the event_size argument of interlock_queue_poll(). */
typedef struct interlock_event {
  interlock_event_type type;
  interlock_status status;
  interlock_lock_id lock;
  void* context;
  interlock_incarnation incarnation;
  interlock_location location;
  interlock_mode mode;
  uint64_t fencing_token;            /* Of a grant in PW or EX. */
  interlock_retry_cause retry_cause; /* With INTERLOCK_RETRYABLE. */
  uint64_t page_version;
} interlock_event;

typedef int32_t interlock_node_state;
enum {
  INTERLOCK_NODE_MEMBER,
  INTERLOCK_NODE_LEFT,
  INTERLOCK_NODE_FENCED, /* Evicted. A new node may rejoin. */
  INTERLOCK_NODE_FAILED  /* A wrong disk, or a member broke the protocol. Do not rejoin. */
};

typedef struct interlock_node_status {
  size_t size;
  interlock_node_state state;
  char reason[512]; /* Why the node is no longer a member. Zero-terminated; may be truncated. */
} interlock_node_status;

typedef struct interlock_membership {
  size_t size;
  uint32_t epoch;
  uint32_t member_count;
  /* Evicted incarnations whose locks are still in force. The array holds the first of them. */
  uint32_t unrecovered_count;
  interlock_incarnation members[INTERLOCK_MAX_NODE_COUNT];
  interlock_incarnation unrecovered[INTERLOCK_MAX_NODE_COUNT];
  bool is_rebuilding;
} interlock_membership;

/* Counters since the node joined, and current sizes. */
typedef struct interlock_statistics {
  size_t size;
  uint64_t request_count; /* New locks and conversions. */
  uint64_t grant_count;
  uint64_t local_grant_count; /* Grants that needed no answer from a master. */
  uint64_t queued_count;
  uint64_t conflict_count;
  uint64_t timeout_count;
  uint64_t cancelled_count;
  uint64_t deadlock_count;
  uint64_t retryable_count;
  uint64_t sent_message_count;
  uint64_t recall_count;
  uint64_t remastered_resource_count;
  uint64_t rebuilt_resource_count;
  uint64_t rebuild_count;
  uint64_t lock_count; /* This node's locks, held or pending. */
  uint64_t pending_request_count;
  uint64_t transaction_count;
  uint64_t delegation_count;
  uint64_t live_resource_count; /* Mastered here, with at least one lock. */
  uint64_t idle_resource_count;
  uint64_t mastered_lock_count;
  uint64_t directory_entry_count;
  uint64_t orphan_count;
  uint64_t sent_packet_count;             /* Batches of messages written to peers' sockets. */
  uint64_t sent_membership_message_count; /* Heartbeats, pings and reports. */
  uint64_t sent_deadlock_message_count;
  uint64_t sent_rebuild_message_count;
  uint64_t sent_witness_message_count;
  uint64_t demotion_count; /* Of any member, as unresponsive or slow. */
  uint64_t thrashing_period_count;
  /* The parts of retryable_count, by cause. */
  uint64_t limit_refusal_count;
  uint64_t queue_overload_refusal_count;
  uint64_t master_overload_refusal_count;
  uint64_t thrashing_refusal_count;
  uint64_t recovery_refusal_count;
  uint64_t disk_outage_refusal_count;
} interlock_statistics;

/* The message and the cause of this thread's latest failed call. Valid until its next failed call.
 */
const char* interlock_get_last_error(void);
interlock_retry_cause interlock_get_last_retry_cause(void);
/* These return a static string, such as "deadlock" or "EX", or NULL for an unknown value. */
const char* interlock_get_status_name(interlock_status status);
const char* interlock_get_retry_cause_name(interlock_retry_cause cause);
const char* interlock_get_mode_name(interlock_mode mode);
/* Stores `value` + 2^63 in big-endian order, so that these keys are ordered as their integers. */
interlock_status interlock_make_integer_key(int64_t value, char key[INTERLOCK_INTEGER_KEY_SIZE]);
/* Accepts both spellings (CW or SX) in any letter case. */
interlock_status interlock_parse_mode(const char* text, interlock_mode* mode);
interlock_status interlock_format_transaction_id(interlock_transaction_id id,
                                                 char text[INTERLOCK_TRANSACTION_ID_TEXT_SIZE]);
interlock_status interlock_parse_transaction_id(const char* text, interlock_transaction_id* id);

/* Nodes. A node is one incarnation of a member. After it is fenced, destroy it and open another. */

/* Lets one thread abort another thread's interlock_node_open(). */
interlock_status interlock_stop_source_create(interlock_stop_source** source);
interlock_status interlock_stop_source_request_stop(interlock_stop_source* source);
void interlock_stop_source_destroy(interlock_stop_source* source);

/* Blocks until the node is a member. Fails with TIMEOUT after the join timeout, with IO_ERROR if
 * the node's port is taken, and with INVALID_ARGUMENT for a wrong configuration, key or disk. */
interlock_status interlock_node_open(const char* config_path, uint32_t node_id,
                                     const interlock_node_options* options, interlock_node** node);
/* Uses the node that listens at `socket_path`, in another process on this host. The handle's locks
 * end when it leaves or this process dies, and persistent ones become orphans. Fails with IO_ERROR
 * if no node listens, and with RETRYABLE while that node is not a member. */
interlock_status interlock_node_attach(const char* socket_path, interlock_node** node);
/* The same in a lockspace, whose names, global IDs, quotas and disk access apply to each call of
 * the handle. Fails with INVALID_ARGUMENT if it does not exist, and with PERMISSION_DENIED if this
 * process's effective user may not open it. */
interlock_status interlock_node_attach_lockspace(const char* socket_path, const char* lockspace,
                                                 interlock_node** node);
/* For a handle from interlock_node_open(), which is in the lockspace "default": creates a further
 * handle, as interlock_node_attach_lockspace() would, and needs no socket. */
interlock_status interlock_node_open_lockspace(interlock_node* node, const char* lockspace,
                                               interlock_node** lockspace_node);
/* Gives running transactions leave_grace_period_ms to end, and leaves the cluster. An attached
 * handle gives up only its own locks. */
interlock_status interlock_node_leave(interlock_node* node);
/* Leaves the cluster first, if the node is a member. */
void interlock_node_destroy(interlock_node* node);

/* Whether the node's locks are certainly still in force. A few loads and one clock read. */
bool interlock_node_is_lease_valid(const interlock_node* node);
/* How long that will hold without a renewal; 0 if it does not hold. */
int64_t interlock_node_get_remaining_lease_ns(const interlock_node* node);
interlock_status interlock_node_get_status(const interlock_node* node,
                                           interlock_node_status* status);
interlock_status interlock_node_get_incarnation(const interlock_node* node,
                                                interlock_incarnation* incarnation);
interlock_status interlock_node_get_membership(const interlock_node* node,
                                               interlock_membership* membership);
interlock_status interlock_node_get_statistics(const interlock_node* node,
                                               interlock_statistics* statistics);
/* For the node that recovers `incarnation`: calls `visit`, which may call the library, for each of
 * its retained locks. A name that only `incarnation` knew is missing, and grants nothing until the
 * recovery is complete. */
interlock_status interlock_node_list_retained_locks(interlock_node* node,
                                                    interlock_incarnation incarnation,
                                                    interlock_retained_lock_visitor visit,
                                                    void* context);
/* Ends its retained locks on `name`, if it has any. The caller has durably recorded that no later
 * recovery may write under them. Fails with INTERLOCK_CONFLICT, and changes nothing, if a failure
 * has interrupted the adoption of a persistent lock on `name`. */
interlock_status interlock_node_release_retained_lock(interlock_node* node,
                                                      interlock_incarnation incarnation,
                                                      const char* name, size_t name_size);
/* Reports that the data of `incarnation` is repaired or covered by adopted locks. */
interlock_status interlock_node_complete_recovery(interlock_node* node,
                                                  interlock_incarnation incarnation);

/* A batch has no effect: the node sends the messages of concurrent calls together by itself. */
interlock_status interlock_node_begin_batch(interlock_node* node, interlock_batch** batch);
/* Destroys `batch`. */
void interlock_batch_end(interlock_batch* batch);

/* Blocking calls on locks. */

/* Blocks until a lock outside any transaction is granted. Its blocking notices go to
 * `notice_queue`, if that is not NULL. */
interlock_status interlock_node_acquire(interlock_node* node, const char* name, size_t name_size,
                                        interlock_mode mode,
                                        const interlock_request_options* options,
                                        interlock_queue* notice_queue, void* notice_context,
                                        interlock_lock** lock);
/* Returns 0 for NULL or a released lock. */
interlock_lock_id interlock_lock_get_id(const interlock_lock* lock);
/* The handle must still be destroyed. */
interlock_status interlock_lock_release(interlock_lock* lock,
                                        const interlock_release_options* options);
/* Releases the lock first, with invalidate_value, if it is held. */
void interlock_lock_destroy(interlock_lock* lock);

/* Blocks until the conversion ends. After UNACKNOWLEDGED the lock has the new mode, and after any
 * other failure the old one. */
interlock_status interlock_node_convert(interlock_node* node, interlock_lock_id lock,
                                        interlock_mode mode,
                                        const interlock_request_options* options);
/* Also cancels the lock's pending request. Blocks only with `acknowledge`. A lock in CW, PW or EX
 * is released, or converted down, only after this process's earlier asynchronous writes. */
interlock_status interlock_node_release(interlock_node* node, interlock_lock_id lock,
                                        const interlock_release_options* options);
/* A request that was pending ends with CANCELLED. */
interlock_status interlock_node_cancel(interlock_node* node, interlock_lock_id lock,
                                       bool* was_pending);
/* Hints that make the round trip of a new lock request, or of an acknowledged release, up to 100 ms
 * in advance. They never wait, and change the outcome and the order of no request. */
interlock_status interlock_node_prefetch_lock(interlock_node* node, const char* name,
                                              size_t name_size, interlock_mode mode);
interlock_status interlock_node_prefetch_release(interlock_node* node, interlock_lock_id lock);
/* The value block as read with the lock's latest grant. */
interlock_status interlock_node_get_value(interlock_node* node, interlock_lock_id lock,
                                          interlock_value_block* value);
/* Needs PW or EX. The value is written when the lock is released or converted down. */
interlock_status interlock_node_set_value(interlock_node* node, interlock_lock_id lock,
                                          const void* bytes, size_t byte_count);
/* Fills `data` as a grant would, for a lock that holds a mode above CR. */
interlock_status interlock_node_read_page(interlock_node* node, interlock_lock_id lock,
                                          interlock_grant_data* data);
/* Tells all nodes that the disk durably has `version` of the page. Never waits. */
interlock_status interlock_node_confirm_page_written(interlock_node* node, const char* name,
                                                     size_t name_size, uint64_t version);
/* Visits the pages that were attached on this node and await such a confirmation, by name. */
interlock_status interlock_node_list_unwritten_pages(interlock_node* node,
                                                     interlock_page_visitor visit, void* context);
/* A commit number rises along every chain of conflicting locks. The second function returns one
 * above that of the first. Neither waits or sends a message. */
interlock_status interlock_node_get_commit_number(const interlock_node* node, uint64_t* number);
interlock_status interlock_node_issue_commit_number(interlock_node* node, uint64_t* number);
/* Needs PW or EX. A later lock or up-conversion on the resource gets a higher token, also after a
 * rebuild or a cold start. From 1 to 2^63 - 1. */
interlock_status interlock_node_get_fencing_token(interlock_node* node, interlock_lock_id lock,
                                                  uint64_t* token);
interlock_status interlock_node_locate(interlock_node* node, const char* name, size_t name_size,
                                       interlock_location* location);

/* Visits the holders of `name` on all nodes, and then its waiters in queue order. */
interlock_status interlock_node_query_resource(interlock_node* node, const char* name,
                                               size_t name_size, interlock_lock_visitor visit,
                                               void* context);
/* Visits the orphans in the cluster, by name. */
interlock_status interlock_node_list_orphans(interlock_node* node,
                                             const interlock_orphan_filter* filter,
                                             interlock_lock_visitor visit, void* context);
/* Releases them with `acknowledge` and `invalidate_value`. `filter` must not be empty. */
interlock_status interlock_node_purge_orphans(interlock_node* node,
                                              const interlock_orphan_filter* filter,
                                              size_t* purged_count);

/* Blocking fenced disk I/O, at any byte offset. */

interlock_status interlock_node_read_disk(interlock_node* node, uint64_t offset, void* buffer,
                                          size_t byte_count);
/* With is_durable, success means that the bytes survive a power loss. */
interlock_status interlock_node_write_disk(interlock_node* node, uint64_t offset, const void* bytes,
                                           size_t byte_count, bool is_durable);
/* Makes every completed write durable. */
interlock_status interlock_node_flush_disk(interlock_node* node);
interlock_status interlock_node_get_disk_size(const interlock_node* node, uint64_t* byte_count);
/* Lets this handle and its queues write at 2^59 + offset, which a disk that the SQLite extension
 * has formatted requires. Such a write can destroy the databases. */
interlock_status interlock_node_allow_owner_writes(interlock_node* node);

/* Transactions. A handle is this node's part of a transaction, and owns its locks. */

interlock_status interlock_node_begin_transaction(interlock_node* node,
                                                  const interlock_transaction_options* options,
                                                  interlock_transaction** transaction);
/* Takes part in a transaction that began on any node. */
interlock_status interlock_node_join_transaction(interlock_node* node, interlock_transaction_id id,
                                                 const interlock_transaction_options* options,
                                                 interlock_transaction** transaction);
/* Ends the pending requests with CANCELLED, also those for which other threads wait. The granted
 * locks stay. */
interlock_status interlock_transaction_cancel_requests(interlock_transaction* transaction,
                                                       bool* was_pending);
interlock_status interlock_transaction_create_savepoint(interlock_transaction* transaction,
                                                        uint64_t* savepoint);
/* Releases each lock that was requested since `savepoint`, and returns an older lock that "hold at
 * least" has raised since to its mode. The savepoint stays, and later ones end. */
interlock_status interlock_transaction_roll_back_to(interlock_transaction* transaction,
                                                    uint64_t savepoint,
                                                    const interlock_release_options* options);
/* Commit or rollback: cancels the pending requests and releases every lock. Blocks only with
 * `acknowledge`, which the release of a prepared transaction implies. The handle must still be
 * destroyed. */
interlock_status interlock_transaction_end(interlock_transaction* transaction,
                                           const interlock_release_options* options);
/* Ends the transaction first, with invalidate_value, if it has not ended. After a call that
 * prepares or adopts it, that end leaves its persistent locks as orphans. */
void interlock_transaction_destroy(interlock_transaction* transaction);

interlock_status interlock_transaction_get_id(const interlock_transaction* transaction,
                                              interlock_transaction_id* id);
/* If the transaction has a persistent lock, blocks until the label is durable. */
interlock_status interlock_transaction_set_label(interlock_transaction* transaction,
                                                 const char* label, size_t label_size);
interlock_status interlock_transaction_set_victim_cost(interlock_transaction* transaction,
                                                       uint32_t cost);
/* Blocks until a new lock is granted. */
interlock_status interlock_transaction_acquire(interlock_transaction* transaction, const char* name,
                                               size_t name_size, interlock_mode mode,
                                               const interlock_request_options* options,
                                               interlock_lock_id* lock);
/* Acquires `count` locks, in one round trip if none is contended. If one fails, releases the
 * others. It takes the locks in the byte order of their names, so such calls never deadlock with
 * each other unless one repeats a name or its transaction holds other locks. */
interlock_status interlock_transaction_acquire_all(
    interlock_transaction* transaction, const interlock_lock_specification* specifications,
    size_t count, const interlock_request_options* options, interlock_lock_id* locks);
/* Blocks until the transaction holds `name` in at least `mode`. Reuses or converts its lock, but no
 * attached one. Fails with INVALID_ARGUMENT while that lock has a pending request. */
interlock_status interlock_transaction_hold_at_least(interlock_transaction* transaction,
                                                     const char* name, size_t name_size,
                                                     interlock_mode mode,
                                                     const interlock_request_options* options,
                                                     interlock_hold_result* result);
/* Counts a lock taken outside any transaction as this one's in deadlock detection, until it is
 * detached or the transaction ends. */
interlock_status interlock_transaction_attach(interlock_transaction* transaction,
                                              interlock_lock_id lock);
interlock_status interlock_transaction_detach(interlock_transaction* transaction,
                                              interlock_lock_id lock);

/* Prepared transactions. Their locks survive any failure, and any node can find them by the global
 * ID, which has 1 to INTERLOCK_MAX_GLOBAL_ID_SIZE bytes. */

/* Makes every held lock above NL persistent, except attached ones, in one durable write. Fails with
 * INVALID_ARGUMENT if a request is pending, there is no such lock or the handle is prepared
 * already, and with CONFLICT if another prepared transaction has that ID. After those, after
 * IO_ERROR, and after the retry cause LIMIT for a full lock log, nothing has changed. After any
 * other failure the transaction may be prepared, entirely or not at all. */
interlock_status interlock_transaction_prepare(interlock_transaction* transaction,
                                               const char* global_id, size_t global_id_size);
/* The asynchronous form. Its outcome, also a refusal, is the event PREPARED. */
interlock_status interlock_queue_prepare_transaction(interlock_queue* queue,
                                                     interlock_transaction* transaction,
                                                     const char* global_id, size_t global_id_size,
                                                     void* context);
/* Visits those in the cluster whose global ID starts with `prefix`, by that ID. */
interlock_status interlock_node_list_prepared_transactions(interlock_node* node, const char* prefix,
                                                           size_t prefix_size,
                                                           interlock_prepared_visitor visit,
                                                           void* context);
/* Visits the locks of one, by name. */
interlock_status interlock_node_list_prepared_locks(interlock_node* node, const char* global_id,
                                                    size_t global_id_size,
                                                    interlock_lock_visitor visit, void* context);
/* Takes over all its locks or none, ahead of every waiter, and visits them unless `visit` is NULL.
 * It stays prepared until interlock_transaction_end(). Fails with CONFLICT if there is no such
 * transaction or a session holds it, and with RETRYABLE while its failed node awaits recovery. */
interlock_status interlock_node_adopt_prepared_transaction(
    interlock_node* node, const char* global_id, size_t global_id_size,
    const interlock_transaction_options* options, interlock_adopted_lock_visitor visit,
    void* context, interlock_transaction** transaction);
/* Releases all its locks in one durable write. Succeeds if there is no such transaction, and
 * otherwise fails as an adoption does. */
interlock_status interlock_node_end_prepared_transaction(interlock_node* node,
                                                         const char* global_id,
                                                         size_t global_id_size, bool* has_existed);

/* Completion queues. A call that returns an error produces no event. An accepted lock request ends
 * in exactly one GRANTED or FAILED, after at most one QUEUED. Events carry the call's `context`. */

interlock_status interlock_node_create_queue(interlock_node* node, interlock_queue** queue);
/* Waits for the queue's disk operations. It cancels no request and releases no lock. */
void interlock_queue_destroy(interlock_queue* queue);

/* Precedes the first request of `transaction`. Unless *is_admitted, that request waits for the one
 * INTERLOCK_EVENT_ADMITTED that follows. A transaction that omits the call never waits. */
interlock_status interlock_queue_request_admission(interlock_queue* queue,
                                                   interlock_transaction* transaction,
                                                   void* context, bool* is_admitted);

/* `transaction` may be NULL. Blocking notices come to this queue. */
interlock_status interlock_queue_request_lock(interlock_queue* queue,
                                              interlock_transaction* transaction, const char* name,
                                              size_t name_size, interlock_mode mode,
                                              const interlock_request_options* options,
                                              void* context, interlock_lock_id* lock);
/* Accepts all `count` requests or none. Each then has its own events and outcome. */
interlock_status interlock_queue_request_locks(interlock_queue* queue,
                                               interlock_transaction* transaction,
                                               const interlock_lock_specification* specifications,
                                               size_t count,
                                               const interlock_request_options* options,
                                               void* context, interlock_lock_id* locks);
/* The same in the order of interlock_transaction_acquire_all(). If a request fails, those for later
 * names end as CANCELLED, except among try-locks and adoptions. Granted locks stay held. */
interlock_status interlock_queue_request_ordered_locks(
    interlock_queue* queue, interlock_transaction* transaction,
    const interlock_lock_specification* specifications, size_t count,
    const interlock_request_options* options, void* context, interlock_lock_id* locks);
/* Fails with INVALID_ARGUMENT until the outcome of the lock's previous request has been polled,
 * unless that was a cancelled up-conversion, or a plain conversion to the same or a lower mode. */
interlock_status interlock_queue_request_conversion(interlock_queue* queue, interlock_lock_id lock,
                                                    interlock_mode mode,
                                                    const interlock_request_options* options,
                                                    void* context);
/* Produces GRANTED even if nothing changes. */
interlock_status interlock_queue_request_at_least(interlock_queue* queue,
                                                  interlock_transaction* transaction,
                                                  const char* name, size_t name_size,
                                                  interlock_mode mode,
                                                  const interlock_request_options* options,
                                                  void* context, interlock_hold_result* result);
/* These two produce RELEASED only with `acknowledge`. A lock in CW, PW or EX is released, or
 * converted down, only after the writes that were submitted to this queue before. */
interlock_status interlock_queue_release(interlock_queue* queue, interlock_lock_id lock,
                                         const interlock_release_options* options, void* context);
interlock_status interlock_queue_end_transaction(interlock_queue* queue,
                                                 interlock_transaction* transaction,
                                                 const interlock_release_options* options,
                                                 void* context);
/* For the recovery handler: takes over a lock of a fenced incarnation, ahead of every waiter.
 * `transaction` may be NULL. */
interlock_status interlock_queue_adopt_lock(interlock_queue* queue,
                                            interlock_transaction* transaction, const char* name,
                                            size_t name_size, interlock_mode mode, void* context,
                                            interlock_lock_id* lock);
/* `data` must stay valid until PAGE_READ. */
interlock_status interlock_queue_read_page(interlock_queue* queue, interlock_lock_id lock,
                                           interlock_grant_data* data, void* context);
/* The same for a range within that of a retained lock. `range` may be NULL. */
interlock_status interlock_queue_adopt_range(interlock_queue* queue,
                                             interlock_transaction* transaction, const char* name,
                                             size_t name_size, const interlock_key_range* range,
                                             interlock_mode mode, void* context,
                                             interlock_lock_id* lock);
interlock_status interlock_queue_locate(interlock_queue* queue, const char* name, size_t name_size,
                                        void* context);

/* Buffers must stay valid until DISK_COMPLETED. A completed write can no longer change the disk. */
interlock_status interlock_queue_read_disk(interlock_queue* queue, uint64_t offset, void* buffer,
                                           size_t byte_count, void* context);
interlock_status interlock_queue_write_disk(interlock_queue* queue, uint64_t offset,
                                            const void* bytes, size_t byte_count, bool is_durable,
                                            void* context);
interlock_status interlock_queue_flush_disk(interlock_queue* queue, void* context);

/* Delivers the MEMBER_*, REBUILD_COMPLETED and RECOVERY_REQUESTED events. One queue per node. */
interlock_status interlock_queue_subscribe_membership(interlock_queue* queue, void* context);

/* Stores up to `capacity` events and their number, waiting up to timeout_ns for the first. A
 * negative timeout_ns waits without limit. Pass sizeof(interlock_event) as event_size. A grant is
 * handed over only while the node's lease is valid. */
interlock_status interlock_queue_poll(interlock_queue* queue, interlock_event* events,
                                      size_t event_size, size_t capacity, int64_t timeout_ns,
                                      size_t* event_count);
/* Makes the current or the next poll return at once. */
interlock_status interlock_queue_wake(interlock_queue* queue);
/* The descriptor is readable while the queue has events. The queue owns it. */
interlock_status interlock_queue_get_file_descriptor(interlock_queue* queue, int* descriptor);
/* Makes a poll also return while `descriptor` is readable. One per queue; -1 removes it. */
interlock_status interlock_queue_watch_descriptor(interlock_queue* queue, int descriptor);

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif

#endif /* INTERLOCK_INTERLOCK_H */
