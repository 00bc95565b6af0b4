package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class IcebergSinkIT extends SinkContract<IcebergCatalog> {
  private static final int MESSAGES_UNTIL_A_RELOAD_HAS_BEGUN = 6;

  @Override
  IcebergCatalog start(Path home) throws Exception {
    return new IcebergCatalog(home);
  }

  /** By then the step is decided, and one of its two tables has its snapshot. */
  @Override
  Gate.Hold holdOnceRowsAreSent() {
    return gate.holdAfter(10);
  }

  /** Each book has one word, so a tag that both tables have must show the same words in both. */
  @Override
  void whileAStepIsUnfinished() throws IOException {
    long newest = library.store.head().number();
    String tag =
        "v"
            + (tags("books").contains(newest) && tags("words").contains(newest)
                ? newest
                : newest - 1);
    assertThat(server.rows(name + "books", tag).stream().map(it -> it.get("text")))
        .hasSameElementsAs(
            server.rows(name + "words", tag).stream().map(it -> it.get("word")).toList());
    for (String table : List.of("books", "words")) {
      List<Long> tags = tags(table);
      assertThat(tags)
          .as("no version is skipped")
          .hasSize((int) (tags.get(tags.size() - 1) - tags.get(0) + 1));
    }
  }

  /** A Parquet column has one scale. */
  @Override
  JsonNode asKept(JsonNode row) {
    return TargetServer.parse(row.toString().replace("\"price\":1.50", "\"price\":1.5"));
  }

  @Test
  void aWidenedFieldKeepsItsIdAndANarrowedOneDoesNot() throws Exception {
    record Small(String id, int size) {}
    add();
    List<Integer> ids = new ArrayList<>();
    for (boolean isWide : List.of(false, true, false)) {
      library.deploy(
          "wide" + isWide,
          (pipeline, books) -> {
            if (isWide) {
              pipeline.output("books", books.map(Sized.class, SinkContract::sized), "id");
            } else {
              pipeline.output("books", books.map(Small.class, it -> new Small(it.id(), 1)), "id");
            }
          });
      library.publish("a" + ids.size(), "red");
      syncAndCompare();
      ids.add(server.table(name + "books").schema().findField("size").fieldId());
      if (isWide) {
        assertThat(server.rows(name + "books", "v1")).hasSize(1);
      }
    }

    assertThat(ids.get(1)).isEqualTo(ids.get(0)).isNotEqualTo(ids.get(2));
  }

  @Test
  void aReplacedColumnLeavesNoTagThatAFilterWouldMisread() throws Exception {
    add();
    library.publish("a", "red");
    library.deploy(
        "sized",
        (pipeline, books) ->
            pipeline.output("books", books.map(Sized.class, SinkContract::sized), "id"));
    sync(false);
    library.publish("b", "hen");
    sync(false);
    var books = server.table(name + "books");
    books.manageSnapshots().createTag("audit", books.currentSnapshot().snapshotId()).commit();

    publishSizeAsText();
    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll("'audit'", "'size'");
    assertThat(tags("books")).containsExactly(1L, 2L);
    books.manageSnapshots().removeTag("audit").commit();
    syncAndCompare();

    assertThat(tags("books")).as("v1 has no such column").containsExactly(1L, 3L);
    assertThat(server.table(name + "books").snapshots()).hasSize(2);
  }

  /** The column is replaced by hand, as 0.4.0 did for a new type. */
  @Test
  @ExpectedToFail(
      value = "pyiceberg binds a tag's filter to the newest schema",
      withExceptions = AssertionError.class)
  void aUsersTagWhoseColumnWasReplacedEarlierCanBeFiltered() throws Exception {
    add();
    library.deploy(
        "sized",
        (pipeline, books) ->
            pipeline.output("books", books.map(Sized.class, SinkContract::sized), "id"));
    library.publish("a", "red");
    sync(false);
    var books = server.table(name + "books");
    var tagged = books.schema().findField("size");
    books.manageSnapshots().createTag("audit", books.currentSnapshot().snapshotId()).commit();
    books.updateSchema().deleteColumn("size").addColumn("size", Types.StringType.get()).commit();

    publishSizeAsText();
    sync(true);
    assertThat(server.table(name + "books").schema().findField("size").fieldId())
        .isEqualTo(tagged.fieldId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aUsersSortOrderOrPartitioningGoesWithItsColumn(boolean sorts) throws Exception {
    add();
    library.deploy(
        "sized",
        (pipeline, books) ->
            pipeline.output("books", books.map(Sized.class, SinkContract::sized), "id"));
    library.publish("a", "red");
    sync(false);
    var books = server.table(name + "books");
    (sorts ? books.replaceSortOrder().asc("size") : books.updateSpec().addField("size")).commit();
    library.publish("b", "hen");
    syncAndCompare();

    publishSizeAsText();
    syncAndCompare();
    library.publish("a", "grey");
    syncAndCompare();
  }

  private void publishSizeAsText() throws IOException {
    record Worded(String id, String text, String size) {}
    library.deploy(
        "worded",
        (pipeline, books) ->
            pipeline.output(
                "books",
                books.map(Worded.class, it -> new Worded(it.id(), it.text(), "big")),
                "id"));
    library.publish("c", "fox");
  }

  @Test
  void aCommitFromOutsideJustAfterTheDecisionCostsNoTag() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    library.publish("a", "grey");
    Gate.Hold hold = holdOnceRowsAreSent();
    CompletableFuture<?> step = CompletableFuture.runAsync(() -> sync(false));
    hold.reached().join();
    server.table(name + "words").newAppend().commit();
    hold.isDelivered().complete(true);
    assertThatThrownBy(step::join).hasMessageContaining(name);

    library.publish("a", "blue");
    syncAndCompare();

    assertThat(tags("words")).containsExactly(1L, 2L, 3L).isEqualTo(tags("books"));
    assertThat(server.rows(name + "words", "v2").toString()).contains("grey");
  }

  @Test
  void aFieldThatWasOptionalStaysSoForTheOlderTags() throws Exception {
    record Maybe(String id, Optional<Integer> size) {}
    record Sure(String id, int size) {}
    add();
    library.deploy(
        "maybe",
        (pipeline, books) ->
            pipeline.output(
                "books", books.map(Maybe.class, it -> new Maybe(it.id(), Optional.empty())), "id"));
    library.publish("a", "red");
    syncAndCompare();

    library.deploy(
        "sure",
        (pipeline, books) ->
            pipeline.output("books", books.map(Sure.class, it -> new Sure(it.id(), 1)), "id"));
    for (String id : List.of("b", "c")) {
      library.publish(id, "red");
      syncAndCompare();
    }

    var table = server.table(name + "books");
    assertThat(table.schema().findField("size").isOptional()).isTrue();
    assertThat(table.currentSnapshot().parentId()).as("the last step was no reload").isNotNull();
  }

  @Test
  void aStaleAnswerAfterAFailedStepCostsNoCommittedFile() throws Exception {
    record Priced(String id, BigDecimal price) {}
    add();
    library.deploy(
        "priced",
        (pipeline, books) ->
            pipeline.output(
                "books",
                books.map(Priced.class, it -> new Priced(it.id(), new BigDecimal(it.text()))),
                "id"));
    library.publish("a", "1");
    sync(false);
    String stale = server.metadataFile(name + "books");
    library.publish("b", "2");
    sync(false);
    library.publish("c", "1e-30");
    assertThat(catchThrowable(() -> sync(false))).isNotNull();
    library.publish("c", "3");

    server.answerOnceWith(name + "books", stale);
    var unused = catchThrowable(() -> sync(false));

    assertThat(server.rows(name + "books", "v2")).hasSize(2);
    sync(false);
    assertThat(server.rows(name + "books")).hasSize(3);
  }

  @Test
  void aColumnThatIsDroppedAndAddedAgainIsLoadedAgain() throws Exception {
    record Noted(String id, Optional<String> note) {}
    add();
    library.deploy(
        "noted",
        (pipeline, books) ->
            pipeline.output(
                "books", books.map(Noted.class, it -> new Noted(it.id(), Optional.of("n"))), "id"));
    library.publish("a", "red");
    sync(false);

    server.table(name + "books").updateSchema().deleteColumn("note").commit();
    server.table(name + "books").updateSchema().addColumn("note", Types.StringType.get()).commit();

    library.publish("b", "red");
    syncAndCompare();
  }

  @Test
  void tagsStayThoughTheirVersionsExpireWhileTheSinkIsChanged() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    library.service.removeConnector(ConnectorSpec.Kind.SINK, name);
    library.publish("a", "grey");
    library.store.clean(1);
    add();

    syncAndCompare();

    assertThat(library.store.kept().oldest()).isEqualTo(2);
    assertThat(tags("books")).containsExactly(1L, 2L);
  }

  @Test
  void theStepAfterAnInterruptedReloadSkipsNoVersion() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    library.publish("a", "grey");
    Gate.Hold hold = gate.holdAfter(MESSAGES_UNTIL_A_RELOAD_HAS_BEGUN);
    CompletableFuture<?> reload = CompletableFuture.runAsync(() -> sync(/* reload= */ true));
    hold.reached().join();

    library.publish("a", "blue");
    syncAndCompare();
    hold.isDelivered().complete(false);

    assertThatThrownBy(reload::join).hasMessageContaining(name);
    assertThat(tags("books")).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aCatalogThatIsRestoredToAKeptVersionGoesOn() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    Path database = server.folder.resolve("catalog.db");
    byte[] copy = Files.readAllBytes(database);
    for (int i = 0; i < 10; i++) {
      library.publish("a", "text" + i);
    }
    sync(false);

    server.kill();
    Files.write(database, copy);
    server.start();

    syncAndCompare();
  }

  @Test
  void aTableWhoseMetadataIsGoneIsNamedAndLoadedOnceItIsDropped() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    Files.delete(Path.of(server.metadataFile(name + "books")));

    assertThatADropMendsTheBooks("is gone");
  }

  @Test
  void aTableOfTheFutureIsNamedAndLoadedOnceItIsDropped() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    IcebergFolderIT.postdate(Path.of(server.metadataFile(name + "books")));

    assertThatADropMendsTheBooks("clocks");
  }

  private void assertThatADropMendsTheBooks(String cause) throws Exception {
    library.publish("a", "grey");
    assertThatThrownBy(() -> sync(false)).hasMessageContainingAll(name + "books", cause, "drop");
    server.drop(name + "books");
    syncAndCompare();
  }

  @Test
  void aUsersTagWithTheNameOfAVersionStays() throws Exception {
    add(Map.of(), Map.of("versions", "1"));
    library.publish("a", "red");
    sync(false);
    var books = server.table(name + "books");
    books.manageSnapshots().createTag("v2", books.currentSnapshot().snapshotId()).commit();

    library.publish("a", "grey");
    assertThatThrownBy(() -> sync(false)).hasMessageContaining("'v2'");
    library.publish("a", "blue");
    syncAndCompare();

    assertThat(server.rows(name + "books", "v2").toString()).contains("red");
  }

  @Test
  void aTagThatIsMadeDuringAStepStays() throws Exception {
    add(Map.of(), Map.of("versions", "1"));
    library.publish("a", "red");
    sync(false);
    long first = server.table(name + "words").currentSnapshot().snapshotId();
    library.publish("a", "grey");
    Gate.Hold hold = holdOnceRowsAreSent();
    CompletableFuture<?> step = CompletableFuture.runAsync(() -> sync(false));
    hold.reached().join();

    server.table(name + "words").manageSnapshots().createTag("audit", first).commit();
    hold.isDelivered().complete(true);
    step.join();

    assertThat(server.rows(name + "words", "audit").toString()).contains("red");
  }

  @Test
  void fieldsKeepTheirIdsAndADroppedTableItsTags() throws Exception {
    add();
    library.publish("a", "red");
    sync(false);
    var before = server.table(name + "books").schema().columns();
    library.deploy(
        "sized",
        (pipeline, books) ->
            pipeline.output("books", books.map(Sized.class, SinkContract::sized), "id"));
    library.publish("b", "hen");

    sync(false);

    assertThat(server.table(name + "books").schema().columns()).hasSize(3).containsAll(before);
    assertThat(tags("words")).containsExactly(1L);
  }

  @Test
  void aTableThatSomebodyElseChangesIsLoadedAgain() throws Exception {
    add();
    library.publish("a", "red");
    syncAndCompare();
    long first = server.table(name + "books").currentSnapshot().snapshotId();
    library.publish("b", "hen");
    syncAndCompare();

    server.table(name + "books").manageSnapshots().rollbackTo(first).commit();
    syncAndCompare();
    server.table(name + "words").newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    library.publish("a", "grey");
    syncAndCompare();
    server.table(name + "books").updateSchema().deleteColumn("text").commit();
    syncAndCompare();
  }

  @Test
  @Tag("long")
  void aRenamedTableKeepsItsFilesBesideThoseOfItsSuccessor() throws Exception {
    add(Map.of(), Map.of("versions", "1", "grace", "0"));
    library.publish("a", "red");
    sync(false);
    server.rename(name + "books", "kept");

    for (int step = 0; step < 33; step++) {
      library.publish("a", "text" + step);
      sync(false);
    }

    syncAndCompare();
    assertThat(server.rows("kept")).map(it -> it.get("text").asText()).containsExactly("red");
  }

  private List<Long> tags(String table) {
    return server.table(name + table).refs().keySet().stream()
        .filter(ref -> ref.startsWith("v"))
        .map(tag -> Long.valueOf(tag.substring(1)))
        .sorted()
        .toList();
  }
}
