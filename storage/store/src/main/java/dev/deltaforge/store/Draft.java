package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.metadata.SavedState;
import dev.deltaforge.store.metadata.TableDelta;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.ListEdit;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * An attempt to publish the version after its base: folders for new files, and one commit. It may
 * stay open for any length of time, and clean-up leaves it alone until that version is published,
 * unless it {@linkplain #allowAbandoning allows otherwise}.
 */
public final class Draft implements AutoCloseable {
  private final VersionLog versions;
  private final DraftFolders folders;
  private final Version base;
  private final Limits limits;

  /** The branch that this draft continues, or null. */
  private final Branch branch;

  private boolean offered;

  Draft(DraftFolders folders, VersionLog versions, Limits limits, Version base, Branch branch) {
    this.limits = limits;
    this.versions = versions;
    this.folders = folders;
    this.base = base;
    this.branch = branch;
  }

  public Version base() {
    return base;
  }

  /** Returns the number of the version that it is to publish. */
  public long number() {
    return versions.after(base.number());
  }

  /**
   * Lets another process {@linkplain OpenDrafts take this draft for dead} and delete its files. It
   * then loses as if its version had been published. This costs three more calls to the storage.
   */
  public void allowAbandoning() {
    folders.allowAbandoning();
  }

  /** Hints that the commit will follow soon, so that the storage can prepare for it. */
  public void expectCommit() {
    versions.expectAppend();
  }

  /**
   * Returns the folder for kept input, which cannot be computed again. Files lie directly in it.
   */
  public String inputFolder() {
    return folders.input();
  }

  /** Returns the folder for all that can be computed again. Files lie directly in it. */
  public String stateFolder() {
    return folders.state();
  }

  /**
   * Throws {@code LOST_RACE} if the version has been published, or the draft was abandoned.
   * Clean-up may then have taken this draft's folders and its batches, so ask this before blaming a
   * missing file on damage.
   */
  public void checkNotOvertaken() {
    if (branch != null) {
      branch.checkHeld();
    } else if (versions.has(number())) {
      throw lostRace();
    } else if (folders.areLost()) {
      throw abandoned();
    }
  }

  /** Returns the way to save states that outlast this process, and to find those of others. */
  public Checkpoints checkpoints() {
    return new Checkpoints(folders, versions.manifests(), limits, origin());
  }

  /** Returns whether failed tries have left more bytes than all its saved slices have. */
  public boolean isMostlyWaste() {
    return Checkpoints.areOutweighedIn(folders);
  }

  /** Deletes the files of a draft that has {@link Checkpoints}, which closing it does not. */
  public void giveUp() {
    folders.giveUp();
  }

  private SavedState origin() {
    return branch == null
        ? versions.saved(base.number()).orElseThrow(this::lostRace)
        : branch.baseState();
  }

  /**
   * Publishes the version, or throws {@code LOST_RACE}. Its state may name finished files of this
   * draft, and files that the base names. After {@code UNAVAILABLE} the outcome is unknown: close
   * the draft, and start again from the head.
   *
   * @param written the segments that the run added, apart from those that compaction wrote, so that
   *     clean-up can free the files that compaction replaced
   */
  public synchronized void commit(Version version, State state, Collection<Segment> written) {
    SavedState before = check(version);
    SavedState origin = origin();
    Map<String, List<Segment>> delta = addedTo(origin.state(), state);
    Set<Segment> own = new HashSet<>(written);
    // Clean-up looks for a delta's files in this folder alone.
    own.removeIf(segment -> !folders.holdsDerived(segment.file()));
    delta.values().forEach(segments -> segments.retainAll(own));
    Supplier<SavedState> saving = () -> save(TableDelta.forgottenIn(state), origin);
    // A sealed draft cannot be given up, which only one with checkpoints may need after a failure.
    SavedState saved =
        branch == null && !folders.isShared() ? folders.sealingBeside(saving) : saving.get();
    SavedState recorded = TableDelta.recordedIn(saved, version, before.state(), delta);
    offered = true;
    if (branch != null) {
      branch.aimAt(version.number());
    } else if (!folders.seal()) {
      throw versions.has(version.number()) ? lostRace() : abandoned();
    }
    folders.mayBeNamed(true);
    boolean listsIds = version.inputVersion() - base.inputVersion() <= limits.listedBatches();
    CommitLog.Outcome outcome =
        versions.append(listsIds ? version : version.namingRange(), recorded);
    folders.mayBeNamed(outcome != CommitLog.Outcome.LOST);
    if (outcome != CommitLog.Outcome.WON) {
      throw lostRace();
    }
  }

  /** Deletes its files, unless it has checkpoints, or was published, or may have been. */
  @Override
  public synchronized void close() {
    if (branch == null) {
      folders.close();
    }
  }

  /**
   * Refuses a commit that would break what clean-up assumes of every version. Returns the base's
   * state.
   */
  private SavedState check(Version version) {
    if (offered) {
      throw new IllegalStateException("A draft is committed only once.");
    }
    if (version.number() != number() && versions.isSuperseded(base.number())) {
      // The winner chose another number for a copy's first version.
      throw lostRace();
    }
    if (version.number() != number() || version.inputVersion() < base.inputVersion()) {
      throw new IllegalArgumentException(
          "Version %d of input %d cannot follow version %d of input %d."
              .formatted(
                  version.number(), version.inputVersion(), base.number(), base.inputVersion()));
    }
    if (Folders.numberIn(folders.name) > version.number()) {
      // Clean-up takes a folder's number for the first version that may name its files.
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          "The version numbers changed while this one was built. Nothing is lost: it starts again.");
    }
    return versions.saved(base.number()).orElseThrow(this::lostRace);
  }

  /** Returns the new segments by set. Refuses a file that is neither the draft's nor inherited. */
  private Map<String, List<Segment>> addedTo(State origin, State state) {
    Map<String, List<Segment>> added = new HashMap<>();
    Set<String> files = new HashSet<>();
    state
        .sets()
        .forEach((set, now) -> added.put(set, ListEdit.between(origin.segments(set), now).added()));
    added.values().forEach(segments -> segments.forEach(segment -> files.add(segment.file())));
    for (String set : state.blobs().keySet()) {
      ListEdit.between(origin.blobFiles(set), state.blobFiles(set))
          .added()
          .forEach(blobs -> files.addAll(blobs.paths()));
    }
    files.removeIf(folders::holds);
    Set<String> foreign = origin.unusedAmong(files);
    if (!foreign.isEmpty()) {
      throw new IllegalArgumentException(
          foreign.iterator().next() + " belongs to neither the draft nor its base.");
    }
    return added;
  }

  private SavedState save(State state, SavedState before) {
    try {
      return versions.manifests().save(state, before, folders::input, limits.manifestItems());
    } catch (DeltaForgeException e) {
      checkNotOvertaken();
      throw e;
    }
  }

  private static DeltaForgeException abandoned() {
    return new DeltaForgeException(
        ErrorCode.LOST_RACE,
        "Another process took this run for dead, and deleted its files. Nothing is lost: run again.");
  }

  private DeltaForgeException lostRace() {
    return new DeltaForgeException(
        ErrorCode.LOST_RACE,
        "Version %d has been published meanwhile. Nothing is lost: run again from the newest version."
            .formatted(number()));
  }

  /**
   * The two folders of a draft, or of all drafts of a branch, with their {@link OpenDrafts}
   * markers.
   */
  static final class DraftFolders {
    private final Workspace workspace;
    private final OpenDrafts drafts;
    private final String name;
    private final Storage storage;
    private final String purpose;
    private boolean shared;
    private boolean opened;
    private boolean sealed;

    /** Only a process with the same {@code purpose} may go on from their checkpoints. */
    DraftFolders(Storage storage, OpenDrafts drafts, String name, String purpose) {
      this.storage = storage;
      this.purpose = purpose;
      this.workspace = new Workspace(storage);
      this.drafts = drafts;
      this.name = name;
    }

    synchronized void allowAbandoning() {
      if (!opened) {
        input();
        // Set first, since a marker whose making fails may appear all the same.
        opened = true;
        drafts.open(name);
      }
    }

    /** Must come before each checkpoint. */
    synchronized void share() {
      input();
      // Noted first, since a marker whose making fails may appear all the same.
      joined();
      drafts.share(name, purpose);
    }

    /** Notes that other processes may be using the folders too. */
    synchronized DraftFolders joined() {
      shared = true;
      opened = true;
      return this;
    }

    synchronized boolean isShared() {
      return shared;
    }

    void giveUp() {
      try {
        if (isShared()) {
          drafts.abandon(name);
        }
      } catch (DeltaForgeException e) {
        LoggerFactory.getLogger(Draft.class)
            .warn("Left the draft {} to clean-up: {}", name, e.getMessage());
      }
    }

    Storage storage() {
      return storage;
    }

    String input() {
      return workspace.made(OpenDrafts.inputFolder(name));
    }

    String state() {
      return workspace.made(OpenDrafts.stateFolder(name));
    }

    boolean holds(String file) {
      return holdsDerived(file) || Folders.parentOf(file).equals(OpenDrafts.inputFolder(name));
    }

    boolean holdsDerived(String file) {
      return Folders.parentOf(file).equals(OpenDrafts.stateFolder(name));
    }

    /** Starts on {@link #seal} while the work is done, since each waits for the storage. */
    <T> T sealingBeside(Supplier<T> work) {
      Supplier<T> sealing =
          () -> {
            var unused = seal();
            return null;
          };
      return storage.each(List.of(work, sealing), Supplier::get).get(0);
    }

    /** Must come before each commit. Returns false if the files have been given up. */
    synchronized boolean seal() {
      sealed = sealed || (opened && drafts.seal(name));
      return sealed || !opened;
    }

    synchronized boolean areLost() {
      return opened && !sealed && drafts.isAbandoned(name);
    }

    /** See {@link Workspace#mayBeNamed(boolean)}. */
    void mayBeNamed(boolean named) {
      workspace.mayBeNamed(named);
    }

    boolean mayBeNamed() {
      return workspace.mayBeNamed();
    }

    void leave() {
      drafts.close(name);
    }

    /** Deletes the folders, if surely nothing names them. */
    void close() {
      drafts.close(name);
      if (!isShared()) {
        workspace.tidy();
      }
    }
  }
}
