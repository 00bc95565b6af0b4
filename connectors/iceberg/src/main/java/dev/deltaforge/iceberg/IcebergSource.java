package dev.deltaforge.iceberg;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.lake.LakeBatch;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * Follows the main branch of one table, and writes nothing there.
 *
 * @param catalog is null for a folder that is laid out as by Iceberg's Hadoop catalog
 */
record IcebergSource(Settings settings, String table, RestWarehouse catalog) implements Source {
  private static final Pattern NUMBERED =
      Pattern.compile("v(\\d{1,18})(\\.gz)?\\.metadata\\.json(\\.gz)?");

  /**
   * A bare UUID is the name of a Hadoop catalog's file before its commit, and may start with
   * digits.
   */
  private static final Pattern OF_A_CATALOG =
      Pattern.compile("(?!\\w{8}(-\\w{4}){3}-\\w{12}\\.)\\d+-.*\\.metadata\\.json(\\.gz)?");

  @Override
  public void read(Intake intake) throws IOException {
    TableMetadata metadata =
        (catalog == null ? newestInFolder() : catalog.load(table))
            .orElseThrow(
                () ->
                    new DeltaForgeException(
                        ErrorCode.BAD_USAGE,
                        "There is no Iceberg table %s.%s at %s. Nothing was taken."
                            .formatted(settings.namespace(), table, settings.location())));
    try (var folder = new TableFolder(metadata.location())) {
      LakeBatch.take(new SourceTable(metadata, folder), intake);
    }
  }

  @Override
  public void close() {
    try {
      if (catalog != null) {
        catalog.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The highest number is the commit. The hint beside it is written later, and may lag. */
  private Optional<TableMetadata> newestInFolder() {
    String location =
        String.join("/", settings.location(), settings.namespace().replace('.', '/'), table);
    try (var folder = new TableFolder(location)) {
      List<String> names = folder.storage().confirm(() -> folder.storage().list("metadata"));
      require(
          names.stream().noneMatch(OF_A_CATALOG.asMatchPredicate()),
          "The table at %s belongs to a catalog, which alone knows what was committed. Add the source as iceberg:https://HOST/PATH#NAMESPACE.TABLE, for a REST catalog."
              .formatted(location));
      Optional<TableMetadata> newest =
          names.stream()
              .map(NUMBERED::matcher)
              .filter(Matcher::matches)
              .max(Comparator.comparingLong(it -> Long.parseLong(it.group(1))))
              .map(it -> TableMetadataParser.read(folder, location + "/metadata/" + it.group()));
      String made = newest.map(TableMetadata::location).orElse(location);
      require(
          TableFolder.plain(made).equals(TableFolder.plain(location)),
          "The table at %s was made at %s, and names the files there. Use that location."
              .formatted(location, made));
      return newest;
    }
  }
}
