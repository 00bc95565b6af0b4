package dev.deltaforge.lifecycle.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.graph.Check;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.input.SalvagedNoise;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.formats.export.ReadableLines;
import dev.deltaforge.formats.export.ReadableRecords;
import dev.deltaforge.lifecycle.check.Checks;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.costly.SavedAnswers;
import dev.deltaforge.lifecycle.deploy.DeploymentCatchUp;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.NoisyQuarantines;
import dev.deltaforge.lifecycle.quarantine.NoisyQuarantines.Outcome;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.BatchLogComparison;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.text.RowJson;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Lists what a restored store lacks of an old one that cannot be copied, and writes out what is
 * readable of it. The operator sends it all again, as ordinary batches.
 */
public record Salvage(Store old, Store restored, Path folder) {
  /** Has the {@link Report}, and is written last. */
  public static final String REPORT = "resend.json";

  private static final String NO_LINES = "end-of-records.jsonl";

  /** In a restored store, tells the folder by which it has taken over. */
  private static final String TOKEN = "salvaged-steps";

  /**
   * What to do again on the restored store.
   *
   * @param changes of job and connectors, which come first
   * @param unnamed how many batches besides {@code batches} have lost even their ids
   * @param records of the old store's newest readable version, if the restored one is behind that
   * @param steps all of the above as commands and tasks, in order. No other run may come between
   *     them
   */
  public record Report(
      List<String> changes,
      long unnamed,
      List<Lacking> batches,
      List<Records> records,
      List<ResendSteps.Step> steps) {}

  /**
   * A batch to send again.
   *
   * @param options those of {@code submit} that it had
   * @param files by input, its lines. Empty if it has none, or only its producer has them all
   * @param withoutRevisits in place of {@code files}, the other lines of a batch that had revisits
   * @param returnsTo for a rollback, the id of the last batch that it kept. Null if that is lost,
   *     or it kept none
   */
  public record Lacking(
      String id,
      String kind,
      List<String> inputs,
      List<String> options,
      Map<String, String> files,
      Map<String, String> withoutRevisits,
      String returnsTo) {}

  /**
   * The readable records of an input, the quarantined ones too, and its deletes.
   *
   * @param lostKeys the file of the keys whose records are damaged
   * @param lostPartitions those that have damaged rows
   * @param doubtfulPartitions those of them in which further keys may be lost
   */
  public record Records(
      String input,
      String file,
      String lostKeys,
      List<Integer> lostPartitions,
      List<Integer> doubtfulPartitions) {}

  /** A state whose inputs are the result of the batches up to a number. */
  private record Base(State state, long upTo) {}

  /**
   * Notes that a folder has the salvage of a sealed store, unlike a rehearsal's. The folder of a
   * takeover that was cut short then no longer counts, since its steps have other ids.
   */
  static void markAsFinal(Path folder, Store restored) {
    byte[] token = ResendSteps.newId().getBytes(UTF_8);
    try (Storage storage = Storage.at(folder.toString())) {
      storage.putIfAbsent(markOf(token), new byte[0]);
    }
    restored.storage().deleteForReuse(TOKEN);
    restored.storage().putIfAbsent(TOKEN, EntryFile.encode(0, 0, token, new byte[0]));
  }

  /** Returns the report in a folder, if it is that by which this store has taken over. */
  public static Optional<Report> finalReportIn(Path folder, Store restored) throws IOException {
    byte[] token;
    try (EntryFile file = new EntryFile(restored.storage(), TOKEN, 0)) {
      token = file.summary();
    } catch (DamagedFileException noTakeoverOrLost) {
      return Optional.empty();
    }
    return Files.exists(folder.resolve(markOf(token)))
        ? Optional.of(Json.WIRE.read(Files.readAllBytes(folder.resolve(REPORT)), Report.class))
        : Optional.empty();
  }

  private static String markOf(byte[] token) {
    return ".for-" + UUID.nameUUIDFromBytes(token);
  }

  /** Makes the folder, or throws if it holds anything. */
  static void prepare(Path folder) {
    try (Storage storage = Storage.at(folder.toString())) {
      storage.prepare("");
      Usage.require(
          storage.list("").isEmpty(),
          "%s is not empty. Nothing was changed. Give --salvage an empty folder."
              .formatted(folder));
    }
  }

  Report run() {
    try (Storage storage = Storage.at(folder.toString())) {
      Privacy.protect(storage);
    }
    List<String> changes = new ArrayList<>();
    Divergence.findLackingChanges(old, restored, changes::add);
    // The old store may still be served, and a position must not be ahead of what is salvaged.
    Map<String, SourcePosition> positions =
        Damage.unlessDamaged(old.sources()::all).orElse(Map.of());
    Map<String, Batch> logged = new HashMap<>();
    old.history().logged().forEach(it -> logged.put(it.id(), it));
    long unnamed = 0;
    List<Receipt> receipts =
        Damage.unlessDamaged(() -> Divergence.lacking(old, restored)).orElse(null);
    if (receipts == null) {
      long after = Math.max(old.history().lastArchived(), restored.accepted());
      unnamed = after - restored.accepted();
      receipts = Divergence.sentAmong(old.receiptsAfter(after));
    }
    ResendSteps steps = new ResendSteps(restored.storage().location());
    new DeploymentCatchUp(old, restored).steps().forEach(steps::task);
    Divergence.findLackingConnectors(old, restored, it -> steps.task("Repeat %s.".formatted(it)));
    List<Records> records = new ArrayList<>();
    NavigableMap<Long, Receipt> toSend = new TreeMap<>();
    receipts.forEach(it -> toSend.put(it.number(), it));
    Optional<Base> base = Damage.unlessDamaged(() -> base(toSend, Long.MAX_VALUE).orElse(null));
    Optional<Version> head = Damage.unlessDamaged(old::head);
    long covered =
        base.filter(it -> writeRecords(it.state, records, steps)).map(Base::upTo).orElse(0L);
    boolean hasUnnamed = unnamed > 0 && restored.accepted() + unnamed > covered;
    if (hasUnnamed) {
      steps.task(
          "Send again the %,d batches after the backup whose ids are lost.".formatted(unnamed));
    }
    NavigableMap<Long, Lacking> batches = new TreeMap<>();
    toSend.values().stream()
        // The sources get their positions apart from the batches.
        .filter(it -> !it.content().equals(SourceMove.ALONE))
        .forEach(it -> batches.put(it.number(), lacking(it, logged.get(it.id()))));
    boolean areSourcesBehind = hasLostSourcesAtTheEnd(receipts, covered);
    if (covered <= old.accepted() && records.stream().anyMatch(ResendSteps::lacksSome)) {
      // The last published changes do no harm a second time, and may have what is lost.
      for (var last : batches.headMap(covered, true).descendingMap().entrySet()) {
        if (last.getValue().files.isEmpty()
            || !last.getValue().kind.equals(Batch.Kind.CHANGES.toString())) {
          break;
        }
        covered = last.getKey() - 1;
      }
    }
    hasUnnamed |=
        areSourcesBehind
            || toSend.tailMap(covered, false).values().stream().anyMatch(Receipt::holdsOnlyPlace);
    var sources =
        new OvertakenSources(
            old,
            restored,
            withLostRollbacks(positions, receipts),
            records,
            batches,
            covered,
            hasUnnamed,
            areSourcesBehind,
            logged);
    long lastCovered = covered;
    List<Receipt> settled =
        Stream.of(
                places(restored.accepted(), Math.min(covered, restored.accepted() + unnamed)),
                receipts.stream(),
                // A log that has lost its end stops short of the newest version.
                places(Math.max(restored.accepted(), old.accepted()), covered))
            .flatMap(it -> it)
            .filter(it -> it.number() <= lastCovered || !toSend.containsKey(it.number()))
            .filter(it -> !it.content().equals(SourceMove.ALONE))
            .toList();
    List<Receipt> named = withLostIds(settled, steps);
    spendIds(sources.ofProducers(named), steps);
    if (old.history().hasLostEntries()
        && Stream.concat(receipts.stream(), named.stream())
            .anyMatch(it -> it.id().startsWith(ResendSteps.ID_PREFIX))) {
      steps.task(
          "Have the producers repeat no batch that they sent before the earlier salvage. A lost entry may have had its id, so a repeat would count again and undo later batches.");
    }
    announceNoise(base, steps);
    long published = Math.max(covered, head.map(Version::inputVersion).orElse(0L));
    // Nothing says at which batch a damaged version ended.
    List<Long> ends = new ArrayList<>(List.of(published));
    if (head.isEmpty() && hasChecks()) {
      ends.addAll(batches.tailMap(covered, false).keySet());
    }
    Map<String, Long> held =
        head.isEmpty()
                && (ends.stream().anyMatch(sources::areDividedAt)
                    || batches.tailMap(covered, false).values().stream()
                        .anyMatch(sources::isLeftToASource))
            ? sizesOfHoldsAfter(base)
            : Map.of();
    if (base.isPresent()) {
      passOnWhatNoBatchBrings(base.get(), head, held);
    } else if (!held.isEmpty()) {
      Checks.salvage(State.EMPTY, List.of(), held, /* isNewest= */ false, restored);
    }
    boolean lacksSizes =
        head.isEmpty()
            && hasCheck(it -> it instanceof Check.ShrinksAtMost && !held.containsKey(it.table()))
            && (ends.stream().anyMatch(sources::areDividedAt)
                || batches.tailMap(covered, false).descendingMap().values().stream()
                    .skip(1)
                    .anyMatch(sources::isLeftToASource));
    if (lacksSizes) {
      Checks.salvageWithoutSizes(held, restored);
      steps.task(
          "A check will hold the last run, since only the damaged version had the tables' sizes. Approve it if its sizes are right.");
    }
    // So the checks judge the later batches by the old store's tables, and not by the backup's.
    Set<Long> afterRuns = new TreeSet<>();
    if (held.isEmpty() && !lacksSizes && hasChecks()) {
      ends.stream()
          .map(it -> batches.higherKey(sources.areDividedAt(it) ? lastCovered : it))
          .filter(it -> it != null && (!records.isEmpty() || batches.lowerKey(it) != null))
          .forEach(afterRuns::add);
    }
    if (head.isEmpty() && !afterRuns.isEmpty()) {
      steps.task(
          "Runs come between the next batches, since the old store's newest version is damaged. If any but the last run is held or fails on a record, approve nothing yet, and go on.");
    }
    Map<String, Optional<NoisyQuarantines>> noisy = new TreeMap<>();
    for (var numbered : batches.tailMap(covered, false).entrySet()) {
      if (afterRuns.contains(numbered.getKey())) {
        steps.run(false);
      }
      Lacking batch = numbered.getValue();
      if (toSend.get(numbered.getKey()).holdsOnlyPlace()) {
        steps.task(
            "Repeat batch %d of the old store, whose id is lost, if a receipt had that input version."
                .formatted(numbered.getKey()));
        continue;
      } else if (sources.isLeftToASource(batch)) {
        continue;
      }
      Batch own = logged.get(batch.id);
      Optional<JobCode> job =
          own != null && own.kind().namesRecords() ? jobOf(own.input()) : Optional.empty();
      job.ifPresentOrElse(
          it -> steps.operation(own, numbered.getKey(), new Quarantines(old, it)),
          () ->
              steps.batch(
                  batch,
                  idForFiles(batch, toSend.get(numbered.getKey()), own, sources),
                  outcomesOf(own, numbered.getKey(), noisy)));
    }
    noisy.forEach(
        (input, known) -> {
          if (known.isEmpty()) {
            steps.task(
                "Lines of '%s' that were noise may have ended or kept other quarantines than they do now. Check what `quarantined` lists after the last step."
                    .formatted(input));
          }
        });
    if (old.history().hasLostLastEntry()) {
      steps.task(
          "The last entry of the old store's log is lost, and may have had further batches. Repeat every one whose receipt had an input version above %d."
              .formatted(old.accepted()));
    } else if (old.history().hasLostVersionAfter(restored)
        || published > Math.max(covered, old.accepted())) {
      steps.task(
          "The old store's newest version is damaged, and may have had batches that its log has lost. Repeat any whose receipt had an input version above %d."
              .formatted(Math.max(covered, old.accepted())));
    }
    sources.settle(steps);
    steps.run(records.isEmpty() && needsVersionWithoutBatches());
    batches.keySet().removeIf(it -> toSend.get(it).holdsOnlyPlace());
    unnamed += receipts.stream().filter(Receipt::holdsOnlyPlace).count();
    var report = new Report(changes, unnamed, List.copyOf(batches.values()), records, steps.all());
    try (Storage storage = Storage.at(folder.toString())) {
      storage.putIfAbsent(REPORT, Json.WIRE.write(report));
    }
    return report;
  }

  /** {@code noisy} has the inputs with noise so far, and nothing for those that met damage. */
  private Map<String, List<Outcome>> outcomesOf(
      Batch batch, long number, Map<String, Optional<NoisyQuarantines>> noisy) {
    Map<String, List<Outcome>> outcomes = new TreeMap<>();
    for (Batch share : Batch.byInput(Stream.ofNullable(batch).toList())) {
      String name = share.input();
      JobCode job = share.parts().isEmpty() ? null : jobOf(name).orElse(null);
      Input<?> input = job == null ? null : job.input(Optional.of(name));
      if (input != null && input.reading().isPresent()) {
        Supplier<NoisyQuarantines> read =
            () -> new NoisyQuarantines(new Quarantines(old, job), input);
        noisy
            .computeIfAbsent(name, first -> Damage.unlessDamaged(read))
            .flatMap(it -> Damage.unlessDamaged(() -> it.of(number, share)))
            .ifPresentOrElse(it -> outcomes.put(name, it), () -> noisy.put(name, Optional.empty()));
      }
    }
    return outcomes;
  }

  /** Returns whether the records may stand for a source's batch in the log's lost last entries. */
  private boolean hasLostSourcesAtTheEnd(List<Receipt> receipts, long covered) {
    if (covered <= old.accepted() && !old.history().hasLostLastEntry()) {
      return false;
    }
    long named = lastNamed(receipts);
    Map<Long, String> ids = idsInVersionsAfter(named);
    return LongStream.rangeClosed(named + 1, covered)
        .mapToObj(ids::get)
        .anyMatch(id -> id == null || id.startsWith(SourceMove.ID_PREFIX));
  }

  private long lastNamed(List<Receipt> receipts) {
    return receipts.stream()
        .filter(it -> !it.holdsOnlyPlace())
        .mapToLong(Receipt::number)
        .reduce(restored.accepted(), Math::max);
  }

  /** A version beyond the log's end still says where a rollback has paused the sources. */
  private Map<String, SourcePosition> withLostRollbacks(
      Map<String, SourcePosition> positions, List<Receipt> receipts) {
    Map<String, SourcePoint> saved =
        newestReadableVersion()
            .filter(it -> it.inputVersion() > lastNamed(receipts))
            .map(SourcePoint::savedIn)
            .orElse(Map.of());
    Map<String, SourcePosition> all = new HashMap<>(positions);
    saved.forEach(
        (name, point) -> {
          if (!point.pausedAfter().isEmpty()) {
            all.computeIfPresent(
                name, (same, at) -> at.recorded().equals(point) ? at : at.pausedAt(point));
          }
        });
    return all;
  }

  private Optional<Version> newestReadableVersion() {
    return Damage.unlessDamaged(() -> old.history().readableVersions().findFirst().orElse(null));
  }

  /** Where no run can restore a damaged version's sizes, a hold on that version still has them. */
  private Map<String, Long> sizesOfHoldsAfter(Optional<Base> base) {
    long readable = newestReadableVersion().map(Version::number).orElse(0L);
    long upTo = base.map(Base::upTo).orElse(0L);
    return Damage.unlessDamaged(() -> new Holds(old).sizesJudgedAfter(readable, upTo))
        .orElse(Map.of());
  }

  private Map<Long, String> idsInVersionsAfter(long inputVersion) {
    return Damage.unlessDamaged(() -> old.history().idsInVersionsAfter(inputVersion))
        .orElse(Map.of());
  }

  private static Stream<Receipt> places(long after, long upTo) {
    return LongStream.rangeClosed(after + 1, upTo).mapToObj(it -> Receipt.inPlaceOf("", it));
  }

  /** A version lists its batches' ids, unless they are many. Leaves out those that none has. */
  private List<Receipt> withLostIds(List<Receipt> receipts, ResendSteps steps) {
    List<Long> lost =
        receipts.stream().filter(Receipt::holdsOnlyPlace).map(Receipt::number).toList();
    if (lost.isEmpty()) {
      return receipts;
    }
    Map<Long, String> ids = idsInVersionsAfter(lost.get(0) - 1);
    var unknown =
        lost.stream().filter(it -> !ids.containsKey(it)).mapToLong(it -> it).summaryStatistics();
    if (unknown.getCount() > 0) {
      steps.task(
          "Have the producers repeat no batch that they sent to the old store, unless a step asks for it. The ids of %,d, from input version %d to %d, are lost, so a repeat would count again and undo later batches."
              .formatted(unknown.getCount(), unknown.getMin(), unknown.getMax()));
    }
    return Stream.concat(
            receipts.stream().filter(it -> !it.holdsOnlyPlace()),
            lost.stream().filter(ids::containsKey).map(it -> Receipt.inPlaceOf(ids.get(it), it)))
        .toList();
  }

  /**
   * The records stand for these batches, or a rollback undid them. So a producer's repeat of one
   * must not count again.
   */
  private void spendIds(List<Receipt> covered, ResendSteps steps) {
    Optional<String> input =
        new Deployments(old).inputs().stream().filter(this::isAccepted).findFirst();
    if (covered.isEmpty() || input.isEmpty()) {
      return;
    }
    String id = ResendSteps.newId();
    restored.history().expectSalvaged(covered, id);
    steps.signal(input.get(), emptyFile(), id);
  }

  /**
   * The files of a batch with noise have other lines than its producer has. So they get a new id,
   * and the producer's id keeps the old store's receipt.
   */
  private String idForFiles(Lacking batch, Receipt receipt, Batch own, OvertakenSources sources) {
    if (batch.files.isEmpty()
        || Batch.byInput(List.of(own)).stream().allMatch(it -> Part.noiseIn(it.parts()) == 0)
        || sources.ofProducers(List.of(receipt)).isEmpty()) {
      return batch.id;
    }
    String id = ResendSteps.newId();
    restored.history().expectSalvaged(List.of(receipt), id);
    return id;
  }

  /** The steps repeat only the last deployment, so the restored store may lay out fields anew. */
  private void announceNoise(Optional<Base> base, ResendSteps steps) {
    for (String name : new TreeSet<>(new Deployments(old).inputs())) {
      JobCode job = isAccepted(name) ? jobOf(name).orElse(null) : null;
      if (job == null || !InputFunction.of(job, name).mayHaveIgnoredNoise()) {
        continue;
      }
      Input<?> input = job.input(Optional.of(name));
      if (base.filter(it -> SalvagedNoise.isIn(name, it.state)).isPresent()
          || Damage.unlessDamaged(() -> Schemas.in(old).of(input).versions().size() > 1)
              .orElse(true)) {
        steps.signal(name, emptyFile(), SalvagedNoise.ID_PREFIX + UUID.randomUUID());
      }
    }
  }

  private Path emptyFile() {
    try (Storage storage = Storage.at(folder.toString())) {
      storage.putIfAbsent(NO_LINES, new byte[0]);
    }
    return folder.resolve(NO_LINES);
  }

  private void passOnWhatNoBatchBrings(Base base, Optional<Version> head, Map<String, Long> held) {
    // A base beyond the newest version is that of a pending rollback.
    List<Table> published =
        head.filter(it -> base.upTo <= it.inputVersion()).map(Version::tables).orElse(List.of());
    boolean isNewest = head.filter(it -> base.upTo == it.inputVersion()).isPresent();
    Checks.salvage(base.state, published, held, isNewest, restored);
    if (old.partitions() == restored.partitions()) {
      Damage.unlessDamaged(() -> Jobs.current(old))
          .ifPresent(job -> SavedAnswers.salvage(old, base.state, job, restored));
    }
  }

  private boolean hasChecks() {
    return hasCheck(any -> true);
  }

  private boolean hasCheck(Predicate<Check> kind) {
    return Stream.of(old, restored)
        .flatMap(it -> Damage.unlessDamaged(() -> Jobs.current(it).graph().checks()).stream())
        .flatMap(List::stream)
        .anyMatch(kind);
  }

  /** Returns whether readers may have seen a later version of the very input of the backup. */
  private boolean needsVersionWithoutBatches() {
    return restored.accepted() == restored.head().inputVersion()
        && Damage.unlessDamaged(old::head)
            .map(it -> it.number() > restored.head().number())
            .orElse(true);
  }

  /** A batch is written whole or not at all. Clean-up deletes the files of a published one. */
  private Lacking lacking(Receipt receipt, Batch logged) {
    Map<String, String> files = new TreeMap<>();
    var isPartial = new AtomicBoolean();
    if (logged != null && logged.operation() == null) {
      for (Batch share : Batch.byInput(List.of(logged))) {
        Path file = folder.resolve("batch-%s.%s.jsonl".formatted(receipt.number(), share.input()));
        files.put(share.input(), file.toString());
        Consumer<ReadableLines> work =
            lines -> {
              lines.writeParts(share.parts());
              isPartial.compareAndSet(false, lines.hasLeftOutRevisits());
            };
        if (!write(file, share.input(), work)) {
          files.values().forEach(it -> Path.of(it).toFile().delete());
          files.clear();
          break;
        }
      }
    }
    String kind = BatchLogComparison.kindOf(receipt).toString();
    return new Lacking(
        receipt.id(),
        kind,
        receipt.byInput().stream().map(Receipt::input).filter(it -> !it.isEmpty()).toList(),
        ResendSteps.optionsOf(receipt),
        isPartial.get() ? Map.of() : files,
        isPartial.get() ? files : Map.of(),
        RollbackTarget.of(receipt).flatMap(it -> idOf(it.inputVersion())).orElse(null));
  }

  private Optional<String> idOf(long number) {
    return Damage.unlessDamaged(() -> old.receiptsAfter(Math.max(0, number - 1)).findFirst())
        .flatMap(found -> found.filter(it -> it.number() == number && !it.holdsOnlyPlace()))
        .map(Receipt::id);
  }

  /**
   * Returns the latest readable state that the restored store will not reach by itself. That store
   * lacks the later versions, so it could repeat no rollback to one. If such a version is damaged,
   * the rollback and what it undid are taken out of {@code toSend}, and an earlier state serves.
   */
  private Optional<Base> base(NavigableMap<Long, Receipt> toSend, long lastVersion) {
    Optional<Base> newest = newestReadable(lastVersion);
    Optional<Receipt> rollback =
        toSend.tailMap(newest.map(Base::upTo).orElse(0L), false).descendingMap().values().stream()
            .filter(it -> RollbackTarget.of(it).isPresent())
            .findFirst();
    if (rollback.isPresent()) {
      long number = rollback.get().number();
      RollbackTarget target = RollbackTarget.of(rollback.get()).orElseThrow();
      Optional<State> state =
          Optional.of(target.version())
              .filter(it -> it >= old.kept().oldest())
              .flatMap(it -> Damage.unlessDamaged(() -> old.state(it)));
      if (state.isPresent()) {
        return Optional.of(new Base(state.get(), number));
      } else if (target.inputVersion() >= restored.accepted()) {
        toSend.subMap(target.inputVersion(), false, number, true).clear();
        return base(toSend, target.version());
      }
    }
    return newest.filter(it -> it.upTo > restored.accepted());
  }

  private Optional<Base> newestReadable(long lastVersion) {
    long oldest = old.kept().oldest();
    return old.history()
        .readableVersions()
        .takeWhile(it -> it.number() >= oldest)
        .filter(it -> it.number() <= lastVersion)
        .flatMap(
            it ->
                Damage.unlessDamaged(() -> new Base(old.state(it.number()), it.inputVersion()))
                    .stream())
        .findFirst();
  }

  /** Returns whether every input was written. */
  private boolean writeRecords(State state, List<Records> all, ResendSteps steps) {
    Set<String> inputs = new TreeSet<>(SetNames.inputsIn(state));
    inputs.addAll(new Deployments(old).inputs());
    boolean hasAll = true;
    for (String input : inputs) {
      boolean isWritten =
          write(
              folder.resolve("records.%s.jsonl".formatted(input)),
              input,
              lines -> all.add(writeRecords(lines, state, steps)));
      hasAll &= isWritten || !SetNames.inputsIn(state).contains(input);
    }
    return hasAll;
  }

  private Records writeRecords(ReadableLines lines, State state, ResendSteps steps) {
    Input<?> input = lines.input();
    Path keys = folder.resolve("lost-keys.%s.jsonl".formatted(input.name()));
    try (PrintWriter lost = new PrintWriter(newDurableFile(keys), false, UTF_8);
        var readable =
            new ReadableRecords(
                lines,
                state,
                restored,
                key -> lost.println(new String(RowJson.render(input.keyShape(), key), UTF_8)))) {
      var quarantines = readable.write();
      if (lost.checkError()) {
        throw new IOException("Cannot write " + keys);
      }
      var records =
          new Records(
              input.name(),
              folder.resolve("records.%s.jsonl".formatted(input.name())).toString(),
              keys.toString(),
              readable.damagedPartitions(),
              readable.doubtfulPartitions());
      if (!isAccepted(input.name())) {
        steps.task(
            "The job has dropped '%s', whose records are in %s."
                .formatted(input.name(), records.file));
      } else {
        steps.records(records, lines.count() > 0, readable.needsRelease(), quarantines);
      }
      return records;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isAccepted(String input) {
    return Damage.unlessDamaged(() -> Jobs.current(old).hasInput(input)).orElse(true);
  }

  /** If the old store has lost its jars, the backup's job can read the records too. */
  private Optional<JobCode> jobOf(String input) {
    return Stream.of(old, restored)
        .flatMap(
            store ->
                Damage.unlessDamaged(
                    () -> new Deployments(store).declaring(input, Jobs.current(store)))
                    .stream())
        .filter(it -> it.hasInput(input))
        .findFirst();
  }

  /** Returns once the file is durable, or false at damage, which may be to the job's jars too. */
  private boolean write(Path file, String input, Consumer<ReadableLines> work) {
    JobCode job = jobOf(input).orElse(null);
    if (job == null) {
      return false;
    }
    try (OutputStream out = newDurableFile(file);
        ReadableLines lines = new ReadableLines(old, job, input, out)) {
      work.accept(lines);
      return true;
    } catch (DeltaForgeException e) {
      // A published batch's markers may stand for the records of a version that has expired.
      if (e.code() != ErrorCode.EXPIRED) {
        Damage.require(e);
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static OutputStream newDurableFile(Path file) throws IOException {
    return new BufferedOutputStream(
        Files.newOutputStream(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC),
        8 << 20);
  }
}
