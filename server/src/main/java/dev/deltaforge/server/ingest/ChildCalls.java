package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.NoiseCall;
import dev.deltaforge.formats.ingest.ParseCall;
import dev.deltaforge.worker.leader.Lease;
import java.io.Serializable;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Asks a lone server's worker what a cluster's servers ask their ingest processes. */
record ChildCalls(Supplier<Lease> workers) implements ParseCall.Target, NoiseCall.Target {
  /** The call and its answer are JSON. */
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  record Question(boolean isParse, byte[] call) implements Serializable {
    Object answerIn(Ingest ingest) {
      return isParse
          ? WIRE.read(call, ParseCall.class).runIn(ingest)
          : WIRE.read(call, NoiseCall.class).runIn(ingest);
    }
  }

  @Override
  public ParseCall.Result parse(ParseCall call) {
    return WIRE.read(answerTo(new Question(true, WIRE.write(call))), ParseCall.Result.class);
  }

  @Override
  public long[] ask(NoiseCall call) {
    return WIRE.read(answerTo(new Question(false, WIRE.write(call))), long[].class);
  }

  private byte[] answerTo(Question question) {
    try (Lease worker = workers.get()) {
      return (byte[]) worker.connection().link().ask(question).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DeltaForgeException own
          ? own
          : new DeltaForgeException(
              ErrorCode.UNAVAILABLE, "The worker process has failed.", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The server is stopping.", e);
    }
  }
}
