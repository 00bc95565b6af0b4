package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.BATCH;
import static dev.deltaforge.server.Rig.document;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submitted;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class BatchesTest extends ServerCase {
  private static final String EMPTY = "Content-Length: 0";

  @Test
  void aBatchMayHaveSeveralEmptyFiles() throws IOException {
    Client client = Rig.client(rig.start());
    List<Path> files =
        List.of(
            Files.createFile(folder.resolve("part-0.jsonl")),
            Files.write(folder.resolve("part-1.jsonl"), Rig.document("1", "a")),
            Files.createFile(folder.resolve("part-2.jsonl")));

    client.submit(Rig.BATCH, files);
    client.run("auto");

    assertThat(words(client)).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void aBatchOfTooManyFilesIsRefusedBeforeAnyIsRead() {
    Client client = Rig.client(rig.start());
    List<Path> files = Collections.nCopies(300_001, folder.resolve("missing.jsonl"));

    assertThatThrownBy(() -> client.submit(BATCH, files))
        .hasMessageContainingAll("300,001 files", "several batches");
  }

  @Test
  void filesOfOneRequestCountInOrderAndAsIfTheyWereStaged() throws IOException {
    Client client = Rig.client(rig.start());
    List<Path> files = new ArrayList<>();
    Map<String, Long> expected = new HashMap<>(Map.of("last", 1L));
    for (int i = 0; i < 12; i++) {
      files.add(folder.resolve(i + (i % 2 == 0 ? ".jsonl.gz" : ".jsonl")));
      OutputStream file = Files.newOutputStream(files.get(i));
      try (OutputStream out = i % 2 == 0 ? new GZIPOutputStream(file) : file) {
        for (int line = 0; line < 3000; line++) {
          out.write(document(i + "-" + line, "w" + i));
        }
        // It has no line break at its end.
        out.write(
            "{\"id\": \"all\", \"text\": \"%s\"}"
                .formatted(i == 11 ? "last" : "early")
                .getBytes(UTF_8));
      }
      expected.put("w" + i, 3000L);
    }
    NewBatch batch = BATCH.withId("together");

    client.submit(batch, files);
    client.run("auto");

    assertThat(words(client)).isEqualTo(expected);
    List<String> receipts = files.stream().map(file -> client.stage(batch, file)).toList();
    assertThat(client.accept(batch, receipts).duplicate()).isTrue();
    assertThat(client.submit(batch, files).duplicate()).isTrue();
  }

  @Test
  void aBadFileAmongSeveralIsNamedAndRefusesThemAll() throws IOException {
    Client client = Rig.client(rig.start());
    Path good = Files.write(folder.resolve("good.jsonl"), document("1", "a"));
    Path bad = Files.writeString(folder.resolve("bad.jsonl"), "\n{\"id\": []}\n");
    NewBatch batch = BATCH.withId("mended");

    for (int tries = 0; tries < 2; tries++) {
      assertRefused(ErrorCode.BAD_INPUT, () -> client.submit(batch, List.of(good, bad, good)))
          .hasMessageContaining("line 2 of bad.jsonl");
    }

    assertThat(client.status().accepted()).isZero();
    Files.write(bad, document("2", "b"));
    assertThat(client.submit(batch, List.of(good, bad, good)).duplicate()).isFalse();
  }

  @Test
  void theListedSizesMustBeThoseOfTheBody() throws IOException {
    Server server = rig.start();
    for (String query : List.of("", "name=a&bytes=1", "name=a&name=b&bytes=0", "name=a&bytes=-0")) {
      assertThat(Rig.raw(server, "PUT /v1/inputs/-/batches/1/files?" + query, EMPTY).status())
          .as(query)
          .isEqualTo(400);
    }
    assertThat(Rig.client(server).status().accepted()).isZero();
  }

  @Test
  void tablesAreUploadedWithTheirFoldersAndAnsweredWithWarnings() throws IOException {
    Client client = Rig.client(rig.start());
    Path partition = Files.createDirectory(folder.resolve("text=b"));
    List<Path> files =
        List.of(
            Files.writeString(folder.resolve("a.csv"), "A title\nid;text\n1;a\n"),
            Files.writeString(partition.resolve("b.tsv"), "id\n2\n"));

    assertThat(client.submit(BATCH, files).warnings()).singleElement().asString().contains("a.csv");

    client.run("auto");
    assertThat(words(client)).isEqualTo(Map.of("a", 1L, "b", 1L));
  }

  @Test
  void aContentTypeTellsCsv() throws Exception {
    Server server = rig.start();
    HttpRequest put =
        HttpRequest.newBuilder(URI.create(server.url() + "/v1/inputs/-/batches/1"))
            .header("Content-Type", "text/csv; charset=utf-8")
            .PUT(HttpRequest.BodyPublishers.ofString("id,text\n1,a\n"))
            .build();

    assertThat(HttpClient.newHttpClient().send(put, HttpResponse.BodyHandlers.ofString()).body())
        .contains("\"input_version\"");
  }

  @Test
  void aPipeIsNotTakenForAnEmptyFile() throws Exception {
    Client client = Rig.client(rig.start());
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    // To hold both ends keeps the client from waiting for a writer.
    try (var ends = new RandomAccessFile(pipe.toFile(), "rw")) {
      ends.write(document("1", "a"));
      assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(BATCH, List.of(pipe)));
    }
    assertThat(client.status().accepted()).isZero();
  }

  @Test
  void anIdNamesOneContentAtEveryServer() throws IOException {
    Client first = Rig.client(rig.start());
    Server other = rig.start();
    NewBatch batch = BATCH.withId("crawler-1.a_b");

    assertThat(first.submit(batch, document("1", "a"))).isEqualTo(new Submitted(1, false, 0));
    assertThat(Rig.client(other).submit(batch, document("1", "a")))
        .isEqualTo(new Submitted(1, true, 0));
    assertThat(Rig.raw(other, "PUT /v1/inputs/documents/batches/" + batch.id(), EMPTY).status())
        .isEqualTo(409);
  }

  @Test
  void filesAreTakenOverFromTheInboxAndFromNowhereElse() throws IOException {
    Client client = Rig.client(rig.start());
    Path inside = Files.write(folder.resolve("store/inbox/a.jsonl"), document("1", "in"));
    Path outside = Files.write(folder.resolve("a.jsonl"), document("2", "out"));

    for (Path path : List.of(outside, folder.resolve("store/inbox/../../a.jsonl"))) {
      assertThatThrownBy(() -> client.takeOver(BATCH, List.of(path.toString())))
          .hasMessageContaining("takes only");
    }
    assertThat(client.takeOver(BATCH, List.of(inside.toString())).inputVersion()).isEqualTo(1);

    client.run("auto");
    assertThat(inside).doesNotExist();
    assertThat(words(client)).isEqualTo(Map.of("in", 1L));
  }

  @Test
  void theServerChoosesAnInputThatWasLeftOut() throws IOException {
    Server server = rig.start();

    assertThat(Rig.raw(server, "PUT /v1/inputs/-/batches/1", EMPTY).status()).isEqualTo(200);
    assertThat(Rig.client(server).submit(BATCH.withId("1"), new byte[0]).duplicate()).isTrue();
  }

  @Test
  void aTakeoverFollowsNoLink() throws IOException {
    Client client = Rig.client(rig.start());
    Path secret =
        Files.write(
            Files.createDirectory(folder.resolve("private")).resolve("a.jsonl"),
            document("1", "secret"));
    Path inbox = folder.resolve("store/inbox");
    Files.createSymbolicLink(inbox.resolve("file"), secret);
    Files.createSymbolicLink(inbox.resolve("folder"), secret.getParent());
    Files.createSymbolicLink(Files.createDirectory(inbox.resolve("day")).resolve("a"), secret);

    for (String path : List.of("file", "folder", "folder/a.jsonl", "day")) {
      assertRefused(ErrorCode.BAD_USAGE, () -> client.takeOver(BATCH, List.of(inbox + "/" + path)));
    }
    assertThat(client.status().accepted()).isZero();
  }

  @Test
  void badLineAtTheStartOfALargeBodyIsNamed() {
    Client client = Rig.client(rig.start());
    String good = new String(document("1", "a".repeat(1000)), UTF_8);
    byte[] lines = (good + "oops\n" + good.repeat(40_000)).getBytes(UTF_8);

    assertRefused(ErrorCode.BAD_INPUT, () -> client.submit(BATCH, lines))
        .hasMessageContaining("line 2");
    assertThat(client.status().accepted()).isZero();
  }

  @Test
  void aPieceOfAFileOrAnUnclearFlagIsNotTakenForABatchOfChanges() throws Exception {
    Server server = rig.start();
    String batch = "/v1/inputs/documents/batches/1";
    var piece =
        HttpRequest.newBuilder(URI.create(server.url() + batch))
            .header("Content-Range", "bytes 0-99/1000")
            .PUT(HttpRequest.BodyPublishers.ofByteArray(document("1", "a")));

    var answer =
        HttpClient.newHttpClient().send(piece.build(), HttpResponse.BodyHandlers.discarding());

    assertThat(answer.statusCode()).isEqualTo(400);
    for (String query : List.of("snapshot", "snapshot=", "snapshot=false&snapshot=true")) {
      assertThat(Rig.raw(server, "PUT " + batch + "?" + query, EMPTY).status())
          .as(query)
          .isEqualTo(400);
    }
    assertThat(Rig.client(server).status().accepted()).isZero();
  }

  @Test
  void aBodyWithoutALengthOrAnIdThatEndsInASlashSpendsNoId() throws Exception {
    Server server = rig.start();
    String input = "/v1/inputs/documents/";

    assertThat(Rig.raw(server, "PUT " + input + "batches/1").body()).contains("Content-Length");
    assertThat(Rig.raw(server, "POST " + input + "files").status()).isEqualTo(400);
    assertThat(Rig.raw(server, "PUT " + input + "batches/1/", EMPTY).body()).contains("%2F");
    assertThat(Rig.client(server).status().accepted()).isZero();
    assertThat(Rig.raw(server, "PUT " + input + "batches/1%2F", EMPTY).status()).isEqualTo(200);
  }

  @Test
  void bodyIsUnpackedAsItsHeaderSays() throws Exception {
    Server server = rig.start();
    var request =
        HttpRequest.newBuilder(URI.create(server.url() + "/v1/inputs/documents/batches/1"))
            .PUT(HttpRequest.BodyPublishers.ofByteArray(Zstd.compress(document("1", "a"))));
    List<Integer> statuses = new ArrayList<>();
    for (String encoding : List.of("br", "gzip", "zstd")) {
      request.setHeader("Content-Encoding", encoding);
      statuses.add(
          HttpClient.newHttpClient()
              .send(request.build(), HttpResponse.BodyHandlers.discarding())
              .statusCode());
    }

    assertThat(statuses).containsExactly(415, 400, 200);
  }

  @Test
  void uploadThatBreaksOffAtTheEndOfALineIsNotAccepted() throws Exception {
    Server server = rig.start();
    try (var socket = new Socket("127.0.0.1", URI.create(server.url()).getPort())) {
      String head = "PUT /v1/inputs/documents/batches/1 HTTP/1.1\r\nHost: localhost\r\n";
      socket.getOutputStream().write((head + "Content-Length: 999\r\n\r\n").getBytes(UTF_8));
      socket.getOutputStream().write(document("1", "a"));
      socket.shutdownOutput();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .doesNotContain("200 OK");
    }
    assertThat(Rig.client(server).status().accepted()).isZero();
  }

  @Test
  void filesSpreadOverServersBecomeOneBatchInOrder() throws IOException {
    Client client = Rig.client(rig.start(), rig.start());
    List<Path> files = List.of(file("1", "early"), file("2", "kept"), file("1", "late"));

    assertThat(client.submit(BATCH, files)).isEqualTo(new Submitted(1, false, 0));
    assertThat(client.submit(BATCH, files)).isEqualTo(new Submitted(1, true, 0));
    client.run("auto");

    assertThat(words(client)).isEqualTo(Map.of("kept", 1L, "late", 1L));
  }

  /** A reader is shown the fingerprints of quarantined records, and could compare guesses. */
  @Test
  void aReceiptShowsNothingOfItsLinesFingerprintsNotEvenByItsLength() throws IOException {
    Client client = Rig.client(rig.start());
    List<String> receipts = new ArrayList<>();
    for (int guess = 100; guess < 140; guess++) {
      receipts.add(client.stage("documents", file("1", "pin" + guess)));
    }

    assertThat(receipts.stream().map(String::length).distinct()).hasSize(1);
    for (String piece : receipts.get(0).split("[.~]")) {
      byte[] bytes = piece.length() < 40 ? new byte[0] : Base64.getUrlDecoder().decode(piece);
      assertThat(new String(bytes, UTF_8)).doesNotContain("content");
    }
  }

  @Test
  void aReceiptDoesNotShowThatItsLineIsInTheStore() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    String padding = " word".repeat(100);
    Path right = Files.write(folder.resolve("a.jsonl"), document("1", "pin1" + padding));
    Path wrong = Files.write(folder.resolve("b.jsonl"), document("1", "pin2" + padding));
    client.submit(BATCH, List.of(right));
    client.run("auto");

    assertThat(client.stage("documents", right)).hasSameSizeAs(client.stage("documents", wrong));
    assertThat(stageResendable(server, right)).hasSameSizeAs(stageResendable(server, wrong));
  }

  private static String stageResendable(Server server, Path file) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(server.url() + "/v1/inputs/documents/files"))
            .header("DeltaForge-Resendable", "true")
            .POST(HttpRequest.BodyPublishers.ofFile(file))
            .build();
    var answer = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(answer.statusCode()).isEqualTo(200);
    return answer.body();
  }

  @Test
  void aReceiptThatIsCutOrChangedAnywhereIsRefused() throws IOException {
    Client client = Rig.client(rig.start());
    String receipt = client.stage("documents", file("1", "a"));

    for (int at = 0; at < receipt.length() - 1; at += 1 + at / 8) {
      String cut = receipt.substring(0, at);
      String changed = cut + (receipt.charAt(at) == 'A' ? 'B' : 'A') + receipt.substring(at + 1);
      assertRefused(ErrorCode.BAD_INPUT, () -> client.accept(BATCH, List.of(cut)));
      assertRefused(ErrorCode.BAD_INPUT, () -> client.accept(BATCH, List.of(changed)));
    }
  }

  @Test
  void stagedFileOutlivesItsServerButItsReceiptCannotBeAltered() throws IOException {
    Server stager = rig.start();
    String receipt = Rig.client(stager).stage("documents", file("1", "a"));
    stager.close();
    Client client = Rig.client(rig.start());

    assertRefused(
        ErrorCode.BAD_INPUT, () -> client.accept(BATCH, List.of("f" + receipt.substring(1))));
    assertRefused(ErrorCode.BAD_INPUT, () -> client.accept(BATCH, List.of(receipt, receipt)));
    assertThat(client.accept(BATCH, List.of(receipt))).isEqualTo(new Submitted(1, false, 0));
  }

  @Test
  void snapshotThatDeletesMostMustBeConfirmed() {
    Client client = Rig.client(rig.start());
    IntStream.range(0, 5).forEach(i -> Rig.submit(client, "old" + i, "old"));
    client.run("auto");
    byte[] lines = document("1", "new");

    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(BATCH.withKind(Kind.SNAPSHOT), lines));
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), lines);
    client.run("auto");

    assertThat(words(client)).isEqualTo(Map.of("new", 1L));
  }

  @Test
  void concurrentWritersEachGetOnePlace() throws Exception {
    Client client = Rig.client(rig.start());
    List<Callable<Submitted>> writers = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      String id = "writer-" + i;
      writers.add(() -> client.submit(BATCH.withId(id), document(id, "word")));
    }
    ExecutorService pool = Executors.newCachedThreadPool();
    List<Future<Submitted>> answers = pool.invokeAll(writers);
    pool.shutdown();
    client.run("auto");

    var order = client.version(1).get("batches");
    for (int i = 0; i < answers.size(); i++) {
      int place = (int) answers.get(i).get().inputVersion();
      assertThat(order.get(place - 1).asText()).isEqualTo("writer-" + i);
    }
    assertThat(words(client)).isEqualTo(Map.of("word", 200L));
  }

  private Path file(String id, String text) throws IOException {
    return Files.write(folder.resolve(text + ".jsonl"), document(id, text));
  }
}
