package dev.deltaforge.testkit.sample;

/**
 * What a trial found.
 *
 * @param kind stays the same while an example shrinks, so that it cannot slip to another bug
 * @param cause what was thrown, or null
 */
public record Fault(String kind, String description, Throwable cause) {}
