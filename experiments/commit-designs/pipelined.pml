/*
 * The protocol with reserved slots. A RESERVE object gives the next two slots to the server, which
 * writes them in any order. Other writers may only fill them with EMPTY objects. The server accepts
 * the second record only if it is valid both with and without the first.
 *
 * Run: testing/model/check experiments/commit-designs/pipelined.pml 1:12 1:13
 */
#include "../../testing/model/state.pml"

#define IGNORES_RECORD_IN_FLIGHT 12
#define DIRECT_WRITER_USES_RESERVED_SLOT 13

#define SCRATCH state[LOG_CAPACITY + 1]
#define IS_NEXT_RESERVED \
  (log_object[seen].kind == RESERVE || (seen > 0 && log_object[seen - 1].kind == RESERVE))

/* The server's one reservation, which bounds the model, and the slots that it has given out. */
bit has_tried_reservation;
byte reservation_sequence;
byte used_slot_count;

#define OWNS_OBJECT(own_kind) (log_object[seen].attempt == _pid && log_object[seen].kind == own_kind)

/* Each atomic block makes at most one storage request, so no interleaving is lost. */
inline commit(own_kind, lease, argument) {
  do
  :: d_step {
      !has_tried_reservation && !IS_NEXT_RESERVED ->
      has_tried_reservation = 1;
      create_object(seen + 1, RESERVE, 0, 0);
      seen++;
      reservation_sequence = (log_object[seen].kind == RESERVE -> seen : 0)
    }

  /* Through the server. */
  :: d_step {
      (reservation_sequence != 0 && used_slot_count < 2
          && DECIDE(state[reservation_sequence], own_kind, lease, argument) == ACCEPTED
          && (used_slot_count == 0 || BUG == IGNORES_RECORD_IN_FLIGHT
              || DECIDE(SCRATCH, own_kind, lease, argument) == ACCEPTED)) ->
      used_slot_count++;
      seen = reservation_sequence + used_slot_count;
      outcome = ACCEPTED;
      apply_record(state[reservation_sequence], SCRATCH, own_kind, lease, argument)
    };
    d_step { create_object(seen, own_kind, lease, argument) };
    atomic {
      /* The version is known only when every earlier slot is filled. */
      head >= seen;
      if
      :: OWNS_OBJECT(own_kind) -> break
      :: else
      fi
    }

  /* Directly. */
  :: atomic {
      outcome = DECIDE(state[seen], own_kind, lease, argument);
      if
      :: outcome == DUPLICATE || (outcome == REFUSED && seen == head) -> break
      :: outcome == REFUSED && seen != head -> seen++
      :: outcome == ACCEPTED ->
        d_step {
          if
          :: IS_NEXT_RESERVED && BUG != DIRECT_WRITER_USES_RESERVED_SLOT ->
            create_object(seen + 1, EMPTY, 0, 0)
          :: else -> create_object(seen + 1, own_kind, lease, argument)
          fi;
          seen++
        };
        if
        :: OWNS_OBJECT(own_kind) -> break
        :: else
        fi
      fi
    }
  od
}

#include "../../testing/model/actors.pml"
