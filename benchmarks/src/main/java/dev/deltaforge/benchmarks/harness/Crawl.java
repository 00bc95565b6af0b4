package dev.deltaforge.benchmarks.harness;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Pages, and what happens to them. */
public interface Crawl {
  /** Writes the first crawl and each load. The first {@code warmups} ticks are named apart. */
  List<Workload.Step> writeSteps(int warmups) throws IOException;

  /** After the steps, writes the crawl as they leave it, and returns its folder. */
  Path writeFinalCrawl() throws IOException;
}
