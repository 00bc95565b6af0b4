package dev.deltaforge.engine.run;

import static java.util.stream.Collectors.partitioningBy;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.EarlyFiles;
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
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The deferred writes of one attempt: those that it makes, and those that it was sent.
 *
 * <p>A synced, replicated file costs far more than its bytes, and its task would wait for it. So in
 * a small run a task sends its small files through the shuffle to the last stage, which saves all
 * of a shard's as one file.
 *
 * <p>The maps' file of kept input must stay apart from those. It is saved in the background, and is
 * sent along too. The last stage waits for it if it runs in the same process, and otherwise saves
 * the same bytes under another name. So a lost or slow worker costs no more than one task.
 *
 * <pre>
 * block = 0xFFFF, which no channel has (2), checksum of the rest (4), its contents, the file
 * </pre>
 */
public final class DeferredWrites {
  private static final byte[] MARK = {-1, -1};
  private static final int HEADER = MARK.length + Integer.BYTES;
  private static final Codec<Contents> CONTENTS = Codec.of(Contents.class);

  /** A file's path, and its segments. */
  record Contents(String path, List<Addition> segments) {}

  private final TaskContext context;
  private final EngineFiles store;
  private final Optional<EarlyFiles> early;
  private final Predicate<String> isDeferred;
  private final BufferedFiles buffered;
  private final List<ShuffleBlock> received;
  private final List<ShuffleBlock> rowBlocks;

  /** For the path of each file of kept input that was received, where its bytes are to lie. */
  private final Map<String, String> inputFiles = new HashMap<>();

  DeferredWrites(TaskContext context, EngineFiles files, StageTask task) {
    Map<Boolean, List<ShuffleBlock>> inbox =
        context.inbox().stream().collect(partitioningBy(DeferredWrites::isFile));
    this.context = context;
    early = context.earlyFiles();
    store = early.map(it -> files.over(it.before(context.files()))).orElse(files);
    isDeferred =
        path ->
            task.defersWrites()
                && (Folders.isDerived(path)
                    // A costly map's answers have other names.
                    || (task.mapsRecords()
                        && early.isPresent()
                        && Folders.nameOf(path).startsWith(task.shard() + "-")));
    int mostBytes = task.shardInput().thresholds().spills().deferredWriteBytes();
    buffered = new BufferedFiles(store, isDeferred, mostBytes);
    received = inbox.get(true);
    rowBlocks = inbox.get(false);
  }

  /** Returns the rest of what the attempt was sent. */
  List<ShuffleBlock> rowBlocks() {
    return rowBlocks;
  }

  /** Returns the attempt's files, of which the small ones may be buffered for {@link #send}. */
  TaskFiles newFiles(Destination destination, int shard, long segmentBytes) {
    return new TaskFiles(
        buffered,
        destination,
        shard,
        segmentBytes,
        path ->
            early.isEmpty() || (isDeferred.test(path) && Folders.isDerived(path))
                ? path
                : early.get().claim(path));
  }

  /** Opens files that later tasks of the shard will need, if those are likely to run here. */
  void openAhead(List<String> paths) {
    early.ifPresent(it -> store.write(() -> paths.forEach(it::openAhead)));
  }

  /** Saves what earlier stages deferred, and returns the copies of their derived segments. */
  List<Addition> saveReceived(TaskFiles files) {
    return received.stream().flatMap(block -> save(block, files).stream()).toList();
  }

  /** Returns, once they are durable, where the files of kept input that it was sent lie. */
  Map<String, String> awaitInputFiles() {
    early.ifPresent(it -> store.write(() -> inputFiles.values().forEach(it::awaitSaved)));
    return inputFiles;
  }

  /** Writes the buffered files to the store after all. */
  void saveBuffered() {
    buffered.finished().forEach((path, file) -> write(path, file, 0));
    buffered.finished().clear();
  }

  /** Sends each buffered file with its share of these segments, and returns the files' paths. */
  Set<String> send(int stage, int shard, List<Addition> written) {
    buffered
        .finished()
        .forEach(
            (path, file) -> {
              if (!Folders.isDerived(path)) {
                saveInBackground(path, file, 0);
              }
              context.send(stage, shard, pack(file, new Contents(path, in(path, written))));
            });
    return Set.copyOf(buffered.finished().keySet());
  }

  private void saveInBackground(String path, byte[] bytes, int start) {
    Runnable write = () -> write(path, bytes, start);
    early.ifPresentOrElse(it -> store.write(() -> it.save(path, write)), write);
  }

  private void write(String path, byte[] bytes, int start) {
    try (NewFile file = store.create(path)) {
      file.write(bytes, start, bytes.length - start);
      file.finish();
    }
  }

  private static List<Addition> in(String path, List<Addition> written) {
    return written.stream().filter(added -> added.segment().file().equals(path)).toList();
  }

  private static byte[] pack(byte[] file, Contents contents) {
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

  /** Copies the block's derived segments into {@code files}, and returns the copies. */
  private List<Addition> save(ShuffleBlock block, TaskFiles files) {
    byte[] bytes = block.toArray();
    if (ByteBuffer.wrap(bytes).getInt(MARK.length) != checksum(bytes)) {
      throw refusal("State was damaged");
    }
    RowReader in = new RowReader().reset(bytes, HEADER);
    Contents contents = CONTENTS.read(in);
    if (!Folders.isDerived(contents.path())) {
      String saved = saveInput(contents.path(), bytes, in.position());
      if (inputFiles.put(contents.path(), saved) != null) {
        throw refusal("A file was delivered twice");
      }
      return List.of();
    }
    try (SegmentReader reader = new SegmentReader(new Unpacked(bytes, in.position()))) {
      return contents.segments().stream()
          .map(it -> new Addition(it.set(), files.copy(it.set(), it.segment(), reader)))
          .toList();
    }
  }

  /**
   * The first writer may be stuck in the file, or may yet finish it, so a copy has its own name.
   */
  private String saveInput(String path, byte[] block, int start) {
    if (early.filter(it -> it.saves(path)).isPresent()) {
      return path;
    }
    String copy = Folders.parentOf(path) + "/" + UUID.randomUUID() + "-copy.seg";
    saveInBackground(copy, block, start);
    return copy;
  }

  private static DeltaForgeException refusal(String finding) {
    return new DeltaForgeException(
        ErrorCode.AUDIT_FAILED, finding + " between two stages. Nothing was published; run again.");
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

  /** Keeps small deferred files in memory, and lets all others through to the store. */
  private static final class BufferedFiles implements FileIO {

    private final FileIO store;
    private final Predicate<String> isDeferred;
    private final int mostBytes;
    private final Map<String, byte[]> finished = new HashMap<>();

    /**
     * Buffers files of up to {@code mostBytes}. A larger one is cheaper to write than to shuffle.
     */
    BufferedFiles(FileIO store, Predicate<String> isDeferred, int mostBytes) {
      this.isDeferred = isDeferred;
      this.mostBytes = mostBytes;
      this.store = store;
    }

    /** Returns the finished files that the store never saw, by path. */
    Map<String, byte[]> finished() {
      return finished;
    }

    @Override
    public NewFile create(String path) {
      return isDeferred.test(path) ? new BufferedFile(path) : store.create(path);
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
