/*
 * Attempts on workers (docs/internals/workers.md). Two leaders, of terms 0 and 1, each run a sender
 * and then a reader of its blocks, on two workers. A leader may take any worker for dead at any
 * time, and start a second attempt. Messages may be delayed for ever, and a worker may restart.
 * No two attempts send the same blocks.
 *
 * Checked: a reader that counts has read the blocks of the sender that counts, and of no other.
 */
#define NONE 255

/* Attempt a of the leader of term t runs on worker a. Its blocks have the value 2t + a. */
#ifdef NO_TERM_IN_NAME
#define NAME(t, a) (a)
#else
#define NAME(t, a) (2 * (t) + (a))
#endif

byte held[8] = NONE; /* by worker and name, the value of a piece */
bool ordered[4], done[4], pushed[4];
byte winner[2] = NONE;
byte restarts;

/* A sender keeps its piece, reports, and pushes it to the other worker, in either order. */
active [4] proctype sender() {
  byte t = _pid / 2, a = _pid % 2;
  ordered[_pid];
  held[4 * a + NAME(t, a)] = _pid;
  do
  :: atomic { !done[_pid] -> done[_pid] = true }
  :: atomic { !pushed[_pid] -> pushed[_pid] = true; held[4 * (1 - a) + NAME(t, a)] = _pid }
  od
}

proctype leader(byte t) {
  byte read = NONE, w;
  ordered[2 * t] = true;
  do
  :: atomic { !ordered[2 * t + 1] -> ordered[2 * t + 1] = true } /* a suspicion, true or false */
  :: atomic { done[2 * t] -> winner[t] = 0; break }
  :: atomic { done[2 * t + 1] -> winner[t] = 1; break }
  od;

  /* The reader's order names the winner. A worker that lacks that piece fetches it, or fails. */
  if :: w = 0 :: w = 1 fi;
  if
#ifdef TAKE_ANY_ATTEMPT
  :: atomic { held[4 * w + NAME(t, 1 - winner[t])] != NONE -> read = held[4 * w + NAME(t, 1 - winner[t])] }
#endif
#ifdef IGNORE_LACK
  :: held[4 * w + NAME(t, winner[t])] == NONE
#endif
  :: atomic { held[4 * w + NAME(t, winner[t])] != NONE -> read = held[4 * w + NAME(t, winner[t])] }
  :: atomic { held[4 * (1 - w) + NAME(t, winner[t])] != NONE -> read = held[4 * (1 - w) + NAME(t, winner[t])] }
  fi;
  assert(read == 2 * t + winner[t])
}

active proctype faults() {
  byte w;
  do
  :: atomic {
       restarts < 2 -> restarts++;
       if :: w = 0 :: w = 4 fi;
       held[w] = NONE; held[w + 1] = NONE; held[w + 2] = NONE; held[w + 3] = NONE; w = 0
     }
  od
}

init {
  atomic { run leader(0); run leader(1) }
}
