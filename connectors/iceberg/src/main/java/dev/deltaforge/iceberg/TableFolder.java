package dev.deltaforge.iceberg;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** One table's files, reached as a store's are, so that no Hadoop is needed. Thread-safe. */
@SuppressWarnings("serial") // It never leaves its process.
final class TableFolder implements FileIO {
  static final String DATA = "data";
  static final String METADATA = "metadata";

  /** Holds what only the sink reads. */
  static final String PRIVATE = "_deltaforge";

  static final List<String> PARTS = List.of(DATA, METADATA, PRIVATE);

  private static final int BUFFER_BYTES = 64 << 10;

  private final String location;
  private final Storage storage;

  TableFolder(String location) {
    this.location = location;
    storage = Storage.ofFiles(plain(location));
  }

  /** Returns a location as {@link Storage#ofFiles} takes it. */
  static String plain(String location) {
    return location.replaceFirst("^file:/+", "/").replaceFirst("^s3[an]:", "s3:");
  }

  String location() {
    return location;
  }

  Storage storage() {
    return storage;
  }

  /** Returns a small file's bytes, unless it is missing. */
  Optional<byte[]> readAll(String file) {
    return storage.size(pathOf(file)).stream().mapToObj(size -> read(file, 0, size)).findAny();
  }

  byte[] read(String file, long position, long length) {
    byte[] bytes = new byte[Math.toIntExact(length)];
    try (OpenFile open = storage.open(pathOf(file))) {
      open.read(position, bytes, 0, bytes.length);
    }
    return bytes;
  }

  /** Iceberg reads only metadata through this, so each file is fetched whole. */
  @Override
  public InputFile newInputFile(String file) {
    return new InMemoryInputFile(
        file, readAll(file).orElseThrow(() -> new DamagedFileException(file, "it is missing")));
  }

  @Override
  public InputFile newInputFile(String file, long length) {
    return new InMemoryInputFile(file, read(file, 0, length));
  }

  @Override
  public OutputFile newOutputFile(String file) {
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new Output(storage.create(pathOf(file)));
      }

      /** No name is ever used twice. */
      @Override
      public PositionOutputStream createOrOverwrite() {
        return create();
      }

      @Override
      public String location() {
        return file;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(file);
      }
    };
  }

  @Override
  public void deleteFile(String file) {
    storage.delete(List.of(pathOf(file)));
  }

  @Override
  public void close() {
    storage.close();
  }

  private String pathOf(String file) {
    String root = plain(location) + "/";
    String path = plain(file);
    if (!path.startsWith(root)) {
      throw new DamagedFileException(file, "it lies outside its table");
    }
    return path.substring(root.length());
  }

  /** Makes its file durable when it is closed. */
  private static final class Output extends PositionOutputStream {
    private final NewFile file;
    private final RowWriter buffer = new RowWriter();
    private long sent;
    private boolean isClosed;

    Output(NewFile file) {
      this.file = file;
    }

    @Override
    public long getPos() {
      return sent + buffer.length();
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      buffer.writeBytes(bytes, offset, offset + length);
      if (buffer.length() >= BUFFER_BYTES) {
        send();
      }
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        try (file) {
          send();
          file.finish();
        }
      }
    }

    private void send() {
      file.write(buffer.bytes(), 0, buffer.length());
      sent += buffer.length();
      buffer.truncate(0);
    }
  }
}
