package dev.deltaforge.faults.check;

import java.util.EnumSet;
import java.util.Set;

/** What a history can show to be broken. */
public enum Promise {
  /** Every version equals a from-scratch run over exactly the batches that it names. */
  EXACT,
  /** One number is one version, whole, on every server and on every page of a read. */
  WHOLE,
  /** A request that starts after another has ended never sees less than that one did. */
  MONOTONIC,
  /** A batch has one place in the input order, and a refused batch has none. */
  ONCE,
  /** Every acknowledged batch is published once faults end, and by any run asked for after it. */
  PUBLISHED,
  /** The changes between two versions turn the first into the second. */
  CHANGES,
  /** A sound request may be put off, but is never called wrong, and is served once faults end. */
  SERVED,
  /** A pinned version outlasts every clean-up until its lease ends. */
  PINNED,
  /** A backup has every batch that was accepted before it began, with its id, and is exact. */
  BACKED_UP,
  /** A run that is asked for after a deployment uses the new code, and the old never returns. */
  DEPLOYED;

  /** Returns the promises that every load puts to the test. The others need errands. */
  public static Set<Promise> ofEveryLoad() {
    return EnumSet.complementOf(EnumSet.of(PINNED, BACKED_UP, DEPLOYED));
  }
}
