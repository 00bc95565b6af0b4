package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.DecimalMark;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.json.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The columns that an input reads from one file of Parquet or CSV. A column that the file lacks may
 * get its value from a folder's name. If not, that is reported.
 */
public final class Columns {
  /** Is passed on only so that the line's reader can refuse a change feed. */
  private static final Shape.Field CHANGE_TYPE =
      new Shape.Field(RecordReader.CHANGE_TYPE, new Shape.Maybe(Shape.Scalar.STRING));

  private final Shape.Struct wanted;
  private final InputSchema schema;
  private final List<String> key;
  private final String deleteMarker;

  /** The names that a line's reader looks for, whether or not the record declares them. */
  private final List<String> special;

  private final PartitionFolders folders;
  private final Consumer<String> warnings;
  private final Map<Shape.Field, String> fromFolders = new LinkedHashMap<>();
  private final String order;
  private final boolean declaresOrder;
  private CsvDeclarations csv;
  private boolean isRepeat;
  private boolean isInTable;

  /** The required fields that the file lacks, though it cannot be one of deletes. */
  private List<String> lacking = List.of();

  /**
   * Takes the names of the folders above the file.
   *
   * @param warnings is told of what the file's sender should know, in words that follow its name
   */
  public Columns(
      Input<?> input, InputSchema schema, List<String> folderNames, Consumer<String> warnings) {
    this.warnings = warnings;
    this.schema = schema;
    csv = CsvDeclarations.of(input);
    deleteMarker = input.deleteMarker();
    special =
        Stream.concat(
                Stream.of(deleteMarker, Stamp.ARCHIVE_DATE, RecordReader.CHANGE_TYPE),
                input.orderField().stream())
            .toList();
    List<String> declared = schema.current().names();
    order = input.orderField().orElse(null);
    declaresOrder = order != null && declared.contains(order);
    key = declared.subList(0, schema.keyFields());
    List<Shape.Field> fields = new ArrayList<>(schema.currentLimit().fields());
    input
        .orderField()
        .filter(name -> !declared.contains(name))
        .ifPresent(name -> fields.add(new Shape.Field(name, new Shape.Maybe(Shape.Scalar.STRING))));
    if (!declared.contains(deleteMarker)) {
      fields.add(new Shape.Field(deleteMarker, new Shape.Maybe(Shape.Scalar.BOOLEAN)));
    }
    if (fields.stream().noneMatch(it -> it.name().equalsIgnoreCase(RecordReader.CHANGE_TYPE))) {
      fields.add(CHANGE_TYPE);
    }
    wanted = new Shape.Struct(fields);
    folders = new PartitionFolders(folderNames, wanted.names(), deleteMarker);
  }

  /** Says whether the file repeats an accepted batch, whose job may have settled its doubts. */
  public Columns asRepeat(boolean repeats) {
    isRepeat = repeats;
    return this;
  }

  /** Adds what the input's second job declares. */
  public Columns obeying(CsvDeclarations other) {
    csv = csv.or(other);
    return this;
  }

  /** Refuses a CSV file for looks that a sound one can have too, unless the job vouches for it. */
  void doubt(String problem) throws IOException {
    if (!isRepeat && !csv.isTrusted()) {
      throw new IOException(
          problem + ". To take such files as they are, mark the input's record @TrustedCsv");
    }
  }

  boolean isRepeat() {
    return isRepeat;
  }

  Optional<DecimalMark.Mark> decimalMark() {
    return Optional.ofNullable(csv.decimalMark());
  }

  boolean isOrder(String column) {
    return column.equalsIgnoreCase(order);
  }

  boolean isUndeclaredOrder(String column) {
    return !declaresOrder && isOrder(column);
  }

  List<String> fieldsNamedIn(List<String> names) {
    return wanted.names().stream()
        .filter(it -> names.stream().anyMatch(it::equalsIgnoreCase))
        .toList();
  }

  /** Returns whether a row with values in these columns may be a delete. */
  boolean mayDelete(List<String> present) {
    return folders.gives(deleteMarker) || present.stream().anyMatch(deleteMarker::equalsIgnoreCase);
  }

  static IOException namedTwice(String column) {
    return new IOException("it names the column '%s' twice".formatted(column));
  }

  /** Holds a file against the required columns, if it has no row that would be. */
  void checkWithoutRows() throws IOException {
    if (!lacking.isEmpty()) {
      throw new IOException("it has no rows, and its header lacks the columns " + lacking);
    }
  }

  public PartitionFolders folders() {
    return folders;
  }

  /** Returns the record's fields, the field that orders it, and its delete marker. */
  Shape.Struct wanted() {
    return wanted;
  }

  /** Returns how a field is stored, which for a waiting job may be wider than it is wanted. */
  Shape storedShapeOf(int field) {
    return schema.current().fields().get(field).shape();
  }

  /** Returns the fields of the key that the file itself must have. */
  List<String> keyInFile() {
    return key.stream().filter(name -> !folders.gives(name)).toList();
  }

  /** Returns the field that one of a file's columns stands for. */
  Optional<Shape.Field> fieldOf(String column, List<String> all) {
    return fieldsOf(column, all).stream().findFirst();
  }

  /** Returns whether a column stands for two jobs' fields that have different types. */
  boolean hasSeveralTypes(String column, List<String> all) {
    return schema.currentReaders().size() > 1
        && fieldsOf(column, all).stream().map(it -> it.shape().plain()).distinct().count() > 1;
  }

  private List<Shape.Field> fieldsOf(String column, List<String> all) {
    return wanted.fields().stream()
        .filter(
            it ->
                all.contains(it.name())
                    ? it.name().equals(column)
                    : it.name().equalsIgnoreCase(column))
        .toList();
  }

  /** Returns the number of the field that a column alone fills, and nothing else; otherwise -1. */
  int soleFieldOf(String column, List<String> all) {
    List<String> fields = wanted.names().stream().filter(column::equalsIgnoreCase).toList();
    boolean isSole =
        fields.size() == 1
            && all.stream().filter(column::equalsIgnoreCase).count() == 1
            && special.stream().noneMatch(column::equalsIgnoreCase);
    return isSole ? wanted.names().indexOf(fields.get(0)) : -1;
  }

  /** Takes the names of the file's columns, before its first row is written. */
  void begin(List<String> present) throws IOException {
    List<Shape.Field> absent = new ArrayList<>();
    for (Shape.Field field : wanted.fields()) {
      if (present.stream().anyMatch(field.name()::equalsIgnoreCase)) {
        continue;
      }
      if (folders.gives(field.name())) {
        fromFolders.put(field, folders.valueOf(field.name()));
      } else if (!field.name().equals(deleteMarker) && !field.equals(CHANGE_TYPE)) {
        absent.add(field);
      }
    }
    if (!mayDelete(present)) {
      lacking =
          absent.stream().filter(it -> !it.shape().mayBeAbsent()).map(Shape.Field::name).toList();
    }
    // A file that lacks a required column is refused at its first upsert, or has only deletes.
    if (absent.stream().allMatch(field -> field.shape().mayBeAbsent())) {
      for (Shape.Field field : absent) {
        warnOfMissing(field.name());
      }
    }
  }

  /** As {@link #begin}, for a lake table's file. Its table says what a missing column means. */
  void beginInTable(List<String> present, TableColumns table, boolean deletes) {
    isInTable = true;
    for (Shape.Field field : wanted.fields()) {
      if (deletes && field.name().equals(deleteMarker)) {
        fromFolders.put(field, "true");
      } else if (!present.contains(field.name()) && table.absent().containsKey(field.name())) {
        fromFolders.put(field, table.absent().get(field.name()));
      }
    }
  }

  /** Returns the fields that the file takes from its folders, as {@code /day=1/hour=2}. */
  public String folderValues() {
    StringBuilder text = new StringBuilder();
    fromFolders.forEach((field, value) -> text.append("/" + field.name() + "=" + value));
    return text.toString();
  }

  void warnOfMissing(String column) {
    warn("has no column '%s', so its rows have no value for it".formatted(column));
  }

  void warn(String problem) {
    warnings.accept(problem);
  }

  /** Adds the fields that the folders give to a row. */
  void writeFolders(JsonGenerator out) throws IOException {
    for (Map.Entry<Shape.Field, String> given : fromFolders.entrySet()) {
      out.writeFieldName(given.getKey().name());
      if (given.getValue() == null) {
        out.writeNull();
      } else if (TextCells.isVerbatim(given.getValue(), given.getKey().shape())
          || (isInTable && given.getKey().shape().plain() == Shape.Scalar.BYTES)) {
        // Even an empty one is a value, since writers have another name for none.
        out.writeString(given.getValue());
      } else {
        TextCells.write(given.getValue(), given.getKey().shape(), out);
      }
    }
  }
}
