package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A deployment leaves no trace. Two stores have one live job, and get the same lines, web archives,
 * quarantines and rollbacks. One also gets deployments, which are previewed, held, fail, are
 * refused, or are superseded or cancelled. Both must give the same answers, and publish the same
 * tables.
 */
class RandomDeploymentsTest {
  private static final String SOURCE =
      """
      import dev.deltaforge.api.input.*;
      import java.math.BigDecimal;
      import java.util.function.Function;
      public class Mine implements Job {
        record Place(Optional<String> cityName) {}
        record Respelt(Optional<String> cityname) {}
        record Plain(String id, int n, Optional<String> zipCode, Optional<List<Place>> places) {}
        @CaseSensitive
        record Exact(String id, int n, Optional<String> zipCode, Optional<List<Place>> places) {}
        @ReplacesSurrogates
        record Lax(String id, int n, Optional<String> zipCode, Optional<List<Place>> places) {}
        record Lower(String id, int n, Optional<String> zipcode, Optional<List<Respelt>> places) {}
        record Both(String id, long n, Optional<String> zipcode, Optional<String> zipCode) {}
        record Marked(String id, int n, Optional<Boolean> Deleted, Optional<Long> SEEN) {}
        record Wide(String id, BigDecimal n) {}
        record Loose(String id, Optional<Double> n) {}
        record Numbered(String id, int n, Optional<Long> zipcode) {}
        record Tags(Optional<String> server) {}
        record Fetch(String url, int status, Optional<String> html) implements Page {}
        record Bodied(String url, int status, Optional<String> html, Optional<byte[]> body) implements Page {}
        record Tagged(String url, int status, Optional<String> html, Optional<Tags> headers) implements Page {}
        record Spoken(String url, int status, Optional<String> html, Optional<String> lang) implements Page {}
        interface Page { String url(); int status(); Optional<String> html(); }
        record Seen(String url, int status, String text) {}
        static <T extends Record> void definePages(Pipeline job, Class<T> type) {
          int length = job.parameters().integer("length");
          Function<T, Seen> read = record -> {
            Page page = (Page) record;
            return new Seen(page.url(), page.status(), page.html().orElse("--").substring(0, Math.max(1, length)));
          };
          Input<T> pages = Input.fetches("pages", type);
          job.output("seen", length == 0 ? job.input(pages).map(Seen.class, read::apply) : job.input(pages.readAs(Seen.class, read)), "url");
        }

        public void define(Pipeline job) {
          String type = job.parameters().string("type");
          for (Class<?> row : Mine.class.getDeclaredClasses()) {
            if (row.getSimpleName().equals(type)) define(job, row.asSubclass(Record.class));
            if (row.getSimpleName().equals(job.parameters().string("page"))) definePages(job, row.asSubclass(Record.class));
          }
        }

        static <T extends Record> void define(Pipeline job, Class<T> type) {
          String order = job.parameters().string("order");
          String banned = job.parameters().string("banned");
          String fate = job.parameters().string("fate");
          Input<T> input = Input.of("rows", type, "id");
          input = order.equals("none") ? input : input.orderedBy(order);
          input = banned.equals("none") ? input : input.checkingKeys(
              key -> Optional.of("it is " + banned).filter(it -> key.contains(banned)));
          Rows<T> rows = job.input(input).filter(row -> {
            if (fate.equals("fails")) throw new IllegalStateException("it fails");
            return true;
          });
          job.output("copy", rows, "id");
          if (fate.equals("holds")) job.expect("copy").isEmpty();
        }
      }""";

  private static final List<String> LIVE_TYPES = List.of("Plain", "Plain", "Exact", "Lax");
  private static final List<String> TYPES =
      List.of(
          "Plain", "Exact", "Lax", "Lower", "Lower", "Both", "Marked", "Wide", "Loose", "Numbered");

  /** It is in every version, so each deployed job has a record to fail on, or to be held for. */
  private static final String ANCHOR = "{'id':'anchor','n':0,'seen':0,'sequence':0}";

  /** The key that only deployed jobs may refuse. */
  private static final String UNWANTED = "unwanted";

  @TempDir static Path jars;
  private static Path jar;

  @TempDir Path folder;
  private final List<String> steps = new ArrayList<>();
  private final List<List<Long>> versions = new ArrayList<>();
  private final List<String> sent = new ArrayList<>();
  private SplittableRandom random;
  private Site control;
  private Site trial;
  private Map<String, String> live;
  private String fate;
  private int second;

  private record Site(ChangingStore batches, WordStore process) implements AutoCloseable {
    static Site in(Path folder) throws IOException {
      ChangingStore batches = new ChangingStore(Files.createDirectory(folder));
      batches.ingest.trustFunctions();
      return new Site(batches, new WordStore(batches.store));
    }

    @Override
    public void close() {
      process.close();
      batches.close();
    }
  }

  @BeforeAll
  static void buildJar() throws IOException {
    jar = JobJars.build(jars, jars.resolve("mine.jar"), SOURCE);
  }

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed != null
        ? LongStream.of(seed)
        : LongStream.range(
            0, Integer.getInteger("seeds", Boolean.getBoolean("allSeeds") ? 200 : 6));
  }

  @Test
  void aDeploymentLeavesNoTraceInTheListToRefetch() throws IOException {
    aDeploymentLeavesNoTrace(195);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWaitingJobsFieldCountsForRevisitsOnceThatIsLive(boolean goesLive) throws IOException {
    try (Site site = Site.in(folder.resolve("site"))) {
      Store store = site.process.store;
      Map<String, String> job =
          new HashMap<>(Map.of("type", "Plain", "order", "none", "banned", "none", "length", "0"));
      job.putAll(Map.of("fate", "lives", "page", "Fetch"));
      Jobs.deploy(store, "Mine", List.of(jar), job);
      send(site, "crawl.warc", NoisyStore.fetch("response", "two", "page", 0));
      site.process.publish(Mode.AUTO);
      job.put("page", "Spoken");
      Jobs.deploy(store, "Mine", List.of(jar), job);
      send(site, "crawl.warc", NoisyStore.fetch("response", "one", "page", 1));
      send(site, "pages.jsonl", "{'url':'http://one/','status':200,'html':'page','lang':'de'}");
      if (goesLive) {
        site.batches.build(() -> {});
      } else {
        site.process.deployments.cancel(Long.MAX_VALUE);
      }

      Submitted revisit = send(site, "crawl.warc", NoisyStore.fetch("revisit", "one", "page", 2));

      assertThat(revisit.refetch().urls()).hasSize(goesLive ? 1 : 0);
    }
  }

  private static Submitted send(Site site, String name, String text) {
    return site.batches.ingest.submit(
        Submission.fresh().withInput("pages").withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS),
        name,
        StreamCompression.UNSTATED,
        new ByteArrayInputStream(text.replace('\'', '"').getBytes(UTF_8)));
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void aDeploymentLeavesNoTrace(long seed) throws IOException {
    random = new SplittableRandom(seed);
    try (Site one = Site.in(folder.resolve("control"));
        Site other = Site.in(folder.resolve("trial"))) {
      control = one;
      trial = other;
      live = draw(LIVE_TYPES, "banned", "lives");
      for (Site site : List.of(control, trial)) {
        Jobs.deploy(site.process.store, "Mine", List.of(jar), live);
        site.batches.submit(Submission.fresh().withInput("rows"), ANCHOR);
      }
      publish();
      for (int i = 0; i < 100; i++) {
        step();
      }
      cancel();
      publish();
      trial.process.publish(Mode.AUTO); // An older Java may have made the last version.
      trial.process.verifyHead();
    }
  }

  private void step() {
    switch (random.nextInt(36)) {
      case 0, 1, 2, 3 -> deploy();
      case 4 -> build();
      case 5, 6 -> cancel();
      case 7, 8, 9, 10, 11 -> publish();
      case 12 -> rollBack();
      case 13 -> submitCsv();
      case 14, 15, 16, 17 -> quarantine();
      case 18, 19, 20, 21, 22, 23, 24 -> submitFetches();
      case 25, 26, 27 -> submitPage();
      case 28, 29, 30 -> resend();
      default -> submitLines();
    }
  }

  /**
   * Only another order is refused, or a job that could not read what a waiting one has had stored.
   */
  private void deploy() {
    String itsFate = any("fails", "holds", "is previewed");
    Map<String, String> job = draw(TYPES, UNWANTED, itsFate);
    Runnable deploy =
        () ->
            Deployer.following(trial.process.store, "Mine", JobSpec.of(List.of(jar), job))
                .rereading(List.of("pages"))
                .holding(itsFate.equals("is previewed"))
                .deployTo(trial.process.store);
    if (!job.get("order").equals(live.get("order"))) {
      assertThatThrownBy(deploy::run, "%s", steps).hasMessageContaining("as fixed as its key");
      return;
    }
    try {
      deploy.run();
    } catch (UnfitJobException e) {
      assertThat(e).hasMessageContaining("Cannot deploy this job: in its input");
      assertThat(trial.process.deployments.seemsToBuild()).as("%s after %s", e, steps).isTrue();
      cancel();
      deploy.run();
    }
    fate = itsFate;
  }

  private Map<String, String> draw(List<String> types, String banned, String itsFate) {
    String type = types.get(random.nextInt(types.size()));
    String order =
        live == null || random.nextInt(8) == 0
            ? any("none", "seen", "sequence")
            : live.get("order");
    Map<String, String> job =
        Map.of(
            "type",
            type.equals("Marked") && order.equals("seen") ? "Plain" : type,
            "order",
            order,
            "banned",
            any("none", banned),
            "fate",
            itsFate,
            "page",
            live == null
                ? any("Fetch", "Fetch", "Spoken")
                : any("Fetch", "Bodied", "Tagged", "Spoken"),
            "length",
            any("0", "1", "1", "2"));
    steps.add("deploy " + job);
    return job;
  }

  private void build() {
    if (trial.process.deployments.seemsToBuild() && !trial.process.deployments.awaitsReview()) {
      steps.add("build");
      assertThatThrownBy(trial.process::run, "%s", steps)
          .hasMessageContaining(fate.equals("is previewed") ? "approve" : fate);
      control.process.publish(Mode.AUTO);
      compare();
    }
  }

  private void cancel() {
    steps.add("cancel");
    trial.process.deployments.cancel(Long.MAX_VALUE);
  }

  private void publish() {
    control.process.publish(Mode.AUTO);
    if (random.nextInt(4) == 0 && !steps.contains("roll back")) {
      steps.add("publish, and upgrade Java");
      trial.process.publishOnOlderJava();
    } else {
      steps.add("publish");
      trial.process.publish(Mode.AUTO);
    }
    compare();
  }

  private void compare() {
    assertThat(tablesOf(trial)).as("%s", steps).isEqualTo(tablesOf(control));
    versions.add(Stream.of(control, trial).map(it -> it.process.store.head().number()).toList());
  }

  private void rollBack() {
    steps.add("roll back");
    List<Long> to = versions.get(random.nextInt(versions.size()));
    control.process.store.rollBack("undo-" + steps.size(), to.get(0), true);
    trial.process.store.rollBack("undo-" + steps.size(), to.get(1), true);
  }

  /** The store keeps a snapshot's lines as they came, and parses them again in its runs. */
  private void submitLines() {
    boolean isSnapshot = random.nextInt(6) == 0;
    var kind = isSnapshot ? Submission.Kind.CONFIRMED_SNAPSHOT : Submission.Kind.CHANGES;
    List<String> lines = new ArrayList<>(isSnapshot ? List.of(ANCHOR) : List.of());
    for (int i = random.nextInt(3); i >= 0; i--) {
      Map<String, String> members = members();
      members.put(
          "places",
          "[{'%s':'%s'}]".formatted(any("cityName", "cityname", "CITYNAME"), any("x", "y")));
      lines.add(
          members.entrySet().stream()
              .map(it -> "'" + it.getKey() + "':" + it.getValue())
              .collect(Collectors.joining(",", "{", "}")));
    }
    submit("rows", kind, "rows.jsonl", String.join("\n", lines));
    sent.add(lines.get(lines.size() - 1));
  }

  /** Repeats a recent line, as a recrawl does, which must end no quarantine. */
  private void resend() {
    if (!sent.isEmpty()) {
      String line = sent.get(sent.size() - 1 - random.nextInt(Math.min(3, sent.size())));
      if (random.nextInt(3) == 0) {
        submit("rows", Submission.Kind.CONFIRMED_SNAPSHOT, "rows.jsonl", ANCHOR + "\n" + line);
      } else {
        submit("rows", Submission.Kind.CHANGES, "rows.jsonl", line);
      }
    }
  }

  /** Some answers are errors, whose bodies may be cut short, and some are revisits. */
  private void submitFetches() {
    boolean isSnapshot = random.nextInt(8) == 0;
    StringBuilder archive = new StringBuilder();
    for (int i = random.nextInt(2); i >= 0; i--) {
      String html = html();
      boolean isRevisit = !isSnapshot && random.nextInt(3) == 0;
      String fetch =
          NoisyStore.fetch(
              isRevisit ? "revisit" : "response",
              any("one", "two"),
              html,
              ++second - random.nextInt(3));
      String header = any("Server: a", "Server: b", "Content-Length: 9999");
      int length = fetch.length() - fetch.indexOf("HTTP/1.1") - 4;
      archive.append(
          fetch
              .replace(
                  "200 OK\r\n",
                  (random.nextInt(4) == 0 ? "404 NO" : "200 OK") + "\r\n" + header + "\r\n")
              .replace(
                  "Content-Length: " + length + "\r\n",
                  "Content-Length: " + (length + header.length() + 2) + "\r\n"));
    }
    submit(
        "pages",
        isSnapshot ? Submission.Kind.CONFIRMED_SNAPSHOT : Submission.Kind.CHANGES_SKIPPING_REVISITS,
        "crawl.warc",
        archive.toString());
  }

  private void submitPage() {
    String line = "{'url':'http://%s/','status':200,'html':'%s','lang':'%s','deleted':%s}";
    submit(
        "pages",
        Submission.Kind.CHANGES,
        "pages.jsonl",
        line.formatted(any("one", "two"), html(), any("en", "en", "de"), random.nextInt(6) == 0));
  }

  private String html() {
    return NoisyStore.html(any("a", "a", "a", "b"), any("x", "x", "y"));
  }

  private void quarantine() {
    boolean isPage = random.nextBoolean();
    boolean releases = random.nextInt(4) == 0;
    var request =
        QuarantineRequest.of(
            isPage ? "pages" : "rows",
            List.of(isPage ? "http://" + any("one", "two") + "/" : any("a", "b", "c")));
    ask(
        (releases ? "release " : "quarantine ") + request.keys(),
        to -> releases ? to.quarantines().release(request) : to.quarantines().quarantine(request));
  }

  private void submitCsv() {
    Map<String, String> cells = members();
    String text =
        (String.join(",", cells.keySet()) + "\n" + String.join(",", cells.values()) + "\n")
            .replace("'", "");
    submit("rows", Submission.Kind.CHANGES, "rows.csv", text);
  }

  private Map<String, String> members() {
    Map<String, String> members = new LinkedHashMap<>();
    boolean isOdd = random.nextInt(8) == 0;
    members.put(
        "id", "'" + (isOdd ? any("banned", UNWANTED, "a\\ud800") : any("a", "b", "c")) + "'");
    members.put(
        "n", random.nextInt(16) == 0 ? any("1.5", "3000000000", "null") : any("1", "2", "3.00"));
    members.put(any("zipCode", "zipcode", "ZIPCODE"), "'z" + random.nextInt(9) + "'");
    members.put(any("seen", "seen", "seen", "SEEN"), "" + random.nextInt(steps.size() + 9));
    members.put("sequence", "" + random.nextInt(steps.size() + 9));
    if (random.nextInt(4) == 0) {
      members.put(any("deleted", "Deleted"), "true");
    }
    return members;
  }

  private void submit(String input, Submission.Kind kind, String name, String text) {
    byte[] plain = text.replace('\'', '"').getBytes(UTF_8);
    byte[] bytes = kind.isSnapshot() ? Zstd.compress(plain) : plain;
    var compression = kind.isSnapshot() ? StreamCompression.ZSTD : StreamCompression.UNSTATED;
    ask(
        kind + " " + text.replace(".".repeat(2000), ""),
        to -> {
          Submission batch = Submission.fresh().withInput(input).withKind(kind);
          try {
            return to.ingest.submit(batch, name, compression, new ByteArrayInputStream(bytes));
          } catch (SendAgainException noise) {
            return to.ingest.submit(batch, name, compression, new ByteArrayInputStream(bytes));
          }
        });
  }

  /** A waiting job's check or field may refuse a line, until that job is cancelled. */
  private void ask(String text, Function<ChangingStore, Submitted> request) {
    steps.add(text);
    String expected = answerOf(control, request);
    String answer = answerOf(trial, request);
    if (answer.contains("it is " + UNWANTED)
        || answer.contains("must also suit the job before it")) {
      cancel();
      answer = answerOf(trial, request);
    }
    assertThat(answer).as("%s", steps).isEqualTo(expected);
  }

  private static String answerOf(Site site, Function<ChangingStore, Submitted> request) {
    try {
      Submitted done = request.apply(site.batches);
      return List.of(done.inputVersion(), done.skipped(), done.refetch().urls()).toString();
    } catch (BatchRefusedException e) {
      return e.getMessage();
    }
  }

  private static List<List<String>> tablesOf(Site site) {
    Store store = site.process.store;
    return List.of(
        site.batches.table(),
        site.batches.linesOf(Split.of(store, store.head().number(), "seen", 0, 1)));
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
