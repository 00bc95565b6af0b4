package dev.deltaforge.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Parallel;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.formats.export.ExportFolder;
import dev.deltaforge.formats.export.ExportOrigin;
import dev.deltaforge.formats.export.RowCount;
import dev.deltaforge.formats.export.Staging;
import dev.deltaforge.protocol.Export;
import dev.deltaforge.protocol.Format;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An export from servers to a local folder: splits, fetched side by side from all of them. */
public record ExportDownload(Client client, long version, Format format, Source source) {
  private static final int MOST_SPLITS = 2_000;
  private static final int AT_ONCE = 8;

  /** A pin made through a server cannot be ended early, so it is short, and renewed. */
  private static final Duration LEASE = Duration.ofSeconds(45);

  private static final long RENEWAL_SECONDS = 10;

  /** What is exported. An input's records tend to be far larger than a table's rows. */
  public enum Source {
    TABLES("table", 2_000_000),
    INPUTS("input", 100_000);

    private final String noun;
    private final long rowsASplit;

    Source(String noun, long rowsASplit) {
      this.noun = noun;
      this.rowsASplit = rowsASplit;
    }
  }

  private record Fetched(String table, String file, long rows, String versionId) {}

  public Export to(String out, List<String> names) {
    JsonNode described = client.version(version);
    Map<String, Long> rows = new LinkedHashMap<>();
    JsonNode listed =
        source == Source.TABLES
            ? described.path("tables")
            : client.keptInputs(version).path("inputs");
    listed.forEach(t -> rows.put(t.path("name").asText(), t.path("rows").asLong()));
    Map<String, String> markers = new LinkedHashMap<>();
    listed.forEach(t -> markers.put(t.path("name").asText(), t.path("delete_marker").textValue()));
    Set<String> partial =
        listed
            .valueStream()
            .filter(it -> it.path("quarantined").asLong() > 0)
            .map(it -> it.path("name").asText())
            .collect(Collectors.toSet());
    List<String> all = List.copyOf(rows.keySet());
    List<String> chosen = names.isEmpty() ? all : names.stream().distinct().toList();
    List<Export.Written> tables = chosen.stream().map(name -> find(name, rows)).toList();
    client.pinIfPossible(version, LEASE);
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    var unused =
        timer.scheduleWithFixedDelay(
            () -> client.pinIfPossible(version, LEASE),
            RENEWAL_SECONDS,
            RENEWAL_SECONDS,
            TimeUnit.SECONDS);
    String versionId = described.path("id").asText();
    var origin = new ExportOrigin(version, versionId, source.noun);
    try (ExportFolder folder = new ExportFolder(out, origin, format, all, chosen)) {
      Staging staging = folder.begin().withPartial(partial);
      folder.publish(fetch(tables, markers, versionId, staging));
      long inputVersion = described.path("input_version").asLong();
      return new Export(version, versionId, inputVersion, format, staging.location(), tables);
    } finally {
      timer.shutdownNow();
    }
  }

  private Export.Written find(String name, Map<String, Long> rows) {
    if (!rows.containsKey(name)) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "Version %d has no %s '%s'. %s"
              .formatted(version, source.noun, name, Names.hint(name, rows.keySet())));
    }
    return new Export.Written(name, rows.get(name));
  }

  private Set<String> fetch(
      List<Export.Written> tables, Map<String, String> markers, String versionId, Staging staging) {
    List<Supplier<Fetched>> splits = new ArrayList<>();
    for (Export.Written table : tables) {
      int count = (int) Math.min(MOST_SPLITS, 1 + table.rows() / source.rowsASplit);
      Optional<String> marker = Optional.ofNullable(markers.get(table.name()));
      IntStream.range(0, count)
          .forEach(split -> splits.add(() -> fetch(table.name(), marker, split, count, staging)));
    }
    List<Fetched> files = Parallel.call(AT_ONCE, splits);
    for (Fetched file : files) {
      if (!file.versionId().equals(versionId)) {
        throw incomplete(file.table(), "a split came from a store with another version " + version);
      }
    }
    tables.forEach(table -> checkWhole(table, files));
    return files.stream().map(Fetched::file).collect(Collectors.toSet());
  }

  private Fetched fetch(
      String table, Optional<String> marker, int split, int splits, Staging staging) {
    String file = staging.newFile(table, split);
    Path path = Path.of(staging.location(), file);
    String versionId =
        source == Source.TABLES
            ? client.downloadSplit(table, version, format.toString(), split, splits, path)
            : client.downloadInputSplit(
                table, version, split, splits, path, staging.partial().contains(table));
    try (FileChannel written = FileChannel.open(path, StandardOpenOption.WRITE)) {
      written.force(true);
      return new Fetched(table, file, RowCount.of(path, format, marker), versionId);
    } catch (IOException e) {
      throw incomplete(table, "%s cannot be saved or read (%s)".formatted(file, e.getMessage()));
    }
  }

  private void checkWhole(Export.Written table, List<Fetched> files) {
    long rows =
        files.stream().filter(it -> it.table.equals(table.name())).mapToLong(Fetched::rows).sum();
    if (rows != table.rows()) {
      throw incomplete(table.name(), "%d rows came, of %d".formatted(rows, table.rows()));
    }
  }

  private DeltaForgeException incomplete(String table, String problem) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "The download of %s '%s' is not whole: %s. Nothing was exported. Try again."
            .formatted(source.noun, table, problem));
  }
}
