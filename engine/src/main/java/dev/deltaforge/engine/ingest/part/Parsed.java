package dev.deltaforge.engine.ingest.part;

import dev.deltaforge.engine.ingest.convert.Gaps;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.io.Serializable;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The good lines of one file, written as parts.
 *
 * @param skipped how many records of a web archive made no line
 * @param gaps those of them whose pages may exist
 * @param hash by which the next snapshot may know the file again; empty if it may not
 */
public record Parsed(List<Part> parts, Content content, long skipped, Gaps gaps, String hash)
    implements Serializable {

  public static Parsed join(List<Parsed> pieces) {
    return new Parsed(
        pieces.stream().flatMap(piece -> piece.parts().stream()).toList(),
        pieces.stream().map(Parsed::content).reduce(Content.EMPTY, Content::then),
        pieces.stream().mapToLong(Parsed::skipped).sum(),
        pieces.stream().map(Parsed::gaps).reduce(Gaps.NONE, Gaps::plus),
        "");
  }

  /** Returns what a snapshot's files held, by their hashes. */
  public static NavigableMap<String, Parsed> filesOf(Batch snapshot) {
    NavigableMap<String, Parsed> files = new TreeMap<>();
    int from = 0;
    for (Batch.File file : snapshot.files()) {
      List<Part> parts = List.copyOf(snapshot.parts().subList(from, from + file.parts()));
      Content content = Content.parse(file.content());
      files.put(file.hash(), new Parsed(parts, content, file.skipped(), Gaps.NONE, file.hash()));
      from += file.parts();
    }
    return files;
  }

  public Batch.File asFile() {
    return new Batch.File(hash, parts.size(), content.text(), skipped);
  }

  Parsed withSkipped(long count, Gaps amongThem) {
    return new Parsed(parts, content, count, amongThem, hash);
  }

  /** The log does not keep gaps, so a file that has any must be parsed again to find them. */
  Parsed withHash(String fileHash) {
    return new Parsed(parts, content, skipped, gaps, gaps.equals(Gaps.NONE) ? fileHash : "");
  }
}
