package dev.deltaforge.engine.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.engine.ingest.part.Parsed;
import dev.deltaforge.store.Accepted;
import java.util.List;

/**
 * Says that a batch is durable, and in the log.
 *
 * @param inputVersion the first input version that has it
 * @param duplicate whether an earlier submission had put it there, so that nothing changed
 * @param skipped how many records of its web archives were neither a page nor a delete
 * @param otherUrlRevisits how many of those were revisit records that refer to another URL, so that
 *     the kept page may be out of date
 */
public record Submitted(
    long inputVersion,
    boolean duplicate,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skipped,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long otherUrlRevisits) {
  public Submitted(long inputVersion, boolean duplicate, long skipped) {
    this(inputVersion, duplicate, skipped, 0);
  }

  static Submitted of(Accepted accepted, List<Parsed> files) {
    long skipped = files.stream().mapToLong(Parsed::skipped).sum();
    long revisits = files.stream().mapToLong(file -> file.gaps().otherUrlRevisits()).sum();
    return new Submitted(accepted.inputVersion(), accepted.duplicate(), skipped, revisits);
  }
}
