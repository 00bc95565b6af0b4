package dev.deltaforge.connectors;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.connectors.Library.Book;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What every sink must do, against a real server. The time limit only turns a hang into a failure.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("ordered")
abstract class SinkContract<S extends TargetServer> {
  private static final AtomicInteger SINKS = new AtomicInteger();

  record ByText(String text, String id) {}

  record Sized(String id, long size, String text) {}

  record Priced(Optional<BigDecimal> price, String id) {}

  record Total(long books) {}

  enum Colour {
    RED
  }

  record Typed(
      String id,
      boolean flag,
      int small,
      float single,
      double wide,
      BigDecimal exact,
      LocalDate day,
      Instant time,
      UUID uuid,
      byte[] bytes,
      Colour colour,
      Optional<String> none,
      List<Book> list,
      Map<String, Long> map) {}

  S server;
  Path folder;
  Library library;
  Gate gate;

  /** The sink's name, and the prefix of its tables. */
  String name;

  abstract S start(Path home) throws Exception;

  @BeforeAll
  void startServer(@TempDir Path home) throws Exception {
    server = start(home);
  }

  @AfterAll
  void stopServer() throws Exception {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void makeStore(@TempDir Path temporary) throws IOException {
    folder = temporary;
    library = new Library(folder);
    gate = new Gate(server.port);
    name = "s" + SINKS.incrementAndGet() + "_";
  }

  @AfterEach
  void closeStore() throws IOException {
    library.close();
    gate.close();
  }

  @Test
  void aSinkWithAnotherPrefixLeavesTheEarlierTablesAlone() throws Exception {
    library.publish("a", "red");
    library.service.addConnector(
        new ConnectorSpec(
            ConnectorSpec.Kind.SINK,
            name,
            server.url(gate.port()),
            List.of(),
            Map.of(),
            Map.of("prefix", name + "live_")),
        null);
    sync(false);
    library.service.removeConnector(ConnectorSpec.Kind.SINK, name);

    add();
    sync(false);

    compare();
    assertThat(server.rows(name + "live_books")).hasSize(1);
  }

  @Test
  void followsUpsertsDeletesAndRollbacksOfAwkwardText() throws Exception {
    String injection = "'); DROP TABLE %sbooks; -- \\. \\N \"\t\r\n ? $1 é😀".formatted(name);
    add();
    library.publish("a", "red hen", "", "empty key", injection, injection);
    syncAndCompare();
    library.publish("a", "grey hen", "", null, "sha256:0", "b");
    syncAndCompare();
    library.publish(noise(400), "a long key", injection, null);
    syncAndCompare();
    sync(/* reload= */ true);
    library.service.rollBack("back", 1, true);
    library.publish("c", "hen");
    syncAndCompare();
  }

  @Test
  void takesKeysAsLongAsTheLongestUrl() throws Exception {
    String url = noise(30_000);
    add();
    library.publish("a", "red");
    syncAndCompare();
    library.publish(url + 1, "red", url + 2, "hen", "x".repeat(1 << 20), "fox");
    syncAndCompare();
    library.publish(url + 1, null, url + 2, "grey");
    syncAndCompare();
    server.drop(name + "books");
    syncAndCompare();
  }

  @Test
  void aProcessThatWakesWithRowsInHandUndoesNothing() throws Exception {
    add();
    library.publish("a", "usual", "b", "stays");
    syncAndCompare();

    assertThat(overtakeAt(this::holdOnceRowsAreSent, 0, /* reloads= */ false, /* wakes= */ true))
        .isTrue();
  }

  @ParameterizedTest
  @Tag("long")
  @CsvSource({"false,true", "false,false", "true,true", "true,false"})
  void aProcessThatFreezesOrDiesAtAnyMessageUndoesNothing(boolean reloads, boolean wakes)
      throws Exception {
    add();
    library.publish("a", "usual", "b", "stays");
    syncAndCompare();
    int message = 0;
    while (overtakeAt(message, reloads, wakes)) {
      message++;
    }
    assertThat(message).isGreaterThan(8);
    library.publish("n", "last");
    syncAndCompare();
  }

  @Test
  void aServerThatIsKilledInTheMiddleOfAStepCatchesUp() throws Exception {
    add();
    library.publish("a", "red");
    syncAndCompare();
    library.publish("a", "grey", "b", "hen");
    Gate.Hold hold = holdOnceRowsAreSent();
    CompletableFuture<?> cut = CompletableFuture.runAsync(() -> sync(false));
    hold.reached().join();

    server.kill();
    hold.isDelivered().complete(false);
    assertThatThrownBy(cut::join).hasMessageContaining(name);
    assertThat(library.service.connectors(ConnectorSpec.Kind.SINK).get(0).failure()).isNotNull();
    library.publish("a", "red");
    server.start();

    syncAndCompare();
  }

  @Test
  void largeChangesAreWrittenByTasksAndCountOnceIfThoseRunTwice() throws Exception {
    add(Map.of(), Map.of("writers", "4"));
    for (int round = 0; round < 2; round++) {
      library.publish(
          IntStream.range(0, 4000)
              .boxed()
              .flatMap(i -> Stream.of("b" + i, noise(2)))
              .toArray(String[]::new));
      syncAndCompare();
      assertThat(library.stages.getAndSet(0)).isPositive();
    }
  }

  @Test
  void followsAJobThatChangesAddsAndDropsTables() throws Exception {
    add();
    library.publish("a", "1.5", "b", "none");
    syncAndCompare();
    library.deploy(
        "other",
        (pipeline, books) -> {
          pipeline.output("books", books.map(Sized.class, SinkContract::sized), "id", "size");
          pipeline.output(
              "total", books.groupAll().aggregate("all", Total.class, Reducers.count()));
          pipeline.output("prices", books.map(Priced.class, SinkContract::priced), "price");
        });
    library.publish("c", "2");
    syncAndCompare();
    library.publish("a", "1.50", "b", null, "d", "none", "e", "3");
    syncAndCompare();
    library.publish("a", null, "c", null, "d", null, "e", null);
    syncAndCompare();
  }

  @Test
  void sendsOnlyTheChosenFields() throws Exception {
    library.deploy(
        "sized",
        (pipeline, books) ->
            pipeline.output("books", books.map(Sized.class, SinkContract::sized), "id"));
    add(Map.of("books", List.of("size")), Map.of());
    library.publish("a", "red", "b", "hen");
    sync(false);
    library.publish("a", "fox", "b", "goose");
    sync(false);

    assertThat(server.rows(name + "books"))
        .map(JsonNode::toString)
        .containsExactlyInAnyOrder("{\"id\":\"a\",\"size\":3}", "{\"id\":\"b\",\"size\":5}");
  }

  @Test
  void aKeyThatGetsASecondRowStopsTheSinkUntilALaterVersionMendsIt() throws Exception {
    library.deploy(
        "texts",
        (pipeline, books) ->
            pipeline.output(
                "texts", books.map(ByText.class, it -> new ByText(it.text(), it.id())), "text"));
    add();
    library.publish("a", "red");
    syncAndCompare();
    library.publish("b", "red", "c", "blue");

    assertThatThrownBy(() -> sync(false))
        .hasMessageContainingAll("'texts' is not unique", "{\"text\":\"red\"}");

    library.publish("b", null);
    syncAndCompare();
  }

  @Test
  void aRestoredStoreReplacesTheOtherHistory() throws Exception {
    add();
    library.publish("a", "red");
    library.store.copyTo(new LocalStorage(folder.resolve("copy/store")));
    library.publish("a", "grey", "b", "lost");
    syncAndCompare();
    library.close();

    library = new Library(folder.resolve("copy"));
    syncAndCompare();
    library.publish("c", "new");
    syncAndCompare();
  }

  @Test
  void aTableThatSomebodyDropsIsLoadedAgain() throws Exception {
    add();
    library.publish("a", "red");
    syncAndCompare();
    server.drop(name + "words");
    syncAndCompare();
  }

  @Test
  void neverTouchesATableThatItDidNotMake() throws Exception {
    server.createForeign(name + "words");
    add();
    library.publish("a", "red");

    assertThatThrownBy(() -> sync(false)).hasMessageContaining("did not make");

    assertThat(server.rows(name + "words")).map(JsonNode::toString).containsExactly("{\"mine\":1}");
    assertThat(server.tables(name)).hasSize(1);
  }

  @Test
  void anotherStoreTakesOverOnlyIfItNamesTheOwner() throws Exception {
    add();
    library.publish("a", "red");
    syncAndCompare();
    String owner = name + "-" + library.store.id().substring(0, 8);
    library.close();
    library = new Library(folder.resolve("rebuilt"));
    library.publish("b", "blue");
    add();

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("did not make", "owner=" + owner);

    library.service.removeConnector(ConnectorSpec.Kind.SINK, name);
    add(Map.of(), Map.of("owner", owner));
    syncAndCompare();
  }

  /** Holds the next small step when it has sent rows, and is not yet over. */
  abstract Gate.Hold holdOnceRowsAreSent();

  /** Checks what readers see while a process is held. */
  abstract void whileAStepIsUnfinished() throws Exception;

  /** Returns an exported row as the target's types hold it. */
  JsonNode asKept(JsonNode row) {
    return row;
  }

  static void publishEveryType(Library library) throws IOException {
    library.deploy(
        "typed",
        (pipeline, books) ->
            pipeline.output(
                "typed",
                books.map(
                    Typed.class,
                    book ->
                        new Typed(
                            book.id(),
                            true,
                            -7,
                            1.5f,
                            Double.NaN,
                            new BigDecimal("1.50"),
                            LocalDate.of(-43, 3, 15),
                            Instant.parse("2027-01-31T09:30:00.123456Z"),
                            new UUID(0, 1),
                            new byte[] {0, -1},
                            Colour.RED,
                            Optional.empty(),
                            List.of(book),
                            Map.of("", 1L))),
                "id"));
    library.publish("a", "x\\\"y");
  }

  void add() {
    add(Map.of(), Map.of());
  }

  void add(Map<String, List<String>> fields, Map<String, String> more) {
    Map<String, String> options = new HashMap<>(more);
    options.put("prefix", name);
    library.service.addConnector(
        new ConnectorSpec(
            ConnectorSpec.Kind.SINK, name, server.url(gate.port()), List.of(), fields, options),
        null);
  }

  void sync(boolean reload) {
    library.sync(name, reload, PostgresServer.PASSWORD);
  }

  /** Also requires that nothing else is left in the target. */
  void syncAndCompare() throws Exception {
    sync(false);
    compare();
    assertThat(server.tables(name)).hasSameSizeAs(library.store.head().tables());
  }

  boolean overtakeAt(int message, boolean reloads, boolean wakes) throws Exception {
    return overtakeAt(() -> gate.holdAfter(message), message, reloads, wakes);
  }

  /**
   * Holds a process that writes a version which the next version changes back, and lets another
   * take over. Returns false if the process had fewer messages to send.
   */
  private boolean overtakeAt(Supplier<Gate.Hold> place, int round, boolean reloads, boolean wakes)
      throws Exception {
    library.publish("a", "passing", "b", null, "c", "passing", "n", "first" + round);
    Gate.Hold hold = place.get();
    CompletableFuture<?> old =
        CompletableFuture.runAsync(() -> sync(reloads), work -> new Thread(work).start());
    CompletableFuture.anyOf(old, hold.reached()).join();
    boolean wasHeld = hold.reached().isDone();
    gate.holdAfter(-1);
    whileAStepIsUnfinished();

    library.publish("a", "usual", "b", "stays", "c", null, "n", "second" + round);
    sync(/* reload= */ false);
    compare();
    hold.isDelivered().complete(wakes);
    old.exceptionally(overtaken -> null).join();

    compare();
    assertThat(library.service.consumers().get(0).lagVersions()).isZero();
    return wasHeld;
  }

  private void compare() throws Exception {
    for (var table : library.export().entrySet()) {
      assertThat(byColumn(server.rows(name + table.getKey())))
          .as(table.getKey())
          .isEqualTo(byColumn(table.getValue().stream().map(this::asKept).toList()));
    }
  }

  /** A target may have its columns in another order. */
  private static List<String> byColumn(List<JsonNode> rows) {
    return rows.stream()
        .map(row -> row.properties().stream().map(Object::toString).sorted().toList().toString())
        .sorted()
        .toList();
  }

  static List<String> texts(List<JsonNode> rows) {
    return rows.stream().map(JsonNode::toString).sorted().toList();
  }

  private static String noise(int uuids) {
    return Stream.generate(() -> UUID.randomUUID().toString()).limit(uuids).collect(joining());
  }

  static Sized sized(Book book) {
    return new Sized(book.id(), book.text().length(), book.text());
  }

  static Priced priced(Book book) {
    return new Priced(
        Optional.of(book.text()).filter(text -> !text.equals("none")).map(BigDecimal::new),
        book.id());
  }
}
