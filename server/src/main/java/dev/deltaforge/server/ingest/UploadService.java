package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Acceptor;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.ingest.UploadReader;
import dev.deltaforge.formats.stream.BulkStream;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.server.ingest.ForwardedUploads.Verb;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.worker.link.Link;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A worker's end of {@link ForwardedUploads} and {@link ChildCalls}. Thread-safe. */
public final class UploadService implements BiConsumer<Link, Link.Question> {
  private static final int MOST_PIECES_AHEAD = 2;

  /** Each piece wakes six threads, which costs as much as copying 100 KB. */
  private static final int LARGE_PIECE_BYTES = 512 << 10;

  /** An upload that finds none of these free asks for the least piece. */
  private static final Semaphore LARGE_PIECES =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() / 32 / LARGE_PIECE_BYTES));

  private final Supplier<Ingest> newIngest;
  private final ExecutorService threads = Executors.newCachedThreadPool(Daemons.named("upload"));
  private Ingest ingest;

  /** Asks for an ingest as the first upload comes, and again if that fails. */
  public UploadService(Supplier<Ingest> newIngest) {
    this.newIngest = newIngest;
  }

  @Override
  public void accept(Link server, Link.Question question) {
    threads.execute(() -> question.answer(() -> WIRE.write(answerTo(question.asked(), server))));
  }

  private Object answerTo(Object asked, Link server) {
    return asked instanceof ChildCalls.Question call
        ? call.answerIn(ingest())
        : read((ForwardedUploads.Start) asked, server);
  }

  private Object read(ForwardedUploads.Start start, Link link) {
    var upload = WIRE.read(start.upload(), ForwardedUploads.Upload.class);
    var server = new Forwarder(link, start.channel());
    var reader = new UploadReader(ingest(), server);
    Submission batch = upload.batch().submissions().get(0);
    try (Forwarder.Body body = server.new Body()) {
      return upload.isStaged()
          ? reader.stage(
              batch,
              upload.files().get(0).name(),
              upload.files().get(0).compression(),
              body,
              server,
              upload.isResendable())
          : reader.submit(batch, upload.files(), body, server);
    }
  }

  private synchronized Ingest ingest() {
    if (ingest == null) {
      ingest = newIngest.get();
    }
    return ingest;
  }

  /** The server, as one upload sees it. */
  private record Forwarder(Link link, long channel) implements Acceptor, UploadWait {

    @Override
    public Ticket begin(String id) {
      return call(Verb.BEGIN, id, Ticket.class);
    }

    @Override
    public Submitted accept(Handover upload) {
      return call(Verb.ACCEPT, upload, Submitted.class);
    }

    @Override
    public Submitted accept(JointBatch batch, List<List<StagedBatch>> files) {
      throw new UnsupportedOperationException("The server accepts staged files by itself.");
    }

    @Override
    public Optional<Receipt> refuse(Refusal refusal) {
      return Optional.ofNullable(call(Verb.REFUSE, refusal, Receipt.class));
    }

    /** The server does that for any upload that it has not accepted. */
    @Override
    public void end(UploadContext outlook) {}

    /** The server sees the failure, also if it is this process's death. */
    @Override
    public void fail(String id, UploadContext outlook) {}

    @Override
    public void count(int change) {
      var unused = ask(Verb.COUNT, change);
    }

    @Override
    public boolean isBetterElsewhere() {
      return call(Verb.IS_BETTER_ELSEWHERE, null, Boolean.class);
    }

    private CompletableFuture<Object> ask(Verb verb, Object argument) {
      return link.ask(new ForwardedUploads.Call(channel, verb, WIRE.write(argument)));
    }

    private <R> R call(Verb verb, Object argument, Class<R> type) {
      try {
        return WIRE.read((byte[]) ask(verb, argument).join(), type);
      } catch (CompletionException e) {
        throw e.getCause() instanceof DeltaForgeException own
            ? own
            : new DeltaForgeException(
                ErrorCode.UNAVAILABLE,
                "The server has failed on an upload. Send it again, under the same id.",
                e.getCause());
      }
    }

    /** It asks for pieces ahead of its reader, and for large ones once it is under way. */
    final class Body extends BulkStream {
      private final Queue<Asked> asked = new ArrayDeque<>();
      private ByteBuffer piece = ByteBuffer.allocate(0);
      private int largePieces;
      private boolean isLarge;
      private long received;
      private boolean hasEnded;

      private record Asked(CompletableFuture<Object> bytes, boolean isLarge) {}

      @Override
      protected int readSome(byte[] into, int offset, int length) throws IOException {
        if (!piece.hasRemaining() && !hasEnded) {
          takeNextPiece();
        }
        int count = Math.min(length, piece.remaining());
        piece.get(into, offset, count);
        return hasEnded ? -1 : count;
      }

      private void takeNextPiece() throws IOException {
        // A slow client must not keep the last piece in the heap.
        piece = ByteBuffer.allocate(0);
        release(isLarge ? 1 : 0);
        while (asked.size() < (received == 0 ? 1 : MOST_PIECES_AHEAD)) {
          boolean large = received > ForwardedUploads.LEAST_BYTES && LARGE_PIECES.tryAcquire();
          largePieces += large ? 1 : 0;
          int most = large ? LARGE_PIECE_BYTES : ForwardedUploads.LEAST_BYTES;
          asked.add(new Asked(ask(Verb.READ, most), large));
        }
        Asked next = asked.remove();
        isLarge = next.isLarge();
        try {
          piece = ByteBuffer.wrap((byte[]) next.bytes().join());
        } catch (CompletionException e) {
          throw new IOException(e.getCause().getMessage(), e.getCause());
        }
        received += piece.remaining();
        hasEnded = !piece.hasRemaining();
      }

      private void release(int pieces) {
        largePieces -= pieces;
        LARGE_PIECES.release(pieces);
      }

      @Override
      public void close() {
        release(largePieces);
        isLarge = false;
        asked.clear();
        hasEnded = true;
      }
    }
  }
}
