package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.InternetDomainName;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.examples.webindex.WebIndex;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Wget crawls a changing site on five days, and deduplicates against all its earlier crawls. The
 * archives must give the tables of a rerun on a full crawl of the latest day.
 */
class RecrawlTest {
  private static final String HTML = "text/html; charset=utf-8";
  private static final Map<String, Answer> SITE = new ConcurrentSkipListMap<>();
  private static final List<String> CRAWLED = new ArrayList<>();

  @TempDir static Path folder;
  private static HttpServer server;
  private static List<String> rerunOfDay4;
  private static List<String> rerunOfDay5;

  private record Answer(int status, String type, String body) {}

  @BeforeAll
  static void crawlFiveDays(@TempDir Path home) throws Exception {
    Jars.copy(home.resolve("lib/jobs"), WebIndex.class, Jsoup.class, InternetDomainName.class);
    System.setProperty("deltaforge.home", home.toString());
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", RecrawlTest::serve);
    server.start();
    for (String name :
        "same edited moved vanished private scanned flaky back chunked".split(" ", -1)) {
      putPage(name, "first");
    }
    put("logo", 200, "image/png", "PNG");
    put("garbled", 200, "text/html; charset=latin1", "<p>Tromsø café</p>");
    put("mistaken", 404, HTML, "<p>here all along</p>");
    crawlDay(1);

    putPage("edited", "second");
    putPage("flaky", "second");
    putPage("successor", "first");
    put("moved", 301, HTML, "<p>moved</p>");
    put("back", 410, HTML, "<p>gone</p>");
    crawlDay(2);

    put("vanished", 404, HTML, "<p>not found</p>");
    put("flaky", 503, HTML, "<p>busy</p>");
    putPage("back", "third");
    crawlDay(3);

    putPage("flaky", "second");
    put("private", 403, HTML, "<p>members only</p>");
    put("scanned", 200, "application/pdf", "%PDF");
    crawlDay(4);
    rerunOfDay4 = rerun("full4");

    putPage("edited", "first");
    put("garbled", 200, HTML, "<p>Tromsø café</p>");
    put("mistaken", 200, HTML, "<p>here all along</p>");
    crawlDay(5);
    rerunOfDay5 = rerun("full5");
  }

  @AfterAll
  static void stop() {
    server.stop(0);
    System.clearProperty("deltaforge.home");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1234", "12342", "1234321"})
  void crawlsInOrderNeedNoOptionAndOlderOnesChangeNothing(String days) throws IOException {
    Path store = newStore();

    for (char day : days.toCharArray()) {
      assertThat(json("submit", store, archiveOf(day)).has("refetch")).isFalse();
      json("run", store);
    }

    assertThat(tablesOf(store)).isEqualTo(rerunOfDay4);
  }

  @Test
  void aSalvageOffersNoBatchAsWholeThatLacksItsRevisits(@TempDir Path to) throws IOException {
    Path store = newStore();
    json("backup", store, to.resolve("backup"));
    json("submit", store, archiveOf('1'));
    json("submit", store, archiveOf('2'));
    Folders.damage(store.resolve("logs/versions"));

    JsonNode resend =
        json(
                "restore",
                to.resolve("backup"),
                to.resolve("new"),
                "--catch-up-from",
                store,
                "--salvage",
                to.resolve("salvaged"))
            .get("resend");

    assertThat(resend.findValues("files")).extracting(JsonNode::size).containsExactly(1, 0);
    assertThat(resend.findValues("without_revisits"))
        .extracting(JsonNode::size)
        .containsExactly(0, 1);
    assertThat(resend.findValuesAsText("task")).anyMatch(it -> it.contains("--skip-revisits"));
  }

  @Test
  void aStoreFilledFromAnExportStillKnowsWhichCrawlsAreOlder() throws IOException {
    Path first = newStore();
    for (char day : "1234".toCharArray()) {
      json("submit", first, archiveOf(day));
    }
    json("run", first);
    Path export = folder.resolve("kept");
    json("export", first, "--input", "crawl", "--out", export);

    Path second = newStore();
    json("submit", second, export.resolve("crawl"));
    json("submit", second, archiveOf('1'));
    json("run", second);

    assertThat(tablesOf(second)).isEqualTo(rerunOfDay4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"4321", "1423", "2413"})
  void crawlsMayComeInAnyOrder(String days) throws IOException {
    Path apart = newStore();
    Path together = newStore();
    Path files = Files.createDirectory(folder.resolve(days));

    for (char day : days.toCharArray()) {
      json("submit", apart, archiveOf(day), "--skip-revisits");
      if (day % 2 == 0) {
        json("run", apart);
      }
      Files.copy(archiveOf(day), files.resolve(days.indexOf(day) + ".warc.gz"));
    }

    assertThat(json("submit", together, files).has("refetch")).isFalse();
    assertThat(tablesOf(apart)).isEqualTo(rerunOfDay4);
    assertThat(tablesOf(together)).isEqualTo(rerunOfDay4);
  }

  @Test
  void theSenderIsToldJustWhichUrlsToFetchAgain() throws Exception {
    Path store = newStore();
    "1234".chars().forEach(day -> json("submit", store, archiveOf((char) day)));
    json("run", store);

    run("submit", store, archiveOf('5')).failed(2, url("edited"), url("garbled"), url("mistaken"));
    JsonNode accepted = json("submit", store, archiveOf('5'), "--skip-revisits");
    List<String> urls = new ArrayList<>();
    accepted.at("/refetch/urls").forEach(url -> urls.add(url.asText()));
    json("submit", store, wget("again", urls));

    assertThat(urls).hasSize(3);
    assertThat(tablesOf(store)).isEqualTo(rerunOfDay5).isNotEqualTo(rerunOfDay4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "after"})
  void aRestoredStoreStillListsThoseUrls(String backup, @TempDir Path copies) throws IOException {
    Path store = newStore();
    "1234".chars().forEach(day -> json("submit", store, archiveOf((char) day)));
    json("run", store);
    json("backup", store, copies.resolve("before"));
    json("submit", store, archiveOf('5'), "--skip-revisits", "--id", "friday");
    json("backup", store, copies.resolve("after"));
    Path restored = copies.resolve("restored");

    json(
        "restore",
        copies.resolve(backup),
        restored,
        backup.equals("after") ? "--no-catch-up" : "--catch-up-from=" + store);

    assertThat(json("batches", restored, "--refetch", "friday").path("urls"))
        .extracting(JsonNode::asText)
        .containsExactlyInAnyOrder(url("edited"), url("garbled"), url("mistaken"));
  }

  @Test
  void aSourceNamesTheRefusedArchiveAndItsOwnOption() throws IOException {
    Path store = newStore();
    "1234".chars().forEach(day -> json("submit", store, archiveOf((char) day)));
    Path watched = Files.createTempDirectory(folder, "watched");
    Files.copy(archiveOf('5'), watched.resolve("friday.warc.gz"));
    json("source", "add", store, "crawler", "--from", watched, "--option", "renamed=true");

    assertThat(run("source", "sync", store, "crawler").err())
        .contains(url("edited"), "friday.warc.gz", "--option skip_revisits=true")
        .doesNotContain("--skip-revisits", "new id");
  }

  private static void putPage(String name, String word) {
    put(
        name,
        200,
        HTML,
        "<title>%s</title><a href='http://%s.example/'>%s</a>".formatted(name, word, name));
  }

  private static void put(String name, int status, String type, String body) {
    SITE.put(url(name), new Answer(status, type, body));
  }

  private static String url(String name) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name;
  }

  private static void serve(HttpExchange request) throws IOException {
    try (request) {
      String name = request.getRequestURI().getPath().substring(1);
      Answer answer = SITE.get(url(name));
      byte[] body = answer.body.getBytes(UTF_8);
      request.getResponseHeaders().set("Content-Type", answer.type);
      if (answer.status == 301) {
        request.getResponseHeaders().set("Location", "/successor");
      }
      request.sendResponseHeaders(answer.status, name.equals("chunked") ? 0 : body.length);
      request.getResponseBody().write(body);
    }
  }

  private static void crawlDay(int day) throws Exception {
    // Wget dates its records to the second, and each crawl must have later ones than the last.
    Thread.sleep(1050 - System.currentTimeMillis() % 1000);
    Files.write(folder.resolve("crawled.cdx"), CRAWLED);
    if (day == 1) {
      wget("day1", SITE.keySet());
    } else {
      wget("day" + day, SITE.keySet(), "--warc-dedup=crawled.cdx");
    }
    List<String> index = Files.readAllLines(folder.resolve("day" + day + ".cdx"));
    CRAWLED.addAll(index.subList(day == 1 ? 0 : 1, index.size()));
  }

  private static Path wget(String name, Collection<String> urls, String... options)
      throws InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "wget",
                "--no-config",
                "--no-proxy",
                "--no-hsts",
                "-q",
                "--tries=1",
                "-O",
                "bodies",
                "--warc-cdx",
                "--warc-file=" + name));
    command.addAll(List.of(options));
    command.addAll(urls);
    try {
      // It exits with 8 if the server has answered with an error.
      assertThat(new ProcessBuilder(command).directory(folder.toFile()).start().waitFor())
          .isIn(0, 8);
    } catch (IOException e) {
      abort("This test needs wget: " + e.getMessage());
    }
    return folder.resolve(name + ".warc.gz");
  }

  private static Path archiveOf(char day) {
    return folder.resolve("day" + day + ".warc.gz");
  }

  private static List<String> rerun(String name) throws Exception {
    Path store = newStore();
    json("submit", store, wget(name, SITE.keySet()));
    return tablesOf(store);
  }

  private static Path newStore() throws IOException {
    Path store = Files.createTempDirectory(folder, "").resolve("store");
    json("init", store, "--pipeline", "webindex", "--partitions", 2);
    return store;
  }

  /** Publishes, and returns every row after the name of its table. */
  private static List<String> tablesOf(Path store) throws IOException {
    Path out = store.resolveSibling("tables");
    json("run", store);
    json("export", store, "--out", out);
    List<String> rows = new ArrayList<>();
    try (Stream<Path> files = Files.walk(out)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".jsonl")).toList()) {
        Files.readAllLines(file).forEach(row -> rows.add(file.getParent().getFileName() + row));
      }
    }
    assertThat(rows).anyMatch(row -> row.contains(url("same")));
    return rows.stream().sorted().toList();
  }
}
