package dev.deltaforge.faults.load;

import dev.deltaforge.faults.product.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The sizes of the pages that a load writes. */
public enum Pages {
  /** A few hundred bytes each, so all stay inline in the store. */
  SMALL,

  /**
   * A third are small, and a third have 3 KB. Those go to blob files, and the first crawl has
   * enough of them to train a dictionary. The rest have 12 KB that most changes leave alone, so
   * those changes are kept as differences.
   */
  MIXED,

  /**
   * Pages with a new token at each fetch, which the job is told to ignore. The checker accepts any
   * such token in the kept input. A third have 17 KB, since a cluster looks up no smaller upload.
   */
  NOISY,

  /** Small ones, for a job that saves them once parsed, and has a fifth table from two loops. */
  LOOPED;

  /** Returns whether the job is other than a new store's. */
  public boolean needsDeployment() {
    return this == NOISY || this == LOOPED;
  }

  /**
   * Returns the options with which the job is deployed.
   *
   * @param jars those of a variant of {@code webindex}, or none for the distribution's own
   */
  public List<String> options(Path home, Path scratch, List<Path> jars) {
    List<String> options = new ArrayList<>();
    List<Path> all = new ArrayList<>(jars);
    options.add("--pipeline=" + (this == LOOPED ? LoopedJob.CLASS : "webindex"));
    if (this == NOISY) {
      // The parser reads its jar, so a variant counts as another function.
      options.addAll(List.of("--param=noise=ignore", "--reread=crawl"));
    } else if (this == LOOPED) {
      all.addAll(jars.isEmpty() ? Folders.files(home.resolve("lib/jobs")) : List.of());
      all.add(LoopedJob.jarIn(scratch, home));
    }
    all.forEach(jar -> options.add("--jar=" + jar));
    return options;
  }
}
