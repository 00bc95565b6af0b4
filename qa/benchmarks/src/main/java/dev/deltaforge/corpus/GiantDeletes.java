package dev.deltaforge.corpus;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Writes one shard of the batch that deletes every page of a crawl's largest site. */
public final class GiantDeletes {
  private GiantDeletes() {}

  /** Takes the crawl's pages and seed, a shard such as 3/250, a number of files, and a folder. */
  public static void main(String[] args) throws IOException {
    Corpus corpus = Corpus.of(Long.parseLong(args[0]), Long.parseLong(args[1]));
    int files = Integer.parseInt(args[3]);
    Path folder = Files.createDirectories(Path.of(args[4]));
    for (int file = 0; file < files; file++) {
      Shard part = Shard.parse(args[2]).part(file, files);
      String name = String.format(Locale.ROOT, "part-%05d.jsonl.zst", part.index());
      try (OutputStream out = Compression.ZST.pack(Files.newOutputStream(folder.resolve(name)))) {
        write(corpus, part, out);
      }
    }
  }

  private static void write(Corpus corpus, Shard part, OutputStream out) throws IOException {
    History history = new History(corpus);
    Sites sites = new Sites(history.addresses(), corpus.pages(), corpus.seed());
    Text text = new Text();
    LineWriter writer = new LineWriter(corpus.profile(), sites, text);
    for (long page = part.from(history.addresses());
        page < part.until(history.addresses());
        page++) {
      if (sites.addressOf(page).site() == 0) {
        writer.write(page, new Revision(), history.fetchTime(page));
        text.drainTo(out);
      }
    }
  }
}
