/*
 * The redaction of the log beside writers, readers and packs. Run it with testing/model/check.
 *
 * Every log object has a staged list. Object 1 adds the files 0 and 1, and each writer then removes
 * one of them. There is no checkpoint, so every state comes from the baseline and the log. Retention
 * and the baseline are log records, which protocol.pml shows to be atomic, so here they are variables.
 */

#ifndef BUG
#define BUG 0
#endif
#define UNCONDITIONAL_REDACTION 1
#define REDACTION_DROPS_ATTEMPT_ID 2
#define REDACTION_WITHOUT_BASELINE 3
#define REPLAY_APPLIES_REDACTED_OBJECT 4
#define UNCONDITIONAL_PACK 5
#define LIST_DELETED_BEFORE_REDACTION 6
#define BASELINE_PASSES_RETENTION 7

#define BIT(index) (1 << (index))
#define MAX_SEQUENCE 3

/* Sets of files are bit masks. */
typedef LogObject {
  byte attempt_id;
  byte added;
  byte removed;
  bool is_redacted;
  bool names_copy;
  bool has_original_list
};

LogObject object[MAX_SEQUENCE + 1];
byte head = 1;
byte retained = 1;
byte baseline;
byte baseline_files[MAX_SEQUENCE + 1];
byte deleted_baselines;
/* The pack holds the objects from pack_first to pack_last. Its trailer is pack_first. */
byte pack_first;
byte pack_last;

/* Only assertions read these. */
byte expected_files[MAX_SEQUENCE + 1];
byte winner[MAX_SEQUENCE + 1];
byte erased_sequence;

hidden byte s;

inline check_invariants() {
  d_step {
    assert(baseline <= retained && !(deleted_baselines & BIT(baseline)));
    assert(pack_last == 0 || pack_first > erased_sequence);
    for (s : 1 .. head) {
      assert(!object[s].is_redacted || s <= baseline);
      assert((object[s].is_redacted -> object[s].names_copy : object[s].has_original_list));
      assert(s > erased_sequence || (object[s].is_redacted && !object[s].has_original_list))
    }
    skip
  }
}

/* A replay that meets a redacted object or a deleted list starts again from a newer baseline. */
inline restart_replay() {
  do
  :: atomic { assert(baseline > sequence); sequence = baseline };
     if
     :: atomic { !(deleted_baselines & BIT(sequence)) -> files = baseline_files[sequence] }; break
     :: else
     fi
  od
}

inline replay_log(target) {
  do
  :: sequence >= target -> break
  :: else ->
     if
     :: object[sequence + 1].is_redacted && BUG == REPLAY_APPLIES_REDACTED_OBJECT -> sequence++
     :: !object[sequence + 1].is_redacted ->
        if
        :: d_step {
             object[sequence + 1].has_original_list;
             sequence++;
             files = (files | object[sequence].added) & ~object[sequence].removed
           }
        :: else -> restart_replay()
        fi
     :: else -> restart_replay()
     fi;
     assert(files == expected_files[sequence])
  od
}

/* The response to the create is lost, so the writer always reads its key back. */
proctype writer(byte own_id) {
  byte sequence, files, target;
  target = head;
  replay_log(target);
  target = sequence + 1;
  atomic {
    if
    :: head < target ->
       head = target;
       object[head].attempt_id = own_id;
       object[head].removed = BIT(own_id - 1);
       object[head].has_original_list = true;
       expected_files[head] = expected_files[head - 1] & ~BIT(own_id - 1);
       winner[head] = own_id
    :: else
    fi
  }
  assert((object[target].attempt_id == own_id) == (winner[target] == own_id));
  replay_log(target)
}

proctype reader() {
  byte sequence, files, target;
  target = head;
  replay_log(target)
}

/* Writes the pack unless its trailer is already that high. The trailer stands for the ETag. */
inline write_pack(first, last) {
  trailer = pack_first;
  atomic {
    if
    :: (trailer < first && trailer == pack_first) || (BUG == UNCONDITIONAL_PACK && last > 0) ->
       pack_first = first;
       pack_last = last;
       trailer = first
    :: else
    fi;
    check_invariants()
  }
}

proctype pack_writer() {
  byte trailer;
  write_pack(1, 1)
}

proctype retention() {
  do
  :: d_step { retained < head -> retained++ }
  od
}

inline redact_object(index) {
  if
  :: object[index].is_redacted
  :: else ->
     has_copy = object[index].has_original_list;
     if
     :: BUG == LIST_DELETED_BEFORE_REDACTION -> object[index].has_original_list = false
     :: else
     fi;
     atomic {
       if
       :: !object[index].is_redacted || BUG == UNCONDITIONAL_REDACTION ->
          object[index].is_redacted = true;
          object[index].names_copy = has_copy;
          object[index].attempt_id = (BUG == REDACTION_DROPS_ATTEMPT_ID -> 0 : object[index].attempt_id)
       :: else
       fi;
       has_copy = false;
       check_invariants()
     }
  fi;
  atomic { object[index].has_original_list = false; check_invariants() }
}

proctype eraser() {
  byte sequence, files, horizon, trailer;
  bool has_copy;
  horizon = (BUG == BASELINE_PASSES_RETENTION -> head : retained);
  replay_log(horizon);
  atomic {
    if
    :: sequence > baseline && BUG != REDACTION_WITHOUT_BASELINE ->
       baseline = sequence;
       baseline_files[sequence] = files
    :: else
    fi;
    horizon = sequence;
    files = 0;
    check_invariants()
  }
  deleted_baselines = deleted_baselines | (BIT(horizon) - 2);
  do
  :: trailer > horizon -> break
  :: else -> write_pack(horizon + 1, 0)
  od;
  for (sequence : 1 .. horizon) {
    redact_object(sequence)
  }
  atomic {
    erased_sequence = (horizon > erased_sequence -> horizon : erased_sequence);
    check_invariants()
  }
}

init {
  atomic {
    object[1].added = BIT(0) | BIT(1);
    object[1].has_original_list = true;
    expected_files[1] = object[1].added;
    run retention();
    run writer(1);
    run eraser();
#if SCENARIO == 1
    run eraser();
    run pack_writer()
#elif SCENARIO == 2
    run writer(2);
    run reader()
#else
    run eraser();
    run reader()
#endif
  }
}
