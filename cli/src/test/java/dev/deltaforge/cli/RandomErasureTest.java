package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plants a secret by every route, in a random order, deletes its record, and takes the erasing
 * steps. They leave no secret in the store or in a new backup, unless they say so.
 */
@Tag("seeded")
class RandomErasureTest {
  private static final String NOT_ERASED = "NOT erased";

  @TempDir Path folder;
  private Path store;
  private Path jar;
  private Random random = new Random(0);
  private final Map<String, Route> planted = new LinkedHashMap<>();
  private int names;
  private int rereads;
  private String liveLabel = "first";

  private enum Route {
    DELETED,
    REDACTED_IN_A_LARGE_RECORD,
    LEFT_OUT_OF_A_SNAPSHOT,
    ROLLED_BACK,
    HELD_AND_CORRECTED,
    HELD_AND_APPROVED,
    FAILED_A_RUN,
    ANSWERED_IN_A_FAILED_RUN,
    QUARANTINED_BY_A_RUN,
    QUARANTINED_WITH_A_REASON,
    FAILED_A_DEPLOYMENT,
    PREVIEWED_AND_CANCELLED,
    ANSWERED_UNDER_AN_EARLIER_LABEL,
    NOISE_AFTER_A_DELETE,
    NOISE_AFTER_A_ROLLBACK,
    NOISE_BEFORE_A_REDACTION,
    KEY_AFTER_A_REREAD
  }

  static LongStream seeds() {
    return Seeds.of(1, 16);
  }

  @BeforeEach
  void start() throws IOException {
    store = folder.resolve("store");
    Jars.secrets(jar = folder.resolve("secrets.jar"));
    json("init", store, "--pipeline=com.example.Secrets", "--jar", jar, "--partitions=2");
    json("submit", store, "--input=notes", lasting());
    json("run", store);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRouteKeepsASecret(long seed) throws IOException {
    random = new Random(seed * 7919 + 1);
    List<Route> routes = new ArrayList<>(List.of(Route.values()));
    Collections.shuffle(routes, random);
    for (Route route : routes) {
      plant(route);
      if (random.nextInt(3) == 0) {
        assertErased();
      }
    }
    assertErased();
    run("verify", store).succeeded();
  }

  @Test
  void aVersionBetweenTheStepsTakesASecondRound() throws IOException {
    plant(Route.DELETED);
    clean();
    publish("between", "plain", "text");

    assertThat(reasonOfFullRun()).contains(NOT_ERASED, "1 unused answers");
    assertErased();
  }

  @Test
  void aHeldDeploymentIsReportedUntilItIsCancelled() throws IOException {
    String secret = secret(Route.PREVIEWED_AND_CANCELLED);
    publish("gone", "plain", secret);
    deploy("second", "--hold", "--wait").succeeded();
    delete("gone");
    clean();

    assertThat(reasonOfFullRun()).contains(NOT_ERASED, "deployment");
    json("cancel", store, "--deployment");
    assertErased();
  }

  @Test
  void aLaggingConsumerAndAnUnfinishedUploadAreReported() throws IOException {
    json("consumers", store, "--save", "follower=1");
    String upload =
        "uploads/" + dev.deltaforge.store.io.Folders.uniqueName(System.currentTimeMillis());
    Files.writeString(Files.createDirectory(store.resolve(upload)).resolve("part"), "lines");
    plant(Route.DELETED);
    clean();

    assertThat(reasonOfFullRun()).contains(NOT_ERASED, "'follower' keeps version 1", upload);
  }

  @Test
  void theVersionLogNamesNoOrdinaryKey() throws IOException {
    eraseGroupOf(20);
  }

  @Test
  void theVersionLogNamesNoHotKey() throws IOException {
    eraseGroupOf(10_000);
  }

  @Test
  void aFullRunPushesOutNoKeptVersionForAHotKey() throws IOException {
    deleteGroupOf(10_000);
    json("clean", store, "--keep=2", "--keep-for=0");
    long before = json("status", store).get("version").asLong();

    assertThat(reasonOfFullRun()).contains(NOT_ERASED, "the version log");
    assertThat(json("status", store).get("version").asLong()).isEqualTo(before + 1);
  }

  @Test
  void aKeptEntryThatNamesAHotKeyIsReportedThoughItBeginsItsEpoch() throws IOException {
    while (json("status", store).get("version").asLong() < 30) {
      publish("filler", "plain", "text " + ++names);
    }
    deleteGroupOf(10_000);
    json("clean", store, "--keep=2", "--keep-for=0");

    assertThat(reasonOfFullRun()).contains(NOT_ERASED, "the version log");
    assertErased();
  }

  @Test
  void aFullRunThatSwitchesJobsTakesASecondRound() throws IOException {
    plant(Route.QUARANTINED_WITH_A_REASON);
    clean();
    rereads++;
    deploy(liveLabel, "--reread=pages").succeeded();

    assertThat(reasonOfFullRun()).contains(NOT_ERASED, "a new job");
    assertErased();
  }

  private void eraseGroupOf(int records) throws IOException {
    deleteGroupOf(records);
    assertErased();
  }

  /** The secret is the group's key, and ends those of its records. */
  private void deleteGroupOf(int records) throws IOException {
    String secret = secret(Route.DELETED);
    json(
        "submit",
        store,
        "--input=notes",
        write(
            IntStream.range(0, records).mapToObj(i -> line(i + secret, secret, "text")).toList()));
    json("run", store, "--mode=full");
    submit("other", secret, "text");
    json("run", store, "--mode=incremental");
    json("submit", store, "--input=notes", lasting(), "--snapshot", "--confirm");
    json("run", store);
  }

  private void plant(Route route) throws IOException {
    String secret = secret(route);
    String id = "note-" + ++names;
    String label = "label-" + names;
    switch (route) {
      case DELETED, LEFT_OUT_OF_A_SNAPSHOT, ROLLED_BACK -> publish(id, "plain", secret);
      case REDACTED_IN_A_LARGE_RECORD -> publish(id, "plain", secret + around(id));
      case HELD_AND_CORRECTED, HELD_AND_APPROVED -> {
        submit(id, "held", secret);
        run("run", store).failed(1, secret);
        if (route == Route.HELD_AND_APPROVED) {
          json("approve", store, "--hold", json("status", store).at("/holds/0/id").asText());
          json("run", store);
        }
      }
      case FAILED_A_RUN, ANSWERED_IN_A_FAILED_RUN -> {
        submit(id, route == Route.FAILED_A_RUN ? "poison" : "late", secret);
        run("run", store).failed(1, secret);
      }
      case QUARANTINED_BY_A_RUN -> {
        submit(id, "poison", secret);
        json("run", store, "--on-poison=quarantine");
      }
      case QUARANTINED_WITH_A_REASON -> {
        publish(id, "plain", "text");
        json("quarantine", store, "--input=notes", id, "--reason", secret);
        json("run", store);
      }
      case FAILED_A_DEPLOYMENT -> {
        publish(id, label, secret);
        assertThat(deploy(label, "--wait").err()).contains(secret);
      }
      case PREVIEWED_AND_CANCELLED -> {
        publish(id, "plain", secret);
        deploy(label, "--hold", "--wait").succeeded();
        json("cancel", store, "--deployment");
      }
      case ANSWERED_UNDER_AN_EARLIER_LABEL -> {
        publish(id, "plain", secret);
        deploy(label, "--wait").succeeded();
        liveLabel = label;
      }
      case NOISE_AFTER_A_DELETE, NOISE_AFTER_A_ROLLBACK, NOISE_BEFORE_A_REDACTION -> {
        fetch(id, secret);
        json("run", store);
        assertThat(fetch(id, "again").noise()).isOne();
      }
      case KEY_AFTER_A_REREAD -> {
        rereads++;
        deploy(liveLabel, "--reread=pages", "--wait").succeeded();
        fetch(secret, "text");
        json("run", store);
      }
    }
    assertThat(Unpacked.filesWith(secret, store)).as("the search finds %s", route).isNotEmpty();
    switch (route) {
      case REDACTED_IN_A_LARGE_RECORD -> publish(id, "plain", around(id));
      case LEFT_OUT_OF_A_SNAPSHOT ->
          json("submit", store, "--input=notes", lasting(), "--snapshot", "--confirm");
      case ROLLED_BACK -> rollBack();
      case NOISE_AFTER_A_DELETE -> {
        json("submit", store, "--input=pages", deleteOf(id));
        fetch(id, "clean");
      }
      case NOISE_AFTER_A_ROLLBACK -> {
        rollBack();
        fetch(id, "clean");
      }
      case NOISE_BEFORE_A_REDACTION -> fetch(id, "clean", Noise.EXACT);
      case KEY_AFTER_A_REREAD -> json("submit", store, "--input=pages", deleteOf(secret));
      default -> delete(id);
    }
    json("run", store);
  }

  private void assertErased() throws IOException {
    clean();
    assertThat(reasonOfFullRun()).as("after %s", planted.values()).doesNotContain(NOT_ERASED);
    clean();
    Path backup = folder.resolve("backup-" + ++names);
    json("backup", store, backup);
    for (var secret : planted.entrySet()) {
      for (Path place : List.of(store, backup)) {
        assertThat(Unpacked.filesWith(secret.getKey(), place))
            .as("%s, after %s", secret.getValue(), planted.values())
            .isEmpty();
      }
    }
  }

  private String secret(Route route) {
    String secret = "s" + Long.toHexString(random.nextLong()) + Long.toHexString(random.nextLong());
    planted.put(secret, route);
    return secret;
  }

  private static String around(String id) {
    return new Random(id.hashCode())
        .ints(2000, 0, 1 << 20)
        .mapToObj(it -> " w" + it)
        .collect(Collectors.joining());
  }

  private String reasonOfFullRun() {
    return json("run", store, "--mode=full").get("reason").asText();
  }

  private void clean() {
    json("clean", store, "--keep=1", "--keep-for=0");
  }

  private Cli.Result deploy(String label, Object... options) {
    return run(
        Stream.concat(
                Stream.of(
                    "deploy",
                    store,
                    "--jar",
                    jar,
                    "--param",
                    "label=" + label,
                    "--param",
                    "extra=" + rereads),
                Stream.of(options))
            .toArray());
  }

  private void publish(String id, String kind, String text) throws IOException {
    submit(id, kind, text);
    json("run", store);
  }

  private void submit(String id, String kind, String text) throws IOException {
    json("submit", store, "--input=notes", write(List.of(line(id, kind, text))));
  }

  private Submitted fetch(String id, String text) throws IOException {
    return fetch(id, text, Noise.IGNORED);
  }

  /** A command in this process would judge no noise, since it could not end a stuck function. */
  private Submitted fetch(String id, String text, Noise noise) throws IOException {
    Path page = write(List.of(line(id, "page", text + around("page"))));
    try (Store open = Store.open(Storage.at(store.toString()));
        Ingest ingest = Jobs.ingest(open, 1)) {
      ingest.trustFunctions();
      Submission batch = Submission.fresh().withInput("pages").with(noise);
      try {
        return ingest.submit(batch, List.of(page));
      } catch (SendAgainException asClientsDo) {
        return ingest.submit(batch, List.of(page));
      }
    }
  }

  private void rollBack() {
    json("rollback", store, "--confirm", "--to", json("status", store).get("version").asLong() - 1);
  }

  private void delete(String id) throws IOException {
    json("submit", store, "--input=notes", deleteOf(id));
    json("run", store);
  }

  private Path deleteOf(String id) throws IOException {
    return write(List.of("{\"id\": \"%s\", \"deleted\": true}".formatted(id)));
  }

  private Path lasting() throws IOException {
    return write(
        IntStream.range(0, 20).mapToObj(i -> line("lasting-" + i, "plain", "text " + i)).toList());
  }

  private static String line(String id, String kind, String text) {
    return "{\"id\": \"%s\", \"kind\": \"%s\", \"text\": \"%s\"}".formatted(id, kind, text);
  }

  private Path write(List<String> lines) throws IOException {
    return Files.write(Files.createTempFile(folder, "lines", ".jsonl"), lines);
  }
}
