package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.lifecycle.codehash.CodeHash;
import java.util.List;
import java.util.Optional;

/**
 * All that a step's saved state depends on, back to the steps with saved state that feed it.
 *
 * @param layout covers its operators and sets, the names of the steps that feed it, and the
 *     versions of Java and of the state's format. For an input, it covers the steps that it feeds
 * @param limit the k of a top-k, which {@code hash} leaves out; otherwise 0
 */
record StepSignature(String name, long layout, int limit, CodeHash hash) {
  /**
   * Returns why the state that {@code old} describes is not this step's, whatever the limit. The
   * hash also covers the functions that make the results of {@code feeders}, the steps with saved
   * state that feed this one, and cannot tell those from the step's own.
   */
  Optional<String> differenceFrom(StepSignature old, List<String> feeders) {
    String orUpstream =
        feeders.isEmpty()
            ? ""
            : ", or those of '%s' upstream".formatted(String.join("' or '", feeders));
    if (!hash.unknownDependency().isEmpty()) {
      return Optional.of("it cannot be shown to be unchanged: " + hash.unknownDependency());
    } else if (!old.hash.unknownDependency().isEmpty()) {
      return Optional.of("the old step cannot be compared: " + old.hash.unknownDependency());
    } else if (layout != old.layout) {
      return Optional.of(
          "the steps that feed it or share its rows, the way it is stored, or the version of Java changed");
    } else if (hash.values() != old.hash.values()) {
      return Optional.of(
          "its functions, or the values or types that they use, changed" + orUpstream);
    } else if (hash.code() == old.hash.code()) {
      return Optional.empty();
    }
    return Optional.of(
        hash.reflection().isEmpty()
            ? "code that it calls, or a static field, resource or setting that this reads, changed"
            : "the jars changed, and it can reach all of them through " + hash.reflection());
  }
}
