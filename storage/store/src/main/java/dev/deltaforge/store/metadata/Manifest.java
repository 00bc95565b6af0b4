package dev.deltaforge.store.metadata;

import java.util.BitSet;

/**
 * An immutable file of some of a state's items, as one state uses it.
 *
 * @param all what the file holds
 * @param removed the numbers of the items that the state no longer has
 * @param live the others
 */
record Manifest(Manifest.File file, StateItems all, BitSet removed, StateItems live) {
  record File(String path, int size, int checksum) {}

  Manifest(File file, StateItems all, BitSet removed) {
    this(file, all, removed, removed.isEmpty() ? all : all.without(removed));
  }

  /** Returns it without the live items of these numbers. */
  Manifest without(BitSet amongLive) {
    if (amongLive.isEmpty()) {
      return this;
    }
    BitSet more = (BitSet) removed.clone();
    int number = -1;
    for (int place = 0; place < amongLive.length(); place++) {
      number = removed.nextClearBit(number + 1);
      more.set(number, amongLive.get(place));
    }
    return new Manifest(file, all, more);
  }
}
