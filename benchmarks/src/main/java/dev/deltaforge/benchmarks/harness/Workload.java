package dev.deltaforge.benchmarks.harness;

import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes a crawl's batches before any clock starts. Every round submits the same files. */
public record Workload(Corpus end, Path folder, int files, Compression compression) {
  /**
   * A batch on disk.
   *
   * @param changed how many records the run that takes it in must find changed
   */
  public record Step(String load, List<Path> files, long changed) {}

  /** Writes the first crawl and each load. The first {@code warmups} ticks are named apart. */
  public List<Step> writeSteps(int warmups) throws IOException {
    List<Step> steps = new ArrayList<>();
    Corpus corpus = end.after(0);
    steps.add(write("build", corpus.crawl(), "0"));
    int ticks = 0;
    for (Load load : end.loads()) {
      corpus = corpus.then(load);
      boolean warming = load.kind() == Load.Kind.TICK && ticks++ < warmups;
      steps.add(
          write(
              warming ? "warmup" : load.toString(),
              corpus.lastBatch(),
              Integer.toString(steps.size())));
    }
    return steps;
  }

  /** Writes the crawl as the loads leave it, and returns its folder. */
  public Path writeFinalCrawl() throws IOException {
    return write("final", end.crawl(), "final").files().get(0).getParent();
  }

  private Step write(String load, Batch batch, String name) throws IOException {
    Batch.Size size = batch.writeFiles(folder.resolve(name), Shard.ALL, files, compression);
    return new Step(load, DataFolders.list(folder.resolve(name)), size.changed());
  }
}
