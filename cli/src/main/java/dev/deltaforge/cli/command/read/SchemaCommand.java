package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.terminal.TextTable;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.TableSchema;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "schema", header = "Show a table's fields with their types.")
public final class SchemaCommand extends TargetCommand {
  @Parameters(index = "1", paramLabel = "TABLE", description = "The name of an output table.")
  String table;

  @Option(names = "--version", paramLabel = "N", description = "Default: the newest.")
  Long version;

  @Override
  protected int call(Service service) {
    TableSchema schema = service.schema(table, orNewest(version, service));
    var text = new TextTable("field", "type", "");
    for (TableSchema.Field field : schema.fields()) {
      text.add(field.name(), typeOf(field), schema.key().contains(field.name()) ? "key" : "");
    }
    return report(schema, text::toString);
  }

  private static String typeOf(TableSchema.Field field) {
    List<String> parts =
        field.fields() == null
            ? field.values()
            : field.fields().stream().map(it -> it.name() + ": " + typeOf(it)).toList();
    return (field.optional() ? "optional " : "")
        + field.type()
        + (parts == null ? "" : "(" + String.join(", ", parts) + ")");
  }
}
