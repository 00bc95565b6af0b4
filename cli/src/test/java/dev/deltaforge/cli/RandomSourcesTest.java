package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A plain model of a folder meets random corrections, rollbacks, skips, reloads and deployments,
 * and a second store follows the first one's table. Replay one case with {@code -Dseed=N}.
 */
class RandomSourcesTest extends SourceCase {
  private static final int STEPS = 25;

  /** The numbers of the files that count, in their order. */
  private final List<Integer> taken = new ArrayList<>();

  private final List<String> paths = new ArrayList<>();
  private final List<String> items = new ArrayList<>();

  /** For some versions, how many of {@link #taken} they have. */
  private final TreeMap<Long, Integer> versions = new TreeMap<>();

  private Random random;
  private long clock = 1000;
  private Path next;
  private final Set<Path> coloured = new HashSet<>();

  static LongStream seeds() {
    Long only = Long.getLong("seed");
    return only != null
        ? LongStream.of(only)
        : LongStream.range(0, Integer.getInteger("seeds", Boolean.getBoolean("allSeeds") ? 40 : 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bothInputsEqualTheModel(long seed) throws IOException {
    random = new Random(seed * 7919);
    setRepeats("skip");
    next = init("next");
    json("source", "add", next, "in", "--from", "deltaforge:" + store + "#large");
    arrive(++clock);
    for (int step = 0; step < STEPS; step++) {
      assertThat(synced(store)).as("the folder's input in step %d", step).isEqualTo(expected());
      assertThat(synced(next)).as("the chained input in step %d", step).isEqualTo(expected());
      versions.put(versionOf(store), taken.size());
      switch (random.nextInt(11)) {
        case 0 -> arrive(random.nextInt(1000));
        case 1 -> correctABadFile();
        case 2 -> archive(anyOf(taken));
        case 3 -> save(anyOf(taken), ++clock);
        case 4, 5 -> rollBack();
        case 6 -> sync(anyOf(List.of(store, next)), "--reload").succeeded();
        case 7 -> deploy(anyOf(List.of(store, next)));
        case 8 -> rollBackTheChain();
        default -> arrive(++clock);
      }
    }
  }

  private void correctABadFile() throws IOException {
    int bad = arrive(++clock);
    write(paths.get(bad), "a=bad", clock);
    for (int more = random.nextInt(1, 3); more > 0; more--) {
      arrive(++clock);
      sync(store).failed(2, paths.get(bad));
    }
    if (random.nextBoolean()) {
      sync(store, "--reload").failed(2, paths.get(bad));
    }
    save(bad, ++clock);
  }

  private void rollBack() throws IOException {
    long version = anyOf(List.copyOf(versions.tailMap(versions.lastKey() - 2).keySet()));
    List<Integer> undone = taken.subList(versions.get(version), taken.size());
    versions.tailMap(version, false).clear();
    json("rollback", store, "--to", version, "--confirm");
    int answer = undone.isEmpty() ? -1 : random.nextInt(4);
    if (answer == 0) {
      // A rollback to before this one would undo the skip too.
      versions.clear();
    }
    if (random.nextBoolean()) {
      json("run", store);
      versions.put(versionOf(store), taken.size() - undone.size());
    }
    if (answer == 0) {
      undone.clear();
      sync(store, "--skip").succeeded();
      return;
    } else if (answer == 1) {
      int wrong = undone.remove(random.nextInt(undone.size()));
      Files.delete(drop.resolve(paths.get(wrong)));
      sync(store, "--replay").failed(2, wrong + ".jsonl");
      sync(store, "--replay-remaining").succeeded();
      return;
    } else if (answer == 2) {
      int wrong = anyOf(undone);
      items.set(wrong, newItems());
      save(wrong, ++clock);
    } else if (answer == 3) {
      archive(anyOf(undone));
    }
    sync(store, "--replay").succeeded();
  }

  private void rollBackTheChain() {
    json("rollback", next, "--to", Math.max(1, versionOf(next) - 1), "--confirm");
    sync(next, "--replay").succeeded();
  }

  private void deploy(Path target) throws IOException {
    Path jar = folder.resolve(++clock + ".jar");
    Jars.sizes(jar, !coloured.remove(target) && coloured.add(target) ? Shop.COLOURED : Shop.PLAIN);
    json("deploy", target, "--jar", jar);
  }

  private int arrive(long seconds) throws IOException {
    int file = paths.size();
    paths.add(file + ".jsonl");
    items.add(newItems());
    taken.add(file);
    save(file, seconds);
    return file;
  }

  private void archive(int file) throws IOException {
    Path from = drop.resolve(paths.set(file, "done/" + paths.get(file)));
    Path to = drop.resolve(paths.get(file));
    Files.createDirectories(to.getParent());
    Files.move(from, to);
  }

  private void save(int file, long seconds) throws IOException {
    write(paths.get(file), items.get(file), seconds);
  }

  private String newItems() {
    return "k%d=%d k%d=%d".formatted(random.nextInt(4), ++clock, random.nextInt(4), ++clock);
  }

  private String expected() {
    Map<String, String> rows = new TreeMap<>();
    taken.stream()
        .flatMap(file -> Stream.of(items.get(file).split(" ", -1)))
        .forEach(item -> rows.put(item.substring(0, item.indexOf('=')), item));
    return String.join(" ", rows.values());
  }

  private <T> T anyOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private static long versionOf(Path target) {
    return json("status", target).get("version").asLong();
  }
}
