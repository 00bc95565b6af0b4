package dev.deltaforge.client;

/**
 * A batch is durable, and will be published.
 *
 * @param inputVersion its place in the input order: a version with at least this one reflects it
 * @param duplicate whether it was there already, perhaps from a try whose answer was lost
 * @param skipped how many WARC records were not pages
 * @param otherUrlRevisits how many of those were revisit records that refer to another URL, so that
 *     the kept page may be out of date
 */
public record Accepted(long inputVersion, boolean duplicate, long skipped, long otherUrlRevisits) {
  public Accepted(long inputVersion, boolean duplicate, long skipped) {
    this(inputVersion, duplicate, skipped, 0);
  }
}
