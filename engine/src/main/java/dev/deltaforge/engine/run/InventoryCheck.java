package dev.deltaforge.engine.run;

import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.input.BodyCheck;
import dev.deltaforge.engine.input.InputStores;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.RequiredFiles;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Reads a store's {@link RequiredFiles} against its checksums, without running the job. Backup,
 * restore and {@code verify} share it, so a backup that passes {@code verify} can be restored. The
 * caller chooses where the files are read, and which damage is a failure.
 */
public final class InventoryCheck {
  private static final int RANGES = 2 * Runtime.getRuntime().availableProcessors();

  /** Reads something, and throws if it is damaged. */
  public interface Read extends Serializable {
    void run(SegmentReader reader);

    default Optional<DamagedFileException> damageIn(FileIO files) {
      try (SegmentReader reader = new SegmentReader(files)) {
        run(reader);
        return Optional.empty();
      } catch (DamagedFileException e) {
        return Optional.of(e);
      }
    }
  }

  /** Makes reads of so many bytes in all, and returns by their index the damage that they met. */
  public interface Reader {
    Map<Integer, DamagedFileException> read(List<Read> reads, long bytes);

    /** Returns a reader on the threads of this process. */
    static Reader local(FileIO files) {
      return (reads, bytes) -> {
        Map<Integer, DamagedFileException> damage = new ConcurrentHashMap<>();
        IntStream.range(0, reads.size())
            .parallel()
            .forEach(i -> reads.get(i).damageIn(files).ifPresent(it -> damage.put(i, it)));
        return damage;
      };
    }
  }

  /** A read, with what an operator is told besides the damage. */
  private record Item(Read read, long bytes, String advice) {}

  private final Store store;
  private final Phases phases;
  private final Reader reader;
  private final RequiredFiles inventory;

  /** Throws if the logs, the ids, the schemas or the code that the store runs are damaged. */
  public InventoryCheck(Store store, Phases phases, Reader reader) {
    this.store = store;
    this.phases = phases;
    this.reader = reader;
    store.checkLogs();
    InputStores.checkSchemas(store);
    phases.checkCodeIn(store);
    inventory = store.requiredFiles();
  }

  /** Reads the newest version, or the part of its state that {@code wanted} leaves. */
  public List<DamagedFileException> inNewestVersion(UnaryOperator<State> wanted) {
    return read(beyond(State.EMPTY, wanted.apply(store.state(inventory.head()))));
  }

  /** Reads all else that the next run needs: the pending batches, and the input that they name. */
  public List<DamagedFileException> inPendingWork() {
    List<Item> items = new ArrayList<>();
    for (Batch batch : inventory.pending()) {
      String advice = "It holds batch '%s'.".formatted(batch.id());
      batch
          .parts()
          .forEach(
              part ->
                  items.add(new Item(it -> BodyReader.check(it, part), part.rawBytes(), advice)));
    }
    List<DamagedFileException> damage = read(items);
    damage.addAll(inInputOf(inventory.neededVersions().descendingSet()));
    return damage;
  }

  /** Reads the sources' marks. Damage to those stops only their source. */
  public List<DamagedFileException> inSources() {
    List<Item> items = new ArrayList<>();
    inventory
        .marks()
        .forEach(
            (source, segments) -> {
              String advice = "It holds the position of the source '%s'.".formatted(source);
              segments.forEach(segment -> items.add(itemOf(segment, advice)));
            });
    return read(items);
  }

  /** Reads the input and the code of the older versions, without which the store can go on. */
  public List<DamagedFileException> inOlderVersions() {
    List<DamagedFileException> damage = inInputOf(inventory.olderVersions());
    damage.addAll(phases.damageInOlderCode(store));
    return damage;
  }

  /** Reads the segments of the older versions' tables that the newest version does not have. */
  public List<DamagedFileException> inOlderTables() {
    List<DamagedFileException> damage = new ArrayList<>();
    Set<Segment> segments = inventory.olderTables(damage::add);
    store.state(inventory.head()).sets().values().forEach(ofSet -> ofSet.forEach(segments::remove));
    String advice = "It holds an older version's table, which `run --mode full` repairs.";
    damage.addAll(read(segments.stream().map(it -> itemOf(it, advice)).toList()));
    return damage;
  }

  /** Reads of each version only what the one before it in this list lacks. */
  private List<DamagedFileException> inInputOf(Collection<Long> versions) {
    List<DamagedFileException> damage = new ArrayList<>();
    State[] checked = {store.state(inventory.head())};
    RequiredFiles.forEachKept(
        versions,
        damage::add,
        version -> {
          State input = StateEdit.inputOf(store.state(version));
          damage.addAll(read(beyond(checked[0], input)));
          checked[0] = input;
        });
    return damage;
  }

  private List<Item> beyond(State checked, State state) {
    Set<Segment> segments = new HashSet<>();
    state.sets().values().forEach(segments::addAll);
    checked.sets().values().forEach(ofSet -> ofSet.forEach(segments::remove));
    List<Item> items = new ArrayList<>();
    segments.forEach(segment -> items.add(itemOf(segment, "")));
    // Each range opens its files once. A file may span thousands of partitions.
    Shards ranges = new Shards(Math.min(RANGES, store.partitions()), store.partitions());
    for (String set : state.blobs().keySet()) {
      for (int range = 0; range < ranges.count(); range++) {
        BodyCheck bodies =
            BodyCheck.beyond(checked, state, set, ranges.first(range), ranges.last(range));
        items.add(new Item(bodies::run, 0, ""));
      }
    }
    return items;
  }

  private static Item itemOf(Segment segment, String advice) {
    Read read =
        reader -> {
          for (Cursor rows = reader.scan(segment); rows.next(); ) {
            // Each block is checked as it is read.
          }
        };
    return new Item(read, segment.bytes(), advice);
  }

  /** Returns one finding for each damaged file. */
  private List<DamagedFileException> read(List<Item> items) {
    Map<String, DamagedFileException> byFile = new TreeMap<>();
    if (!items.isEmpty()) {
      reader
          .read(
              items.stream().map(Item::read).toList(), items.stream().mapToLong(Item::bytes).sum())
          .forEach(
              (index, found) -> {
                String advice = items.get(index).advice;
                byFile.putIfAbsent(
                    found.path(),
                    advice.isEmpty() ? found : new DamagedFileException(found, advice));
              });
    }
    return new ArrayList<>(byFile.values());
  }
}
