package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.kafka.PositionEvidence.FirstRead;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/**
 * Makes sure that one read misses no tombstone.
 *
 * <p>A removed tombstone leaves a gap in the offsets, as do an overwritten value and a transaction.
 * So a read passes a gap only if it lags by less than half of the topic's {@code
 * delete.retention.ms}. Kafka keeps no history of that setting, so for the time between two reads
 * the operator must declare it. See {@code journal/kafka-declarations.md}.
 */
final class TombstoneGuard {
  /** How often a quiet topic's time is saved within its retention. */
  private static final int RENEWALS = 8;

  private static final Duration SHORTEST_RENEWAL = Duration.ofSeconds(5);

  private static final int MOST_REPEATS = 3;

  private final Intake intake;
  private final Topic topic;
  private final MessageFormat format;
  private final long startMillis;
  private final long startRetentionMillis;
  private final boolean isMirror;
  private final boolean mayLackStart;

  /** Whether the read depends on nothing from before it: a reload, or the filling of an input. */
  private final boolean isFresh;

  /** Whether the read begins or continues to fill an input, other than by a reload. */
  private final boolean isFirst;

  private boolean hasCaughtUp;
  private long caughtUpMillis;
  private long retentionMillis;
  private boolean owesProof;
  private boolean hasStrays;
  private boolean hasPassedGap;
  private long messages;
  private int repeats;

  /** Counts the messages that the topic now has in the range that was read. */
  interface Recount {
    long messages() throws InterruptedException, ExecutionException;
  }

  /** {@code caughtUpMillis} is that of the intake's position, or later. */
  TombstoneGuard(
      Intake intake, Topic topic, MessageFormat format, long caughtUpMillis, long startMillis)
      throws InterruptedException, ExecutionException {
    this.intake = intake;
    this.topic = topic;
    this.format = format;
    this.startMillis = startMillis;
    startRetentionMillis = askRetentionMillis();
    PositionEvidence saved = PositionEvidence.in(intake.position());
    Map<String, String> left = intake.rewind().map(Intake.Rewind::left).orElse(intake.position());
    boolean fillsInput = !Offsets.hasBegun(intake.position()) && !intake.mayHaveRecords();
    isFresh = fillsInput || (intake.position().isEmpty() && intake.reloads());
    isFirst = !intake.reloads() && (fillsInput || saved.firstRead() != FirstRead.ENDED);
    hasPassedGap = saved.firstRead() == FirstRead.WITH_GAP;
    isMirror =
        fillsInput
            || (intake.position().isEmpty()
                ? PositionEvidence.in(left).isMirror() && topic.isThatOf(left)
                : saved.isMirror());
    mayLackStart = !format.isDebezium() && (intake.position().isEmpty() || saved.mayLackStart());
    this.caughtUpMillis = isFresh ? startMillis : caughtUpMillis;
    hasStrays =
        saved.hasStrays() || (PositionEvidence.in(left).hasStrays() && topic.isThatOf(left));
    retentionMillis = startRetentionMillis;
    if (!isFresh) {
      lowerRetention(
          Math.min(saved.retentionMillis(), PositionEvidence.in(left).retentionMillis()));
    }
    if (saved.owesProof()) {
      throw intake.lost("an earlier read of the compacted topic ended before its last check");
    }
  }

  PositionEvidence notes() {
    FirstRead underWay = hasPassedGap ? FirstRead.WITH_GAP : FirstRead.WITHOUT_GAP;
    FirstRead firstRead = isFirst && !hasCaughtUp ? underWay : FirstRead.ENDED;
    return new PositionEvidence(
        caughtUpMillis, retentionMillis, isMirror, owesProof, hasStrays, mayLackStart, firstRead);
  }

  /**
   * Returns whether this read may have taken a value of a deleted key. Compaction works by
   * partition, so a tombstone that goes from one leaves the key's values in the others.
   */
  boolean mayHaveOutlivedValues() {
    return hasStrays && hasPassedGap;
  }

  /** Throws unless the batch may be accepted, with the {@link #notes} that hold afterwards. */
  void check(Offsets from, TopicReader.Fetched batch)
      throws InterruptedException, ExecutionException {
    messages += batch.messages().size();
    hasStrays |=
        retentionMillis != PositionEvidence.FOREVER
            && batch.messages().stream().anyMatch(topic::isStray);
    if (batch.to().sum() - from.sum() > batch.messages().size()) {
      passGap();
    }
    if (isFirst && mayHaveOutlivedValues()) {
      askAboutMovedKeys();
    }
    if (batch.isLast() && batch.heldUp() == null) {
      caughtUp();
    }
  }

  /** A read of one batch gives its proof before it accepts anything, and so can start over. */
  boolean mustRepeat(TopicReader.Fetched batch, Recount recount)
      throws InterruptedException, ExecutionException {
    boolean isWholeRead = batch.isLast() && messages == batch.messages().size();
    if (!owesProof || !isWholeRead || repeats++ == MOST_REPEATS) {
      return false;
    }
    owesProof = false;
    if (recount.messages() == messages) {
      return false;
    }
    messages = 0;
    hasCaughtUp = false;
    return true;
  }

  /**
   * Ends a read. Compaction removes a key's values before its tombstone, so a fresh read that was
   * too slow has still missed none if all that it took is there.
   */
  void prove(Recount recount) throws InterruptedException, ExecutionException {
    if (owesProof && recount.messages() != messages) {
      throw intake.lost(
          "the topic was compacted during a read that took over half of its delete.retention.ms, so raise that first");
    }
    owesProof = false;
  }

  /** Says that the source has all that the topic had when this read began. */
  void caughtUp() {
    hasCaughtUp = true;
    caughtUpMillis = startMillis;
    retentionMillis = startRetentionMillis;
  }

  /**
   * Returns whether to save the notes, lest the next process take a quiet topic for an unread one.
   */
  boolean outdates(PositionEvidence saved) {
    return saved.retentionMillis() != retentionMillis
        || saved.firstRead() != notes().firstRead()
        || (format.leastRetentionMillis().isPresent()
            && caughtUpMillis - saved.caughtUpMillis()
                >= Math.max(SHORTEST_RENEWAL.toMillis(), retentionMillis / RENEWALS));
  }

  private void askAboutMovedKeys() {
    if (intake.rewind().isPresent()) {
      intake.missing(RewindConsent.MOVED_KEYS);
      return;
    }
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        The compacted topic has gaps, and keys that may have changed partitions, since they lie \
        elsewhere than Java's producer would now put them. The source has stopped. %s with \
        `source sync --reload --confirm missing`."""
            .formatted(RewindConsent.MOVED_KEYS));
  }

  private void passGap() throws InterruptedException, ExecutionException {
    lowerRetention(askRetentionMillis());
    if (retentionMillis == PositionEvidence.FOREVER || !format.takesTombstones()) {
      return;
    }
    hasPassedGap = true;
    long lagMillis = System.currentTimeMillis() - caughtUpMillis;
    boolean isLate = lagMillis < 0 || lagMillis > retentionMillis / 2;
    if (isFresh) {
      owesProof |= isLate;
    } else if (isLate) {
      throw intake.lost(
          "compaction may have removed tombstones that the input lacks, since the source has not caught up within half of the topic's delete.retention.ms");
    } else if (format.leastRetentionMillis().isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          The compacted topic has a gap in its unread offsets, which hides a delete if \
          delete.retention.ms was lowered meanwhile. The source has stopped. To declare that the \
          setting is never lower, %s. Otherwise use `source sync --reload`."""
              .formatted(
                  KafkaErrors.addAgainWith(MessageFormat.RETENTION + "=" + retentionMillis)));
    }
  }

  private void lowerRetention(long millis) {
    retentionMillis = Math.min(retentionMillis, millis);
  }

  private long askRetentionMillis() throws InterruptedException, ExecutionException {
    Topic.Cleanup cleanup = topic.cleanup();
    return Math.min(
        cleanup.compacts() ? cleanup.tombstoneMillis() : PositionEvidence.FOREVER,
        format.leastRetentionMillis().orElse(PositionEvidence.FOREVER));
  }
}
