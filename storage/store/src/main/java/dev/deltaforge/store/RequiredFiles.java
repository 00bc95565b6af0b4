package dev.deltaforge.store;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * What a store needs, as of one look at its logs. Backup, restore and {@code verify} all go by this
 * list, and clean-up must spare all that is on it.
 */
public final class RequiredFiles {
  private final Store store;
  private final StoreLogs logs;
  private final long head;
  private final List<Batch> pending;

  RequiredFiles(Store store, StoreLogs logs, Version head) {
    this.store = store;
    this.logs = logs;
    this.head = head.number();
    pending = store.batches(head.inputVersion(), store.accepted());
  }

  /** Returns the number of the newest version, all of whose files are needed. */
  public long head() {
    return head;
  }

  public List<Batch> pending() {
    return pending;
  }

  /** Returns the older versions whose input the next run reads: for a rollback, or for markers. */
  public NavigableSet<Long> neededVersions() {
    NavigableSet<Long> versions = new TreeSet<>();
    PendingRollback.of(pending).toVersion().ifPresent(versions::add);
    pending.forEach(batch -> versions.addAll(Part.basesOf(batch.parts())));
    return versions.headSet(head, false);
  }

  /**
   * Returns all older versions that are kept, newest first. A rollback may yet need their input.
   */
  public List<Long> olderVersions() {
    List<Long> versions = new ArrayList<>();
    for (long old = store.kept().oldest(); old < head; old = store.numberAfter(old)) {
      versions.add(old);
    }
    Collections.reverse(versions);
    return versions;
  }

  /** Returns by name the marks of each source that the store still has. */
  public Map<String, List<Segment>> marks() {
    Registry registry = logs.retentionState().get().registryOrEmpty();
    Map<String, List<Segment>> marks = new TreeMap<>();
    logs.batches()
        .head()
        .positions()
        .forEach((name, position) -> marks.put(name, position.marks()));
    marks
        .keySet()
        .removeIf(
            name ->
                !registry
                    .connectors()
                    .containsKey(Registry.keyOf(ConnectorSpec.Kind.SOURCE, name)));
    return marks;
  }

  /**
   * Returns the segments that the older versions' tables are read from.
   *
   * @param damage takes what hides those of a version
   */
  public Set<Segment> olderTables(Consumer<DamagedFileException> damage) {
    Set<Segment> segments = new HashSet<>();
    TableWalk walk = store.kept().walk();
    forEachKept(
        olderVersions(),
        damage,
        version -> walk.stepTo(version).sets().values().forEach(segments::addAll));
    return segments;
  }

  /** Looks at each of these versions that has not expired meanwhile. */
  public static void forEachKept(
      Collection<Long> versions, Consumer<DamagedFileException> damage, LongConsumer look) {
    for (long version : versions) {
      try {
        look.accept(version);
      } catch (DamagedFileException lostManifest) {
        damage.accept(lostManifest);
      } catch (DeltaForgeException e) {
        // A version expires only once nothing needs it.
        if (e.code() != ErrorCode.EXPIRED) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns the files of all of the above, and of the archived ids. If an older version's manifest
   * or log entry is damaged, that stands for the files which it lists. It knows no job's bundle.
   */
  public Set<String> files() {
    Set<String> files = new HashSet<>(store.state(head).files());
    Consumer<DamagedFileException> unreadable = damage -> files.add(damage.path());
    forEachKept(olderVersions(), unreadable, old -> files.addAll(inputOf(old)));
    olderTables(unreadable).forEach(it -> files.add(it.file()));
    files.addAll(endsOfPendingFiles().keySet());
    files.addAll(logs.batches().head().filesOfMarks());
    logs.retentionState().get().ids().allSegments().forEach(it -> files.add(it.file()));
    return files;
  }

  /** Throws if the next run would miss a file that cannot be computed again. It reads none. */
  void requirePresent() {
    Map<String, Long> ends = endsOfPendingFiles();
    inputOf(head).forEach(file -> ends.put(file, 0L));
    neededVersions().forEach(old -> inputOf(old).forEach(file -> ends.put(file, 0L)));
    ends.forEach(
        (file, end) -> {
          if (store.storage().size(file).orElse(-1) < end) {
            throw new DamagedFileException(
                file, "it is missing or cut short, so no backup was made");
          }
        });
  }

  private List<String> inputOf(long version) {
    return store.state(version).files().stream().filter(it -> !Folders.isDerived(it)).toList();
  }

  private Map<String, Long> endsOfPendingFiles() {
    return Part.endsOfFiles(pending.stream().flatMap(it -> it.parts().stream()).toList());
  }
}
