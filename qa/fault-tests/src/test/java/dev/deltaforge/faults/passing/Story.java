package dev.deltaforge.faults.passing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.oracle.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The random work of producers and an operator, and a model of its outcome. The model knows nothing
 * of full disks and late copies, since those must change no outcome.
 */
final class Story {
  /** What happens in one step. */
  enum Act {
    ORDERS,
    FEES,
    FILE,
    RELOAD,
    ROLLBACK,
    QUARANTINE,
    HOLD,
    BAD_BATCH,
    DEPLOYMENT,
    NEW_SOURCE,
    NEW_SINK
  }

  private final Map<String, Integer> orders = new TreeMap<>();
  private final Map<String, Map<String, Integer>> inputs =
      Map.of("orders", orders, "fees", new TreeMap<>());
  private final Map<String, Integer> ofFiles = new TreeMap<>();
  private final Servers servers;
  private final Postgres postgres;
  private final Requests requests;
  private final Random random;
  private final Path drop;
  private int rate = 1;
  private int count;

  Story(Servers servers, Postgres postgres, Requests requests, Random random, Path drop) {
    this.servers = servers;
    this.postgres = postgres;
    this.requests = requests;
    this.random = random;
    this.drop = drop;
  }

  void begin() throws IOException {
    Files.createDirectories(drop);
    addSource();
    addSink();
    landAFile();
    submit("fees", entries());
    check();
  }

  void take(Act act) throws IOException {
    switch (act) {
      case ORDERS -> submit("orders", entries());
      case FEES -> submit("fees", entries());
      case FILE -> landAFile();
      case RELOAD -> reload();
      case ROLLBACK -> undoAMistake();
      case QUARANTINE -> quarantineAndRelease();
      case HOLD -> meetAHold();
      case BAD_BATCH -> expect(400, "PUT /inputs/fees/batches/" + ++count, "{\"id\": []}\n");
      case DEPLOYMENT -> deploy();
      case NEW_SOURCE -> replace("/sources/files", this::addSource);
      case NEW_SINK -> replace("/sinks/db", this::addSink);
    }
    publish();
  }

  /** The sink must catch up by itself. */
  void check() {
    publish();
    assertThat(call("GET /quarantined").findValues("key")).as("the quarantine").isEmpty();
    assertThat(call("GET /sources").findValuesAsText("name")).contains("files");
    assertThat(call("GET /sinks").findValuesAsText("name")).contains("db");
    for (String table : inputs.keySet()) {
      Map<String, Integer> expected = expected(table);
      assertThat(published(table)).as(table).isEqualTo(expected);
      var unused = Clock.within(Requests.LONGEST_STALL, () -> inTheSink(table).equals(expected));
      assertThat(inTheSink(table)).as("the sink's " + table).isEqualTo(expected);
    }
  }

  private void landAFile() throws IOException {
    Map<String, Integer> entries = entries();
    Path file = Files.writeString(drop.resolveSibling(count + ".jsonl"), lines(entries));
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * count));
    Files.move(file, drop.resolve(file.getFileName()));
    call("POST /sources/files/syncs");
    ofFiles.putAll(entries);
    orders.putAll(entries);
  }

  private void reload() {
    call("POST /sinks/db/syncs?reload=true");
    call("POST /sources/files/syncs?reload=true&confirm=overwrite");
    orders.putAll(ofFiles);
    submit("orders", Map.of(anyKeyOf(ofFiles), ++count));
  }

  private void undoAMistake() {
    long version = publish();
    call("PUT /inputs/orders/batches/" + ++count, lines(entries()));
    call("PUT /rollbacks/" + ++count + "?confirm=true&to=" + version);
    call("POST /sources/files/syncs?replay=true");
  }

  private void quarantineAndRelease() {
    String key = anyKeyOf(orders);
    call("PUT /inputs/orders/quarantines/" + ++count + "?key=" + key);
    publish();
    assertThat(published("orders")).doesNotContainKey(key);
    call("PUT /inputs/orders/releases/" + ++count + "?key=" + key);
  }

  private void meetAHold() {
    Map<String, Integer> before = expected("orders");
    submit("orders", Map.of("refund", -(++count)));
    expect(409, "POST /runs", "");
    assertThat(published("orders")).as("held orders").isEqualTo(before);
    if (random.nextBoolean()) {
      String refusal = requests.send("POST /runs", "").body();
      call("PUT /approvals/" + refusal.replaceFirst("(?s).*--hold (\\w+).*", "$1"));
      check();
    }
    submit("orders", Map.of("refund", ++count));
  }

  /** A run that is turned away ends the fault, so the build first gets some time to meet that. */
  private void deploy() {
    servers.deploy(++rate);
    Clock.pause(3000);
    submit("orders", entries());
    publish();
    requests.cure();
    var unused =
        Clock.within(Requests.LONGEST_STALL, () -> published("fees").equals(expected("fees")));
  }

  /** A removal whose answer was lost finds nothing to remove when it is repeated. */
  private void replace(String connector, Runnable add) {
    assertThat(requests.send("DELETE " + connector, "").status()).isIn(200, 404);
    add.run();
  }

  private void addSource() {
    call("PUT /sources/files", Json.write(Map.of("url", drop.toString(), "input", "orders")));
  }

  private void addSink() {
    call("PUT /sinks/db", Json.write(Map.of("url", postgres.url())));
  }

  private void submit(String input, Map<String, Integer> entries) {
    call("PUT /inputs/" + input + "/batches/" + ++count, lines(entries));
    inputs.get(input).putAll(entries);
  }

  private long publish() {
    return call("POST /runs").get("version").asLong();
  }

  private Map<String, Integer> expected(String table) {
    return Map.copyOf(Maps.transformValues(inputs.get(table), amount -> amount * rate));
  }

  private Map<String, Integer> published(String table) {
    return amounts(call("GET /tables/" + table + "/rows").get("rows"));
  }

  private Map<String, Integer> inTheSink(String table) {
    return amounts(postgres.rows(table).stream().map(Json::parse).toList());
  }

  private JsonNode call(String request) {
    return call(request, "");
  }

  private JsonNode call(String request, String body) {
    return requests.send(request, body).json();
  }

  private void expect(int status, String request, String body) {
    var answer = requests.send(request, body);
    assertThat(answer.status()).as(answer.body()).isEqualTo(status);
  }

  private Map<String, Integer> entries() {
    Map<String, Integer> entries = new TreeMap<>();
    random.ints(3, 0, 8).forEach(key -> entries.put("k" + key, ++count));
    return entries;
  }

  private String anyKeyOf(Map<String, Integer> entries) {
    return List.copyOf(entries.keySet()).get(random.nextInt(entries.size()));
  }

  private static Map<String, Integer> amounts(Iterable<JsonNode> rows) {
    return Maps.transformValues(
        Maps.uniqueIndex(rows, row -> row.get("id").asText()), row -> row.get("amount").asInt());
  }

  private static String lines(Map<String, Integer> entries) {
    return entries.entrySet().stream()
        .map(it -> Json.write(Map.of("id", it.getKey(), "amount", it.getValue())) + "\n")
        .collect(Collectors.joining());
  }
}
