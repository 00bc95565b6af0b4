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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A plain model of a folder meets random corrections, reused names, rollbacks, skips, reloads,
 * deployments, rival leaders and the files of a second folder, and a second store follows the first
 * one's table. The model says where a source must stop, and every other sync must succeed. Replay
 * one case with {@code -Dseed=N}. {@code RandomTopicIT} does the same for Kafka.
 */
@Tag("seeded")
class RandomSourcesTest extends SourceCase {
  private static final int STEPS = 25;

  /** What a file gave. */
  private static final class Content {
    String items;

    /** The name under which it was taken. */
    String path;

    /** Whether the folder no longer has the content under that name. */
    boolean isGone;

    /** The second folder's files stay as they are. */
    boolean isOfOther;
  }

  /** The rows of a version, and how many of {@link #taken} it has. */
  private record State(Map<String, String> rows, int files) {}

  /** The contents that count, in their order. */
  private final List<Content> taken = new ArrayList<>();

  private final TreeMap<Long, State> versions = new TreeMap<>();
  private final Set<Path> coloured = new HashSet<>();
  private final Set<String> reused = new HashSet<>();
  private final List<Integer> choices = new ArrayList<>();
  private Map<String, String> rows = new TreeMap<>();
  private Random random;
  private long clock = 10_000;
  private Path next;
  private boolean hasSortedNames;

  static Stream<Arguments> seeds() {
    return Seeds.of(4, 200)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bothInputsEqualTheModel(long seed, boolean sortedNames) throws IOException {
    hasSortedNames = sortedNames;
    random = new Random(seed * 7919);
    addAgain();
    addOther();
    next = init("next");
    json("source", "add", next, "in", "--from", "deltaforge:" + store + "#large");
    count(land(++clock));
    check();
    try {
      for (int step = 0; step < STEPS; step++) {
        act();
        check();
      }
    } catch (AssertionError e) {
      throw new AssertionError("Seed %d after %s: %s".formatted(seed, choices, e.getMessage()), e);
    }
  }

  /** Of the files that land in one second, the later has the later name. */
  private void addAgain() {
    json("source", "remove", store, "in");
    List<Object> words =
        new ArrayList<>(
            List.of("source", "add", store, "in", "--from", drop, "--option=repeats=skip"));
    if (hasSortedNames) {
      words.add("--option=sorted_names=true");
    }
    json(words.toArray());
  }

  private void check() {
    assertThat(syncedByAnyLeader(store)).as("the folder's input").isEqualTo(expected());
    assertThat(syncedByAnyLeader(next)).as("the chained input").isEqualTo(expected());
    versions.put(versionOf(store), new State(Map.copyOf(rows), taken.size()));
  }

  /** Each command starts from the store alone, as a new leader does. The old one may still run. */
  private String syncedByAnyLeader(Path target) {
    if (random.nextInt(4) > 0) {
      return synced(target);
    }
    var rival = CompletableFuture.supplyAsync(() -> sync(target), it -> new Thread(it).start());
    Stream.of(sync(target), rival.join()).forEach(Cli.Result::succeeded);
    return published(target);
  }

  private void act() throws IOException {
    int choice = present(taken).isEmpty() ? 0 : random.nextInt(23);
    choices.add(choice);
    switch (choice) {
      case 0 -> count(land(random.nextInt(1000)));
      case 1 -> correctABadFile();
      case 2 -> archive(anyOf(present(taken)));
      case 3 -> save(anyOf(present(taken)), ++clock);
      case 4, 5, 6 -> rollBack();
      case 7, 8 -> reload();
      case 9 -> deploy(anyOf(List.of(store, next)));
      case 10 -> rewindTheChain();
      case 11 -> bringBackABadFile();
      case 12, 13 -> reuseAName();
      case 14 -> delete(anyOf(present(taken)));
      case 15 -> findALostFile();
      case 16 -> moveTheFolder();
      case 17, 18, 19, 20 -> landInTheOtherFolder();
      default -> landTogether();
    }
  }

  private void landInTheOtherFolder() throws IOException {
    Content file = land("../other/" + ++clock + ".jsonl", random.nextInt(1000));
    file.isOfOther = true;
    count(file);
    syncOther().succeeded();
  }

  private void landTogether() throws IOException {
    long time = ++clock;
    Set<String> keys = new HashSet<>();
    boolean disagree = false;
    for (int more = random.nextInt(1, 4); more > 0; more--) {
      Content file = land(time);
      count(file);
      // No value is used twice.
      Set<String> own = new HashSet<>(List.of(file.items.split("=\\d+ ?")));
      disagree |= own.stream().anyMatch(keys::contains);
      keys.addAll(own);
    }
    if (disagree && !hasSortedNames) {
      int before = accepted(store);
      sync(store).failed(2, "different records of one key");
      assertThat(accepted(store)).isEqualTo(before);
      sync(store, "--replay", CHANGED).succeeded();
    }
  }

  private void correctABadFile() throws IOException {
    Content bad = land(++clock);
    count(bad);
    write(bad.path, "a=bad", clock);
    for (int more = random.nextInt(1, 3); more > 0; more--) {
      count(land(++clock));
      sync(store).failed(2, bad.path);
    }
    if (random.nextBoolean()) {
      // The reload has a batch of its own, and then the source stops again.
      List<Content> waiting = taken.subList(taken.indexOf(bad), taken.size());
      List<Content> later = List.copyOf(waiting);
      waiting.clear();
      reloaded().failed(2, bad.path);
      later.forEach(this::count);
    }
    save(bad, ++clock);
  }

  private void bringBackABadFile() throws IOException {
    long time = ++clock;
    Content bad = land(time);
    write(bad.path, "a=bad", time);
    count(land(time + random.nextInt(2)));
    sync(store).failed(2, bad.path);
    Files.delete(drop.resolve(bad.path));
    sync(store).succeeded();
    if (random.nextBoolean()) {
      count(land(random.nextInt(1000)));
      sync(store).succeeded();
    }
    if (random.nextInt(3) == 0) {
      reload();
    }
    save(bad, ++clock);
    decideOn(bad, "has come back");
  }

  private void reuseAName() throws IOException {
    Content old = anyOf(present(taken));
    String name = old.path;
    reused.add(name);
    if (random.nextInt(3) == 0) {
      delete(old);
    } else {
      archive(old);
    }
    if (random.nextBoolean()) {
      sync(store).succeeded();
    }
    decideOn(land(name, ++clock), "has changed");
  }

  private void decideOn(Content file, String reason) {
    sync(store).failed(2, file.path + " " + reason);
    if (random.nextInt(3) == 0) {
      sync(store, "--skip", CHANGED).succeeded();
    } else {
      sync(store, "--replay", CHANGED).succeeded();
      count(file);
    }
  }

  private void findALostFile() throws IOException {
    for (Content lost : taken) {
      if (lost.isGone && !reused.contains(lost.path)) {
        lost.isGone = false;
        save(lost, ++clock);
        return;
      }
    }
  }

  private void moveTheFolder() throws IOException {
    drop = Files.move(drop, folder.resolve("drop" + ++clock));
    addAgain();
  }

  private void reload() {
    reloaded().succeeded();
  }

  private Cli.Result reloaded() {
    List<Content> own = present(taken);
    Cli.Result result =
        rewound(
            List.of("--reload"),
            taken.stream().anyMatch(it -> it.isGone),
            !own.isEmpty() && taken.stream().anyMatch(it -> it.isOfOther));
    own.forEach(this::apply);
    return result;
  }

  /** The source must ask for exactly the consents that the model expects, and change nothing. */
  private Cli.Result rewound(List<String> first, boolean lacksFiles, boolean hasOtherWriter) {
    List<String> flags = new ArrayList<>(first);
    int before = accepted(store);
    if (lacksFiles) {
      sync(store, flags.toArray(String[]::new)).failed(2, "are gone", "--confirm missing");
      flags.add(MISSING);
    }
    if (hasOtherWriter) {
      sync(store, flags.toArray(String[]::new)).failed(2, "another writer", "--confirm overwrite");
      flags.add(OVERWRITE);
    }
    assertThat(accepted(store)).isEqualTo(before);
    Cli.Result result = sync(store, flags.toArray(String[]::new));
    assertThat(accepted(store)).as("one batch: %s", result.err()).isEqualTo(before + 1);
    return result;
  }

  private void rollBack() throws IOException {
    long version = anyOf(List.copyOf(versions.tailMap(versions.lastKey() - 5).keySet()));
    State then = versions.get(version);
    List<Content> undone = taken.subList(then.files(), taken.size());
    versions.tailMap(version, false).clear();
    int answer = present(undone).isEmpty() ? -1 : random.nextInt(6);
    List<String> flags = new ArrayList<>(List.of("--replay"));
    if (answer == 1 || answer == 2) {
      flags.add("--corrected=" + correct(anyOf(present(undone))).path);
    }
    if (answer == 1) {
      sync(store).failed(2, "has changed");
    }
    json("rollback", store, "--to", version, "--confirm");
    rows = new TreeMap<>(then.rows());
    if (random.nextBoolean()) {
      json("run", store);
      versions.put(versionOf(store), then);
    }
    if (answer == 0) {
      // A rollback to before this one would undo the skip too.
      versions.clear();
      undone.clear();
      syncOther("--skip").succeeded();
      sync(store, "--skip").succeeded();
      return;
    } else if (answer == 1 || answer == 2) {
      sync(store, "--replay").failed(2, "are gone", "as it was", "--corrected");
    } else if (answer == 3) {
      delete(anyOf(present(undone)));
    }
    boolean hasOtherWriter =
        !present(undone).isEmpty()
            && taken.subList(0, then.files()).stream().anyMatch(it -> it.isOfOther);
    rewound(flags, undone.removeIf(it -> it.isGone), hasOtherWriter).succeeded();
    present(undone).forEach(this::apply);
    List<Content> others = undone.stream().filter(it -> it.isOfOther).toList();
    if (!others.isEmpty()) {
      syncOther("--replay").failed(2, "another writer");
    }
    syncOther("--replay", OVERWRITE).succeeded();
    others.forEach(this::apply);
  }

  private void rewindTheChain() {
    boolean rollsBack = random.nextInt(3) > 0;
    if (rollsBack) {
      json(
          "rollback",
          next,
          "--to",
          Math.max(1, versionOf(next) - random.nextInt(1, 3)),
          "--confirm");
      sync(next).failed(2, "paused");
    }
    if (rollsBack && random.nextInt(3) > 0) {
      sync(next, "--replay").succeeded();
    } else {
      sync(next, "--skip").succeeded();
      sync(next, "--reload").succeeded();
    }
  }

  private void deploy(Path target) throws IOException {
    Path jar = folder.resolve(++clock + ".jar");
    // The name of a dropped field cannot be used again.
    String wide = Shop.COLOURED + clock;
    Jars.sizes(jar, !coloured.remove(target) && coloured.add(target) ? wide : Shop.PLAIN);
    json("deploy", target, "--jar", jar);
  }

  private Content land(long time) throws IOException {
    return land(++clock + ".jsonl", time);
  }

  private Content land(String path, long time) throws IOException {
    var file = new Content();
    file.path = path;
    file.items = newItems();
    save(file, time);
    return file;
  }

  private Content correct(Content file) throws IOException {
    file.items = newItems();
    save(file, ++clock);
    return file;
  }

  private void archive(Content file) throws IOException {
    Files.createDirectories(drop.resolve("done"));
    Files.move(drop.resolve(file.path), drop.resolve("done/" + ++clock + ".jsonl"));
    file.isGone = true;
  }

  private void delete(Content file) throws IOException {
    Files.delete(drop.resolve(file.path));
    file.isGone = true;
  }

  private void save(Content file, long time) throws IOException {
    write(file.path, file.items, time);
  }

  private String newItems() {
    return "k%d=%d k%d=%d".formatted(random.nextInt(3), ++clock, random.nextInt(12), ++clock);
  }

  private void count(Content file) {
    taken.add(file);
    apply(file);
  }

  private void apply(Content file) {
    Stream.of(file.items.split(" ", -1))
        .forEach(item -> rows.put(item.substring(0, item.indexOf('=') + 1), item));
  }

  private String expected() {
    return String.join(" ", rows.values());
  }

  private <T> T anyOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private static List<Content> present(List<Content> files) {
    return files.stream().filter(it -> !it.isGone && !it.isOfOther).toList();
  }

  private static long versionOf(Path target) {
    return json("status", target).get("version").asLong();
  }
}
