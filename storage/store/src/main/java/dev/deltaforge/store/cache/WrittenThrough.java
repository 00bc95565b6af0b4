package dev.deltaforge.store.cache;

import static dev.deltaforge.store.cache.CachedCopy.PAGE_BYTES;

import dev.deltaforge.zset.io.NewFile;
import java.io.IOException;

/** A new file whose bytes also go into a copy, for as long as the local disk takes them. */
final class WrittenThrough implements NewFile {
  private final CacheFolder folder;
  private final String name;
  private final NewFile original;
  private final byte[] page = new byte[PAGE_BYTES];
  private int pageSize;
  private long pageNumber;
  private CachedCopy copy;
  private boolean copying = true;
  private boolean finished;

  WrittenThrough(CacheFolder folder, String name, NewFile original) {
    this.folder = folder;
    this.name = name;
    this.original = original;
    folder.drop(name);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    original.write(bytes, offset, length);
    for (int done = 0; copying && done < length; ) {
      int piece = Math.min(length - done, PAGE_BYTES - pageSize);
      System.arraycopy(bytes, offset + done, page, pageSize, piece);
      pageSize += piece;
      done += piece;
      if (pageSize == PAGE_BYTES) {
        keepPage();
      }
    }
  }

  @Override
  public void endWriting() {
    original.endWriting();
  }

  @Override
  public void finish() {
    original.finish();
    finished = true;
    if (copying && pageSize > 0) {
      keepPage();
    }
  }

  @Override
  public void close() {
    if (!finished) {
      folder.drop(name);
    }
    original.close();
  }

  private void keepPage() {
    try {
      if (copy == null) {
        copy = folder.copy(name);
      }
      folder.put(copy, pageNumber++, page, 0, pageSize);
    } catch (IOException e) {
      folder.warnOnce(e);
      copying = false;
    }
    pageSize = 0;
  }
}
