package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Makes sure that one read misses no tombstone. Once compaction has removed unread messages, the
 * source goes on only if the topic still mentions every key of the input, since a key vanishes only
 * with its tombstone. An input that may have keys from elsewhere cannot show that, so for it a lag
 * of less than the topic's {@link Retention} is proof too, if none of the {@link TakenKeys} has
 * vanished. Compaction works by partition, so a topic whose keys may have moved between partitions
 * needs that short a lag after its first read.
 */
final class Tombstones {
  /** Marks that a tombstone was stray, which the topic no longer shows once that has expired. */
  private static final String STRAY = "/stray tombstone";

  private final Intake intake;
  private final Topic topic;
  private final Tools tools;
  private final long startMillis;
  private final long startRetentionMillis;
  private long caughtUpMillis;
  private long leastRetentionMillis;
  private boolean isMirror;
  private boolean owesProof;
  private long era;

  /** A proof may read the whole topic, so there is one at the first removal and one at the end. */
  private boolean hasProved;

  private boolean isFirst = true;

  /**
   * Whether this read began with an empty input, or with the operator's word. A moved key's old
   * value that outlasts its tombstone would then be taken by a later try as well.
   */
  private boolean isFresh;

  /** What outlasts a read. */
  record Tools(ClientSettings settings, MessageFormat format, Gaps gaps, Retention retention) {}

  /** {@code caughtUpMillis} is that of the intake's position, or later. */
  Tombstones(Intake intake, Topic topic, Tools tools, long caughtUpMillis, long startMillis)
      throws InterruptedException, ExecutionException {
    this.intake = intake;
    this.topic = topic;
    this.tools = tools;
    this.startMillis = startMillis;
    this.caughtUpMillis = caughtUpMillis;
    startRetentionMillis = tools.retention.recentMillis();
    Notes saved = Notes.in(intake.position());
    leastRetentionMillis = Math.min(saved.retentionMillis(), startRetentionMillis);
    owesProof = saved.owesProof();
    era = saved.era();
    isMirror =
        (intake.position().isEmpty() ? !intake.mayHaveRecords() : saved.isMirror())
            && tools.format.skipped().isEmpty()
            && areWanted();
    if (intake.position().isEmpty()) {
      isFresh = !intake.mayHaveRecords();
      beginHere();
    }
  }

  Notes notes(boolean lacksStart) {
    return new Notes(caughtUpMillis, leastRetentionMillis, isMirror, owesProof, lacksStart, era);
  }

  /** Asks the operator before a replay or reload that cannot bring the deletes that are lacking. */
  void checkRewind(Intake.Rewind rewind, Offsets ends)
      throws IOException, InterruptedException, ExecutionException {
    boolean isReflected = ends.isInTopicOf(rewind.reflected());
    if (!(isReflected || ends.isInTopicOf(rewind.left()))
        || !areWanted()
        || !intake.mayHaveRecords()) {
      return;
    }
    Notes reflected = Notes.in(isReflected ? rewind.reflected() : Map.of());
    Offsets earliest = topic.earliest();
    Offsets from = earliest.reachedBy(rewind.reflected()).notBefore(earliest).notAfter(ends);
    if (reflected.owesProof() || hasRemoval(from, ends)) {
      long retention =
          Math.min(reflected.retentionMillis(), Notes.in(rewind.left()).retentionMillis());
      long step = isReflected ? rewind.reflectedStep() : 0;
      Optional<String> doubt = doubt(reflected.withRetention(retention), step, List.of());
      if (doubt.isPresent()) {
        intake.missing(
            "Compaction %s. To be rid of their keys, first empty the input with a snapshot, and then use --reload-remaining"
                .formatted(doubt.get()));
        isMirror = false;
        era = intake.nextStep();
        isFresh = true;
        beginHere();
        return;
      }
      hasProved = true;
    }
    isMirror |= reflected.isMirror() && !rewind.wasLost() && tools.format.skipped().isEmpty();
  }

  /** Throws unless the batch may be accepted, with the {@link #notes} that hold afterwards. */
  void check(Offsets from, TopicReader.Fetched batch)
      throws IOException, InterruptedException, ExecutionException {
    owesProof =
        areWanted() && (owesProof || tools.gaps.showRemoval(topic.description(), from, batch));
    if (owesProof && (!hasProved || (batch.isLast() && !isFirst))) {
      long step = intake.rewind().map(Intake.Rewind::step).orElse(TakenKeys.NEWEST);
      Optional<String> doubt = doubt(notes(/* lacksStart= */ false), step, batch.messages());
      if (doubt.isPresent()) {
        throw intake.lost("compaction " + doubt.get());
      }
      hasProved = true;
    }
    isFirst = false;
    if (batch.isLast() && batch.heldUp() == null) {
      caughtUp();
    }
  }

  /** Returns the marks that must be saved with a batch. */
  Map<String, String> marksOf(TopicReader.Fetched batch) {
    Map<String, String> marks =
        new HashMap<>(
            new TakenKeys(intake, era, TakenKeys.NEWEST)
                .changesBy(
                    batch.messages(), areWanted() && leastRetentionMillis != Retention.FOREVER));
    if (batch.messages().stream()
            .anyMatch(it -> it.value() == null && TopicCensus.isStray(it, topic.partitions()))
        && intake.mark(STRAY).isEmpty()) {
      marks.put(STRAY, "yes");
    }
    return marks;
  }

  /** Says that the source has all that the topic had when this read began. */
  void caughtUp() {
    caughtUpMillis = startMillis;
    leastRetentionMillis = startRetentionMillis;
    owesProof = false;
  }

  private void beginHere() {
    caughtUp();
    hasProved = true;
  }

  private boolean areWanted() {
    return tools.format.tombstones() != MessageFormat.Tombstones.SKIP;
  }

  /** Returns the end of a sentence about compaction, unless no tombstone can be lacking. */
  private Optional<String> doubt(
      Notes known, long step, List<ConsumerRecord<byte[], byte[]>> inHand)
      throws IOException, InterruptedException, ExecutionException {
    if (!intake.mayHaveRecords()) {
      return Optional.empty();
    }
    boolean isRecent =
        tools.retention.keepsAllSince(known.caughtUpMillis(), known.retentionMillis());
    var taken = new TakenKeys(intake, known.era(), step);
    String finding;
    try (var census = new TopicCensus(intake, tools.format, topic.partitions())) {
      census.add(inHand);
      addWholeTopic(census);
      long unmentioned = census.countUnmentioned();
      // Messages may have expired meanwhile.
      if (unmentioned > 0 && (!isRecent || mustMentionAllKeys(known.isMirror()))) {
        finding = "the topic does not mention %d of the input's keys".formatted(unmentioned);
      } else if (!isRecent
          && !isFresh
          && (census.mayHaveMovedKeys() || intake.markAfter(step, STRAY).isPresent())) {
        finding = "a deleted key's old value may remain in another partition";
      } else if (census.countVanished(taken, topic.earliest()) > 0) {
        finding = "so are keys that the source has taken";
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(
        "may have removed tombstones that the input lacks, after the topic's delete.retention.ms: unread messages are gone, and "
            + finding);
  }

  private boolean mustMentionAllKeys(boolean wasMirror)
      throws InterruptedException, ExecutionException {
    return wasMirror
        && !intake.hasSkipped()
        && !TopicHistory.hasOtherKeys(new Marks(intake::mark))
        && topic.earliest().sum() == 0
        && intake.isOnlyWriter();
  }

  private boolean hasRemoval(Offsets from, Offsets ends)
      throws InterruptedException, ExecutionException {
    try (var reader = new TopicReader(tools.settings)) {
      reader.begin(from, ends.next());
      for (Offsets at = from; ; ) {
        TopicReader.Fetched batch = reader.next();
        if (tools.gaps.showRemoval(topic.description(), at, batch)) {
          return true;
        } else if (batch.isLast()) {
          return false;
        }
        at = batch.to();
      }
    }
  }

  private void addWholeTopic(TopicCensus census) throws InterruptedException, ExecutionException {
    try (var reader = new TopicReader(tools.settings)) {
      Offsets at = topic.earliest();
      // A message may have made way for one that was written after the end was looked up.
      for (boolean goesOn = true; goesOn; ) {
        goesOn = false;
        reader.begin(at, topic.ends().notBefore(at).next());
        for (boolean isLast = false; !isLast; ) {
          TopicReader.Fetched batch = reader.next();
          census.add(batch.messages());
          goesOn = goesOn || tools.gaps.showRemoval(topic.description(), at, batch);
          at = batch.to();
          isLast = batch.isLast();
        }
      }
    }
  }
}
