package dev.deltaforge.connect.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.connect.Connectors;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.SyncRequest.Consent;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.Revisions;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * A store whose source {@code in} watches a folder. Each sync opens the store anew, as another
 * leader would, so nothing can rest on what a source has in memory.
 */
abstract class FolderCase {
  record Item(String id, int size) {}

  private static final ConnectorSpec.Kind SOURCE = ConnectorSpec.Kind.SOURCE;
  private static final Job COPY =
      it -> it.output("items", it.input(Input.of("items", Item.class, "id")), "id");

  @TempDir Path folder;
  Store store;
  JobDriver driver;
  Path drop;

  /** The time of the last file that has arrived. */
  long seconds;

  private ThreadRunner runner;

  @BeforeEach
  void watchAFolder() throws IOException {
    store = Store.create(Storage.at(folder.resolve("store").toString()), 2);
    runner = new ThreadRunner(store.storage(), 1);
    driver = new JobDriver(job(), store, runner);
    drop = Files.createDirectories(folder.resolve("drop"));
    add("in", drop, Map.of());
  }

  @AfterEach
  void close() {
    driver.close();
    runner.close();
    store.close();
  }

  Job job() {
    return COPY;
  }

  /** Returns the store's storage as a source sees it. */
  Storage storageOfSources() {
    return Storage.at(folder.resolve("store").toString());
  }

  void add(String name, Path from, Map<String, String> options) {
    var spec = new ConnectorSpec(SOURCE, name, from.toString(), List.of(), Map.of(), options);
    withConnectors(it -> it.add(spec, null, Revisions.ALL_SEEN));
  }

  /** Adds the source again, with only this option. */
  void setOption(String name, String value) {
    new ConnectorRegistry(store).remove(SOURCE, "in", Revisions.ALL_SEEN);
    add("in", drop, Map.of(name, value));
  }

  /** Returns the lines of items such as {@code a=1 b=2}. */
  static byte[] lines(String items) {
    return items.replaceAll("(\\w+)=(\\S+) ?", "{\"id\": \"$1\", \"size\": $2}\n").getBytes(UTF_8);
  }

  /** Writes a file with that time of modification. */
  void write(String name, String items, long seconds) throws IOException {
    Path file = drop.resolve(name);
    Files.createDirectories(file.getParent());
    Files.setLastModifiedTime(Files.write(file, lines(items)), FileTime.fromMillis(1000 * seconds));
  }

  void arrive(String name, String items) throws IOException {
    write(name, items, ++seconds);
  }

  void take(String name, String items) throws IOException {
    arrive(name, items);
    synced();
  }

  static SyncRequest request(Resume choice, Consent... consents) {
    return new SyncRequest(choice, List.of(consents), List.of());
  }

  static SyncRequest correcting(Resume choice, String file) {
    return new SyncRequest(choice, List.of(), List.of(file));
  }

  void sync(String source, SyncRequest request) {
    withConnectors(it -> it.sync(SOURCE, source, request, Revisions.ALL_SEEN));
  }

  String synced() {
    return synced(Resume.NONE);
  }

  String synced(Resume choice, Consent... consents) {
    return synced(request(choice, consents));
  }

  /** Syncs the source, and returns what is then {@link #published}. */
  String synced(SyncRequest request) {
    sync("in", request);
    return published();
  }

  String refusal() {
    return refusal(Resume.NONE);
  }

  String refusal(Resume choice, Consent... consents) {
    return refusal("in", request(choice, consents));
  }

  /** Returns the message of a sync that must fail for a reason which the operator can remove. */
  String refusal(String source, SyncRequest request) {
    var refusal = catchThrowableOfType(DeltaForgeException.class, () -> sync(source, request));
    assertThat(refusal).as("the refusal").isNotNull();
    assertThat(refusal.code().blame()).as(refusal.getMessage()).isEqualTo(ErrorCode.Blame.CALLER);
    return refusal.getMessage();
  }

  void rollBackTo(long version) {
    store.rollBack(Submission.fresh().id(), version, true);
  }

  /** Runs, and returns the table as items such as {@code a=1 b=2}. */
  String published() {
    driver.run(Mode.AUTO);
    return driver.rows("items", Item.class).stream()
        .map(it -> it.id() + "=" + it.size())
        .sorted()
        .collect(Collectors.joining(" "));
  }

  private void withConnectors(Function<Connectors, ConnectorStatus> work) {
    try (Store opened = Store.open(storageOfSources());
        Ingest ingest = new Ingest(opened, driver.job(), 1)) {
      var sources =
          new Sources(opened, driver::job, () -> ingest, Optional::empty, url -> null, () -> {});
      try (var connectors = new Connectors(opened, Map.of(SOURCE, sources), name -> null)) {
        var unused = work.apply(connectors);
      }
    }
  }
}
