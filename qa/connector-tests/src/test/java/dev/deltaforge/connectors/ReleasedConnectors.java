package dev.deltaforge.connectors;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.deltaforge.faults.product.Shell;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * A store with every kind of source and sink, as one build's command drives it. The README of
 * {@code qa/released-stores} describes its archive.
 */
final class ReleasedConnectors {
  /** Iceberg's files and a store's connectors name their folders, so this one is fixed. */
  static final Path HOME = Path.of("/tmp/deltaforge-released-connectors");

  static final Path STORE = HOME.resolve("store");
  static final Path UPSTREAM = HOME.resolve("upstream");

  private final Path command;
  String databaseUrl = "";

  ReleasedConnectors(Path command) {
    this.command = command;
  }

  /** Takes a built source tree of a release, and the archive to write. */
  public static void main(String[] arguments) throws Exception {
    try (var unused = lockHome()) {
      archive(Path.of(arguments[0]), arguments[1]);
    }
  }

  /** Waits until no other process uses {@link #HOME}, and keeps it until the channel is closed. */
  static FileChannel lockHome() throws IOException {
    FileChannel lock = FileChannel.open(Path.of(HOME + ".lock"), CREATE, WRITE);
    lock.lock();
    return lock;
  }

  private static void archive(Path tree, String archive) throws Exception {
    Files.createDirectory(HOME);
    Path classes = Files.createDirectory(HOME.resolve("classes"));
    Path api = tree.resolve("api/target/classes");
    Shell.run(
        "javac", "-cp", api, "-d", classes, "qa/connector-tests/src/test/resources/Copies.java");
    Shell.run("jar", "cfM", HOME.resolve("job.jar"), "-C", classes, ".");
    try (var broker = new KafkaBroker(Files.createDirectory(HOME.resolve("kafka")));
        var search = new OpenSearchServer(Files.createDirectory(HOME.resolve("search")));
        var database = new PostgresServer(Files.createDirectory(HOME.resolve("database")))) {
      var release = new ReleasedConnectors(tree.resolve("dist/target/deltaforge/deltaforge"));
      release.connect(broker.create("messages", 2), search, database);
      for (int id = 1; id <= 2; id++) {
        release.offer(broker, id);
        release.sync();
      }
      // A source that took its records again would undo these.
      for (String input : List.of("files", "messages")) {
        release.submit(STORE, input, line(1, "edited"));
      }
      release.sync();
      search.ask("POST", "/_flush", "");
      database.client("pg_dump", "--inserts", "-f", HOME.resolve("database.sql"));
    }
    String members = "store upstream watched lake kafka/data search/data database.sql";
    Shell.run("sh", "-c", "tar czSf \"$0\" --format=posix -C \"$1\" " + members, archive, HOME);
    Shell.run("rm", "-r", HOME);
  }

  static String line(int id, String text) {
    return "{\"id\": %d, \"text\": \"%s\"}".formatted(id, text);
  }

  String run(Object... arguments) {
    Object[] words = Stream.concat(Stream.of(command), Stream.of(arguments)).toArray();
    Map<String, String> environment =
        Map.of(
            "DELTAFORGE_JAVA_OPTS",
            "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
            "DELTAFORGE_SINK_DATABASE_PASSWORD",
            PostgresServer.PASSWORD,
            "DELTAFORGE_SINK_DATABASE_PASSWORD_FOR",
            databaseUrl,
            "XDG_STATE_HOME",
            HOME.resolve("state").toString());
    return Shell.attempt(environment, words).output();
  }

  /** Gives each source a new record to take. */
  void offer(KafkaBroker broker, int id) throws Exception {
    String line = line(id, "offered");
    Files.writeString(HOME.resolve("watched/" + id + ".jsonl"), line + "\n");
    try (var producer = broker.producer(Map.of())) {
      long offset =
          producer.send(new ProducerRecord<>("messages", id % 2, "" + id, line)).get().offset();
      broker.awaitEnd("messages", id % 2, offset + 1);
    }
    submit(UPSTREAM, "chained", line);
    run("run", UPSTREAM);
  }

  /** Brings what the sources have to the sinks. */
  void sync() {
    Stream.of("files", "messages", "chained").forEach(it -> run("source", "sync", STORE, it));
    run("run", STORE);
    Stream.of("lake", "search", "database").forEach(it -> run("sink", "sync", STORE, it));
  }

  private void connect(String topic, OpenSearchServer search, PostgresServer database)
      throws IOException {
    for (Path store : List.of(STORE, UPSTREAM)) {
      run("init", store, "--pipeline=Copies", "--jar", HOME.resolve("job.jar"), "--partitions=2");
    }
    Path watched = Files.createDirectory(HOME.resolve("watched"));
    Map.of("files", watched.toString(), "chained", "deltaforge:" + UPSTREAM + "#chained")
        .forEach(
            (name, from) -> run("source", "add", STORE, name, "--from", from, "--input", name));
    run(
        "source",
        "add",
        STORE,
        "messages",
        "--from",
        topic,
        "--input=messages",
        "--option=format=records");
    run("sink", "add", STORE, "lake", "--to", "iceberg:" + HOME.resolve("lake"));
    run("sink", "add", STORE, "search", "--to", search.url(search.port));
    databaseUrl = database.url(database.port);
    run("sink", "add", STORE, "database", "--to", databaseUrl);
  }

  private void submit(Path store, String input, String line) throws IOException {
    run(
        "submit",
        store,
        Files.writeString(HOME.resolve("batch.jsonl"), line + "\n"),
        "--input",
        input);
  }
}
