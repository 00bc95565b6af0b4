package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.github.luben.zstd.Zstd;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.read.TableReader;
import dev.deltaforge.store.read.TableReader.RowQuery;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** A store whose job publishes its input as it is, and a folder for files to submit. */
public final class Site implements AutoCloseable {
  public record Page(String url, String html) {}

  public static final Input<Page> PAGES =
      Input.of("pages", Page.class, "url")
          .checkingKeys(key -> Optional.of("no spaces").filter(x -> key.toString().contains(" ")));

  private static final ObjectMapper JSON = new ObjectMapper();

  final Path folder;
  public final Store store;
  public final JobCode job;
  final Ingest ingest;
  public final ThreadRunner runner;

  Site(Path folder) {
    this(folder, PAGES, "url");
  }

  Site(Path folder, Input<?> input, String key) {
    this(folder, Store.create(new LocalStorage(folder.resolve("store")), 8), input, key);
  }

  Site(Path folder, Store store, Input<?> input, String key) {
    this.folder = folder;
    this.store = store;
    job = JobCode.of("copy", pipeline -> pipeline.output("copy", pipeline.input(input), key));
    ingest = new Ingest(store, job, 4);
    runner = new ThreadRunner(store.storage(), 3);
  }

  public static String page(Object url, Object html) {
    return "{\"url\":\"%s\",\"html\":\"%s\"}\n".formatted(url, html);
  }

  static String delete(Object url) {
    return "{\"url\":\"%s\",\"deleted\":true}\n".formatted(url);
  }

  /** Returns pages whose addresses are the numbers in a range. */
  public static String pages(int from, int to, String html) {
    return IntStream.range(from, to).mapToObj(i -> page(i, html)).collect(Collectors.joining());
  }

  static byte[] gzip(String... members) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    for (String member : members) {
      try (OutputStream out = new GZIPOutputStream(compressed)) {
        out.write(member.getBytes(UTF_8));
      }
    }
    return compressed.toByteArray();
  }

  static void unzip(Path folder, String resource) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(Site.class.getResourceAsStream(resource))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(folder.resolve(entry.getName()));
        } else {
          Files.copy(zip, folder.resolve(entry.getName()));
        }
      }
    }
  }

  /** Writes a file, compressed as its name says. */
  public Path file(String name, String lines) throws IOException {
    byte[] plain = lines.getBytes(UTF_8);
    return file(
        name,
        name.endsWith(".gz") ? gzip(lines) : name.endsWith(".zst") ? Zstd.compress(plain) : plain);
  }

  Path file(String name, byte[] bytes) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.write(folder.resolve(name), bytes);
  }

  public Submitted submit(String... names) {
    return submit(Submission.fresh(), names);
  }

  public Submitted submit(Submission submission, String... names) {
    return ingest.submit(submission, Stream.of(names).map(folder::resolve).toList());
  }

  /** Returns the one file of an export of the input. */
  byte[] export(String input, Format format) throws IOException {
    Split split = Split.ofInput(store, store.head().number(), job, input, 0, 1);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Exporter.write(split, out, format, store.storage(), table -> split.segments());
    return out.toByteArray();
  }

  Batch lastBatch() {
    return store.batches(store.accepted() - 1, store.accepted()).get(0);
  }

  List<String> uploads() {
    return store.storage().list("uploads");
  }

  /** Returns the files in the folders that clean-up gave back, by their names within those. */
  Map<String, String> returned() throws IOException {
    Path inbox = folder.resolve("store/inbox");
    Map<String, String> files = new TreeMap<>();
    try (Stream<Path> all = Files.walk(inbox)) {
      for (Path file : all.filter(Files::isRegularFile).map(inbox::relativize).toList()) {
        if (file.toString().startsWith("unaccepted-")) {
          files.put(
              file.subpath(1, file.getNameCount()).toString(),
              Files.readString(inbox.resolve(file)));
        }
      }
    }
    return files;
  }

  /** Publishes, cleans up, and returns the input's records. */
  JsonNode records() throws IOException {
    new Engine(store, runner, Phases.NONE).run(job, Mode.AUTO);
    store.clean(1);
    ArrayNode records = JSON.createArrayNode();
    try (TableReader tables = new TableReader(store)) {
      Optional<String> after = Optional.empty();
      do {
        var page =
            tables.rows(new RowQuery("copy", List.of(), OptionalLong.empty(), after, 10_000));
        JSON.readTree(page.json()).get("rows").forEach(records::add);
        after = page.next();
      } while (after.isPresent());
    }
    return records;
  }

  /** As {@link #records}, for pages. */
  public Map<String, String> publish() throws IOException {
    Map<String, String> pages = new TreeMap<>();
    records().forEach(page -> pages.put(page.get("url").asText(), page.get("html").asText()));
    return pages;
  }

  @Override
  public void close() {
    ingest.close();
    runner.close();
    store.close();
  }
}
