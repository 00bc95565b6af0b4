package dev.deltaforge.formats.convert;

import java.io.IOException;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * What to read from a lake table's Parquet file. A table knows its columns by id, since a file
 * keeps the names that they had when it was written.
 *
 * @param names of the columns and nested fields to read, by id
 * @param absent by name, the text of a column's value in case the file lacks it, or null
 * @param partition the ids of the columns that are absent unless the file has those very ids
 */
public record TableColumns(
    Map<Integer, String> names, Naming naming, Map<String, String> absent, Set<Integer> partition)
    implements Serializable {
  private static final int UNKNOWN = -1;

  /**
   * The ids of the fields of a file that has none. A list's part is named {@code element}, and a
   * map's are {@code key} and {@code value}.
   *
   * @param trustsIds false if the names decide in all files, and in any letter case
   */
  public record Naming(boolean trustsIds, Map<String, Integer> ids) implements Serializable {
    /** Stands for the parent of a column. */
    public static final int TOP = -2;

    public void add(int parent, String name, int id) {
      ids.put(keyOf(parent, name), id);
    }

    /** Adds a field under an id that only its parent and name decide, and returns that. */
    public int addHashed(int parent, String name) {
      byte[] key = keyOf(parent, name).getBytes(StandardCharsets.UTF_8);
      int id = UUID.nameUUIDFromBytes(key).hashCode() >>> 1;
      add(parent, name, id);
      return id;
    }

    private String keyOf(int parent, String name) {
      return parent + "/" + (trustsIds ? name : name.toLowerCase(Locale.ROOT));
    }
  }

  /** Renames the footer's fields, so that those to read have their names, and no others do. */
  void rename(FileMetaData footer) throws IOException {
    List<SchemaElement> schema = footer.getSchema();
    int columns = schema.get(0).getNum_children();
    if (!naming.trustsIds || schema.stream().skip(1).noneMatch(SchemaElement::isSetField_id)) {
      if (naming.ids.isEmpty()) {
        throw new IOException("its columns have no field ids, and its table has no name mapping");
      }
      identify(columns, Naming.TOP, List.of(), schema.listIterator(1));
    }
    Iterator<SchemaElement> fields = schema.listIterator(1);
    List<List<String>> leaves = new ArrayList<>();
    for (int i = 0; i < columns; i++) {
      rename(fields.next(), List.of(), fields, leaves);
    }
    for (RowGroup group : footer.getRow_groups()) {
      for (int i = 0; i < leaves.size(); i++) {
        group.getColumns().get(i).getMeta_data().setPath_in_schema(leaves.get(i));
      }
    }
  }

  private void rename(
      SchemaElement field,
      List<String> parent,
      Iterator<SchemaElement> rest,
      List<List<String>> leaves) {
    // The middle level of a list or a map has no id.
    if (field.isSetField_id() || parent.isEmpty()) {
      String name = field.isSetField_id() ? names.get(field.getField_id()) : null;
      field.setName(name == null ? "(unread " + leaves.size() + ")" : name);
    }
    List<String> path = new ArrayList<>(parent);
    path.add(field.getName());
    if (field.isSetType()) {
      leaves.add(path);
    }
    for (int left = field.getNum_children(); left > 0; left--) {
      rename(rest.next(), path, rest, leaves);
    }
  }

  /** Gives ids to the next fields, which go by their own names unless they have {@code roles}. */
  private void identify(int count, int parent, List<String> roles, Iterator<SchemaElement> rest)
      throws IOException {
    for (int i = 0; i < count; i++) {
      SchemaElement field = rest.next();
      String name = roles.isEmpty() ? field.getName() : roles.get(i);
      int id = naming.ids.getOrDefault(naming.keyOf(parent, name), UNKNOWN);
      id = partition.contains(id) ? UNKNOWN : id;
      field.setField_id(id);
      List<String> parts = names.containsKey(id) ? partsOf(field) : List.of();
      SchemaElement holder = field;
      if (!parts.isEmpty()) {
        holder = rest.next();
        holder.unsetField_id();
        if (holder.getNum_children() != parts.size()
            || holder.getName().matches("array|.*_tuple")) {
          throw new IOException(
              "its list '%s' has a legacy layout. Rewrite the table's data files".formatted(name));
        }
      }
      identify(holder.getNum_children(), id, parts, rest);
    }
  }

  private static List<String> partsOf(SchemaElement field) {
    LogicalType type = field.isSetLogicalType() ? field.getLogicalType() : new LogicalType();
    if (type.isSetLIST() || field.getConverted_type() == ConvertedType.LIST) {
      return List.of("element");
    }
    return type.isSetMAP() || field.getConverted_type() == ConvertedType.MAP
        ? List.of("key", "value")
        : List.of();
  }
}
