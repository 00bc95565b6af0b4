package dev.deltaforge.connectors;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.connect.Connectors;
import dev.deltaforge.connect.deliver.Sinks;
import dev.deltaforge.connect.intake.Sources;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.metadata.Revisions;
import dev.deltaforge.store.model.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A store whose job publishes its books as they are, and counts their words. */
final class Library implements AutoCloseable {
  record Book(String id, String text) {}

  record Word(String word, long count) {}

  private final Path folder;
  final Store store;
  final AtomicInteger stages = new AtomicInteger();
  private JobCode job;
  final LocalService service;

  /** The URLs that a password is meant for, or null for those of all connectors. */
  String passwordFor;

  Library(Path folder) {
    this.folder = folder;
    var storage = new LocalStorage(folder.resolve("store"));
    store = Store.exists(storage) ? Store.open(storage) : Store.create(storage, 8);
    service =
        new LocalService(store, () -> job, () -> new ThreadRunner(storage, 2), PoisonPolicy.FAIL);
    deploy(
        "library",
        (pipeline, books) -> {
          pipeline.output("books", books, "id");
          pipeline.output(
              "words",
              books
                  .flatMap(
                      String.class,
                      (book, out) -> Arrays.stream(book.text().split(" ")).forEach(out))
                  .groupBy(String.class, word -> word)
                  .reduce("count", Reducers.count())
                  .map(Word.class, Word::new),
              "word");
        });
  }

  void deploy(String name, BiConsumer<Pipeline, Rows<Book>> tables) {
    job =
        JobCode.of(
            name,
            pipeline ->
                tables.accept(pipeline, pipeline.input(Input.of("books", Book.class, "id"))));
  }

  <T extends Record> void deploy(Input<T> books) {
    String[] key = books.keyShape().names().toArray(String[]::new);
    job = JobCode.of("copy", pipeline -> pipeline.output("books", pipeline.input(books), key));
  }

  /** Deploys a job that copies books of these fields. The one before it is live until a cutover. */
  void deployBooksOf(String fields) throws IOException {
    deployBooksOf(fields, "");
  }

  /** The same, with these calls on the rows. */
  void deployBooksOf(String fields, String steps) throws IOException {
    deployBooksOf(fields, steps, "");
  }

  /** The same, with these statements about the pipeline {@code it}. */
  void deployBooksOf(String fields, String steps, String checks) throws IOException {
    Path classes = Files.createTempDirectory(folder, "job");
    String code =
        """
        import dev.deltaforge.api.*;
        import dev.deltaforge.api.input.Input;
        public class Books implements Job {
          record Book(%s) {}
          public void define(Pipeline it) {
            if (java.util.Locale.getDefault().getLanguage().equals("la")) {
              throw new NoClassDefFoundError("Gone");
            }
            it.output("books", it.input(Input.of("books", Book.class, "id"))%s, "id");
            %s
          }
        }""";
    Path source =
        Files.writeString(folder.resolve("Books.java"), code.formatted(fields, steps, checks));
    Path jar = Path.of(classes + ".jar");
    Shell.run("javac", "-cp", "../../api/target/classes", "-d", classes, source);
    Shell.run("jar", "cfM", jar, "-C", classes, ".");
    job = Jobs.deploy(store, "Books", List.of(jar));
  }

  /** The job before the last of {@link #deployBooksOf} no longer links, as after an upgrade. */
  void unlinkEarlierJob() {
    ObjectNode record = WIRE.read(store.deployment().orElseThrow(), ObjectNode.class);
    ((ObjectNode) record.at("/rollout/earlier/0/region")).put("locale", "la");
    store.deploy(WIRE.write(record));
  }

  /** Takes ids, each followed by its text, or by null to delete it. */
  void publish(String... idsAndTexts) throws IOException {
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < idsAndTexts.length; i += 2) {
      String text = idsAndTexts[i + 1];
      Object line =
          text == null
              ? Map.of("id", idsAndTexts[i], "deleted", true)
              : new Book(idsAndTexts[i], text);
      lines.add(new String(WIRE.write(line), UTF_8));
    }
    Path batch = Files.write(folder.resolve("batch.jsonl"), lines);
    service.submit(
        new Submission(UUID.randomUUID().toString(), Optional.empty(), Submission.Kind.CHANGES),
        List.of(batch.toString()));
    service.run(Mode.AUTO, status -> {});
  }

  /** Syncs as a process of its own would, which shares no lock with any other. */
  ConnectorStatus sync(String sink, boolean reload, String password) {
    var sinks =
        new Sinks(
            store,
            () -> new TwiceRunner(service.runner(), stages),
            () -> job,
            /* largeBytes= */ 100_000);
    try (var connectors =
        new Connectors(store, Map.of(ConnectorSpec.Kind.SINK, sinks), environment(password))) {
      return connectors.sync(
          ConnectorSpec.Kind.SINK,
          sink,
          SyncRequest.of(reload ? Resume.RELOAD : Resume.NONE),
          Revisions.ALL_SEEN);
    }
  }

  /** Syncs a source as a process of its own would. */
  void syncSource(String source, String password) {
    try (var ingest = new Ingest(store, job, 1);
        var connectors =
            new Connectors(
                store,
                Map.of(
                    ConnectorSpec.Kind.SOURCE,
                    new Sources(
                        store,
                        () -> job,
                        () -> ingest,
                        Optional::empty,
                        location -> null,
                        new Deployments(store)::settle)),
                environment(password))) {
      connectors.sync(
          ConnectorSpec.Kind.SOURCE, source, SyncRequest.of(Resume.NONE), Revisions.ALL_SEEN);
    }
  }

  private UnaryOperator<String> environment(String password) {
    String urls =
        passwordFor != null
            ? passwordFor
            : store.consumers().registry().connectors().values().stream()
                .map(it -> it.spec().url())
                .collect(joining(" "));
    return variable -> variable.endsWith("_FOR") ? urls : password;
  }

  /** Exports the newest version, and returns the rows by table. */
  Map<String, List<JsonNode>> export() throws IOException {
    Path out = folder.resolve("export-" + UUID.randomUUID());
    service.export(store.head().number(), List.of(), Format.JSONL, out.toString());
    Map<String, List<JsonNode>> rows = new TreeMap<>();
    for (Table table : store.head().tables()) {
      rows.put(table.name(), TargetServer.exported(out.resolve(table.name())));
    }
    return rows;
  }

  /** Changes or deletes so many of 700 books. */
  void publishRandom(Random random, int keys) throws IOException {
    publish(
        random
            .ints(0, 700)
            .distinct()
            .limit(keys)
            .boxed()
            .flatMap(
                key ->
                    Stream.of("b" + key, random.nextInt(5) == 0 ? null : "w" + random.nextInt(300)))
            .toArray(String[]::new));
  }

  @Override
  public void close() {
    service.close();
    store.close();
  }
}
