package dev.deltaforge.engine.ingest;

import dev.deltaforge.engine.ingest.omit.CheckCaches;
import dev.deltaforge.engine.ingest.omit.ClaimCheck;
import dev.deltaforge.engine.ingest.omit.Claims;
import dev.deltaforge.engine.ingest.omit.NoConflict;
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
final class OnlyNewUpload implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OnlyNewUpload.class);

  /** How often a batch is offered, if other writers keep the log moving but do not conflict. */
  private static final int OFFERS = 64;

  private final Intake intake;
  private final CheckCaches caches;
  private final Spool spool;
  private final Claims claims;
  private Staged lines;
  private Verdict verdict;

  OnlyNewUpload(Intake intake, CheckCaches caches, Spool spool) {
    this.intake = intake;
    this.caches = caches;
    this.spool = spool;
    claims =
        new Claims(intake.store(), intake.rules(), intake.input().name(), spool, caches.budget());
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
      return OnlyNewAnswer.retryWith(missing.handles());
    } else if (verdict instanceof Verdict.Confirmed confirmed) {
      return offer(confirmed);
    }
    return OnlyNewAnswer.SEND_ALL;
  }

  @Override
  public void close() {
    claims.close();
  }

  private Verdict check() {
    Store store = intake.store();
    ClaimCheck check = new ClaimCheck(store, caches, intake.input(), claims, spool);
    Submission.Kind kind = intake.submission().kind();
    try {
      if (kind == Submission.Kind.CHANGES) {
        return check.ofChanges();
      }
      try (SegmentFile deletes = new SegmentFile(store.storage(), intake.upload().newPath())) {
        return check.ofSnapshot(deletes, kind == Submission.Kind.CONFIRMED_SNAPSHOT);
      }
    } catch (DeltaForgeException e) {
      rethrowUnlessGone(e);
      return new Verdict.Missing(List.of());
    }
  }

  private OnlyNewAnswer offer(Verdict.Confirmed confirmed) {
    Batch batch =
        intake
            .asChanges(lines, confirmed.deletes())
            .withKeyHashes(confirmed.deletes().isEmpty() ? claims.sentKeys() : null);
    Optional<OnlyNewAnswer> answer = Optional.empty();
    for (int offers = 0; offers < OFFERS && answer.isEmpty(); offers++) {
      answer =
          intake
              .upload()
              .acceptIf(confirmed.precondition(), batch)
              .map(this::accepted)
              .or(() -> findConflict(confirmed.precondition()));
    }
    return answer.orElse(OnlyNewAnswer.retryWith(List.of()));
  }

  /**
   * Examines the batches that came since the check, without holding up the log. A conflict makes
   * the client send the contested records, so that the same keys cannot stop its next try.
   */
  private Optional<OnlyNewAnswer> findConflict(NoConflict precondition) {
    try {
      long logged = intake.store().accepted();
      return precondition.catchUp(logged)
          ? Optional.empty()
          : Optional.of(OnlyNewAnswer.retryWith(claims.contested(precondition, logged)));
    } catch (DeltaForgeException e) {
      rethrowUnlessGone(e);
      return Optional.of(OnlyNewAnswer.retryWith(List.of()));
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
