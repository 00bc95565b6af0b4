package dev.deltaforge.engine.ingest.part;

import dev.deltaforge.engine.ingest.source.FileSource;
import dev.deltaforge.engine.ingest.source.Source;
import dev.deltaforge.engine.ingest.source.SourceFormat;
import dev.deltaforge.engine.ingest.stream.BulkStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** A file that is hashed as it is read, so that the hash is of the very bytes that were parsed. */
final class Hashed implements Source {
  private final FileSource file;
  private final Fingerprints hash;

  /** The hash also covers all else that decides what parsing gives. */
  Hashed(FileSource file, Recipe recipe) {
    this.file = file;
    byte[] context =
        String.join("\n", recipe.job(), SourceFormat.of(file).revision(), file.packing().name(), "")
            .getBytes(StandardCharsets.UTF_8);
    hash = new Fingerprints(recipe.secret()).add(context, 0, context.length);
  }

  /** Reads the file only to hash it. */
  static String of(FileSource file, Recipe recipe) throws IOException {
    Hashed hashed = new Hashed(file, recipe);
    try (InputStream in = hashed.open()) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return hashed.finish();
  }

  /** Returns how the hashes of files of this size begin. */
  static String prefix(FileSource file) {
    return file.size() + "-";
  }

  String finish() {
    return prefix(file) + HexFormat.of().formatHex(hash.finish());
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public InputStream open() throws IOException {
    InputStream in = file.open();
    return new BulkStream() {
      @Override
      protected int readSome(byte[] into, int offset, int length) throws IOException {
        int count = in.read(into, offset, length);
        hash.add(into, offset, offset + Math.max(0, count));
        return count;
      }

      @Override
      public void close() throws IOException {
        in.close();
      }
    };
  }
}
