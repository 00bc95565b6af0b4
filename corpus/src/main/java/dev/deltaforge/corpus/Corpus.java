package dev.deltaforge.corpus;

import java.util.ArrayList;
import java.util.List;

/**
 * A crawl at one moment: its first size, its seed, the loads that have changed it since, and what
 * its pages look like.
 *
 * <pre>{@code
 * Corpus corpus = Corpus.of(1_000_000, 7);
 * corpus.crawl().writeFiles(build, Shard.ALL, 16, Compression.ZST);
 * corpus = corpus.then(Load.TICK);
 * corpus.lastBatch().write(Shard.ALL, upload);
 * }</pre>
 */
public record Corpus(long pages, long seed, List<Load> loads, Profile profile) {
  /** Beyond this, the product of two page numbers overflows. */
  private static final long MOST_PAGES = 2_500_000_000L;

  /** Checks the size. */
  public Corpus {
    if (pages < 1 || pages > MOST_PAGES) {
      throw new IllegalArgumentException(
          "A crawl has 1 to %d pages, not %d.".formatted(MOST_PAGES, pages));
    }
    loads = List.copyOf(loads);
  }

  /** Returns a first crawl of exactly {@code pages} pages. */
  public static Corpus of(long pages, long seed) {
    return new Corpus(pages, seed, List.of(), Profile.SYNTHETIC);
  }

  /** Returns this crawl after one more load. */
  public Corpus then(Load load) {
    List<Load> longer = new ArrayList<>(loads);
    longer.add(load);
    return new Corpus(pages, seed, longer, profile);
  }

  /** Returns this crawl as it was after its first {@code count} loads. */
  public Corpus after(int count) {
    return new Corpus(pages, seed, loads.subList(0, count), profile);
  }

  /** Returns every page as it is now: what applying all batches so far, in order, leaves. */
  public Batch crawl() {
    return new Batch(this, Batch.Holds.LIVE_PAGES);
  }

  /** Returns the batch that led here: that of the last load, or else the first crawl. */
  public Batch lastBatch() {
    return loads.isEmpty() ? crawl() : new Batch(this, Batch.Holds.LAST_LOAD);
  }
}
