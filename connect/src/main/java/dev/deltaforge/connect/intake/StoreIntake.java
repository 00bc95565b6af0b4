package dev.deltaforge.connect.intake;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.connect.SyncOrder;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.LocalFile;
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
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts one read's batches, each from the position at which the one before it ended. */
final class StoreIntake implements Intake, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreIntake.class);
  private static final int LONGEST_POSITION = 16_000;

  private final Sources sources;
  private final Store store;
  private final ConnectorSpec spec;
  private final String prefix;
  private final Runnable checkWanted;
  private final Input<?> input;
  private final SyncOrder order;
  private Resume choice;
  private boolean hasMoved;

  /** Is null before the source's first batch. */
  private SourcePosition at;

  private SourceMarks marks;

  StoreIntake(
      Sources sources, ConnectorSpec spec, String prefix, SyncOrder order, Runnable checkWanted) {
    this.sources = sources;
    this.store = sources.store();
    this.spec = spec;
    this.prefix = prefix;
    this.order = order;
    this.checkWanted = checkWanted;
    at = store.sources().of(spec.name()).orElse(null);
    input = sources.job().get().input(inputOf(spec));
    marks = new SourceMarks(store.storage(), at == null ? List.of() : at.marks());
  }

  /** Carries out the operator's choice, or throws if the source cannot go on without one. */
  void resume() {
    choice = order.choice();
    if (choice != Resume.NONE && store.acceptedAs(idOfOrder()).isPresent()) {
      choice = Resume.NONE;
    }
    if (choice == Resume.RELOAD) {
      moveAlone(new SourcePoint(nextStep(), Map.of(), true), marksOfNothing());
    } else if (at != null && !(at.prefix().equals(prefix) && at.input().equals(input.name()))) {
      throw lost("an earlier source of that name had another input, or another kind of URL");
    } else if (at != null && at.paused() != null) {
      Resume answer = choice;
      choice = Resume.NONE;
      endPause(answer, at.paused());
    } else if (choice == Resume.REPLAY || choice == Resume.SKIP) {
      // A late copy must not end the next pause.
      order.spend();
      choice = Resume.NONE;
    }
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
  public Map<String, String> position() {
    return Map.copyOf(point().position());
  }

  @Override
  public Optional<String> mark(String key) {
    return readingMarks(() -> marks.get(key));
  }

  @Override
  public Resume choice() {
    return choice;
  }

  @Override
  public boolean reloads() {
    return point().reloads();
  }

  @Override
  public void accept(SourceBatch batch) throws IOException {
    checkWanted.run();
    Sources.require(
        batch.position().toString().length() <= LONGEST_POSITION,
        "A source's position is too long. Use marks.");
    if (batch.lines() == null) {
      accept(batch, batch.files());
      return;
    }
    Path spool = Files.createTempFile("deltaforge-source-", ".jsonl");
    try {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(spool), 1 << 16)) {
        batch.lines().writeTo(out);
      }
      accept(batch, List.of(new LocalFile(spool.toString())));
    } catch (DeltaForgeException e) {
      String records =
          "the records from %s to %s"
              .formatted(new TreeMap<>(position()), new TreeMap<>(batch.position()));
      throw new DeltaForgeException(e.code(), e.getMessage().replace(spool.toString(), records), e);
    } finally {
      Files.deleteIfExists(spool);
    }
  }

  @Override
  public DeltaForgeException lost(String reason) {
    return new DeltaForgeException(
        ErrorCode.EXPIRED,
        "The source '%s' has lost its position: %s. Nothing was skipped. `source sync --reload` takes everything again."
            .formatted(spec.name(), reason));
  }

  @Override
  public void close() {
    marks.close();
  }

  private void accept(SourceBatch batch, List<FileSource> files) {
    String id = newId();
    store.backlog().admit(id);
    var submission =
        new Submission(
            id,
            Optional.of(input.name()),
            kindOf(batch),
            batch.lines() != null || isSet(Sources.IGNORE_TABLE_LOG));
    var point = new SourcePoint(nextStep(), new TreeMap<>(batch.position()), false);
    var move = new AtomicReference<SourceMove>();
    BiFunction<Batch, List<ParsedFile>, Batch> whenRead =
        (read, parsed) -> {
          Map<String, String> newMarks = new HashMap<>(batch.marks());
          newMarks.putAll(batch.whenRead().marksFor(checksumsOf(files, parsed)));
          checkWanted.run();
          move.set(
              moveTo(
                  id, point, readingMarks(() -> marks.plus(spec.name(), point.step(), newMarks))));
          return read.moving(move.get());
        };
    boolean isShared = files.stream().allMatch(StoredFile.class::isInstance);
    Submitted done =
        sources
            .ingest()
            .get()
            .submitOnce(
                submission, files, isShared ? sources.workers().get() : Optional.empty(), whenRead);
    done.warnings().forEach(warning -> LOG.warn("Batch '{}': {}", id, warning.text()));
    if (!done.lost().isEmpty() || done.refetch().count() > 0) {
      LOG.warn(
          "Batch '{}' has fetches that gave no page: {}. {} URLs should be fetched again: {}",
          id,
          done.lost(),
          done.refetch().count(),
          done.refetch().urls().stream().limit(100).toList());
    }
    reach(move.get().to());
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

  private Submission.Kind kindOf(SourceBatch batch) {
    if (!batch.snapshot()) {
      return isSet(Sources.SKIP_REVISITS)
          ? Submission.Kind.CHANGES_SKIPPING_REVISITS
          : Submission.Kind.CHANGES;
    }
    for (Registry.Entry entry : store.consumers().registry().connectors().values()) {
      ConnectorSpec other = entry.spec();
      Sources.require(
          other.kind() != spec.kind()
              || other.name().equals(spec.name())
              || !inputOf(other).orElse(input.name()).equals(input.name()),
          "To reload '%s' would delete what the source '%s' has put in the input '%s'. Remove that source first, then add it again and reload it."
              .formatted(spec.name(), other.name(), input.name()));
    }
    return point().reloads() ? Submission.Kind.CONFIRMED_SNAPSHOT : Submission.Kind.SNAPSHOT;
  }

  private void endPause(Resume answer, SourcePoint reflected) {
    boolean isKnown = !reflected.equals(SourcePoint.UNKNOWN);
    if (answer == Resume.SKIP) {
      moveAlone(new SourcePoint(nextStep(), point().position(), point().reloads()), at.marks());
    } else if (!isKnown) {
      throw lost("a restore left some of its batches out, and only --skip goes on without them");
    } else {
      Sources.require(
          answer == Resume.REPLAY,
          "A rollback has paused the source '%s'. `source sync --replay` takes again what was undone, and `source sync --skip` goes on without it."
              .formatted(spec.name()));
      moveAlone(
          new SourcePoint(nextStep(), reflected.position(), reflected.reloads()),
          readingMarks(() -> marks.rewound(spec.name(), nextStep(), reflected.step())));
    }
  }

  /** Keeps the marks' history for a later rollback, unless their loss is the reason to reload. */
  private List<Segment> marksOfNothing() {
    try {
      return marks.rewound(spec.name(), nextStep(), 0);
    } catch (DamagedFileException lost) {
      return List.of();
    }
  }

  private <T> T readingMarks(Supplier<T> read) {
    try {
      return read.get();
    } catch (DamagedFileException e) {
      throw lost("the store's file %s is missing or damaged".formatted(e.path()));
    }
  }

  private void moveAlone(SourcePoint point, List<Segment> segments) {
    SourceMove move = moveTo(idOfOrder(), point, segments);
    try (Upload upload = store.upload()) {
      upload.accept(move.alone(move.to().batch()));
    }
    choice = Resume.NONE;
    reach(move.to());
  }

  private SourceMove moveTo(String id, SourcePoint point, List<Segment> segments) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    return new SourceMove(
        spec.name(), at, new SourcePosition(id, now, prefix, input.name(), point, segments, null));
  }

  private void reach(SourcePosition position) {
    marks.close();
    marks = new SourceMarks(store.storage(), position.marks());
    at = position;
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

  /** The batch that carries out a choice has this id, so the store takes only one. */
  private String idOfOrder() {
    return SourceMove.idPrefixOf(spec.name()) + order.id();
  }

  private String newId() {
    return SourceMove.idPrefixOf(spec.name()) + Folders.uniqueName(nextStep());
  }

  private SourcePoint point() {
    return at == null ? SourcePoint.START : at.point();
  }

  private long nextStep() {
    return point().step() + 1;
  }
}
