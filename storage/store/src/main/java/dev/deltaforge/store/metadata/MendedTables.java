package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The tables of older versions that were computed again, because a file that they were read from is
 * damaged. Each folder has those of one version, and a list of their segments that is written last.
 *
 * <p>No log names these folders, and nothing depends on them: without one, a reader meets the
 * damage again.
 */
public record MendedTables(Storage storage) {
  private static final String FOLDER = Folders.STATE + "/mended";
  private static final String LIST = "/segments";

  /** All tables of a version, in files of their own. */
  public record Copy(long version, State tables) {
    public boolean hasTheTablesOf(Version published) {
      return published.tables().stream()
          .allMatch(table -> tables.digest(Table.setOf(table.name())).equals(table.digest()));
    }
  }

  /** Has {@code write} fill a new folder with a version's tables, and drops any earlier copy. */
  public void save(long version, Function<String, State> write) {
    List<String> earlier = folders(number -> number == version);
    String folder = FOLDER + "/" + Folders.uniqueName(version);
    storage.prepare(folder);
    try {
      byte[] list = StateCodec.encode(write.apply(folder));
      storage.putIfAbsent(folder + LIST, EntryFile.encode(version, 0, new byte[0], list));
    } catch (RuntimeException e) {
      storage.delete(List.of(folder));
      throw e;
    }
    storage.delete(earlier);
  }

  /** Returns the earliest copy that fits, of a version from {@code first} to {@code last}. */
  public Optional<Copy> firstIn(long first, long last, Predicate<Copy> fits) {
    return folders(number -> first <= number && number <= last).stream()
        .flatMap(folder -> read(folder).stream())
        .filter(fits)
        .findFirst();
  }

  /** Returns the versions that may have a copy. */
  public Set<Long> versions() {
    return folders(number -> true).stream().map(Folders::numberIn).collect(Collectors.toSet());
  }

  public List<String> garbage(long oldestKept) {
    return folders(number -> number < oldestKept);
  }

  private List<String> folders(LongPredicate ofVersion) {
    return storage.list(FOLDER).stream()
        .filter(name -> Folders.numberIn(name) >= 0 && ofVersion.test(Folders.numberIn(name)))
        .map(name -> FOLDER + "/" + name)
        .sorted(Comparator.comparingLong(Folders::numberIn).thenComparing(Function.identity()))
        .toList();
  }

  private Optional<Copy> read(String folder) {
    long version = Folders.numberIn(folder);
    try (EntryFile list = new EntryFile(storage, folder + LIST, version)) {
      return Optional.of(new Copy(version, StateCodec.decode(list.body())));
    } catch (DamagedFileException unfinishedOrDamaged) {
      return Optional.empty();
    }
  }
}
