package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Hashes local files, and reads one again only if its inode has changed. Thread-safe. */
public final class FileHashes {
  /** The hash of anything but a regular file that can be read. */
  static final long MISSING = 1;

  /** A file that was changed so recently can change again within the same tick of its clock. */
  private static final long RECENT_MILLIS = 2_000;

  /** A larger file cannot be written within one tick. */
  private static final long SMALL_BYTES = 16 << 20;

  private static final int MOST_KNOWN = 20_000;
  private static final Map<String, Known> KNOWN = new ConcurrentHashMap<>();

  private record Known(Stamp stamp, long hash) {}

  /** What a file's inode says. */
  record Stamp(Object key, long bytes, FileTime modified, FileTime changed) {
    static final Stamp NONE = new Stamp(null, 0, FileTime.fromMillis(0), FileTime.fromMillis(0));

    static Stamp of(String name) {
      try {
        Map<String, Object> all =
            Files.readAttributes(
                new File(name).toPath(), "unix:isRegularFile,fileKey,size,lastModifiedTime,ctime");
        return (Boolean) all.get("isRegularFile")
            ? new Stamp(
                all.get("fileKey"),
                (Long) all.get("size"),
                (FileTime) all.get("lastModifiedTime"),
                (FileTime) all.get("ctime"))
            : NONE;
      } catch (IOException | InvalidPathException missing) {
        return NONE;
      }
    }

    /** Returns whether any edit from now on gives the file another stamp. */
    boolean showsEdits() {
      return bytes > SMALL_BYTES || changed.toMillis() < System.currentTimeMillis() - RECENT_MILLIS;
    }
  }

  private FileHashes() {}

  public static long of(String name) {
    Stamp stamp = Stamp.of(name);
    try {
      if (stamp.equals(Stamp.NONE)) {
        return MISSING;
      } else if (!stamp.showsEdits()) {
        return read(name);
      }
      Known known = KNOWN.get(name);
      if (known == null || !known.stamp.equals(stamp)) {
        if (KNOWN.size() >= MOST_KNOWN) {
          KNOWN.clear();
        }
        known = new Known(stamp, read(name));
        KNOWN.put(name, known);
      }
      return known.hash;
    } catch (IOException unreadable) {
      return MISSING;
    }
  }

  /** Uses no channel, which an interrupt would close. */
  private static long read(String name) throws IOException {
    HashStream64 out = Hashing.xxh3_64().hashStream();
    byte[] buffer = new byte[1 << 16];
    try (InputStream in = new FileInputStream(name)) {
      for (int read; (read = in.read(buffer)) >= 0; ) {
        out.putBytes(buffer, 0, read);
      }
    }
    return out.getAsLong();
  }
}
