/*
 * Groups of batches and predecessors. protocol.pml shows that commits are atomic and ordered, so
 * here each is one step. Run it with testing/model/check.
 *
 * Two sequencers each take any two batches, and try again without the members that failed. One copy
 * of any request may be decided at any time. Scenario 1 has upserts, which read the table, and
 * scenario 2 has blind appends. In scenario 3, upserts name no predecessor, and need only exceed
 * their writer's highest number.
 */

#ifndef BUG
#define BUG 0
#endif
#define COMMITTED_MEMBER_ACCEPTED 1
#define REPEATED_MEMBER_ACCEPTED 2
#define LEASE_UNCHECKED 3
#define PREDECESSOR_SOURCE_IGNORED 4
#define HIGHER_BATCH_IGNORED 5
#define UNREAD_PREDECESSOR_ACCEPTED 6
#define EARLIER_MEMBER_REFUSES 7
#define LOOKUP_BEFORE_CLOSE 8
#define STALE_GROUP_ACCEPTED 9
#define LATE_BATCH_ACCEPTED 10

#define BIT(index) (1 << (index))
#define BATCH_COUNT 5
#define REQUEST_COUNT 4
#define NO_BATCH 255

/*
 * Batches 0 to 3 have one writer, and their ids are their numbers. 0 and 1 are its first batch with
 * two source ids. 2 and 3 both name 0 as their predecessor. Batch 4 has another writer, and names
 * no predecessor. Only batch 2 has a lease.
 */
#define ID(b) (b == 0 -> 1 : b)
#define HAS_PREDECESSOR(b) (b < 4 && SCENARIO != 3)
#define HAS_UPPER_BOUND(b) (b < 4 && SCENARIO == 3)
#define PREDECESSOR(b) (b < 2 -> NO_BATCH : 0)
#define NUMBER(b) (b == NO_BATCH -> 0 : ID(b))
#define LEASED_BATCH 2

mtype = { ACCEPTABLE, DUPLICATE, REFUSED, MISSING, UNDECIDED };

/* `rows` is the set of batches whose changes the table has after the request. */
typedef Request {
  byte member[2]; byte read_version; byte rows; bool is_sent; bool has_landed; bool is_refused
};

Request request[REQUEST_COUNT];
byte head;
byte rows;
byte batch_by_id[BATCH_COUNT] = NO_BATCH;
byte highest_batch = NO_BATCH;
/* The version of batch 0 or 1. */
byte first_version;
bool is_lease_closed;
bool is_reported_missing;

/* Sets of batches, which only the assertions use. */
byte committed_batches;
byte refused_batches;

hidden byte i;
hidden byte b;
hidden byte last;
hidden byte accepted_ids;
hidden byte is_accepted;
hidden mtype outcome[2];

inline check_predecessor(r) {
  if
  :: !HAS_PREDECESSOR(b) && !HAS_UPPER_BOUND(b) -> skip
  :: HAS_UPPER_BOUND(b) && (NUMBER(last) < NUMBER(b) || BUG == LATE_BATCH_ACCEPTED) -> last = b
  :: HAS_PREDECESSOR(b) &&
     (last == PREDECESSOR(b) ||
      (BUG == PREDECESSOR_SOURCE_IGNORED && NUMBER(last) == NUMBER(PREDECESSOR(b))) ||
      (BUG == HIGHER_BATCH_IGNORED && batch_by_id[1] == PREDECESSOR(b))) ->
    is_accepted = is_accepted &&
      (last != highest_batch || last == NO_BATCH || request[r].read_version >= first_version ||
       BUG == UNREAD_PREDECESSOR_ACCEPTED);
    last = b
  :: else ->
    if
    :: last != highest_batch && BUG != EARLIER_MEMBER_REFUSES -> outcome[i] = UNDECIDED
    :: else ->
      outcome[i] =
        (HAS_PREDECESSOR(b) && NUMBER(last) < NUMBER(PREDECESSOR(b)) -> MISSING : REFUSED)
    fi
  fi
}

inline check_member(r) {
  if
  :: batch_by_id[ID(b)] != NO_BATCH && BUG != COMMITTED_MEMBER_ACCEPTED ->
    outcome[i] = (batch_by_id[ID(b)] == b -> DUPLICATE : REFUSED)
  :: else ->
    if
    :: b == LEASED_BATCH && is_lease_closed && BUG != LEASE_UNCHECKED -> outcome[i] = REFUSED
    :: accepted_ids & BIT(ID(b)) && BUG != REPEATED_MEMBER_ACCEPTED -> outcome[i] = UNDECIDED
    :: else -> check_predecessor(r)
    fi
  fi
}

inline commit_member() {
  assert(batch_by_id[ID(b)] == NO_BATCH);
  assert(!(refused_batches & BIT(b)));
  batch_by_id[ID(b)] = b;
  committed_batches = committed_batches | BIT(b);
  if
  :: HAS_PREDECESSOR(b) ->
    assert(highest_batch == PREDECESSOR(b));
    first_version = (b < 2 -> head : first_version);
    highest_batch = b
  :: HAS_UPPER_BOUND(b) ->
    assert(NUMBER(highest_batch) < NUMBER(b));
    highest_batch = b
  :: else
  fi
}

/* Decides one copy of a request, and leaves the answer in is_accepted and outcome. */
inline decide_request(r) {
  last = highest_batch;
  accepted_ids = 0;
  is_accepted = SCENARIO == 2 || request[r].read_version == head || BUG == STALE_GROUP_ACCEPTED;
  for (i : 0 .. 1) {
    b = request[r].member[i];
    outcome[i] = ACCEPTABLE;
    if
    :: b != NO_BATCH && !request[r].has_landed ->
      check_member(r);
      accepted_ids = accepted_ids | (outcome[i] == ACCEPTABLE -> BIT(ID(b)) : 0);
      is_accepted = is_accepted && outcome[i] == ACCEPTABLE
    :: else
    fi
  }
  if
  :: is_accepted && !request[r].has_landed ->
    assert(!request[r].is_refused);
    request[r].has_landed = true;
    head++;
    for (i : 0 .. 1) {
      b = request[r].member[i];
      if
      :: b != NO_BATCH -> commit_member()
      :: else
      fi
    }
    rows = request[r].rows | (SCENARIO == 2 -> rows : 0);
    assert(rows == committed_batches)
  :: else
  fi
}

inline report_refusal(batch) {
  assert(!(committed_batches & BIT(batch)));
  refused_batches = refused_batches | BIT(batch)
}

active [2] proctype sequencer() {
  byte member[2];
  byte r;
  atomic {
    select(r : 0 .. 4);
    member[0] = r;
    select(r : 0 .. 4);
    member[1] = r
  }
  for (r : 2 * _pid .. 2 * _pid + 1) {
    d_step {
      member[0] != NO_BATCH || member[1] != NO_BATCH;
      request[r].is_sent = true;
      request[r].read_version = head;
      request[r].rows = rows;
      for (i : 0 .. 1) {
        request[r].member[i] = member[i];
        request[r].rows = request[r].rows | (member[i] == NO_BATCH -> 0 : BIT(member[i]))
      }
      skip
    }
    d_step {
      decide_request(r);
      request[r].is_refused = !request[r].has_landed;
      for (i : 0 .. 1) {
        if
        :: outcome[i] == DUPLICATE -> assert(committed_batches & BIT(member[i]))
        :: outcome[i] == REFUSED -> report_refusal(member[i])
        :: outcome[i] == MISSING && member[i] == LEASED_BATCH -> is_reported_missing = true
        :: else
        fi;
        member[i] = (outcome[i] == ACCEPTABLE && request[r].is_refused -> member[i] : NO_BATCH)
      }
      skip
    }
  }
}

active proctype request_copy() {
  byte r;
  select(r : 0 .. 3);
  d_step { request[r].is_sent; decide_request(r) }
}

/* The other sequencer may still hold the batch, so its writer closes the lease and looks it up. */
active proctype writer() {
  is_reported_missing;
  is_lease_closed = BUG != LOOKUP_BEFORE_CLOSE;
  batch_by_id[ID(LEASED_BATCH)] == NO_BATCH;
  is_lease_closed = true;
  d_step { report_refusal(LEASED_BATCH) }
}
