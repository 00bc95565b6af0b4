package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Acceptor;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.ingest.SentFile;
import dev.deltaforge.formats.ingest.Uploads;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.worker.leader.Lease;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.Messages;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Has a worker parse a server's uploads, since parsing runs the job's code. The request's thread
 * serves the worker until it has answered: it reads the body as the worker asks for it, and makes
 * the worker's calls of the acceptor. {@link UploadService} is the other end.
 */
record ForwardedUploads(Supplier<Lease> workers, Acceptor acceptor) implements Uploads {
  static final int LEAST_BYTES = 32 << 10;

  private static final String AGAIN = " Send the batch again, under the same id.";

  /** Starts an upload. The answer is the JSON of its result. */
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  record Start(long channel, byte[] upload) implements Messages.Addressed {}

  /** All that the worker must know of an upload, apart from its body. */
  record Upload(JointBatch batch, List<SentFile> files, boolean isStaged, boolean isResendable) {}

  /** What the worker may ask. */
  enum Verb {
    READ,
    BEGIN,
    ACCEPT,
    REFUSE,
    COUNT,
    IS_BETTER_ELSEWHERE
  }

  /** The argument and the answer are JSON, except for the bytes of the body. */
  @SuppressWarnings("ArrayRecordComponent") // Calls are never compared.
  record Call(long channel, Verb verb, byte[] argument) implements Messages.Addressed {}

  @Override
  public Submitted submit(
      Submission submission, List<SentFile> files, InputStream sent, UploadWait uploadWait) {
    var upload = new Upload(JointBatch.of(submission, List.of()), files, false, false);
    return WIRE.read(new Forwarding(sent, uploadWait).serve(upload), Submitted.class);
  }

  @Override
  public StagedBatch stage(
      Submission batch,
      String name,
      StreamCompression compression,
      InputStream sent,
      UploadWait uploadWait,
      boolean isResendable) {
    var upload =
        new Upload(
            JointBatch.of(batch, List.of()),
            List.of(SentFile.alone(name, compression)),
            true,
            isResendable);
    return WIRE.read(new Forwarding(sent, uploadWait).serve(upload), StagedBatch.class);
  }

  private final class Forwarding {
    private final long channel = ThreadLocalRandom.current().nextLong();
    private final InputStream body;
    private final UploadWait queue;
    private final BlockingQueue<Optional<Link.Question>> calls = new LinkedBlockingQueue<>();
    private final AtomicInteger waiting = new AtomicInteger();
    private UploadContext begun;

    Forwarding(InputStream body, UploadWait queue) {
      this.body = body;
      this.queue = queue;
    }

    byte[] serve(Upload upload) {
      try (Lease worker = workers.get()) {
        worker.connection().listen(channel, this::receive);
        try {
          var answer = worker.connection().link().ask(new Start(channel, WIRE.write(upload)));
          var unused = answer.whenComplete((result, failure) -> calls.add(Optional.empty()));
          for (Optional<Link.Question> call; (call = calls.take()).isPresent(); ) {
            answer(call.get());
          }
          return (byte[]) answer.join();
        } catch (CompletionException e) {
          RuntimeException failure = failureOf(e.getCause(), worker);
          if (begun != null
              && failure instanceof DeltaForgeException own
              && own.code() == ErrorCode.UNAVAILABLE) {
            acceptor.fail(upload.batch().id(), begun);
          }
          throw failure;
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new DeltaForgeException(
              ErrorCode.UNAVAILABLE, "The server is stopping." + AGAIN, e);
        } finally {
          worker.connection().forget(channel);
          tidyUp();
        }
      }
    }

    /** The worker asks about its queue under a lock, so that must not wait for the client. */
    private void receive(Object message) {
      if (message instanceof Link.Question question) {
        Verb verb = ((Call) question.asked()).verb();
        if (verb == Verb.COUNT || verb == Verb.IS_BETTER_ELSEWHERE) {
          answer(question);
        } else {
          calls.add(Optional.of(question));
        }
      }
    }

    private void answer(Link.Question question) {
      Call call = (Call) question.asked();
      question.answer(
          () ->
              call.verb() == Verb.READ
                  ? read(WIRE.read(call.argument(), Integer.class))
                  : WIRE.write(make(call)));
    }

    /** Returns no bytes at the end. It waits for the client only with the least piece in hand. */
    private byte[] read(int most) throws IOException {
      byte[] least = body.readNBytes(LEAST_BYTES);
      if (least.length < LEAST_BYTES || most == LEAST_BYTES || body.available() == 0) {
        return least;
      }
      byte[] bytes = Arrays.copyOf(least, most);
      int size = LEAST_BYTES;
      for (int ready; size < most && (ready = body.available()) > 0; ) {
        size += body.readNBytes(bytes, size, Math.min(ready, most - size));
      }
      return size == most ? bytes : Arrays.copyOf(bytes, size);
    }

    private Object make(Call call) {
      switch (call.verb()) {
        case BEGIN -> {
          Acceptor.Ticket ticket = acceptor.begin(WIRE.read(call.argument(), String.class));
          begun = ticket.outlook();
          // No refusal may send the client on to this process, which parses nothing.
          return new Acceptor.Ticket(begun, /* heapBytes= */ 0);
        }
        case ACCEPT -> {
          begun = null;
          return acceptor.accept(WIRE.read(call.argument(), Acceptor.Handover.class));
        }
        case REFUSE -> {
          return acceptor.refuse(WIRE.read(call.argument(), Refusal.class)).orElse(null);
        }
        case COUNT -> {
          int change = WIRE.read(call.argument(), Integer.class);
          waiting.addAndGet(change);
          queue.count(change);
          return null;
        }
        default -> {
          return queue.isBetterElsewhere();
        }
      }
    }

    /** No run may wait for an upload that has failed, or whose worker has died. */
    private void tidyUp() {
      if (begun != null) {
        acceptor.end(begun);
      }
      if (waiting.getAndSet(0) > 0) {
        queue.count(-1);
      }
    }

    private RuntimeException failureOf(Throwable cause, Lease worker) {
      if (cause instanceof OutOfMemoryError) {
        return new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "The worker process ran out of heap." + AGAIN, cause);
      } else if (cause instanceof Error error) {
        throw error;
      } else if (cause instanceof RuntimeException own) {
        return own;
      }
      return new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The worker process was lost while it read the upload. " + worker.fate() + AGAIN);
    }
  }
}
