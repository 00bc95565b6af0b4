package dev.deltaforge.engine.ingest;

import dev.deltaforge.engine.ingest.omit.ClaimCheck;
import dev.deltaforge.engine.ingest.omit.Claims;
import dev.deltaforge.engine.ingest.omit.NoConflict;
import dev.deltaforge.engine.ingest.omit.RecentWrites;
import dev.deltaforge.engine.ingest.omit.Verdict;
import dev.deltaforge.engine.ingest.part.Parser;
import dev.deltaforge.engine.ingest.source.Source;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.store.Accepted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.sorted.SegmentFile;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One upload that may omit records, from its first byte to its place in the log. */
final class OnlyNewUpload {
  private static final Logger LOG = LoggerFactory.getLogger(OnlyNewUpload.class);

  /** How often a batch is offered, if other writers keep the log moving but do not conflict. */
  private static final int OFFERS = 8;

  private final Intake intake;
  private final RecentWrites recent;
  private final Spool spool;
  private final Claims claims;
  private Staged lines;
  private Verdict verdict;

  OnlyNewUpload(Intake intake, RecentWrites recent, Spool spool) {
    this.intake = intake;
    this.recent = recent;
    this.spool = spool;
    claims = new Claims(intake.store(), intake.job().identity(), intake.input().name(), spool);
  }

  /** Writes the lines that were sent, and checks the claims of the others. */
  OnlyNewUpload read(Parser parser, Source source) {
    lines = intake.staged(parser.parseLabelled(source, claims::readerOf));
    verdict = claims.count() == 0 ? null : check();
    return this;
  }

  OnlyNewAnswer accept() {
    if (verdict == null) {
      Batch batch = intake.batch(List.of(lines));
      return accepted(intake.upload().accept(batch.withKeyHashes(claims.sentKeys())));
    } else if (verdict instanceof Verdict.Missing missing) {
      return new OnlyNewAnswer(null, false, missing.handles());
    } else if (verdict instanceof Verdict.Confirmed confirmed) {
      return offer(confirmed).map(this::accepted).orElse(OnlyNewAnswer.RETRY);
    }
    return OnlyNewAnswer.SEND_ALL;
  }

  private Verdict check() {
    Store store = intake.store();
    ClaimCheck check = new ClaimCheck(store, recent, intake.input(), claims, spool);
    Submission.Kind kind = intake.submission().kind();
    try (SegmentFile deletes = new SegmentFile(store.storage(), intake.upload().newPath())) {
      return kind == Submission.Kind.CHANGES
          ? check.ofChanges()
          : check.ofSnapshot(deletes, kind == Submission.Kind.CONFIRMED_SNAPSHOT);
    } catch (DeltaForgeException e) {
      rethrowUnlessGone(e);
      return new Verdict.Missing(List.of());
    }
  }

  private Optional<Accepted> offer(Verdict.Confirmed confirmed) {
    Batch batch =
        intake
            .asChanges(lines, confirmed.deletes())
            .withKeyHashes(confirmed.deletes().isEmpty() ? claims.sentKeys() : null);
    for (int offers = 1; ; offers++) {
      Optional<Accepted> accepted = intake.upload().acceptIf(confirmed.precondition(), batch);
      if (accepted.isPresent() || offers == OFFERS || !catchUp(confirmed.precondition())) {
        return accepted;
      }
    }
  }

  private boolean catchUp(NoConflict precondition) {
    try {
      return precondition.catchUp(intake.store().accepted());
    } catch (DeltaForgeException e) {
      rethrowUnlessGone(e);
      return false;
    }
  }

  /**
   * A run and a clean-up may take away what a check is reading, and then the next try reads the new
   * version. If a file is damaged for good, the client ends up sending everything.
   */
  private void rethrowUnlessGone(DeltaForgeException e) {
    if (e.code() != ErrorCode.DAMAGED_FILE && e.code() != ErrorCode.EXPIRED) {
      throw e;
    }
    LOG.info("Cannot check what batch '{}' omits: {}", intake.submission().id(), e.getMessage());
  }

  private OnlyNewAnswer accepted(Accepted accepted) {
    var submitted = new Submitted(accepted.inputVersion(), accepted.duplicate(), 0, claims.count());
    return new OnlyNewAnswer(submitted, false, claims.tags());
  }
}
