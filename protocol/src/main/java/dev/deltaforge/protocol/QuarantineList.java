package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * The records that are quarantined in the newest version.
 *
 * @param count how many there are; {@code records} may have been cut short
 * @param pendingBatches how many quarantines and releases that version does not reflect yet
 */
public record QuarantineList(long version, long count, int pendingBatches, List<Entry> records) {
  /**
   * One record.
   *
   * @param key a JSON object of its key's fields
   * @param optionalKeys those of them that may be absent
   * @param bytes the size of its fields before compression
   * @param batch the id of the batch that quarantined it
   */
  public record Entry(
      String input,
      JsonNode key,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> optionalKeys,
      String fingerprint,
      long bytes,
      Instant since,
      String batch,
      String reason) {
    public Entry {
      optionalKeys = Objects.requireNonNullElse(optionalKeys, List.of());
    }
  }
}
