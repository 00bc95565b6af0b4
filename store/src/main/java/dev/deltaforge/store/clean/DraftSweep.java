package dev.deltaforge.store.clean;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.ledger.Upkeep.Progress;
import dev.deltaforge.store.ledger.VersionLog;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the dead files in the folders of drafts.
 *
 * <p>A version names only files of its own draft and of the version before. So once version n is
 * published, a file in a draft of n is dead unless n names it; and when n has expired, unless the
 * oldest kept version does. Drafts of versions yet to come are never touched.
 */
public final class DraftSweep {
  private final Storage storage;
  private final VersionLog versions;
  private final Progress done;
  private final Progress goal;
  private long lastAsked = -1;
  private Optional<Map<String, Set<String>>> namedByLastAsked;

  public DraftSweep(Storage storage, VersionLog versions, Progress done, Progress goal) {
    this.storage = storage;
    this.versions = versions;
    this.done = done;
    this.goal = goal;
  }

  /** Returns dead files and folders. It looks only into folders that are new or have lost files. */
  public List<String> garbage() {
    List<String> garbage = new ArrayList<>();
    Map<String, Set<String>> namedBefore = namedBy(done.oldestKept()).orElse(Map.of());
    for (String folder : drafts()) {
      long version = Folders.numberIn(folder);
      boolean isNew = version > done.version();
      if (version > goal.version() || (version > goal.oldestKept() && !isNew)) {
        continue;
      }
      // If that version's entry is gone, another cleaner has dealt with this folder.
      namedBy(Math.max(version, goal.oldestKept()))
          .ifPresent(
              named -> {
                Set<String> live = named.get(folder);
                if (live == null) {
                  garbage.add(folder);
                } else if (isNew || !live.equals(namedBefore.get(folder))) {
                  garbage.addAll(Sweeps.filesBesides(live, storage, folder));
                }
              });
    }
    return garbage;
  }

  private List<String> drafts() {
    List<String> drafts = new ArrayList<>(Sweeps.numberedIn(storage, Folders.INPUT));
    drafts.addAll(Sweeps.numberedIn(storage, Folders.STATE));
    drafts.sort(Comparator.comparingLong(Folders::numberIn));
    return drafts;
  }

  /** Returns the files that a version names, by their folder. */
  private Optional<Map<String, Set<String>>> namedBy(long version) {
    if (version != lastAsked) {
      lastAsked = version;
      namedByLastAsked = versions.state(version).map(DraftSweep::byFolder);
    }
    return namedByLastAsked;
  }

  private static Map<String, Set<String>> byFolder(State state) {
    Map<String, Set<String>> named = new HashMap<>();
    for (String file : state.files()) {
      named.computeIfAbsent(Folders.parentOf(file), folder -> new HashSet<>()).add(file);
    }
    return named;
  }
}
