/*
 * The maps' file of kept input, which is saved in the background (DeferredWrites, EarlyFiles).
 *
 * One shard's map has an attempt on each of two workers, and the first to report counts. Its bytes
 * reach the last stage, whose attempts may run on either worker. A write may fail, or never end.
 * A worker may restart, and then remembers nothing.
 *
 * Safe: the version names a whole file with the bytes of the map that counts.
 * NO_WAIT    the last stage names a file that is still being saved
 * SAME_NAME  a copy is written under the name of the first file
 * NO_RENAME  the leader keeps the first name, though the last stage has saved a copy
 */
#define NONE 255
#define WRITING 1
#define WHOLE 2
#define TORN 3

byte file[4];  /* 0 and 1 are the maps' own, and the others are copies. */
bool known[2]; /* Whether a worker remembers its map's write. */
byte winner = NONE;
byte named = NONE;

proctype Save(byte name) {
  if
  :: file[name] = WHOLE
  :: file[name] = TORN
  fi
}

active [2] proctype Map() {
  atomic { file[_pid] = WRITING; known[_pid] = true; run Save(_pid) }
  atomic { winner = (winner == NONE -> _pid : winner) }
  known[_pid] = false
}

active [2] proctype LastStage() {
  byte worker, name;
  winner != NONE;
  if
  :: worker = 0
  :: worker = 1
  fi;
  atomic {
    if
    :: worker == winner && known[worker] -> name = winner
    :: else ->
#ifdef SAME_NAME
      name = winner;
#else
      name = _pid;
#endif
      file[name] = WRITING;
      run Save(name)
    fi
  }
#ifndef NO_WAIT
  file[name] == WHOLE;
#endif
#ifdef NO_RENAME
  name = winner;
#endif
  atomic { named = (named == NONE -> name : named) }
}

active proctype Reader() {
  named != NONE;
  assert(file[named] == WHOLE && (named == winner || named >= 2))
}
