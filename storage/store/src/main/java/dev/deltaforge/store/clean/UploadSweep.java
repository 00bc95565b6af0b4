package dev.deltaforge.store.clean;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.RetentionState.Progress;
import dev.deltaforge.store.metadata.SpentUploads;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Finds the uploads whose batches are published, and those that were abandoned.
 *
 * <p>The clock only chooses which uploads to give up. What makes that safe is the fence in the
 * batch log: an upload behind it was accepted before, where the sweep sees it, or never will be.
 *
 * <p>A pack goes once as many batches are published as it has members, since each member can be
 * accepted only once. A pack that lacks one waits for the fence.
 */
public final class UploadSweep {
  private final Storage storage;
  private final BatchLog batches;

  private final Progress done;
  private final Progress goal;

  // What the batch log said at the last look.
  private final Set<String> pending = new HashSet<>();
  private final Set<String> released = new HashSet<>();
  private final Set<String> adopted = new HashSet<>();
  private BatchEntry head;

  public UploadSweep(Storage storage, BatchLog batches, Progress done, Progress goal) {
    this.storage = storage;
    this.batches = batches;

    this.done = done;
    this.goal = goal;
  }

  /** Gives up the uploads that began before {@code stale}, and returns dead files and folders. */
  public List<String> garbage(Instant stale) {
    List<String> uploads = new ArrayList<>(storage.confirm(() -> uploadsIn(storage)));
    // No entry names a tombstone, so it goes as an abandoned upload does.
    SpentUploads spent = new SpentUploads(storage);
    uploads.addAll(spent.tombstones());
    look();
    long fence =
        uploads.stream()
            .filter(upload -> !pending.contains(upload) && !released.contains(upload))
            .mapToLong(UploadSweep::numberOf)
            .filter(began -> began < stale.toEpochMilli())
            .map(began -> began + 1)
            .reduce(0, Math::max);
    if (fence > head.uploadFence()) {
      batches.fenceUploads(fence);
      look();
    }
    Map<Boolean, List<String>> deadByIsPack =
        uploads.stream()
            .filter(upload -> !pending.contains(upload))
            .filter(upload -> released.contains(upload) || numberOf(upload) < head.uploadFence())
            .collect(Collectors.partitioningBy(PackName::isPack));
    List<String> folders = deadByIsPack.get(false);
    spent.mark(folders.stream().filter(adopted::contains).toList());
    List<String> garbage = new ArrayList<>(deadByIsPack.get(true));
    garbage.addAll(
        TakenFiles.of(storage, batches).map(taken -> vacate(folders, taken)).orElse(folders));
    return garbage;
  }

  /** Returns the folders and the packs. */
  private static List<String> uploadsIn(Storage storage) {
    return SweepListings.filesBesides(Set.of(), storage, Folders.UPLOADS).stream()
        .filter(path -> numberOf(path) >= 0)
        .toList();
  }

  private static long numberOf(String upload) {
    return PackName.of(upload).map(PackName::number).orElseGet(() -> Folders.numberIn(upload));
  }

  /** Gives back what the dead uploads took from the inbox, and returns what is left to delete. */
  private List<String> vacate(List<String> dead, TakenFiles taken) {
    List<String> garbage = new ArrayList<>();
    List<String> finished = dead.stream().filter(released::contains).toList();
    // Most uploads hold only the store's own files, and can be deleted whole.
    Set<String> plain = finished.isEmpty() ? Set.of() : taken.holdingNothing(finished);
    for (String upload : dead) {
      if (plain.contains(upload)) {
        garbage.add(upload);
        continue;
      }
      if (released.contains(upload)) {
        taken.notePublished(upload);
      }
      taken.vacate(upload).ifPresent(garbage::add);
    }
    return garbage;
  }

  /** Returns whether an upload that began in this span of milliseconds may still be accepted. */
  public static boolean anyUnderWay(Storage storage, BatchLog batches, long from, long to) {
    return !unaccepted(storage, batches, from, to, (pack, members) -> true).isEmpty();
  }

  /**
   * Returns the uploads from before this time that no batch names, and the packs that lack a
   * member.
   */
  public static List<String> unacceptedBefore(Storage storage, BatchLog batches, Instant time) {
    return unaccepted(
        storage,
        batches,
        0,
        time.toEpochMilli(),
        (pack, members) -> members == PackName.of(pack).orElseThrow().members());
  }

  private static List<String> unaccepted(
      Storage storage,
      BatchLog batches,
      long from,
      long to,
      BiPredicate<String, Integer> isPackAccepted) {
    Set<String> uploads = new TreeSet<>(uploadsIn(storage));
    Map<String, Integer> members = new HashMap<>();
    for (BatchEntry entry : batches.entries().values()) {
      uploads.removeAll(entry.uploads());
      entry.packs().forEach((pack, count) -> members.merge(pack, count, Integer::sum));
    }
    uploads.removeIf(it -> members.containsKey(it) && isPackAccepted.test(it, members.get(it)));
    return uploads.stream().filter(it -> from <= numberOf(it) && numberOf(it) <= to).toList();
  }

  private void look() {
    NavigableMap<Long, BatchEntry> entries = batches.entries();
    head = entries.lastEntry().getValue();
    List.of(pending, released).forEach(Set::clear);
    Map<String, Integer> publishedMembers = new HashMap<>();
    for (BatchEntry entry : entries.values()) {
      for (Receipt receipt : entry.receipts()) {
        classify(receipt.number(), Set.of(receipt.upload()));
      }
      classify(entry.accepted(), entry.claimed());
      adopted.addAll(entry.claimed());
      if (entry.accepted() > goal.inputVersion()) {
        pending.addAll(entry.packs().keySet());
      } else {
        entry.packs().forEach((pack, count) -> publishedMembers.merge(pack, count, Integer::sum));
      }
    }
    publishedMembers.forEach(
        (pack, count) -> {
          if (count == PackName.of(pack).orElseThrow().members()) {
            released.add(pack);
          }
        });
    pending.addAll(head.uploadsOfSnapshots());
  }

  /** Notes uploads that are needed until {@code batch} is published. */
  private void classify(long batch, Set<String> uploads) {
    if (batch > goal.inputVersion()) {
      pending.addAll(uploads);
    } else if (batch > done.inputVersion()) {
      released.addAll(uploads);
    }
  }
}
