package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.JointContent;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Keeps an input's order values all times or all numbers. The two do not compare, so a producer
 * that wrote its times as milliseconds would replace newer records. Thread-safe.
 *
 * <p>The kind is a {@link Precondition}, so it holds at each batch's place in the log, whatever
 * races the batch. All the values that an input has are thus of one kind, and the first that is
 * found tells which. A verdict is then carried forward by the receipts of later batches, so a
 * stream of uploads reads no file.
 */
final class OrderKinds {
  private final Store store;

  /** An input version at which the input is known to have no value of another kind. */
  private final Map<Order, Long> judgedAt = new ConcurrentHashMap<>();

  private record Order(String input, String field, Stamp.Kind kind) {
    /** Returns whether a batch with this input and content may bring values of the other kind. */
    boolean isUpsetBy(String batchInput, String content) {
      Stamp.Kind other = kind == Stamp.Kind.TIME ? Stamp.Kind.NUMBER : Stamp.Kind.TIME;
      return Batch.Kind.ofContent(content) == Batch.Kind.ROLLBACK
          || Repeat.hasValues(
              JointContent.byInput(batchInput, content).getOrDefault(input, ""), other);
    }
  }

  OrderKinds(Store store) {
    this.store = store;
  }

  /** Returns the condition under which a batch with these kinds of values may join the input. */
  Precondition guard(Input<?> input, Set<Stamp.Kind> kinds, boolean isSnapshot) {
    if (input.orderField().isEmpty() || kinds.isEmpty()) {
      return Precondition.NONE;
    }
    Order order = new Order(input.name(), input.orderField().get(), kinds.iterator().next());
    if (kinds.size() > 1) {
      throw refusal("both times and numbers in \"%s\"".formatted(order.field));
    } else if (isSnapshot) {
      return Precondition.NONE;
    }
    return new Precondition() {
      @Override
      public void check() {
        if (!stillHolds(order)) {
          judge(order, new InputKeys(store, input.name(), input.keyShape()));
        }
      }

      @Override
      public boolean holdsAfter(long logged, List<Batch> sameEntry) {
        return stillHolds(order)
            && sameEntry.stream().noneMatch(it -> order.isUpsetBy(it.input(), it.content()));
      }
    };
  }

  /** Carries the last verdict past all the batches that this process has seen. */
  private boolean stillHolds(Order order) {
    return judgedAt.computeIfPresent(
            order,
            (same, judged) ->
                store
                    .history()
                    .knownAfter(judged)
                    .filter(
                        later ->
                            later.stream()
                                .noneMatch(it -> order.isUpsetBy(it.input(), it.content())))
                    .map(later -> judged + later.size())
                    .orElse(null))
        != null;
  }

  /** One thread at a time reads: after a change of the field, that may be all the stamps. */
  private synchronized void judge(Order order, InputKeys keys) {
    if (!stillHolds(order)) {
      judgedAt.put(order, store.atHead(head -> judge(order, keys, head)));
    }
  }

  /** Throws if the input has a value of another kind. Returns the input version that it read. */
  private long judge(Order order, InputKeys keys, Version head) {
    long accepted = store.accepted();
    Contents contents = keys.after(accepted, head);
    Set<Part> suspects =
        Batch.byInput(store.batches(head.inputVersion(), accepted)).stream()
            .filter(batch -> order.isUpsetBy(batch.input(), batch.content()))
            .flatMap(batch -> batch.parts().stream())
            .collect(Collectors.toSet());
    List<Part> pending = contents.lines().stream().filter(suspects::contains).toList();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      ZSetCursor stamps = reader.set(contents.state().segments(SetNames.order(order.input)));
      Optional<Stamp> other =
          keptValue(keys, stamps, order.field)
              .filter(value -> value.kind() != order.kind)
              .or(() -> pendingValue(keys, pending, order.field));
      if (other.isPresent()) {
        throw refusal(
            "%ss in \"%s\", but '%s' has values such as %s"
                .formatted(
                    order.kind.name().toLowerCase(Locale.ROOT),
                    order.field,
                    order.input,
                    other.get()));
      }
    }
    return accepted;
  }

  private Optional<Stamp> keptValue(InputKeys keys, ZSetCursor stamps, String field) {

    for (int partition = 0; partition < store.partitions(); partition++) {
      for (Cursor row = stamps.selectPartition(partition); row.next(); ) {
        Stamp stamp = Stamp.read(row.row(), keys.keyEnd(row, Partitions.PREFIX), row.length());
        if (stamp.hasValueOf(field)) {
          return Optional.of(stamp);
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Stamp> pendingValue(InputKeys keys, List<Part> parts, String field) {

    for (Part part : parts) {
      try (SegmentReader reader = new SegmentReader(store.storage())) {
        Cursor line = reader.cursor(part.index());
        while (line.next()) {
          int keyEnd = keys.keyEnd(line, PartLayout.HEADER);
          Stamp stamp = PartLayout.stampOf(line.row(), keyEnd, line.length());
          if (stamp.hasValueOf(field)) {
            return Optional.of(stamp);
          }
        }
      }
    }
    return Optional.empty();
  }

  private static DeltaForgeException refusal(String values) {
    return new BatchRefusedException(
        ErrorCode.BAD_INPUT,
        """
        This batch has %s. A time and a number do not compare, so an older line could replace a \
        newer one. None of the batch was accepted.
        Write all values alike. Only a snapshot can change an input from one kind to the other."""
            .formatted(values));
  }
}
