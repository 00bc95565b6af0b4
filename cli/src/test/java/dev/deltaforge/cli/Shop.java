package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A store of items with one published batch, whose producer keeps each batch under its id. */
final class Shop {
  static final String PLAIN = "int size";
  static final String COLOURED = "int size, Optional<String> colour";

  final Path old;
  final Path backup;
  final Path restored;
  final Path batches;
  final Path salvaged;
  private final Path folder;

  /** What happens to the store before its first batch. */
  interface Opening {
    void run(Shop shop, Path store) throws IOException;
  }

  Shop(Path folder) throws IOException {
    this(folder, (shop, store) -> {});
  }

  Shop(Path folder, Opening opening) throws IOException {
    salvaged = folder.resolve("salvaged");
    this.folder = folder;
    old = folder.resolve("old");
    backup = folder.resolve("backup");
    restored = folder.resolve("restored");
    batches = Files.createDirectories(folder.resolve("batches"));
    json("init", old, "--pipeline", "com.example.Sizes", "--jar", jar(PLAIN), "--partitions", 2);
    opening.run(this, old);
    publish("first", "a b c");
  }

  /** Submits items whose colour is the batch's id. */
  JsonNode submit(Path store, String id, String keys, String... options) throws IOException {
    String line = "{\"id\": \"%s\", \"size\": %d, \"colour\": \"%s\"}";
    Path file =
        Files.write(
            batches.resolve(id + ".jsonl"),
            Stream.of(keys.split(" ")).map(key -> line.formatted(key, id.length(), id)).toList());
    return json(
        Stream.concat(Stream.of("submit", store, file, "--id", id), Stream.of(options)).toArray());
  }

  long publish(String id, String keys, String... options) throws IOException {
    submit(old, id, keys, options);
    return json("run", old).get("version").asLong();
  }

  void deploy(Path store, String fields) throws IOException {
    json("deploy", store, "--pipeline", "com.example.Sizes", "--jar", jar(fields));
  }

  /** Deploys a job with colours, in which the batch with the longest id wins. */
  void deployOrdered(Path store) throws IOException {
    Path jar = folder.resolve("ordered.jar");
    if (!Files.exists(jar)) {
      Jars.orderedSizes(jar, COLOURED);
    }
    json("deploy", store, "--pipeline", "com.example.Sizes", "--jar", jar);
  }

  void backUp() {
    json("backup", old, backup);
  }

  /** Lets the restored store take batches, and leaves the old one at work. */
  void rehearse() {
    json("restore", backup, restored, "--no-catch-up");
  }

  Cli.Result catchUp(Object... options) {
    return Cli.run(
        Stream.concat(
                Stream.of("restore", backup, restored, "--catch-up-from", old, "--json"),
                Stream.of(options))
            .toArray());
  }

  /** Restores from an old store that cannot be copied, and returns what to send again. */
  JsonNode salvage(Object... options) {
    Object[] all = Stream.concat(Stream.of("--salvage", salvaged), Stream.of(options)).toArray();
    return catchUp(all).succeeded().json().required("resend");
  }

  private Path jar(String fields) throws IOException {
    Path jar = folder.resolve("sizes" + fields.hashCode() + ".jar");
    if (!Files.exists(jar)) {
      Jars.sizes(jar, fields);
    }
    return jar;
  }
}
