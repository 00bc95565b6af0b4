package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Branch;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  @TempDir Path folder;

  @Test
  void everyCleanUpKeepsWhatAServerWasToldUnlessItIsToldOtherwise() throws Exception {
    Notebook book = new Notebook(folder);
    for (int version = 1; version <= 6; version++) {
      book.publish(book.batch("a", "v" + version));
    }

    serving(book, "--keep=5", url -> assertThat(oldestAfterClean(url)).isEqualTo(2));
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      Process failing = Cli.start("serve", book.store, "--port", taken.getLocalPort(), "--keep=1");
      assertThat(Cli.finish(failing).code()).isNotZero();
    }
    book.publish(book.batch("a", "v7"));
    assertThat(oldest(book)).isEqualTo(3);

    assertThat(oldestAfterClean(book.store, "--keep=4")).isEqualTo(4);
    book.publish(book.batch("a", "v8"));
    assertThat(oldest(book)).as("an option of clean is not remembered").isEqualTo(4);

    serving(
        book,
        "--keep-for=1d",
        url -> {
          json("run", url, "--keep=4", "--keep-for=0");
          assertThat(oldest(book)).isEqualTo(5);
        });
    assertThat(oldestAfterClean(book.store, "--keep=1")).isEqualTo(5);
    assertThat(oldestAfterClean(book.store, "--keep=1", "--keep-for=0")).isEqualTo(8);
  }

  @Test
  void aRunningServerFollowsWhatALaterOneWasTold() throws Exception {
    Notebook book = new Notebook(folder);

    serving(
        book,
        "--keep=1",
        url -> {
          try (Store store = Store.open(Storage.at(book.store.toString()))) {
            store.rememberRetention(RetentionOptions.of(new Retention(3, Duration.ZERO)));
          }
          for (int version = 1; version <= 5; version++) {
            json("run", url, "--mode=full");
          }
          assertThat(oldestAfterClean(url)).isEqualTo(3);
        });
  }

  @Test
  void cancellingADeploymentLeavesALivingBuildItsFilesUntilItHasSavedItsAnswers()
      throws IOException {
    Notebook book = new Notebook(folder);
    book.publish(book.batch("a", "v1"));
    try (Store store = Store.open(Storage.at(book.store.toString()));
        Branch build = store.branch(UUID.randomUUID().toString())) {
      book.publish(book.batch("a", "v2"));

      json("cancel", book.store, "--deployment");

      assertThat(oldestAfterClean(book.store, "--keep=1")).isEqualTo(build.base().number());
    }
  }

  private static void serving(Notebook book, String option, Consumer<String> use)
      throws IOException, InterruptedException {
    Process server =
        Cli.startAfter(
            "exec 2>/dev/null", "serve", book.store, "--port=0", "--every=off", option, "--json");
    try {
      use.accept(Cli.parse(server.inputReader(UTF_8).readLine()).get("url").asText());
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static long oldestAfterClean(Object target, String... options) {
    Object[] words = new Object[2 + options.length];
    words[0] = "clean";
    words[1] = target;
    System.arraycopy(options, 0, words, 2, options.length);
    return json(words).get("oldest_kept").asLong();
  }

  private static long oldest(Notebook book) {
    try (Store store = Store.open(Storage.at(book.store.toString()))) {
      return store.kept().oldest();
    }
  }

  @Test
  void cancellingADeploymentEndsTheLeaseOfItsKilledBuild() throws IOException {
    Notebook book = new Notebook(folder);
    book.publish(book.batch("a", "v1"));
    try (Store store = Store.open(Storage.at(book.store.toString()))) {
      RetentionState.Lease lease =
          RetentionState.Lease.ofBranch(1, Instant.now().plusSeconds(590), 0);
      StoreLogs.open(store.storage()).retentionState().update(it -> it.withPin("killed", lease));
    }
    book.publish(book.batch("a", "v2"));
    assertThat(oldestAfterClean(book.store, "--keep=1")).isEqualTo(1);

    json("cancel", book.store, "--deployment");

    assertThat(oldestAfterClean(book.store, "--keep=1")).isEqualTo(2);
  }
}
