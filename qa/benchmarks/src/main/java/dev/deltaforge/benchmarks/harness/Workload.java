package dev.deltaforge.benchmarks.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Shard;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a crawl's batches before any clock starts. Every round submits the same files.
 *
 * <p>A batch's folder is named for what it holds, so commands may share {@code folder}, even at the
 * same time, and each writes only the batches that are missing.
 */
public record Workload(Corpus end, Path folder, int files, Compression compression) {
  private static final int SAMPLED_PAGES = 20;

  /**
   * A batch on disk.
   *
   * @param changed how many records the run that takes it in must find changed
   */
  public record Step(String load, List<Path> files, long changed) {
    /** The generator does not count which of its changes a reader would see. */
    static final long UNKNOWN = -1;

    /** Returns the batch for a job to which only visible changes count. */
    public Step uncounted() {
      return new Step(load, files, UNKNOWN);
    }
  }

  /** Writes the first crawl and each load. The first {@code warmups} ticks are named apart. */
  public List<Step> writeSteps(int warmups) throws IOException {
    List<Step> steps = new ArrayList<>(List.of(write("build", end.after(0), "batch")));
    int ticks = 0;
    for (Load load : end.loads()) {
      boolean warming = load.kind() == Load.Kind.TICK && ticks++ < warmups;
      steps.add(write(warming ? "warmup" : load.toString(), end.after(steps.size()), "batch"));
    }
    return steps;
  }

  /** Writes the crawl as the loads leave it, and returns its folder. */
  public Path writeFinalCrawl() throws IOException {
    return write("final", end, "final").files().get(0).getParent();
  }

  /** Writes the pages of a batch in gzip in another format. */
  public Step convert(Step step, Format format) throws IOException {
    Path converted = Path.of(step.files().get(0).getParent() + "-" + format);
    try (FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE)) {
      lock.lock();
      if (!Files.exists(converted)) {
        Path draft = Files.createTempDirectory(folder, "draft");
        step.files().parallelStream().forEach(file -> format.convert(file, draft));
        Files.move(draft, converted, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    return format == Format.WARC
        ? new Step(step.load() + " in WARC", DataFolders.list(converted), step.changed())
        : new Step(step.load(), DataFolders.list(converted), Step.UNKNOWN);
  }

  /** Returns a name that two workloads share only if they have the same batches. */
  public String name() throws IOException {
    return nameOf(end);
  }

  private Step write(String load, Corpus corpus, String kind) throws IOException {
    String name = nameOf(corpus) + "-" + kind;
    Path batch = Files.createDirectories(folder).resolve(name);
    Path changed = folder.resolve(name + ".changed");
    try (FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE)) {
      lock.lock();
      if (!Files.exists(changed) || !Files.exists(batch)) {
        Batch lines = kind.equals("final") ? corpus.crawl() : corpus.lastBatch();
        Batch.Size size = lines.writeFiles(batch, Shard.ALL, files, compression);
        Path draft = Files.writeString(folder.resolve("draft"), Long.toString(size.changed()));
        Files.move(draft, changed, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    return new Step(load, DataFolders.list(batch), Long.parseLong(Files.readString(changed)));
  }

  /** The hash covers some of the pages, so that a changed generator does not find old files. */
  private String nameOf(Corpus corpus) throws IOException {
    try (var hash = new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream())) {
      hash.write((corpus + " " + files + " " + compression).getBytes(UTF_8));
      corpus.crawl().write(new Shard(0, (int) (1 + corpus.pages() / SAMPLED_PAGES)), hash);
      return "%s-%s-%s-%s"
          .formatted(
              corpus.profile(),
              corpus.pages(),
              corpus.loads().size(),
              hash.hash().toString().substring(0, 12));
    }
  }
}
