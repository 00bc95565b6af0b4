/*
 * A log in a bucket (docs/internals/store.md). An epoch has one slot here.
 *
 * One process commits to a slot, reads it, or misses it in a search for the head. Two cleaners each drop entries again
 * and again, and may stall between any two steps. Other writers append, and fill emptied slots, at any time. They stand
 * for any number of rivals, of writers that slept through a clean-up, and of requests that arrive twice or late.
 *
 * Each slot is the watched one in turn. No step depends on other slots than that and the one before it, or on other
 * markers than its own, so changes to the rest are not recorded.
 *
 * Checked: a win or a read counts only the first entry that the slot ever had, and a miss only if it had none.
 */
#define LAST 7
#define EMPTY 0
#define FIRST 1
#define STRAY 2

byte watched, head;
byte slot, previous;
bool marked;

inline anyUpTo(n, last) {
  do
  :: n < last -> n++
  :: break
  od
}

inline append() {
  head++;
  slot = (head == watched -> FIRST : slot);
  previous = (head == watched - 1 -> FIRST : previous)
}

inline look() {
  dropped = marked
}

proctype others() {
  do
  :: d_step { head < LAST -> append() }
  :: d_step { watched <= head && slot == EMPTY -> slot = STRAY }
  :: d_step { watched - 1 <= head && previous == EMPTY -> previous = STRAY }
  od
}

proctype observer() {
  byte found, began;
  bool dropped;
  if
  :: head >= watched - 1; /* A commit. After anything but a clear win it confirms the head and reads, as below. */
#ifdef CHECK_BEFORE_PUT
     look();
#endif
     d_step {
       slot == EMPTY;
       if
       :: head < watched -> append()
       :: else -> slot = STRAY
       fi;
       found = slot
     };
#if defined(CHECK_PREVIOUS)
     dropped = previous == EMPTY;
#elif !defined(NO_CHECK) && !defined(CHECK_BEFORE_PUT)
     look();
#endif
     assert(dropped || found == FIRST)
  :: head >= watched; /* A read. */
     found = slot;
#ifndef UNCHECKED_READ
     look();
#endif
     assert(dropped || found == FIRST)
  :: began = head; /* The miss that ends a search for the head. */
     slot == EMPTY;
#ifndef UNCHECKED_MISS
     look();
#endif
     assert(dropped || began < watched)
  fi
}

/* The files under a prefix go in any order. */
inline deleteSlots() {
  if
  :: previous = (watched - 1 < spared -> EMPTY : previous); slot = (watched < spared -> EMPTY : slot)
  :: slot = (watched < spared -> EMPTY : slot); previous = (watched - 1 < spared -> EMPTY : previous)
  fi
}

proctype cleaner() {
  byte spared;
  do
  :: atomic { spared = 0; anyUpTo(spared, head) };
#ifdef DELETE_BEFORE_MARK
     deleteSlots();
#endif
     marked = marked || watched < spared;
     deleteSlots()
  od
}

init {
  atomic {
    watched = 1;
    anyUpTo(watched, LAST);
    previous = (watched == 1 -> FIRST : EMPTY);
    run others(); run observer(); run cleaner(); run cleaner()
  }
}
