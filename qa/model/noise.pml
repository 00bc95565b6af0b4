/*
 * Noise markers (docs/internals/store.md), on logs that keep the promises checked in log.pml. One key,
 * two writers, an operator, runs, and a deployment that changes the input's function. Each may stall
 * between any two steps, for ever too. markers.pml checks that a marker finds its basis.
 *
 * Checked: each version shows what its function makes of the last fetch, unless that fetch was
 * accepted before the change of function. A revisit confirms no page from before the change, and a
 * quarantine ends just when it would have with whole lines.
 */
#define BATCHES 3

/* Records. Function 1 cannot tell PAGE from NOISY, and function 2 can. */
#define PAGE 1
#define NOISY 2
#define EDITED 3
#define result(function, record) (function == 1 && record == NOISY -> PAGE : record)

byte accepted; /* the batch log */
byte fence;
byte deployed = 1; /* the newest deployment's function */
byte live = 1; /* the newest version's */

/* The key after all accepted batches, which is what a run that takes them all publishes. */
byte kept = PAGE;
byte fetched = PAGE; /* what whole lines would have left */
byte standsIn; /* the line for which the kept record stands in, or 0 */
byte validatorsOf = 1; /* the function under which its validators were stored */
bool aside, wantedAside;
bool excused; /* The last fetch was accepted before the cutover. */

/* The key in the newest version. */
byte published = PAGE;
bool publishedAside;
byte hashedBy = 1;

active proctype checker() {
  assert(wantedAside == aside && (result(live, kept) == result(live, fetched) || (live == 2 && excused)))
}

active [2] proctype writer() {
  byte record, function, since, stored, seen;
  bool isNoise, isRevisit;
  do
  :: atomic {
       if :: record = PAGE :: record = NOISY :: record = EDITED :: isRevisit = true fi;
       /* While another function is built, it calls none. */
       function = (deployed == live -> live : 0);
       since = deployed
     };
     /* It may miss, as a cold cache does. */
     atomic {
       if
       :: !isRevisit && function > 0 && !publishedAside && record != published &&
          hashedBy == function && result(function, record) == result(function, published)
          -> isNoise = true; stored = published
       :: stored = record
       fi
     };
check:
#ifndef LOOK_BEFORE_FENCE
     seen = fence;
#endif
     if
#ifndef NO_CHECK
     :: (isNoise || isRevisit) && since != deployed -> goto again
#endif
     :: else
     fi;
#ifdef LOOK_BEFORE_FENCE
     seen = fence;
#endif
     atomic {
       accepted < BATCHES;
       if
       :: seen != fence -> goto check
       :: else
       fi;
       accepted++;
       if
       :: isRevisit ->
#ifdef KEEP_VALIDATORS
          excused = excused && live == 1
#else
          excused = excused && (live == 1 || validatorsOf != since)
#endif
       :: else ->
          /* A quarantine outlasts only a line with the very bytes of the last. */
          wantedAside = wantedAside && record == fetched;
#ifdef NOISE_IS_A_REPEAT
          aside = aside && stored == kept;
#elif defined(NO_STAND_IN)
          aside = aside && stored == kept && !isNoise;
#else
          aside = aside && record == (standsIn -> standsIn : kept);
#endif
          standsIn = (isNoise -> record : 0);
          kept = stored; fetched = record; validatorsOf = since; excused = isNoise && live == 1
       fi
     };
again:
     atomic { record = 0; function = 0; since = 0; stored = 0; seen = 0; isNoise = false; isRevisit = false }
  od
}

active proctype operator() {
  atomic { accepted < BATCHES; accepted++; aside = true; wantedAside = true }
}

active proctype coordinator() {
  do
  :: d_step { published = kept; publishedAside = aside; hashedBy = live }
  od
}

active proctype deployment() {
  deployed = 2;
#ifndef NO_FENCE
  fence++;
#endif
  d_step { live = 2; hashedBy = 2 }
}
