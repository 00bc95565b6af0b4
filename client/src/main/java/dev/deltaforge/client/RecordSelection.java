package dev.deltaforge.client;

import java.util.List;
import java.util.UUID;

/**
 * Input records to quarantine or to release.
 *
 * @param id the id of the batch that does so, which makes the request safe to repeat
 * @param keys the fields of each record's key, one key after another
 * @param fingerprint the revision of the one record that is meant, or null for the present one
 */
public record RecordSelection(String input, String id, List<String> keys, String fingerprint) {
  /** Selects the records that these keys have now, under a new id. */
  public static RecordSelection of(String input, String... keys) {
    return new RecordSelection(input, UUID.randomUUID().toString(), List.of(keys), null);
  }

  /** Selects the record only if it has this fingerprint, such as a failure reported. */
  public RecordSelection withFingerprint(String hex) {
    return new RecordSelection(input, id, keys, hex);
  }

  Request request(String collection) {
    var request = new Request("PUT", "/v1/inputs/%s/%s/%s", input, collection, id);
    keys.forEach(field -> request.with("key", field));
    return request.with("fingerprint", fingerprint);
  }
}
