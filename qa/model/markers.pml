/*
 * Markers for unchanged bodies (docs/internals/store.md), on logs that keep the promises checked in
 * log.pml. One key, two writers, an operator, runs, two cleaners and a backup. Each may stall between
 * any two steps, for ever too. drafts.pml checks that a version which is not behind the fence has its
 * files, and rollbacks.pml that a rollback keeps its own version. The leases of long uploads only make
 * a cleaner want less, so they are left out.
 *
 * Checked: every version has the record that whole lines would have given, and each pending marker
 * finds its body, in the store and in a backup.
 */
#define BATCHES 3
#define VERSIONS 3

/* What a batch does. The first three are records: WIDER is OLD with a field of a later schema. */
#define OLD 1
#define NEW 2
#define WIDER 3
#define SNAPSHOT 4 /* It lacks the key. */
#define QUARANTINE 5
#define ROLLBACK 6 /* To version 1. */

/* The key's state is 0 or a record, plus this while the record is quarantined. */
#define ASIDE 4

byte accepted; /* the batch log */
byte line[BATCHES];
byte basis[BATCHES]; /* 0 if the line has its body */
byte basisFence;
byte wanted[BATCHES + 1] = OLD; /* what whole lines give after so many batches */

byte head = 1; /* the version log */
byte kept[VERSIONS + 1] = OLD;
byte inputOf[VERSIONS + 1];

byte oldestKept = 1;
bool pinned;

#define after(state, batch) \
  (batch == SNAPSHOT -> 0 : (batch == ROLLBACK -> OLD : (batch == QUARANTINE -> \
    (state == 0 -> 0 : state | ASIDE) : (state % ASIDE == batch -> state : batch))))

#if defined(MARK_QUARANTINED)
#define holds(version, record) (kept[version] % ASIDE == record)
#elif defined(IGNORE_SCHEMA)
#define holds(version, record) (kept[version] == (record == WIDER -> OLD : record))
#else
#define holds(version, record) (kept[version] == record)
#endif

#define findsBody(batch, oldest, newest, logged) \
  (batch < inputOf[newest] || batch >= logged || basis[batch] == 0 || \
    (oldest <= basis[batch] && basis[batch] <= newest && kept[basis[batch]] == line[batch]))
#define isWhole(oldest, newest, logged) (findsBody(0, oldest, newest, logged) && \
  findsBody(1, oldest, newest, logged) && findsBody(2, oldest, newest, logged))

inline append(batch, version) {
  line[accepted] = batch;
  basis[accepted] = version;
  wanted[accepted + 1] = after(wanted[accepted], batch);
  accepted++
}

active proctype checker() {
  assert(kept[head] == wanted[inputOf[head]] && isWhole(oldestKept, head, accepted))
}

/* If its basis is refused, it looks at the newest version again, as it does when it is sent again. */
active [2] proctype writer() {
  byte record, version;
  do
  :: atomic {
       if :: record = OLD :: record = NEW :: record = WIDER fi;
       version = (holds(head, record) -> head : 0)
     };
     atomic {
       accepted < BATCHES;
       if
#ifndef NO_FENCE
       :: version > 0 && version < basisFence -> record = 0; version = 0
#endif
       :: else -> append(record, version); record = 0; version = 0; break
       fi
     }
  od
}

active proctype operator() {
  atomic {
    accepted < BATCHES;
    if :: append(SNAPSHOT, 0) :: append(QUARANTINE, 0) :: append(ROLLBACK, 0) fi
  }
}

/* A run takes any number of the pending batches. */
active proctype coordinator() {
  byte state, next;
  do
  :: atomic {
       head < VERSIONS -> state = kept[head]; next = inputOf[head];
       do
       :: next < accepted ->
#ifdef SKIP_MARKERS
          state = (basis[next] > 0 -> state : after(state, line[next]));
#else
          state = after(state, line[next]);
#endif
          next++
       :: break
       od;
       head++; kept[head] = state; inputOf[head] = next; state = 0; next = 0
     }
  od
}

inline fence(version) {
  basisFence = (basisFence > version -> basisFence : version)
}

active [2] proctype cleaner() {
  byte goal, next;
  do
  :: d_step { head > oldestKept -> goal = head; next = inputOf[head] };
#ifndef LOOK_BEFORE_FENCE
     fence(goal);
#endif
#ifndef NO_LOOK
     d_step {
       do
       :: next < accepted -> goal = (basis[next] > 0 && basis[next] < goal -> basis[next] : goal); next++
       :: else -> break
       od;
       next = 0
     };
#endif
#ifdef LOOK_BEFORE_FENCE
     fence(goal);
#endif
     d_step { oldestKept = (pinned || oldestKept > goal -> oldestKept : goal); goal = 0 }
  od
}

/* It copies the retention log, the versions and the batches, in that order. */
active proctype backup() {
  byte oldest, newest, logged;
  d_step { pinned = true; oldest = oldestKept };
  newest = head;
  d_step {
    do
#ifdef COPY_ALL_BATCHES
    :: logged < accepted -> logged++
#else
    :: logged < accepted && basis[logged] <= newest -> logged++
#endif
    :: else -> break
    od;
    assert(isWhole(oldest, newest, logged));
    pinned = false; oldest = 0; newest = 0; logged = 0
  }
}
