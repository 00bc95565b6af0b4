package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * Says that a batch is durable, and in the log.
 *
 * @param inputVersion the first input version that has it
 * @param duplicate whether an earlier submission had put it there, so that nothing changed
 * @param skipped how many records of its web archives were neither a page nor a delete
 * @param otherUrlRevisits how many of those were revisit records that refer to another URL, so that
 *     the kept page may be out of date
 * @param lacksNewFields whether it is a duplicate of a batch that was accepted before its input
 *     gained a field, or a wider number. Any values that its lines have for those were not kept
 */
public record Submitted(
    long inputVersion,
    boolean duplicate,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skipped,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long otherUrlRevisits,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lacksNewFields) {
  public Submitted(long inputVersion, boolean duplicate, long skipped) {
    this(inputVersion, duplicate, skipped, 0, false);
  }
}
