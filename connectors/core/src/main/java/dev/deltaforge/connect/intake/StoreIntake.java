package dev.deltaforge.connect.intake;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.connect.SyncOrder;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.formats.ingest.RevisitAdvice;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.formats.source.TableRows;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.SyncRequest.Consent;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts one read's batches, each from the position at which the one before it ended. A replay or
 * reload is one batch, and gives up the old position only in that commit.
 */
final class StoreIntake implements Intake, AutoCloseable {
  private static final int URLS_IN_A_LINE = 100;
  private static final Logger LOG = LoggerFactory.getLogger(StoreIntake.class);
  private static final int LONGEST_POSITION = 24_000;
  private static final int LONGEST_REASON = 500;

  /** Format 7 had one of these marks while a replay or reload of many batches was under way. */
  private static final List<String> HALF_DONE = List.of("/owed", "/rewound");

  private final Sources sources;
  private final Store store;
  private final ConnectorSpec spec;
  private final SourcePoint.Subject subject;
  private final Runnable checkWanted;
  private final Input<?> input;
  private final SyncOrder order;
  private final boolean canSkip;
  private Resume choice;
  private boolean hasMoved;
  private List<String> waiting = List.of();

  /** Is null before the source's first batch. */
  private SourcePosition at;

  /** Where the next batch starts. It differs from that of {@link #at} in a replay or reload. */
  private SourcePoint start;

  /** What a replay or reload has given so far. Is null unless one is under way. */
  private JoinedBatch held;

  private SourceMarks marks;

  StoreIntake(
      Sources sources,
      ConnectorSpec spec,
      SourceProvider provider,
      SyncOrder order,
      Runnable checkWanted) {
    this.sources = sources;
    this.store = sources.store();
    this.spec = spec;
    this.order = order;
    this.checkWanted = checkWanted;
    at = store.sources().of(spec.name()).orElse(null);
    input = sources.ingest().get().jobsOf(inputOf(spec)).input();
    subject = new SourcePoint.Subject(provider.prefix(), input.name());
    canSkip = provider.canSkip();
    start = point();
    marks = new SourceMarks(store.storage(), segments());
  }

  /** Prepares what the operator has chosen, or throws if the source cannot go on without that. */
  void resume() {
    choice = order.choice();
    if (choice != Resume.NONE && order.hasBatchOf(spec)) {
      choice = Resume.NONE;
    }
    boolean isPaused = at != null && at.paused() != null;
    require(
        order.request().corrected().isEmpty()
            || choice == Resume.NONE
            || (subject.prefix().equals(FolderSource.PREFIX)
                && (isPaused || choice == Resume.RELOAD)),
        "--corrected is for a folder's reload, or its replay after a rollback. Nothing has changed.");
    if (choice == Resume.RELOAD) {
      startOver();
      return;
    } else if (at == null) {
      return;
    }
    Resume answer = isConfirmed(Consent.CHANGED) ? Resume.NONE : choice;
    if (at.lost() != null) {
      throw mismatch(at.lost());
    } else if ((answer != Resume.SKIP || !canSkip) && SourcePoint.UNKNOWN.equals(at.paused())) {
      throw mismatch(
          "a restore left out batches that it rests on"
              + (canSkip ? ", and only --skip goes on without them" : ""));
    } else if (answer == Resume.REPLAY && isPaused) {
      replay();
    } else if (!isOwn(at.point())) {
      throw mismatch("an earlier source of that name had another input, or another kind of URL");
    } else if (isPaused) {
      require(
          answer == Resume.SKIP && canSkip,
          "A rollback, a salvage or another source's reload has paused the source '%s'. `source sync --replay` takes again what was undone%s."
              .formatted(
                  spec.name(),
                  canSkip
                      ? ", and `source sync --skip` goes on without it"
                      : ". This source cannot skip, so correct its table first"));
      moveAlone(
          order.batchOf(spec),
          SkippedRollback.pointAfter(at).position(),
          () -> SkippedRollback.marksOf(at));
    }
    if (!reloads()
        && (start.reloads() || HALF_DONE.stream().anyMatch(it -> mark(it).isPresent()))) {
      throw mismatch("an earlier release did not finish its replay or reload");
    } else if (!canSkip && mark(SkippedRollback.MARK).isPresent()) {
      throw mismatch("its input differs from its table since a --skip under an earlier release");
    }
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
  public int schemaVersion() {
    return Schemas.in(store).of(input).number();
  }

  @Override
  public Optional<Integer> inheritedSchemaAt(Map<String, String> position) {
    if (!SourcePoint.precedesFilledSchema(position)) {
      return Optional.empty();
    }
    // This read may come before any process has looked at the waiting deployment.
    sources.settle().run();
    return Optional.of(Schemas.in(store).inheritedBy(input.name()));
  }

  @Override
  public Optional<Shape.Struct> fieldsOf(int schemaVersion) {
    return Schemas.in(store).of(input).lastingFieldsOf(schemaVersion);
  }

  /** A batch may have been parsed in any version after the one that its read began in. */
  @Override
  public boolean hasGainedFieldsSince(int since) {
    InputSchema schema = Schemas.in(store).of(input);
    return !schema.has(since)
        || !IntStream.range(since, schema.number())
            .filter(schema::has)
            .allMatch(schema::losesNothingIn);
  }

  @Override
  public void checkMayRetake(String reason) {
    if (hasSkipped()) {
      throw mismatch(reason + ", and to fill that in would bring back any rows that were skipped");
    } else if (!isOnlyWriter()) {
      confirm(
          Consent.OVERWRITE,
          Character.toUpperCase(reason.charAt(0))
              + reason.substring(1)
              + ", and to fill that in it takes all rows again, over any changes by the input's other writers");
    } else if (history().hasQuarantine()) {
      confirm(
          Consent.OVERWRITE,
          "Records of '%s' were quarantined by hand. But %s, and to fill that in it takes all rows again, so those may return. Note what `quarantined` lists, to quarantine it again"
              .formatted(input.name(), reason));
    }
  }

  @Override
  public void checkMayBegin() {
    require(
        reloads() || isConfirmed(Consent.OVERWRITE) || !mayHaveRecords(),
        "The input '%s' may have records that the table lacks, so the source '%s' has taken nothing. `source sync --reload` makes the input equal to the table. To keep those records beside the table's, use `source sync --replay --confirm overwrite`."
            .formatted(input.name(), spec.name()));
  }

  @Override
  public boolean mayHaveRecords() {
    return sources.ingest().get().mayHaveRecords(input);
  }

  @Override
  public boolean isOnlyWriter() {
    return history().otherBatch().isEmpty();
  }

  @Override
  public Map<String, String> position() {
    return Map.copyOf(held == null ? start.position() : held.position());
  }

  @Override
  public long nextStep() {
    return point().step() + 1;
  }

  @Override
  public Optional<String> mark(String key) {
    return held != null && held.marks().containsKey(key)
        ? Optional.of(held.marks().get(key)).filter(it -> !it.isEmpty())
        : readingMarks(() -> marks.get(key));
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
    return isConfirmed(Consent.CHANGED) ? choice : Resume.NONE;
  }

  @Override
  public boolean reloads() {
    return held != null && start.step() == 0 && start.reloads();
  }

  @Override
  public Optional<Rewind> rewind() {
    if (held == null) {
      return Optional.empty();
    }
    List<String> corrected = order.request().corrected();
    if (at == null || !at.prefix().equals(subject.prefix())) {
      return Optional.of(new Rewind(start.step(), Map.of(), Map.of(), false, List.of(), corrected));
    }
    return Optional.of(
        new Rewind(
            start.step(),
            point().position(),
            isOwn(reflected()) ? reflected().position() : Map.of(),
            at.lost() != null,
            reloads() ? readingMarks(() -> SkippedRollback.upTo(point().step(), marks)) : List.of(),
            corrected));
  }

  @Override
  public boolean followsSalvage() {
    return at != null && at.salvaged() != null;
  }

  @Override
  public void endRewind() {
    if (held != null) {
      try (JoinedBatch whole = held) {
        commit(whole);
      }
    }
  }

  @Override
  public void confirm(Consent consent, String why) {
    if (isConfirmed(consent)) {
      return;
    }
    SyncRequest asked =
        choice == Resume.RELOAD || choice == Resume.REPLAY
            ? order.request()
            : SyncRequest.of(Resume.REPLAY);
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "The source '%s' needs your consent, so nothing has changed. `source sync --%s%s` goes on %s. %s."
            .formatted(
                spec.name(),
                asked.choice().flag(),
                asked.confirming(consent).confirmed().stream()
                    .map(it -> " --confirm " + it.word())
                    .collect(Collectors.joining()),
                consent == Consent.MISSING
                    ? "with the rest, which may leave older values in the input"
                    : "all the same",
                why));
  }

  @Override
  public boolean hasSkipped() {
    return mark(SkippedRollback.MARK).isPresent() || history().mayHaveUnmarkedSkip();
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
    require(
        batch.position().toString().length() <= LONGEST_POSITION,
        "A source's position is too long. Use marks.");
    if (held != null) {
      held.add(batch);
      return;
    }
    try (var single = new JoinedBatch(position())) {
      single.add(batch);
      commit(single);
    }
  }

  @Override
  public void note(Map<String, String> position, Map<String, String> newMarks) {
    if (held != null) {
      throw new IllegalStateException("A replay or reload saves its marks with its batch.");
    }
    Map<String, String> all = new HashMap<>(newMarks);
    all.put(SkippedRollback.NOTE, Long.toString(nextStep()));
    moveWithoutBatch(position, all, null);
  }

  @Override
  public DeltaForgeException lost(String reason) {
    if (at != null && held == null) {
      moveWithoutBatch(
          position(), Map.of(), reason.substring(0, Math.min(reason.length(), LONGEST_REASON)));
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
    if (held != null) {
      held.close();
    }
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

  private void commit(JoinedBatch batch) {
    String id = held == null ? freshId() : order.batchOf(spec);
    requireRoom(id);
    if (batch.isEmpty()) {
      moveAlone(id, batch.position(), () -> batch.marksFor(Map.of()));
      return;
    }
    Precondition condition = Precondition.NONE;
    if ((held != null || batch.isSnapshot()) && !isConfirmed(Consent.OVERWRITE)) {
      condition = new NothingIsUndone(batch.isSnapshot());
      condition.check();
    }
    List<FileSource> files = batch.files();
    var submission =
        new Submission(
            id,
            Optional.of(input.name()),
            kindOf(batch),
            batch.hasOnlyLines() || isSet(Sources.IGNORE_TABLE_LOG));
    var move = new AtomicReference<SourceMove>();
    BiFunction<Batch, List<ParsedFile>, Batch> whenRead =
        (read, parsed) -> {
          long fence = beginLastChecks();
          Map<String, String> newMarks = batch.marksFor(checksumsOf(files, parsed));
          checkTies(batch, parsed);
          move.set(
              new SourceMove(
                  spec.name(),
                  at,
                  next(id, now(), batch.position(), newMarks, null),
                  read.snapshot() ? store.sources().sharing(spec.name(), input.name()) : List.of(),
                  fence,
                  batch.fileNames()));
          return read.moving(move.get());
        };
    Submitted done;
    try {
      done =
          sources
              .ingest()
              .get()
              .submitOnce(submission, files, workersFor(files), condition, whenRead);
    } catch (BatchRefusedException e) {
      throw batch.explained(
          RevisitAdvice.forASource(e, files.stream().map(FileSource::name).toList()));
    } catch (DeltaForgeException e) {
      throw batch.explained(e);
    }
    reach(move.get().to());
    warn(id, done);
  }

  private void checkTies(JoinedBatch batch, List<ParsedFile> parsed) {
    Map<String, ParsedFile> byName = new HashMap<>();
    for (int i = 0; i < parsed.size(); i++) {
      byName.put(batch.files().get(i).name(), parsed.get(i));
    }
    for (List<String> names : batch.ties()) {
      List<ParsedFile> tied = names.stream().map(byName::get).toList();
      new TiedFiles(store.storage(), input.keyShape(), names, tied).check();
    }
  }

  /** That the records which come again undo nobody's, also if a batch comes meanwhile. */
  private final class NothingIsUndone implements Precondition {
    private final boolean isSnapshot;
    private volatile long checked;

    NothingIsUndone(boolean isSnapshot) {
      this.isSnapshot = isSnapshot;
    }

    @Override
    public void check() {
      InputHistory history = history();
      history
          .otherBatch()
          .ifPresent(
              id ->
                  confirm(
                      Consent.OVERWRITE,
                      "The input '%s' has another writer, as of the batch '%s', and this would %s"
                          .formatted(
                              input.name(),
                              id,
                              isSnapshot
                                  ? "delete that writer's records, and pause it if it is a source"
                                  : "undo that writer's changes to the same keys")));
      if (history.mayHaveUnmarkedSkip() && !isSnapshot) {
        confirm(
            Consent.OVERWRITE,
            "If records were skipped after a rollback under an earlier release, it cannot leave them out again");
      }
      // A table has one line for each key, which leaves the same record quarantined.
      if (history.hasQuarantine() && reloads() && !subject.prefix().equals(TableSource.PREFIX)) {
        confirm(
            Consent.OVERWRITE,
            "Records of '%s' were quarantined by hand, and one returns if its key has had another value. Note what `quarantined` lists, to quarantine it again"
                .formatted(input.name()));
      }
      checked = history.batches();
    }

    @Override
    public boolean holdsAfter(long logged, List<Batch> sameEntry) {
      return (logged == checked || store.receiptsOf(input.name(), checked).findAny().isEmpty())
          && Batch.byInput(sameEntry).stream().noneMatch(it -> it.input().equals(input.name()));
    }
  }

  private boolean isConfirmed(Consent consent) {
    return choice != Resume.NONE && order.request().confirmed().contains(consent);
  }

  private InputHistory history() {
    return new InputHistory(store, spec.name(), input.name());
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
    return files.stream().allMatch(it -> it instanceof StoredFile || it instanceof TableRows)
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

  private Submission.Kind kindOf(JoinedBatch batch) {
    if (!batch.isSnapshot()) {
      return kindOfChanges();
    }
    if (!reloads()) {
      return Submission.Kind.SNAPSHOT;
    }
    return isConfirmed(Consent.RESET_ORDER)
        ? Submission.Kind.CONFIRMED_RESET
        : Submission.Kind.CONFIRMED_SNAPSHOT;
  }

  private void replay() {
    SourcePoint from = readingMarks(() -> SkippedRollback.past(at.paused(), marks));
    if (from.step() == 0 || isOwn(from)) {
      rewindTo(from, segments());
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
  }

  private void rewindTo(SourcePoint point, List<Segment> segments) {
    marks.close();
    marks = new SourceMarks(store.storage(), segments, point.step());
    start = point;
    held = new JoinedBatch(point.position());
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

  /** Accepts a batch without records, so that the next version has the position. */
  private void moveAlone(
      String id, Map<String, String> position, Supplier<Map<String, String>> checkedMarks) {
    long fence = beginLastChecks();
    SourcePosition to = next(id, now(), position, checkedMarks.get(), null);
    try (Upload upload = store.upload()) {
      upload.accept(new SourceMove(spec.name(), at, to, List.of(), fence).alone(id));
    }
    reach(to);
  }

  private void moveWithoutBatch(
      Map<String, String> position, Map<String, String> newMarks, String lost) {
    long fence = beginLastChecks();
    SourcePosition to =
        at == null
            ? next(freshId(), now(), position, newMarks, lost)
            : next(at.batch(), at.at(), position, newMarks, lost).with(at.salvaged());
    if (!store.sources().note(new SourceMove(spec.name(), at, to, List.of(), fence))) {
      store.succession().requireCurrent();
      throw new DeltaForgeException(ErrorCode.LOST_RACE, "Another process has moved the source.");
    }
    reach(to);
  }

  private SourcePosition next(
      String id,
      Instant time,
      Map<String, String> position,
      Map<String, String> newMarks,
      String lost) {
    // A skip must not hide that an earlier release left a reload unfinished.
    boolean isUnfinished = held == null && start.reloads();
    return new SourcePosition(
        id,
        time,
        subject.prefix(),
        subject.input(),
        new SourcePoint(nextStep(), new TreeMap<>(position), isUnfinished, subject, List.of()),
        readingMarks(() -> marks.plus(spec.name(), nextStep(), newMarks)),
        null,
        lost);
  }

  private static Instant now() {
    return Instant.now().truncatedTo(ChronoUnit.MILLIS);
  }

  private void reach(SourcePosition position) {
    marks.close();
    marks = new SourceMarks(store.storage(), position.marks());
    at = position;
    start = position.point();
    held = null;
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
