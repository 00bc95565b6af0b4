package dev.deltaforge.shuffle.fetch;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.network.buffer.FileSegmentManagedBuffer;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;

/**
 * The {@link Stripe stripes} that an executor keeps for others, in one file for each shuffle. It
 * serves their blocks singly, and also all those of one partition together, in {@link Page pages}.
 * Thread-safe.
 */
public final class KeptStripes {
  /** No real shuffle has this number. */
  private static final int RESERVED = Integer.MAX_VALUE - 1;

  /** The name under which a {@link StripeUpload} sends. */
  public static final BlockId CHUNK = new ShuffleBlockId(RESERVED, 0, 0);

  static final int FULL_PAGE_BYTES = 2 << 20;

  /** A larger block is worth a request of its own, which copies nothing to the heap. */
  private static final int LARGEST_PAGED_BLOCK = 1 << 20;

  private static final TransportConf DEFAULTS =
      new TransportConf("shuffle", MapConfigProvider.EMPTY);

  /** Finds room for replicas. */
  interface Disk {
    /** Returns the shuffle's file, or throws if it may not grow by so much. */
    File reserve(int shuffle, long bytes) throws IOException;
  }

  /**
   * The small blocks of one partition, from consecutive stripes.
   *
   * <pre>
   * page = the next page's first stripe, or 0 (4), and for each block: map (8), size (4), the bytes
   * </pre>
   */
  record Page(Map<Long, ByteBuffer> byMap, int next) {
    static final Page EMPTY = new Page(Map.of(), 0);

    static BlockId name(int shuffle, int partition, int firstStripe) {
      return new ShuffleBlockBatchId(
          RESERVED, (long) shuffle << Integer.SIZE | firstStripe, partition, partition + 1);
    }

    static Page read(ByteBuffer in) {
      Page page = new Page(new HashMap<>(), in.getInt());
      while (in.hasRemaining()) {
        long mapId = in.getLong();
        int size = in.getInt();
        page.byMap.put(mapId, in.slice(in.position(), size));
        in.position(in.position() + size);
      }
      return page;
    }
  }

  private record Kept(Stripe stripe, File file, long offset) {
    /** Returns a partition's block, which may be empty. */
    Block block(int partition) {
      int block = stripe.blockOf(partition);
      return block < 0
          ? new Block(this, 0, 0)
          : new Block(this, offset + stripe.starts()[block], stripe.bytesOf(block));
    }
  }

  private record Block(Kept of, long offset, long bytes) {}

  private static final class OfShuffle {
    final AtomicLong fileBytes = new AtomicLong();

    /** By map and first partition. */
    final Map<List<Long>, Kept> arriving = new ConcurrentHashMap<>();

    /** It only grows, so a position in it stays valid from one page to the next. */
    final List<Kept> whole = new CopyOnWriteArrayList<>();
  }

  private final Disk disk;
  private final Map<Integer, OfShuffle> byShuffle = new ConcurrentHashMap<>();

  KeptStripes(Disk disk) {
    this.disk = disk;
  }

  /** Takes a chunk of a {@link StripeUpload}. A stripe is served once its last chunk has come. */
  public void keep(byte[] bytes) throws IOException {
    ByteBuffer chunk = ByteBuffer.wrap(bytes);
    Stripe stripe = Stripe.readHeader(chunk);
    long position = chunk.getLong();
    OfShuffle kept = byShuffle.computeIfAbsent(stripe.shuffle(), first -> new OfShuffle());
    List<Long> name = List.of(stripe.mapId(), (long) stripe.partitions()[0]);
    if (position == 0) {
      File file = disk.reserve(stripe.shuffle(), stripe.bytes());
      kept.arriving.put(name, new Kept(stripe, file, kept.fileBytes.getAndAdd(stripe.bytes())));
    }
    Kept place = kept.arriving.get(name);
    long end = position + chunk.remaining();
    if (place == null || position < 0 || end > place.stripe().bytes()) {
      throw new IOException("the chunk continues no stripe");
    }
    try (RandomAccessFile file = new RandomAccessFile(place.file(), "rw")) {
      file.seek(place.offset() + position);
      file.write(bytes, chunk.position(), chunk.remaining());
    }
    if (end == place.stripe().bytes()) {
      kept.whole.add(kept.arriving.remove(name));
    }
  }

  /** Returns a page, or a block of a stripe; or nothing if the name is of neither. */
  public Optional<ManagedBuffer> serve(BlockId name) {
    if (!(name instanceof ShuffleBlockBatchId id) || id.endReduceId() != id.startReduceId() + 1) {
      return Optional.empty();
    } else if (id.shuffleId() == RESERVED) {
      List<Kept> stripes = stripesOf((int) (id.mapId() >> Integer.SIZE));
      return Optional.of(new NioManagedBuffer(page(stripes, (int) id.mapId(), id.startReduceId())));
    }
    return stripesOf(id.shuffleId()).stream()
        .filter(kept -> kept.stripe().mapId() == id.mapId())
        .map(kept -> kept.block(id.startReduceId()))
        .filter(block -> block.bytes() > 0)
        .findFirst()
        .map(it -> new FileSegmentManagedBuffer(DEFAULTS, it.of().file(), it.offset(), it.bytes()));
  }

  /** Forgets a shuffle's stripes, and returns whether there were any. */
  boolean forget(int shuffle) {
    return byShuffle.remove(shuffle) != null;
  }

  private List<Kept> stripesOf(int shuffle) {
    OfShuffle kept = byShuffle.get(shuffle);
    return kept == null ? List.of() : List.copyOf(kept.whole);
  }

  private static ByteBuffer page(List<Kept> stripes, int first, int partition) {
    List<Block> blocks = new ArrayList<>();
    int bytes = Integer.BYTES;
    int next = first;
    while (next < stripes.size() && bytes < FULL_PAGE_BYTES) {
      Block block = stripes.get(next++).block(partition);
      if (0 < block.bytes() && block.bytes() <= LARGEST_PAGED_BLOCK) {
        blocks.add(block);
        bytes += Long.BYTES + Integer.BYTES + (int) block.bytes();
      }
    }
    ByteBuffer page = ByteBuffer.allocate(bytes).putInt(next < stripes.size() ? next : 0);
    if (!blocks.isEmpty()) {
      try (RandomAccessFile file = new RandomAccessFile(blocks.get(0).of().file(), "r")) {
        for (Block block : blocks) {
          int size = (int) block.bytes();
          page.putLong(block.of().stripe().mapId()).putInt(size);
          file.seek(block.offset());
          file.readFully(page.array(), page.position(), size);
          page.position(page.position() + size);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return page.flip();
  }
}
