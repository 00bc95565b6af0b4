package dev.deltaforge.store;

/**
 * Says that a batch is durable, and in the log.
 *
 * @param inputVersion the first input version that has it
 * @param duplicate whether an earlier submission had put it there, so that nothing changed
 */
public record Accepted(long inputVersion, boolean duplicate) {}
