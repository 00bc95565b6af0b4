package dev.deltaforge.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Writes a state's sources of truth anew, so that its files hold nothing but its own rows.
 *
 * <p>Removed bytes linger in segments until a compaction cancels them, in the dead parts of shared
 * files, in the bases of differences, and in dictionaries. Sets share files, so all are written or
 * none. That costs a copy of the kept input, so only a full run on request does it.
 */
public record Erasure(Store store, Runner runner, ShardRunner tasks, Destination destination) {
  /** Names the files of the sources of truth at a time when those held no removed bytes. */
  private static final Note<String> ERASED = Note.lasting("erased", Codec.of(String.class));

  /** Notes that there is nothing to erase, if each line of a first load has become a record. */
  public static State notedIfFirst(State base, List<Batch> batches, State result) {
    if (!base.sets().isEmpty()) {
      return result;
    }
    long lines =
        Batch.byInput(batches).stream()
            .flatMap(it -> it.parts().stream())
            .mapToLong(Part::lines)
            .sum();
    return lines == SetNames.recordsIn(result) ? noted(result) : result;
  }

  /**
   * Returns a state with the same rows. A full run also repairs damage, which must wait neither for
   * a larger disk nor for a file that it does not need. So in those cases this returns {@code
   * state}, and tells {@code notErased} why.
   */
  public State of(State state, long freeBytes, Consumer<String> notErased) {
    if (ERASED.readFrom(state).equals(Optional.of(nameOfFiles(state)))) {
      return state;
    }
    State truth = StateEdit.inputOf(state);
    long bytes =
        truth.sets().values().stream().mapToLong(Segment::bytesOf).sum()
            + truth.blobs().values().stream().mapToLong(it -> BlobFile.usageOf(it).bytes()).sum();
    if (2 * bytes > freeBytes) {
      notErased.accept("that takes %,d free bytes".formatted(2 * bytes));
      return state;
    }
    try {
      int partitions = store.partitions();
      Shards shards = new Shards(runner.shards(bytes, partitions), partitions);
      long segmentBytes = runner.thresholds().compaction().segmentBytes();
      return noted(
          new Repartitioner(partitions, shards, destination, segmentBytes)
              .rewrite(state, newDictionaries(state), tasks));
    } catch (DamagedFileException e) {
      if (e.path().startsWith(destination.inputFolder() + "/")) {
        // The batches still have what this run has written.
        throw e;
      }
      store.damagedBodies().note(e);
      notErased.accept(e.getMessage());
      return state;
    }
  }

  private Map<String, BlobDictionary> newDictionaries(State state) {
    var trainer =
        new DictionaryTrainer(store.storage(), runner.thresholds().blobs(), Schemas.in(store));
    Map<String, BlobDictionary> trained = new HashMap<>();
    for (String set : Repartitioner.dictionariesIn(state).keySet()) {
      trainer
          .train(state, set, store.partitions(), destination.inputFolder())
          .ifPresent(it -> trained.put(set, it));
    }
    return trained;
  }

  private static State noted(State state) {
    return ERASED.savedIn(state, nameOfFiles(state));
  }

  private static String nameOfFiles(State state) {
    String files = String.join(" ", new TreeSet<>(StateEdit.inputOf(state).files()));
    return UUID.nameUUIDFromBytes(files.getBytes(UTF_8)).toString();
  }
}
