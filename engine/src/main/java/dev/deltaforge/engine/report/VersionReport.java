package dev.deltaforge.engine.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.text.FieldText;
import java.util.List;

/**
 * A published version.
 *
 * @param previous the number of the version before, which after a restore is not one less
 * @param published an ISO 8601 instant
 * @param batches the ids of the batches that it added, in order
 * @param run the {@link dev.deltaforge.protocol.RunReport} of the run that made it
 */
@JsonNaming(SnakeCaseStrategy.class)
public record VersionReport(
    long version,
    String id,
    long previous,
    long inputVersion,
    String published,
    List<String> batches,
    String job,
    List<TableReport> tables,
    JsonNode run) {

  public static VersionReport of(Store store, Version version) {
    return new VersionReport(
        version.number(),
        version.id(),
        Math.max(0, store.numberBefore(version.number())),
        version.inputVersion(),
        version.published().toString(),
        store.batchIdsOf(version),
        version.job(),
        version.tables().stream().map(TableReport::of).toList(),
        version.report());
  }

  /**
   * One table, whose key is the first {@code keyFields} of its fields.
   *
   * @param optionalKeys those of them that may be absent
   */
  @JsonNaming(SnakeCaseStrategy.class)
  public record TableReport(
      String name,
      long rows,
      String digest,
      List<String> fields,
      int keyFields,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> optionalKeys) {
    static TableReport of(Table table) {
      return new TableReport(
          table.name(),
          table.digest().rows(),
          table.digest().hex(),
          table.shape().names(),
          table.keyFields(),
          FieldText.optionalsIn(table.shape().first(table.keyFields())));
    }
  }
}
