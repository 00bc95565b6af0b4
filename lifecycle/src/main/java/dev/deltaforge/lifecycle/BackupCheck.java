package dev.deltaforge.lifecycle;

import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.input.BodyCheck;
import dev.deltaforge.engine.input.InputStores;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a fresh copy of a store against its checksums, without running the job: the jars and
 * schemas, the pending batches, all of the newest version, and the input of every kept version.
 * Damage to an older version does not stop a restore, since the original may be gone. Nothing else
 * may be using the copy.
 */
public final class BackupCheck {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCheck.class);
  private static final int SHARDS = 2 * Runtime.getRuntime().availableProcessors();

  private final Store copy;

  private final boolean isRestore;

  private final Store source;

  private BackupCheck(Store copy, Store source, boolean isRestore) {
    this.source = source;
    this.isRestore = isRestore;
    this.copy = copy;
  }

  /** Throws at the first damage. */
  public static void run(Store copy) {
    try {
      new BackupCheck(copy, copy, copy.mayBeUnusedBackup()).all();
    } catch (DeltaForgeException e) {
      if (e.code().blame() != ErrorCode.Blame.DATA) {
        throw e;
      }
      throw new DeltaForgeException(
          e.code(),
          """
          %s
          So no backup was made. Keep the earlier ones, and delete %s. If only older versions name \
          that file, `clean --keep` can expire them."""
              .formatted(e.getMessage(), copy.storage().location()),
          e);
    }
  }

  /**
   * Throws at the first damage that the restored store could not go on with. If its source has no
   * derived files, those in the copy are an earlier restore's, and are not checked.
   */
  public static void ofRestore(Store copy, Store source) {
    new BackupCheck(copy, source, true).all();
  }

  private void all() {
    InputStores.checkSchemas(copy);
    Jobs.checkJars(copy);
    Version head = copy.head();
    List<Batch> pending = copy.batches(head.inputVersion(), copy.accepted());
    pending.stream()
        .flatMap(batch -> batch.parts().stream())
        .parallel()
        .forEach(part -> reading(reader -> BodyReader.check(reader, part)));

    // A plain copy may leave out all derived files, and must still be able to go to HDFS.
    boolean hasDerived = !source.storage().list(Folders.STATE).isEmpty();
    State newest = copy.state(head.number());
    checkBeyond(State.EMPTY, hasDerived ? newest : StateEdit.inputOf(newest));
    PendingRollback.of(pending)
        .toVersion()
        .ifPresent(version -> checkBeyond(newest, StateEdit.inputOf(copy.state(version))));
    Part.basesOf(pending.stream().flatMap(batch -> batch.parts().stream()).toList())
        .forEach(basis -> checkBeyond(newest, StateEdit.inputOf(copy.state(basis))));
    try {
      checkOlderInput(head.number());
    } catch (DamagedFileException e) {
      if (!isRestore) {
        throw e;
      }
      LOG.warn(
          "The newest version and the batches are sound, but an older version's input is not. {}",
          e.getMessage());
    }
  }

  private void checkOlderInput(long head) {
    long oldest = copy.kept().oldest();
    for (long later = head; later > oldest; later = copy.numberBefore(later)) {
      checkBeyond(copy.state(later), StateEdit.inputOf(copy.state(copy.numberBefore(later))));
    }
  }

  /** Reads what a state has, and the one that was checked before it has not. */
  private void checkBeyond(State checked, State state) {
    Set<Segment> segments = new HashSet<>();
    state.sets().values().forEach(segments::addAll);
    checked.sets().values().forEach(ofSet -> ofSet.forEach(segments::remove));
    segments.parallelStream().forEach(this::checkSegment);
    // Each shard opens its files once. A file may span thousands of partitions.
    Shards shards = new Shards(Math.min(SHARDS, copy.partitions()), copy.partitions());
    IntStream.range(0, shards.count())
        .parallel()
        .forEach(
            shard ->
                reading(
                    it ->
                        BodyCheck.beyond(
                            checked, state, shards.first(shard), shards.last(shard), it)));
  }

  private void checkSegment(Segment segment) {
    reading(
        reader -> {
          for (Cursor rows = reader.cursor(segment); rows.next(); ) {
            // Each block is checked as it is read.
          }
        });
  }

  private void reading(Consumer<SegmentReader> read) {
    try (SegmentReader reader = new SegmentReader(copy.storage())) {
      read.accept(reader);
    }
  }
}
