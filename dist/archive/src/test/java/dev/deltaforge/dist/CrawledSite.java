package dev.deltaforge.dist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A site whose pages change and go, and {@code wget}, which archives them into a folder. */
final class CrawledSite implements AutoCloseable {
  private static final int PAGES = 10_000;

  final Path archives;
  private final Path folder;
  private final HttpServer server;
  private final Map<String, String> htmlByUrl = new ConcurrentHashMap<>();
  private final Random random = new Random(1);
  private int crawls;

  CrawledSite(Path folder) throws IOException {
    this.folder = folder;
    archives = Files.createDirectories(folder.resolve("archives"));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String html = htmlByUrl.get(url(exchange.getRequestURI().getPath().substring(1)));
          byte[] body = (html == null ? "gone" : html).getBytes(UTF_8);
          exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
          exchange.sendResponseHeaders(html == null ? 404 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
  }

  /** Changes some pages, removes a few, and fetches those. Returns how many crawls there were. */
  int crawl() throws Exception {
    List<String> urls = new ArrayList<>();
    for (int page = 0; page < PAGES; page++) {
      if (crawls == 0 || random.nextInt(PAGES / 5) == 0 || page == crawls) {
        urls.add(url(page));
        htmlByUrl.compute(url(page), (url, old) -> random.nextInt(8) == 0 ? null : html());
      }
    }
    Path list = Files.write(folder.resolve("urls"), urls);
    String archive = "--warc-file=" + archives.resolve("crawl-%04d".formatted(++crawls));
    var wget =
        new ProcessBuilder(
            "wget",
            "-q",
            "--no-proxy",
            "--no-http-keep-alive",
            "-O",
            "/dev/null",
            "-i",
            "" + list,
            archive);
    // It exits with 8 after a 404.
    assertThat(Product.outcomeOf(wget, folder).exitCode()).isIn(0, 8);
    return crawls;
  }

  /** Compares each table with that of a new store, which gets the live pages as JSON Lines. */
  void assertTablesEqualARerun(Product product, String target) throws Exception {
    Path scratch = Files.createTempDirectory(folder, "rerun");
    List<String> lines = new ArrayList<>();
    for (var page : htmlByUrl.entrySet()) {
      lines.add(
          Product.JSON.writeValueAsString(Map.of("url", page.getKey(), "html", page.getValue())));
    }
    Path store = scratch.resolve("store");
    product.run("init", store, "--pipeline=webindex").text();
    product.run("submit", store, Files.write(scratch.resolve("pages.jsonl"), lines)).text();
    product.run("run", store).text();

    Map<String, List<String>> rerun = tables(product, store, scratch.resolve("rerun"));
    assertThat(rerun.get("inlinks")).isNotEmpty();
    assertThat(tables(product, target, scratch.resolve("served"))).isEqualTo(rerun);
  }

  private static Map<String, List<String>> tables(Product product, Object target, Path out)
      throws Exception {
    product.run("export", target, "--out", out).text();
    Map<String, List<String>> tables = new TreeMap<>();
    try (Stream<Path> files = Files.walk(out)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".jsonl")).toList()) {
        String table = file.getParent().getFileName().toString();
        tables.computeIfAbsent(table, it -> new ArrayList<>()).addAll(Files.readAllLines(file));
      }
    }
    tables.values().forEach(rows -> rows.sort(null));
    return tables;
  }

  private String html() {
    StringBuilder html = new StringBuilder("<title>page" + random.nextInt(1000) + "</title>");
    for (int i = 0; i < 10; i++) {
      // A few pages get most of the links.
      String target = url(random.nextInt(1 + random.nextInt(PAGES)));
      html.append(
          "<p>word%d <a href='%s'>link%d</a>"
              .formatted(random.nextInt(500), target, random.nextInt(50)));
    }
    return html.toString();
  }

  private String url(Object page) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + page;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
