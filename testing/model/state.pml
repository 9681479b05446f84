/* The log, the state that it defines, and the rules that accept or refuse a record. */

#ifndef BUG
#define BUG 0
#endif
#define NO_DUPLICATE_CHECK 1
#define REFUSAL_FROM_STALE_STATE 2
#define NO_CONFLICT_CHECK 3
#define NO_LEASE_CHECK 4
#define DELETE_BEFORE_DECISION 5
#define RETENTION_IGNORES_PIN 6
#define CLEANUP_IGNORES_RESTORE 7
#define PUBLISH_ON_OLD_CHECKPOINT 8
#define READ_FROM_STALE_STATE 9
#define NO_READ_BACK 10
#define CLOSE_IGNORES_RENEWAL 11

#define LOG_CAPACITY 11
#define BIT(index) (1 << (index))

/*
 * Actor i holds lease i, and writes object i under it. Actors 0 and 1 are two runs of batch 0.
 * Actor 2 merges as batch 1: it reads version 0, which its lease pins, and replaces INITIAL_FILE.
 * Actors 3 and 4 write checkpoints. Batch 2 restores version 0.
 */
#define LEASE_COUNT 5
#define MERGER 2
#define INITIAL_FILE 5

mtype = { APPEND, MERGE, RESTORE, RENEW, MARK, CLOSE, RETAIN, PUBLISH, EMPTY, RESERVE };
mtype = { ACCEPTED, DUPLICATE, REFUSED };

typedef TableState {
  byte version;
  byte live_files;
  byte batch_version[3];
  byte closed_leases;
  byte marked_leases;
  byte renewed_leases;
  byte retained_version;
  byte checkpoint_parts;
};

/* An absent object has kind 0. The attempt stands for the attempt id. */
typedef Record { mtype kind; byte lease; byte argument; byte attempt };

Record log_object[LOG_CAPACITY + 1];

/* The state after each log object. The last element is scratch space. */
TableState state[LOG_CAPACITY + 2];

/* The length of the log up to its first absent key. */
byte head;

byte stored_objects = BIT(INITIAL_FILE);
byte written_objects;
byte version_files[4];

#define HEAD state[head]
#define GET_BATCH(kind) (kind == APPEND -> 0 : (kind == MERGE -> 1 : 2))
#define IS_ENTRY(kind) (kind == APPEND || kind == MERGE || kind == RESTORE)
#define IS_OPEN(s, lease) ((s.closed_leases & BIT(lease)) == 0)
#define IS_UNRENEWED(s, lease, renewed) (((s.renewed_leases >> lease) & 1) == renewed)
#define IS_MARKED(s, lease) ((s.marked_leases & BIT(lease)) != 0)

/* For MARK and CLOSE, the argument is the renewal count that the cleaner saw. */
#define IS_ALLOWED(s, kind, lease, argument) ( \
  (kind == APPEND && (IS_OPEN(s, lease) || BUG == NO_LEASE_CHECK)) || \
  (kind == MERGE && IS_OPEN(s, lease) && (s.version == 0 || BUG == NO_CONFLICT_CHECK)) || \
  (kind == RESTORE && s.retained_version == 0 && s.version == argument) || \
  (kind == RENEW && IS_OPEN(s, lease)) || \
  (kind == MARK && IS_OPEN(s, lease) && IS_UNRENEWED(s, lease, argument)) || \
  (kind == CLOSE && IS_OPEN(s, lease) && (BUG == CLOSE_IGNORES_RENEWAL || \
      (IS_MARKED(s, lease) && IS_UNRENEWED(s, lease, argument)))) || \
  (kind == RETAIN && argument > s.retained_version && \
      (!IS_OPEN(s, MERGER) || BUG == RETENTION_IGNORES_PIN)) || \
  (kind == PUBLISH && IS_OPEN(s, lease) && (BUG == PUBLISH_ON_OLD_CHECKPOINT || \
      s.checkpoint_parts == (argument & 31))))

#define DECIDE(s, kind, lease, argument) \
  (IS_ENTRY(kind) && s.batch_version[GET_BATCH(kind)] != 0 && BUG != NO_DUPLICATE_CHECK -> DUPLICATE : \
  (IS_ALLOWED(s, kind, lease, argument) -> ACCEPTED : REFUSED))

/* In a PUBLISH argument, this bit says that the checkpoint reuses its predecessor's parts. */
#define REUSES_PARTS 128

inline apply_record(before, after, record_kind, record_lease, record_argument) {
  after.version = before.version;
  after.live_files = before.live_files;
  after.batch_version[0] = before.batch_version[0];
  after.batch_version[1] = before.batch_version[1];
  after.batch_version[2] = before.batch_version[2];
  after.closed_leases = before.closed_leases;
  after.marked_leases = before.marked_leases;
  after.renewed_leases = before.renewed_leases;
  after.retained_version = before.retained_version;
  after.checkpoint_parts = before.checkpoint_parts;
  if
  :: record_kind == APPEND -> after.live_files = before.live_files | BIT(record_lease)
  :: record_kind == MERGE ->
    after.live_files = (before.live_files & ~BIT(INITIAL_FILE)) | BIT(record_lease);
    after.closed_leases = before.closed_leases | BIT(record_lease)
  :: record_kind == RESTORE -> after.live_files = BIT(INITIAL_FILE)
  :: record_kind == MARK -> after.marked_leases = before.marked_leases | BIT(record_lease)
  :: record_kind == CLOSE -> after.closed_leases = before.closed_leases | BIT(record_lease)
  :: record_kind == RETAIN -> after.retained_version = record_argument
  :: record_kind == PUBLISH ->
    after.checkpoint_parts =
        BIT(record_lease) | (record_argument & REUSES_PARTS -> record_argument & 31 : 0);
    after.closed_leases = before.closed_leases | BIT(record_lease)
  :: else
  fi;
  if
  :: record_kind == RENEW || record_kind == APPEND ->
    after.renewed_leases = before.renewed_leases | BIT(record_lease);
    after.marked_leases = before.marked_leases & ~BIT(record_lease)
  :: else
  fi;
  if
  :: IS_ENTRY(record_kind) ->
    after.version = before.version + 1;
    after.batch_version[GET_BATCH(record_kind)] = after.version
  :: else
  fi
}

#define IS_STORED(objects) ((stored_objects & (objects)) == (objects))
#define IS_INTACT(number) \
  (number < HEAD.retained_version || number > HEAD.version || IS_STORED(version_files[number]))

/* P5: retained versions, open leases, pins and the current checkpoint keep their objects. */
inline assert_objects_exist() {
  assert(IS_INTACT(0) && IS_INTACT(1) && IS_INTACT(2) && IS_INTACT(3));
  assert(IS_STORED(written_objects & ~HEAD.closed_leases));
  assert(!IS_OPEN(HEAD, MERGER) || HEAD.retained_version == 0);
  assert(IS_STORED(HEAD.checkpoint_parts))
}

#define NEXT log_object[head + 1]

/* Create-if-absent. Runs inside d_step. */
inline create_object(sequence, new_kind, new_lease, new_argument) {
  if
  :: log_object[sequence].kind == 0 ->
    log_object[sequence].kind = new_kind;
    log_object[sequence].lease = new_lease;
    log_object[sequence].argument = new_argument;
    log_object[sequence].attempt = _pid
  :: else
  fi;
  do
  :: head < LOG_CAPACITY && NEXT.kind != 0 ->
    /* P3: a batch commits at most once. */
    assert(!IS_ENTRY(NEXT.kind) || HEAD.batch_version[GET_BATCH(NEXT.kind)] == 0);
    /* P4: what a transaction read is unchanged when it commits. */
    assert(NEXT.kind != MERGE || HEAD.version == 0);
    assert(NEXT.kind != RESTORE || HEAD.version == NEXT.argument);
    /* A lease that was renewed after its mark does not expire. */
    assert(NEXT.kind != CLOSE || IS_MARKED(HEAD, NEXT.lease));
    apply_record(HEAD, state[head + 1], NEXT.kind, NEXT.lease, NEXT.argument);
    head++;
    version_files[HEAD.version] = HEAD.live_files;
    assert_objects_exist()
  :: else -> break
  od;
  skip
}
