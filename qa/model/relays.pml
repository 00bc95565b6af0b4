/*
 * A piece on its way over the grid (docs/internals/workers.md). Two attempts of one task, on a pair
 * of workers, each make a piece of two parts, and push it to a relay. The leader picks one attempt,
 * which may be a shadow.
 * The relay passes on what it has at any time, also before the next stage starts. The leader may
 * carry any part too, from the relay or the maker.
 * Each part may be lost, late or repeated, and any worker may restart.
 *
 * Checked: the reader gets both parts of the attempt that counts, and nothing of the other.
 */
#define NONE 255
#define RELAY 2
#define READER 3

#ifdef NO_ATTEMPT_IN_NAME
#define AT(worker, attempt, part) held[4 * (worker) + (part)]
#else
#define AT(worker, attempt, part) held[4 * (worker) + 2 * (attempt) + (part)]
#endif

#ifdef TAKE_AT_THE_LAST_PART
#define WHOLE(worker, attempt) (AT(worker, attempt, 1) != NONE)
#else
#define WHOLE(worker, attempt) (AT(worker, attempt, 0) != NONE && AT(worker, attempt, 1) != NONE)
#endif

/* A worker keeps the first copy of a part, and gives out only whole pieces. */
#define COPY(from, to, attempt, part) \
  d_step { WHOLE(from, attempt) && AT(to, attempt, part) == NONE -> AT(to, attempt, part) = AT(from, attempt, part) }

byte held[16] = NONE; /* the attempt that made each part */
bool done[2];
byte winner = NONE, restarts;

/* Attempt a runs on worker a. */
active [2] proctype sender() {
  d_step { AT(_pid, _pid, 0) = _pid; AT(_pid, _pid, 1) = _pid; done[_pid] = true };
  do
  :: COPY(_pid, RELAY, _pid, 0)
  :: COPY(_pid, RELAY, _pid, 1)
  od
}

/* It is told only of the winner, but nothing depends on that. */
active proctype relay() {
  do
  :: COPY(RELAY, READER, 0, 0)
  :: COPY(RELAY, READER, 0, 1)
  :: COPY(RELAY, READER, 1, 0)
  :: COPY(RELAY, READER, 1, 1)
  od
}

active proctype leader() {
  if
  :: d_step { done[0] -> winner = 0 }
  :: d_step { done[1] -> winner = 1 }
  fi;
  do
  :: COPY(RELAY, READER, winner, 0)
  :: COPY(RELAY, READER, winner, 1)
  :: COPY(winner, READER, winner, 0)
  :: COPY(winner, READER, winner, 1)
  od
}

active proctype reader() {
  atomic {
    winner != NONE && WHOLE(READER, winner) ->
    assert(AT(READER, winner, 0) == winner && AT(READER, winner, 1) == winner)
  }
}

active proctype faults() {
  byte w;
  do
  :: atomic {
       restarts < 2 -> restarts++;
       if :: w = 0 :: w = 4 :: w = 8 :: w = 12 fi;
       held[w] = NONE; held[w + 1] = NONE; held[w + 2] = NONE; held[w + 3] = NONE; w = 0
     }
  od
}
