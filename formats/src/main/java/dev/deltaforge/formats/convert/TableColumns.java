package dev.deltaforge.formats.convert;

import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * What to read from a lake table's Parquet file. A table knows its columns by id, since a file
 * keeps the names that they had when it was written.
 *
 * @param names of the columns and nested fields to read, by id
 * @param idsByName the ids of the columns, for a file that was written without any
 * @param absent by name, the text of a column's value if the file lacks it. Otherwise that is null
 */
public record TableColumns(
    Map<Integer, String> names, Map<String, Integer> idsByName, Map<String, String> absent)
    implements Serializable {
  /** Renames the footer's fields, so that those to read have their names, and no others do. */
  void rename(FileMetaData footer) throws IOException {
    boolean hasIds = footer.getSchema().stream().skip(1).anyMatch(SchemaElement::isSetField_id);
    if (!hasIds && idsByName.isEmpty()) {
      throw new IOException("its columns have no field ids, and its table has no name mapping");
    }
    Iterator<SchemaElement> fields = footer.getSchema().iterator();
    List<List<String>> leaves = new ArrayList<>();
    for (int left = fields.next().getNum_children(); left > 0; left--) {
      SchemaElement column = fields.next();
      if (!hasIds && idsByName.containsKey(column.getName())) {
        column.setField_id(idsByName.get(column.getName()));
        if (column.getNum_children() > 0 && names.containsKey(column.getField_id())) {
          throw new IOException(
              "its nested column '%s' has no field ids. Rewrite the table's data files"
                  .formatted(column.getName()));
        }
      }
      rename(column, List.of(), fields, leaves);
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
}
