package dev.deltaforge.store;

import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.SourcePoint;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The version that a rollback returns to. It is written as the batch's content, which the log
 * remembers for ever, so a repeated request gets its answer even after the version has expired.
 */
public record RollbackTarget(long version, long inputVersion) {
  private static final Pattern CONTENT = Pattern.compile("rollback-(\\d+)-(\\d+)");

  /** Returns nothing if the receipt is of another kind of batch. */
  public static Optional<RollbackTarget> of(Receipt receipt) {
    return Optional.of(CONTENT.matcher(receipt.content()))
        .filter(Matcher::matches)
        .map(it -> new RollbackTarget(Long.parseLong(it.group(1)), Long.parseLong(it.group(2))));
  }

  Batch batch(String id, Map<String, SourcePoint> sources) {
    String content = "rollback-" + version + "-" + inputVersion;
    return Batch.of(id, "", content, Instant.now(), new Operation.Rollback(version, sources));
  }
}
