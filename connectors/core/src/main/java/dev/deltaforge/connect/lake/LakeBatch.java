package dev.deltaforge.connect.lake;

import dev.deltaforge.connect.lake.LakeTable.DataFile;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.formats.source.FileSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Takes an input from its position's snapshot of a table to the newest, in one batch. */
public final class LakeBatch {
  private static final String TABLE = "table";
  private static final String SNAPSHOT = "snapshot";
  private static final String KEY = "key";
  private static final String COLUMNS = "columns";
  private static final String SCHEMA = "schema";

  private LakeBatch() {}

  /** Returns the snapshot that the input has, if any. */
  public static Optional<String> snapshotAt(Intake intake) {
    return Optional.ofNullable(intake.position().get(SNAPSHOT));
  }

  /** Gives the intake that batch, unless the input already equals the table. */
  public static void take(LakeTable table, Intake intake) throws IOException {
    Map<String, String> from = intake.position();
    if (!table.id().equals(from.getOrDefault(TABLE, table.id()))) {
      throw intake.mismatch("the table was dropped and made again, or has another location");
    }
    int schema = intake.schemaVersion();
    var binding = new Binding(table, intake.input(), intake.fields());
    String key = binding.key().stream().map(LakeColumn::id).toList().toString();
    if (!key.equals(from.getOrDefault(KEY, key))) {
      throw intake.mismatch("the input's key now stands for other columns of the table");
    }
    boolean retakes =
        !from.isEmpty()
            && (!binding.digest().equals(from.get(COLUMNS))
                || intake.hasGainedFieldsSince(Integer.parseInt(from.get(SCHEMA))));
    if (retakes) {
      intake.checkMayRetake("its input has a new field, or a field has another column");
    } else if (table.snapshot().equals(from.get(SNAPSHOT))) {
      return;
    }
    List<DataFile> before =
        from.isEmpty()
            ? List.of()
            : table
                .filesOf(from.get(SNAPSHOT), binding.key())
                .orElseThrow(
                    () ->
                        intake.mismatch(
                            "the table no longer has the snapshot " + from.get(SNAPSHOT)));
    List<DataFile> after = table.filesOf(table.snapshot(), binding.key()).orElseThrow();
    Difference change = Difference.between(before, after);
    new UniqueKeys(binding, after, change).check();

    // The deletes come first, so that a row that has only moved stays.
    List<FileSource> files = new ArrayList<>();
    change.removed().forEach(it -> files.add(binding.deletes(it.file(), it.positions())));
    (retakes ? Difference.between(List.of(), after) : change)
        .added()
        .forEach(it -> files.add(binding.upserts(it.file(), it.positions())));
    Map<String, String> to =
        Map.of(
            TABLE, table.id(),
            SNAPSHOT, table.snapshot(),
            KEY, key,
            COLUMNS, binding.digest(),
            SCHEMA, Integer.toString(schema));
    SourceBatch batch = SourceBatch.ofFiles(to, files, checksums -> Map.of());
    intake.accept(intake.reloads() ? batch.asSnapshot() : batch);
  }
}
