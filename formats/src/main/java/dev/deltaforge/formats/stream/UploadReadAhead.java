package dev.deltaforge.formats.stream;

import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Buffers a client's bytes as they arrive, so that the parser never waits for the client. They wait
 * in spools, each of which is dropped once it is read. For one thread.
 */
public final class UploadReadAhead extends BulkStream {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int SPOOL_BYTES = 8 << 20;

  private record Waiting(ShuffleBlock block, Spool spool) {}

  private final InputStream client;
  private final Supplier<Spool> spools;
  private final Queue<Waiting> waiting = new ArrayDeque<>();

  /** The pieces that have been read, or null if those are dropped. */
  private List<Waiting> retained;

  private long unreceived;
  private Spool filling;
  private int spooled;
  private long gathered;
  private int position;
  private boolean ended;

  /** Leaves {@code client} open. */
  UploadReadAhead(InputStream client, Supplier<Spool> spools) {
    this(client, spools, Long.MAX_VALUE);
  }

  private UploadReadAhead(InputStream client, Supplier<Spool> spools, long mostBytes) {
    unreceived = mostBytes;
    this.client = client;
    this.spools = spools;
  }

  /** Waits until so many bytes can be read without the client, or it has sent all it has. */
  public void gather(long bytes) {
    while (gathered < bytes && !ended) {
      byte[] block = receive();
      ended = block.length < BLOCK_BYTES;
      if (block.length > 0) {
        if (filling == null || spooled >= Math.max(SPOOL_BYTES, gathered / 8)) {
          filling = spools.get();
          spooled = 0;
        }
        waiting.add(new Waiting(filling.add(block), filling));
        spooled += block.length;
        gathered += block.length;
      }
    }
  }

  /** Moves the next bytes to a buffer of their own, for another thread. The caller closes that. */
  public UploadReadAhead splitOff(long bytes) {
    var piece = new UploadReadAhead(this, spools, bytes);
    try {
      piece.gather(Long.MAX_VALUE);
      return piece;
    } catch (RuntimeException e) {
      piece.close();
      throw e;
    }
  }

  /** Returns whether the client has sent all it has. */
  public boolean isComplete() {
    return ended;
  }

  /** Returns how many bytes can be read without the client. */
  public long gathered() {
    return gathered;
  }

  /** Keeps the bytes that are read from now on for {@link #peek}, until this is closed. */
  public void retain() {
    retained = new ArrayList<>();
  }

  /** Returns, piece by piece, what has been gathered and is unread or retained. */
  public Stream<byte[]> peek() {
    return Stream.concat(Stream.ofNullable(retained).flatMap(List::stream), waiting.stream())
        .map(piece -> piece.block().toArray());
  }

  @Override
  protected int readSome(byte[] into, int offset, int length) {
    gather(1);
    if (waiting.isEmpty()) {
      return -1;
    }
    ShuffleBlock block = waiting.element().block();
    int count = Math.min(length, block.size() - position);
    block.read(position, into, offset, count);
    position += count;
    gathered -= count;
    if (position == block.size()) {
      position = 0;
      dropFirst();
    }
    return count;
  }

  @Override
  public void close() {
    if (retained != null) {
      retained.addAll(waiting);
      waiting.clear();
      waiting.addAll(retained);
      retained = null;
    }
    while (!waiting.isEmpty()) {
      dropFirst();
    }
  }

  private void dropFirst() {
    if (retained != null) {
      retained.add(waiting.remove());
      return;
    }
    Spool spool = waiting.remove().spool();
    if (waiting.isEmpty()) {
      filling = null;
    }
    if (waiting.isEmpty() || waiting.element().spool() != spool) {
      spool.close();
    }
  }

  private byte[] receive() {
    try {
      byte[] block = new byte[BLOCK_BYTES];
      int count = client.readNBytes(block, 0, (int) Math.min(BLOCK_BYTES, unreceived));
      unreceived -= count;
      return count == BLOCK_BYTES ? block : Arrays.copyOf(block, count);
    } catch (IOException e) {
      throw brokeOff(e);
    }
  }

  /** Returns the failure of an upload whose client stopped sending. */
  public static DeltaForgeException brokeOff(IOException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "The upload broke off: %s. None of the batch was accepted. Send it again."
            .formatted(cause.getMessage()),
        cause);
  }
}
