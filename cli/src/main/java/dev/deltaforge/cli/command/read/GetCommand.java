package dev.deltaforge.cli.command.read;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.cli.text.RowText;
import dev.deltaforge.client.Page;
import dev.deltaforge.client.Query;
import dev.deltaforge.client.Service;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    header = "Show the rows under a key, or under its leading fields.",
    description = "A terminal gets a table. A pipe or a file gets every row, as JSON Lines.")
public final class GetCommand extends TargetCommand {
  private static final int SCREEN_ROWS = 40;
  private static final int PAGE_ROWS = 5_000;

  @Parameters(
      index = "1",
      paramLabel = "TABLE",
      description = "The name of an output table. Left out with --input.")
  String table;

  @Parameters(
      index = "2..*",
      paramLabel = "KEY",
      description = "The key's fields, in order. With none, the whole table.")
  List<String> key = new ArrayList<>();

  @Option(
      names = "--input",
      paramLabel = "NAME",
      description = "Show the kept record of this input that has the whole key.")
  String input;

  @Option(names = "--version", paramLabel = "N", description = "Default: the newest.")
  Long version;

  @Option(names = "--limit", paramLabel = "N", description = "Show at most N rows.")
  Long limit;

  @Override
  protected int call(Service service) throws IOException {
    if (out().isTerminal() && !json) {
      Page page = firstPage(service, limit != null ? limit : SCREEN_ROWS);
      out().print(page.rows().isEmpty() ? "" : RowText.of(page.rows()));
      out().println(footer(page));
    } else {
      stream(service, new BufferedOutputStream(out().bytes()));
    }
    return DONE;
  }

  /** Writes page after page, all of one version, as lines or inside one object. */
  private void stream(Service service, OutputStream out) throws IOException {
    long most = limit != null ? limit : Long.MAX_VALUE;
    long written = 0;
    Page page = firstPage(service, most);
    String head = "{\"version\":%s,\"version_id\":\"%s\",\"input_version\":%s,\"rows\":[";
    write(out, json ? head.formatted(page.version(), page.versionId(), page.inputVersion()) : "");
    while (true) {
      for (JsonNode row : page.rows()) {
        write(out, json && written > 0 ? "," : "");
        out.write(WIRE.write(row));
        write(out, json ? "" : "\n");
        written++;
      }
      if (page.next() == null || written == most) {
        break;
      }
      page = service.rows(query(most - written).following(page));
    }
    write(out, json ? "],\"more\":" + (page.next() != null) + "}\n" : "");
    out.flush();
  }

  private Page firstPage(Service service, long rows) {
    if (input == null) {
      return service.rows(query(rows));
    }
    // No table is named, so the first word is a field of the key too.
    List<String> whole = Stream.concat(Stream.of(table), key.stream()).toList();
    return service.inputRecord(new Query(input, whole, version, 1, null));
  }

  private Query query(long rows) {
    return new Query(table, key, version, (int) Math.min(PAGE_ROWS, rows), null);
  }

  private static String footer(Page page) {
    String rows = Words.count(page.rows().size(), "row") + " of version " + page.version();
    return page.next() == null
        ? "(" + rows + ")"
        : "(the first " + rows + "; for all of them, pipe or redirect this command)";
  }

  private static void write(OutputStream out, String text) throws IOException {
    out.write(text.getBytes(StandardCharsets.UTF_8));
  }
}
