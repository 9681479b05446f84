/* The actors, and the scenarios that combine them. Each actor has its own, possibly stale, state. */

#define ACTOR_VARIABLES byte seen; mtype outcome

inline write_object(index) {
  d_step {
    stored_objects = stored_objects | BIT(index);
    written_objects = written_objects | BIT(index)
  }
}

inline delete_objects(objects) {
  d_step { stored_objects = stored_objects & ~(objects); assert_objects_exist() }
}

/* Commits a batch, and checks the answer. */
inline commit_batch(batch_kind, batch_lease, batch_argument) {
  original_version = HEAD.batch_version[GET_BATCH(batch_kind)];
  commit(batch_kind, batch_lease, batch_argument);
  if
  /* P3: a retry of a committed batch is never refused. */
  :: outcome == REFUSED -> assert(original_version == 0)
  /* P1: an acknowledged batch is in the log, at the version that the answer gives. */
  :: else ->
    assert(state[seen].batch_version[GET_BATCH(batch_kind)] != 0);
    assert(state[seen].batch_version[GET_BATCH(batch_kind)] == HEAD.batch_version[GET_BATCH(batch_kind)])
  fi
}

proctype Writer(byte own_lease) {
  ACTOR_VARIABLES;
  byte original_version;
  write_object(own_lease);
  commit_batch(APPEND, own_lease, 0)
}

proctype Renewer(byte own_lease) {
  ACTOR_VARIABLES;
  commit(RENEW, own_lease, 0)
}

proctype Merger() {
  ACTOR_VARIABLES;
  byte original_version;
  write_object(MERGER);
  commit_batch(MERGE, MERGER, 0)
}

proctype Restorer() {
  ACTOR_VARIABLES;
  byte original_version;
  byte read_version;
  atomic { seen = head; read_version = HEAD.version };
  commit_batch(RESTORE, 0, read_version)
}

/* P2: a read through any server, however stale, is no older than any earlier read or commit. */
proctype Reader() {
  byte seen;
  byte minimum_version;
  minimum_version = HEAD.version;
  do
  :: log_object[seen + 1].kind == 0 || BUG == READ_FROM_STALE_STATE -> break
  :: else -> seen++
  od;
  assert(state[seen].version >= minimum_version);
  assert(state[seen].live_files == version_files[state[seen].version])
}

proctype Checkpointer(byte own_lease) {
  ACTOR_VARIABLES;
  byte base;
  atomic { seen = head; base = HEAD.checkpoint_parts };
  if
  :: base = base | REUSES_PARTS
  :: skip
  fi;
  write_object(own_lease);
  commit(PUBLISH, own_lease, base)
}

/* Expires a lease whenever it likes, as with a wrong clock, and deletes its orphan. */
proctype LeaseCleaner(byte target) {
  ACTOR_VARIABLES;
  bit renewed;
  atomic { seen = head; renewed = (HEAD.renewed_leases >> target) & 1 };
  commit(MARK, target, renewed);
  if
  :: BUG == DELETE_BEFORE_DECISION -> delete_objects(BIT(target))
  :: else
  fi;
  commit(CLOSE, target, renewed);
  if
  :: outcome == ACCEPTED && (state[seen].live_files & BIT(target)) == 0 && target < MERGER ->
    delete_objects(BIT(target))
  :: outcome == ACCEPTED && target >= MERGER -> delete_objects(BIT(target))
  :: else
  fi
}

/* Advances retention, and deletes the files that no retained version has. */
proctype RetentionCleaner() {
  ACTOR_VARIABLES;
  byte boundary;
  byte garbage;
  atomic { seen = head; boundary = HEAD.version };
  commit(RETAIN, 0, boundary);
  if
  :: outcome == ACCEPTED ->
    d_step {
      garbage = (version_files[0] | version_files[boundary - 1]) & ~version_files[boundary];
      if
      :: state[seen].batch_version[2] > boundary && BUG != CLEANUP_IGNORES_RESTORE ->
        garbage = garbage & ~version_files[0]
      :: else
      fi;
      garbage = garbage & (state[seen].closed_leases | BIT(INITIAL_FILE))
    };
    delete_objects(garbage)
  :: else
  fi
}

/* Deletes the parts of closed leases that the checkpoint in its snapshot does not use. */
proctype PartCleaner() {
  byte garbage;
  garbage = HEAD.closed_leases & ~HEAD.checkpoint_parts;
  delete_objects(garbage)
}

init {
  atomic {
    state[0].live_files = BIT(INITIAL_FILE);
    version_files[0] = BIT(INITIAL_FILE);
#if SCENARIO == 1
    run Writer(0); run Writer(1); run Merger(); run Reader()
#elif SCENARIO == 2
    run Writer(0); run Writer(1); run LeaseCleaner(1); run Renewer(1)
#elif SCENARIO == 3
    run Writer(0); run Merger(); run Restorer(); run RetentionCleaner()
#elif SCENARIO == 4
    run Writer(0); run Merger(); run LeaseCleaner(MERGER); run RetentionCleaner()
#elif SCENARIO == 5
    /* The first checkpoint has one part, under the closed lease 0. */
    state[0].checkpoint_parts = BIT(0);
    state[0].closed_leases = BIT(0);
    stored_objects = stored_objects | BIT(0);
    run Checkpointer(3); run Checkpointer(4); run LeaseCleaner(4); run PartCleaner()
#elif SCENARIO == 6
    run Writer(0); run Merger(); run LeaseCleaner(MERGER); run RetentionCleaner(); run Restorer()
#endif
  }
}
