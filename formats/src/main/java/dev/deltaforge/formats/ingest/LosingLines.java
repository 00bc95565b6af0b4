package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.OrderSweep;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.operator.KeyText;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.store.PendingReader;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.JointContent;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/**
 * Refuses a batch in which a line would lose to its key's order value, if to drop that line could
 * be wrong. Such is a line of an exact batch, whose sender takes the kept record for replaced, and
 * an upsert that is {@linkplain KeyOrder#isInDoubt in doubt}. Other batches cost no read.
 * Thread-safe.
 */
final class LosingLines {
  private static final long ROUND_BYTES = LocalAcceptor.HEAP_BYTES / 64;
  private static final int BYTES_BESIDE_A_KEY = 300;

  /** Beyond this, to compare keys would hold up other batches, and the guard is asked again. */
  private static final long MOST_LATE_LINES = 100_000;

  private final Store store;
  private final Map<String, Highest> byInput = new ConcurrentHashMap<>();

  /** An input's {@link OrderSweep#highestDate} after so many batches. */
  private record Highest(long batches, long date) {}

  LosingLines(Store store) {
    this.store = store;
  }

  /** Returns the condition for a batch of changes. */
  Precondition guard(InputKeys keys, ParsedFile lines, boolean isExact) {
    boolean redacts = isExact && !lines.orderKinds().isEmpty();
    return redacts || lines.orderKinds().contains(Stamp.Kind.NUMBER)
        ? new Guard(keys, lines.parts(), redacts, lines.deletes().haveDates())
        : Precondition.NONE;
  }

  /** Carries the last date past the batches that this process has seen, or else returns null. */
  private Highest known(String input) {
    return byInput.computeIfPresent(
        input,
        (same, last) ->
            store
                .history()
                .knownAfter(last.batches)
                .map(
                    later ->
                        new Highest(
                            last.batches + later.size(),
                            later.stream()
                                .mapToLong(it -> dateIn(input, it.input(), it.content()))
                                .reduce(last.date, Math::max)))
                .orElse(null));
  }

  private Highest read(String input) {
    try (PendingReader reader = new PendingReader(store)) {
      Highest highest =
          reader.read(
              (head, pending) ->
                  new Highest(
                      head.inputVersion() + pending.size(),
                      OrderSweep.highestDate(
                          input, store.state(head.number()), PendingInput.of(pending))));
      byInput.put(input, highest);
      return highest;
    }
  }

  private static long dateIn(String input, String batchInput, String content) {
    return OrderSweep.dateIn(JointContent.byInput(batchInput, content).getOrDefault(input, ""));
  }

  /** One key of the batch. */
  private static final class Key {
    final KeyOrder order = new KeyOrder();
    boolean hasWon;
    boolean hasLost;
    boolean isInDoubt;

    void take(Cursor line, int keyEnd) {
      KeyOrder.Outcome outcome = order.take(line.row(), keyEnd, line.length());
      PartLayout.Kind kind = PartLayout.kindOf(line.row(), keyEnd, line.length());
      if (outcome == KeyOrder.Outcome.WINS) {
        hasWon = true;
        isInDoubt = false;
      } else if (kind == PartLayout.Kind.UPSERT) {
        isInDoubt |= order.isInDoubt();
        hasLost |= !order.keeps(line.row(), keyEnd);
      } else {
        hasLost |= kind == PartLayout.Kind.DELETE;
      }
    }
  }

  private final class Guard implements Precondition {
    private final InputKeys keys;
    private final List<Part> parts;
    private final boolean redacts;

    /** Whether its own deletes pass on snapshots' dates, and so may leave its upserts in doubt. */
    private final boolean hasDates;

    /** The least value of an upsert, once an input's date has made that matter. */
    private OptionalLong least = OptionalLong.empty();

    /** How many batches came before the last replay of the keys, or -1 without one. */
    private long judgedUpTo = -1;

    private Optional<KeyFilter> ownKeys = Optional.empty();

    Guard(InputKeys keys, List<Part> parts, boolean redacts, boolean hasDates) {
      this.hasDates = hasDates;
      this.keys = keys;
      this.parts = parts;
      this.redacts = redacts;
    }

    @Override
    public synchronized void check() {
      long date = Optional.ofNullable(known(keys.input())).orElseGet(() -> read(keys.input())).date;
      if (date != OrderSweep.NO_DATE && least.isEmpty()) {
        LongAccumulator values = new LongAccumulator(Math::min, Long.MAX_VALUE);
        keys.forEachLine(
            parts,
            (line, keyEnd) -> {
              Stamp stamp = PartLayout.stampOf(line.row(), keyEnd, line.length());
              if (stamp.hasValue() && PartLayout.isUpsert(line, keyEnd)) {
                values.accumulate(stamp.number());
              }
            });
        least = OptionalLong.of(values.get());
      }
      judgedUpTo = -1;
      if (redacts || mayBeBelow(date)) {
        if (redacts && linesOf(parts) <= LocalAcceptor.HEAP_BYTES / 256) {
          ownKeys = Optional.of(KeyFilter.ofKeysIn(keys, parts));
        }
        try (PendingReader reader = new PendingReader(store)) {
          judgedUpTo = reader.read((head, pending) -> judge(head, pending, any -> true));
        }
      } else if (hasDates) {
        try (PendingReader reader = new PendingReader(store)) {
          var unused =
              reader.read((head, pending) -> judge(head, pending, KeyOrder::isSnapshotDate));
        }
      }
    }

    @Override
    public synchronized boolean holdsAfter(long logged, List<Batch> sameEntry) {
      if (judgedUpTo < 0) {
        Highest highest = known(keys.input());
        return highest != null
            && !mayBeBelow(
                sameEntry.stream()
                    .mapToLong(it -> dateIn(keys.input(), it.input(), it.content()))
                    .reduce(highest.date, Math::max));
      }
      return isUnaffectedBy(sameEntry)
          && (logged <= judgedUpTo || isUnaffectedBy(store.batches(judgedUpTo, logged)));
    }

    private boolean mayBeBelow(long date) {
      return least.orElse(OrderSweep.NO_DATE) < date;
    }

    /** A line can only end a doubt, but it can make an exact one lose. */
    private boolean isUnaffectedBy(List<Batch> batches) {
      List<Part> late = new ArrayList<>();
      for (Batch batch : Batch.byInput(batches)) {
        boolean isOurs = batch.input().equals(keys.input());
        if (batch.kind() == Batch.Kind.ROLLBACK || (isOurs && batch.snapshot())) {
          return false;
        }
        late.addAll(isOurs && redacts ? batch.parts() : List.of());
      }
      return late.isEmpty()
          || (linesOf(late) <= MOST_LATE_LINES
              && ownKeys.filter(it -> it.select(late).isEmpty()).isPresent());
    }

    /** Replays the keys that have a line with such a stamp. */
    private long judge(Version head, List<Batch> pending, Predicate<Stamp> matters) {
      Contents before = keys.after(head, pending);
      Map<ByteBuffer, Key> round = new HashMap<>();
      LongAdder bytes = new LongAdder();
      keys.forEachLine(
          parts,
          (line, keyEnd) -> {
            if (!matters.test(PartLayout.stampOf(line.row(), keyEnd, line.length()))) {
              return;
            }
            round.putIfAbsent(
                InputKeys.copyOf(InputKeys.keyOf(line, PartLayout.HEADER, keyEnd)), new Key());
            bytes.add(BYTES_BESIDE_A_KEY + 3L * keyEnd);
            if (bytes.sum() >= ROUND_BYTES) {
              judge(before, round);
              round.clear();
              bytes.reset();
            }
          });
      judge(before, round);
      return head.inputVersion() + pending.size();
    }

    private void judge(Contents before, Map<ByteBuffer, Key> round) {
      keys.replay(before, round, key -> key.order, KeptKeys.Owners.NONE);
      keys.forEachLine(
          parts,
          (line, keyEnd) ->
              Optional.ofNullable(round.get(InputKeys.keyOf(line, PartLayout.HEADER, keyEnd)))
                  .ifPresent(key -> key.take(line, keyEnd)));
      round.forEach(
          (bytes, key) -> {
            if (key.isInDoubt) {
              throw refusal(
                  """
                  A snapshot of '%s' has deleted the key %s, and this batch's line for it has a lesser order value than \
                  that snapshot's newest. So the line may be late, or of a new record. None of the batch was accepted.
                  If the line is late, leave it out. If the record is new, give it null as its order value. \
                  If its type requires a value, send it in the next snapshot.""",
                  bytes);
            } else if (redacts && key.hasLost && !key.hasWon && key.order.hasRecord()) {
              throw refusal(
                  """
                  The batch is exact, but '%s' has had a later line or fetch for the key %s, so the kept record would \
                  not be replaced. None of the batch was accepted.
                  Run, and redact a new export. Or give the line null as its order value, which wins regardless.""",
                  bytes);
            }
          });
    }

    private BatchRefusedException refusal(String message, ByteBuffer key) {
      String text = KeyText.of(keys.shape(), new RowReader().reset(key.array(), 0));
      return new BatchRefusedException(ErrorCode.BAD_INPUT, message.formatted(keys.input(), text));
    }
  }

  private static long linesOf(List<Part> parts) {
    return parts.stream().mapToLong(Part::lines).sum();
  }
}
