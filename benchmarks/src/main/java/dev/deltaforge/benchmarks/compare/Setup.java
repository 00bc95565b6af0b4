package dev.deltaforge.benchmarks.compare;

import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that comparisons share: which crawl, and on how much of this machine. */
final class Setup {
  @Option(names = "--pages", description = "In the first crawl.")
  long pages = 1_000_000;

  @Option(
      names = "--seed",
      showDefaultValue = Visibility.NEVER,
      description = "Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--cores", description = "Both sides are pinned to the same ones.")
  int cores = 8;

  @Option(names = "--heap", description = "Of both sides.")
  String heap = "8g";

  @Option(
      names = "--work",
      paramLabel = "FOLDER",
      description =
          "Where to make a folder for the data, which is deleted, and the logs, which stay.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  Corpus corpus(String loads) {
    return new Corpus(pages, seed, Load.parse(loads));
  }

  Path newFolder() throws IOException {
    return Files.createTempDirectory(
        Files.createDirectories(parent.toAbsolutePath()), "deltaforge-benchmark-");
  }

  /** Returns the machine, and says what is about to be measured on it. */
  Machine announce(Path logs) throws IOException {
    Machine machine = new Machine(cores, heap, logs.resolve("processes.log"));
    System.out.println(
        Report.format(
            "%,d pages, seed %d, %d cores. Logs: %s", pages, seed, machine.cores(), logs));
    return machine;
  }
}
