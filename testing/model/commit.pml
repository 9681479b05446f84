/*
 * The commit loop. An actor may pause forever between any two steps, which covers crashes and late
 * writes. It sets `outcome`, and leaves `seen` at the state that the outcome rests on.
 */
inline commit(kind, lease, argument) {
  do
  :: outcome = DECIDE(state[seen], kind, lease, argument);
    if
    :: outcome == DUPLICATE -> break
    :: outcome == REFUSED ->
      if
      :: seen == head || BUG == REFUSAL_FROM_STALE_STATE -> break
      :: else -> seen++
      fi
    :: outcome == ACCEPTED ->
      d_step { create_object(seen + 1, kind, lease, argument); seen++ };
      if
      :: log_object[seen].attempt == _pid || BUG == NO_READ_BACK -> break
      /* The writer lost, or it gave up on a lost response and no longer knows its attempt id. */
      :: log_object[seen].attempt != _pid || IS_ENTRY(kind)
      fi
    fi
  od
}
