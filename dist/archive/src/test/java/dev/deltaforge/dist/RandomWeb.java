package dev.deltaforge.dist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Sites with redirects, canonical links, {@code noindex} and copied texts, which change at random.
 * One server on loopback plays them all, as the proxy of {@code wget}.
 */
final class RandomWeb implements AutoCloseable {
  private static final int URLS = 240;
  private static final int SITES = 24;
  private static final String ACCENT = "%C3%A9";

  /** Has each file that was to be submitted, in order. */
  final Path batches;

  private final Path folder;
  private final HttpServer server;
  private final Random random;
  private final Map<String, Answer> answers = new ConcurrentHashMap<>();
  private final List<String> changed = new ArrayList<>();
  private int files;

  private record Answer(int status, Map<String, List<String>> headers, String body) {}

  RandomWeb(Path folder, long seed) throws IOException {
    this.folder = folder;
    random = new Random(seed);
    batches = Files.createDirectories(folder.resolve("batches"));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  /** Makes the sites, and follows their links from a few pages. */
  Path crawl() throws Exception {
    IntStream.range(0, URLS).forEach(this::changeAtRandom);
    changed.subList(SITES, changed.size()).clear();
    return wget("--recursive", "--level=inf", "--span-hosts", "-erobots=off", "--delete-after");
  }

  /** Changes a few addresses and fetches those, or has the crawler forget some. */
  Path change(int number) throws Exception {
    int first = random.nextInt(URLS - 30);
    int length = 2 + random.nextInt(4);
    switch (number % 7) {
      case 1 -> {
        for (int i = 0; i < length; i++) {
          put(first + i, redirect(first + (i + 1) % length));
        }
      }
      case 2 -> {
        for (int i = 0; i < length; i++) {
          put(first + i, page(canonical(first + (i + 1) % length)));
        }
      }
      case 3 -> {
        for (int i = 0; i < 18 + length; i++) {
          put(first + i, redirect(first + i + 1));
        }
      }
      case 4 -> {
        IntStream.range(0, 25).forEach(any -> put(random.nextInt(URLS), page("")));
        put(
            first,
            page(
                "<a href='%s'>moved</a> <a href='%s'>there</a>"
                    .formatted(url(first + 1), url(first + 2))));
        put(first + 1, redirect(first + 2));
        put(first + 2, page(""));
      }
      case 5 -> {
        return Files.write(
            batches.resolve("%03d.jsonl".formatted(files++)),
            random
                .ints(length, 0, URLS)
                .mapToObj(it -> "{\"url\":\"%s\",\"deleted\":true}".formatted(url(it)))
                .toList());
      }
      default -> {}
    }
    random.ints(length, 0, URLS).forEach(this::changeAtRandom);
    return wget("--output-document=/dev/null");
  }

  private void changeAtRandom(int id) {
    int kind = random.nextInt(20);
    put(
        id,
        switch (kind) {
          case 0, 1, 2 -> redirect(random.nextInt(URLS));
          case 3 -> new Answer(pick(404, 410), Map.of(), "gone");
          case 4 -> new Answer(pick(429, 500, 503), Map.of(), "later");
          case 5 -> new Answer(200, Map.of("Content-Type", List.of("application/pdf")), "%PDF");
          case 6, 7, 8 -> page(canonical(random.nextInt(URLS)));
          case 9 -> page("<meta name=robots content='%s'>".formatted(rule()));
          case 10, 11 -> page("", rule(), pick("noarchive", "otherbot: none"));
          default -> page("");
        });
  }

  private String rule() {
    return pick("noindex", "nofollow", "none", "noindex, follow", "all");
  }

  private Answer redirect(int target) {
    return new Answer(pick(301, 302, 307, 308), Map.of("Location", List.of(url(target))), "moved");
  }

  private static String canonical(int target) {
    return "<link rel=canonical href='%s'>".formatted(url(target));
  }

  /** Texts are windows on a few stories, so clusters are chains. */
  private Answer page(String head, String... robots) {
    int start = random.nextInt(6) * 1000 + random.nextInt(16);
    String text = IntStream.range(start, start + 90).mapToObj(i -> "w" + i).collect(joining(" "));
    StringBuilder html = new StringBuilder("<!doctype html><title>é" + start + "</title>" + head);
    html.append("<p>").append(text).append("<p>");
    for (int i = random.nextInt(5); i >= 0; i--) {
      // A few addresses get most of the links.
      String target = url(random.nextInt(1 + random.nextInt(URLS))).replace(ACCENT, "é");
      html.append(
          " <a %shref='%s'>more%d</a>"
              .formatted(
                  pick("", "", "", "rel=nofollow "), pick(target, target + "#top", "/0"), i));
    }
    return new Answer(
        200,
        Map.of(
            "Content-Type", List.of("text/html; charset=utf-8"), "X-Robots-Tag", List.of(robots)),
        html.toString());
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void put(int id, Answer answer) {
    answers.put(url(id), answer);
    changed.add(url(id));
  }

  private static String url(int id) {
    return "http://site%d.test/%d%s".formatted(id % SITES, id / SITES, id % 7 == 3 ? ACCENT : "");
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      Answer answer =
          answers.getOrDefault("" + exchange.getRequestURI(), new Answer(404, Map.of(), "unknown"));
      byte[] body = answer.body().getBytes(UTF_8);
      answer.headers().forEach(exchange.getResponseHeaders()::put);
      exchange.sendResponseHeaders(answer.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Path wget(String... options) throws Exception {
    Path archive = batches.resolve("%03d".formatted(files++));
    var wget =
        new ProcessBuilder(
            "wget",
            "--quiet",
            "--no-config",
            "--tries=1",
            "--local-encoding=utf-8",
            "--no-http-keep-alive",
            "-ehttp_proxy=127.0.0.1:" + server.getAddress().getPort(),
            "--input-file=" + Files.write(folder.resolve("urls"), changed),
            "--directory-prefix=" + folder.resolve("downloads"),
            "--warc-file=" + archive);
    wget.command().addAll(List.of(options));
    wget.environment().remove("no_proxy");
    changed.clear();
    // It exits with 8 after an error's status, or too many redirects.
    assertThat(Product.outcomeOf(wget, folder).exitCode()).isIn(0, 8);
    return Path.of(archive + ".warc.gz");
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
