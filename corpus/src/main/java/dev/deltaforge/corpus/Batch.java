package dev.deltaforge.corpus;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.IntStream;

/** JSON Lines for the {@code crawl} input, one at most for each page, made as they are written. */
public final class Batch {
  private static final int FLUSH_BYTES = 1 << 17;

  private final Corpus corpus;
  private final Holds holds;
  private final History history;
  private final Sites sites;

  enum Holds {
    LIVE_PAGES,
    LAST_LOAD
  }

  /**
   * What was written.
   *
   * @param changed the lines that insert, alter or delete a page; all of a whole crawl
   * @param bytes before compression
   */
  public record Size(long lines, long changed, long bytes) {
    Size plus(Size other) {
      return new Size(lines + other.lines, changed + other.changed, bytes + other.bytes);
    }
  }

  Batch(Corpus corpus, Holds holds) {
    this.corpus = corpus;
    this.holds = holds;
    this.history = new History(corpus);
    this.sites = new Sites(history.addresses(), corpus.pages(), corpus.seed());
  }

  /** Writes one shard, uncompressed and on this thread. Leaves {@code out} open. */
  public Size write(Shard shard, OutputStream out) throws IOException {
    Text text = new Text();
    LineWriter writer = new LineWriter(corpus.profile(), sites, text);
    long lines = 0;
    long changed = 0;
    long bytes = 0;
    long end = shard.until(history.addresses());
    for (long page = shard.from(history.addresses()); page < end; page++) {
      if (holds == Holds.LAST_LOAD && !history.lastLoadFetches(page)) {
        continue;
      }
      Revision revision = history.revisionOf(page);
      boolean isChange =
          holds == Holds.LIVE_PAGES ? revision.isLive() : revision.changedIn(corpus.loads().size());
      if (isChange || revision.isLive()) {
        writer.write(page, revision, history.fetchTime(page));
        lines++;
        changed += isChange ? 1 : 0;
        bytes += text.length() >= FLUSH_BYTES ? text.drainTo(out) : 0;
      }
    }
    return new Size(lines, changed, bytes + text.drainTo(out));
  }

  /**
   * Writes one shard as files, in parallel. Their names differ from those of every other shard. A
   * whole batch replaces the files of one that was written to this folder before.
   */
  public Size writeFiles(Path folder, Shard shard, int files, Compression compression) {
    if (files < 1) {
      throw new IllegalArgumentException("A batch needs at least one file, not " + files + ".");
    }
    if (shard.equals(Shard.ALL)) {
      deleteParts(folder);
    }
    // A parallel stream throws while its other threads go on, so a bad folder is found before it.
    makeFolder(folder);
    return IntStream.range(0, files)
        .parallel()
        .mapToObj(file -> writeFile(folder, shard.part(file, files), compression))
        .reduce(new Size(0, 0, 0), Size::plus);
  }

  private static void makeFolder(Path folder) {
    try {
      Files.createDirectories(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write %s (%s).".formatted(folder, e), e);
    }
  }

  private static void deleteParts(Path folder) {
    if (!Files.isDirectory(folder)) {
      return;
    }
    try (DirectoryStream<Path> parts = Files.newDirectoryStream(folder, "part-[0-9]*.jsonl*")) {
      for (Path part : parts) {
        Files.delete(part);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot replace the batch in %s (%s).".formatted(folder, e), e);
    }
  }

  private Size writeFile(Path folder, Shard part, Compression compression) {
    Path file =
        folder.resolve(
            String.format(Locale.ROOT, "part-%05d%s", part.index(), compression.suffix()));
    try (OutputStream out = compression.pack(Files.newOutputStream(file))) {
      return write(part, out);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write %s (%s).".formatted(file, e), e);
    }
  }
}
