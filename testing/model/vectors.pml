/*
 * Deletion vectors beside compaction, restore and cleanup. protocol.pml shows that commits are
 * atomic and ordered, so here each is one step. Run it with testing/model/check.
 *
 * File 0 has the rows 0 and 1, and file 1 has row 2. The compactor copies file 0 to file 2. A vector
 * is a set of row ids, which stands for their positions in its file.
 */

#ifndef BUG
#define BUG 0
#endif
#define STALE_VECTOR_ACCEPTED 1
#define COMPACTION_DROPS_DELETIONS 2
#define COMPACTION_IGNORES_RESTORE 3
#define CLEANUP_DELETES_REPLACED_FILE 4
#define CLEANUP_IGNORES_SHARED_OBJECT 5
#define CLEANUP_IGNORES_RESTORED_VECTOR 6

#define BIT(index) (1 << (index))
#define FILE_COUNT 3
#define INPUT 0
#define OUTPUT 2
#define VERSION_COUNT 6
#define NO_PIN 255

/* Sets of objects are bit masks. Objects 0 to 2 are the files, and 3 to 5 are Puffin objects. */
typedef File { bool is_live; byte deleted_rows; byte vector_object };
typedef Version { File file[FILE_COUNT]; byte expected_rows; byte changed_files; bool is_restore };

Version version[VERSION_COUNT];
byte head;
byte retained;
byte stored_rows[FILE_COUNT];
byte deleted_objects;
byte pin[3] = NO_PIN;

/* The last version that changed each file, the same without compactions, and the last restore. */
byte file_change[FILE_COUNT];
byte row_change[FILE_COUNT];
byte last_restore;

hidden byte f;
hidden byte v;

#define FILE(v, f) version[v].file[f]
#define ROWS(v, f) (FILE(v, f).is_live -> stored_rows[f] & ~FILE(v, f).deleted_rows : 0)
#define VECTOR(v, f) (FILE(v, f).is_live -> FILE(v, f).vector_object : 0)
#define OBJECTS(v, f) (FILE(v, f).is_live -> BIT(f) | FILE(v, f).vector_object : 0)

/* A deletion replaces the vectors of the files with its live rows, and reads all that may match. */
#define CONFLICTS(f) \
  ((ROWS(read, f) & rows && file_change[f] > read && BUG != STALE_VECTOR_ACCEPTED) || \
   (stored_rows[f] & rows && row_change[f] > read))

#define SET_FILE(f, live, rows, object) \
  FILE(head, f).is_live = live; \
  FILE(head, f).deleted_rows = rows; \
  FILE(head, f).vector_object = object

inline begin_entry(base) {
  v = base;
  head++;
  version[head].expected_rows = version[v].expected_rows;
  for (f : 0 .. FILE_COUNT - 1) {
    SET_FILE(f, FILE(v, f).is_live, FILE(v, f).deleted_rows, FILE(v, f).vector_object)
  }
}

inline check_retained_objects() {
  for (v : retained .. head) {
    assert(((OBJECTS(v, 0) | OBJECTS(v, 1) | OBJECTS(v, 2)) & deleted_objects) == 0)
  }
}

/* Each expected row must be live in exactly one file, and no other row in any. */
inline end_entry(changes_rows) {
  for (f : 0 .. FILE_COUNT - 1) {
    if
    :: OBJECTS(head, f) != OBJECTS(head - 1, f) ->
      version[head].changed_files = version[head].changed_files | BIT(f);
      file_change[f] = head;
      row_change[f] = (changes_rows -> head : row_change[f])
    :: else
    fi
  };
  assert((ROWS(head, 0) | ROWS(head, 1) | ROWS(head, 2)) == version[head].expected_rows);
  assert((ROWS(head, INPUT) & ROWS(head, OUTPUT)) == 0);
  check_retained_objects()
}

/* Writes all of its vectors to one object, and redoes its work after each refusal. */
proctype deleter(byte index; byte rows) {
  byte read;
  d_step { read = head; pin[index] = head };
  do
  :: d_step { CONFLICTS(0) || CONFLICTS(1) || CONFLICTS(2) -> read = head }
  :: d_step {
      !(CONFLICTS(0) || CONFLICTS(1) || CONFLICTS(2)) ->
      begin_entry(head);
      for (f : 0 .. FILE_COUNT - 1) {
        if
        :: ROWS(read, f) & rows ->
          SET_FILE(f, true, FILE(read, f).deleted_rows | rows, BIT(FILE_COUNT + index))
        :: else
        fi
      };
      version[head].expected_rows = version[head].expected_rows & ~rows;
      end_entry(true);
      pin[index] = NO_PIN
    };
    skip;
    break
  od
}

/* Masks the rows that were deleted while it copied them. A restore makes it give up. */
proctype compactor() {
  byte read;
  d_step { read = head; pin[2] = head; stored_rows[OUTPUT] = ROWS(head, INPUT) };
  d_step {
    if
    :: last_restore <= read || BUG == COMPACTION_IGNORES_RESTORE ->
      begin_entry(head);
      if
      :: stored_rows[OUTPUT] & ~ROWS(head, INPUT) && BUG != COMPACTION_DROPS_DELETIONS ->
        SET_FILE(OUTPUT, true, stored_rows[OUTPUT] & ~ROWS(head, INPUT), BIT(FILE_COUNT + 2))
      :: else -> SET_FILE(OUTPUT, true, 0, 0)
      fi;
      SET_FILE(INPUT, false, 0, 0);
      end_entry(false)
    :: else
    fi;
    pin[2] = NO_PIN
  }
}

proctype restorer() {
  byte target;
  select (target : 0 .. 3);
  d_step {
    target >= retained && target < head ->
    begin_entry(target);
    version[head].is_restore = true;
    end_entry(true);
    last_restore = head
  }
}

inline collect_garbage() {
  for (v : 1 .. head) {
    for (f : 0 .. FILE_COUNT - 1) {
      if
      :: v <= retained && version[v].changed_files & BIT(f) ->
        garbage = garbage |
          (FILE(v, f).is_live && BUG != CLEANUP_DELETES_REPLACED_FILE
            -> VECTOR(v - 1, f) : OBJECTS(v - 1, f))
      :: else
      fi
    };
    for (f : 0 .. FILE_COUNT - 1) {
      if
      :: version[v].is_restore && version[v].changed_files & BIT(f) ->
        garbage = garbage &
          ~(OBJECTS(v, f) & (BUG == CLEANUP_IGNORES_RESTORED_VECTOR -> BIT(f) : 255))
      :: else
      fi
    }
  };
  for (f : 0 .. FILE_COUNT - 1) {
    garbage = garbage & ~(BUG == CLEANUP_IGNORES_SHARED_OBJECT -> 0 : VECTOR(retained, f))
  }
}

/* Decides on one state, and deletes at any later time. */
proctype cleaner() {
  byte oldest;
  byte garbage;
  select (oldest : 1 .. 5);
  d_step {
    oldest > retained && oldest <= head &&
      oldest <= pin[0] && oldest <= pin[1] && oldest <= pin[2] ->
    retained = oldest
  };
  d_step { collect_garbage(); oldest = 0 };
  d_step { deleted_objects = deleted_objects | garbage; check_retained_objects(); garbage = 0 }
}

init {
  atomic {
    stored_rows[0] = BIT(0) | BIT(1);
    stored_rows[1] = BIT(2);
    SET_FILE(0, true, 0, 0);
    SET_FILE(1, true, 0, 0);
    version[0].expected_rows = stored_rows[0] | stored_rows[1];
    run deleter(0, BIT(0) | BIT(2));
    run deleter(1, BIT(1));
    run compactor();
    run restorer();
    run cleaner();
#if SCENARIO == 1
    run restorer()
#else
    run cleaner()
#endif
  }
}
