package dev.deltaforge.delta;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.formats.source.TableFile;
import dev.deltaforge.store.io.FileStatus.Kind;
import dev.deltaforge.store.io.Storage;
import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A table's files for Kernel, reached as a store's are. Kernel is told that the table lies at
 * {@link #ROOT}, so that it need not parse the real location. It can write nothing.
 */
final class LogFiles implements FileIO, AutoCloseable {
  static final String ROOT = "table:/root";

  private final String location;
  private final Storage storage;

  LogFiles(String location) {
    this.location = location;
    storage = Storage.ofFiles(location);
  }

  String location() {
    return location;
  }

  TableFile locate(String path, long size) {
    return new TableFile(location, location + "/" + inTable(path), size);
  }

  /** Returns what tells a version's commit from another that a restored log has in its place. */
  Optional<?> commitOf(long version) {
    return storage.status(String.format(Locale.ROOT, "_delta_log/%020d.json", version));
  }

  @Override
  public CloseableIterator<FileStatus> listFrom(String first) throws IOException {
    String path = inTable(first);
    String folder = path.substring(0, path.lastIndexOf('/'));
    List<FileStatus> files = storage.confirm(() -> describe(folder, path));
    if (files.isEmpty() && storage.confirm(() -> storage.list(folder)).isEmpty()) {
      throw new FileNotFoundException(location + "/" + folder);
    }
    return Utils.toCloseableIterator(files.iterator());
  }

  /** A bucket's listing has the sizes, which saves a request for each commit. */
  private List<FileStatus> describe(String folder, String first) {
    List<FileStatus> files = new ArrayList<>();
    storage.describeEach(
        folder,
        name -> (folder + "/" + name).compareTo(first) >= 0,
        (name, status) -> {
          if (status.kind() != Kind.FOLDER) {
            files.add(FileStatus.of(ROOT + "/" + folder + "/" + name, status.bytes(), 0));
          }
        });
    files.sort(Comparator.comparing(FileStatus::getPath));
    return files;
  }

  @Override
  public FileStatus getFileStatus(String path) throws IOException {
    return statusOf(inTable(path))
        .orElseThrow(() -> new FileNotFoundException(locate(path, 0).name()));
  }

  @Override
  public String resolvePath(String path) {
    return path;
  }

  /** Kernel does not always know the size that it passes. */
  @Override
  public InputFile newInputFile(String path, long size) {
    return new InputFile() {
      @Override
      public long length() throws IOException {
        return getFileStatus(path).getSize();
      }

      @Override
      public String path() {
        return path;
      }

      @Override
      public SeekableInputStream newStream() throws IOException {
        return new Stream(locate(path, length()).open());
      }
    };
  }

  @Override
  public Optional<String> getConf(String name) {
    return Optional.empty();
  }

  @Override
  public boolean mkdirs(String path) {
    throw readOnly();
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw readOnly();
  }

  @Override
  public boolean delete(String path) {
    throw readOnly();
  }

  @Override
  public void copyFileAtomically(String from, String to, boolean overwrites) {
    throw readOnly();
  }

  @Override
  public void close() {
    storage.close();
  }

  static UnsupportedOperationException readOnly() {
    return new UnsupportedOperationException("A source writes nothing to its table.");
  }

  /** Times matter only to those who ask for a version by its time. */
  private Optional<FileStatus> statusOf(String path) {
    return storage.size(path).stream()
        .mapToObj(size -> FileStatus.of(ROOT + "/" + path, size, 0))
        .findAny();
  }

  private static String inTable(String path) {
    require(
        path.startsWith(ROOT + "/"),
        "The table names the file %s by an absolute path, as a shallow clone does, and such files are not read. Follow a deep copy."
            .formatted(path));
    return path.substring(ROOT.length() + 1);
  }

  private static final class Stream extends SeekableInputStream {
    private final SeekableByteChannel file;

    Stream(SeekableByteChannel file) {
      this.file = file;
    }

    @Override
    public long getPos() throws IOException {
      return file.position();
    }

    @Override
    public void seek(long position) throws IOException {
      file.position(position);
    }

    @Override
    public int read() throws IOException {
      return Channels.newInputStream(file).read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return length == 0 ? 0 : file.read(ByteBuffer.wrap(into, offset, length));
    }

    @Override
    public void readFully(byte[] into, int offset, int length) throws IOException {
      if (readNBytes(into, offset, length) < length) {
        throw new IOException("a file of the table is cut short");
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
