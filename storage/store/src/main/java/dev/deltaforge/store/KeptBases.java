package dev.deltaforge.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Version;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the versions that markers need. {@code qa/model/markers.pml} checks the protocol.
 *
 * <p>Invariant: the basis of a pending marker has not expired. A cleaner first commits a fence to
 * the batch log, which from then on refuses older bases. It then reads the oldest basis of the
 * pending batches, and expires only versions before both.
 *
 * <p>A long upload also takes a lease, so that the fence does not pass it. A lease is an empty
 * file, on which no promise depends: an upload that loses its basis is at worst sent again.
 */
public final class KeptBases {
  private static final Logger LOG = LoggerFactory.getLogger(KeptBases.class);

  private static final Duration SHORTEST_LEASE = Duration.ofSeconds(10);
  private static final Duration LONGEST_LEASE = Duration.ofHours(1);

  private static final String PREFIX = "basis_";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(.+)_([0-9]{1,18})_([0-9]{1,18})");

  private final Storage storage;
  private final StoreLogs logs;
  private final Clock clock;

  private record Lease(String batch, long version, long untilMillis) {
    String path() {
      return Folders.LOGS + "/" + PREFIX + batch + "_" + version + "_" + untilMillis;
    }
  }

  KeptBases(Storage storage, StoreLogs logs, Clock clock) {
    this.storage = storage;
    this.logs = logs;
    this.clock = clock;
  }

  /** Returns what takes this process's leases for a batch that is being uploaded. */
  public Holder holderFor(String batchId) {
    return new Holder(batchId);
  }

  /**
   * Each lease lasts as long again as its batch has been under way, and a batch keeps all its
   * leases until the last has run out. So a long batch may pause, and one that is cut off soon lets
   * go.
   */
  public final class Holder {
    private final String batchId;
    private final List<String> paths = new ArrayList<>();
    private final long beganMillis = clock.millis();
    private long oldest = Long.MAX_VALUE;
    private long dueMillis;
    private boolean isShared;

    private Holder(String batchId) {
      this.batchId = batchId;
    }

    /** Notes that other processes may take leases for the batch too. */
    public synchronized void share() {
      isShared = true;
    }

    /**
     * Ends the batch's leases. Unless it is shared, that needs no listing of all uploads' leases.
     */
    public synchronized void release() {
      if (isShared) {
        KeptBases.this.release(List.of(batchId));
      } else {
        delete(() -> paths);
      }
    }

    /** Notes that the batch is still being read. */
    public synchronized void renew() {
      if (oldest != Long.MAX_VALUE) {
        keep(oldest);
      }
    }

    /** Asks clean-up to keep this version, and those that it was given before. */
    public synchronized void keep(long version) {
      long now = clock.millis();
      if (version < oldest || now >= dueMillis) {
        long age = Math.max(0, now - beganMillis);
        long length = Math.min(SHORTEST_LEASE.toMillis() + age, LONGEST_LEASE.toMillis());
        oldest = Math.min(oldest, version);
        String path = new Lease(nameOf(batchId), oldest, now + length).path();
        paths.add(path);
        storage.putIfAbsent(path, new byte[0]);
        dueMillis = now + length / 4;
      }
    }
  }

  /** Ends the leases of these batches. Never fails, since they also run out. */
  public void release(Collection<String> batchIds) {
    if (batchIds.isEmpty()) {
      return;
    }
    Set<String> batches = batchIds.stream().map(KeptBases::nameOf).collect(Collectors.toSet());
    delete(
        () -> leases().stream().filter(it -> batches.contains(it.batch)).map(Lease::path).toList());
  }

  private void delete(Supplier<List<String>> leases) {
    try {
      storage.delete(leases.get());
    } catch (DeltaForgeException e) {
      LOG.warn("A batch keeps old versions until its leases run out: {}", e.getMessage());
    }
  }

  /**
   * Returns whether the log would accept markers with this basis, as far as this process knows. A
   * backup honours the staged files of its original, but may lack their basis.
   */
  public boolean isUsable(long version) {
    return version >= logs.batches().knownBasisFence()
        && logs.versions().has(version)
        && !logs.versions().isSkipped(version);
  }

  /** Returns the first version that the fence has not passed, as far as this process knows. */
  public long oldestUsable() {
    return logs.versions().after(Math.max(0, logs.batches().knownBasisFence() - 1));
  }

  /**
   * Returns the version, at most {@code wanted}, before which no marker has or will have a basis.
   */
  long fenceBefore(long wanted, Version head) {
    long leased = oldestLeased();
    long goal = Math.min(wanted, leased);
    BatchLog batches = logs.batches();
    if (batches.knownBasisFence() < goal) {
      // Half way to the head, so that many clean-ups share one commit.
      batches.fenceBases(Math.min(leased, goal + (head.number() - goal) / 2));
    }
    return batches.entries().values().stream()
        .filter(entry -> entry.accepted() > head.inputVersion() && entry.oldestBasis() > 0)
        .mapToLong(BatchEntry::oldestBasis)
        .reduce(goal, Math::min);
  }

  /** Also deletes the leases that have run out, and those that a fast clock has dated. */
  private long oldestLeased() {
    long now = clock.millis();
    List<Lease> leases = leases();
    Set<String> active =
        leases.stream()
            .filter(
                it -> now < it.untilMillis && it.untilMillis < now + 2 * LONGEST_LEASE.toMillis())
            .map(Lease::batch)
            .collect(Collectors.toSet());
    Map<Boolean, List<Lease>> byActivity =
        leases.stream().collect(Collectors.partitioningBy(it -> active.contains(it.batch)));
    if (!byActivity.get(false).isEmpty()) {
      storage.delete(byActivity.get(false).stream().map(Lease::path).toList());
    }
    return byActivity.get(true).stream().mapToLong(Lease::version).min().orElse(Long.MAX_VALUE);
  }

  private List<Lease> leases() {
    return storage.list(Folders.LOGS).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(it -> new Lease(it.group(1), Long.parseLong(it.group(2)), Long.parseLong(it.group(3))))
        .toList();
  }

  private static String nameOf(String batchId) {
    return UUID.nameUUIDFromBytes(batchId.getBytes(UTF_8)).toString();
  }
}
