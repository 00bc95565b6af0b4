package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Acceptor.Handover;
import dev.deltaforge.formats.ingest.Acceptor.Ticket;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.store.model.Part;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Judges and commits uploads in this process, wherever they were read. */
public final class LocalAcceptor implements Acceptor {
  /** Read once, since the parallel collector's answer varies as it resizes its spaces. */
  static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** An upload whose reader may have died counts as under way for so long. */
  private static final Duration AWAITED_FOR = Duration.ofMinutes(1);

  private record UnderWay(String batchId, CompletableFuture<Void> ended) {}

  private final Ingest ingest;
  private final Store store;
  private final IntConsumer count;
  private final Map<String, UnderWay> underWay = new ConcurrentHashMap<>();

  /** The readers that were seen to write to this very store, and not to a copy of it. */
  private final Set<String> knownReaders = ConcurrentHashMap.newKeySet();

  /** {@code count} hears 1 as an upload begins, and -1 as it ends. */
  public LocalAcceptor(Ingest ingest, IntConsumer count) {
    this.ingest = ingest;
    this.count = count;
    store = ingest.store();
    knownReaders.add(ingest.name());
  }

  @Override
  public Ticket begin(String id) {
    UploadContext logs = store.outlook(id);
    UploadContext outlook =
        logs.withWholeLines(ingest.guards().removals().wholeLinesFor(id, logs.version()));
    var ended = new CompletableFuture<Void>();
    underWay.put(outlook.upload(), new UnderWay(id, ended));
    count.accept(1);
    ended
        .completeOnTimeout(null, AWAITED_FOR.toSeconds(), TimeUnit.SECONDS)
        .thenRun(
            () -> {
              underWay.remove(outlook.upload());
              count.accept(-1);
            });
    return new Ticket(outlook, HEAP_BYTES);
  }

  @Override
  public Submitted accept(Handover upload) {
    UnderWay begunHere = underWay.remove(upload.outlook().upload());
    try {
      if (begunHere == null || !knownReaders.contains(upload.reader())) {
        boolean isSeen = requireFile(upload);
        if (isSeen && begunHere != null) {
          knownReaders.add(upload.reader());
        }
      }
      store.holders().note(Handover.positionsOf(upload.files()), upload.holders());
      Submitted accepted = ingest.acceptance().accept(upload);
      // Its client has given up any earlier try, as on a slow machine, so no run should wait for
      // that.
      underWay.values().stream()
          .filter(it -> it.batchId.equals(upload.batch().id()))
          .forEach(it -> it.ended.complete(null));
      return accepted;
    } catch (SendAgainException e) {
      // The client has the lines, so its next try will do.
      throw new SendAgainException(ErrorCode.UNAVAILABLE, e.getMessage());
    } finally {
      if (begunHere == null || !begunHere.ended.complete(null)) {
        count.accept(0);
      }
    }
  }

  @Override
  public Submitted accept(JointBatch batch, List<List<StagedBatch>> files) {
    count.accept(1);
    try {
      return ingest.acceptance().accept(batch.submissions(), files);
    } finally {
      count.accept(-1);
    }
  }

  @Override
  public Optional<Receipt> refuse(Refusal refusal) {
    return store.refuse(refusal);
  }

  @Override
  public void end(UploadContext outlook) {
    Optional.ofNullable(underWay.get(outlook.upload())).ifPresent(it -> it.ended.complete(null));
  }

  @Override
  public void fail(String id, UploadContext outlook) {
    ingest.guards().removals().noteRefusal(id);
    end(outlook);
  }

  /**
   * Throws unless this store has the upload's file. Returns false if the upload needs none. A copy
   * of a store has the same secret, so a reader may have written to another one.
   */
  private boolean requireFile(Handover upload) {
    List<Part> parts = upload.files().stream().flatMap(it -> it.lines().parts().stream()).toList();
    if (parts.isEmpty() || upload.outlook().earlier() != null) {
      return false;
    }
    String file = parts.get(0).index().file();
    long end =
        parts.stream()
            .flatMap(part -> Stream.of(part.index(), part.bodies()))
            .mapToLong(segment -> segment.rootOffset() + segment.rootSize())
            .max()
            .orElseThrow();
    for (Part part : parts) {
      end =
          part.original() == null
              ? end
              : Math.max(end, part.original().start() + part.original().size());
    }
    if (store.storage().size(file).orElse(-1) < end) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot accept batch '%s' now: %s lacks its file %s. Send it again, under the same id."
              .formatted(upload.batch().id(), store.storage().location(), file));
    }
    return true;
  }
}
