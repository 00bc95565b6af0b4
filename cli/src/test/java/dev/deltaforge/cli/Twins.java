package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Two stores of {@code com.example.Catalog} that get the same commands, and must stay equal. */
final class Twins {
  private static final List<String> TABLES = List.of("docs", "prices", "free");

  /** What the store that stays has, and what the one that moves has in its place. */
  record Pair<T>(T staying, T moving) {
    <R> Pair<R> map(Function<T, R> function) {
      return new Pair<>(function.apply(staying), function.apply(moving));
    }
  }

  private final Path folder;
  private final List<String> trace = new ArrayList<>();
  private final Set<List<String>> published = new HashSet<>();
  private final Pair<String> sinks;
  private Pair<Path> stores;

  Twins(Path folder) {
    this.folder = folder;
    stores = new Pair<>(folder.resolve("staying"), folder.resolve("moving"));
    sinks = stores.map(store -> MapSink.PREFIX + store);
  }

  Pair<Path> stores() {
    return stores;
  }

  Pair<String> sinks() {
    return sinks;
  }

  void moveTo(Path restored) {
    stores = new Pair<>(stores.staying(), restored);
  }

  /** Runs a command for each half of its pairs, and requires that both end alike. */
  Cli.Result both(Object... words) {
    return resultsOf(words).staying();
  }

  /** As {@link #both}, with each store's result. */
  Pair<Cli.Result> resultsOf(Object... words) {
    Cli.Result staying = one(half(words, Pair::staying));
    Cli.Result moving = one(half(words, Pair::moving));
    assertThat(moving.code()).as("the exit code").isEqualTo(staying.code());
    return new Pair<>(staying, moving);
  }

  /** Runs a command, and notes it in the trace. A list stands for its items. */
  Cli.Result one(Object... words) {
    Cli.Result result = Cli.run(flat(words).toArray());
    String command = flat(words).map(String::valueOf).collect(Collectors.joining(" "));
    trace.add(
        result.code() == 0
            ? command
            : "%s -> %.400s"
                .formatted(
                    command,
                    result.err().replaceAll("(?m)^(Running|Reading|Building).*\n", "").strip()));
    assertThat(result.err()).doesNotContain("Unexpected failure");
    return result;
  }

  void note(String event) {
    trace.add(event);
  }

  String trace() {
    return String.join("\n", trace).replace(folder + "/", "");
  }

  void assertEqual() throws IOException {
    assertEqual(stores);
    published.add(records(stores.staying()));
  }

  void assertEqual(Pair<Path> pair) throws IOException {
    assertThat(view(pair.moving())).containsAllEntriesOf(view(pair.staying()));
  }

  /** A replay may lag, and may show an earlier input through the newest job. */
  void assertShowsWhatWasPublished(Path restored) {
    assertThat(records(restored)).as("what the restored store shows").isIn(published);
  }

  void assertSinksCatchUp() {
    both("sink", "sync", stores, "out").succeeded();
    for (String table : TABLES) {
      assertThat(sinks.map(url -> MapSink.rows(url, table)))
          .as("the sinks' " + table)
          .isEqualTo(stores.map(store -> Set.copyOf(Cli.run("get", store, table).lines())));
    }
  }

  /** Returns the rows without the field that depends on the job. */
  private static List<String> records(Path store) {
    return TABLES.stream()
        .flatMap(table -> rows(store, table).stream())
        .map(row -> row.replaceFirst(",\"note\".*", ""))
        .toList();
  }

  private Map<String, List<String>> view(Path store) throws IOException {
    Map<String, List<String>> view = new TreeMap<>();
    TABLES.forEach(table -> view.put(table, rows(store, table)));
    Path out = Files.createTempDirectory(folder, "export");
    Cli.json("export", store, "--input=docs", "--input=prices", "--out", out, "--confirm");
    List<JsonNode> lines = new ArrayList<>();
    for (Path file : Folders.files(out)) {
      lines.addAll(file.toString().endsWith(".jsonl") ? Folders.rows(file) : List.of());
    }
    view.put("inputs", sorted(lines));
    view.put("quarantined", sorted(Cli.json("quarantined", store).findValues("key")));
    return view;
  }

  private static List<String> rows(Path store, String table) {
    return sorted(Cli.run("get", store, table).lines());
  }

  private static List<String> sorted(List<JsonNode> rows) {
    return rows.stream().map(JsonNode::toString).sorted().toList();
  }

  private static Object[] half(Object[] words, Function<Pair<?>, Object> side) {
    return flat(words).map(it -> it instanceof Pair<?> pair ? side.apply(pair) : it).toArray();
  }

  private static Stream<Object> flat(Object[] words) {
    return Stream.of(words).flatMap(it -> it instanceof List<?> all ? all.stream() : Stream.of(it));
  }
}
