package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.OrderNote;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.HeldValues;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.LinePlace;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.store.PendingReader;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.JointContent;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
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
 * found tells which. Records from before the order have {@link HeldValues} instead. A verdict is
 * then carried forward by the receipts of later batches, so a stream of uploads reads no file.
 */
final class OrderKinds {
  private final Store store;

  /** An input version at which the input is known to have no value of another kind. */
  private final Map<Order, Long> judgedAt = new ConcurrentHashMap<>();

  private record Order(String input, String field, Stamp.Kind kind) {
    /** Returns whether a batch with this input and content may bring values of the other kind. */
    boolean isUpsetBy(String batchInput, String content) {
      String own = JointContent.byInput(batchInput, content).get(input);
      // The records of a batch in another order may hold any values.
      return Batch.Kind.ofContent(content) == Batch.Kind.ROLLBACK
          || (own != null
              && (own.contains(OrderNote.ofKind(kind.other()))
                  || !OrderNote.fieldIn(own).equals(Optional.of(field))));
    }
  }

  OrderKinds(Store store) {
    this.store = store;
  }

  /** Returns the condition under which a batch with these lines may join the input. */
  Precondition guard(Input<?> input, ParsedFile lines, boolean resetsOrder) {
    Set<Stamp.Kind> kinds = lines.orderKinds();
    if (input.orderField().isEmpty() || kinds.isEmpty()) {
      return Precondition.NONE;
    }
    Stamp.Kind first =
        lines.firstOfKinds().keySet().stream().findFirst().orElse(kinds.iterator().next());
    Order order = new Order(input.name(), input.orderField().get(), first);
    if (HeldValues.kindOfType(input).equals(Optional.of(first.other()))) {
      throw refusal(lines, order, "which is not the type that the records declare");
    } else if (kinds.size() > 1) {
      // The input's own values say which of the two kinds is the wrong one.
      if (!resetsOrder) {
        judge(order, input, lines);
      }
      throw refusal(
          lines,
          new Order(order.input, order.field, first.other()),
          "which makes both times and numbers in one batch");
    } else if (resetsOrder) {
      return Precondition.NONE;
    }
    return new Precondition() {
      @Override
      public void check() {
        if (!stillHolds(order)) {
          judge(order, input, lines);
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
  private synchronized void judge(Order order, Input<?> input, ParsedFile lines) {
    if (!stillHolds(order)) {
      try (PendingReader reader = new PendingReader(store)) {
        judgedAt.put(
            order, reader.read((head, pending) -> judge(order, input, lines, head, pending)));
      }
    }
  }

  /** Throws if the input has a value of another kind. Returns the input version that it read. */
  private long judge(
      Order order, Input<?> input, ParsedFile lines, Version head, List<Batch> pending) {
    InputKeys keys = new InputKeys(store, input.name(), input.keyShape());
    Contents contents = keys.after(head, pending);
    Set<Part> suspects =
        Batch.byInput(pending).stream()
            .filter(batch -> order.isUpsetBy(batch.input(), batch.content()))
            .flatMap(batch -> batch.parts().stream())
            .collect(Collectors.toSet());
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      ZSetCursor stamps = reader.set(contents.state().segments(SetNames.order(order.input)));
      Optional<Stamp> kept =
          keptValue(keys, stamps, order.field).filter(it -> lasts(it, -1, contents));
      Optional<Stamp> other = kept.filter(value -> value.kind() != order.kind);
      for (int i = contents.operations().forgottenParts();
          other.isEmpty() && i < contents.lines().size();
          i++) {
        int part = i;
        if (suspects.contains(contents.lines().get(part))) {
          other =
              pendingValue(keys, contents.lines().get(part), order.field)
                  .filter(value -> value.kind() != order.kind && lasts(value, part, contents));
        }
      }
      if (other.isEmpty() && kept.isEmpty()) {
        List<Part> unordered =
            contents.lines().stream()
                .skip(contents.operations().supersededParts())
                .filter(suspects::contains)
                .toList();
        State state = contents.isReplaced() ? State.EMPTY : contents.state();
        other = new HeldValues(store, input, reader).find(order.kind.other(), state, unordered);
      }
      if (other.isPresent()) {
        throw refusal(
            lines, order, "but '%s' has values such as %s".formatted(order.input, other.get()));
      }
    }
    return head.inputVersion() + pending.size();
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

  /** Returns a part's first value of the field. All its others are of the same kind. */
  private Optional<Stamp> pendingValue(InputKeys keys, Part part, String field) {
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Cursor line = reader.cursor(part.index()); line.next(); ) {
        int keyEnd = keys.keyEnd(line, PartLayout.HEADER);
        Stamp stamp = PartLayout.stampOf(line.row(), keyEnd, line.length());
        if (stamp.hasValueOf(field)) {
          return Optional.of(stamp);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns whether a value of this pending part, or of the state for -1, is not dropped later. */
  private static boolean lasts(Stamp value, int part, Contents contents) {
    return contents.operations().orderEvents().stream()
        .allMatch(event -> event.partsBefore() <= part || event.spares(value));
  }

  private static DeltaForgeException refusal(ParsedFile lines, Order wrong, String reason) {
    String kind = wrong.kind.name().toLowerCase(Locale.ROOT);
    String rest = "in \"%s\", %s".formatted(wrong.field, reason);
    LinePlace place = lines.firstOfKinds().get(wrong.kind);
    String message =
        """
        This batch has %ss %s.%s A time and a number do not compare, so an older line could replace a \
        newer one. None of the batch was accepted.
        Write all values alike. Only a snapshot with --reset-order can change an input from one kind to the other."""
            .formatted(kind, rest, place == null ? "" : " The first is in " + place + ".");
    return place == null
        ? new BatchRefusedException(ErrorCode.BAD_INPUT, message)
        : new BatchRefusedException(
            new BatchRefusedException.BadLine(place, "has a " + kind + " " + rest), message);
  }
}
