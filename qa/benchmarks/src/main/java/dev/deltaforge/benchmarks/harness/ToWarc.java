package dev.deltaforge.benchmarks.harness;

import com.github.luben.zstd.ZstdInputStream;
import dev.deltaforge.corpus.Compression;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Replaces a generated folder's zstd files by web archives, for {@code scale/sequence.py}. */
public final class ToWarc {
  private ToWarc() {}

  public static void main(String[] args) throws IOException {
    try (Stream<Path> files = Files.list(Path.of(args[0]))) {
      for (Path file : files.toList()) {
        try (InputStream lines = new ZstdInputStream(Files.newInputStream(file))) {
          String archive = file.toString().replace(Compression.ZST.suffix(), ".warc.gz");
          Format.WARC.convert(lines, Path.of(archive));
        }
        Files.delete(file);
      }
    }
  }
}
