package dev.deltaforge.store;

import dev.deltaforge.store.clean.ReservedSpace;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.StoreLogs;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Frees what killed runs wrote for a version that nobody has published yet.
 *
 * <p>A draft's folder for kept input holds markers, which are empty files. Its writer makes {@code
 * open} at the start. Before it commits, it makes {@code sealed} and then looks for {@code
 * abandoned}. Whoever wants to delete its files makes {@code abandoned} and then looks for {@code
 * sealed}. At least one of the two sees the other's marker, and gives way. So if a live run is
 * mistaken for a dead one, it starts again, and this never leaves a version without its files. A
 * draft without {@code open}, as of a small run, is never abandoned. Thread-safe.
 */
public final class OpenDrafts {
  private static final String OPEN = "/open";
  private static final String SEALED = "/sealed";
  private static final String ABANDONED = "/abandoned";

  private final Storage storage;
  private final StoreLogs logs;

  /** The drafts that this process is known to be at work on. */
  private final Set<String> own = ConcurrentHashMap.newKeySet();

  private record Found(String name, long changedNanos) {}

  OpenDrafts(Storage storage, StoreLogs logs) {
    this.storage = storage;
    this.logs = logs;
  }

  /** Abandons the drafts of all other processes. */
  public void abandonAll() {
    // This is for a full disk, where a marker may need room.
    new ReservedSpace(storage)
        .spendIfNeeded(() -> ofOthers().stream().mapToInt(this::abandon).sum());
  }

  /** As {@link #abandonAll}, but spares the one that is likeliest to be alive. */
  public void abandonAllButTheLatest() {
    ofOthers().stream().skip(1).forEach(this::abandon);
  }

  /**
   * Abandons the {@link FutureDraft}s that aim beyond this version. Those of this process go too,
   * since it may have left one when it last stopped leading.
   */
  public void abandonBeyond(long version) {
    find(name -> Folders.numberIn(name) > version).forEach(this::abandon);
  }

  /** Abandons the drafts that have got no new file since then, and returns how many paths went. */
  int abandonIdleSince(Instant time) {
    return ofOthers().stream()
        .filter(draft -> Instant.EPOCH.plusNanos(draft.changedNanos).isBefore(time))
        .mapToInt(this::abandon)
        .sum();
  }

  /** Marks a draft of this process, whose folder for kept input must exist. */
  void open(String name) {
    own.add(name);
    mark(name, OPEN);
  }

  /** Lets other processes with the same purpose go on with a draft of this one. */
  void share(String name, String purpose) {
    own.add(name);
    mark(name, sharedFor(purpose));
  }

  /**
   * Returns the name of a draft that is shared for this purpose, and counts it as this process's.
   */
  Optional<String> joinShared(Predicate<String> names, String purpose) {
    Optional<String> found =
        storage.list(Folders.INPUT).stream()
            .filter(name -> Folders.numberIn(name) >= 0 && names.test(name))
            .filter(name -> has(name, sharedFor(purpose)) && !has(name, ABANDONED))
            .max(Comparator.comparingLong(this::lastChangeOf));
    found.ifPresent(own::add);
    return found;
  }

  /** A copy of the store may have caught the draft's files half written, so it sees no marker. */
  private String sharedFor(String purpose) {
    String key = storage.location() + " " + logs.identity() + " " + purpose;
    return "/shared-" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns whether the draft is now safe from being abandoned, and so may be committed. */
  boolean seal(String name) {
    return markUnopposed(name, SEALED, ABANDONED);
  }

  /** Confirmed. */
  boolean isAbandoned(String name) {
    return storage.confirm(() -> has(name, ABANDONED));
  }

  void close(String name) {
    own.remove(name);
  }

  static String inputFolder(String name) {
    return Folders.INPUT + "/" + name;
  }

  static String stateFolder(String name) {
    return Folders.STATE + "/" + name;
  }

  private List<Found> ofOthers() {
    return find(name -> !own.contains(name));
  }

  /** Returns them latest first. A branch is spared for as long as it has a lease. */
  private List<Found> find(Predicate<String> wanted) {
    List<String> names = new ArrayList<>(storage.list(Folders.INPUT));
    long head = logs.versions().peek();
    names.removeIf(name -> Folders.numberIn(name) <= head || !wanted.test(name));
    List<Found> found = new ArrayList<>();
    for (String name : names) {
      if (has(name, OPEN)
          && !logs.retentionState().peek().branches().containsKey(Folders.randomPartOf(name))) {
        found.add(new Found(name, has(name, ABANDONED) ? 0 : lastChangeOf(name)));
      }
    }
    found.sort(Comparator.comparingLong(Found::changedNanos).reversed());
    return found;
  }

  private long lastChangeOf(String name) {
    return Stream.of(inputFolder(name), stateFolder(name))
        .flatMap(folder -> storage.status(folder).stream())
        .mapToLong(FileStatus::modifiedNanos)
        .reduce(0, Math::max);
  }

  private int abandon(Found draft) {
    return abandon(draft.name);
  }

  /** The markers stay until the version is published, since the writer may yet wake up. */
  int abandon(String name) {
    String folder = inputFolder(name);
    if (!markUnopposed(name, ABANDONED, SEALED) || mayHaveLostMarkers(name)) {
      return 0;
    }
    List<String> garbage = new ArrayList<>();
    storage.list(folder).forEach(file -> garbage.add(folder + "/" + file));
    garbage.removeAll(List.of(folder + OPEN, folder + SEALED, folder + ABANDONED));
    storage.status(stateFolder(name)).ifPresent(it -> garbage.add(stateFolder(name)));
    storage.delete(garbage);
    return garbage.size();
  }

  /**
   * The clean-up after a version deletes its drafts' markers, so a missing one proves nothing then.
   * But it spares a branch while that has its lease, and an ended lease never comes back.
   */
  private boolean mayHaveLostMarkers(String name) {
    return logs.versions().has(Folders.numberIn(name))
        && !logs.retentionState().get().branches().containsKey(Folders.randomPartOf(name));
  }

  /**
   * Makes a marker, and returns whether the rival one is missing after that. The look covers both,
   * since another process may have made the marker, or a file system may have lost the folder.
   */
  private boolean markUnopposed(String name, String marker, String rival) {
    while (true) {
      boolean made = mark(name, marker);
      Optional<Boolean> opposed =
          storage.confirm(
              () -> has(name, marker) ? Optional.of(has(name, rival)) : Optional.empty());
      if (opposed.isPresent() || !made) {
        return !opposed.orElse(true);
      }
    }
  }

  private boolean mark(String name, String marker) {
    return storage.putIfAbsent(inputFolder(name) + marker, new byte[0]);
  }

  private boolean has(String name, String marker) {
    return storage.size(inputFolder(name) + marker).isPresent();
  }
}
