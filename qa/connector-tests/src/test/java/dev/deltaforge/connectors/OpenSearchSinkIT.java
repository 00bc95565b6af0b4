package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.codec.Named;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenSearchSinkIT extends SinkContract<OpenSearchServer> {
  /** The server forgets deletes at once, so their versions cannot stop a late write. */
  @Override
  OpenSearchServer start(Path home) throws Exception {
    var started = new OpenSearchServer(home);
    started.ask(
        "PUT",
        "/_template/all",
        """
        {"index_patterns": ["*"], "settings": {"gc_deletes": "0s"}}""");
    return started;
  }

  @Override
  Gate.Hold holdOnceRowsAreSent() {
    return gate.holdAfter(11);
  }

  @Override
  void whileAStepIsUnfinished() throws Exception {
    assertThat(server.rows(name + "books")).isNotEmpty();
  }

  @Test
  void neitherADeletedKeyNorAnEarlierTombstoneIsFoundByItsId() throws Exception {
    add();
    library.publish("a", "red", "b", "hen");
    sync(false);
    server.ask("PUT", "/" + name + "books/_doc/c", "{\"deltaforge_deleted\": true}");
    library.publish("b", null);

    syncAndCompare();

    assertThat(
            server
                .ask("POST", "/" + name + "books/_mget", "{\"ids\": [\"a\", \"b\", \"c\"]}")
                .findValuesAsText("found"))
        .containsExactly("true", "false", "false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClosedIndexIsWaitedForUntilItIsOpenedOrReloaded(boolean reloads) throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    String index = server.tables(name + "books").get(0);
    server.ask("POST", "/" + index + "/_close", "");
    library.publish("a", "grey");

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll(index, "closed");
    if (reloads) {
      sync(true);
    } else {
      server.ask("POST", "/" + index + "/_open", "");
    }

    syncAndCompare();
    JsonNode all = server.ask("GET", "/" + name + "books.*?expand_wildcards=all", "");
    assertThat(all).hasSize(1);
    assertThat(all.has(index)).isEqualTo(!reloads);
  }

  @Test
  void aKeyOfOneFieldIsTheIdWhateverItsType() throws Exception {
    record Daily(LocalDate day) {}
    record Noted(Optional<String> note) {}
    add();
    library.deploy(
        "keys",
        (pipeline, books) -> {
          pipeline.output(
              "days", books.map(Daily.class, it -> new Daily(LocalDate.parse(it.id()))), "day");
          pipeline.output(
              "notes",
              books.map(
                  Noted.class, it -> new Noted(Optional.of(it.text()).filter(x -> !x.isEmpty()))),
              "note");
        });
    library.publish("2027-01-30", "Oslo", "2027-01-31", "", "2027-02-01", "[null]");

    syncAndCompare();

    for (String path : List.of("days/_doc/2027-01-31", "notes/_doc/Oslo")) {
      assertThat(server.ask("GET", "/" + name + path, "").get("found").asBoolean()).isTrue();
    }
  }

  @Test
  void aSmallResultWindowStopsNoStep() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    server.ask("PUT", "/" + name + "books/_settings", "{\"max_result_window\": 500}");
    library.publish("a", "grey");

    sync(false);

    server.ask("PUT", "/" + name + "books/_settings", "{\"max_result_window\": null}");
    syncAndCompare();
  }

  @Test
  void aFinalPipelineThatNeedsAFieldStopsNoStep() throws Exception {
    server.ask("PUT", "/_ingest/pipeline/last", "{\"processors\": [{\"needs_text\": {}}]}");
    server.ask(
        "PUT",
        "/_template/last",
        """
        {"index_patterns": ["%sbooks.*"], "settings": {"final_pipeline": "last"}}"""
            .formatted(name));
    add();
    library.publish("a", "red", "b", "hen");
    syncAndCompare();
    library.publish("a", null, "b", "fox", "c", "new");
    syncAndCompare();
  }

  @Test
  void noTombstonePassesADefaultPipelineThatDropsItsFlag() throws Exception {
    server.ask("PUT", "/_ingest/pipeline/first", "{\"processors\": [{\"drops_flag\": {}}]}");
    server.ask("PUT", "/_ingest/pipeline/last", "{\"processors\": [{\"needs_text\": {}}]}");
    add();
    library.publish("a", "usual", "b", "stays");
    sync(false);
    server.ask(
        "PUT",
        "/" + name + "books/_settings",
        "{\"default_pipeline\": \"first\", \"final_pipeline\": \"last\"}");

    library.publish("c", "new");

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'first'", "deltaforge_deleted");
    assertThat(server.rows(name + "books")).hasSize(2);

    server.ask("PUT", "/_ingest/pipeline/first", "{\"processors\": [{\"needs_text\": {}}]}");
    library.publish("c", null);
    syncAndCompare();
    int message = 0;
    while (overtakeAt(message, /* reloads= */ false, /* wakes= */ true)) {
      message++;
    }

    assertThat(message).isGreaterThan(8);
  }

  @Test
  void aTombstoneMapsNoFieldOtherwiseThanItsRow() throws Exception {
    server.ask("PUT", "/_ingest/pipeline/parse", "{\"processors\": [{\"parses_text\": {}}]}");
    server.ask("PUT", "/_ingest/pipeline/copy", "{\"processors\": [{\"copies_text\": {}}]}");
    server.ask(
        "PUT",
        "/_template/prices",
        """
        {"index_patterns": ["%sbooks.*"],
         "settings": {"default_pipeline": "parse", "final_pipeline": "copy"}}"""
            .formatted(name));
    add();
    library.publish("a", "9");
    sync(false);

    assertThat(server.ask("GET", "/" + name + "books/_mapping", "").findPath("price").toString())
        .isEqualTo("{\"type\":\"long\"}");
  }

  @Test
  void takesMoreTablesThanOneUrlCanName() throws Exception {
    library.deploy(
        "many",
        (pipeline, books) -> {
          for (int i = 0; i < 50; i++) {
            pipeline.output("t".repeat(56) + i, books, "id");
          }
        });
    add();
    library.publish("a", "red");
    syncAndCompare();
  }

  @Test
  void aReservedFieldIsRefusedWithItsTable() throws Exception {
    record Export(@Named("_id") String id) {}
    library.deploy(
        "export",
        (pipeline, books) ->
            pipeline.output("export", books.map(Export.class, it -> new Export(it.id())), "_id"));
    add();
    library.publish("a", "red");

    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'export'", "_id", "@Named");
  }

  @Test
  void rowsOutlastACrashThoughATemplateAsksForAnAsyncTranslog() throws Exception {
    server.ask(
        "PUT",
        "/_template/async",
        """
        {"index_patterns": ["%sbooks.*"],
         "settings": {"translog.durability": "async", "translog.sync_interval": "1h"}}"""
            .formatted(name));
    add();
    library.publish("a", "red");
    sync(false);
    server.kill();
    server.start();
    syncAndCompare();

    server.ask("PUT", "/" + name + "*/_settings", "{\"translog.durability\": \"async\"}");
    library.publish("a", "grey");
    sync(false);
    assertThat(server.ask("GET", "/" + name + "*/_settings", "").findValuesAsText("durability"))
        .containsOnly("request");
  }

  @Test
  void aShardThatComesBackEmptyIsLoadedAgainButARestartLoadsNothing() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    List<String> words = server.tables(name + "words");

    server.restartWithEmptyShard(server.tables(name + "books").get(0));

    syncAndCompare();
    assertThat(server.tables(name + "words")).isEqualTo(words);
  }

  @Test
  void anAliasThatIsTakenDuringALoadIsNotShared() throws Exception {
    add();
    library.publish("a", "red");
    Gate.Hold hold = gate.holdAfter(0);
    CompletableFuture<?> load = CompletableFuture.runAsync(() -> sync(false));
    for (hold.reached().join(); server.tables(name + "books").isEmpty(); hold.reached().join()) {
      Gate.Hold earlier = hold;
      hold = gate.holdAfter(0);
      earlier.isDelivered().complete(true);
    }

    server.ask("PUT", "/" + name + "rival", "{\"aliases\":{\"%sbooks\":{}}}".formatted(name));
    hold.isDelivered().complete(true);

    assertThatThrownBy(load::join).hasMessageContaining("did not make");
  }

  @Test
  void anIndexThatIsRestoredFromASnapshotIsLoadedAgain() throws Exception {
    add();
    server.ask("PUT", "/_snapshot/all", "{\"type\":\"fs\",\"settings\":{\"location\":\"all\"}}");
    for (boolean closes : new boolean[] {false, true}) {
      library.publish("a", "red");
      sync(false);
      String index = server.tables(name + "books").get(0);
      String chosen = "{\"indices\":\"%s\"}".formatted(index);
      server.ask("PUT", "/_snapshot/all/" + closes + "?wait_for_completion=true", chosen);
      library.publish("a", "grey");
      sync(false);

      server.ask(closes ? "POST" : "DELETE", "/" + index + (closes ? "/_close" : ""), "");
      server.ask("POST", "/_snapshot/all/" + closes + "/_restore?wait_for_completion=true", chosen);

      syncAndCompare();
    }
  }

  @Test
  void aTemplateForOneNestedFieldLeavesItsSiblingsMapped() throws Exception {
    server.ask(
        "PUT",
        "/_template/nested",
        """
        {"index_patterns": ["%styped.*"],
         "mappings": {"properties": {"list": {"properties": {"id": {"type": "keyword"}}}}}}"""
            .formatted(name));
    publishEveryType(library);
    add();
    library.publish("a", "2027-01-31");
    sync(false);
    library.publish("b", "no date");
    syncAndCompare();
  }

  @Test
  void takesEveryType() throws Exception {
    publishEveryType(library);
    add();
    library.publish("\0", "x\0");
    syncAndCompare();
  }

  @Test
  void leavesAloneACopyOfItsIndexUnderALongerName() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    String copy = server.tables(name + "books").get(0).replace("books", "restored_books");
    server.createForeign(copy);

    library.publish("a", "grey");
    sync(false);

    assertThat(server.tables(name)).contains(copy);
  }

  @Test
  void aDocumentHasItsKeyAsItsIdAndTheUsersTemplateWins() throws Exception {
    server.ask(
        "PUT",
        "/_template/mine",
        """
        {"index_patterns": ["%sbooks.*"],
         "mappings": {"properties": {"text": {"type": "text", "analyzer": "whitespace"}}}}"""
            .formatted(name));
    add();
    library.publish("https://a.com/", "Red hen", "b", "red fox");
    sync(false);

    assertThat(
            server.ask("GET", "/" + name + "books/_search?q=text:Red", "").findValuesAsText("_id"))
        .containsExactly("https://a.com/");
  }
}
