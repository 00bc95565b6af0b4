package dev.deltaforge.client;

/**
 * A batch is durable, and will be published.
 *
 * @param inputVersion its place in the input order: a version with at least this one reflects it
 * @param duplicate whether it was there already, perhaps from a try whose answer was lost
 * @param skipped how many WARC records were not pages
 */
public record Accepted(long inputVersion, boolean duplicate, long skipped) {}
