package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a provider that has only what S3 has, which is a bucket in memory. */
class BucketStoreTest {
  final String bucket = newPrefix();
  final String store = bucket + "/store";

  @TempDir Path folder;
  Notebook book;

  String newPrefix() {
    return "bucket://" + UUID.randomUUID();
  }

  @BeforeEach
  void publishTheFirstVersion() throws IOException {
    book = new Notebook(folder);
    json("init", store, "--pipeline", "com.example.Tally", "--jar", book.jar, "--partitions", 4);
    json("submit", store, book.batch("a", "red fox", "b", "hen"), "--id", "first");
    json("run", store);
  }

  @Test
  void itIsChangedRolledBackRedeployedAndCleaned() throws IOException {
    Map<String, Long> first = book.expected();
    json("submit", store, book.batch("c", "red"));
    json("run", store, "--mode", "incremental");
    assertThat(wordsIn(store)).isEqualTo(book.expected());

    json("rollback", store, "--to", 1, "--confirm");
    json("run", store);
    json("deploy", store, "--jar", book.jar, "--property", "edition=2");
    json("quarantine", store, "b");
    json("run", store);
    json("clean", store, "--keep", 1);

    first.remove("hen");
    assertThat(wordsIn(store)).isEqualTo(first);
    json("verify", store);
    assertThat(Storage.at(store).list("uploads")).isEmpty();
  }

  @Test
  void filesInItsInboxOrBesideItAreCopiedAndStay() throws IOException {
    Storage files = Storage.at(bucket);
    files.putIfAbsent("store/inbox/day/a.jsonl", Files.readAllBytes(book.batch("c", "owl")));
    files.putIfAbsent("crawl/b.jsonl", Files.readAllBytes(book.batch("d", "elk")));

    json("submit", store, store + "/inbox/day", bucket + "/crawl");

    assertThat(files.list("store/inbox/day")).containsExactly("a.jsonl");
    files.delete(List.of("store/inbox", "crawl"));
    json("run", store);
    assertThat(wordsIn(store)).isEqualTo(book.expected());
  }

  @Test
  void aWholeBucketCanBeSubmitted() throws IOException {
    String crawl = "bucket://" + UUID.randomUUID();
    Storage.at(crawl).putIfAbsent("day/a.jsonl", Files.readAllBytes(book.batch("c", "owl")));

    json("submit", store, crawl);
    json("run", store);

    assertThat(wordsIn(store)).isEqualTo(book.expected());
  }

  @Test
  void aBackupGoesToADiskAndBack() throws IOException {
    String restored = bucket + "/restored";
    json("submit", store, book.batch("c", "pending"));

    json("backup", store, folder.resolve("copy"));
    json("backup", folder.resolve("copy"), restored);

    json("run", restored, "--mode", "incremental");
    assertThat(wordsIn(restored)).isEqualTo(book.expected());
    json("verify", restored);
  }

  @Test
  void aBackupGetsOtherPartitions() throws IOException {
    String copy = bucket + "/copy";
    json("submit", store, book.batch("c", "pending"));
    json("backup", store, copy, "--partitions=9");
    json("backup", copy, folder.resolve("copy"));

    for (String each : List.of(copy, folder.resolve("copy").toString())) {
      json("run", each, "--mode", "incremental");
      assertThat(wordsIn(each)).isEqualTo(book.expected());
      json("verify", each);
    }
  }

  @Test
  void aRestoreCatchesUpWithTheOldStore() throws IOException {
    String restored = bucket + "/restored";
    json("backup", store, bucket + "/backup");
    json("submit", store, book.batch("c", "later"));

    json("restore", bucket + "/backup", restored, "--catch-up-from", store);

    json("run", restored);
    assertThat(wordsIn(restored)).isEqualTo(book.expected());
  }

  @Test
  void aRestoreStopsAfterACleanUpAndBringsBackNoDeletedFile() throws IOException {
    String restored = bucket + "/restored";
    json("backup", store, bucket + "/backup");
    json("submit", store, book.batch("a", "later"));
    json("run", store, "--mode", "full");
    json("restore", bucket + "/backup", restored, "--catch-up-from", store);
    json("clean", restored, "--keep", 1);
    List<String> drafts = Storage.at(restored).list("state");
    json("submit", store, book.batch("d", "last"));

    run("restore", bucket + "/backup", restored, "--catch-up-from", store)
        .failed(2, "another place");

    assertThat(Storage.at(restored).list("state")).isEqualTo(drafts);
  }

  @Test
  void anExportFillsAnEmptyPrefixAndReplacesNothing() {
    json("export", store, "--out", bucket + "/out");
    run("export", store, "--out", bucket + "/out").failed(2, "Choose an empty prefix");

    Storage out = Storage.at(bucket + "/out");
    List<JsonNode> rows = new ArrayList<>();
    for (String name : out.list("words")) {
      byte[] bytes = new byte[(int) out.size("words/" + name).orElseThrow()];
      out.open("words/" + name).read(0, bytes, 0, bytes.length);
      new String(bytes, UTF_8).lines().map(Cli::parse).forEach(rows::add);
    }
    assertThat(Notebook.counts(rows)).isEqualTo(book.expected());
    assertThat(out.list("")).contains("_SUCCESS").noneMatch(name -> name.startsWith(".exporting"));
  }

  static Map<String, Long> wordsIn(String target) {
    return Notebook.counts(run("get", target, "words").lines());
  }
}
