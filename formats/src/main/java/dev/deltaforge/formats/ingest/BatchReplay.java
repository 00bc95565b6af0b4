package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.InboxClaim.Asker;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Accepts again, in a restored store, a batch that its original has accepted. */
record BatchReplay(Ingest ingest, Store store) {
  /** As {@link Ingest#replay}. */
  void replay(Receipt original, String location) {
    List<Receipt> receipts = original.byInput();
    List<String> locations =
        receipts.stream()
            .map(it -> receipts.size() == 1 ? location : location + "/" + it.input())
            .toList();
    try (JointIngestion ingestion = new JointIngestion()) {
      for (Receipt share : receipts) {
        Submission submission = Submission.fresh().withId(share.id()).withInput(share.input());
        ingestion.add(ingest.ingestions().beginReplay(submission, share));
      }
      InboxClaim inbox =
          new InboxClaim(store, ingestion.upload(), original.id(), locations, Asker.USER);
      FileSources sources = new FileSources(store.storage(), inbox, /* refusesTables= */ false);
      List<Batch> shares =
          IntStream.range(0, receipts.size())
              .mapToObj(i -> replayed(ingestion.shares().get(i), sources, locations.get(i)))
              .toList();
      ingestion.accept(Batch.joining(shares), inbox::takeOver);
    }
  }

  private Batch replayed(BatchIngestion ingestion, FileSources sources, String location) {
    Receipt original = ingestion.earlier().orElseThrow();
    Repeat repeat = new Repeat(original);
    boolean isSnapshot = repeat.isOfKind(true);
    ParsedFile lines =
        ParsedFile.join(ingest.parse(ingestion, sources.at(List.of(location)), Optional.empty()));
    if (!repeat.hasSame(lines, ingestion.input(), isSnapshot)) {
      throw new BatchRefusedException(
          ErrorCode.ID_REUSED,
          "%s has other records than batch '%s' had, so the replay stopped before it. Correct the files, and repeat the command."
              .formatted(location, original.id()));
    }
    return new Batch(
        original.id(),
        original.input(),
        original.content(),
        isSnapshot,
        Instant.now().plus(ingestion.clockLagFor(lines)),
        isSnapshot ? lines.parts() : ingestion.partsOf(lines));
  }
}
