package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loses each file of a store with a random history in turn, and does what {@code repair} and then
 * {@code restore --salvage} print. Each key must end as in a sound copy, unless it was listed.
 */
@Tag("seeded")
class RandomLostFilesTest {
  private static final List<String> INPUTS = List.of("ordered", "plain");
  private static final int KEYS = 12;
  private static final Pattern NAME = Pattern.compile("'([^']*)'");

  @TempDir Path folder;
  private Random random;
  private Path old;
  private Path backup;
  private Path jar;
  private int copies;
  private int clock = 100;

  /** What the producers would send again, by id. */
  private final Map<String, List<Object>> sent = new HashMap<>();

  /** By input and key: the rows, the quarantines, and the rows after a release and a late line. */
  private record View(
      Map<String, String> rows, Map<String, String> quarantined, Map<String, String> later) {}

  static LongStream seeds() {
    return Seeds.of(1, 16);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsNotListedIsAsInASoundCopy(long seed) throws IOException {
    makeHistory(seed);
    View wanted = viewOf(copyOfOld());
    int salvages = 0;
    for (Path file : Folders.files(old)) {
      String name = old.relativize(file).toString();
      if (Files.size(file) > 0
          && name.matches("(input|state|uploads|jobs|ids|logs/versions)/.*")
          && !isNewestEntry(file)) {
        Path store = copyOfOld();
        Files.delete(store.resolve(name));
        try {
          salvages += recover(store, wanted) ? 1 : 0;
        } catch (AssertionError e) {
          throw new AssertionError("-Dseed=%d, without %s".formatted(seed, name), e);
        }
      }
    }
    assertThat(salvages).isPositive();
  }

  @Test
  void alsoIfTheVersionOfAPendingRollbackIsLost() throws IOException {
    makeHistory(7);
    Path store = copyOfOld();
    Files.delete(store.resolve("logs/versions/0/5"));

    assertThat(recover(store, viewOf(copyOfOld()))).isTrue();
  }

  /** Nothing shows that the newest version's entry ever was there. */
  private boolean isNewestEntry(Path file) {
    return file.startsWith(old.resolve("logs"))
        && file.endsWith(json("status", old).get("version").asText());
  }

  /** Returns whether it took a salvage. */
  private boolean recover(Path store, View wanted) throws IOException {
    Path lists = folder.resolve("lists-" + copies);
    JsonNode repaired = run("repair", store, "--from", backup, "--out", lists, "--json").json();
    for (JsonNode file : repaired.get("lost")) {
      assertThat(backup.resolve(file.asText())).doesNotExist();
    }
    Set<String> listed = new HashSet<>();
    if (!repaired.get("needs_restore").asBoolean()) {
      for (JsonNode keys : repaired.get("resend")) {
        resend(store, keys.get("input").asText(), keys.get("file").asText(), listed);
      }
      if (!repaired.get("lost").isEmpty()) {
        json("run", store, "--mode=full");
        json("clean", store, "--keep=1", "--keep-for=0");
      }
      json("backup", store, folder.resolve("next-" + copies));
      compare(viewOf(store), wanted, listed, Set.of());
      return false;
    }

    Path restored = folder.resolve("restored-" + copies);
    List<Object> restore =
        new ArrayList<>(
            List.of(
                "restore",
                backup,
                restored,
                "--catch-up-from",
                store,
                "--salvage",
                lists,
                "--json"));
    boolean hasIds = !repaired.get("lost").toString().contains("ids/");
    if (hasIds) {
      restore.add("--take-over");
    }
    JsonNode resend = run(restore.toArray()).succeeded().json().path("resend");
    if (!hasIds) {
      // Nothing shows that the backup is of the old store's history, so that cannot be sealed.
      json("restore", backup, restored, "--no-catch-up");
    }
    Set<String> doubted = new HashSet<>();
    for (JsonNode step : resend.path("steps")) {
      if (step.has("command")) {
        List<String> words = new ArrayList<>();
        step.get("command").forEach(it -> words.add(it.asText()));
        Cli.Result result = run(words.toArray());
        assertThat(result.code() == 0 || (words.get(0).equals("release") && !doubted.isEmpty()))
            .as("%s: %s", words, result.err())
            .isTrue();
        continue;
      }
      String task = step.get("task").asText();
      String name = NAME.matcher(task).results().map(it -> it.group(1)).findFirst().orElse("");
      if (task.startsWith("Have the producers")) {
        resend(
            restored, name, lists.resolve("lost-keys.%s.jsonl".formatted(name)).toString(), listed);
      } else if (task.contains("may lack further")) {
        doubted.add(name);
      } else if (task.contains("deployment")) {
        json("deploy", restored, "--jar", jar);
      } else {
        assertThat(sent).as(task).containsKey(name);
        List<Object> words = new ArrayList<>(sent.get(name));
        words.set(1, restored);
        run(words.toArray()).succeeded();
      }
    }
    compare(viewOf(restored), wanted, listed, doubted);
    return true;
  }

  /** Even where order values and quarantines are in doubt, the rows must be right. */
  private static void compare(View found, View wanted, Set<String> listed, Set<String> doubted) {
    Predicate<String> isInDoubt =
        key -> listed.contains(key) || doubted.contains(key.split(" ")[0]);
    assertThat(without(found.rows, listed::contains))
        .isEqualTo(without(wanted.rows, listed::contains));
    assertThat(without(found.quarantined, isInDoubt))
        .isEqualTo(without(wanted.quarantined, isInDoubt));
    assertThat(without(found.later, isInDoubt)).isEqualTo(without(wanted.later, isInDoubt));
    assertThat(listed).as("no way out is to list all").hasSizeLessThan(2 * KEYS);
  }

  private static Map<String, String> without(Map<String, String> all, Predicate<String> isLeftOut) {
    Map<String, String> rest = new TreeMap<>(all);
    rest.keySet().removeIf(isLeftOut);
    return rest;
  }

  private void resend(Path store, String input, String keys, Set<String> listed)
      throws IOException {
    List<String> lines = new ArrayList<>();
    for (JsonNode key : Folders.rows(Path.of(keys))) {
      listed.add(input + " " + key.get("id").asText());
      lines.add(line(key.get("id").asText(), "again", null));
    }
    json("submit", store, "--input", input, write(lines));
  }

  private View viewOf(Path store) throws IOException {
    json("run", store);
    Map<String, String> rows = rowsOf(store);
    Map<String, String> quarantined = new TreeMap<>();
    for (JsonNode record : json("quarantined", store).get("records")) {
      quarantined.put(
          record.get("input").asText() + " " + record.at("/key/id").asText(),
          record.get("reason").asText());
    }
    INPUTS.forEach(input -> json("release", store, "--all", "--input", input));
    json(
        "submit",
        store,
        "--input=ordered",
        write(IntStream.range(0, KEYS).mapToObj(i -> line("k" + i, "late", 104)).toList()));
    json("run", store);
    return new View(rows, quarantined, rowsOf(store));
  }

  private static Map<String, String> rowsOf(Path store) {
    Map<String, String> rows = new TreeMap<>();
    for (String input : INPUTS) {
      run("get", store, input)
          .lines()
          .forEach(
              row ->
                  rows.put(
                      input + " " + row.get("id").asText(),
                      "%.9s".formatted(row.get("text").asText())));
    }
    return rows;
  }

  private void makeHistory(long seed) throws IOException {
    random = new Random(seed * 7919 + 1);
    old = folder.resolve("old");
    backup = folder.resolve("backup");
    Jars.stock(jar = folder.resolve("first.jar"), "first");
    json("init", old, "--pipeline=com.example.Stock", "--jar", jar, "--partitions=3");
    sendLines(true);
    json("run", old);
    steps(2, true);
    steps(random.nextInt(2), false);
    json("backup", old, backup);
    if (random.nextBoolean()) {
      Jars.stock(jar = folder.resolve("second.jar"), "second");
      json("deploy", old, "--jar", jar);
    }
    steps(4, true);
    steps(2, false);
    sendLines(false);
  }

  private void steps(int count, boolean publishes) throws IOException {
    for (int i = 0; i < count; i++) {
      String input = INPUTS.get(random.nextInt(2));
      switch (random.nextInt(8)) {
        case 0, 1 ->
            send(
                "quarantine", "--input", input, "k" + random.nextInt(KEYS), "--reason", "why " + i);
        case 2 -> send("release", "--input", input, "--all");
        case 3 ->
            send(
                "rollback",
                "--confirm",
                "--to",
                1 + random.nextInt(json("status", old).get("version").asInt()));
        default -> {}
      }
      sendLines(random.nextInt(5) == 0);
      if (publishes) {
        json("run", old, random.nextInt(6) == 0 ? "--mode=full" : "--mode=incremental");
      }
    }
  }

  private void sendLines(boolean isSnapshot) throws IOException {
    List<Object> options = new ArrayList<>();
    for (String input : INPUTS) {
      List<String> lines = new ArrayList<>();
      for (int i = 0; i < (isSnapshot ? 2 * KEYS : 3); i++) {
        byte[] text = new byte[random.nextInt(3) == 0 ? 2000 : 8];
        random.nextBytes(text);
        lines.add(
            line(
                "k" + random.nextInt(KEYS),
                random.nextInt(4) == 0 ? null : HexFormat.of().formatHex(text),
                clock));
      }
      options.addAll(List.of("--into", input + "=" + write(lines)));
    }
    clock++;
    if (isSnapshot) {
      options.addAll(List.of("--snapshot-of", INPUTS.get(random.nextInt(2)), "--confirm"));
    }
    send("submit", options.toArray());
  }

  /** A quarantine of a key without a record is refused, which does no harm. */
  private void send(String command, Object... options) {
    String id = "b" + sent.size();
    List<Object> words = new ArrayList<>(List.of(command, old, "--id", id));
    words.addAll(List.of(options));
    sent.put(id, words);
    Cli.Result result = run(words.toArray());
    assertThat(result.code() == 0 || command.equals("quarantine")).as(result.err()).isTrue();
  }

  private static String line(String key, String text, Integer seen) {
    return "{\"id\": \"%s\", \"seen\": %s, %s}"
        .formatted(
            key,
            seen == null ? null : "\"" + Instant.ofEpochSecond(seen) + "\"",
            text == null ? "\"deleted\": true" : "\"text\": \"" + text + "\"");
  }

  private Path write(List<String> lines) throws IOException {
    return Files.write(Files.createTempFile(folder, "lines", ".jsonl"), lines);
  }

  private Path copyOfOld() throws IOException {
    Path copy = folder.resolve("copy-" + ++copies);
    Folders.copy(old, copy);
    return copy;
  }
}
