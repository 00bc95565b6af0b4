package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A store whose pages are "TEXT|TOKEN|padding". Its job publishes what a function sees of them: as
 * many of those fields as the parameter {@code fields} says. With 0 it has no function.
 */
final class NoisyStore implements AutoCloseable {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Page(String url, String html) {}
        record Seen(String url, String text) {}
        public static int calls;
        public void define(Pipeline job) {
          int fields = job.parameters().integer("fields");
          var pages = Input.of("pages", Page.class, "url");
          job.output(
              job.parameters().string("table", "seen"),
              fields == 0
                  ? job.input(pages).map(Seen.class, page -> read(page, 1))
                  : job.input(pages.readAs(Seen.class, page -> read(page, fields))),
              "url");
        }
        static Object starve() { throw new OutOfMemoryError("Java heap space"); }
        static Seen read(Page page, int fields) {
          if (page.html().contains("counted")) calls++;
          if (page.html().contains("poison")) throw new IllegalStateException("poison");
          if (page.html().contains("bottomless")) return read(page, fields);
          if (page.html().contains("starved")) {
            var worker = new Thread(new java.util.concurrent.FutureTask<>(Mine::starve));
            worker.setContextClassLoader(null);
            worker.start();
            while (worker.isAlive()) Thread.yield();
          }
          for (int stops = page.html().split("deaf").length; stops > 1; stops--) {
            java.util.concurrent.locks.LockSupport.parkNanos(60_000_000_000L);
            if (stops > 2) Thread.interrupted();
          }
          var parts = List.of(page.html().split("[|]")).subList(0, fields);
          return new Seen(page.url(), String.join("|", parts));
        }
      }""";

  final ChangingStore site;
  final Store store;
  final Ingest ingest;
  private final Path jar;

  NoisyStore(Path folder) throws IOException {
    // No lease runs out by this clock.
    Clock clock = Clock.fixed(Instant.now(), ZoneOffset.UTC);
    Store.create(new LocalStorage(folder.resolve("store")), 4).close();
    site = new ChangingStore(folder, Store.open(new LocalStorage(folder.resolve("store")), clock));
    store = site.store;
    ingest = site.ingest;
    ingest.trustFunctions();
    jar = JobJars.build(folder, folder.resolve("mine.jar"), SOURCE);
  }

  Deployer deployer(int fields, String table) {
    var spec = JobSpec.of(List.of(jar), Map.of("fields", "" + fields, "table", table));
    return Deployer.following(store, "Mine", spec);
  }

  void deploy(int fields) {
    deployer(fields, "copy").rereading(List.of("pages")).deployTo(store);
  }

  void cutOverTo(int fields) {
    deploy(fields);
    site.build(() -> {});
  }

  static String html(String text, String token) {
    return text + "|" + token + "|" + ".".repeat(2000);
  }

  static String line(String host, String html) {
    return "{\"url\":\"http://%s/\",\"html\":\"%s\"}\n".formatted(host, html);
  }

  static String row(String host, String text) {
    return "{'url':'http://%s/','text':'%s'}".formatted(host, text);
  }

  /** Returns a record of a web archive: a response, or a revisit of the one with this page. */
  static String fetch(String type, String host, String html, int second) {
    String block =
        "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
            + (type.equals("response") ? html : "");
    return String.join(
        "\r\n",
        "WARC/1.1",
        "WARC-Type: " + type,
        "WARC-Target-URI: http://" + host + "/",
        "WARC-Payload-Digest: own:" + UUID.nameUUIDFromBytes(html.getBytes(UTF_8)),
        "WARC-Date: " + Instant.ofEpochSecond(1_600_000_000 + second),
        "Content-Length: " + block.length(),
        "",
        block,
        "\r\n");
  }

  Submitted send(String text) {
    return send(changes(), text);
  }

  Submitted send(Submission batch, String text) {
    return ingest.submit(batch, nameOf(text), StreamCompression.UNSTATED, bytesOf(text));
  }

  Ingest.StagedBatch stage(Submission batch, String text) {
    return ingest.stage(
        batch, nameOf(text), StreamCompression.UNSTATED, bytesOf(text), UploadWait.ALONE);
  }

  static Submission changes() {
    return Submission.fresh().withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS);
  }

  void quarantine(String host) {
    site.quarantines().quarantine(QuarantineRequest.of("pages", List.of("http://" + host + "/")));
  }

  void release(String host) {
    site.quarantines().release(QuarantineRequest.of("pages", List.of("http://" + host + "/")));
  }

  void releaseAll() {
    site.quarantines().releaseAll(QuarantineRequest.of("pages", List.of()));
  }

  /** Publishes all pending batches with the live job, and returns its table. */
  List<String> published(Mode mode) {
    do {
      site.run(new Deployments(store).publisher().orElseGet(() -> Jobs.current(store)), mode);
    } while (store.head().inputVersion() < store.accepted());
    return site.table();
  }

  List<String> published() {
    return published(Mode.INCREMENTAL);
  }

  /** Returns the pages that the newest version keeps. */
  String kept() {
    return String.join(
        "\n",
        site.linesOf(
            Split.ofInput(store, store.head().number(), Jobs.current(store), "pages", 0, 1)));
  }

  @Override
  public void close() {
    site.close();
  }

  private static String nameOf(String text) {
    return text.startsWith("WARC") ? "crawl.warc" : "crawl.jsonl";
  }

  private static InputStream bytesOf(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
