package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.kafka.PositionEvidence.FirstRead;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Makes sure that one read misses no tombstone.
 *
 * <p>A removed tombstone leaves a gap in the log, as does an overwritten value. So a read passes a
 * gap only if it lags by less than half of the topic's {@code delete.retention.ms}. Kafka keeps no
 * history of that setting, so for the time between two reads the operator must declare it. A clock
 * proves nothing, so a stop for the lag is not saved. {@link TakenKeys} checks the outcome. See
 * {@code journal/kafka-leaders.md}.
 */
final class TombstoneGuard {
  /** How often a quiet topic's time is saved within its retention. */
  private static final int RENEWALS = 8;

  private static final Duration SHORTEST_RENEWAL = Duration.ofSeconds(5);

  private static final int MOST_REPEATS = 3;

  private static final String MAY_LACK =
      "compaction may have removed tombstones that the input lacks, since ";

  private final Intake intake;
  private final Topic topic;
  private final Log log;
  private final MessageFormat format;
  private final long startMillis;
  private final long startRetentionMillis;
  private final boolean mayLackStart;
  private final boolean isCompacted;

  /** Whether the read depends on nothing from before it: a reload, or the filling of an input. */
  private final boolean isFresh;

  /** Whether the read begins or continues to fill an input, other than by a reload. */
  private final boolean isFirst;

  /** The {@link Log#elections} when the first read or the reload began, or -1. */
  private final long elections;

  private boolean isMirror;
  private boolean hasCaughtUp;
  private long caughtUpMillis;
  private long newestMillis;
  private long newestReadMillis;
  private long retentionMillis;
  private boolean owesProof;
  private boolean wasSlow;
  private boolean hasStrays;
  private boolean lacksMessages;
  private boolean hasPassedGap;
  private long digest;
  private int repeats;

  /** What the partitions' current leaders say. */
  interface Log {
    /** Returns whether a batch has passed an offset that is no message and no marker. */
    boolean lacksOffsets(Offsets from, TopicReader.Fetched batch) throws InterruptedException;

    /** See {@link Leaders#elections}. */
    long elections() throws InterruptedException;
  }

  /** Gives the {@link #digestOf} the messages that the topic now has in the range that was read. */
  interface Recount {
    long digest() throws InterruptedException, ExecutionException;
  }

  /**
   * How a read begins.
   *
   * @param caughtUpMillis that of the intake's position, or later
   * @param elections see {@link Leaders#elections}
   */
  record Start(Offsets from, long millis, long caughtUpMillis, long elections) {}

  TombstoneGuard(Intake intake, Topic topic, Log log, MessageFormat format, Start start)
      throws InterruptedException, ExecutionException {
    this.intake = intake;
    this.topic = topic;
    this.log = log;
    this.format = format;
    startMillis = start.millis;
    Topic.Cleanup cleanup = topic.cleanup();
    isCompacted = cleanup.compacts();
    startRetentionMillis =
        orDeclared(cleanup.compacts() ? cleanup.tombstoneMillis() : PositionEvidence.FOREVER);
    PositionEvidence saved = PositionEvidence.in(intake.position());
    Map<String, String> left = intake.rewind().map(Intake.Rewind::left).orElse(intake.position());
    boolean isNew = intake.position().isEmpty();
    boolean fillsInput = !Offsets.hasBegun(intake.position()) && !intake.mayHaveRecords();
    isFresh = fillsInput || (isNew && intake.reloads());
    isFirst = !intake.reloads() && (fillsInput || isNew || saved.firstRead() != FirstRead.ENDED);
    elections = isFresh ? start.elections : saved.elections();
    lacksMessages =
        saved.firstRead() == FirstRead.WITH_GAP
            || (isNew && !format.unskippedBefore(start.from).isEmpty());
    isMirror =
        fillsInput
            || (isNew
                ? PositionEvidence.in(left).isMirror() && topic.isThatOf(left)
                : saved.isMirror());
    mayLackStart = !format.isDebezium() && (isNew || saved.mayLackStart());
    caughtUpMillis = isFresh ? startMillis : start.caughtUpMillis;
    newestMillis = keepingLead(saved.newestMillis(), saved.caughtUpMillis(), start.caughtUpMillis);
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

  /** Returns a sum that tells these messages' places from any others. */
  static long digestOf(List<ConsumerRecord<byte[], byte[]>> messages) {
    return messages.stream()
        .mapToLong(
            it -> new SplittableRandom(((long) it.partition() << 48) + it.offset()).nextLong())
        .sum();
  }

  PositionEvidence notes() {
    boolean isUnderWay = isFirst && !hasCaughtUp;
    FirstRead underWay = lacksMessages ? FirstRead.WITH_GAP : FirstRead.WITHOUT_GAP;
    return new PositionEvidence(
        caughtUpMillis,
        newestMillis,
        retentionMillis,
        isMirror,
        owesProof,
        hasStrays,
        mayLackStart,
        isUnderWay ? underWay : FirstRead.ENDED,
        isUnderWay ? elections : -1);
  }

  /**
   * Returns whether this read may have taken an old value of a key. Kafka cleans by partition, so a
   * tombstone or a later value that goes from one leaves the key's values in the others.
   */
  boolean mayHaveOutlivedValues() {
    return hasStrays && lacksMessages;
  }

  boolean isCompacted() {
    return isCompacted;
  }

  /** Returns whether a gap may hide the tombstone of a key from before this read. */
  boolean trustsGaps() {
    return !isFresh && format.takesTombstones();
  }

  boolean hasPassedGap() {
    return hasPassedGap;
  }

  /**
   * Throws unless the batch may be accepted, with the {@link #notes} that hold afterwards. Returns
   * whether compaction has removed messages from it.
   */
  boolean check(Offsets from, TopicReader.Fetched batch)
      throws InterruptedException, ExecutionException {
    digest += digestOf(batch.messages());
    for (ConsumerRecord<byte[], byte[]> message : batch.messages()) {
      newestReadMillis = Math.max(newestReadMillis, message.timestamp());
      if (!format.skips(message)) {
        hasStrays = hasStrays || topic.isStray(message);
        // Compaction discards a message without a key, though nobody has deleted its record.
        isMirror &= message.key() != null;
      }
    }
    boolean hasGap =
        batch.to().sum() - from.sum() > batch.messages().size() && log.lacksOffsets(from, batch);
    if (hasPassedGap && messagesShowLag()) {
      // The gap lies in an earlier batch, so the next read would not see this doubt again.
      throw intake.lost(MAY_LACK + lagOfMessages());
    } else if (hasGap && format.takesTombstones()) {
      passGap();
    }
    if (isFirst && mayHaveOutlivedValues()) {
      askAboutMovedKeys();
    }
    if (batch.isLast() && batch.heldUp() == null) {
      caughtUp();
    }
    return hasGap;
  }

  /** A read of one batch gives its proof before it accepts anything, and so can start over. */
  boolean mustRepeat(TopicReader.Fetched batch, Recount recount)
      throws InterruptedException, ExecutionException {
    if (!owesProof
        || !batch.isLast()
        || digest != digestOf(batch.messages())
        || repeats++ == MOST_REPEATS) {
      return false;
    }
    owesProof = false;
    if (recount.digest() == digest) {
      return false;
    }
    digest = 0;
    hasCaughtUp = false;
    return true;
  }

  /**
   * Ends a read. A replica's cleaner removes a key's values before its tombstone. So a fresh read
   * that was too slow, or has changed replicas, has still missed none if all that it took is there.
   */
  void prove(Recount recount) throws InterruptedException, ExecutionException {
    if (owesProof && recount.digest() != digest) {
      throw intake.lost(
          wasSlow
              ? "the topic was compacted during a read that took over half of its delete.retention.ms, so raise that first"
              : "a partition got a new leader during the read, and that one has compacted messages that were taken");
    }
    owesProof = false;
  }

  /** Says that the source has all that the topic had when this read began. */
  void caughtUp() {
    hasCaughtUp = true;
    newestMillis =
        newestReadMillis == 0
            ? keepingLead(newestMillis, caughtUpMillis, startMillis)
            : Math.max(newestMillis, newestReadMillis);
    caughtUpMillis = startMillis;
    retentionMillis = startRetentionMillis;
  }

  /**
   * Returns whether to save the notes, lest the next process take a quiet topic for an unread one.
   */
  boolean outdates(PositionEvidence saved) {
    return saved.retentionMillis() != retentionMillis
        || saved.firstRead() != notes().firstRead()
        || Math.abs(caughtUpMillis - saved.caughtUpMillis())
            >= Math.max(SHORTEST_RENEWAL.toMillis(), retentionMillis / RENEWALS);
  }

  private void askAboutMovedKeys() {
    if (intake.rewind().isPresent()) {
      intake.missing(RewindConsent.MOVED_KEYS);
      return;
    }
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        Kafka has removed some of the topic's messages, and keys may have changed partitions, since \
        they lie elsewhere than Java's producer would now put them. The source has stopped. %s \
        with `source sync --reload --confirm missing`."""
            .formatted(RewindConsent.MOVED_KEYS));
  }

  /** The gap shows that the topic has been compacted, whatever its policy is now. */
  private void passGap() throws InterruptedException, ExecutionException {
    lowerRetention(orDeclared(topic.cleanup().tombstoneMillis()));
    long lagMillis = System.currentTimeMillis() - caughtUpMillis;
    boolean isLate = Math.abs(lagMillis) > retentionMillis / 2;
    // Another replica may long have removed the tombstone of a value that the read has taken.
    boolean hasNewLeader = elections >= 0 && log.elections() != elections;
    if (isFresh) {
      owesProof |= isLate || hasNewLeader;
      wasSlow |= isLate;
    } else if (hasNewLeader) {
      throw doubt("a partition has a new leader, and the first read had not ended");
    } else if (isLate && lagMillis > 0) {
      throw doubt("the source has not caught up within half of the topic's delete.retention.ms");
    } else if (isLate) {
      String problem = "it last caught up at a time that this server's clock has long not reached";
      // If the messages say so too, that time is false, and to wait for it would hide the lag.
      throw newestReadMillis > 0 && caughtUpMillis - newestReadMillis > retentionMillis / 2
          ? intake.lost(MAY_LACK + problem)
          : doubt(problem + ". It goes on once the clock is right");
    } else if (messagesShowLag()) {
      throw doubt(lagOfMessages());
    } else if (format.leastRetentionMillis().isEmpty()) {
      saveNotes();
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          Compaction has left a gap in the unread offsets, which hides a delete if \
          delete.retention.ms was lowered meanwhile. The source has stopped. To declare that the \
          setting is never lower, %s. Otherwise use `source sync --reload`."""
              .formatted(
                  KafkaErrors.addAgainWith(MessageFormat.RETENTION + "=" + retentionMillis)));
    }
    lacksMessages = true;
    hasPassedGap = true;
  }

  /**
   * Our clock may have stood still with its machine. A producer's fast clock raises no doubt once
   * the source has caught up with any of its messages.
   */
  private boolean messagesShowLag() {
    return !isFresh
        && !isFirst
        && newestReadMillis - Math.max(caughtUpMillis, newestMillis) > retentionMillis / 2;
  }

  /** While a topic is quiet, a producer's fast clock stays as far ahead of ours as it was. */
  private static long keepingLead(long newestMillis, long quietFrom, long quietUntil) {
    return newestMillis + (newestMillis > quietFrom ? Math.max(0, quietUntil - quietFrom) : 0);
  }

  private static String lagOfMessages() {
    return "by its messages' times the source has not caught up within half of the topic's delete.retention.ms. Check this server's clock and the producers'";
  }

  private RuntimeException doubt(String reason) {
    saveNotes();
    return intake.mismatch(MAY_LACK + reason);
  }

  /** The next read must know the last look's time, and a retention that has been raised since. */
  private void saveNotes() {
    PositionEvidence saved = PositionEvidence.in(intake.position());
    if (intake.rewind().isEmpty()
        && !intake.position().isEmpty()
        && (saved.retentionMillis() != retentionMillis
            || saved.caughtUpMillis() != caughtUpMillis)) {
      intake.note(notes().addedTo(intake.position()), Map.of());
    }
  }

  private void lowerRetention(long millis) {
    retentionMillis = Math.min(retentionMillis, millis);
  }

  private long orDeclared(long millis) {
    return Math.min(millis, format.leastRetentionMillis().orElse(PositionEvidence.FOREVER));
  }
}
