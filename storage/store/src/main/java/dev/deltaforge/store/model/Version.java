package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A published version, without its {@link State}. Version 0 is the empty one of a new store.
 *
 * @param id 16 random hexadecimal digits, which tell it from a version with the same number in
 *     another history. Copies of a store keep it. Version 0 is the same everywhere, and has zeros
 * @param inputVersion it reflects exactly the batches from 1 to this one
 * @param batchIds the batches that it added, in order; or null if it names their range. Read them
 *     with {@code Store.batchIdsOf}
 * @param firstBatch the number at which that range starts, or null
 * @param job the identity of the code that computed it
 * @param report the engine's report of the run, which the store does not read
 */
public record Version(
    long number,
    String id,
    long inputVersion,
    Instant published,
    @JsonInclude(JsonInclude.Include.NON_NULL) List<String> batchIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) Long firstBatch,
    String job,
    List<Table> tables,
    JsonNode report) {

  /** Describes a version that is yet to be published, and gives it a new id. */
  public Version(
      long number,
      long inputVersion,
      Instant published,
      List<String> batchIds,
      String job,
      List<Table> tables,
      JsonNode report) {
    this(
        number,
        idOf(UUID.randomUUID().getLeastSignificantBits()),
        inputVersion,
        published,
        batchIds,
        null,
        job,
        tables,
        report);
  }

  /** Returns version 0 of a store that was made at this time. */
  public static Version empty(Instant made) {
    return new Version(
        0, idOf(0), 0, made, List.of(), null, "", List.of(), JsonNodeFactory.instance.objectNode());
  }

  /** Returns the same version with an id made of these bits. */
  public Version withId(long bits) {
    return new Version(
        number, idOf(bits), inputVersion, published, batchIds, firstBatch, job, tables, report);
  }

  /** Returns the same version, with the range of its batches in place of their ids. */
  public Version namingRange() {
    return new Version(
        number, id, inputVersion, published, null, inputVersionBefore() + 1, job, tables, report);
  }

  /** Returns the input version of the version before it. */
  public long inputVersionBefore() {
    return firstBatch != null ? firstBatch - 1 : inputVersion - batchIds.size();
  }

  private static String idOf(long bits) {
    return HexFormat.of().toHexDigits(bits);
  }

  public Optional<Table> findTable(String name) {
    return tables.stream().filter(it -> it.name().equals(name)).findAny();
  }

  /** Returns the table called {@code name}, or fails naming the nearest real one. */
  public Table table(String name) {
    for (Table table : tables) {
      if (table.name().equals(name)) {
        return table;
      }
    }
    String hint =
        number == 0
            ? "Tables appear with the first run."
            : Names.hint(name, tables.stream().map(Table::name).toList());
    throw new DeltaForgeException(
        ErrorCode.NOT_FOUND, "Version %d has no table '%s'. %s".formatted(number, name, hint));
  }
}
