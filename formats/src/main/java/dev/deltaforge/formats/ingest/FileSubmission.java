package dev.deltaforge.formats.ingest;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.FileKeys.FileKey;
import dev.deltaforge.formats.ingest.InboxClaim.Asker;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.model.Batch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Accepts the files at some locations as one batch, and tries again if something overtakes it.
 *
 * @param call as in {@link TakeoverCall}, if a client asks
 */
record FileSubmission(
    Ingest ingest,
    Store store,
    JointBatch batch,
    Optional<Runner> runner,
    Asker asker,
    String call) {
  private static final int MOST_TRIES = 5;

  Submitted submit() {
    List<BatchKeys> keys = batch.submissions().stream().map(BatchKeys::new).toList();
    for (int i = 0; i < keys.size(); i++) {
      List<String> locations = batch.shares().get(i).locations();
      keys.get(i).noteFiles(() -> keysOfUnlisted(locations));
    }
    RequestKeys files = BatchKeys.joining(keys);
    try {
      return store.attempt(
          batch.id(),
          asker == Asker.CLIENT ? new TakeoverCall(batch, call, files) : files,
          attempt -> submit(attempt, keys));
    } finally {
      keys.forEach(BatchKeys::close);
      ingest.markings().end(batch.id());
    }
  }

  /**
   * Lists the files of a batch that was refused before that, as for an input that the job lacks.
   */
  private Optional<List<FileKey>> keysOfUnlisted(List<String> locations) {
    try (Upload upload = store.upload()) {
      InboxClaim inbox = new InboxClaim(store, upload, batch.id(), locations, asker);
      return FileKeys.of(new FileSources(store.storage(), inbox, false).at(locations)).get();
    } catch (DeltaForgeException e) {
      if (!Ingestions.blamesTheBatch(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Submitted submit(BatchAttempt attempt, List<BatchKeys> keys) {
    Set<String> places = new HashSet<>();
    for (int tries = 1; ; tries++) {
      try {
        Optional<byte[]> deployment = store.knownDeployment();
        return ingest
            .ingestions()
            .run(
                batch.submissions(),
                attempt,
                keys,
                ingestion -> submit(ingestion, keys, places, deployment));
      } catch (Overtaken e) {
        // A pipe cannot be read twice.
        if (tries == MOST_TRIES || batch.locations().stream().anyMatch(FileSources::isPipe)) {
          throw e;
        }
      }
    }
  }

  /** {@code places} collects where other tries at the batch were seen to have put its files. */
  private Submitted submit(
      JointIngestion ingestion,
      List<BatchKeys> keys,
      Set<String> places,
      Optional<byte[]> deployment) {
    String id = batch.id();
    List<BatchIngestion> shares = ingestion.shares();
    boolean isRepeat = shares.stream().allMatch(BatchIngestion::isRepeat);
    InboxClaim inbox = new InboxClaim(store, ingestion.upload(), id, batch.locations(), asker);
    if (!inbox.paths().isEmpty()) {
      ingestion.savingRefetch();
    }
    boolean isRead = false;
    try {
      FileSources sources =
          new FileSources(store.storage(), inbox, !batch.ignoresTableLog() && !isRepeat);
      // Files that cannot be listed make no request yet, so that failure is not final.
      keys.forEach(it -> it.noteFiles(Optional::empty));
      List<List<FileSource>> files =
          batch.shares().stream().map(share -> sources.at(share.locations())).toList();
      IntStream.range(0, shares.size()).forEach(i -> keys.get(i).noteSources(files.get(i)));
      List<List<StagedBatch>> staged = new ArrayList<>();
      for (int i = 0; i < shares.size(); i++) {
        BatchIngestion share = shares.get(i);
        staged.add(share.staged(ingest.parse(share, files.get(i), runner), files.get(i)));
      }
      sources.checkUnchanged();
      LateChecks checks = ingest.ingestions().checksSince(deployment);
      if (!isRepeat && staged.stream().flatMap(List::stream).anyMatch(checks::applyTo)) {
        // The parts may name files by paths that those do not have yet, so all is read again.
        throw new Overtaken("A deployment", id, null);
      }
      StagedAcceptance.noteLines(keys, staged);
      Batch read = ingestion.batch(staged, ingest.guards(), any -> {}, ErrorCode.UNAVAILABLE);
      Batch noted = isRepeat || inbox.paths().isEmpty() ? read : noted(read, inbox);
      isRead = true;
      return ingestion.submitted(ingestion.accept(noted, inbox::takeOver), staged);
    } catch (DeltaForgeException e) {
      // A file that has just been moved away may also look like a failure of the storage.
      boolean mayBeMoot =
          Ingestions.blamesTheBatch(e) || (!isRead && e.code() == ErrorCode.UNAVAILABLE);
      // In this order, since files that are taken and then accepted leave the first for the second.
      if (mayBeMoot && places.addAll(inbox.takenByOthers())) {
        throw new Overtaken("Another try", id, e);
      } else if (isRead) {
        throw e;
      }
      Receipt first =
          inbox
              .settled()
              .filter(ingestion::mayRepeat)
              .filter(it -> cameAs(it, inbox))
              .orElseThrow(() -> e);
      return ingestion.settled(first);
    }
  }

  /** Keeps with the batch what a repeat is compared with, once files have left the inbox. */
  private Batch noted(Batch read, InboxClaim inbox) {
    String content = ContentNotes.with(read.content(), ContentNotes.PATHS, keyOfPaths(inbox));
    content = ContentNotes.with(content, ContentNotes.SAMPLE, Wildcards.sampleOf(inbox.paths()));
    return new Batch(
        read.id(),
        read.input(),
        ContentNotes.with(content, ContentNotes.LEFT, inbox.keyOfStaying()),
        read.snapshot(),
        read.received(),
        read.parts());
  }

  /** Returns whether an accepted batch named these paths, with the files that are still there. */
  private boolean cameAs(Receipt first, InboxClaim inbox) {
    Optional<String> paths = ContentNotes.in(first.content(), ContentNotes.PATHS);
    if (paths.isEmpty()) {
      return batch.locations().stream().allMatch(inbox::has) && inbox.isHeldBy(first);
    }
    Optional<String> left = inbox.keyOfLeft();
    if (left.isEmpty()
        && batch.locations().stream().allMatch(inbox::has)
        && ContentNotes.in(first.content(), ContentNotes.SAMPLE)
            .filter(it -> Wildcards.standFor(inbox.paths(), it, store.storage()))
            .isPresent()) {
      return true;
    }
    return paths.get().equals(keyOfPaths(inbox))
        && (left.isEmpty() || left.equals(ContentNotes.in(first.content(), ContentNotes.LEFT)));
  }

  /** Identifies each input's inbox paths, and the bytes of its other files. */
  private String keyOfPaths(InboxClaim inbox) {
    return RequestKeys.keyOf(
        batch.shares().stream().map(it -> keyOfPaths(it.locations(), inbox)).toList());
  }

  private String keyOfPaths(List<String> locations, InboxClaim inbox) {
    List<String> others = locations.stream().filter(it -> !inbox.has(it)).toList();
    // A pipe cannot be read twice, so it matches nothing.
    Optional<List<FileKey>> files =
        others.isEmpty()
            ? Optional.of(List.of())
            : others.stream().anyMatch(FileSources::isPipe)
                ? Optional.empty()
                : keysOfUnlisted(others);
    return files
        .map(
            all ->
                RequestKeys.keyOf(
                    inbox.pathsOf(locations), all.stream().map(FileKey::plain).toList()))
        .orElseGet(() -> UUID.randomUUID().toString());
  }
}
