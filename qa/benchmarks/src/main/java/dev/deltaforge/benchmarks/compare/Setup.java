package dev.deltaforge.benchmarks.compare;

import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.Workload;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Profile;
import dev.deltaforge.corpus.SavedPages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that comparisons share: which crawl, and on how much of this machine. */
final class Setup {
  @Option(
      names = "--pages",
      description =
          "In the first crawl. Default: 1,000,000 synthetic pages, or 22,000 of the web (3.5 GB).")
  Long pages;

  @Option(names = "--profile", description = "Of the pages, as for `generate`: synthetic or web.")
  String profile;

  @Option(
      names = "--html",
      paramLabel = "FOLDER",
      description = "Make a web crawl from edited copies of the HTML files under this folder.")
  Path html;

  @Option(
      names = "--seed",
      showDefaultValue = Visibility.NEVER,
      description = "Default: a fresh one, or 1 with --data.")
  Long seed;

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

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Keep the generated batches here, for this command and later ones.")
  Path keptData;

  private final long freshSeed = ThreadLocalRandom.current().nextInt(1_000_000);

  Setup() {
    this("synthetic");
  }

  Setup(String usualProfile) {
    profile = usualProfile;
  }

  long seed() {
    return seed != null ? seed : keptData != null ? 1 : freshSeed;
  }

  boolean isWeb() {
    return html != null || Profile.named(profile).equals(Profile.WEB);
  }

  long pages() {
    return pages != null ? pages : isWeb() ? 22_000 : 1_000_000;
  }

  /** Returns the batches, which go under {@code scratch} unless they are to be kept. */
  Workload workload(String loads, Path scratch, int files, Compression compression)
      throws IOException {
    Profile looks = html == null ? Profile.named(profile) : SavedPages.profileOf(html);
    Corpus corpus = new Corpus(pages(), seed(), Load.parse(loads), looks);
    Path folder = keptData == null ? scratch.resolve("batches") : keptData.toAbsolutePath();
    return new Workload(corpus, folder, files, compression);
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
            "%,d pages, seed %d, %d cores. Logs: %s", pages(), seed(), machine.cores(), logs));
    return machine;
  }
}
