/*
 * Attempts of one task that calls a costly map (docs/internals/workers.md). Attempt 0 is of a
 * leader that may be cut off or replaced at any time. Attempt 1 follows it, under the same leader
 * or the next. A worker begins a call only within LEASE of having asked a question that its leader
 * has answered. Answers may be late. All clocks go at one rate, and show different times.
 *
 * Checked: attempt 0 begins no call once attempt 1 has been ordered.
 */
#define LEASE 2

bool grants = true; /* the leader still answers for attempt 0 */
bool asking, answered, ended, successor;
byte sinceAsked, sinceGranted = LEASE, sinceRefusing;

#define OLDER(x) x = (x < LEASE -> x + 1 : x)

active proctype clock() {
  do
  :: d_step { OLDER(sinceAsked); OLDER(sinceGranted); if :: !grants -> OLDER(sinceRefusing) :: else fi }
  od
}

active proctype worker() {
  do
  :: d_step { !asking && !ended -> asking = true; sinceAsked = 0 }
  :: d_step {
       answered -> asking = false; answered = false;
#ifdef COUNT_FROM_ANSWER
       sinceGranted = 0
#else
       sinceGranted = sinceAsked
#endif
     }
#ifdef NO_LEASE
  :: atomic { !ended -> assert(!successor) }
#else
  :: atomic { !ended && sinceGranted < LEASE -> assert(!successor) } /* a call begins */
#endif
  :: ended = true /* it has finished, was stopped, or has died */
  od
}

active proctype leader() {
  do
  :: d_step { asking && !answered && grants -> answered = true }
  :: grants = false /* a suspicion, or the end of the term */
  od
}

/* A new leader knows only when its own term began, which is after the last one has ended. */
active proctype next() {
  if
  :: ended /* the worker has said so */
#ifdef NO_WAIT
  :: !grants
#endif
  :: !grants && sinceRefusing == LEASE
  fi;
  successor = true
}
