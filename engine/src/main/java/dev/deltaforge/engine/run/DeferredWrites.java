package dev.deltaforge.engine.run;

import static java.util.stream.Collectors.partitioningBy;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.zset.Checksums;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The deferred writes of one attempt: those that it makes, and those that it was sent.
 *
 * <p>A synced, replicated file costs far more than its bytes, and its task would wait for it. So in
 * a small run a task sends its small files through the shuffle to the last stage, which saves all
 * of a shard's as one file.
 *
 * <pre>
 * block = 0xFFFF, which no channel has (2), checksum of the rest (4), its segments, the file
 * </pre>
 */
public final class DeferredWrites {
  private static final byte[] MARK = {-1, -1};
  private static final int HEADER = MARK.length + Integer.BYTES;
  private static final Codec<List<Addition>> CONTENTS = Codec.of(Addition.class).list();

  private final TaskContext context;
  private final BufferedFiles buffered;
  private final List<ShuffleBlock> received;
  private final List<ShuffleBlock> rowBlocks;

  DeferredWrites(TaskContext context, FileIO store, int mostFileBytes) {
    Map<Boolean, List<ShuffleBlock>> inbox =
        context.inbox().stream().collect(partitioningBy(DeferredWrites::isFile));
    this.context = context;
    this.buffered = new BufferedFiles(store, mostFileBytes);
    this.received = inbox.get(true);
    this.rowBlocks = inbox.get(false);
  }

  /** Returns the rest of what the attempt was sent. */
  List<ShuffleBlock> rowBlocks() {
    return rowBlocks;
  }

  /** Saves the segments whose writes earlier stages deferred, and returns the copies. */
  List<Addition> saveReceived(TaskFiles files) {
    return received.stream().flatMap(block -> save(block, files).stream()).toList();
  }

  /** Returns a view of the store's files that buffers small new ones for {@link #send}. */
  FileIO bufferingFiles() {
    return buffered;
  }

  /** Writes the buffered files to the store after all. */
  void saveBuffered() {
    buffered.release();
  }

  /** Sends each buffered file with its share of these segments, and returns the files' paths. */
  Set<String> send(int stage, int shard, List<Addition> written) {
    buffered
        .finished()
        .forEach((path, file) -> context.send(stage, shard, pack(file, in(path, written))));
    return Set.copyOf(buffered.finished().keySet());
  }

  private static List<Addition> in(String path, List<Addition> written) {
    return written.stream().filter(added -> added.segment().file().equals(path)).toList();
  }

  /** Returns the block for a file that holds those segments. */
  private static byte[] pack(byte[] file, List<Addition> contents) {
    RowWriter out = new RowWriter();
    out.writeFixed(0, HEADER);
    CONTENTS.write(out, contents);
    byte[] block = Arrays.copyOf(out.bytes(), out.length() + file.length);
    System.arraycopy(file, 0, block, out.length(), file.length);
    ByteBuffer.wrap(block).put(MARK).putInt(checksum(block));
    return block;
  }

  /** Returns whether the block holds a deferred file, and not rows. */
  public static boolean isFile(ShuffleBlock block) {
    byte[] mark = new byte[MARK.length];
    block.read(0, mark, 0, mark.length);
    return Arrays.equals(mark, MARK);
  }

  /** Copies the block's segments into {@code files}, and returns the copies. */
  private static List<Addition> save(ShuffleBlock block, TaskFiles files) {
    byte[] bytes = block.toArray();
    if (ByteBuffer.wrap(bytes).getInt(MARK.length) != checksum(bytes)) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          "State was damaged between two stages. Nothing was published; run again.");
    }
    RowReader in = new RowReader().reset(bytes, HEADER);
    List<Addition> contents = CONTENTS.read(in);
    try (SegmentReader reader = new SegmentReader(new Unpacked(bytes, in.position()))) {
      return contents.stream()
          .map(it -> new Addition(it.set(), files.copy(it.set(), it.segment(), reader)))
          .toList();
    }
  }

  private static int checksum(byte[] block) {
    return Checksums.of(block, HEADER, block.length - HEADER);
  }

  /** The one file that a block has from {@code start} on. */
  private record Unpacked(byte[] block, int start) implements FileIO, OpenFile {

    @Override
    public NewFile create(String path) {
      throw new IllegalStateException("A block takes no new file: " + path);
    }

    @Override
    public OpenFile open(String path) {
      return this;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      System.arraycopy(block, start + (int) position, into, offset, length);
    }

    @Override
    public void close() {}
  }

  /** Keeps small new files of derived state in memory, and lets all others through to the store. */
  private static final class BufferedFiles implements FileIO {

    private final FileIO store;
    private final int mostBytes;
    private final Map<String, byte[]> finished = new HashMap<>();

    /**
     * Buffers files of up to {@code mostBytes}. A larger one is cheaper to write than to shuffle.
     */
    BufferedFiles(FileIO store, int mostBytes) {
      this.mostBytes = mostBytes;
      this.store = store;
    }

    /** Returns the finished files that the store never saw, by path. */
    Map<String, byte[]> finished() {
      return finished;
    }

    /** Writes those files to the store after all. */
    void release() {
      finished.forEach(
          (path, bytes) -> {
            try (NewFile file = store.create(path)) {
              file.write(bytes, 0, bytes.length);
              file.finish();
            }
          });
      finished.clear();
    }

    @Override
    public NewFile create(String path) {
      return Folders.isDerived(path) ? new BufferedFile(path) : store.create(path);
    }

    @Override
    public OpenFile open(String path) {
      return store.open(path);
    }

    private final class BufferedFile implements NewFile {
      private final String path;
      private RowWriter buffered = new RowWriter();
      private NewFile stored;

      BufferedFile(String path) {
        this.path = path;
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        if (stored == null && length <= mostBytes - buffered.length()) {
          buffered.writeBytes(bytes, offset, offset + length);
          return;
        }
        if (stored == null) {
          stored = store.create(path);
          stored.write(buffered.bytes(), 0, buffered.length());
          buffered = null;
        }
        stored.write(bytes, offset, length);
      }

      @Override
      public void endWriting() {
        if (stored != null) {
          stored.endWriting();
        }
      }

      @Override
      public void finish() {
        if (stored == null) {
          finished.put(path, buffered.toArray());
        } else {
          stored.finish();
        }
      }

      @Override
      public void close() {
        if (stored != null) {
          stored.close();
        }
      }
    }
  }
}
