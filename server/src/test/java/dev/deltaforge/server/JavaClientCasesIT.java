package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Follower;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Query;
import dev.deltaforge.protocol.JointBatch;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class JavaClientCasesIT extends ClientCases {
  private Client client;

  @Test
  void aReadIsNeverOlderThanAVersionThatAnyAnswerNamed() throws Throwable {
    publishOne();
    direct.saveConsumer("c", 1, direct.status().versionId(), null);
    OutputStream out = OutputStream.nullOutputStream();
    for (Executable call :
        List.<Executable>of(
            () -> client.history(5),
            () -> client.version(1),
            () -> client.batches(9, 9),
            () -> client.explain(),
            () -> client.schema("all", 1),
            () -> client.keptInputs(1),
            () -> client.consumers(),
            () -> client.quarantined(Optional.empty(), 1),
            () -> client.inputRecord(Query.of("items", "1")),
            () -> client.changes("all", 0, null, 1).close(),
            () -> client.changes("all", 0, null, 1, out),
            () -> client.upserts("all", List.of(), 0, null, 1, out),
            () -> client.downloadSplit("all", 1, "jsonl", 0, 1, folder.resolve("split")))) {
      connect(relay.url());
      call.execute();
      String told = relay.heads.get(relay.heads.size() - 1);
      relay.heads.clear();
      idsTagged("a");
      assertThat(relay.count("at_least=1")).as(told).isEqualTo(1);
    }
  }

  @Override
  void connect(String urls) {
    client = new Client(Client.urlsIn(urls), null, Duration.ZERO);
  }

  @Override
  long submit(Path items, String id) {
    return client.submit(NewBatch.of("items").withId(id), List.of(items)).inputVersion();
  }

  @Override
  long submitBoth(Path items, Path documents, String id) {
    JointBatch batch = JointBatch.withId(id).changing("items", items.toString());
    return client.submit(batch.changing("documents", documents.toString())).inputVersion();
  }

  @Override
  long run() {
    return client.run("auto").get("version").asLong();
  }

  /** A query takes a key as text. */
  @Override
  List<Long> idsTagged(String tag) {
    String text = tag == null ? "null" : tag.matches("(\"*)null\\1") ? '"' + tag + '"' : tag;
    return client.rowsAtLeast(0, Query.of("tagged", text)).rows().stream()
        .map(row -> row.get("id").asLong())
        .toList();
  }

  @Override
  List<Long> firstStep() {
    List<Long> ids = new ArrayList<>();
    client.follow(
        "all",
        0,
        new Follower() {
          @Override
          public void added(JsonNode row) {
            ids.add(row.get("id").asLong());
          }

          @Override
          public void removed(JsonNode row) {
            throw new AssertionError(row);
          }

          @Override
          public boolean reached(long version) {
            return false;
          }
        });
    return ids;
  }
}
