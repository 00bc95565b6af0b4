package dev.deltaforge.spark.worker;

import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.Optional;
import java.util.function.LongSupplier;

/** A view of some files in which new ones go nowhere. */
record DiscardedWrites(FileIO files) implements FileIO, NewFile {
  @Override
  public OpenFile open(String path) {
    return files.open(path);
  }

  @Override
  public void prefetch(String path, int length) {
    files.prefetch(path, length);
  }

  @Override
  public Optional<LongSupplier> cacheMisses() {
    return files.cacheMisses();
  }

  @Override
  public NewFile create(String path) {
    return this;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {}

  @Override
  public void finish() {}

  @Override
  public void close() {}
}
