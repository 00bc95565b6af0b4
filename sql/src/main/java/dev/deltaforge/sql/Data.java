package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Some {@code Rows} in a module: the variable that holds them, and the column of each field. */
record Data(Source source, String rows, RowType type, List<Column> columns) {
  /** Returns the code of each column of the row in a variable. */
  Map<Column, Code> at(String row) {
    Map<Column, Code> all = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      all.put(columns.get(i), type.read(row, i));
    }
    return all;
  }

  /** Returns a writer of expressions of the row {@code r}. */
  Expressions row() {
    return new Expressions(source, at("r"));
  }

  Data filter(List<? extends Expr> conditions) {
    String test = String.join(" && ", conditions.stream().map(row()::holds).toList());
    // An error would name only the rows' type, which may be of another view.
    String java =
        "%s.filter(r -> { try { return %s; } catch (RuntimeException e) { throw new RuntimeException(\"in the view %s: \" + e, e); } })";
    return test.isEmpty() ? this : with(source.let(java, rows, test, source.name));
  }

  Data with(String otherRows) {
    return new Data(source, otherRows, type, columns);
  }

  /** Returns rows that have only the wanted columns, for a step that saves them. */
  Data narrowedTo(Collection<Column> wanted) {
    List<Column> kept = columns.stream().filter(wanted::contains).toList();
    if (kept.size() == columns.size()) {
      return this;
    }
    List<Code> values = row().values(kept);
    return map(source.recordOf(values), values, kept);
  }

  Data map(RowType result, List<Code> values, List<Column> made) {
    String java = "%s.map(%s.class, r -> %s)".formatted(rows, result.name(), result.make(values));
    return new Data(source, source.let(java), result, made);
  }

  String groupBy(RowType key, List<Code> values) {
    return "%s.groupBy(%s.class, r -> %s)".formatted(rows, key.name(), key.make(values));
  }
}
