package dev.deltaforge.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.zset.io.NewFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps tables in Iceberg, which can commit to only one table at a time.
 *
 * <p>The checkpoint is in the snapshots of a table without rows. A step commits there, together
 * with a {@link Decision}. Each table then gets its snapshot on condition that it has not changed
 * since the writers saw it. Whoever reads the checkpoint first finishes that work. So a version
 * reaches every table or none, and each at most once.
 */
final class IcebergSink implements Sink {
  private static final Logger LOG = LoggerFactory.getLogger(IcebergSink.class);

  /** A table's property. */
  private static final String OWNER = "deltaforge.owner";

  // In the summaries of the checkpoint's table.
  static final String DECISION = "deltaforge.decision";
  private static final String CHECKPOINT = "deltaforge.checkpoint";
  private static final String TABLES = "deltaforge.tables";
  private static final String COMMITTED = "deltaforge.committed-step";
  private static final String NONE = "none";

  private static final int STEPS_BETWEEN_SWEEPS = 16;

  private final Warehouse warehouse;
  private final Settings settings;
  private final String owner;
  private final String checkpointTable;

  /** Each table as it was last loaded or committed. */
  private final Map<String, Optional<TableMetadata>> seen = new ConcurrentHashMap<>();

  private final Map<String, TableFolder> folders = new ConcurrentHashMap<>();
  private final List<ChangeWriter> writers = new ArrayList<>();

  IcebergSink(Warehouse warehouse, Settings settings, String owner) {
    this.warehouse = warehouse;
    this.settings = settings;
    this.owner = owner;
    checkpointTable = settings.prefix() + "_deltaforge_" + owner.replace('-', '_');
  }

  /** Returns the error for a table of somebody else's, whose owner is null if no sink made it. */
  static DeltaForgeException foreign(String table, String owner) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "This sink did not make %s, and leaves it alone. Give the sink another namespace or prefix%s."
            .formatted(
                table,
                owner == null ? "" : ", or take the table over with the option owner=" + owner));
  }

  @Override
  public Optional<String> checkpoint() {
    note(DECISION)
        .flatMap(file -> folderOf(get(checkpointTable)).readAll(file))
        .ifPresent(saved -> carryOut(SavedJson.read(saved, Decision.class)));
    return note(CHECKPOINT);
  }

  @Override
  public boolean isAtomic() {
    return true;
  }

  @Override
  public boolean writesFiles() {
    return true;
  }

  @Override
  public int versionsKept() {
    return settings.versions();
  }

  /**
   * A table that somebody else has written to is loaded again, since its indexes no longer fit. So
   * is one that a restored catalog has put back to a snapshot whose files are swept.
   */
  @Override
  public boolean has(SinkTable table) {
    return find(nameOf(table))
        .filter(it -> note(COMMITTED).equals(stampOf(it)))
        .filter(it -> Schemas.fits(table.shape(), it) && Schemas.areThoseOfItsFiles(it))
        .filter(it -> folderOf(it).readAll(it.currentSnapshot().manifestListLocation()).isPresent())
        .isPresent();
  }

  @Override
  public void begin(Step step) {
    // Nothing is made if any name is taken.
    step.tables().forEach(table -> requireFreeNames(nameOf(table), step.version()));
    step.tables().stream().filter(step::loads).forEach(this::requireUsersTagsStayRight);
    boolean followsAFailure = note(CHECKPOINT).isPresent() && note(DECISION).isEmpty();
    if (step.before() == null || step.tables().stream().anyMatch(step::loads)) {
      prepare(
          checkpointTable,
          new Schema(Types.NestedField.optional(1, "none", Types.BooleanType.get())));
    }
    Set<String> tables = notedTables();
    step.tables().forEach(table -> tables.add(nameOf(table)));
    save(
        step,
        Map.of(
            CHECKPOINT,
            step.begun(),
            TABLES,
            String.join(" ", tables),
            COMMITTED,
            note(COMMITTED).orElse(NONE)));
    for (SinkTable table : step.tables()) {
      if (step.loads(table)) {
        prepare(nameOf(table), Schemas.of(table.shape(), 0));
      }
      if (followsAFailure) {
        sweeperOf(nameOf(table)).deleteUnfinished(committedStep(), step.number());
      }
    }
  }

  @Override
  public Writer writer(Step step, SinkTable table) {
    Draft draft = draft(nameOf(table), step.number());
    if (Draft.stepOf(draft.current()) >= step.number() && !step.loads(table)) {
      throw step.overtaken();
    }
    boolean findsOldRows = !step.loads(table) && table.keyFields() > 0;
    var writer =
        new ChangeWriter(
            draft,
            table,
            findsOldRows ? SnapshotFiles.of(draft.current(), draft.io()).data() : List.of());
    writers.add(writer);
    return writer;
  }

  @Override
  public void commit(Step step, List<Receipt> receipts) {
    List<String> names = step.tables().stream().map(this::nameOf).toList();
    List<Decision.Part> parts = new ArrayList<>();
    step.tables().forEach(table -> parts.add(partOf(step, table, receipts)));
    for (String name : notedTables()) {
      if (!names.contains(name)) {
        load(name)
            .filter(this::isOwn)
            .ifPresent(
                it ->
                    parts.add(
                        new Decision.Part(name, Decision.basisOf(it), null, true, 0, List.of())));
      }
    }
    var decision =
        new Decision(step.number(), step.version(), step.versionId(), step.sameHistory(), parts);
    Draft draft = draft(checkpointTable, step.number());
    String path = TableFolder.PRIVATE + "/" + draft.fileName(UUID.randomUUID() + ".json");
    byte[] saved = SavedJson.write(decision);
    try (NewFile file = draft.io().storage().create(path)) {
      file.write(saved, 0, saved.length);
      file.finish();
    }
    save(
        step,
        Map.of(
            CHECKPOINT,
            step.after(),
            TABLES,
            String.join(" ", names),
            COMMITTED,
            stamp(step.number(), step.versionId()),
            DECISION,
            draft.io().location() + "/" + path));
    carryOut(decision);
    for (String name : names) {
      if (Draft.stepOf(get(name)) < step.number()) {
        throw changedMeanwhile(name);
      }
    }
    if (step.number() % STEPS_BETWEEN_SWEEPS == 0) {
      Stream.concat(names.stream(), Stream.of(checkpointTable)).forEach(this::sweep);
    }
  }

  @Override
  public void close() throws IOException {
    try (warehouse) {
      writers.forEach(ChangeWriter::close);
      folders.values().forEach(TableFolder::close);
    }
  }

  private Decision.Part partOf(Step step, SinkTable table, List<Receipt> all) {
    List<Receipt> receipts = all.stream().filter(it -> it.table().equals(table.name())).toList();
    List<Change> changes =
        receipts.stream()
            .map(it -> SavedJson.read(it.note().getBytes(UTF_8), Change.class))
            .toList();
    String basis = Decision.basisOf(get(nameOf(table)));
    if (!changes.stream().allMatch(change -> change.basis().equals(basis))) {
      throw changedMeanwhile(nameOf(table));
    }
    boolean replaces = step.loads(table) || (table.keyFields() == 0 && !changes.isEmpty());
    return new Decision.Part(
        nameOf(table),
        basis,
        table.shape(),
        replaces,
        receipts.stream().mapToLong(Receipt::changes).sum(),
        changes);
  }

  /** Prepares all snapshots before it commits any, so that the tables change close together. */
  private void carryOut(Decision decision) {
    List<Decision.Part> due =
        decision.parts().stream()
            .filter(part -> load(part.table()).filter(it -> decision.isDue(part, it)).isPresent())
            .toList();
    List<Optional<Draft>> drafts = ParallelMap.map(due, part -> draftOf(decision, part));
    for (int i = 0; i < due.size(); i++) {
      String name = due.get(i).table();
      drafts.get(i).ifPresent(draft -> publish(name, draft));
    }
    if (!warehouse.noticesNewTags()) {
      due.forEach(part -> expire(part.table()));
    }
    decision.parts().stream()
        .map(Decision.Part::table)
        .filter(name -> load(name).filter(this::isOwn).isPresent())
        .forEach(warehouse::announce);
  }

  /** Returns nothing if the table is damaged. It then lacks this step, and is loaded again. */
  private Optional<Draft> draftOf(Decision decision, Decision.Part part) {
    Draft draft = draft(part.table(), decision.step());
    try {
      new SnapshotWriter(draft, decision, part).write(settings.versions());
      if (warehouse.noticesNewTags()) {
        draft.keepOnly(settings.versions());
      }
      return Optional.of(draft);
    } catch (DamagedFileException
        | IllegalArgumentException
        | AvroRuntimeException
        | UncheckedIOException
        | IOException e) {
      // The storage reports an outage otherwise. These come from bytes that cannot be decoded.
      LOG.warn("The Iceberg table {} is damaged, and will be loaded again.", part.table(), e);
      return Optional.empty();
    }
  }

  /**
   * A catalog removes a snapshot on no condition, and its tags with it. So this reads the table
   * just before it asks. After a failure, the next step expires those snapshots.
   */
  private void expire(String name) {
    try {
      seen.remove(name);
      Draft draft = draft(name, Draft.stepOf(get(name)));
      draft.keepOnly(settings.versions());
      if (draft.current().snapshots().size() < get(name).snapshots().size()) {
        publish(name, draft);
      }
    } catch (RuntimeException e) {
      LOG.warn("Could not expire the old snapshots of the Iceberg table {}.", name, e);
    }
  }

  private void requireFreeNames(String table, long version) {
    String tag = SnapshotWriter.tagOf(version);
    if (find(table).filter(it -> SnapshotWriter.isForeign(it, tag)).isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The table %s has a tag or branch '%s' that this sink did not make, and leaves alone. Give it another name, or the sink leaves out version %d once there is a later one."
              .formatted(table, tag, version));
    }
  }

  private void requireUsersTagsStayRight(SinkTable wanted) {
    TableMetadata table = find(nameOf(wanted)).orElse(null);
    if (table == null) {
      return;
    }
    Schema next = Schemas.next(wanted.shape(), table);
    for (String ref : table.refs().keySet()) {
      Optional<String> column = Schemas.replacedAt(ref, table, next);
      if (column.isPresent()
          && !ref.equals(SnapshotRef.MAIN_BRANCH)
          && SnapshotWriter.isForeign(table, ref)
          && Schemas.replacedAt(ref, table, table.schema()).isEmpty()) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "The job replaces the column '%s' of the table %s, after which pyiceberg would filter your tag or branch '%s' wrongly. The table was left as it is. Remove '%3$s', give the job's field a new name, or add the sink with another prefix."
                .formatted(column.get(), nameOf(wanted), ref));
      }
    }
  }

  /** Replaces the checkpoint that this sink has read. */
  private void save(Step step, Map<String, String> summary) {
    Draft draft = draft(checkpointTable, step.number());
    draft.replaceRows(Stream.empty(), summary);
    draft.keepOnly(1);
    try {
      publish(checkpointTable, draft);
    } catch (CommitFailedException e) {
      throw step.overtaken();
    }
    // A catalog may answer with what a later commit has made.
    if (!note(CHECKPOINT).equals(Optional.of(summary.get(CHECKPOINT)))) {
      throw step.overtaken();
    }
  }

  private void publish(String name, Draft draft) {
    seen.put(name, Optional.of(warehouse.commit(name, get(name), draft.current())));
  }

  /** Makes a table and its folders, as far as they are missing. */
  private void prepare(String name, Schema schema) {
    if (find(name).isEmpty()) {
      Map<String, String> properties =
          Map.of(
              OWNER,
              owner,
              TableProperties.FORMAT_VERSION,
              "3",
              TableProperties.MANIFEST_MIN_MERGE_COUNT,
              "4",
              TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED,
              "true",
              TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
              "16");
      seen.put(name, Optional.of(warehouse.create(name, schema, properties)));
    }
    Storage storage = folderOf(get(name)).storage();
    storage.prepare("");
    TableFolder.PARTS.forEach(storage::prepare);
  }

  /** The step has committed, whatever becomes of this. */
  private void sweep(String name) {
    try {
      sweeperOf(name).deleteUnused(settings.grace());
    } catch (RuntimeException e) {
      LOG.warn("Could not delete the unused files of the Iceberg table {}.", name, e);
    }
  }

  private Sweeper sweeperOf(String name) {
    return new Sweeper(get(name), folderOf(get(name)));
  }

  private Optional<String> note(String key) {
    return find(checkpointTable).flatMap(it -> Draft.summary(it, key));
  }

  private long committedStep() {
    return note(COMMITTED)
        .filter(it -> !it.equals(NONE))
        .map(it -> Long.parseLong(it.split(" ", 2)[0]))
        .orElse(0L);
  }

  private Set<String> notedTables() {
    return note(TABLES).stream()
        .flatMap(it -> Stream.of(it.split(" ")))
        .filter(it -> !it.isEmpty())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Draft draft(String name, long step) {
    Optional<Instant> future = FutureTimes.of(get(name));
    if (future.isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The last change of the table %s is dated %s, and Iceberg takes no earlier one. Check the clocks. The sink goes on at that time, or once you drop the table, or in a folder `touch` its newest metadata file."
              .formatted(name, future.get()));
    }
    return new Draft(get(name), folderOf(get(name)), step);
  }

  private TableFolder folderOf(TableMetadata table) {
    return folders.computeIfAbsent(table.location(), TableFolder::new);
  }

  private TableMetadata get(String name) {
    return find(name).orElseThrow(() -> changedMeanwhile(name));
  }

  /** Throws if the table is somebody else's. */
  private Optional<TableMetadata> find(String name) {
    Optional<TableMetadata> table = load(name);
    if (table.isPresent() && !isOwn(table.get())) {
      throw foreign("the table " + name, table.get().property(OWNER, null));
    }
    return table;
  }

  private Optional<TableMetadata> load(String name) {
    return seen.computeIfAbsent(name, warehouse::load);
  }

  private boolean isOwn(TableMetadata table) {
    return owner.equals(table.property(OWNER, null));
  }

  private String nameOf(SinkTable table) {
    return settings.prefix() + table.name();
  }

  private static Optional<String> stampOf(TableMetadata table) {
    return Draft.summary(table, SnapshotWriter.VERSION_ID)
        .map(id -> stamp(Draft.stepOf(table), id));
  }

  /** A lake that was dropped or restored uses the numbers of steps again, for other versions. */
  private static String stamp(long step, String versionId) {
    return step + " " + versionId;
  }

  private static DeltaForgeException changedMeanwhile(String table) {
    return new DeltaForgeException(
        ErrorCode.LOST_RACE,
        "The table %s was changed, dropped or damaged while the sink wrote to it. The next try mends that."
            .formatted(table));
  }
}
