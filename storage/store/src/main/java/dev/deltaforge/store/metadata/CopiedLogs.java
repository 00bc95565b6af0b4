package dev.deltaforge.store.metadata;

import static dev.deltaforge.store.metadata.StoreLogs.BATCHES;
import static dev.deltaforge.store.metadata.StoreLogs.DEPLOYMENT;
import static dev.deltaforge.store.metadata.StoreLogs.RETENTION;
import static dev.deltaforge.store.metadata.StoreLogs.VERSIONS;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.Epochs;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.StoreIdentity;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The logs of a backup that is being made. No other process knows them until they are installed.
 */
public final class CopiedLogs {
  /** Each log comes before any that it speaks of. */
  private static final List<String> IN_ORDER = List.of(RETENTION, VERSIONS, BATCHES, DEPLOYMENT);

  /** Earlier releases refuse a charter with this field. Their copies differ by their numbers. */
  private static final int FIRST_WITH_LINEAGE = 6;

  private final Storage target;
  private final LogStore logs;
  private String home;

  /** The home that is not in use, or null if the target has no late requests. */
  private String otherHome;

  private boolean mayHaveReplaced;

  /** Where each log began in the last update. */
  private final Map<String, Long> firstSlots = new TreeMap<>();

  /** The first slot that was cut from the batch log since the last update. */
  private long firstCut = Long.MAX_VALUE;

  private boolean isSealed;

  public CopiedLogs(Storage target) {
    this.target = target;
    logs = LogStore.of(target);
    home = logs.newHome();
    otherHome = target.hasLateRequests() ? logs.newHome() : null;
  }

  /** Notes when the backup began. */
  public void begin() {
    target.prepare(home);
    target.putIfAbsent(home + "/" + Folders.BACKUP_BEGAN, new byte[0]);
    if (otherHome != null) {
      target.putIfAbsent(otherHome + "/" + Folders.BACKUP_BEGAN, new byte[0]);
    }
  }

  /** Makes them like the original's. Returns false if clean-up took an entry meanwhile. */
  public boolean update(StoreLogs original, FolderCopier copier) {
    firstCut = Long.MAX_VALUE;
    LogStore source = LogStore.of(copier.source());
    if (!copier.update(source.charter(original.home()), home + LogStore.CHARTER)) {
      return false;
    }
    for (String name : IN_ORDER) {
      CommitLog log = source.log(original.home() + name, 0);
      long first = log.first();
      if (!copier.update(original.home() + name, home + name) || log.first() != first) {
        return false;
      }
      // A bucket may hold late writers' entries in dropped slots, and needs markers for those
      // slots.
      log(name).dropBefore(first);
      firstSlots.put(name, first);
    }
    return true;
  }

  /**
   * In a bucket, a late duplicate of a put can bring back an entry that was cut or dropped. So the
   * entries that count move to a home to which no other was ever sent. Call it once, after the last
   * update.
   */
  public void moveAwayFromLatePuts() {
    if (otherHome == null) {
      return;
    }
    String used = home;
    if (!new FolderCopier(target, target, this::wasCut, Optional.empty(), true)
        .update(used, otherHome)) {
      throw new DamagedFileException(used, "something else is writing to this copy");
    }
    home = otherHome;
    otherHome = used;
    firstSlots.forEach((name, first) -> log(name).dropBefore(first));
  }

  private boolean wasCut(String path) {
    String name = Folders.nameOf(path);
    return path.startsWith(home + BATCHES + "/")
        && name.matches("[0-9]{1,18}")
        && Long.parseLong(name) >= firstCut;
  }

  /** Opens them as they are now. */
  public StoreLogs open() {
    return StoreLogs.open(target, home);
  }

  public Version head() {
    return open().versions().head();
  }

  public RetentionState retentionState() {
    return new Register<>(log(RETENTION), RetentionState.class).get();
  }

  public List<Batch> batchesAfter(long inputVersion) {
    try (BatchLog batches = open().batches()) {
      return batches.between(inputVersion, batches.head().accepted());
    }
  }

  /**
   * Changes the retention state. This adds no entry, which somebody might later copy over a damaged
   * one of the original's.
   */
  public void changeRetention(UnaryOperator<RetentionState> change) {
    new Epochs(target, home + RETENTION)
        .rewrite(
            log(RETENTION).head(),
            json -> SavedJson.write(change.apply(SavedJson.read(json, RetentionState.class))));
  }

  /**
   * Sees to it that they have a lease on the version of each of their pending rollbacks, and the
   * basis of each marker. A batch that was accepted during the copy may lack either, so the copy's
   * batches end before it.
   *
   * @return false if that would leave fewer than {@code leastBatches}
   */
  public boolean dropBatchesWithoutTheirVersions(long leastBatches) {
    RetentionState retentionState = retentionState();
    Version head = head();
    long published = head.inputVersion();
    long place = published;
    for (Batch batch : batchesAfter(published)) {
      place++;
      boolean lacksLease =
          batch.operation() instanceof Operation.Rollback rollback
              && !retentionState.hasRollbackLease(rollback.toVersion(), place);
      if (lacksLease || Part.basesOf(batch.parts()).higher(head.number()) != null) {
        return endBatchesBefore(place, Math.max(published, leastBatches));
      }
    }
    return true;
  }

  /** Makes the copy a store. Returns false if there is a store already. */
  public boolean install(Instant now) {
    seal(now);
    boolean isInstalled = logs.install(home);
    deleteOtherHome();
    return isInstalled;
  }

  /** Comes before the last check that the earlier copy is unused. */
  public void prepareToReplace() {
    logs.prepareToReplace(home);
  }

  /** Puts them in the place of an earlier copy's logs. */
  public void replaceInstalled(Instant now) {
    seal(now);
    mayHaveReplaced = true;
    logs.replace(home);
    deleteOtherHome();
  }

  /** Returns false if the target surely has its earlier logs. */
  public boolean mayHaveReplaced() {
    return mayHaveReplaced;
  }

  private void deleteOtherHome() {
    if (otherHome != null) {
      target.delete(List.of(otherHome));
    }
  }

  /**
   * Records an identity, how long each log is, and a number for the next version. The logs refuse
   * to open if they ever get shorter.
   */
  private void seal(Instant now) {
    seal(now, same -> same);
  }

  /**
   * As {@link #install} does, gives the copy version numbers of its own; and also this metadata.
   */
  public void seal(Instant now, StoreLogs.StoreMetadata metadata) {
    seal(now, before -> SavedJson.write(metadata));
  }

  private void seal(Instant now, UnaryOperator<byte[]> summary) {
    Map<String, Long> heads = new TreeMap<>();
    IN_ORDER.forEach(name -> heads.put(name, log(name).head()));
    // The backup before an upgrade is the way back, so it keeps the format of its logs.
    int format =
        IN_ORDER.stream()
            .mapToInt(name -> log(name).read(heads.get(name), EntryFile::format).orElseThrow())
            .max()
            .orElseThrow();
    String identity = format >= FIRST_WITH_LINEAGE ? StoreIdentity.ofNewBackup().text() : null;
    CopyOrigin origin = new CopyOrigin(heads, open().versions().numbersOfCopy(now), identity);
    String charter = home + LogStore.CHARTER;
    byte[] sealed;
    try (EntryFile metadata = new EntryFile(target, logs.charter(home), 0)) {
      sealed =
          EntryFile.encode(
              format, 0, 0, summary.apply(metadata.summary()), SavedJson.write(origin));
    }
    if (isSealed) {
      logs.replaceCharter(home, sealed);
      return;
    }
    isSealed = true;
    target.deleteForReuse(charter);
    if (!target.putIfAbsent(charter, sealed)) {
      throw new DamagedFileException(charter, "something else is writing to this copy");
    }
  }

  private boolean endBatchesBefore(long place, long least) {
    try (BatchLog batches = open().batches()) {
      NavigableMap<Long, BatchEntry> entries = batches.entries();
      for (Map.Entry<Long, BatchEntry> entry : entries.entrySet()) {
        if (entry.getValue().accepted() >= place) {
          if (entry.getValue().acceptedBefore() < least
              || entry.getKey().equals(entries.firstKey())) {
            return false;
          }
          firstCut = entry.getKey();
          new Epochs(target, home + BATCHES).truncate(firstCut);
          return true;
        }
      }
      return false;
    }
  }

  private CommitLog log(String name) {
    return logs.log(home + name, 0);
  }
}
