package dev.deltaforge.hdfs;

import dev.deltaforge.hdfs.SpeculativeWrite.Piece;
import dev.deltaforge.hdfs.SpeculativeWrite.Then;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.zset.io.NewFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.Options;

/**
 * A new file, which is written in pieces. Each piece is held until every DataNode has it, so that
 * its write can be hedged. The caller fills the next piece meanwhile.
 */
final class HdfsWriter implements NewFile {
  static final int FIRST_PIECE_BYTES = 4 << 20;
  private static final int LATER_PIECE_BYTES = 2 << 20;

  private final Hdfs hdfs;
  private final HedgedWrites hedged;
  private final ExecutorService threads;
  private final String path;
  private final int firstPieceBytes;
  private byte[] held = {};
  private int heldBytes;

  /** The open file with all earlier pieces. It is null before the first, and after the last. */
  private CompletableFuture<SyncedFile> sent;

  /** The write of a one-piece file, if it goes on in the background. */
  private Future<?> finishing;

  /** Whoever takes it from here must write or discard it. */
  private final AtomicReference<OpenedAhead> ahead = new AtomicReference<>();

  HdfsWriter(Hdfs hdfs, HedgedWrites hedged, ExecutorService threads, String path) {
    this.threads = threads;
    this.hdfs = hdfs;
    this.hedged = hedged;
    this.path = path;
    // Its members wait for it, and a later piece is hedged only after twice the time.
    boolean isShared = PackName.of(path).filter(pack -> pack.members() > 1).isPresent();
    firstPieceBytes = isShared ? 2 * FIRST_PIECE_BYTES : FIRST_PIECE_BYTES;
  }

  /** See {@link dev.deltaforge.zset.io.FileIO#createAhead}. */
  HdfsWriter openedAhead(byte[] start) {
    ahead.set(hedged.openAhead(path, start));
    return this;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      int room = (sent == null ? firstPieceBytes : LATER_PIECE_BYTES) - heldBytes;
      if (room == 0) {
        sendPiece();
      } else {
        int more = Math.min(room, length - done);
        hold(bytes, offset + done, more);
        done += more;
      }
    }
  }

  /** A file of many pieces has mostly been sent by now, and is left to {@link #finish}. */
  @Override
  public void endWriting() {
    if (sent == null && finishing == null) {
      finishing = threads.submit(this::sendRest);
    }
  }

  @Override
  public void finish() {
    if (finishing == null) {
      sendRest();
      return;
    }
    try {
      finishing.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : hdfs.failure("finish", path, Hdfs.causeOf(e));
    } catch (InterruptedException e) {
      throw hdfs.failure("finish", path, Hdfs.interrupted());
    }
  }

  private void sendRest() {
    try {
      SyncedFile whole;
      if (sent == null) {
        whole = sendFirst(Then.FINISH);
      } else {
        SyncedFile open = awaitSent();
        sent = null;
        whole = hedged.extend(path, open, held, heldBytes, Then.FINISH);
      }
      if (!whole.path().equals(path)) {
        // The slow first attempt loses its file, or finds the name taken: it cannot harm this one.
        whole.rename(path, Options.Rename.OVERWRITE);
      }
      hedged.noteHolders(path, whole);
    } catch (IOException e) {
      throw hdfs.failure("finish", path, e);
    }
  }

  @Override
  public void close() {
    takeAhead().ifPresent(OpenedAhead::discard);
    if (finishing != null) {
      finishing.cancel(true);
    }
    if (sent != null) {
      sent.thenAccept(SyncedFile::abandon);
    }
  }

  /** Most files are small, so the first piece's buffer grows as needed. */
  private void hold(byte[] bytes, int offset, int length) {
    if (length > held.length - heldBytes) {
      held = Arrays.copyOf(held, Math.min(firstPieceBytes, 2 * heldBytes + length));
    }
    System.arraycopy(bytes, offset, held, heldBytes, length);
    heldBytes += length;
  }

  private void sendPiece() {
    try {
      sent =
          sent == null
              ? CompletableFuture.completedFuture(sendFirst(Then.WRITE_ON))
              : hedged.extendInBackground(path, awaitSent(), held, heldBytes);
    } catch (IOException e) {
      throw hdfs.failure("write", path, e);
    }
    // An attempt that lost may still be reading the old buffer.
    held = new byte[LATER_PIECE_BYTES];
    heldBytes = 0;
  }

  private SyncedFile sendFirst(Then then) throws IOException {
    return hedged.writeInTurn(path, takeAhead(), new Piece(0, held, heldBytes, then));
  }

  private Optional<OpenedAhead> takeAhead() {
    return Optional.ofNullable(ahead.getAndSet(null));
  }

  private SyncedFile awaitSent() throws IOException {
    try {
      return sent.get();
    } catch (ExecutionException e) {
      throw Hdfs.causeOf(e);
    } catch (InterruptedException e) {
      throw Hdfs.interrupted();
    }
  }
}
