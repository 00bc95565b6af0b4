package dev.deltaforge.store.clean;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.RetentionState.Progress;
import dev.deltaforge.store.metadata.TableDelta;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Finds the dead files in the folders of drafts.
 *
 * <p>A version names only files of its own draft and of the version before. So one version, the
 * <em>keeper</em>, decides what a draft of a published version n must keep. For kept input that is
 * n, or the oldest kept version if n has expired. For derived files it is the first full version
 * from there on, and the files of n's delta stay too while the version before n is kept. Drafts of
 * versions yet to come are not touched here.
 *
 * <p>A branch's folders are not touched while its lease is on record. By the time that ends, the
 * fence has passed any version that the branch published, so the same rule holds for them.
 */
public final class DraftSweep {
  /** In versions. */
  public static final int AGE_OF_SECOND_SEARCH = 16;

  private final Storage storage;
  private final VersionLog versions;
  private final Progress done;
  private final Progress goal;
  private final Branches branches;
  private final NamedFiles namedNow = new NamedFiles();
  private final NamedFiles namedBefore = new NamedFiles();
  private final List<String> searched = new ArrayList<>();

  /** The names of the branches that had a lease before and after the fence was committed. */
  public record Branches(Set<String> before, Set<String> after) {
    private static boolean owns(Set<String> names, String folder) {
      return names.contains(Folders.randomPartOf(folder));
    }
  }

  public DraftSweep(
      Storage storage, VersionLog versions, Progress done, Progress goal, Branches branches) {
    this.branches = branches;
    this.storage = storage;
    this.versions = versions;
    this.done = done;
    this.goal = goal;
  }

  /** Returns dead files and folders. It looks only into folders that are new or have lost files. */
  public List<String> garbage() {
    List<String> garbage = new ArrayList<>();
    for (String top : List.of(Folders.INPUT, Folders.STATE)) {
      SweepListings.numberedIn(storage, top).stream()
          .filter(folder -> Folders.numberIn(folder) <= goal.version())
          .filter(folder -> !Branches.owns(branches.after(), folder))
          .sorted(Comparator.comparingLong(Folders::numberIn))
          .forEachOrdered(folder -> garbage.addAll(knownGarbageIn(folder)));
    }
    return garbage;
  }

  /**
   * Makes the deletion of single files durable, also where another cleaner deleted them. Otherwise
   * a loss of power could bring one back into a folder that is recorded as swept.
   */
  public void syncFolders() {
    searched.forEach(storage::sync);
  }

  /**
   * An older version that is damaged cannot say what it needs. So the folders that it decides on
   * stay whole until it expires, and the others are swept all the same.
   */
  private List<String> knownGarbageIn(String folder) {
    try {
      return garbageIn(folder);
    } catch (DamagedFileException e) {
      // This throws if the newest version is damaged too.
      var unused = versions.state(goal.version());
      LoggerFactory.getLogger(DraftSweep.class)
          .warn("Clean-up leaves {} for later. {}", folder, e.getMessage());
      return List.of();
    }
  }

  private List<String> garbageIn(String folder) {
    long version = Folders.numberIn(folder);
    long keeper = keeperOf(folder, goal);
    long lastKeeper = keeperOf(folder, done);
    boolean isNew =
        version > done.version()
            || mayHaveLateFiles(version)
            || Branches.owns(branches.before(), folder);
    boolean followsKept = version > goal.oldestKept();
    if (followsKept && !isNew && keeper == lastKeeper) {
      return List.of();
    }
    Optional<Set<String>> named = namedNow.in(folder, keeper);
    if (named.isEmpty()) {
      // The keeper's entry is gone, so another cleaner has dealt with this folder.
      return List.of();
    }
    if (!followsKept && named.get().isEmpty()) {
      return List.of(folder);
    }
    boolean losesDelta = !followsKept && version > done.oldestKept() && lastKeeper != version;
    if (!isNew && !losesDelta && named.equals(namedBefore.in(folder, lastKeeper))) {
      return List.of();
    }
    Set<String> live = new HashSet<>(named.get());
    if (followsKept && keeper != version) {
      versions.delta(version).map(TableDelta::files).ifPresent(live::addAll);
      live.removeIf(file -> !Folders.parentOf(file).equals(folder));
    }
    if (live.isEmpty()) {
      return List.of(folder);
    }
    searched.add(folder);
    return SweepListings.filesBesides(live, storage, folder);
  }

  /**
   * A task that outlived its run can put a file beside the live ones at any time. So a folder is
   * searched again when it is 16 versions old, then 256, and so on.
   */
  private boolean mayHaveLateFiles(long version) {
    long age = AGE_OF_SECOND_SEARCH;
    while (version + age <= done.version()) {
      age *= AGE_OF_SECOND_SEARCH;
    }
    return version + age <= goal.version();
  }

  private static long keeperOf(String folder, Progress progress) {
    long firstKept = Math.max(Folders.numberIn(folder), progress.oldestKept());
    return Folders.isDerived(folder) ? progress.fullVersionsOrAll().baseOf(firstKept) : firstKept;
  }

  /** The files that versions name, by their folder. It remembers the last version asked about. */
  private final class NamedFiles {
    private long lastAsked = -1;
    private Optional<Map<String, Set<String>>> byFolder = Optional.empty();

    /** Returns nothing if the version's entry is gone. */
    Optional<Set<String>> in(String folder, long version) {
      if (version != lastAsked) {
        lastAsked = version;
        byFolder = versions.state(version).map(DraftSweep::byFolder);
      }
      return byFolder.map(named -> named.getOrDefault(folder, Set.of()));
    }
  }

  private static Map<String, Set<String>> byFolder(State state) {
    Map<String, Set<String>> named = new HashMap<>();
    for (String file : state.files()) {
      named.computeIfAbsent(Folders.parentOf(file), folder -> new HashSet<>()).add(file);
    }
    return named;
  }
}
