package dev.deltaforge.engine.ingest;

import dev.deltaforge.engine.ingest.stream.Packing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file on this machine. */
record LocalFile(Path path) implements Source {
  @Override
  public String name() {
    return path.toString();
  }

  @Override
  public InputStream open() throws IOException {
    return Files.newInputStream(path);
  }

  @Override
  public SeekableByteChannel unpackToSeek() throws IOException {
    return packing() == Packing.UNSTATED ? Files.newByteChannel(path) : Source.super.unpackToSeek();
  }
}
