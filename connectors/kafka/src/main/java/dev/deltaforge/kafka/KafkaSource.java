package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.kafka.MessageFormat.Range;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
import org.apache.kafka.common.errors.InterruptException;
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
  private final HeldKeys held;
  private final Tombstones.Tools tools;
  private List<OffsetAndMetadata> lastEnds = List.of();
  private long lastReadNanos;

  /** Names the message at which the last read ended early, if it did. */
  private List<String> waiting = List.of();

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
    held = new HeldKeys(settings);
    tools =
        new Tombstones.Tools(
            settings, format, new Gaps(settings), new Retention(admin, settings.topic()));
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
    held.close();
    tools.gaps().close();
    admin.close(Duration.ZERO);
  }

  private void catchUp(Intake intake) throws IOException, InterruptedException, ExecutionException {
    long startMillis = System.currentTimeMillis();
    Topic topic = Topic.describe(admin, settings.topic());
    Offsets to = topic.ends();
    List<OffsetAndMetadata> ends = to.next();
    var tombstones =
        new Tombstones(intake, topic, tools, caughtUpMillis(intake.position()), startMillis);
    if (intake.rewind().isPresent()) {
      tombstones.checkRewind(intake.rewind().get(), to);
    }
    if (ReloadCheck.isDue(intake, to)) {
      // The start is looked up afterwards, since more messages may expire meanwhile.
      ReloadCheck.run(intake, format, reader, topic.earliest(), ends);
    }
    boolean lacksStart = checkStart(intake, topic);
    Supplier<Notes> notes = () -> tombstones.notes(lacksStart);
    // A reload that ended among these messages would leave old values in place of newer ones.
    Offsets reflected =
        to.reachedBy(
            intake
                .rewind()
                .filter(it -> intake.reloads())
                .map(Intake.Rewind::reflected)
                .orElse(Map.of()));
    Offsets from = startOf(intake, topic, notes.get());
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
    // A new leader epoch is a reason to read too, since the offsets may have been used again.
    if (intake.position().isEmpty() || !reader.isAt(from) || !ends.equals(lastEnds)) {
      lastEnds = List.of();
      var converter =
          new MessageConverter(intake.input(), intake.fields(), format, intake.choice());
      held.update(
          to, topic.highWatermarks(), new RecordHashes(intake.input().keyShape(), converter));
      take(intake, from, reflected, ends, tombstones, notes);
      lastEnds = ends;
    }
    intake.waiting(waiting);
    if (!waiting.isEmpty()) {
      return;
    }
    tombstones.caughtUp();
    Notes saved = Notes.in(intake.position());
    if (saved.owesProof() || tools.retention().isStale(saved, notes.get())) {
      moveAlone(intake, notes.get().addedTo(intake.position()));
    }
    lastPosition = intake.position();
    lastStartMillis = startMillis;
  }

  private static void moveAlone(Intake intake, Map<String, String> position) throws IOException {
    intake.accept(SourceBatch.ofFiles(position, List.of(), checksums -> Map.of()));
  }

  private long caughtUpMillis(Map<String, String> position) {
    return position.equals(lastPosition) ? lastStartMillis : Notes.in(position).caughtUpMillis();
  }

  /**
   * Returns whether the source lacks the topic's first messages without the operator's word. Plain
   * records need none, but the format may be put right later.
   */
  private boolean checkStart(Intake intake, Topic topic)
      throws InterruptedException, ExecutionException {
    Map<String, String> known =
        intake.position().isEmpty()
            ? intake.rewind().map(Intake.Rewind::left).orElse(Map.of())
            : intake.position();
    boolean isNew =
        intake.position().isEmpty() && !new Offsets(topic.id(), List.of()).isInTopicOf(known);
    boolean lacksStart = isNew ? topic.earliest().sum() > 0 : Notes.in(known).lacksStart();
    if (lacksStart && format.isDebezium()) {
      requireStart(intake, topic.earliest());
      return false;
    }
    return lacksStart;
  }

  private Offsets startOf(Intake intake, Topic topic, Notes notes)
      throws IOException, InterruptedException, ExecutionException {
    if (intake.position().isEmpty()) {
      Offsets earliest = topic.earliest();
      Optional<Intake.Rewind> rewind = intake.rewind().filter(it -> !it.left().isEmpty());
      if (rewind.isPresent()) {
        startOver(intake, rewind.get(), earliest, notes);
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
    Offsets from = saved.withPartitions(topic.partitions());
    if (intake.rewind().isEmpty()) {
      return from;
    }
    Offsets earliest = topic.earliest();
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

  private void startOver(Intake intake, Intake.Rewind rewind, Offsets earliest, Notes notes)
      throws IOException {
    boolean isSameTopic = earliest.isInTopicOf(rewind.left());
    if (isSameTopic && !rewind.skipped().isEmpty()) {
      intake.missing(
          "It cannot leave out again the messages that were skipped after a rollback, unless the option 'skip' names them");
    }
    // A lost position has told the operator what is missing, but not what a rollback undid.
    if (isSameTopic && !(rewind.wasLost() && rewind.reflected().equals(rewind.left()))) {
      reportExpired(intake, earliest.reachedBy(rewind.reflected()), earliest);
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
      moveAlone(intake, notes.addedTo(earliest.position()));
    }
  }

  private static void reportExpired(Intake intake, Offsets from, Offsets earliest) {
    String ranges = Range.join(from.rangesUpTo(earliest));
    if (!ranges.isEmpty()) {
      intake.missing("Kafka has deleted the messages at the offsets " + ranges);
    }
  }

  private void take(
      Intake intake,
      Offsets from,
      Offsets reflected,
      List<OffsetAndMetadata> ends,
      Tombstones tombstones,
      Supplier<Notes> notes)
      throws IOException, InterruptedException, ExecutionException {
    Offsets at = from;
    reader.begin(from, ends);
    for (boolean isLast = false; !isLast; ) {
      TopicReader.Fetched batch = reader.next(held::holdsUp, reflected);
      // A consumer follows a topic's name, and would go on in a new topic at the old offsets.
      if (!Topic.describe(admin, settings.topic()).id().equals(from.topicId())) {
        throw intake.mismatch("the topic was made anew while it was read");
      }
      tombstones.check(at, batch);
      // Even an empty topic gets a position, so that the expiry of its first messages would show.
      if (!intake.position().entrySet().containsAll(batch.to().position().entrySet())) {
        Map<String, String> position =
            notes.get().addedTo(Witnesses.positionAfter(intake.position(), batch));
        MessageLines.accept(
            intake,
            format,
            batch.messages(),
            position,
            tombstones.marksOf(batch),
            visitor -> visitTaken(intake, visitor));
      }
      at = batch.to();
      isLast = batch.isLast();
      waiting = Stream.ofNullable(batch.heldUp()).map(KafkaSource::whyItWaits).toList();
    }
  }

  /** Visits the messages before the position that the topic still has. */
  private void visitTaken(Intake intake, Consumer<Change> visitor) {
    var converter = new MessageConverter(intake.input(), intake.fields(), format, intake.choice());
    try (var again = new TopicReader(settings)) {
      Offsets earliest = Topic.describe(admin, settings.topic()).earliest();
      again.begin(earliest, earliest.reachedBy(intake.position()).notBefore(earliest).next());
      for (boolean isLast = false; !isLast; ) {
        TopicReader.Fetched batch = again.next();
        batch.messages().forEach(it -> visitor.accept(converter.convert(it)));
        isLast = batch.isLast();
      }
    } catch (ExecutionException e) {
      throw explained(e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private static String whyItWaits(ConsumerRecord<?, ?> message) {
    return Stops.nameOf(message)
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
