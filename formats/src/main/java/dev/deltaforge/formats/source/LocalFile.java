package dev.deltaforge.formats.source;

import dev.deltaforge.formats.stream.StreamCompression;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file on this machine, or a pipe, whose size is 0. */
public record LocalFile(String name, boolean needsChecksum) implements FileSource {
  public LocalFile(String name) {
    this(name, false);
  }

  @Override
  public long size() {
    return new File(name).length();
  }

  @Override
  public InputStream open() throws IOException {
    return new FileInputStream(name);
  }

  @Override
  public SeekableByteChannel openSeekable() throws IOException {
    return compression() == StreamCompression.UNSTATED
        ? Files.newByteChannel(Path.of(name))
        : FileSource.super.openSeekable();
  }
}
