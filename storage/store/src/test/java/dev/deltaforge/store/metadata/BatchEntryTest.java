package dev.deltaforge.store.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchEntryTest {
  /** A batch as version 0.1 declares it. */
  record OldBatch(
      String id,
      String input,
      String content,
      boolean snapshot,
      Instant received,
      List<Part> parts,
      List<Map<String, Object>> files) {}

  @Test
  void aBatchIsReadAsVersion01SavedIt() {
    Batch batch = new Batch("b", "pages", "c", true, Instant.EPOCH, List.of());
    Map<String, Object> file = Map.of("hash", "0-ff", "parts", 0, "content", "c", "skipped", 0);
    byte[] old =
        SavedJson.write(
            new OldBatch("b", "pages", "c", true, Instant.EPOCH, List.of(), List.of(file)));

    assertThat(SavedJson.read(old, Batch.class)).isEqualTo(batch);
  }

  @Test
  void anOperationIsReadBackAndVersion01RefusesIt() {
    List<Operation.Revision> records = List.of(new Operation.Revision("6100", "ff"));
    for (Operation operation :
        List.of(
            new Operation.Quarantine(records, "why"),
            new Operation.Release(records),
            new Operation.Rollback(7, Map.of()))) {
      Batch batch = Batch.of("b", "pages", "c", Instant.EPOCH, operation);

      assertThat(BatchEntry.decodeBody(BatchEntry.encodeBody(List.of(batch))))
          .containsExactly(batch);
      assertThatThrownBy(() -> SavedJson.read(SavedJson.write(batch), OldBatch.class))
          .hasMessageContaining("operation");
    }
  }
}
