package dev.deltaforge.connect.intake;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.connect.SyncOrder;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.formats.ingest.KeyCensus;
import dev.deltaforge.formats.ingest.RevisitAdvice;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts one read's batches, each from the position at which the one before it ended. A replay or
 * reload gives up the old position only in the commit of its first batch.
 */
final class StoreIntake implements Intake, AutoCloseable {
  private static final int URLS_IN_A_LINE = 100;
  private static final Logger LOG = LoggerFactory.getLogger(StoreIntake.class);
  private static final int LONGEST_POSITION = 24_000;
  private static final int LONGEST_REASON = 500;

  private final Sources sources;
  private final Store store;
  private final ConnectorSpec spec;
  private final SourcePoint.Subject subject;
  private final Runnable checkWanted;
  private final Input<?> input;
  private final SyncOrder order;
  private final Turns turns;
  private final TurnMarks turnMarks;
  private Resume choice;
  private boolean hasMoved;
  private List<String> waiting = List.of();

  /** Is null before the source's first batch. */
  private SourcePosition at;

  /** Where the next batch starts. It differs from that of {@link #at} while {@link #rewinds}. */
  private SourcePoint start;

  private boolean rewinds;
  private SourceMarks marks;

  /** Why the rewind may undo newer records or a skip. The operator hears it with all else. */
  private Optional<String> disorder = Optional.empty();

  StoreIntake(
      Sources sources, ConnectorSpec spec, String prefix, SyncOrder order, Runnable checkWanted) {
    this.sources = sources;
    this.store = sources.store();
    this.spec = spec;
    this.order = order;
    this.checkWanted = checkWanted;
    at = store.sources().of(spec.name()).orElse(null);
    input = sources.ingest().get().jobsOf(inputOf(spec)).input();
    subject = new SourcePoint.Subject(prefix, input.name());
    turns = new Turns(store, spec.name(), input);
    turnMarks =
        new TurnMarks(this, () -> !store.sources().sharing(spec.name(), input.name()).isEmpty());
    start = point();
    marks = new SourceMarks(store.storage(), segments());
  }

  /** Prepares what the operator has chosen, or throws if the source cannot go on without that. */
  void resume() {
    choice = order.choice();
    if (choice != Resume.NONE && order.hasBatchOf(spec)) {
      choice = Resume.NONE;
    }
    boolean replays = choice == Resume.REPLAY || choice == Resume.REPLAY_REMAINING;
    if (choice == Resume.RELOAD || choice == Resume.RELOAD_REMAINING) {
      startOver();
      return;
    } else if ((replays || choice == Resume.SKIP) && (at == null || at.paused() == null)) {
      // A late copy must not end the next pause.
      order.spend();
      choice = Resume.NONE;
    }
    if (at == null) {
      return;
    } else if (at.lost() != null) {
      throw mismatch(at.lost());
    } else if (choice != Resume.SKIP && SourcePoint.UNKNOWN.equals(at.paused())) {
      throw mismatch(
          "a restore left out batches that it rests on, and only --skip goes on without them");
    } else if (replays && at.paused() != null) {
      replay();
    } else if (!isOwn(at.point())) {
      throw mismatch("an earlier source of that name had another input, or another kind of URL");
    } else if (at.paused() != null) {
      Sources.require(
          choice == Resume.SKIP,
          "A rollback, or another source's reload, has paused the source '%s'. `source sync --replay` takes again what was undone, and `source sync --skip` goes on without it."
              .formatted(spec.name()));
      moveAlone(Skip.marksOf(at), null);
    }
  }

  /** Ends a read that has succeeded. A replay or reload that found nothing to take counts now. */
  void finish() {
    Map<String, String> last = turnMarks.ofEnd();
    if (rewinds || !last.isEmpty()) {
      moveAlone(last, null);
    }
  }

  /**
   * Returns whether the source has only new records to take, which must wait for another source's
   * older ones. A folder decides that for each file.
   */
  boolean givesWay() {
    Optional<String> ahead =
        isFolder() || reloads()
            ? Optional.empty()
            : turns.aheadOfNew().filter(it -> !owesRecords());
    ahead.ifPresent(
        it ->
            waiting(
                List.of(
                    "New records wait until the source '%s' has replayed or skipped its older ones"
                        .formatted(it))));
    return ahead.isPresent();
  }

  /** Has the source's status show what this read left waiting. */
  void showWaiting() {
    new ConnectorRegistry(store).notice(spec, it -> it.withWaiting(waiting));
  }

  boolean hasMoved() {
    return hasMoved;
  }

  boolean isOvertaken() {
    return !store.sources().of(spec.name()).equals(Optional.ofNullable(at));
  }

  @Override
  public Input<?> input() {
    return input;
  }

  @Override
  public Shape.Struct fields() {
    return sources
        .ingest()
        .get()
        .jobsOf(Optional.of(input.name()))
        .schemaIn(store)
        .preview()
        .current();
  }

  @Override
  public boolean mayHaveRecords() {
    return sources.ingest().get().mayHaveRecords(input);
  }

  @Override
  public boolean isOnlyWriter() {
    return store
        .receiptsOf(input.name(), 0)
        .filter(it -> !it.content().equals(SourceMove.ALONE))
        .filter(it -> !Batch.Kind.ofContent(it.content()).namesRecords())
        .allMatch(it -> it.id().startsWith(SourceMove.idPrefixOf(spec.name())));
  }

  @Override
  public KeyCensus census() throws IOException {
    return sources.ingest().get().censusOf(input);
  }

  @Override
  public Map<String, String> position() {
    return Map.copyOf(start.position());
  }

  @Override
  public long nextStep() {
    return point().step() + 1;
  }

  @Override
  public Optional<String> mark(String key) {
    return readingMarks(() -> marks.get(key));
  }

  @Override
  public List<SourceMarks.Mark> markHistory(String key) {
    return readingMarks(() -> marks.history(key));
  }

  @Override
  public void forEachMarkKey(String prefix, Consumer<String> visitor) {
    var unused =
        readingMarks(
            () -> {
              marks.forEachKey(prefix, visitor);
              return prefix;
            });
  }

  @Override
  public void waiting(List<String> sentences) {
    waiting = List.copyOf(sentences);
  }

  @Override
  public Resume choice() {
    return choice == Resume.REPLAY_CHANGED || choice == Resume.SKIP_CHANGED ? choice : Resume.NONE;
  }

  @Override
  public boolean reloads() {
    return start.reloads();
  }

  @Override
  public Optional<Rewind> rewind() {
    if (!rewinds || at == null || !at.prefix().equals(subject.prefix())) {
      return Optional.of(new Rewind(start.step(), Map.of(), Map.of(), 0, false, List.of()))
          .filter(it -> rewinds);
    }
    return Optional.of(
        new Rewind(
            start.step(),
            point().position(),
            isOwn(reflected()) ? reflected().position() : Map.of(),
            reflected().step(),
            at.lost() != null,
            reloads() ? readingMarks(() -> Skip.upTo(point().step(), marks)) : List.of()));
  }

  @Override
  public void missing(String what) {
    requireConsent(what + disorder.map(it -> ". " + it).orElse(""));
  }

  private void requireConsent(String what) {
    String verb = choice == Resume.RELOAD ? "reload" : "replay";
    Sources.require(
        choice == Resume.REPLAY_REMAINING || choice == Resume.RELOAD_REMAINING,
        "The source '%s' cannot %s everything, so nothing has changed. `source sync --%s-remaining` goes on with the rest, which may leave older values in the input. %s."
            .formatted(spec.name(), verb, verb, what));
  }

  @Override
  public boolean hasSkipped() {
    return mark(Skip.MARK).isPresent();
  }

  @Override
  public Map<String, String> check(List<FileSource> files) {
    checkWanted.run();
    var submission = new Submission(freshId(), Optional.of(input.name()), kindOfChanges(), true);
    return checksumsOf(files, sources.ingest().get().check(submission, files, workersFor(files)));
  }

  @Override
  public void accept(SourceBatch batch) throws IOException {
    checkWanted.run();
    disorder.ifPresent(this::requireConsent);
    Sources.require(
        batch.position().toString().length() <= LONGEST_POSITION,
        "A source's position is too long. Use marks.");
    Submission.Kind kind = kindOf(batch);
    if (batch.lines() == null) {
      accept(batch, kind, batch.files());
      return;
    }
    SpooledLines spool = new SpooledLines();
    try (spool) {
      try (OutputStream out = spool.output()) {
        batch.lines().writeTo(out);
      }
      accept(batch, kind, List.of(spool));
    } catch (DeltaForgeException e) {
      String records =
          "the records from %s to %s"
              .formatted(new TreeMap<>(position()), new TreeMap<>(batch.position()));
      throw e.reworded(e.getMessage().replace(spool.name(), records));
    }
  }

  @Override
  public DeltaForgeException lost(String reason) {
    if (at != null && !rewinds) {
      moveAlone(Map.of(), reason.substring(0, Math.min(reason.length(), LONGEST_REASON)));
    }
    return mismatch(reason);
  }

  @Override
  public DeltaForgeException mismatch(String reason) {
    return new DeltaForgeException(
        ErrorCode.EXPIRED,
        "The source '%s' has lost its position: %s. Nothing was skipped. `source sync --reload` takes everything again."
            .formatted(spec.name(), reason));
  }

  @Override
  public void close() {
    marks.close();
  }

  private void requireRoom(String id) {
    try {
      store.backlog().admit(id);
    } catch (DeltaForgeException e) {
      throw e.code() != ErrorCode.OVERLOADED
          ? e
          : e.reworded(
              """
          The source '%s' waits, since the backlog is full. It goes on once a run has published \
          some batches. `status` says if runs fail. To correct such a run, send the corrected \
          record with `submit --id correction-NAME`, or quarantine it."""
                  .formatted(spec.name()),
              e);
    }
  }

  private void accept(SourceBatch batch, Submission.Kind kind, List<FileSource> files) {
    String id = newId();
    requireRoom(id);
    if (files.isEmpty() && !batch.snapshot()) {
      moveAlone(
          () ->
              next(
                  id,
                  batch.position(),
                  reloads() && batch.position().isEmpty(),
                  marksOf(id, batch, Map.of(), /* hasRecords= */ false),
                  null));
      return;
    }
    var submission =
        new Submission(
            id,
            Optional.of(input.name()),
            kind,
            batch.lines() != null || isSet(Sources.IGNORE_TABLE_LOG));
    var move = new AtomicReference<SourceMove>();
    BiFunction<Batch, List<ParsedFile>, Batch> whenRead =
        (read, parsed) -> {
          long fence = beginLastChecks();
          boolean hasRecords = read.parts().stream().anyMatch(it -> it.lines() > 0);
          Map<String, String> newMarks = marksOf(id, batch, checksumsOf(files, parsed), hasRecords);
          move.set(
              new SourceMove(
                  spec.name(),
                  at,
                  next(id, batch.position(), false, newMarks, null),
                  read.snapshot() ? store.sources().sharing(spec.name(), input.name()) : List.of(),
                  fence));
          return read.moving(move.get());
        };
    Submitted done;
    try {
      done = sources.ingest().get().submitOnce(submission, files, workersFor(files), whenRead);
    } catch (BatchRefusedException e) {
      throw RevisitAdvice.forASource(e, files.stream().map(FileSource::name).toList());
    }
    reach(move.get().to());
    warn(id, done);
  }

  /** Returns the fence under which all that is checked from here on holds until the commit. */
  private long beginLastChecks() {
    long fence = store.sources().fenceOf(spec.name());
    checkWanted.run();
    if (choice != Resume.NONE && order.choice() != choice) {
      throw new DeltaForgeException(ErrorCode.LOST_RACE, "Another process has answered this sync.");
    }
    return fence;
  }

  private Optional<Runner> workersFor(List<FileSource> files) {
    return files.stream().allMatch(StoredFile.class::isInstance)
        ? sources.workers().get()
        : Optional.empty();
  }

  private void warn(String id, Submitted done) {
    List<String> warnings =
        new ArrayList<>(done.warnings().stream().map(Submitted.Warning::text).toList());
    for (Submitted.LostPages lost : done.lost()) {
      warnings.add(
          "Batch '%s' has %d fetches that gave no page (%s), such as %s."
              .formatted(
                  id, lost.records(), lost.reason(), SkippedRecords.printable(lost.example())));
    }
    if (done.refetch().count() > 0) {
      warnings.add(
          "%d URLs should be fetched again. `batches --refetch %s` lists them."
              .formatted(done.refetch().count(), id));
    }
    List<String> urls = done.refetch().urls().stream().map(SkippedRecords::printable).toList();
    for (int i = 0; i < urls.size(); i += URLS_IN_A_LINE) {
      LOG.warn(
          "Batch '{}': fetch again {}",
          id,
          urls.subList(i, Math.min(urls.size(), i + URLS_IN_A_LINE)));
    }
    warnings.forEach(warning -> LOG.warn("Batch '{}': {}", id, warning));
    if (!warnings.isEmpty()) {
      new ConnectorRegistry(store).notice(spec, it -> it.plus(warnings));
    }
  }

  private Map<String, String> marksOf(
      String id, SourceBatch batch, Map<String, String> checksums, boolean hasRecords) {
    Map<String, String> all = new HashMap<>(batch.marks());
    all.putAll(batch.whenRead().marksFor(checksums));
    if (!isFolder()) {
      all.putAll(turnMarks.ofBatch(hasRecords));
    }
    if (all.containsKey(FolderMarks.LAST)) {
      all.put(Turns.keyOf(nextStep()), id);
    }
    return all;
  }

  private static Map<String, String> checksumsOf(List<FileSource> files, List<ParsedFile> parsed) {
    Map<String, String> checksums = new HashMap<>();
    for (int i = 0; i < files.size(); i++) {
      if (parsed.get(i).checksum() != null) {
        checksums.put(files.get(i).name(), parsed.get(i).checksum());
      }
    }
    return checksums;
  }

  private Submission.Kind kindOfChanges() {
    return isSet(Sources.SKIP_REVISITS)
        ? Submission.Kind.CHANGES_SKIPPING_REVISITS
        : Submission.Kind.CHANGES;
  }

  private Submission.Kind kindOf(SourceBatch batch) {
    if (!batch.snapshot()) {
      return kindOfChanges();
    }
    Sources.require(
        !hasUnconfirmedReload(),
        """
        The source '%s' has no position, since an earlier release did not finish its reload. \
        Nothing was taken. `source sync --reload` replaces the whole input '%s' by the table. To \
        keep other records, remove the source and add it under a new name, which also keeps \
        rows that the table has deleted meanwhile."""
            .formatted(spec.name(), input.name()));
    for (Registry.Entry entry : store.consumers().registry().connectors().values()) {
      ConnectorSpec other = entry.spec();
      if (other.kind() == spec.kind()
          && !other.name().equals(spec.name())
          && inputOf(other).orElse(input.name()).equals(input.name())) {
        Sources.require(
            reloads() && reflected().step() == 0,
            "To reload '%s' would delete what the source '%s' has put in the input '%s'. Remove that source first, then add it again and reload it."
                .formatted(spec.name(), other.name(), input.name()));
        // The input has nothing of this source, so there is nothing to delete.
        return Submission.Kind.CHANGES;
      }
    }
    return reloads() ? Submission.Kind.CONFIRMED_RESET : Submission.Kind.SNAPSHOT;
  }

  /** Format 6, whose points have no subject, kept the order even if it refused the reload. */
  private boolean hasUnconfirmedReload() {
    return reloads() && start.of() == null && subject.prefix().equals(TableSource.PREFIX);
  }

  private void replay() {
    SourcePoint from = readingMarks(() -> Skip.past(at.paused(), marks));
    if (from.step() == 0 || isOwn(from)) {
      OptionalLong answer = BatchFates.ofNow(store, spec.name()).answerPast(from.step());
      if (isFolder()
          && answer.isPresent()
          && isOwn(from)
          && readingMarks(() -> Skip.isUnmarkedAt(answer.getAsLong(), marks))) {
        from = new SourcePoint(answer.getAsLong(), from.position(), false, from.of(), List.of());
      }
      rewindTo(from, segments());
      if (!isFolder()) {
        findDisorder();
        if (answer.isPresent()) {
          noteUnmarkedSkip();
        }
      }
    } else {
      // What the rollback undid began with the reload that brought the source to this input.
      startOver();
    }
  }

  /** Keeps the marks' history for a later rollback, unless their loss is the reason to reload. */
  private void startOver() {
    boolean isDamaged = Damage.foundBy(marks::readAll).isPresent();
    rewindTo(
        new SourcePoint(0, Map.of(), true, subject, List.of()), isDamaged ? List.of() : segments());
    // A folder's marks tell it which files come back.
    if (at != null && isOwn(at.point()) && (isDamaged || !isFolder())) {
      findDisorder();
      if (!subject.prefix().equals(TableSource.PREFIX)
          && new BatchFates(store, spec.name()).mayHaveUnmarkedSkip()) {
        noteUnmarkedSkip();
      }
    }
  }

  private void noteUnmarkedSkip() {
    disorder =
        Optional.of(
            disorder.map(it -> it + ". ").orElse("")
                + "If records were skipped after a rollback under an earlier release, it cannot leave them out again");
  }

  /** A table that starts over is a new source, unless it replaces the whole input. */
  private void findDisorder() {
    if (start.step() > 0 || !subject.prefix().equals(TableSource.PREFIX)) {
      disorder = turns.disorderAtOnce(nextTurn());
    }
  }

  private boolean owesRecords() {
    return nextTurn() != Turns.NEW;
  }

  private long nextTurn() {
    return start.step() == point().step() && mark(TurnMarks.REWOUND).isEmpty()
        ? Turns.NEW
        : readingMarks(() -> turns.nextAfter(start.step(), marks));
  }

  private boolean isFolder() {
    return subject.prefix().equals(FolderSource.PREFIX);
  }

  private void rewindTo(SourcePoint point, List<Segment> segments) {
    marks.close();
    marks = new SourceMarks(store.storage(), segments, point.step());
    start = point;
    rewinds = true;
  }

  private boolean isOwn(SourcePoint point) {
    return subject.equals(
        Objects.requireNonNullElse(point.of(), new SourcePoint.Subject(at.prefix(), at.input())));
  }

  private <T> T readingMarks(Supplier<T> read) {
    try {
      return read.get();
    } catch (DamagedFileException e) {
      throw mismatch("the store's file %s is missing or damaged".formatted(e.path()));
    }
  }

  private void moveAlone(Map<String, String> newMarks, String lost) {
    moveAlone(() -> next(newId(), start.position(), start.reloads(), newMarks, lost));
  }

  private void moveAlone(Supplier<SourcePosition> checked) {
    long fence = beginLastChecks();
    SourcePosition to = checked.get();
    try (Upload upload = store.upload()) {
      upload.accept(new SourceMove(spec.name(), at, to, List.of(), fence).alone(to.batch()));
    }
    reach(to);
  }

  private SourcePosition next(
      String id,
      Map<String, String> position,
      boolean reloads,
      Map<String, String> newMarks,
      String lost) {
    // A skip or replay must not confirm the reload.
    SourcePoint.Subject of = hasUnconfirmedReload() ? null : subject;
    return new SourcePosition(
        id,
        Instant.now().truncatedTo(ChronoUnit.MILLIS),
        subject.prefix(),
        subject.input(),
        new SourcePoint(nextStep(), new TreeMap<>(position), reloads, of, List.of()),
        readingMarks(() -> marks.plus(spec.name(), nextStep(), newMarks)),
        null,
        lost);
  }

  private void reach(SourcePosition position) {
    marks.close();
    marks = new SourceMarks(store.storage(), position.marks());
    at = position;
    start = position.point();
    rewinds = false;
    disorder = Optional.empty();
    choice = choice();
    hasMoved = true;
  }

  /** A source that names no input keeps the one that it has had, also when the job gets more. */
  private Optional<String> inputOf(ConnectorSpec source) {
    return source.tables().stream()
        .findFirst()
        .or(() -> store.sources().peek(source.name()).map(SourcePosition::input));
  }

  private boolean isSet(String option) {
    return Boolean.parseBoolean(spec.options().get(option));
  }

  private String newId() {
    return rewinds || choice == Resume.SKIP ? order.batchOf(spec) : freshId();
  }

  private String freshId() {
    return SourceMove.idPrefixOf(spec.name()) + Folders.uniqueName(nextStep());
  }

  private SourcePoint point() {
    return at == null ? SourcePoint.START : at.point();
  }

  private SourcePoint reflected() {
    return at == null || at.paused() == null ? point() : at.paused();
  }

  private List<Segment> segments() {
    return at == null ? List.of() : at.marks();
  }
}
