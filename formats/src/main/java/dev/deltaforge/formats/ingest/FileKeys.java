package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.Source;
import dev.deltaforge.formats.source.Source.Decompressor;
import dev.deltaforge.formats.source.Source.SourceFormat;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.formats.stream.BulkStream;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadReadAhead;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.FileState;
import dev.deltaforge.store.metadata.RequestKeys;
import java.io.EOFException;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Identifies a file by its bytes, and by what its name says about how to read them, so that an
 * upload, a pipe and a local file get the same key under any job. A checksum is enough: if two
 * files are confused, the second only needs a new id.
 */
public final class FileKeys {
  private FileKeys() {}

  /**
   * Two files are the same if either of their keys is.
   *
   * @param stored of its bytes as they are, since one process may decompress what another cannot
   * @param plain of its decompressed bytes, since a producer may compress them anew for each try
   */
  public record FileKey(String stored, String plain) {}

  /** Returns what computes the keys of these files as they are now. */
  static Supplier<Optional<List<FileKey>>> of(List<FileSource> files) {
    List<Supplier<FileKey>> keys = new ArrayList<>();
    for (FileSource file : files) {
      File local = new File(file.name());
      if (file instanceof StoredFile remote && BatchFiles.isUrl(remote.location())) {
        // One process cannot read a cluster's batch, so the stamp stands in for the checksum.
        String key = keyOf(file.name(), file.compression(), file.size(), remote.stamp());
        keys.add(() -> new FileKey(key, key));
      } else if (file instanceof Pipe pipe) {
        keys.add(() -> pipe.bytes().key());
      } else if (local.isFile() && local.canRead()) {
        long modifiedMillis = local.lastModified();
        keys.add(() -> read(file, modifiedMillis));
      } else {
        return Optional::empty;
      }
    }
    return () -> Optional.of(keys.stream().map(Supplier::get).toList());
  }

  private static FileKey read(FileSource listed, long modifiedMillis) {
    FileSource file =
        listed instanceof StoredFile stored && new File(stored.onceKept().name()).exists()
            ? stored.onceKept()
            : listed;
    String name = new File(listed.name()).getAbsolutePath();
    try (InputStream bytes = file.open()) {
      FileKey key = new KeyedStream(name, listed.compression(), bytes).key();
      if (new File(file.name()).lastModified() == modifiedMillis) {
        return key;
      }
    } catch (IOException | DeltaForgeException unreadable) {
      // It was readable when it was listed.
    }
    throw FileState.changed(listed.name());
  }

  private static String keyOf(
      String name, StreamCompression compression, long size, long checksum) {
    List<String> columns =
        Source.foldersIn(name).stream().filter(folder -> folder.contains("=")).toList();
    return RequestKeys.keyOf(
        SourceFormat.ofName(name).name(), compression.name(), columns, size, checksum);
  }

  /** A local file that gives its bytes only once, so that they are summed as they are parsed. */
  static final class Pipe implements FileSource {
    private static final long serialVersionUID = 1;

    private final String name;
    private transient KeyedStream bytes;

    Pipe(String name) {
      this.name = name;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public long size() {
      return 0;
    }

    @Override
    public InputStream open() {
      return bytes();
    }

    @Override
    public InputStream decompress() throws IOException {
      return bytes().plain(FileSource.super::decompress);
    }

    /** Lets the pipe's writer know that nobody reads any more. */
    void close() {
      if (bytes != null) {
        bytes.closeDecompressor();
        bytes.closeSource();
      }
    }

    private KeyedStream bytes() {
      try {
        if (bytes == null) {
          File file = new File(name);
          bytes = new KeyedStream(file.getAbsolutePath(), compression(), new FileInputStream(file));
        }
        return bytes;
      } catch (IOException e) {
        throw BatchFiles.unreadable(name, e.getMessage(), e);
      }
    }
  }

  /** Sums the bytes that pass. Its reader may close it, and the rest can still be summed. */
  private static class Summed extends BulkStream {
    private final InputStream source;
    private final long limit;
    private final CRC32C checksum = new CRC32C();
    private long size;
    private boolean hasEnded;
    private IOException failure;

    /**
     * The source must have {@code limit} bytes, of which it takes no more, unless that is {@link
     * SentFile#WHOLE_BODY}.
     */
    Summed(InputStream source, long limit) {
      this.limit = limit;
      this.source = source;
    }

    long limit() {
      return limit;
    }

    /** Reads what is left, and returns the key of all the bytes. */
    String finish(String name, StreamCompression compression) throws IOException {
      transferTo(OutputStream.nullOutputStream());
      return keyOf(name, compression, size, checksum.getValue());
    }

    void closeSource() {
      try {
        source.close();
      } catch (IOException ignored) {
        // It was only read.
      }
    }

    @Override
    public int available() throws IOException {
      return source.available();
    }

    @Override
    protected int readSome(byte[] into, int offset, int length) throws IOException {
      if (failure != null) {
        throw failure;
      }
      try {
        int most = (int) Math.min(length, limit - size);
        int count = hasEnded || size == limit ? -1 : source.read(into, offset, most);
        hasEnded = count < 0;
        if (hasEnded && size < limit && limit != SentFile.WHOLE_BODY) {
          throw new EOFException("the body ends before its files do");
        }
        if (!hasEnded) {
          checksum.update(into, offset, count);
          size += count;
        }
        return count;
      } catch (IOException e) {
        failure = e;
        throw e;
      }
    }
  }

  /** Passes a file's bytes on, and computes its key on the way. Leaves the source open. */
  static final class KeyedStream extends Summed {
    private final String name;
    private final StreamCompression compression;
    private boolean isBegun;
    private Summed plain;
    private FileKey key;

    KeyedStream(String name, StreamCompression stated, InputStream source) {
      this(SentFile.alone(name, stated), source);
    }

    KeyedStream(SentFile file, InputStream source) {
      super(source, file.bytes());
      name = file.name();
      StreamCompression stated = file.compression();
      compression = stated == StreamCompression.UNSTATED ? StreamCompression.ofName(name) : stated;
    }

    String name() {
      return name;
    }

    StreamCompression compression() {
      return compression;
    }

    /** Returns the decompressed bytes of this stream, which are summed too. */
    InputStream plain(Decompressor decompressor) throws IOException {
      isBegun = true;
      plain = new Summed(decompressor.open(), SentFile.WHOLE_BODY);
      return plain;
    }

    /** Reads what is left, and returns the key. */
    FileKey key() {
      return key(() -> compression.decompress(this));
    }

    /** As {@link #key()}, for a caller that has read ahead, and so must decompress. */
    FileKey key(Decompressor decompressor) {
      if (key == null) {
        Optional<String> ofPlain = plainKey(decompressor);
        try {
          String stored = finish(name, compression);
          key = new FileKey(stored, ofPlain.orElse(stored));
        } catch (IOException e) {
          throw UploadReadAhead.brokeOff(e);
        }
      }
      return key;
    }

    void closeDecompressor() {
      if (plain != null) {
        plain.closeSource();
        plain = null;
      }
    }

    private Optional<String> plainKey(Decompressor decompressor) {
      try {
        if (!isBegun) {
          var unused = plain(decompressor);
        }
        return plain == null
            ? Optional.empty()
            : Optional.of(plain.finish(name, StreamCompression.UNSTATED));
      } catch (IOException brokenArchive) {
        return Optional.empty();
      } finally {
        closeDecompressor();
      }
    }
  }
}
