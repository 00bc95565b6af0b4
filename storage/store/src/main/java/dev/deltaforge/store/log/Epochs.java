package dev.deltaforge.store.log;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Where a log's entries lie: a <em>slot</em> is the path of one entry, and an <em>epoch</em> is a
 * prefix with {@value #SIZE} slots, named after the first. Every kind of log has this layout, so a
 * backup can go from any storage to any other.
 */
public record Epochs(ObjectStore objects, String log) {
  static final int SIZE = 32;

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");
  private static final String WITNESS = ".won-";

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

  /** Returns the last slot that is listed, or whose witness is, or -1. Throws if a slot has two. */
  long lastListed() {
    long epoch = lastNumberIn(log);
    List<String> names = epoch < 0 ? List.of() : objects.list(prefixOf(epoch));
    lossAmong(names, epoch, Long.MAX_VALUE)
        .ifPresent(
            loss -> {
              throw loss;
            });
    return names.stream()
        .mapToLong(
            name -> NUMBER.matcher(name).matches() ? Long.parseLong(name) : witnessedBy(name))
        .max()
        .orElse(-1);
  }

  /**
   * Each winner has a name of its own, so a slot that was filled twice has two. A backup leaves out
   * such names, and records its logs' ends instead.
   */
  String newWitnessOf(long slot) {
    return prefixOf(slot) + "/" + WITNESS + Folders.uniqueName(slot);
  }

  boolean hasWitness(long slot) {
    return objects.list(prefixOf(slot)).stream().anyMatch(name -> witnessedBy(name) == slot);
  }

  /** Says why the last entry cannot be found. */
  DamagedFileException noLastEntry() {
    long slot = lastListed();
    return slot < 0 ? noEntries() : lossIn(epochOf(slot), slot).orElseGet(this::noEntries);
  }

  /** Finds a slot with two witnesses, or one from {@code first} on that has only its witness. */
  Optional<DamagedFileException> lossIn(long epoch, long first) {
    return lossAmong(objects.list(prefixOf(epoch)), epoch, first);
  }

  private Optional<DamagedFileException> lossAmong(List<String> listed, long epoch, long first) {
    Set<Long> witnessed = new HashSet<>();
    Set<String> names = new HashSet<>(listed);
    for (String name : names) {
      long slot = witnessedBy(name);
      String witness = prefixOf(epoch) + "/" + name;
      if (slot >= 0 && !witnessed.add(slot)) {
        return Optional.of(
            loss(
                slot,
                "it has taken the place of a lost entry with confirmed batches",
                "To go on",
                witness));
      } else if (slot >= first
          && !names.contains(Long.toString(slot))
          && objects.size(path(slot)).isEmpty()) {
        return Optional.of(
            loss(
                slot,
                "it is missing, and had confirmed batches",
                "If no copy of it is left",
                slot == epoch ? prefixOf(epoch) : witness));
      }
    }
    return Optional.empty();
  }

  private DamagedFileException loss(long slot, String problem, String when, String toDelete) {
    return new DamagedFileException(
        new DamagedFileException(path(slot), problem),
        "%s, delete %s, and have the producers send again what `deltaforge batches` then lacks."
            .formatted(when, toDelete));
  }

  /** Returns the slot of which a file with this name is the witness, or -1. */
  private static long witnessedBy(String name) {
    return name.startsWith(WITNESS) ? Folders.numberIn(name.substring(WITNESS.length())) : -1;
  }

  /** Returns the epochs that lie wholly before {@code slot}, oldest first. */
  List<Long> before(long slot) {
    return numbersIn(log).stream().filter(it -> it < epochOf(slot)).toList();
  }

  /** Throws if a slot was filled twice. Only its witnesses show that, so their epoch must stay. */
  void checkFilledOnce(long epoch) {
    Optional<DamagedFileException> loss = lossIn(epoch, Long.MAX_VALUE);
    if (loss.isPresent()) {
      throw loss.get();
    }
  }

  DamagedFileException noEntries() {
    return new DamagedFileException(log, "the log has no entries");
  }

  /** Returns the names under a prefix that are numbers, in order. */
  List<Long> numbersIn(String prefix) {
    return objects.list(prefix).stream()
        .filter(NUMBER.asMatchPredicate())
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  private long lastNumberIn(String prefix) {
    return numbersIn(prefix).stream().max(Long::compare).orElse(-1L);
  }
}
