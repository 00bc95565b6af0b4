package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.log.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Says which version each entry of the log of versions holds. In a new store, entry n holds version
 * n. A copy skips far ahead after its last entry, since its original goes on publishing, and a
 * number must never name two versions.
 *
 * <p>For example, a copy that was made at version 7 may have the jump (8, 1800000000000000). Its
 * entries 7, 8 and 9 then hold the versions 7, 1800000000000000 and 1800000000000001.
 *
 * @param jumps in ascending order
 */
record VersionNumbers(List<Jump> jumps) {
  static final VersionNumbers PLAIN = new VersionNumbers(List.of());

  /** The entry in {@code slot} holds the version {@code number}. */
  record Jump(long slot, long number) {}

  long numberIn(long slot) {
    long number = slot;
    for (Jump jump : jumps) {
      if (jump.slot <= slot) {
        number = jump.number + (slot - jump.slot);
      }
    }
    return number;
  }

  /** Returns the slot of a version or, if the number was skipped, of the last one before it. */
  long slotAtOrBefore(long number) {
    long slot = number;
    for (Jump jump : jumps) {
      slot =
          jump.number <= number
              ? jump.slot + (number - jump.number)
              : Math.min(slot, jump.slot - 1);
      if (jump.number > number) {
        break;
      }
    }
    return slot;
  }

  /**
   * Returns numbers that agree with the log, whose entry in {@code slot} has {@code number}. If
   * these do not, the jumps are found by bisection, as a number less its slot never falls.
   *
   * @param entries gives the number in a slot, unless its entry is gone
   */
  VersionNumbers having(long slot, long number, LongFunction<Optional<Long>> entries) {
    if (numberIn(slot) == number) {
      return this;
    }
    List<Jump> found = new ArrayList<>();
    long last = slot;
    for (long offset = number - slot; offset != 0; ) {
      long before = 0;
      while (last - before > 1) {
        long middle = (before + last) >>> 1;
        if (entries.apply(middle).equals(Optional.of(middle + offset))) {
          last = middle;
        } else {
          before = middle;
        }
      }
      found.add(0, new Jump(last, last + offset));
      last--;
      long earlier = entries.apply(last).orElse(last) - last;
      if (earlier < 0 || earlier > offset) {
        throw unknown(number);
      }
      offset = earlier;
    }
    jumps.stream().filter(jump -> jump.slot > slot && jump.number > number).forEach(found::add);
    return new VersionNumbers(found);
  }

  static DamagedFileException unknown(long number) {
    return new DamagedFileException(
        Folders.LOGS + LogStore.CHARTER,
        "it disagrees with the log about version %d, so one of them is from another copy of the store"
            .formatted(number));
  }

  /** Returns the same numbers before {@code slot}, and from there on those from {@code number}. */
  VersionNumbers jumpingAt(long slot, long number) {
    List<Jump> next = new ArrayList<>(jumps);
    next.removeIf(jump -> jump.slot >= slot);
    next.add(new Jump(slot, number));
    return new VersionNumbers(next);
  }
}
