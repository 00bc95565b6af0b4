package dev.deltaforge.engine.batch;

import dev.deltaforge.store.model.Batch;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What happens to all keys of an input at once, between two of its pending parts. */
public sealed interface OrderEvent extends Serializable {
  /** Returns how many parts come before it. */
  int partsBefore();

  /** Returns whether a key that has this value keeps it. */
  boolean spares(Stamp value);

  /** The next batch was ordered by this field, which is empty if the input was not ordered. */
  record Field(int partsBefore, String name) implements OrderEvent {
    @Override
    public boolean spares(Stamp value) {
      return value.hasValueOf(name);
    }
  }

  /**
   * A snapshot begins.
   *
   * @param keptKinds empty if it was confirmed, and otherwise all but a kind that it replaces
   */
  record SnapshotStart(int partsBefore, Set<Stamp.Kind> keptKinds) implements OrderEvent {
    @Override
    public boolean spares(Stamp value) {
      return keptKinds.contains(value.kind());
    }
  }

  /**
   * The snapshot that began last ends. Its {@link OrderNote#newestIn newest value} dates its
   * deletes.
   */
  record SnapshotEnd(int partsBefore, Stamp newest) implements OrderEvent {
    @Override
    public boolean spares(Stamp value) {
      return true;
    }
  }

  /** Returns whether a batch shows how its input was ordered. */
  static boolean tellsField(Batch batch) {
    return !batch.parts().isEmpty() && OrderNote.tellsOrder(batch.content());
  }

  /** Returns the events of one input's pending batches, in log order. */
  static List<OrderEvent> in(List<Batch> batches) {
    List<OrderEvent> events = new ArrayList<>();
    String field = null;
    int parts = 0;
    for (Batch batch : batches) {
      String next = OrderNote.fieldIn(batch.content()).orElse("");
      if (tellsField(batch) && !next.equals(field)) {
        field = next;
        events.add(new Field(parts, field));
      }
      if (batch.snapshot()) {
        events.add(new SnapshotStart(parts, OrderNote.keptKinds(batch.content())));
        events.add(
            new SnapshotEnd(parts + batch.parts().size(), OrderNote.newestIn(batch.content())));
      }
      parts += batch.parts().size();
    }

    return List.copyOf(events);
  }
}
