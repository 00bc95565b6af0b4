package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.InternetDomainName;
import dev.deltaforge.examples.webindex.WebIndex;
import dev.deltaforge.lifecycle.restore.FileRepair;
import dev.deltaforge.lifecycle.restore.LostRecords;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairCommandTest {
  @TempDir Path folder;
  private Path store;
  private Path backup;

  @BeforeAll
  static void install(@TempDir Path home) throws IOException {
    Jars.copy(home.resolve("lib/jobs"), WebIndex.class, Jsoup.class, InternetDomainName.class);
    System.setProperty("deltaforge.home", home.toString());
  }

  @AfterAll
  static void uninstall() {
    System.clearProperty("deltaforge.home");
  }

  @BeforeEach
  void start() throws IOException {
    store = folder.resolve("store");
    backup = folder.resolve("backup");
    init(store);
    publish(0, 50);
    json("backup", store, backup);
  }

  @Test
  void missingAndDamagedFilesAreFetched() throws IOException {
    List<Path> input = Folders.bySize(store.resolve("input"));
    Path damaged = input.get(input.size() - 1);
    Folders.flipABit(damaged);
    for (Path file : Folders.files(store.resolve("state"))) {
      Files.delete(file);
    }

    JsonNode repaired = json("repair", store, store.relativize(damaged), "--from", backup);

    assertThat(repaired.get("fetched").size()).isGreaterThan(1);
    run("verify", store).succeeded();
  }

  @Test
  void aDamagedOrForeignBackupIsRefused() throws IOException {
    Path other = folder.resolve("other");
    init(other);
    run("repair", store, "--from", other).failed(2, "is no backup of");

    String file = newest().blobs().values().iterator().next().get(0).file();
    byte[] before = Files.readAllBytes(store.resolve(file));
    Folders.flipABit(backup.resolve(file));
    run("repair", store, file, "--from", backup).failed(1, "the backup's copy");
    assertThat(store.resolve(file)).hasBinaryContent(before);
  }

  @Test
  void recordsThatTheBackupLacksAreNamedAndCanBeSentAgain() throws IOException {
    publish(50, 60);
    List<String> files =
        newest().blobs().values().stream().flatMap(List::stream).map(BlobFile::file).toList();
    loseOnlyBodiesIn(files);

    Cli.Result repair = run("repair", store, "--from", backup, "--out", folder, "--json");

    assertThat(repair.code()).isEqualTo(1);
    assertThat(repair.json().get("needs_restore").asBoolean()).isFalse();
    assertThat(Folders.rows(folder.resolve("lost-keys.crawl.jsonl")))
        .map(key -> key.get("url").asText())
        .hasSameElementsAs(IntStream.range(50, 60).mapToObj(i -> "https://a.com/" + i).toList());
    json("submit", store, folder.resolve("50.jsonl"));
    json("run", store, "--mode=full");
    run("verify", store).succeeded();
    assertThat(run("repair", store, "--out", folder, "--json").json().get("resend")).isEmpty();
  }

  @Test
  void aQuarantinedRecordWhoseBodyIsLostIsListed() throws IOException {
    // Other quarantines have the rows of that set compacted.
    json("quarantine", store, "https://a.com/0");
    json("run", store, "--mode=incremental");
    String file = newest().blobFiles("input/crawl/quarantined").get(0).file();
    for (int i = 1; holdKeys(List.of(file)); i++) {
      json("quarantine", store, "https://a.com/" + i);
      json("run", store, "--mode=incremental");
    }
    Files.delete(store.resolve(file));

    assertThat(run("repair", store, "--out", folder).out()).contains("Send or delete 1 records");
    assertThat(folder.resolve("lost-keys.crawl.jsonl")).hasContent("{\"url\":\"https://a.com/0\"}");
  }

  @Test
  void halfAFileIsNotFetched() throws IOException {
    json("submit", store, pages(50, 60));
    Path later = folder.resolve("later");
    json("backup", store, later);
    List<Path> uploads = Folders.bySize(store.resolve("uploads"));
    Path file = store.relativize(uploads.get(uploads.size() - 1));
    byte[] whole = Files.readAllBytes(store.resolve(file));
    Files.createDirectories(backup.resolve(file).getParent());
    Files.write(backup.resolve(file), Arrays.copyOf(whole, whole.length / 2));
    Files.delete(store.resolve(file));

    assertThat(run("repair", store, "--from", backup).out()).contains("Still lost: 1");
    json("repair", store, "--from", backup, "--from", later);
    assertThat(store.resolve(file)).hasBinaryContent(whole);
  }

  @ParameterizedTest
  @ValueSource(strings = {"versions", "batches"})
  void aLogEntryIsFetchedOnlyIfItIsTheStoresOwn(String log) throws IOException {
    for (int i = 50; i < 53; i++) {
      publish(i, i + 1);
      json("submit", backup, pages(i + 10, i + 11));
      json("run", backup);
    }
    Files.delete(store.resolve("logs/%s/0/1".formatted(log)));
    assertThat(json("repair", store, "--from", backup).get("fetched")).hasSize(1);
    json("backup", store, folder.resolve("next"));

    Files.delete(store.resolve("logs/%s/0/2".formatted(log)));
    assertThat(run("repair", store, "--from", backup).out())
        .contains("Files fetched: 0. Still lost: 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"versions", "batches"})
  void aLogWhoseLastEntryIsGivenUpNeverGoesBackAndCanBeSalvaged(String log) throws IOException {
    publish(50, 51);
    publish(51, 52);

    giveUp("logs/%s/0/3".formatted(log));

    assertThat(store.resolve("logs/%s/0/3".formatted(log))).isEmptyFile();
    run("status", store).failed(1, "logs/%s/0/3".formatted(log));
    assertThat(run("repair", store, "--from", backup).out()).contains("restore --salvage");
    Path out = folder.resolve("out");
    json("restore", backup, folder.resolve("new"), "--catch-up-from", store, "--salvage", out);
    assertThat(Folders.rows(out.resolve("records.crawl.jsonl")))
        .hasSize(log.equals("versions") ? 51 : 52);
  }

  @Test
  void aBackupBringsBackTheVersionsEntriesThatWereGivenUp() throws IOException {
    publish(50, 51);

    giveUp("logs/versions/0/0");
    giveUp("logs/versions/0/1");

    assertThat(store.resolve("logs/versions/0/1")).isEmptyFile();
    assertThat(json("repair", store, "--from", backup).get("fetched")).hasSize(2);
  }

  @Test
  void theLastEntryOfARegisterIsNeverGivenUp() throws IOException {
    Path last =
        Folders.files(store.resolve("logs/deployment/0")).stream()
            .filter(it -> !it.getFileName().toString().startsWith("."))
            .max(Path::compareTo)
            .orElseThrow();

    giveUp("logs/deployment/");

    assertThat(last).isNotEmptyFile();
  }

  @Test
  void aProcessThatHasTheLastVersionGoesOnAfterItIsGivenUp() throws IOException {
    publish(50, 51);
    try (Store server = Store.open(Storage.at(store.toString()))) {
      assertThat(server.head().number()).isEqualTo(2);

      giveUp("logs/versions/");

      assertThat(server.head().number()).isEqualTo(2);
    }
    assertThat(store.resolve("logs/versions/0/1")).isEmptyFile();
  }

  @Test
  void theOtherVersionsAreListedBesideOneThatIsGivenUp() throws IOException {
    publish(50, 51);
    publish(51, 52);

    giveUp("logs/versions/0/2");

    assertThat(json("history", store).get("versions"))
        .map(it -> it.get("version").asInt())
        .containsExactly(3, 1);
    assertThat(run("history", store).out()).contains("Version 2 cannot be read");
    assertThat(json("batches", store).get("batches"))
        .map(it -> it.path("version").asInt())
        .containsExactly(3, 0, 1);
    json("deployments", store);
    json("rollback", store, "--to=1");
    json("run", store);
    assertThat(run("get", store, "domains", "a.com").out()).contains("\"crawled\":50");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aProcessThatSleptFindsNoHoleInALog(int lostVersion) throws IOException {
    try (Store sleeper = Store.open(Storage.at(store.toString()))) {
      assertThat(sleeper.head().number()).isOne();
      publish(50, 51);
      publish(51, 52);

      giveUp("logs/versions/0/" + lostVersion);

      assertThat(sleeper.head().number()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs/reserve", "logs/upkeep/0/0", "logs/deployment/0/0"})
  void aFileOfTheLogsThatNobodyNeedsIsNoReasonToRestore(String file) throws IOException {
    json("clean", store);
    assertThat(store.resolve(file)).isNotEmptyFile();
    try (Store open = withoutReach(file)) {
      assertThat(new LostRecords(open, new FileRepair(open, List.of()).lost()).needingRestore())
          .isEmpty();
    }

    giveUp(file);

    assertThat(store.resolve(file).toFile().length()).isZero();
    json("repair", store);
    json("backup", store, folder.resolve("next"));
    json("verify", folder.resolve("next"));
  }

  private void giveUp(String prefix) {
    try (Store open = withoutReach(prefix)) {
      new FileRepair(open, List.of()).giveUp();
    }
  }

  private Store withoutReach(String prefix) {
    Storage disk = Storage.at(store.toString());
    InvocationHandler silent =
        (proxy, method, arguments) ->
            method.getName().equals("isInReach")
                ? !arguments[0].toString().startsWith(prefix)
                : method.invoke(disk, arguments);
    return Store.open(Intercepted.storage(silent));
  }

  @Test
  void aCopyFromABucketIsToldFromNoStore() throws IOException {
    Path copy = folder.resolve("downloaded");
    Files.createFile(Files.createDirectories(copy.resolve("logs")).resolve("home"));

    run("repair", store, "--from", copy).failed(2, "copy it back to a bucket");
  }

  @Test
  void aLostPendingBatchNeedsARestore() throws IOException {
    json("submit", store, pages(50, 60));
    for (Path file : Folders.files(store.resolve("uploads"))) {
      Files.delete(file);
    }

    assertThat(run("repair", store, "--from", backup).out()).contains("restore --salvage");
  }

  private void loseOnlyBodiesIn(List<String> files) throws IOException {
    // Compaction takes their keys to other files.
    Path small = folder.resolve("small.jsonl");
    for (int i = 0; holdKeys(files); i++) {
      assertThat(i).isLessThan(200);
      String lines = "{\"url\":\"https://b.com/%d\",\"html\":\"%s\"}";
      int round = i;
      Files.write(
          small, IntStream.range(0, 60).mapToObj(it -> lines.formatted(it, round)).toList());
      json("submit", store, small);
      json("run", store, "--mode=incremental");
    }
    for (String file : files) {
      Files.deleteIfExists(store.resolve(file));
    }
  }

  private void init(Path place) {
    json("init", place, "--pipeline=webindex", "--partitions=2");
  }

  private boolean holdKeys(List<String> files) {
    return newest().sets().values().stream()
        .flatMap(List::stream)
        .anyMatch(it -> files.contains(it.file()));
  }

  private State newest() {
    try (Store open = Store.open(Storage.at(store.toString()))) {
      return open.state(open.head().number());
    }
  }

  private void publish(int from, int to) throws IOException {
    json("submit", store, pages(from, to));
    json("run", store);
  }

  private Path pages(int from, int to) throws IOException {
    String line = "{\"url\":\"https://a.com/%d\",\"html\":\"%s\"}";
    return Files.write(
        folder.resolve(from + ".jsonl"),
        IntStream.range(from, to).mapToObj(i -> line.formatted(i, words(i))).toList());
  }

  private static String words(int seed) {
    return new Random(seed)
        .ints(5000, 0, 1 << 20)
        .mapToObj(it -> "w" + it)
        .collect(Collectors.joining(" "));
  }
}
