package dev.deltaforge.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Parallel;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.Submitted.Refetch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ingest processes look up the kept pages of revisits, and the server judges by those. */
class RevisitOwnersTest extends ServerCase {
  private static final int UPLOADS = 8;
  private static final int PAGES_AN_UPLOAD = 50;

  record Page(String url, String html) {}

  private Client client;

  /** Hears which ingest process opens a file of kept input. */
  private volatile IntConsumer onLookup = process -> {};

  @BeforeEach
  void publishPages() {
    rig.moreSteps = it -> it.output("copy", it.input(Input.of("pages", Page.class, "url")), "url");
    Server server = rig.start();
    for (int process : List.of(0, 1, 2)) {
      rig.startIngest(
          folder.resolve("store"),
          (method, arguments) -> {
            if (method.equals("open") && arguments[0].toString().startsWith("input/")) {
              onLookup.accept(process);
            }
          },
          server);
    }
    client = Rig.client(server);
    send(Kind.CHANGES, 0, UPLOADS * PAGES_AN_UPLOAD, page -> fetch("response", page, "a"));
    client.run("auto");
    send(Kind.CHANGES, 0, UPLOADS, upload -> fetch("response", staleOf(upload), "b"));
    client.run("auto");
  }

  @Test
  void theUrlsOfABatchCanBeReadLater() {
    Refetch told =
        send(Kind.CHANGES_SKIPPING_REVISITS, 0, 150, page -> fetch("revisit", page, "c")).refetch();
    String id = client.batches(Long.MAX_VALUE, 1).batches().get(0).id();

    assertThat(client.refetch(id, 0).urls()).hasSize(150).isEqualTo(told.urls());
    assertThat(client.refetch(id, 1).urls()).isEmpty();
  }

  @Test
  void eachProcessLooksUpSomeKeys() throws Exception {
    Set<Integer> asked = ConcurrentHashMap.newKeySet();
    onLookup = asked::add;

    findTheStaleRevisitsUntilAllAre(asked);
  }

  @Test
  void theAnswersAreTheSameIfOneOwnerFailsAndAnotherHangs() throws Exception {
    Set<Integer> asked = ConcurrentHashMap.newKeySet();
    var release = new CompletableFuture<Void>();
    onLookup =
        process -> {
          asked.add(process);
          if (process == 0) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The storage is away.");
          } else if (process == 1) {
            release.join();
          }
        };

    try {
      findTheStaleRevisitsUntilAllAre(asked);
    } finally {
      release.complete(null);
    }
  }

  /** On a busy machine, a call may be given up before it has arrived. */
  private void findTheStaleRevisitsUntilAllAre(Set<Integer> asked) throws Exception {
    await(
        () -> {
          assertThatExactlyTheStaleRevisitsAreFound();
          return asked.size() == 3;
        });
  }

  private void assertThatExactlyTheStaleRevisitsAreFound() {
    List<Supplier<List<String>>> uploads =
        IntStream.range(0, UPLOADS)
            .<Supplier<List<String>>>mapToObj(it -> () -> revisit(it))
            .toList();
    assertThat(Parallel.call(UPLOADS, uploads))
        .isEqualTo(
            IntStream.range(0, UPLOADS).mapToObj(it -> List.of(urlOf(staleOf(it)))).toList());
  }

  private List<String> revisit(int upload) {
    int first = upload * PAGES_AN_UPLOAD;
    IntFunction<String> records = page -> fetch("revisit", page, "a");
    return send(Kind.CHANGES_SKIPPING_REVISITS, first, first + PAGES_AN_UPLOAD, records)
        .refetch()
        .urls();
  }

  private Submitted send(Kind kind, int from, int until, IntFunction<String> records) {
    try {
      Path file = Files.createTempFile(folder, "crawl", ".warc");
      Files.writeString(file, IntStream.range(from, until).mapToObj(records).collect(joining()));
      return client.submit(NewBatch.of("pages").withKind(kind), List.of(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int staleOf(int upload) {
    return upload * PAGES_AN_UPLOAD + 7;
  }

  private static String urlOf(int page) {
    return "http://a.test/" + page;
  }

  private static String fetch(String type, int page, String text) {
    String body = type.equals("response") ? text : "";
    String block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + body;
    return String.join(
        "\r\n",
        "WARC/1.1",
        "WARC-Type: " + type,
        "WARC-Target-URI: " + urlOf(page),
        "WARC-Payload-Digest: own:" + text + page,
        "Content-Length: " + block.length(),
        "",
        block,
        "\r\n");
  }
}
