package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.cli.Twins.Pair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two stores get the same random commands, and one is again and again replaced by its restore: with
 * the same or other partitions. The twin is the oracle, so a new feature costs one more action
 * here. Replay one case with {@code -Dseed=N}.
 */
@Tag("seeded")
class RandomTwinsTest {
  private static final int MOVES = 3;
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f");
  private static final String IN_DOUBT = "the line may be late, or of a new record";

  private static Path jar;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final List<List<Object>> sent = new ArrayList<>();
  private final List<String> docs = new ArrayList<>();

  /** The keys that an accepted snapshot of the docs has lacked. */
  private final Set<String> lacked = new HashSet<>();

  /** The versions that both stores have. */
  private final List<Pair<Long>> versions = new ArrayList<>();

  private Random random;
  private Twins twins;
  private int step;
  private String order;

  /** Whether a pending batch may be a rollback, or repeat a large record. */
  private boolean mayDependOnAVersion;

  @BeforeAll
  static void compileTheJob(@TempDir Path jars) throws IOException {
    jar = jars.resolve("catalog.jar");
    Jars.catalog(jar);
  }

  static LongStream seeds() {
    return Seeds.of(3, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoredStoreEqualsItsTwin(long seed) throws IOException {
    random = new Random(seed * 7919);
    twins = new Twins(folder);
    order = anyOrder();
    try {
      begin();
      for (int move = 0; move < MOVES; move++) {
        actAWhile();
        move(folder.resolve("backup" + move));
      }
      actAWhile();
      settle();
      twins.assertSinksCatchUp();
      twins.one("verify", twins.stores().moving()).succeeded();
    } catch (AssertionError e) {
      throw new AssertionError("Seed %d: %s%n%s".formatted(seed, e.getMessage(), twins.trace()), e);
    }
  }

  private void begin() throws IOException {
    Pair<Path> stores = twins.stores();
    Files.createDirectories(folder.resolve("sent"));
    Path drop = Files.createDirectories(folder.resolve("drop"));
    twins
        .both(
            "init",
            stores,
            "--pipeline=com.example.Catalog",
            "--jar",
            jar,
            "--partitions=2",
            "--param=order=" + order)
        .succeeded();
    twins
        .both(
            "source", "add", stores, "in", "--from", drop, "--input=docs", "--option=repeats=take")
        .succeeded();
    twins.both("sink", "add", stores, "out", "--to", twins.sinks()).succeeded();
    Path first =
        Files.writeString(
            folder.resolve("sent/first.jsonl"),
            "{\"id\": \"a\", \"text\": \"x\", \"at\": 0, \"seen\": 0}\n");
    sent.add(List.of("--id=first", first, "--input=docs"));
    twins.both("submit", stores, sent.get(0)).succeeded();
    settle();
  }

  private void actAWhile() throws IOException {
    for (int left = random.nextInt(2, 12); left > 0; left--) {
      act();
    }
  }

  /** A command may be refused, if both stores refuse it. */
  private void act() throws IOException {
    Pair<Path> stores = twins.stores();
    String id = "--id=step" + ++step;
    switch (random.nextInt(25)) {
      case 0, 1, 2 ->
          run(anyOf(List.of(), List.of("--mode=full"), List.of("--on-poison=quarantine")));
      case 3, 4, 5 -> settle();
      case 6, 7, 8 -> landAFile();
      case 9, 10 -> rollBack(id);
      case 11, 12 -> twins.both(anyOf("quarantine", "release"), stores, "--input=docs", key(), id);
      case 13, 14, 15 -> deploy();
      case 16 -> twins.both("cancel", stores, "--deployment");
      case 17 -> send(sent.get(random.nextInt(sent.size())));
      case 18 -> twins.assertSinksCatchUp();
      default -> submit();
    }
  }

  private void submit() throws IOException {
    String id = "step" + step;
    List<Object> words = new ArrayList<>(List.of("--id", id));
    words.addAll(oneIn(7) ? List.of("--snapshot", "--confirm") : List.of());
    if (oneIn(4)) {
      words.add("--into");
      for (String input : List.of("docs", "prices")) {
        words.add(input + "=" + write("sent/%s/%s/lines.jsonl".formatted(id, input), input));
      }
    } else {
      String input = anyOf("docs", "docs", "prices");
      words.addAll(List.of(write("sent/" + id + ".jsonl", input), "--input", input));
    }
    send(words);
    sent.add(words);
  }

  private void send(List<Object> words) throws IOException {
    if (twins.both("submit", twins.stores(), words).code() != 0 || !words.contains("--snapshot")) {
      return;
    }
    Path joint = folder.resolve("sent/%s/docs/lines.jsonl".formatted(words.get(1)));
    Path file = words.contains("docs") ? folder.resolve("sent/" + words.get(1) + ".jsonl") : joint;
    if (Files.exists(file)) {
      Set<String> own =
          Folders.rows(file).stream().map(it -> it.get("id").asText()).collect(toSet());
      KEYS.stream().filter(key -> !own.contains(key)).forEach(lacked::add);
    }
  }

  private void landAFile() throws IOException {
    Path file = write("drop/%04d.jsonl".formatted(step), "docs");
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * step));
    if (sync(file).code() != 0) {
      mayDependOnAVersion = true;
      if (anyOf(false, false, true) || !replays()) {
        sync(file, "--skip").succeeded();
        versions.clear(); // So that a later replay has only the newest files.
      }
    }
  }

  /** If a line of the newest file is in doubt, its producer says that the records are new. */
  private Cli.Result sync(Path newest, String... answer) throws IOException {
    Pair<Cli.Result> sync =
        twins.resultsOf("source", "sync", twins.stores(), "in", List.of(answer));
    if (!isInDoubt(sync)) {
      return sync.staying();
    }
    Files.writeString(newest, withoutOrderValues(Files.readString(newest)));
    Files.setLastModifiedTime(newest, FileTime.fromMillis(1000L * step));
    return twins.both("source", "sync", twins.stores(), "in");
  }

  /** Returns false if a snapshot has since left a line in doubt. Any other refusal fails. */
  private boolean replays() {
    Pair<Cli.Result> replay =
        twins.resultsOf("source", "sync", twins.stores(), "in", "--replay", "--confirm=overwrite");
    if (isInDoubt(replay)) {
      return false;
    }
    replay.staying().succeeded();
    return true;
  }

  /** Both stores must agree, and only a snapshot that lacked its key may leave a line in doubt. */
  private boolean isInDoubt(Pair<Cli.Result> syncs) {
    Pair<Boolean> doubts = syncs.map(sync -> sync.err().contains(IN_DOUBT));
    assertThat(doubts.moving()).as("a line in doubt").isEqualTo(doubts.staying());
    if (doubts.staying()) {
      assertThat(order).isNotEmpty();
      for (Cli.Result sync : List.of(syncs.staying(), syncs.moving())) {
        assertThat(sync.err().replaceFirst("(?s).*has deleted the key (\\w+),.*", "$1"))
            .isIn(lacked);
      }
    }
    return doubts.staying();
  }

  private static String withoutOrderValues(String lines) {
    return lines.replaceAll("\"(at|seen)\": \\d+", "\"$1\": null");
  }

  private void rollBack(String id) {
    if (!versions.isEmpty()) {
      Pair<Long> to = versions.get(Math.max(0, versions.size() - random.nextInt(1, 5)));
      twins.both("rollback", twins.stores(), "--to", to, "--confirm", id);
      mayDependOnAVersion = true;
    }
  }

  private void deploy() throws IOException {
    List<String> parameters =
        List.of(
            "--param=order=" + (oneIn(6) ? anyOrder() : order),
            "--param=wide=" + oneIn(2),
            "--param=fixed=" + oneIn(4));
    twins.both("deploy", twins.stores(), "--jar", jar, parameters);
    if (oneIn(2)) {
      settle();
    }
  }

  private Pair<Cli.Result> run(List<String> options) throws IOException {
    Pair<Cli.Result> results = twins.resultsOf("run", twins.stores(), options);
    twins.assertEqual();
    if (results.staying().code() == 0) {
      versions.add(twins.stores().map(store -> json("status", store).get("version").asLong()));
    }
    return results;
  }

  /** Publishes all: quarantines poison records, approves holds, and replaces a job that fails. */
  private void settle() throws IOException {
    Pair<Path> stores = twins.stores();
    for (int tries = 0; ; tries++) {
      assertThat(tries).as("tries to publish").isLessThan(8);
      Pair<Cli.Result> results = run(List.of("--on-poison=quarantine"));
      String failure = results.staying().err();
      if (results.staying().code() == 0) {
        mayDependOnAVersion = false;
        return;
      } else if (failure.contains("--hold ")) {
        Pair<String> hold = results.map(it -> it.err().replaceFirst("(?s).*--hold (\\w+).*", "$1"));
        twins.both("approve", stores, "--hold", hold).succeeded();
      } else if (failure.contains("more than half")) {
        deployTheFixedJob();
      } else {
        twins.both("cancel", stores, "--deployment").succeeded();
      }
    }
  }

  /** A field that an earlier deployment has dropped cannot come back. */
  private void deployTheFixedJob() throws IOException {
    List<String> job = List.of("--jar=" + jar, "--param=order=" + order, "--param=fixed=true");
    Cli.Result wide = twins.both("deploy", twins.stores(), job, "--param=wide=true");
    if (wide.err().contains("the field 'tag' was dropped")) {
      twins.both("deploy", twins.stores(), job, "--param=wide=false").succeeded();
    } else {
      wide.succeeded();
    }
  }

  /** Returns whether the backup has the same partitions, and so can catch up. */
  private boolean backUp(Path backup) throws IOException {
    Path store = twins.stores().moving();
    if (!oneIn(4)) {
      twins.one("backup", store, backup).succeeded();
      return true;
    }
    // Such a copy publishes a pending rollback or marker by itself, and has one version.
    String partitions = "--partitions=" + anyOf(3, 5, 7);
    if (mayDependOnAVersion) {
      settle();
    }
    twins.one("backup", store, backup, partitions).succeeded();
    versions.clear();
    return false;
  }

  private void move(Path backup) throws IOException {
    boolean catchesUp = backUp(backup);
    restoreWhatVerifyPasses(backup);
    if (catchesUp) {
      actAWhile();
    }
    Path restored = Path.of(backup + "-restored");
    if (catchesUp && oneIn(3)) {
      restore(backup, restored, List.of());
      twins
          .one("submit", restored, write("stray.jsonl", "prices"), "--input=prices")
          .failed(1, "--take-over");
      actAWhile();
    }
    restore(backup, restored, List.of("--take-over"));
    twins
        .one("submit", twins.stores().moving(), write("stray.jsonl", "prices"), "--input=prices")
        .failed(1, "sealed");
    twins.moveTo(restored);
    if (catchesUp) {
      twins.assertEqual();
    } else {
      run(List.of());
    }
  }

  /**
   * Mostly, the old store has damage in all that the backup has. A second flip undoes the first.
   */
  private void restore(Path backup, Path restored, List<String> options) throws IOException {
    Path old = twins.stores().moving();
    List<Path> lost = new ArrayList<>(oneIn(3) ? List.of() : Folders.bySize(old.resolve("input")));
    lost.removeIf(it -> !Files.exists(backup.resolve(old.relativize(it))));
    for (Path file : lost) {
      Folders.damage(file);
    }
    twins.one("restore", backup, restored, "--catch-up-from", old, options).succeeded();
    for (Path file : lost) {
      Folders.damage(file);
    }
    twins.assertShowsWhatWasPublished(restored);
  }

  /** Flips bits, and keeps those that {@code verify} passes. They must then make no difference. */
  private void restoreWhatVerifyPasses(Path backup) throws IOException {
    twins.one("verify", backup).succeeded();
    var copies = new Pair<>(Path.of(backup + "-sound"), Path.of(backup + "-damaged"));
    twins.one("restore", backup, copies.staying(), "--no-catch-up").succeeded();
    List<Path> passed = new ArrayList<>();
    for (String top : List.of("ids", "uploads", "input", "jobs", "logs")) {
      // Files have random names, so a seed chooses among them by size.
      List<Path> files = Folders.bySize(backup.resolve(top));
      int place = (int) (random.nextDouble() * files.size());
      // Few files of the input are needed by a pending batch alone, so one draw would miss them.
      boolean triesAll = top.equals("input") && mayDependOnAVersion;
      for (Path file : triesAll ? files : files.stream().skip(place).limit(1).toList()) {
        Folders.flipABit(file);
        if (Cli.run("verify", backup).code() == 0) {
          twins.note("damaged " + file);
          passed.add(file);
        } else {
          Folders.flipABit(file);
        }
      }
    }
    twins.one("restore", backup, copies.moving(), "--no-catch-up").succeeded();
    twins.both("source", "sync", copies, "in");
    twins.both("run", copies, "--on-poison=quarantine");
    twins.assertEqual(copies);
    for (Path file : passed) {
      Folders.flipABit(file);
    }
  }

  private Path write(String name, String input) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.write(
        file, Stream.generate(() -> line(input)).limit(random.nextInt(1, 6)).toList());
  }

  /** A large record that comes again is stored as a marker. */
  private String line(String input) {
    String start =
        "{\"id\": \"%s\", \"at\": %d, \"seen\": %d, "
            .formatted(key(), step / 4 + random.nextInt(6), step / 4 + random.nextInt(6));
    if (oneIn(5)) {
      return start + "\"deleted\": true}";
    } else if (input.equals("prices")) {
      return start + "\"cents\": %d}".formatted(oneIn(8) ? 0 : 1 + step);
    } else if (!docs.isEmpty() && oneIn(3)) {
      mayDependOnAVersion = true;
      return docs.get(Math.max(0, docs.size() - random.nextInt(1, 7)));
    }
    byte[] bytes = new byte[anyOf(2, 2, 700, 4000)];
    random.nextBytes(bytes);
    String text = oneIn(10) ? "boom" : HexFormat.of().formatHex(bytes);
    docs.add(start + "\"text\": \"%s\", \"tag\": \"%s\"}".formatted(text, anyOf("p", "q")));
    return docs.get(docs.size() - 1);
  }

  private String anyOrder() {
    return anyOf("", "at", "seen");
  }

  private String key() {
    return KEYS.get(random.nextInt(KEYS.size()));
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  @SafeVarargs
  private <T> T anyOf(T... all) {
    return all[random.nextInt(all.length)];
  }
}
