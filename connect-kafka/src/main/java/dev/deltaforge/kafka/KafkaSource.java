package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.kafka.Compaction.CaughtUp;
import dev.deltaforge.kafka.MessageFormat.Range;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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

  private final ClientSettings settings;
  private final MessageFormat format;
  private final Admin admin;
  private final TopicReader reader;
  private final Compaction compaction;
  private List<OffsetAndMetadata> lastEnds = List.of();
  private long lastReadNanos;

  /** The last whole read. One that finds nothing saves no position, so only this has its time. */
  private Map<String, String> lastPosition = Map.of();

  private long lastStartMillis;

  KafkaSource(ClientSettings settings, MessageFormat format) {
    this.settings = settings;
    this.format = format;
    reader = new TopicReader(settings);
    try {
      admin = Admin.create(settings.common());
    } catch (KafkaException e) {
      throw explained(e);
    }
    compaction = new Compaction(admin, settings.topic());
  }

  @Override
  public void read(Intake intake) throws IOException, InterruptedException {
    try {
      catchUp(intake);
      lastReadNanos = System.nanoTime();
    } catch (ExecutionException | KafkaException e) {
      Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
      if (cause instanceof LogTruncationException cut) {
        throw intake.lost(
            "the brokers have lost messages of %s that were taken".formatted(cut.partitions()));
      } else if (cause instanceof OffsetOutOfRangeException gone) {
        throw intake.lost(
            "Kafka has deleted the messages at the offsets " + gone.offsetOutOfRangePartitions());
      }
      throw explained(cause);
    }
  }

  @Override
  public void close() {
    reader.close();
    admin.close(Duration.ZERO);
  }

  private void catchUp(Intake intake) throws IOException, InterruptedException, ExecutionException {
    long startMillis = System.currentTimeMillis();
    TopicDescription topic = describe();
    List<OffsetAndMetadata> ends = offsets(topic, OffsetSpec.latest());
    reportCompacted(intake, new Offsets(topic.topicId().toString(), ends), startMillis);
    if (ReloadCheck.isDue(intake, new Offsets(topic.topicId().toString(), ends))) {
      // The start is looked up afterwards, since more messages may expire meanwhile.
      ReloadCheck.run(intake, format, reader, earliest(topic), ends);
    }
    Offsets from = startOf(intake, topic);
    for (int i = 0; i < ends.size(); i++) {
      long offset = from.next().get(i).offset();
      if (offset > ends.get(i).offset()) {
        throw intake.lost(
            "partition %d ends at offset %d, but was read up to %d"
                .formatted(i, ends.get(i).offset(), offset));
      }
    }
    if (!reader.isAt(from) || System.nanoTime() - lastReadNanos > LONGEST_GAP.toNanos()) {
      OptionalInt replaced = Witnesses.firstReplaced(settings, intake.position());
      if (replaced.isPresent()) {
        throw intake.lost(
            "the brokers have lost messages of partition %d that were taken, and others have their offsets"
                .formatted(replaced.getAsInt()));
      }
    }
    CaughtUp now = compaction.at(startMillis);
    // A new leader epoch is a reason to read too, since the offsets may have been used again.
    if (intake.position().isEmpty() || !reader.isAt(from) || !ends.equals(lastEnds)) {
      take(intake, from, ends, now);
      lastEnds = ends;
    }
    if (compaction.isStale(CaughtUp.in(intake.position(), startMillis), now)) {
      intake.accept(
          SourceBatch.ofFiles(now.addedTo(intake.position()), List.of(), checksums -> Map.of()));
    }
    lastPosition = intake.position();
    lastStartMillis = startMillis;
  }

  /** A replay or reload cannot bring the deletes that the input lacks, once they are compacted. */
  private void reportCompacted(Intake intake, Offsets ends, long nowMillis)
      throws InterruptedException, ExecutionException {
    Map<String, String> reflected = intake.rewind().map(Intake.Rewind::reflected).orElse(Map.of());
    if (!ends.isInTopicOf(reflected) || !mayNeedTombstones(intake, reflected)) {
      return;
    }
    CaughtUp since =
        caughtUp(reflected, nowMillis)
            .havingSeen(CaughtUp.in(intake.rewind().orElseThrow().left(), nowMillis));
    if (Offsets.of(reflected).sum() < ends.sum()
        && compaction.mayHaveRemoved(since.millis(), since)) {
      intake.missing(
          "Compaction may have removed tombstones that the input lacks. To be rid of their keys, first empty the input with a snapshot, and then use --reload-remaining");
    }
  }

  /** A source owes the input every tombstone since its first read, whoever sent the record. */
  private static boolean mayNeedTombstones(Intake intake, Map<String, String> position) {
    return Offsets.hasBegun(position) || (!position.isEmpty() && intake.mayHaveRecords());
  }

  private CaughtUp caughtUp(Map<String, String> position, long otherwiseMillis) {
    CaughtUp saved = CaughtUp.in(position, otherwiseMillis);
    return !position.isEmpty() && position.equals(lastPosition)
        ? new CaughtUp(lastStartMillis, saved.retentionMillis())
        : saved;
  }

  private Offsets startOf(Intake intake, TopicDescription topic)
      throws IOException, InterruptedException, ExecutionException {
    String id = topic.topicId().toString();
    if (intake.position().isEmpty()) {
      Offsets earliest = earliest(topic);
      Optional<Intake.Rewind> rewind = intake.rewind().filter(it -> !it.left().isEmpty());
      if (format.isDebezium() && rewind.filter(it -> earliest.isInTopicOf(it.left())).isEmpty()) {
        requireStart(intake, earliest);
      }
      if (rewind.isPresent()) {
        startOver(intake, rewind.get(), earliest);
      }
      return earliest;
    }
    Offsets saved = Offsets.of(intake.position());
    if (!saved.topicId().equals(id)) {
      throw intake.mismatch(
          "'%s' is another topic than the one that it read, or was made anew"
              .formatted(topic.name()));
    } else if (saved.next().size() > topic.partitions().size()) {
      // A broker may not have heard of new partitions yet.
      throw intake.mismatch("'%s' has fewer partitions than it had".formatted(topic.name()));
    }
    Offsets from = saved.withPartitions(topic.partitions().size());
    if (intake.rewind().isEmpty()) {
      return from;
    }
    Offsets earliest = earliest(topic);
    reportExpired(intake, from, earliest);
    return from.notBefore(earliest);
  }

  /** A table is the sum of all its events, so each must be read, or left out by the operator. */
  private void requireStart(Intake intake, Offsets earliest) {
    String gone =
        Range.join(
            new Offsets(earliest.topicId(), List.of())
                .withPartitions(earliest.next().size())
                .rangesUpTo(earliest)
                .flatMap(range -> format.unskippedPartOf(range).stream()));
    if (gone.isEmpty()) {
      return;
    }
    String problem =
        "Kafka has deleted the messages of the topic '%s' at the offsets %s, so the topic may lack rows that have not changed since"
            .formatted(settings.topic(), gone);
    if (intake.rewind().isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          "%s. The source has taken nothing. If the input has those rows, or a later snapshot by Debezium brings them, use `source sync --reload-remaining`. Otherwise %s."
              .formatted(problem, Stops.START_FROM_TABLE));
    }
    intake.missing(problem);
  }

  private void startOver(Intake intake, Intake.Rewind rewind, Offsets earliest) throws IOException {
    boolean isSameTopic = earliest.isInTopicOf(rewind.left());
    if (isSameTopic && !rewind.skipped().isEmpty()) {
      intake.missing(
          "It cannot leave out again the messages that were skipped after a rollback, unless the option 'skip' names them");
    }
    // A lost position has told the operator what is missing, but not what a rollback undid.
    if (isSameTopic && !(rewind.wasLost() && rewind.reflected().equals(rewind.left()))) {
      List<OffsetAndMetadata> reflected =
          earliest.isInTopicOf(rewind.reflected())
              ? Offsets.of(rewind.reflected()).next()
              : List.of();
      int count = earliest.next().size();
      reportExpired(
          intake,
          new Offsets(earliest.topicId(), reflected.stream().limit(count).toList())
              .withPartitions(count),
          earliest);
    } else if (!isSameTopic && !rewind.reflected().equals(rewind.left())) {
      intake.missing("The input lacks messages of an earlier topic");
    }
    if (!isSameTopic || rewind.wasLost()) {
      if (!format.skipped().isEmpty()) {
        intake.missing(
            "The option 'skip' leaves out the offsets %s, which may now be those of other messages. To take them, remove the source, and add it without that option"
                .formatted(format.skipped()));
      }
      // The old position is of no use, and from here on `skip` means this topic's offsets.
      intake.accept(SourceBatch.ofFiles(earliest.position(), List.of(), checksums -> Map.of()));
    }
  }

  private static void reportExpired(Intake intake, Offsets from, Offsets earliest) {
    String ranges = Range.join(from.rangesUpTo(earliest));
    if (!ranges.isEmpty()) {
      intake.missing("Kafka has deleted the messages at the offsets " + ranges);
    }
  }

  private Offsets earliest(TopicDescription topic) throws InterruptedException, ExecutionException {
    return new Offsets(
        topic.topicId().toString(),
        offsets(topic, OffsetSpec.earliest()).stream()
            .map(it -> new OffsetAndMetadata(it.offset()))
            .toList());
  }

  private void take(Intake intake, Offsets from, List<OffsetAndMetadata> ends, CaughtUp now)
      throws IOException, InterruptedException, ExecutionException {
    boolean needsTombstones = mayNeedTombstones(intake, intake.position());
    CaughtUp since =
        needsTombstones && intake.rewind().isEmpty()
            ? caughtUp(intake.position(), now.millis()).havingSeen(now)
            : now;
    Offsets at = from;
    reader.begin(from, ends);
    for (boolean isLast = false; !isLast; ) {
      TopicReader.Fetched batch = reader.next();
      // A consumer follows a topic's name, and would go on in a new topic at the old offsets.
      if (!describe().topicId().toString().equals(from.topicId())) {
        throw intake.mismatch("the topic was made anew while it was read");
      }
      OptionalLong gapMillis = Compaction.oldestGapMillis(at, batch, since.millis());
      if ((needsTombstones || Offsets.hasBegun(intake.position()))
          && gapMillis.isPresent()
          && compaction.mayHaveRemoved(gapMillis.getAsLong(), since)) {
        throw intake.lost(
            "it is further behind than the topic's delete.retention.ms is or was, so compaction may have removed tombstones that it has not read");
      }
      // Even an empty topic gets a position, so that the expiry of its first messages would show.
      if (!intake.position().entrySet().containsAll(batch.to().position().entrySet())) {
        Map<String, String> position =
            (batch.isLast() ? now : since)
                .addedTo(Witnesses.positionAfter(intake.position(), batch));
        MessageLines.accept(intake, format, batch.messages(), position);
      }
      at = batch.to();
      isLast = batch.isLast();
    }
  }

  private TopicDescription describe() throws InterruptedException, ExecutionException {
    return admin
        .describeTopics(List.of(settings.topic()))
        .allTopicNames()
        .get()
        .get(settings.topic());
  }

  /** A partition's latest offset is that of its first open transaction, if it has one. */
  private List<OffsetAndMetadata> offsets(TopicDescription topic, OffsetSpec which)
      throws InterruptedException, ExecutionException {
    List<TopicPartition> ids =
        IntStream.range(0, topic.partitions().size())
            .mapToObj(i -> new TopicPartition(topic.name(), i))
            .toList();
    var found =
        admin
            .listOffsets(
                ids.stream().collect(Collectors.toMap(id -> id, id -> which)),
                new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
            .all()
            .get();
    return ids.stream()
        .map(found::get)
        .map(it -> new OffsetAndMetadata(it.offset(), it.leaderEpoch(), ""))
        .toList();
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
