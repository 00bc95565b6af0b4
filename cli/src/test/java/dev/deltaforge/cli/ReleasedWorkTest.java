package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Finishes the work that a release left undone in a store. */
class ReleasedWorkTest extends UpgradeChecks {
  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void aHoldIsApprovedByItsIdAndPublishesItsMarkers(int format) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, "held", folder);
    Path store = released.path();
    String hold = json("status", store).at("/holds/0/id").asText();

    assertThat(run("run", store).err()).contains(hold);
    json("approve", store, "--hold", hold);
    json("run", store);

    List<JsonNode> first = tablesIn(released.exports().resolve("1")).get("latest");
    assertThat(latest(store)).containsExactly(first.get(0), first.get(1), first.get(8));
    run("verify", store).succeeded();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void orderValuesOfRecordsAndOfDeletesStillBeatOlderLines(int format) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, "held", folder);
    Path store = released.path();
    String late =
        """
        {"item": 8, "text": "late", "seen": 9}
        {"item": 9, "text": "late", "seen": 19}
        """;

    json("rollback", store, "--to", 2, "--confirm");
    json("submit", store, Files.writeString(folder.resolve("late.jsonl"), late));
    json("run", store);

    assertThat(latest(store)).isEqualTo(tablesIn(released.exports().resolve("2")).get("latest"));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void aConsumerKeepsItsVersion(int format) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, "held", folder);

    json("clean", released.path(), "--keep", 1);
    assertKeptVersionsReadTheSame(released, released.path());

    run("consumers", released.path(), "--remove", "mirror").succeeded();
    assertThat(json("clean", released.path(), "--keep", 1).get("oldest_kept").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void aSlicedBuildThatWasKilledIsFinished(int format) throws IOException {
    Path store = ReleasedStore.unpack(format, "sliced", folder).path();

    json("run", store);

    assertThat(latest(store)).extracting(it -> it.get("item")).hasSize(120).doesNotHaveDuplicates();
    run("verify", store).succeeded();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void aLoopOverSavedRowsGoesOnAfterIgnoredNoise(int format) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, "noisy", folder);
    Path store = released.path();
    assertKeptVersionsReadTheSame(released, store);
    assertRepeatsAreDuplicates(released, store);

    json("run", store);
    assertThat(roots(store)).containsExactly(0, 0, 0, 0, 4, 4, 0, 0);

    String cut = "{\"id\": 1, \"parent\": -1, \"token\": \"next\"}\n";
    json("submit", store, Files.writeString(folder.resolve("next.jsonl"), cut));
    json("run", store, "--mode", "incremental");
    assertThat(roots(store)).containsExactly(0, 1, 1, 1, 4, 4, 1, 1);
    run("verify", store).succeeded();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void viewsInSqlTakeTheirPendingBatch(int format) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, "views", folder);
    Path store = released.path();
    assertKeptVersionsReadTheSame(released, store);

    json("run", store);

    assertThat(export(store, "--table=authors").get("authors"))
        .extracting(it -> it.get("notes") + " up to " + it.get("latest"))
        .containsExactly("5 up to 12", "3 up to 7", "2 up to 8");
    run("verify", store).succeeded();
  }

  private List<Integer> roots(Path store) throws IOException {
    return export(store, "--table=roots").get("roots").stream()
        .map(it -> it.get("root").asInt())
        .toList();
  }

  private List<JsonNode> latest(Path store) throws IOException {
    return export(store, "--table=latest").get("latest");
  }
}
