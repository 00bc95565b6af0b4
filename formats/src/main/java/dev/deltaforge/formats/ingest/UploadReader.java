package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Acceptor.Handover;
import dev.deltaforge.formats.ingest.Acceptor.Ticket;
import dev.deltaforge.formats.ingest.FileKeys.KeyedStream;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.marker.Marking;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadReadAhead;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.UploadFile;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.model.Part;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Parses what clients send and makes it durable, for an {@link Acceptor} to judge and commit. It
 * reads neither the batch log nor a version, so any number of processes can do this. Thread-safe.
 */
public record UploadReader(Ingest ingest, Acceptor acceptor) implements Uploads {
  /** A file this small may wait for its pack without a turn, as so many unread bytes may. */
  private static final int TINY_BYTES = 32 << 10;

  @Override
  public Submitted submit(
      Submission submission, List<SentFile> files, InputStream sent, UploadWait uploadWait) {
    List<KeyedStream> bytes = files.stream().map(file -> new KeyedStream(file, sent)).toList();
    BatchKeys keys = new BatchKeys(submission, bytes);
    Ticket ticket = acceptor.begin(submission.id());
    UploadFile file = ingest.store().fileOf(ticket.outlook());
    List<StagedBatch> lines = null;
    try {
      lines =
          read(
              submission,
              ticket,
              keys,
              keys,
              ingestion -> write(ingestion, bytes, uploadWait, file));
    } finally {
      if (lines == null) {
        acceptor.end(ticket.outlook());
        file.discard();
        ingest.markings().end(submission.id());
      }
    }
    JointBatch batch = JointBatch.of(submission, List.of());
    List<Set<String>> holders =
        ticket.outlook().earlier() == null
            ? ingest.store().holders().toReport(Handover.positionsOf(lines))
            : List.of();
    return handOver(new Handover(batch, ticket.outlook(), lines, ingest.name(), holders), file);
  }

  @Override
  public StagedBatch stage(
      Submission batch,
      String name,
      StreamCompression compression,
      InputStream sent,
      UploadWait uploadWait,
      boolean isResendable) {
    KeyedStream bytes = new KeyedStream(name, compression, sent);
    BatchKeys keys = new BatchKeys(batch, List.of(bytes));
    Ticket ticket = acceptor.begin(batch.id());
    try {
      return read(
          batch,
          ticket,
          keys,
          keys::included,
          ingestion -> stage(ingestion, bytes, uploadWait, isResendable));
    } finally {
      acceptor.end(ticket.outlook());
    }
  }

  private StagedBatch stage(
      BatchIngestion ingestion, KeyedStream sent, UploadWait uploadWait, boolean isResendable) {
    Marking marking =
        isResendable ? ingest.markingOf(ingestion, /* isWholeBatch= */ false) : Marking.NONE;
    StagedBatch staged =
        ingest
            .admission()
            .receive(
                sent,
                uploadWait,
                bytes ->
                    ingest
                        .receive(ingestion, List.of(sent), bytes, Optional.empty(), marking)
                        .get(0));
    // The answer to a repeat names the URLs to fetch again too.
    if (!ingestion.isRepeat() || ingestion.hasRevisits(staged.lines())) {
      ingestion.upload().keep();
    }
    return staged;
  }

  private <T> T read(
      Submission submission,
      Ticket ticket,
      BatchKeys keys,
      RequestKeys ifRefused,
      Function<BatchIngestion, T> work) {
    ingest.store().follow(ticket.outlook());
    return BatchAttempt.make(
        ticket.outlook(),
        submission.id(),
        ifRefused,
        acceptor::refuse,
        attempt -> {
          try {
            return ingest
                .ingestions()
                .run(
                    List.of(submission),
                    attempt,
                    List.of(keys),
                    all -> work.apply(all.shares().get(0)));
          } catch (DeltaForgeException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
              acceptor.fail(submission.id(), ticket.outlook());
            }
            boolean isNoVerdict =
                BatchAttempt.isRefusal(e)
                    && HeapLimits.areTheCauseOf(e)
                    && ticket.heapBytes() > LocalAcceptor.HEAP_BYTES;
            throw isNoVerdict
                ? new DeltaForgeException(
                    ErrorCode.UNAVAILABLE,
                    "Send this batch to the leading server, which has more memory than this process. "
                        + e.getMessage(),
                    e)
                : e;
          }
        });
  }

  private List<StagedBatch> write(
      BatchIngestion ingestion, List<KeyedStream> sent, UploadWait uploadWait, UploadFile file) {
    try {
      return ingest
          .admission()
          .receive(
              new SequenceInputStream(Collections.enumeration(sent)),
              uploadWait,
              bytes -> parse(ingestion, sent, bytes, file))
          .get();
    } finally {
      file.stopExpecting();
    }
  }

  /** Returns what is left to do after the upload's turn. */
  private Supplier<List<StagedBatch>> parse(
      BatchIngestion ingestion, List<KeyedStream> sent, UploadReadAhead bytes, UploadFile file) {
    // Tiny uploads may come so fast that one is always being parsed.
    if (bytes.isComplete() && bytes.gathered() > TINY_BYTES) {
      file.expect(bytes.gathered());
    }
    Marking marking = ingest.markingOf(ingestion, /* isWholeBatch= */ true);
    List<StagedBatch> parsed = ingest.receive(ingestion, sent, bytes, Optional.of(file), marking);
    if (file.heldBytes() <= TINY_BYTES) {
      return () -> store(ingestion, parsed, file);
    }
    List<StagedBatch> inTurn = store(ingestion, parsed, file);
    return () -> inTurn;
  }

  /** A batch that is never accepted keeps its pack for a day, so a doubtful one shares none. */
  private static List<StagedBatch> store(
      BatchIngestion ingestion, List<StagedBatch> parsed, UploadFile file) {
    ParsedFile lines = ParsedFile.join(parsed.stream().map(StagedBatch::lines).toList());
    if (ingestion.isRepeat() && !ingestion.hasRevisits(lines)) {
      return parsed;
    } else if (ingestion.earlier().isPresent()
        || ingestion.submission().kind().isSnapshot()
        || ingestion.hasRevisits(lines)) {
      file.storeAlone();
      return parsed;
    }
    Iterator<Part> packed = file.pack(lines.parts()).iterator();
    List<StagedBatch> moved = new ArrayList<>();
    for (StagedBatch each : parsed) {
      List<Part> parts = Stream.generate(packed::next).limit(each.lines().parts().size()).toList();
      moved.add(
          ingestion.staged(each.lines().movedTo(parts), each.partialExport(), each.fileKey()));
    }
    return moved;
  }

  private Submitted handOver(Handover upload, UploadFile file) {
    try {
      Submitted accepted = acceptor.accept(upload);
      if (accepted.duplicate()) {
        file.discard();
      }
      return accepted;
    } catch (DeltaForgeException e) {
      if (Acceptor.rulesOut(e)) {
        file.discard();
      }
      throw e;
    } finally {
      ingest.markings().end(upload.batch().id());
    }
  }
}
