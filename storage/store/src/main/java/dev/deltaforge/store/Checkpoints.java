package dev.deltaforge.store;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Draft.DraftFolders;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.Manifests;
import dev.deltaforge.store.metadata.SavedState;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * States that a draft has saved on the way to its version, from which another process can go on. No
 * log names them, so no reader sees them, and the clean-up after that version deletes them.
 *
 * <p>A draft that has one is <em>shared</em>: any number of processes may write to its folders and
 * try to commit. So none of them deletes the folders but by {@linkplain OpenDrafts abandoning} the
 * draft, and each seals it before a commit. For one thread.
 */
public final class Checkpoints {
  private static final String PREFIX = "checkpoint-";
  private static final String BATCHES = "batches";

  private final Storage storage;
  private final DraftFolders folders;
  private final Manifests manifests;
  private final Limits limits;
  private SavedState last;

  /** A state, and what its writer noted of the way there. */
  public record Saved<T>(State state, T summary) {}

  Checkpoints(DraftFolders folders, Manifests manifests, Limits limits, SavedState origin) {
    this.storage = folders.storage();
    this.folders = folders;
    this.manifests = manifests;
    this.limits = limits;
    last = origin;
  }

  /**
   * Returns whether most of a shared draft's bytes came after its last checkpoint. Nobody can tell
   * a failed try's files from those that a rival is about to commit, so they go only with the whole
   * draft. By now, to repeat its slices costs less than the failures have.
   */
  static boolean areOutweighedIn(DraftFolders folders) {
    if (!folders.isShared() || folders.mayBeNamed()) {
      return false;
    }
    Storage storage = folders.storage();
    Map<String, FileStatus> files = new HashMap<>();
    try {
      for (String folder : List.of(folders.input(), folders.state())) {
        for (String name : storage.list(folder)) {
          String path = folder + "/" + name;
          storage.status(path).ifPresent(status -> files.put(path, status));
        }
      }
    } catch (DeltaForgeException e) {
      // A storage that is away gets no more files either.
      return false;
    }
    long savedAt =
        files.keySet().stream()
            .filter(path -> path.contains("/" + PREFIX))
            .mapToLong(path -> files.get(path).modifiedNanos())
            .max()
            .orElse(Long.MIN_VALUE);
    Map<Boolean, Long> bytesByLateness =
        files.values().stream()
            .collect(
                Collectors.partitioningBy(
                    it -> it.modifiedNanos() > savedAt, Collectors.summingLong(FileStatus::bytes)));
    return bytesByLateness.get(true) > bytesByLateness.get(false);
  }

  public List<String> names() {
    return storage.list(folders.input()).stream()
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> name.substring(PREFIX.length()))
        .toList();
  }

  /** Saves a state whose files are durable, unless a rival has saved one under this name. */
  public void save(String name, Saved<?> checkpoint) {
    folders.share();
    last = manifests.save(checkpoint.state, last, folders::input, limits.manifestItems());
    storage.putIfAbsent(
        pathOf(name), EntryFile.encode(0, 0, SavedJson.write(checkpoint.summary), last.encode()));
  }

  /**
   * Reads one, and throws {@code DAMAGED_FILE} unless the draft has all the files that it names.
   */
  public <T> Saved<T> read(String name, Class<T> summary) {
    try (EntryFile file = new EntryFile(storage, pathOf(name), 0)) {
      SavedState saved = manifests.read(file.body());
      Set<String> missing = saved.state().files();
      missing.removeIf(path -> !folders.holds(path));
      for (String folder : List.of(folders.input(), folders.state())) {
        storage.list(folder).forEach(present -> missing.remove(folder + "/" + present));
      }
      if (!missing.isEmpty()) {
        throw new DamagedFileException(missing.iterator().next(), "it is missing");
      }
      last = saved;
      return new Saved<>(saved.state(), SavedJson.read(file.summary(), summary));
    }
  }

  /** Notes the batches that a branch begins with, since their log entries may go before it ends. */
  public void beginWith(List<Batch> batches) {
    if (!batches.isEmpty()) {
      storage.putIfAbsent(
          folders.input() + "/" + BATCHES,
          EntryFile.encode(0, 0, new byte[0], SavedJson.write(batches)));
    }
  }

  /** Returns the batches that were noted first. */
  public List<Batch> firstBatches() {
    String path = folders.input() + "/" + BATCHES;
    if (!storage.list(folders.input()).contains(BATCHES)) {
      return List.of();
    }
    try (EntryFile file = new EntryFile(storage, path, 0)) {
      return List.of(SavedJson.read(file.body(), Batch[].class));
    }
  }

  /** Deletes these checkpoints, but none of their files. */
  public void forget(List<String> names) {
    storage.delete(names.stream().map(this::pathOf).toList());
  }

  private String pathOf(String name) {
    return folders.input() + "/" + PREFIX + name;
  }
}
