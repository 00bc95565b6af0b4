package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import java.util.ArrayList;
import java.util.List;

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

  /** Returns numbers whose last jump up to {@code slot} leads to the version that is there. */
  VersionNumbers having(long slot, long number) {
    if (numberIn(slot) == number) {
      return this;
    }
    long jump =
        jumps.stream()
            .mapToLong(Jump::slot)
            .filter(it -> it <= slot)
            .max()
            .orElseThrow(() -> unknown(number));
    return jumpingAt(jump, number - (slot - jump));
  }

  static DamagedFileException unknown(long number) {
    return new DamagedFileException(
        Folders.LOGS + StoreLogs.METADATA,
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
