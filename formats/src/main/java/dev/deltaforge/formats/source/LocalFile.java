package dev.deltaforge.formats.source;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;

/** A file on this machine, or a pipe, whose size is 0. */
public record LocalFile(String name, boolean needsChecksum) implements FileSource {

  @Override
  public long size() {
    return new File(name).length();
  }

  @Override
  public InputStream open() {
    return new LocalReads(name).stream();
  }

  @Override
  public SeekableByteChannel openSeekable(InputStream in) throws IOException {
    if (!new File(name).isFile() || !isPlainParquet()) {
      return FileSource.super.openSeekable(in);
    }
    in.close();
    return new LocalReads(name).channel();
  }

  private boolean isPlainParquet() throws IOException {
    try (FileStart stored = new FileStart(open())) {
      return stored.isParquet();
    }
  }
}
