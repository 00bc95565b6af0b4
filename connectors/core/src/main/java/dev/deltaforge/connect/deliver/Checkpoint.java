package dev.deltaforge.connect.deliver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.store.log.SavedJson;
import java.util.List;
import java.util.Map;

/**
 * What a target holds. The target keeps it, and not the store, since either may be put back to an
 * earlier state without the other.
 *
 * @param step the number of the last step that began
 * @param nonce tells apart two processes' tries at one step
 * @param held the version of the last step that committed
 * @param unfinished the versions of steps since then, whose rows some keys may have
 * @param home that of the store which began the last step; null if format 6 did
 */
record Checkpoint(
    long step,
    String nonce,
    Mark held,
    List<Mark> unfinished,
    Map<String, Copy> tables,
    @JsonInclude(JsonInclude.Include.NON_NULL) String home) {
  /** A version in some history. */
  record Mark(long version, String id) {}

  /** See {@link SinkTable}. */
  record Copy(long generation, String layout) {}

  /**
   * Steps are counted from the time, so that they still rise after somebody deletes a checkpoint.
   */
  static Checkpoint ofEmptyTarget() {
    return new Checkpoint(
        System.currentTimeMillis(), "", new Mark(0, ""), List.of(), Map.of(), null);
  }

  static Checkpoint parse(String text) {
    return SavedJson.read(text.getBytes(UTF_8), Checkpoint.class);
  }

  String text() {
    return new String(SavedJson.write(this), UTF_8);
  }
}
