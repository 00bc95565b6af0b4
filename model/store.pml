/*
 * Accept, commit and clean-up (docs/store.md), on logs that keep the promises checked in log.pml.
 * Two writers send the same id, two coordinators run, a reader pins, and a cleaner's clock may say
 * anything. Any of them may stall between any two steps, for ever too, which covers a crash.
 *
 * Checked: an id is accepted once, and no file is ever missing that a pending batch, a kept version
 * or a pinned version names.
 */
#define ENTRIES 2  /* of the batch log: room for two batches, or for a batch and a fence */
#define VERSIONS 2
#define NONE 255
#define FENCE 3

#define flag(n) (1 << (n))
#define draftOf(version, coordinator) flag(2 * ((version) - 1) + coordinator)

byte batchLog[ENTRIES + 1]; /* writer 1 or 2, or FENCE, from slot 1 on */
byte batchHead;
bool upload[3]; /* whether each writer's files exist */

byte head;
byte names[VERSIONS + 1];  /* the drafts whose files each version names */
byte folded[VERSIONS + 1]; /* how much of the batch log each version reflects */
byte drafts;               /* the drafts whose files exist */

byte oldestKept; /* these two are one register */
byte pinned = NONE;

#define inLog(what, upTo) ((upTo >= 1 && batchLog[1] == what) || (upTo >= 2 && batchLog[2] == what))
#define hasId(upTo) (inLog(1, upTo) || inLog(2, upTo))
#define isPending(writer, version) (inLog(writer, batchHead) && !inLog(writer, folded[version]))
#define isWhole(version) ((names[version] & ~drafts) == 0)
#define holds(version) (version < oldestKept || version > head || isWhole(version))

active proctype checker() {
  assert(
    !(inLog(1, batchHead) && inLog(2, batchHead))
    && (upload[1] || !isPending(1, head)) && (upload[2] || !isPending(2, head))
    && holds(1) && holds(2)
    && (pinned == NONE || isWhole(pinned)))
}

proctype writer(byte me) {
  byte seen;
  upload[me] = true;
  do
  :: seen = batchHead;
     if
     :: inLog(me, seen) -> break /* an attempt with an unknown outcome had won */
     :: !inLog(me, seen) && hasId(seen) -> upload[me] = false; break /* a duplicate */
     :: !hasId(seen) && inLog(FENCE, seen) -> break /* refused */
     :: else ->
#ifdef NO_RECHECK
        seen = batchHead;
#endif
        d_step { if :: batchHead == seen -> batchHead++; batchLog[batchHead] = me :: else fi }
     fi
  od
}

proctype coordinator(byte me) {
  byte base, input, mine;
  bool won;
  do
  :: d_step { head < VERSIONS -> base = head; mine = draftOf(base + 1, me) };
     input = batchHead;
     drafts = drafts | mine;
     atomic {
       won = (head == base);
       if
       :: won ->
          head++;
          folded[head] = input;
          if :: names[head] = names[base] | mine :: names[head] = mine /* a merge */ fi
       :: else
       fi
     };
     atomic {
       if
#ifdef TIDY_IF_UNKNOWN
       :: drafts = drafts & ~mine
#else
       :: !won -> drafts = drafts & ~mine
#endif
       :: true /* won, or unknown */
       fi;
       base = 0; input = 0; mine = 0; won = false
     }
  od
}

active proctype reader() {
  byte version;
  version = head;
  d_step { if :: version >= oldestKept -> pinned = version :: else /* expired */ fi };
  pinned = NONE
}

active proctype cleaner() {
  byte known, fence, dead, seen, version, i;
  do
  :: known = head;
     atomic { /* Keep one version or two, and the pinned. */
       if :: fence = known :: known > 0 -> fence = known - 1 fi;
       fence = (pinned < fence -> pinned : fence);
       fence = (oldestKept > fence -> oldestKept : fence);
#ifndef NO_VERSION_FENCE
       oldestKept = fence
#endif
     };
     d_step {
#ifdef SWEEP_UNSEEN_RUNS
       dead = drafts & ~(flag(2 * known) - 1);
#endif
       for (version : 1 .. known) {
         dead = dead | (drafts & (draftOf(version, 0) | draftOf(version, 1))
                               & ~names[(version > fence -> version : fence)])
       }
     };
     d_step { drafts = drafts & ~dead; dead = 0; fence = 0; version = 0 };
#ifndef NO_UPLOAD_FENCE
     if
     :: d_step { batchHead < ENTRIES && !inLog(FENCE, batchHead) -> batchHead++; batchLog[batchHead] = FENCE }
     :: true
     fi;
#define isGivenUp inLog(FENCE, seen)
#else
#define isGivenUp true
#endif
     seen = batchHead;
     d_step {
       for (i : 1 .. 2) {
         if
         :: inLog(i, folded[known]) || (isGivenUp && !inLog(i, seen)) -> upload[i] = false
         :: else
         fi
       }
       known = 0; seen = 0; i = 0
     }
  od
}

init {
  atomic { run writer(1); run writer(2); run coordinator(0); run coordinator(1) }
}
