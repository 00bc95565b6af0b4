package dev.deltaforge.kafka;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Takes a topic's committed messages. It fetches each batch while the one before it is accepted.
 */
final class KafkaSource implements Source {
  /** No broker is stopped, restored and started within a gap between two reads that is so short. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(3);

  private final MessageFormat format;
  private final Brokers brokers;

  /** The clients below know the cluster from brokers that had these leaders. Is null at first. */
  private Leaders leaders;

  private ClientSettings settings;
  private Admin admin;
  private TopicReader reader;
  private HeldKeys held;
  private List<OffsetAndMetadata> lastEnds = List.of();
  private long lastReadNanos;

  /** Names the message at which the last read ended early, if it did. */
  private List<String> waiting = List.of();

  /** The last read. One that finds nothing saves no position, so only this has its time. */
  private Map<String, String> lastPosition = Map.of();

  private long lastCaughtUpMillis;

  KafkaSource(ClientSettings settings, MessageFormat format) {
    this.format = format;
    brokers = new Brokers(settings);
    try {
      connect(settings);
    } catch (KafkaException e) {
      brokers.close();
      throw explained(e);
    }
  }

  @Override
  public void read(Intake intake) throws IOException, InterruptedException {
    require(
        !format.isDebezium() || intake.input().orderField().isEmpty(),
        "The input '%s' is ordered by a field, so it would ignore some of the table's changes. Leave out its orderedBy, or once it has had a batch, migrate to a new input without one."
            .formatted(intake.input().name()));
    try {
      for (long deadline = Brokers.deadline(); !catchUpUnderOneLeader(intake); ) {
        Brokers.awaitRetry(deadline, "The partitions' leaders keep changing.");
      }
      lastReadNanos = System.nanoTime();
    } catch (ExecutionException | KafkaException e) {
      throw explained(causeOf(e));
    }
  }

  @Override
  public void close() {
    disconnect();
    brokers.close();
  }

  private void connect(ClientSettings known) {
    settings = known;
    admin = Admin.create(known.common());
    reader = new TopicReader(known);
    held = new HeldKeys(known);
  }

  private void disconnect() {
    reader.close();
    held.close();
    admin.close(Duration.ZERO);
  }

  private static Throwable causeOf(Exception e) {
    return e instanceof ExecutionException ? e.getCause() : e;
  }

  /** Returns false if it must look again, since an answer may have been a deposed leader's. */
  private boolean catchUpUnderOneLeader(Intake intake)
      throws IOException, InterruptedException, ExecutionException {
    long startMillis = System.currentTimeMillis();
    Topic topic = Topic.describe(admin, settings.topic());
    brokers.startAt(topic.replicas());
    Leaders current = brokers.leaders();
    if (!current.isSameAs(leaders)) {
      // A client keeps asking a deposed leader for as long as that one answers.
      disconnect();
      connect(settings.startingAt(current.inSync()));
      leaders = current;
      topic = Topic.describe(admin, settings.topic());
    }
    Offsets to = topic.ends();
    if (!leaders.gave(to)) {
      leaders = null;
      return false;
    }
    try {
      catchUp(intake, topic, to, startMillis);
      return true;
    } catch (ExecutionException | KafkaException e) {
      if (!(causeOf(e) instanceof OffsetOutOfRangeException gone)) {
        throw e;
      } else if (brokers.leaders().isSameAs(leaders)) {
        throw intake.lost(
            gone instanceof LogTruncationException
                ? "the brokers have lost messages of %s that were taken"
                    .formatted(gone.partitions())
                : "Kafka has deleted the messages at the offsets "
                    + gone.offsetOutOfRangePartitions());
      } else if (intake.rewind().isPresent()) {
        // Its first batches are held, and cannot be taken back.
        throw e;
      }
      return false;
    }
  }

  private void catchUp(Intake intake, Topic topic, Offsets to, long startMillis)
      throws IOException, InterruptedException, ExecutionException {
    Offsets from = startOf(intake, topic);
    checkPosition(intake, topic, from, to);
    long caughtUpMillis = caughtUpMillis(intake.position());
    if (intake.rewind().isEmpty() && !intake.position().isEmpty()) {
      FilledFields.checkWithoutMessages(intake, format, from);
    }
    var compaction =
        new TombstoneGuard(
            intake,
            topic,
            new Gaps(brokers, settings.topic(), leaders),
            format,
            new TombstoneGuard.Start(from, startMillis, caughtUpMillis, leaders.elections()));
    if (intake.rewind().isPresent()) {
      rewind(intake, topic, from, to, compaction);
    } else if (intake.position().isEmpty() || !reader.isAt(from) || !to.next().equals(lastEnds)) {
      // A new leader epoch is a reason to read too, since the offsets may have been used again.
      Offsets reached = take(intake, topic, from, to, compaction);
      compaction.prove(() -> digestOf(from, reached));
    }
    intake.waiting(waiting);
    if (waiting.isEmpty()) {
      compaction.caughtUp();
    }
    PositionEvidence saved = PositionEvidence.in(intake.position());
    Map<String, String> noted = compaction.notes().addedTo(intake.position());
    if (saved.owesProof() || intake.rewind().isPresent()) {
      // A rollback returns to a version's position, which must have the proof.
      intake.accept(nothingAt(noted));
    } else if (compaction.outdates(saved)) {
      intake.note(noted, Map.of());
    }
    lastPosition = intake.position();
    lastCaughtUpMillis = compaction.notes().caughtUpMillis();
  }

  /** Takes all that a replay or reload brings, which the intake accepts as one batch. */
  private void rewind(
      Intake intake, Topic topic, Offsets from, Offsets to, TombstoneGuard compaction)
      throws IOException, InterruptedException, ExecutionException {
    var rewinds = new RewindConsent(intake, intake.rewind().orElseThrow(), topic, format);
    Offsets earliest = topic.earliest();
    boolean replacesInput = rewinds.replacesInput(compaction.notes(), earliest);
    rewinds.askAboutMissing(earliest, replacesInput, /* hasGap= */ false);
    Offsets start = from.notBefore(earliest);
    Offsets first = take(intake, topic, start, to, compaction);
    // Meanwhile, compaction may have removed a value for a later one, without which its key would
    // go.
    Offsets reached =
        replacesInput
            ? take(intake, topic, first, topic.ends().notBefore(first), compaction)
            : first;
    if (!waiting.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          waiting.get(0) + " Nothing has changed. Try again once that transaction has ended.");
    }
    compaction.prove(() -> digestOf(start, reached));
    if (replacesInput && rewinds.replacesInput(compaction.notes(), earliest)) {
      intake.accept(SourceBatch.ofLines(intake.position(), out -> {}).asSnapshot());
    } else if (replacesInput || (intake.reloads() && compaction.hasPassedGap())) {
      // The messages have shown other keys than their records', or a compaction that has ended.
      rewinds.askAboutMissing(earliest, /* replacesInput= */ false, compaction.hasPassedGap());
    }
    if (intake.reloads() && compaction.mayHaveOutlivedValues()) {
      intake.missing(RewindConsent.MOVED_KEYS);
    }
  }

  private static SourceBatch nothingAt(Map<String, String> position) {
    return SourceBatch.ofFiles(position, List.of(), checksums -> Map.of());
  }

  private long caughtUpMillis(Map<String, String> position) {
    return position.equals(lastPosition)
        ? lastCaughtUpMillis
        : PositionEvidence.in(position).caughtUpMillis();
  }

  private Offsets startOf(Intake intake, Topic topic)
      throws InterruptedException, ExecutionException {
    if (intake.position().isEmpty()) {
      Offsets earliest = topic.earliest();
      if (format.isDebezium() && intake.rewind().isEmpty()) {
        requireStart(earliest);
      }
      return earliest;
    }
    Offsets saved = Offsets.of(intake.position());
    if (!saved.topicId().equals(topic.id())) {
      throw intake.mismatch(
          "'%s' is another topic than the one that it read, or was made anew"
              .formatted(settings.topic()));
    } else if (saved.next().size() > topic.partitions()) {
      // A broker may not have heard of new partitions yet.
      throw intake.mismatch("'%s' has fewer partitions than it had".formatted(settings.topic()));
    }
    if (format.isDebezium() && PositionEvidence.in(intake.position()).mayLackStart()) {
      requireStart(topic.earliest());
    }
    return saved.withPartitions(topic.partitions());
  }

  /** A table is the sum of all its events, so each must be read, or left out by the operator. */
  private void requireStart(Offsets earliest) {
    String gone = format.unskippedBefore(earliest);
    if (!gone.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          """
          Kafka has deleted the messages of the topic '%s' at the offsets %s, so the topic may lack \
          rows that have not changed since. The source has taken nothing. If the input has those \
          rows, or a later snapshot by Debezium brings them, use `source sync --reload --confirm \
          missing`. Otherwise %s."""
              .formatted(settings.topic(), gone, KafkaErrors.START_FROM_TABLE));
    }
  }

  private void checkPosition(Intake intake, Topic topic, Offsets from, Offsets ends)
      throws InterruptedException, ExecutionException {
    if (Offsets.hasBegun(intake.position())
        && PositionEvidence.areAbsentFrom(intake.position())
        && (format.isDebezium() || topic.cleanup().compacts())) {
      throw intake.mismatch("the release that saved it could miss this topic's deletes");
    }
    for (int i = 0; i < ends.next().size(); i++) {
      if (from.offsetOf(i) > ends.offsetOf(i)) {
        throw intake.lost(
            "partition %d ends at offset %d, but was read up to %d"
                .formatted(i, ends.offsetOf(i), from.offsetOf(i)));
      }
    }
    if (!reader.isAt(from) || System.nanoTime() - lastReadNanos > LONGEST_GAP.toNanos()) {
      OptionalInt replaced = LastMessageHashes.firstReplaced(settings, intake.position());
      if (replaced.isPresent()) {
        throw intake.lost(
            "the brokers have lost messages of partition %d that were taken, and others have their offsets"
                .formatted(replaced.getAsInt()));
      }
    }
  }

  /** Returns the offsets that it has reached, which are {@code to} unless a message must wait. */
  private Offsets take(
      Intake intake, Topic topic, Offsets from, Offsets to, TombstoneGuard compaction)
      throws IOException, InterruptedException, ExecutionException {
    lastEnds = List.of();
    var converter = new MessageConverter(intake.input(), intake.fields(), format);
    held.update(to, topic.highWatermarks(), new RecordHashes(intake.input().keyShape(), converter));
    var keys = new TakenKeys(intake, topic, settings, compaction.isCompacted());
    Offsets at = from;
    reader.begin(from, to.next());
    for (boolean isLast = false; !isLast; ) {
      TopicReader.Fetched batch = reader.next(held::holdsUp);
      // A consumer follows a topic's name, and would go on in a new topic at the old offsets.
      if (!Topic.describe(admin, settings.topic()).id().equals(from.topicId())) {
        throw intake.mismatch("the topic was made anew while it was read");
      }
      boolean hasGap = compaction.check(at, batch);
      if (compaction.mustRepeat(batch, () -> digestOf(from, batch.to()))) {
        return take(intake, topic, from, to, compaction);
      }
      var marks = new BatchMarks(intake::mark);
      keys.check(batch, hasGap && compaction.trustsGaps(), marks);
      // Even an empty topic gets a position, so that the expiry of its first messages would show.
      if (!intake.position().entrySet().containsAll(batch.to().position().entrySet())) {
        Map<String, String> position =
            compaction.notes().addedTo(LastMessageHashes.positionAfter(intake.position(), batch));
        MessageLines.accept(
            intake,
            format,
            at,
            batch,
            hasGap,
            FilledFields.addedTo(position, intake, format),
            marks);
      }
      at = batch.to();
      isLast = batch.isLast();
      waiting = Stream.ofNullable(batch.heldUp()).map(KafkaSource::whyItWaits).toList();
    }
    lastEnds = to.next();
    return at;
  }

  private long digestOf(Offsets from, Offsets to) throws InterruptedException, ExecutionException {
    try (var again = new TopicReader(settings)) {
      again.begin(from, to.next());
      for (long digest = 0; ; ) {
        TopicReader.Fetched batch = again.next();
        digest += TombstoneGuard.digestOf(batch.messages());
        if (batch.isLast()) {
          return digest;
        }
      }
    }
  }

  private static String whyItWaits(ConsumerRecord<?, ?> message) {
    return KafkaErrors.nameOf(message)
        + " waits for an older one of its key, which is behind an open transaction in another partition.";
  }

  private DeltaForgeException explained(Throwable cause) {
    if (cause instanceof UnknownTopicOrPartitionException) {
      return new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "Kafka at %s has no topic '%s'.".formatted(settings.brokers(), settings.topic()));
    }
    boolean isRefused =
        cause instanceof AuthenticationException || cause instanceof AuthorizationException;
    return new DeltaForgeException(
        isRefused ? ErrorCode.BAD_USAGE : ErrorCode.UNAVAILABLE,
        "Cannot read the topic '%s' from Kafka at %s. %s%s"
            .formatted(
                settings.topic(),
                settings.brokers(),
                cause instanceof TimeoutException
                    ? "Check that the brokers are up, and that the source has their security.protocol. "
                    : "",
                Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                    .map(it -> Objects.requireNonNullElse(it.getMessage(), it.toString()))
                    .distinct()
                    .collect(Collectors.joining(": "))),
        cause);
  }
}
