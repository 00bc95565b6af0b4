package dev.deltaforge.connect.lake;

import dev.deltaforge.connect.lake.LakeTable.DataFile;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.formats.source.FileSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Takes an input from its position's snapshot of a table to the newest, in one batch. */
public final class LakeBatch {
  private static final String TABLE = "table";
  private static final String SNAPSHOT = "snapshot";
  private static final String KEY = "key";
  private static final String COLUMNS = "columns";
  private static final String MAPPING = "mapping";
  private static final String KEY_MAPPING = "key_mapping";
  private static final String SCHEMA = "schema";

  private LakeBatch() {}

  /** Gives the intake that batch, unless the input already equals the table. */
  public static void take(LakeTable table, Intake intake) throws IOException {
    Map<String, String> from = intake.position();
    if (!table.id().equals(from.getOrDefault(TABLE, table.id()))) {
      throw intake.mismatch("the table was dropped and made again, or has another location");
    }
    int schema = intake.schemaVersion();
    var binding = new Binding(table, intake.input(), intake.fields());
    List<Integer> keyIds = binding.key().stream().map(LakeColumn::id).toList();
    String key = keyIds.toString();
    String mapping = binding.mappingOf(binding.ids());
    String keyMapping = binding.mappingOf(keyIds);
    if (!key.equals(from.getOrDefault(KEY, key))
        || !isReadAlike(from.getOrDefault(KEY_MAPPING, ""), keyMapping)) {
      throw intake.mismatch("the input's key now stands for other columns of the table");
    }
    // Format 8 saved no mapping, so a table that has one is read again.
    boolean retakes =
        !from.isEmpty()
            && (!binding.digest().equals(from.get(COLUMNS))
                || (from.containsKey(MAPPING)
                    ? !isReadAlike(from.get(MAPPING), mapping)
                    : !mapping.isEmpty())
                || intake.hasGainedFieldsSince(Integer.parseInt(from.get(SCHEMA))));
    if (from.isEmpty()) {
      intake.checkMayBegin();
    } else if (retakes) {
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
    Difference change = Difference.between(before, after, intake);
    List<Difference.Rows> gone = new UniqueKeys(binding, after, change).checkAndFindGone();
    Map<String, String> marks = FileKeys.marksOf(change, after, binding, intake);

    // A row that has only moved gets no delete, which would end its quarantine.
    List<FileSource> files = new ArrayList<>();
    gone.forEach(it -> files.add(binding.deletes(it.file(), it.positions())));
    (retakes ? Difference.between(List.of(), after, intake) : change)
        .added()
        .forEach(it -> files.add(binding.upserts(it.file(), it.positions())));
    Map<String, String> to =
        Map.of(
            TABLE, table.id(),
            SNAPSHOT, table.snapshot(),
            KEY, key,
            COLUMNS, binding.digest(),
            MAPPING, mapping,
            KEY_MAPPING, keyMapping,
            SCHEMA, Integer.toString(schema));
    SourceBatch batch = SourceBatch.ofFiles(to, files, checksums -> marks);
    intake.accept(intake.reloads() ? batch.asSnapshot() : batch);
  }

  /** While a table had no mapping, none of the files that were read needed one. */
  private static boolean isReadAlike(String savedMapping, String mapping) {
    return savedMapping.isEmpty() || savedMapping.equals(mapping);
  }
}
