package dev.deltaforge.connect.source;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest.Consent;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.metadata.SourceMarks.Mark;
import dev.deltaforge.store.model.SourcePoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The store, as a {@link Source} sees it during one read. */
public interface Intake {
  /**
   * Begins the key of a mark that describes the other system, and not the input. No replay or
   * reload undoes it, and its earlier values are not kept.
   */
  String LASTING = SourceMarks.LASTING;

  /** A position's key for the {@link #schemaVersion} whose fields all taken records have got. */
  String FILLED_SCHEMA = SourcePoint.FILLED_SCHEMA;

  /** Returns the input that gets the records. */
  Input<?> input();

  /** Returns the fields that the next batch keeps: during a deployment, those of both jobs. */
  Shape.Struct fields();

  /** Returns the version of the input's schema, for {@link #hasGainedFieldsSince}. */
  int schemaVersion();

  /** Returns the schema version that stands for {@link #FILLED_SCHEMA} if a position is too old. */
  Optional<Integer> inheritedSchemaAt(Map<String, String> position);

  /** Returns the fields that records of a version still have, unless that version is unknown. */
  Optional<Shape.Struct> fieldsOf(int schemaVersion);

  /** Returns whether records that were taken under that version may lack a field of today's. */
  boolean hasGainedFieldsSince(int schemaVersion);

  /**
   * Throws unless a table's rows may all be taken again, for a reason such as "its input has a new
   * field". That must bring back no skipped rows, and undo no other writer without consent.
   */
  void checkMayRetake(String reason);

  /**
   * Throws unless a table's first load may begin. It deletes nothing, so it needs an empty input, a
   * reload, or consent.
   */
  void checkMayBegin();

  /** Returns false only if the input has no record, from this source or from anyone else. */
  boolean mayHaveRecords();

  /**
   * Returns whether all batches that count in the input are this source's. Those that a rollback or
   * a snapshot has undone do not count. It is slow.
   */
  boolean isOnlyWriter();

  /** Returns where the last accepted batch ended, which at the start is an empty map. */
  Map<String, String> position();

  /** Returns the number of the next batch. No replay or reload uses a number again. */
  long nextStep();

  /**
   * Returns what the accepted batches last {@linkplain SourceBatch#marking marked} a key with. Ask
   * in the order of the keys if there are many.
   */
  Optional<String> mark(String key);

  /**
   * Returns all marks that a key has had, oldest first, also those that a replay or reload undoes.
   */
  List<Mark> markHistory(String key);

  /** Returns the last value in a key's {@linkplain #markHistory history}. */
  default Optional<String> lastInHistory(String key) {
    return markHistory(key).stream().map(Mark::value).reduce((old, next) -> next);
  }

  /**
   * Visits, in order, each key with a prefix that was ever marked. The visitor must not call this.
   */
  void forEachMarkKey(String prefix, Consumer<String> visitor);

  /** Has the source's status show what is there but not yet taken, in a sentence for each thing. */
  void waiting(List<String> sentences);

  /**
   * Returns {@code REPLAY} or {@code SKIP} if the operator has chosen that for what has changed
   * since it was taken, by {@code --confirm changed}. Otherwise it is {@code NONE}.
   */
  Resume choice();

  /** Returns whether the {@link #rewind} is a reload, which starts from an empty position. */
  boolean reloads();

  /**
   * Returns the replay or reload that is under way, if any. Until {@linkplain #endRewind its end}
   * the position and the marks are only proposed, and a failure leaves the source where it was.
   */
  Optional<Rewind> rewind();

  /**
   * Accepts all that a replay or reload has given as one batch, so that no version shows a part of
   * it. The end of the read does this too. If the input has another writer, it needs consent.
   */
  void endRewind();

  /** Throws with this sentence, unless the operator has given the consent that it asks for. */
  void confirm(Consent consent, String why);

  /** Says what a replay or reload cannot bring back, such as "a.csv is gone", and may throw. */
  default void missing(String what) {
    confirm(Consent.MISSING, what);
  }

  /**
   * Returns whether the input lacks records before the position, since an operator skipped them.
   */
  boolean hasSkipped();

  /**
   * Reads files, and throws if one of them cannot be part of a batch. It accepts nothing.
   *
   * @return the checksums of the files that ask for one, by name
   */
  Map<String, String> check(List<FileSource> files);

  /**
   * Returns once the batch and its position are durable. Let any failure of this pass.
   *
   * <p>A {@linkplain #rewind replay or reload} only holds the batch, and its files must stay
   * readable. {@link #position} and {@link #mark} already follow it.
   */
  void accept(SourceBatch batch) throws IOException;

  /**
   * Saves a position and marks without a batch, and so without a new version. The position must
   * have the same records before it. Not for a replay or reload.
   */
  void note(Map<String, String> position, Map<String, String> marks);

  /**
   * Saves that the position leads nowhere, for a reason such as "the queue was cut short", and
   * returns the failure to throw. Only a reload ends that, whatever the other system says later.
   */
  RuntimeException lost(String reason);

  /**
   * As {@link #lost}, but saves nothing. It is for a position that names something else, such as
   * another topic's id, which every read sees again until the right URL is back.
   */
  RuntimeException mismatch(String reason);

  /** Returns whether the source has had no batch since a salvage gave it its position. */
  boolean followsSalvage();

  /**
   * Where a source stood before a replay or reload. A position is empty if there was none.
   *
   * @param step the batch after which it goes on, which for a reload is 0
   * @param left how far it had read
   * @param reflected how much of that the input has
   * @param wasLost whether the position had been {@linkplain #lost lost}
   * @param skipped for a reload, the steps whose records an operator left out after a rollback
   * @param corrected the files that the operator has named as corrected
   */
  record Rewind(
      long step,
      Map<String, String> left,
      Map<String, String> reflected,
      boolean wasLost,
      List<Steps> skipped,
      List<String> corrected) {}

  /** Some consecutive batches of a source, which are counted from 1. */
  record Steps(long after, long last) {
    public boolean has(long step) {
      return after < step && step <= last;
    }
  }
}
