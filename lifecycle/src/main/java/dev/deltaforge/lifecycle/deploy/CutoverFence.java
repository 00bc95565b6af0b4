package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;

/**
 * Orders a cutover and the end of its deployment, although the two are in different logs.
 *
 * <p>Before a process commits the cutover as version N, it claims N in the record of the
 * deployment, which must still be building. Whoever cancels, fails or supersedes a deployment with
 * such a claim first sees to it that version N exists, if need be as a copy of the version before.
 * It then replaces the record only if that is still the one it read. So either the cutover is
 * published and known to be, or it never will be, however long its process sleeps.
 */
final class CutoverFence {
  private CutoverFence() {}

  /** Returns the newest version, once the cutover that {@code newest} claims is decided. */
  static Version decide(Store store, Deployment newest) {
    Long claimed = newest.rollout().claimed();
    return store.atHead(
        head ->
            // On a plain copy, the claimant may know of a jump of numbers before this process does.
            claimed != null && claimed > head.number() ? repeat(store, head) : head);
  }

  private static Version repeat(Store store, Version head) {
    String reason = "a deployment ended just before its cutover, whose place this takes";
    return RepeatedVersion.publish(store, head, store.state(head.number()), reason);
  }
}
