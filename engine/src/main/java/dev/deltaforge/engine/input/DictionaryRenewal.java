package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Replaces dictionaries by ones that are trained on the current records, since a dictionary keeps
 * pieces of its samples after they are deleted. That rewrites all blob files which use it, so only
 * a full run on request does it.
 *
 * @param folder where the run writes kept input
 * @param compactor runs a compaction of a state
 */
public record DictionaryRenewal(
    Store store,
    Thresholds.Blobs thresholds,
    String folder,
    LongSupplier freeBytes,
    BiFunction<InputCompaction, State, State> compactor) {
  /** Returns the state that is to be published after a run from {@code base} on the batches. */
  public State after(State base, List<Batch> batches, boolean isAskedFor, State result) {
    State state = result;
    for (String set : result.blobs().keySet()) {
      List<BlobFile> users =
          result.blobFiles(set).stream().filter(it -> it.dictionary() != null).toList();
      if (users.isEmpty()) {
        continue;
      }
      // This has the digest of the set at a time when it had all the samples.
      Note<String> sampled = Note.lasting("sampled/" + set, Codec.of(String.class));
      String digest = result.contentDigest(set).hex();
      if (base.segments(set).isEmpty() && result.digest(set).rows() == linesOf(set, batches)) {
        state = sampled.savedIn(state, digest);
      } else if (isAskedFor
          && !sampled.readFrom(state).equals(Optional.of(digest))
          && hasRoomFor(users)) {
        state = renew(state, set, users).map(it -> sampled.savedIn(it, digest)).orElse(state);
      } else if (!dictionariesOf(base, set).containsAll(dictionariesOf(result, set))) {
        state = sampled.savedIn(state, "");
      }
    }
    return state;
  }

  /** The run itself has not needed a damaged body, which may be of an input that takes no batch. */
  private Optional<State> renew(State state, String set, List<BlobFile> users) {
    try {
      BlobDictionary next =
          new DictionaryTrainer(store.storage(), thresholds, Schemas.in(store))
              .train(state, set, store.partitions(), folder)
              .orElse(null);
      return Optional.of(
          compactor.apply(InputCompaction.repacking(state, set, users, next), state));
    } catch (DamagedFileException e) {
      if (e.path().startsWith(folder + "/")) {
        // The batches still have what this run has written.
        throw e;
      }
      store.damagedBodies().note(e);
      LoggerFactory.getLogger(DictionaryRenewal.class)
          .warn(
              "{} may keep pieces of deleted records, and cannot be replaced. {}",
              users.get(0).dictionary().file(),
              e.getMessage());
      return Optional.empty();
    }
  }

  /** A full run also repairs damage, which must not wait for a larger disk. */
  private boolean hasRoomFor(List<BlobFile> users) {
    long needed = 2 * BlobFile.usageOf(users).bytes();
    boolean hasRoom = needed <= freeBytes.getAsLong();
    if (!hasRoom) {
      LoggerFactory.getLogger(DictionaryRenewal.class)
          .warn(
              "{} may keep pieces of deleted records. A full run replaces it if {} bytes are free.",
              users.get(0).dictionary().file(),
              needed);
    }
    return hasRoom;
  }

  private static List<BlobDictionary> dictionariesOf(State state, String set) {
    return state.blobFiles(set).stream()
        .map(BlobFile::dictionary)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private static long linesOf(String set, List<Batch> batches) {
    return Batch.byInput(batches).stream()
        .filter(it -> SetNames.records(it.input()).equals(set))
        .flatMap(it -> it.parts().stream())
        .mapToLong(Part::lines)
        .sum();
  }
}
