package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FilesGoneException;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.FileKeys.FileKey;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Judges and commits lines that have been read before, by any process. Thread-safe. */
record StagedAcceptance(Store store, Ingestions ingestions, Guards guards) {
  Submitted accept(Acceptor.Handover upload) {
    List<Submission> share = upload.batch().submissions();
    BatchKeys keys = new BatchKeys(share.get(0));
    keys.noteFiles(() -> Optional.of(upload.files().stream().map(StagedBatch::fileKey).toList()));
    store.follow(upload.outlook());
    // A job that was deployed while the lines were read has its say.
    var unused = store.peekSchemas();
    List<Upload> begun = new ArrayList<>();
    Function<JointIngestion, Submitted> commit =
        ingestion -> {
          ingestion.upload().share();
          begun.add(ingestion.upload());
          // Another try names the line, or skips it if it is a web archive's.
          return accept(
              ingestion,
              List.of(keys),
              List.of(upload.files()),
              ingestions.knownChecks(),
              ErrorCode.UNAVAILABLE);
        };
    var isRefused = new AtomicBoolean();
    Function<Refusal, Optional<Receipt>> refuse =
        refusal -> {
          Optional<Receipt> first = store.refuse(refusal);
          isRefused.set(first.isEmpty());
          return first;
        };
    try {
      return BatchAttempt.make(
          upload.outlook(),
          upload.batch().id(),
          keys,
          refuse,
          attempt -> ingestions.run(share, attempt, List.of(keys), commit));
    } catch (DeltaForgeException e) {
      // A commit that failed may yet appear, so whatever the storage said, the file must stay.
      boolean isSettled =
          isRefused.get() || e instanceof SendAgainException || e.code() == ErrorCode.ID_REUSED;
      throw !isSettled && Acceptor.rulesOut(e) && begun.stream().anyMatch(Upload::mayBeAccepted)
          ? new DeltaForgeException(ErrorCode.UNAVAILABLE, e.getMessage(), e)
          : e;
    }
  }

  Submitted accept(List<Submission> shares, List<List<StagedBatch>> files) {
    List<BatchKeys> keys = shares.stream().map(BatchKeys::new).toList();
    for (int i = 0; i < keys.size(); i++) {
      List<FileKey> ofFiles = files.get(i).stream().map(StagedBatch::fileKey).toList();
      keys.get(i).noteFiles(() -> Optional.of(ofFiles));
    }
    Submitted submitted =
        store.attempt(
            shares.get(0).id(),
            BatchKeys.joining(keys),
            attempt ->
                ingestions.run(
                    shares,
                    attempt,
                    keys,
                    ingestion ->
                        accept(
                            ingestion.savingRefetch(),
                            keys,
                            files,
                            ingestions.checks(),
                            ErrorCode.EXPIRED)));
    store
        .bases()
        .release(
            files.stream()
                .flatMap(List::stream)
                .filter(it -> !Part.basesOf(it.lines().parts()).isEmpty())
                .map(StagedBatch::readFor)
                .toList());
    return submitted;
  }

  private Submitted accept(
      JointIngestion ingestion,
      List<BatchKeys> keys,
      List<List<StagedBatch>> files,
      LateChecks checks,
      ErrorCode ifRefused) {
    noteLines(keys, files);
    Accepted accepted;
    try {
      Batch batch = ingestion.batch(files, guards, file -> checks.run(file, ifRefused), ifRefused);
      accepted = ingestion.accept(batch, ingestion.upload()::accept, ifRefused);
    } catch (FilesGoneException e) {
      throw ifRefused == e.code() ? e : new SendAgainException(ifRefused, e.getMessage());
    }
    ingestions.noteBatch();
    return ingestion.submitted(accepted, files);
  }

  static void noteLines(List<BatchKeys> keys, List<List<StagedBatch>> files) {
    for (int i = 0; i < keys.size(); i++) {
      keys.get(i).noteLines(files.get(i).stream().map(StagedBatch::lines).toList());
    }
  }
}
