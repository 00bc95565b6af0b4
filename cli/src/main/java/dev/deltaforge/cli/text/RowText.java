package dev.deltaforge.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.cli.terminal.TextTable;
import dev.deltaforge.cli.terminal.Words;
import java.util.List;
import java.util.Map;

/** Rows on a terminal. Long text is cut, so programs read them as JSON Lines instead. */
public final class RowText {
  private static final int WIDEST_CELL = 64;

  private RowText() {}

  /** Returns flat rows as one table, and others one below another with their lists as tables. */
  public static String of(List<JsonNode> rows) {
    if (rows.get(0).valueStream().noneMatch(JsonNode::isArray)) {
      return table(rows);
    }
    StringBuilder text = new StringBuilder();
    for (JsonNode row : rows) {
      TextTable fields = new TextTable("", "");
      StringBuilder lists = new StringBuilder();
      for (Map.Entry<String, JsonNode> field : row.properties()) {
        JsonNode value = field.getValue();
        if (value.isArray() && value.path(0).isObject()) {
          lists.append("\n  ").append(field.getKey()).append('\n');
          lists.append(table(value.valueStream().toList()).indent(2));
        } else {
          fields.add(field.getKey(), cell(value));
        }
      }
      text.append(text.isEmpty() ? "" : "\n").append(fields).append(lists);
    }
    return text.toString();
  }

  private static String table(List<JsonNode> rows) {
    TextTable table =
        new TextTable(
            rows.get(0)
                .propertyStream()
                .map(field -> (field.getValue().isNumber() ? ">" : "") + field.getKey())
                .toArray(String[]::new));
    rows.forEach(row -> table.add(row.valueStream().map(RowText::cell).toArray()));
    return table.toString();
  }

  private static String cell(JsonNode value) {
    return Words.cut(value.isTextual() ? value.asText() : value.toString(), WIDEST_CELL);
  }
}
