package dev.deltaforge.server;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStream;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Follower;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Query;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** The changes by key, their compression, and a table's schema. */
class FeedTest extends ServerCase {
  record Sized(String id, long size, Optional<List<String>> words) {}

  record Priced(BigDecimal price, String id) {}

  private Server server;
  private Client client;

  @Test
  void upsertsBetweenAnyTwoVersionsTurnTheOneIntoTheOther() throws IOException {
    start();
    var random = new Random(1);
    for (int i = 0; i < 8; i++) {
      Rig.submit(
          client,
          "d" + random.nextInt(3),
          random.ints(9, 0, 30).mapToObj("w%d"::formatted).collect(joining(" ")));
      client.run(i == 4 ? "full" : "incremental");
    }

    for (int from = 0; from <= 8; from++) {
      for (int to = 1; to <= 8; to++) {
        Map<JsonNode, JsonNode> copy = wordsOf(from);
        for (String line : upserts("words", from, to)) {
          JsonNode change = WIRE.read(line.getBytes(UTF_8), JsonNode.class);
          JsonNode old =
              change.has("row")
                  ? copy.put(change.at("/row/word"), change.get("row"))
                  : copy.remove(change.at("/key/word"));
          assertThat(old).isNotEqualTo(change.get("row"));
        }
        assertThat(copy).isEqualTo(wordsOf(to));
      }
    }
  }

  @Test
  void aKeyWhoseChosenFieldsStayIsLeftOut() throws IOException {
    rig.moreSteps =
        pipeline ->
            pipeline.output(
                "sized",
                notes(pipeline)
                    .map(
                        Sized.class,
                        it ->
                            new Sized(
                                it.id(), it.text().length(), Optional.of(List.of(it.text())))),
                "id");
    start();
    publishNotes("red", "hen");
    publishNotes("fox", "goose");

    assertThat(upserts("sized", 1, 2, "size"))
        .containsExactly("{\"op\":\"upsert\",\"row\":{\"id\":\"1\",\"size\":5}}");
    assertRefused(ErrorCode.BAD_USAGE, () -> upserts("sized", 1, 2, "sise"))
        .hasMessageContaining("Did you mean 'size'?");
    TableSchema schema = client.schema("sized", 2);
    assertThat(schema.key()).containsExactly("id");
    assertThat(WIRE.tree(schema.fields().get(2)))
        .hasToString(
            """
        {"name":"words","type":"list","optional":true,"fields":[{"name":"element","type":"string","optional":false}]}""");
  }

  @Test
  void aRespelledDecimalKeyHasOneLineAndMayNotComeTwice() throws IOException {
    rig.moreSteps =
        pipeline ->
            pipeline.output(
                "prices",
                notes(pipeline)
                    .map(Priced.class, it -> new Priced(new BigDecimal(it.text()), it.id())),
                "price");
    start();
    publishNotes("1.5", "2.5", "3.5", "4.5");
    publishNotes("1.50", "2.50", "3.50", "4.50");
    publishNotes("2.50");

    assertThat(upserts("prices", 1, 2))
        .hasSize(4)
        .allMatch(line -> line.matches(".*upsert.*\\.50.*"));
    assertRefused(ErrorCode.BAD_USAGE, () -> upserts("prices", 2, 3))
        .hasMessageContaining("2 rows have the key {\"price\":2.50}");
  }

  @Test
  void changesAreCompressedAsTheClientAsks() throws Exception {
    start();
    Rig.submit(
        client, "a", IntStream.range(0, 60_000).mapToObj("w%d"::formatted).collect(joining(" ")));
    client.run("auto");

    byte[] plain = fetch("identity, gzip;q=0").readAllBytes();

    assertThat(new String(plain, UTF_8)).hasLineCount(60_000);
    assertThat(new GZIPInputStream(fetch("gzip")).readAllBytes()).isEqualTo(plain);
    assertThat(new ZstdInputStream(fetch("gzip, zstd")).readAllBytes()).isEqualTo(plain);
  }

  @Test
  void aNamedFollowerGoesOnWhereItStoppedDespiteCleanUp() {
    start();
    List<String> heard = new ArrayList<>();
    var follower =
        new Follower() {
          @Override
          public void removed(JsonNode row) {
            heard.add("-" + row.get("word").asText());
          }

          @Override
          public void added(JsonNode row) {
            heard.add("+" + row.get("word").asText());
          }

          @Override
          public boolean reached(long version, String id) {
            client.saveConsumer("reader", version, id, null);
            return false;
          }
        };

    client.saveConsumer("reader", 0, null, null);
    for (List<String> texts : List.of(List.of("red"), List.of("grey", "blue"))) {
      for (String text : texts) {
        Rig.submit(client, "a", text);
        client.run("auto");
      }
      client.clean(1, Optional.empty());
      ConsumerStatus saved = client.consumers().get(0);
      client.follow("words", saved.version(), saved.versionId(), follower);
    }

    assertThat(heard).containsExactlyInAnyOrder("+red", "-red", "+blue");
  }

  private void start() {
    server = rig.start();
    client = Rig.client(server);
  }

  private static Rows<Rig.Document> notes(Pipeline pipeline) {
    return pipeline.input(Input.of("notes", Rig.Document.class, "id"));
  }

  private void publishNotes(String... texts) {
    for (int i = 0; i < texts.length; i++) {
      client.submit(NewBatch.of("notes"), Rig.document("" + i, texts[i]));
    }
    client.run("auto");
  }

  private List<String> upserts(String table, long from, long to, String... fields)
      throws IOException {
    var out = new ByteArrayOutputStream();
    client.upserts(
        table,
        List.of(fields),
        from,
        from == 0 ? null : client.version(from).get("id").asText(),
        to,
        out);
    return out.toString(UTF_8).lines().toList();
  }

  private Map<JsonNode, JsonNode> wordsOf(long version) {
    Map<JsonNode, JsonNode> rows = new HashMap<>();
    if (version > 0) {
      client.forEachRow(Query.of("words").at(version), row -> rows.put(row.get("word"), row));
    }
    return rows;
  }

  private InputStream fetch(String codings) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(server.url() + "/v1/tables/words/changes?from=0&to=1"))
            .header("Accept-Encoding", codings);
    return HttpClient.newHttpClient()
        .send(request.build(), HttpResponse.BodyHandlers.ofInputStream())
        .body();
  }
}
