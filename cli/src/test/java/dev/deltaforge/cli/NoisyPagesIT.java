package dev.deltaforge.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.InternetDomainName;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.examples.webindex.WebIndex;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The web index with its noise ignored, against a rerun that keeps every byte. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NoisyPagesIT {
  private static final int PAGES = 40;

  @TempDir Path folder;
  private Path store;
  private Path rerun;
  private Process server;
  private int fetches;

  @BeforeEach
  void publishFirstCrawl() throws IOException {
    store = folder.resolve("store");
    rerun = folder.resolve("rerun");
    Jars.copy(folder.resolve("jars"), WebIndex.class, Jsoup.class, InternetDomainName.class);
    Cli.json(withJob("init", store, "--partitions=2", "--param=noise=ignore"));
    Cli.json(withJob("init", rerun, "--partitions=2"));
    Cli.json("submit", store, fetch(folder, 0, PAGES, "first"));
    Cli.json("run", store);
  }

  @AfterEach
  void stopServer() throws InterruptedException {
    if (server != null) {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void aLoneServerStoresNoNoiseHoweverItComes() throws IOException {
    String url = serve();

    assertThat(noiseOf(url, fetch(folder, 0, PAGES, "first"))).isEqualTo(PAGES);
    assertThat(noiseOf(url, fetch(folder, 0, 10, "edited"), fetch(folder, 10, PAGES, "first")))
        .isEqualTo(PAGES - 10);
    assertThat(
            noiseOf(url, fetch(folder, 0, 5, "edited"), fetch(folder, 5, 10, "edited"), "--exact"))
        .isZero();
    assertThat(noiseOf(url, fetch(store.resolve("inbox/day"), 0, PAGES, "edited"))).isEqualTo(10);

    Path source = folder.resolve("source");
    fetch(source, 0, 30, "edited");
    fetch(source, 30, PAGES, "last");
    Cli.json("source", "add", store, "in", "--from", source);
    Cli.json("source", "sync", url, "in");
    Cli.json("run", url);
    assertThat(Cli.json("status", url).at("/noise/lines").asLong()).isEqualTo(30);

    assertThat(Cli.json("verify", url).get("ok").asBoolean()).isTrue();
    assertTablesEqualTheRerun();
  }

  @Test
  void filesThatAreSentAgainAfterTheWorkerIsLostStayWhole() throws Exception {
    String url = serve();
    assertThat(noiseOf(url, fetch(folder, 0, 10, "first"), fetch(folder, 10, 20, "first")))
        .isEqualTo(20);
    long worker = server.children().findAny().orElseThrow().pid();
    new ProcessBuilder("sh", "-c", "kill -STOP " + worker).start().waitFor();

    assertThat(noiseOf(url, fetch(folder, 0, 10, "first"), fetch(folder, 10, 20, "last"))).isZero();
    assertThat(noiseOf(url, fetch(folder, 0, 10, "first"), fetch(folder, 10, 20, "last")))
        .isEqualTo(20);
    assertTablesEqualTheRerun();
  }

  @Test
  void aPlainRepeatBringsInAPageOnWhichTheFunctionDoesNotReturn() throws Exception {
    String html =
        "<base href='http://site0.com/%s'>%s"
            .formatted("x/".repeat(150_000), "<a href=?></a>".repeat(20_000));
    HttpRequest upload =
        HttpRequest.newBuilder(URI.create(serve() + "/v1/inputs/crawl/batches/endless"))
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    "{\"url\":\"http://site0.com/\",\"html\":\"%s\"}".formatted(html)))
            .build();
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    http.send(upload, HttpResponse.BodyHandlers.discarding());

    assertThat(http.send(upload, HttpResponse.BodyHandlers.ofString()).body())
        .contains("input_version");
  }

  @Test
  void anIngestProcessIgnoresNoiseToo() throws Exception {
    String url = serve();
    Process ingest = Cli.start("ingest", store, "--servers", url, "--port=0", "--json");
    try {
      var direct = new Client(List.of(URI.create(urlOf(ingest))), null, Duration.ofMinutes(2));
      // Lines stay whole until the process is listed, and has loaded its fingerprints.
      for (long noise = 0; noise < PAGES; ) {
        noise =
            direct.submit(NewBatch.of("crawl"), List.of(fetch(folder, 0, PAGES, "first"))).noise();
        Cli.json("run", url);
      }
      direct.submit(NewBatch.of("crawl"), List.of(fetch(folder, 0, 10, "edited")));
      Cli.json("run", url);
    } finally {
      ingest.destroyForcibly().waitFor();
    }
    assertTablesEqualTheRerun();
  }

  @Test
  void parquetIsReadAsLinesAre() throws IOException {
    String url = serve();
    Path jar = folder.resolve("converter.jar");
    Jars.labels(
        jar,
        """
        record Page(String url, String html) {}
        pipeline.output("crawl", pipeline.input(Input.of("pages", Page.class, "url")), "url");""",
        "");
    Path converter = folder.resolve("converter");
    Cli.json("init", converter, "--pipeline=com.example.Labels", "--jar", jar, "--partitions=1");
    Cli.json("submit", converter, "--input=pages", fetch(folder, 0, 10, "edited"));
    Cli.json("submit", converter, "--input=pages", fetch(folder, 10, PAGES, "first"));
    Cli.json("run", converter);
    Path out = folder.resolve("parquet");
    Cli.json("export", converter, "--table=crawl", "--format=parquet", "--out", out);

    assertThat(noiseOf(url, out.resolve("crawl"))).isEqualTo(PAGES - 10);
    assertTablesEqualTheRerun();
  }

  @Test
  void aSnapshotOfNoiseDeletesOnlyWhatItLacks() throws IOException {
    String url = serve();
    Path snapshot = fetch(folder, 1, PAGES, "first");
    Cli.json("submit", rerun, snapshot, "--snapshot");

    assertThat(noiseOf(url, snapshot, "--snapshot")).isEqualTo(PAGES - 1);
    assertTablesEqualTheRerun();
  }

  @Test
  void aServerOnAnotherJavaPublishesOnlyWithConsent() throws Exception {
    Optional<Path> java = newerJava();
    assumeTrue(java.isPresent() && Runtime.version().feature() == 17);
    server = startOn(java.get(), "serve", store, "--port=0", "--json", "--every=off");
    String url = urlOf(server);
    assertThat(Cli.json("submit", url, fetch(folder, 0, 10, "first")).path("noise").asLong())
        .isZero();
    assertThat(Cli.run("run", url).err()).contains("ran on Java 17", "--reread crawl");

    runOn(java.get(), withJob("deploy", store, "--param=noise=ignore", "--reread=crawl"))
        .succeeded();
    // Until the cutover, a run is the earlier deployment's, which has no consent.
    while (Cli.json("status", store).at("/deployment/state").asText().equals("building")) {
      Thread.sleep(100);
    }
    Cli.json("run", url);

    assertThat(noiseOf(url, fetch(folder, 0, 20, "first"))).isEqualTo(20);
    assertTablesEqualTheRerun();
  }

  @Test
  void anotherJavaPublishesOnlyWithConsent() throws Exception {
    Optional<Path> java = newerJava();
    assumeTrue(java.isPresent() && Runtime.version().feature() == 17);
    Cli.json("submit", store, fetch(folder, 0, 10, "edited"));

    runOn(java.get(), "run", store).failed(2, "ran on Java 17", "--reread crawl");
    runOn(java.get(), "backup", store, folder.resolve("copy"), "--partitions=3")
        .failed(2, "cannot run here");
    runOn(java.get(), withJob("deploy", store, "--param=noise=ignore", "--reread=crawl"))
        .succeeded();
    runOn(java.get(), "run", store).succeeded();

    assertThat(Cli.json("status", store).at("/noise/inputs/crawl/unfetched").asLong())
        .isEqualTo(PAGES);
    assertTablesEqualTheRerun();
  }

  @Test
  void aSalvageEndsOrKeepsEachQuarantineAsTheOldStoreDid() throws Exception {
    Path restored = folder.resolve("restored");

    salvageTwoQuarantines(restored, true);

    assertThat(Cli.json("quarantined", restored).get("records"))
        .map(it -> it.at("/key/url").asText() + " " + it.get("reason").asText())
        .containsExactly("http://site0.com/ why");
  }

  @Test
  void aSalvagedQuarantineOutlastsARepeatOfItsNoise() throws Exception {
    Path restored = folder.resolve("restored");

    Cli.json("submit", restored, salvageTwoQuarantines(restored, false));
    Cli.json("run", restored);

    assertThat(Cli.json("quarantined", restored).get("records")).hasSize(1);
  }

  @Test
  void aRepeatOfAPendingBatchOfNoiseIsADuplicateAfterASalvage() throws Exception {
    Path backup = folder.resolve("backup");
    Path restored = folder.resolve("restored");
    Cli.json("backup", store, backup, "--partitions=3");
    Path noise = fetch(folder, 0, 2, "first");
    assertThat(Cli.json("submit", serve(), noise, "--id=mine").path("noise").asLong()).isEqualTo(2);
    server.destroyForcibly().waitFor();

    salvage(backup, restored);

    assertThat(Cli.json("submit", restored, noise, "--id=mine").get("duplicate").asBoolean())
        .isTrue();
    Cli.run("submit", restored, fetch(folder, 0, 2, "other"), "--id=mine")
        .failed(2, "other content");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSalvagedQuarantineOutlastsItsNoiseInOtherFields(boolean isPublished) throws Exception {
    // Beside a pending quarantine, only an input with one schema version takes lines for noise.
    Path restored = salvageAfterTwoDeployments(/* isBackupEmpty= */ !isPublished);
    store = restored;
    String url = serve();
    Cli.json("quarantine", url, "same", "other", "--reason=why");
    if (isPublished) {
      Cli.json("run", url);
    }

    JsonNode answer = Cli.json("submit", url, notes(2, 3));
    Cli.json("run", url);

    assertThat(answer.path("noise").asLong()).isEqualTo(isPublished ? 0 : 2);
    assertThat(Cli.json("quarantined", url).get("records"))
        .map(it -> it.at("/key/id").asText())
        .containsExactly("same");
  }

  @Test
  @ExpectedToFail(
      value = "the old receipt has the hash of fields that the restored store never had",
      withExceptions = AssertionError.class)
  void aRepeatFromBetweenTwoDeploymentsIsADuplicateAfterASalvage() throws Exception {
    Cli.run("submit", salvageAfterTwoDeployments(false), notes(0, 0), "--id=between").succeeded();
  }

  /** The steps repeat only the second. Both keys' last lines are noise, with the token 2. */
  private Path salvageAfterTwoDeployments(boolean isBackupEmpty) throws Exception {
    store = folder.resolve("old");
    Path backup = folder.resolve("backup");
    Path restored = folder.resolve("restored");
    Path last = notesJar("Optional<Integer> early, Optional<Integer> more,");
    Cli.json(
        "init", store, "--pipeline=com.example.Fetches", "--jar", notesJar(""), "--partitions=2");
    if (!isBackupEmpty) {
      Cli.json("submit", store, notes(9, 9));
    }
    Cli.json("run", store);
    Cli.json("backup", store, backup, "--partitions=3");
    Cli.json(
        "deploy", store, "--jar", notesJar("Optional<Integer> more,"), "--wait", "--reread=notes");
    Cli.json("submit", store, notes(0, 0), "--id=between");
    Cli.json("deploy", store, "--jar", last, "--wait", "--reread=notes");
    Cli.json("submit", store, notes(1, 1));
    Cli.json("run", store);
    assertThat(noiseOf(serve(), notes(2, 2))).isEqualTo(2);
    server.destroyForcibly().waitFor();
    salvage(backup, restored, "deploy", restored, "--jar", last, "--wait", "--reread=notes");
    return restored;
  }

  private Path notesJar(String fields) throws IOException {
    Path jar = folder.resolve(++fetches + ".jar");
    Jars.fetches(jar, fields);
    return jar;
  }

  private Path notes(int tokenOfSame, int tokenOfOther) throws IOException {
    String line = "{\"id\":\"%s\",\"token\":%d,\"more\":1,\"pad\":\"" + "p".repeat(2000) + "\"}";
    return Files.write(
        folder.resolve(++fetches + ".jsonl"),
        List.of(line.formatted("same", tokenOfSame), line.formatted("other", tokenOfOther)));
  }

  /** Each key gets its own history of three small fetches, and a twin store loses no file. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSalvagedStoreQuarantinesAsItsTwinDoes(boolean isBackupEmpty) throws Exception {
    Random random = new Random(Long.getLong("seed", 1));
    store = folder.resolve("old");
    Path backup = folder.resolve("backup");
    Cli.json(withJob("init", store, "--partitions=2", "--param=noise=ignore"));
    String url = serve();
    if (!isBackupEmpty) {
      fetchAndQuarantine(random, url);
      Cli.json("run", url);
      fetchAndQuarantine(random, url);
    }
    Cli.json("run", url);
    // No catch-up can add to a backup with other partitions.
    Cli.json("backup", store, backup, "--partitions=3");
    for (int round = 0; round < 3; round++) {
      Cli.json("run", url);
      fetchAndQuarantine(random, url);
    }
    if (isBackupEmpty) {
      Cli.json("submit", url, smallFetches(random, 1));
      Cli.json("release", url, "--all");
      Cli.json("run", url);
    }
    assertThat(Cli.json("status", url).at("/noise/lines").asLong()).isPositive();
    server.destroyForcibly().waitFor();
    Path twin = folder.resolve("twin");
    Cli.json("backup", store, twin);
    Cli.json("restore", twin, folder.resolve("whole"), "--no-catch-up");
    twin = folder.resolve("whole");
    Path restored = folder.resolve("restored");

    salvage(backup, restored);

    for (int round = 0; round < 2; round++) {
      fetchAndQuarantine(random, twin, restored);
      Path later = smallFetches(random, 2);
      assertThat(quarantinedAfter(later, restored))
          .isNotEmpty()
          .isEqualTo(quarantinedAfter(later, twin));
    }
  }

  private void fetchAndQuarantine(Random random, Object... stores) throws IOException {
    // The first batch brings every key.
    Path lines = smallFetches(random, fetches > 1 ? 4 : 1);
    List<String> keys = everyFewSites(random, 3).mapToObj("http://site%d.com/"::formatted).toList();
    for (Object to : stores) {
      Cli.json("submit", to, lines);
      Cli.json(Stream.concat(Stream.of("quarantine", to, "--reason=why"), keys.stream()).toArray());
    }
  }

  private Path smallFetches(Random random, int every) throws IOException {
    String page = "{\"url\":\"http://site%d.com/\",\"html\":\"<script>nonce=%d;%s</script>text\"}";
    return Files.write(
        folder.resolve(++fetches + ".jsonl"),
        everyFewSites(random, every)
            .mapToObj(it -> page.formatted(it, random.nextInt(3), "f();".repeat(300)))
            .toList());
  }

  private static IntStream everyFewSites(Random random, int every) {
    return IntStream.range(0, 3 * PAGES).filter(it -> random.nextInt(every) == 0);
  }

  private static List<String> quarantinedAfter(Path lines, Path of) {
    Cli.json("submit", of, lines);
    Cli.json("run", of);
    return Cli.json("quarantined", of, "--limit=1000")
        .get("records")
        .valueStream()
        .map(it -> it.at("/key/url").asText())
        .sorted()
        .toList();
  }

  /** New noise ends the second quarantine. Returns the first one's last line, which was noise. */
  private Path salvageTwoQuarantines(Path restored, boolean repeatsThatLine) throws Exception {
    Path backup = folder.resolve("backup");
    Cli.json("backup", store, backup);
    String url = serve();
    Path second = fetch(folder, 0, 1, "first");
    assertThat(noiseOf(url, second, fetch(folder, 1, 2, "first"))).isEqualTo(2);
    Cli.json("quarantine", url, "http://site0.com/", "http://site1.com/", "--reason=why");
    assertThat(Cli.json("submit", url, fetch(folder, 1, 2, "first")).path("noise").asLong())
        .isOne();
    server.destroyForcibly().waitFor();
    if (repeatsThatLine) {
      // Without a server it is stored whole, and so differs from the kept page.
      Cli.json("submit", store, second);
    }
    Files.delete(store.resolve("logs/batches/0/2"));
    salvage(backup, restored);
    return second;
  }

  private void salvage(Path backup, Path restored, Object... forTask) {
    JsonNode report =
        Cli.json(
            "restore",
            backup,
            restored,
            "--catch-up-from",
            store,
            "--take-over",
            "--salvage",
            folder.resolve("out"));
    for (JsonNode step : report.at("/resend/steps")) {
      Cli.run(
              step.has("task")
                  ? forTask
                  : step.get("command").valueStream().map(JsonNode::asText).toArray())
          .succeeded();
    }
  }

  private String serve() throws IOException {
    server = Cli.start("serve", store, "--port=0", "--json", "--every=off");
    return urlOf(server);
  }

  private static String urlOf(Process process) throws IOException {
    return Cli.parse(process.inputReader(UTF_8).readLine()).get("url").asText();
  }

  private Object[] withJob(Object... command) throws IOException {
    List<Object> all = new ArrayList<>(List.of(command));
    all.add("--pipeline=webindex");
    Folders.files(folder.resolve("jars")).stream().sorted().forEach(jar -> all.add("--jar=" + jar));
    return all.toArray();
  }

  private static long noiseOf(String url, Object... arguments) {
    JsonNode answer =
        Cli.json(Stream.concat(Stream.of("submit", url), Stream.of(arguments)).toArray());
    Cli.json("run", url);
    return answer.path("noise").asLong();
  }

  /** Writes pages whose tokens are new, and gives them to the rerun too. */
  private Path fetch(Path into, int from, int to, String word) throws IOException {
    int token = ++fetches;
    List<String> lines = new ArrayList<>();
    for (int page = from; page < to; page++) {
      String html =
          "<script>nonce=%d;%s</script><p>%s page%d <a href='http://site%d.com/#visit=%d'>next</a>"
              .formatted(token, "f();".repeat(2000), word, page, (page + 1) % PAGES, token);
      lines.add("{\"url\":\"http://site%d.com/\",\"html\":\"%s\"}".formatted(page, html));
    }
    Cli.json("submit", rerun, Files.write(folder.resolve("copy" + token + ".jsonl"), lines));
    return Files.write(Files.createDirectories(into).resolve(token + ".jsonl"), lines);
  }

  private void assertTablesEqualTheRerun() throws IOException {
    Cli.json("run", rerun, "--mode=full");
    assertThat(rowsOf(store)).isNotEmpty().containsExactlyInAnyOrderElementsOf(rowsOf(rerun));
  }

  private List<JsonNode> rowsOf(Path of) throws IOException {
    Path out = folder.resolve(of.getFileName() + "-tables");
    Cli.json("export", of, "--out", out);
    List<JsonNode> rows = new ArrayList<>();
    try (Stream<Path> tables = Files.list(out)) {
      for (Path table : tables.filter(Files::isDirectory).toList()) {
        rows.addAll(Folders.rows(table));
      }
    }
    return rows;
  }

  private static Optional<Path> newerJava() throws IOException {
    Path installed = Path.of("/usr/lib/jvm");
    try (Stream<Path> homes = Files.isDirectory(installed) ? Files.list(installed) : Stream.of()) {
      return homes
          .filter(home -> home.toString().matches(".*[^.\\d](2[1-9]|[3-9]\\d)-.*"))
          .map(home -> home.resolve("bin/java"))
          .filter(Files::isExecutable)
          .findAny();
    }
  }

  private static Cli.Result runOn(Path java, Object... arguments) throws Exception {
    return Cli.finish(startOn(java, arguments));
  }

  private static Process startOn(Path java, Object... arguments) throws IOException {
    return Cli.startAfter("shift; set -- '%s' \"$@\"".formatted(java), arguments);
  }
}
