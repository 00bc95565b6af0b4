package dev.deltaforge.store.log;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.ObjectStore;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a log's entries lie: a <em>slot</em> is the path of one entry, and an <em>epoch</em> is a
 * prefix with {@value #SIZE} slots, named after the first. Every kind of log has this layout, so a
 * backup can go from any storage to any other.
 */
public record Epochs(ObjectStore objects, String log) {
  static final int SIZE = 32;

  private static final Pattern SLOT_OR_WITNESS = Pattern.compile("(?:\\.won-)?([0-9]{1,18})");

  /**
   * A listing can miss every entry if old epochs go and new ones come meanwhile, so it is tried
   * this often.
   */
  static final int LISTINGS = 5;

  /** Gives an entry another summary. Only for a copy that no other process knows yet. */
  public void rewrite(long slot, UnaryOperator<byte[]> summary) {
    byte[] next;
    try (EntryFile entry = new EntryFile(objects, path(slot), slot)) {
      next = EntryFile.encode(slot, entry.writer(), summary.apply(entry.summary()), entry.body());
    }
    objects.deleteForReuse(path(slot));
    if (!objects.putIfAbsent(path(slot), next)) {
      throw new DamagedFileException(path(slot), "something else is writing to this copy");
    }
  }

  /**
   * Deletes the entries from {@code first} on, which is not the oldest. Only for a copy that no
   * other process knows yet.
   */
  public void truncate(long first) {
    for (long slot = lastListed(); slot >= first; slot--) {
      objects.deleteForReuse(path(slot));
      if (slot % SIZE == 0) {
        objects.deleteForReuse(prefixOf(slot));
      }
    }
  }

  static long epochOf(long slot) {
    return slot - slot % SIZE;
  }

  String path(long slot) {
    return prefixOf(slot) + "/" + slot;
  }

  String prefixOf(long slot) {
    return log + "/" + epochOf(slot);
  }

  /** Returns the epochs that are listed, oldest first. A log always has one. */
  List<Long> listed() {
    for (int listings = 0; listings < LISTINGS; listings++) {
      List<Long> epochs = numbersIn(log);
      if (!epochs.isEmpty()) {
        return epochs;
      }
    }
    throw noEntries();
  }

  /** Returns the last slot that is listed, or whose witness is, or -1. */
  long lastListed() {
    long epoch = lastNumberIn(log);
    return epoch < 0
        ? -1
        : objects.list(prefixOf(epoch)).stream()
            .map(SLOT_OR_WITNESS::matcher)
            .filter(Matcher::matches)
            .mapToLong(name -> Long.parseLong(name.group(1)))
            .max()
            .orElse(-1);
  }

  /** A backup leaves out such names, and records its logs' ends instead. */
  String witnessOf(long slot) {
    return prefixOf(slot) + "/.won-" + slot;
  }

  /** Says why the last entry cannot be found. */
  DamagedFileException noLastEntry() {
    long slot = lastListed();
    return slot < 0 || objects.size(witnessOf(slot)).isEmpty()
        ? noEntries()
        : new DamagedFileException(
            new DamagedFileException(path(slot), "it is missing, and had confirmed batches"),
            """
            If no copy of it is left, delete %s, and have the producers send again what \
            `deltaforge batches` then lacks."""
                .formatted(slot % SIZE == 0 ? prefixOf(slot) : witnessOf(slot)));
  }

  /** Deletes the epochs that lie wholly before {@code slot}, oldest first. */
  void deleteBefore(long slot) {
    for (long epoch : numbersIn(log)) {
      if (epoch < epochOf(slot)) {
        objects.delete(List.of(prefixOf(epoch)));
      }
    }
  }

  DamagedFileException noEntries() {
    return new DamagedFileException(log, "the log has no entries");
  }

  /** Returns the names under a prefix that are numbers, in order. */
  List<Long> numbersIn(String prefix) {
    return objects.list(prefix).stream()
        .filter(name -> name.matches("[0-9]{1,18}"))
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  private long lastNumberIn(String prefix) {
    return numbersIn(prefix).stream().max(Long::compare).orElse(-1L);
  }
}
