package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.model.SourcePosition;
import dev.deltaforge.zset.Segment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A store whose source {@code in} watches a folder, through the command and without a server. */
abstract class SourceCase {
  static final String MISSING = "--confirm=missing";
  static final String OVERWRITE = "--confirm=overwrite";
  static final String CHANGED = "--confirm=changed";

  @TempDir Path folder;
  Path store;
  Path drop;

  /** The time of the last file that has arrived. */
  long seconds;

  @BeforeEach
  void watchAFolder() throws IOException {
    store = init("store");
    drop = Files.createDirectories(folder.resolve("drop"));
    json("source", "add", store, "in", "--from", drop);
  }

  /** Returns the lines of items such as {@code a=1 b=2}. */
  static byte[] lines(String items) {
    return items
        .replaceAll("(\\w+)=(\\S+) ?", "{\"id\": \"$1\", \"size\": $2}\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  static byte[] gzip(byte[] plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }

  /** Publishes, and returns the table as such items. */
  static String published(Object target) {
    long version = json("run", target).get("version").asLong();
    return run("changes", target, "large", "--from", 0, "--to", version).lines().stream()
        .map(it -> it.at("/row/id").asText() + "=" + it.at("/row/size"))
        .sorted()
        .collect(Collectors.joining(" "));
  }

  Path init(String name) throws IOException {
    Path jar = folder.resolve(name + ".jar");
    Jars.sizes(jar, Shop.PLAIN);
    json(
        "init",
        folder.resolve(name),
        "--pipeline",
        "com.example.Sizes",
        "--jar",
        jar,
        "--partitions",
        2);
    return folder.resolve(name);
  }

  void setRepeats(String choice) {
    json("source", "remove", store, "in");
    json("source", "add", store, "in", "--from", drop, "--option", "repeats=" + choice);
  }

  void take(String name, String items) throws IOException {
    arrive(name, items);
    synced(store);
  }

  void arrive(String name, String items) throws IOException {
    write(name, items, ++seconds);
  }

  /** Also gives the file a time of modification. */
  void write(String name, String items, long seconds) throws IOException {
    write(name, items);
    Files.setLastModifiedTime(drop.resolve(name), FileTime.fromMillis(1000 * seconds));
  }

  /** Gives the file the present time, since the disk's own clock may not tell it from the last. */
  void write(String name, String items) throws IOException {
    Files.createDirectories(drop.resolve(name).getParent());
    Files.setLastModifiedTime(
        Files.write(drop.resolve(name), lines(items)), FileTime.from(Instant.now()));
  }

  static Cli.Result sync(Path target, String... options) {
    return syncOf(target, "in", options);
  }

  /** Has the source {@code other} fill the same input, from the folder of that name. */
  void addOther() throws IOException {
    json(
        "source",
        "add",
        store,
        "other",
        "--from",
        Files.createDirectories(folder.resolve("other")));
  }

  Cli.Result syncOther(String... options) {
    return syncOf(store, "other", options);
  }

  private static Cli.Result syncOf(Path target, String source, String... options) {
    return run(
        Stream.concat(Stream.of("source", "sync", target, source, "--json"), Stream.of(options))
            .toArray());
  }

  static String synced(Path target, String... options) {
    sync(target, options).succeeded();
    return published(target);
  }

  static int accepted(Path target) {
    return json("status", target).get("accepted").asInt();
  }

  static List<Path> marksOf(Path target) throws IOException {
    return Folders.files(target.resolve("ids")).stream()
        .filter(it -> it.getFileName().toString().startsWith("marks."))
        .toList();
  }

  /** That format had a bare stamp for each path, and the first path for each content. */
  static List<Segment> marksInFormat6(Store opened, SourcePosition at) {
    Map<Long, Map<String, String>> steps = new TreeMap<>();
    try (var marks = new SourceMarks(opened.storage(), at.marks())) {
      marks.forEachKey(
          "",
          key -> {
            if (!key.startsWith("/") || key.startsWith("/content ")) {
              SourceMarks.Mark mark = marks.history(key).get(0);
              steps
                  .computeIfAbsent(mark.step(), it -> new HashMap<>())
                  .put(key, mark.value().replaceFirst(" (TAKEN|COPY) .*", ""));
            }
          });
    }
    var segments = at.marks().subList(0, 0);
    for (var step : steps.entrySet()) {
      try (var marks = new SourceMarks(opened.storage(), segments)) {
        segments = marks.plus("in", step.getKey(), step.getValue());
      }
    }
    return segments;
  }
}
