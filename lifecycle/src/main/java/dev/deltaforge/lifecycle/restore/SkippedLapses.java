package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.engine.batch.OrderMark;
import dev.deltaforge.engine.input.LapsedOrder;
import dev.deltaforge.engine.input.OrderRestarts;
import dev.deltaforge.store.History;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.ReplayNotes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the lapses of an order that a replay would lose with what it skips.
 *
 * <p>A skip leaves out a batch or a rollback, but no deployment. So each lapse that the skipped
 * batch showed, or the skipped rollback undid, holds until a replayed batch drops the values or a
 * replayed rollback returns to before the lapse. A lapse that a skipped rollback restored does not
 * hold.
 */
final class SkippedLapses {
  /** The field of an input's values, and whether a lapse still awaits a replayed batch. */
  private record Order(String field, boolean hasLapsed) {}

  private final Store backup;
  private final Published published;
  private final Set<String> skipped;
  private final List<Receipt> receipts = new ArrayList<>();
  private final Set<String> withoutLines = new HashSet<>();
  private final List<ReplayNotes.Change> beforeSkippedRollbacks = new ArrayList<>();

  /** {@code skipped} includes the ids that earlier replays have skipped. */
  SkippedLapses(Store backup, Published published, Set<String> skipped) {
    this.backup = backup;
    this.published = published;
    this.skipped = skipped;
    Store old = published.old();
    backup
        .batches(backup.head().inputVersion(), backup.accepted())
        .forEach(it -> receipts.add(backup.receiptOf(it.id()).orElseThrow()));
    receipts.addAll(old.history().notSharedWith(backup));
    receipts.removeIf(History::isPlaceholder);
    old.history().logged().stream()
        .filter(it -> it.parts().isEmpty())
        .forEach(it -> withoutLines.add(it.id()));
    ReplayNotes notes = old.history().replayNotes();
    for (Receipt receipt : receipts) {
      if (skipped.contains(receipt.id()) && RollbackTarget.of(receipt).isPresent()) {
        notes.changes().stream()
            .filter(it -> it.inputVersion() < receipt.number())
            .reduce((earlier, later) -> later)
            .ifPresent(last -> addNotesBefore(receipt, last, notes));
      }
    }
  }

  /** A rollback that was still pending as the skipped one came has the notes of its target. */
  private void addNotesBefore(Receipt rollback, ReplayNotes.Change last, ReplayNotes notes) {
    beforeSkippedRollbacks.add(last);
    for (Receipt receipt : receipts) {
      long number = receipt.number();
      if (last.inputVersion() < number
          && number < rollback.number()
          && !skipped.contains(receipt.id())) {
        RollbackTarget.of(receipt)
            .map(it -> new ReplayNotes.Change(it.version(), number, notes.at(it.version()).notes()))
            .ifPresent(beforeSkippedRollbacks::add);
      }
    }
  }

  void correct(OrderRestarts restarts, String input) {
    removeRestored(restarts, input);
    beforeSkippedRollbacks.forEach(it -> restarts.addApplied(it.state()));
    NavigableSet<Long> undone = undoneLapsesOf(input, Long.MAX_VALUE);
    NavigableMap<Long, Order> byInputVersion = new TreeMap<>();
    Order order = inBackup(input, Long.MAX_VALUE);
    for (Receipt receipt : receipts) {
      Set<Long> reached = undone.headSet(receipt.number());
      order = new Order(order.field, order.hasLapsed || !reached.isEmpty());
      reached.clear();
      boolean isSkipped = skipped.contains(receipt.id());
      Optional<String> field = fieldOf(receipt, input);
      Optional<Long> target = RollbackTarget.of(receipt).map(RollbackTarget::inputVersion);
      if (target.isPresent() && !isSkipped) {
        Map.Entry<Long, Order> earlier = byInputVersion.floorEntry(target.get());
        order = earlier == null ? inBackup(input, target.get()) : earlier.getValue();
        // A lapse may lie between the target's last batch and the target itself.
        long version = RollbackTarget.of(receipt).orElseThrow().version();
        boolean isInTarget = undoneLapsesOf(input, version).contains(target.get());
        order = new Order(order.field, order.hasLapsed || isInTarget);
      } else if (field.isPresent() && isSkipped) {
        boolean dropsValues =
            restarts.has(receipt.id(), input)
                || (!order.field.isEmpty() && !order.field.equals(field.get()));
        order = new Order(field.get(), order.hasLapsed || dropsValues);
      } else if (field.isPresent()) {
        if (order.hasLapsed) {
          restarts.add(receipt.id(), input);
        }
        order = new Order(field.get(), /* hasLapsed= */ false);
      }
      byInputVersion.put(receipt.number(), order);
    }
    if (order.hasLapsed || !undone.isEmpty()) {
      restarts.afterAll().add(input);
    }
  }

  /** If no job has changed, only the skipped rollback can have brought a lapse that follows it. */
  private void removeRestored(OrderRestarts restarts, String input) {
    NavigableMap<Long, Long> byInputVersion = new TreeMap<>(Map.of(0L, 0L));
    long rollback = 0;
    for (Receipt receipt : receipts) {
      Optional<Long> target = RollbackTarget.of(receipt).map(RollbackTarget::inputVersion);
      if (target.isPresent()) {
        rollback =
            skipped.contains(receipt.id())
                ? receipt.number()
                : byInputVersion.floorEntry(target.get()).getValue();
      } else if (rollback > 0 && fieldOf(receipt, input).isPresent()) {
        if (published.surelyKeptItsJob(rollback, receipt.number())) {
          restarts.remove(receipt.id(), input);
        }
        rollback = 0;
      }
      byInputVersion.put(receipt.number(), rollback);
    }
    if (rollback > 0 && published.surelyKeptItsJob(rollback, Long.MAX_VALUE)) {
      restarts.afterAll().remove(input);
    }
  }

  /** Returns the input versions after which lapses awaited a batch as a skipped rollback came. */
  private NavigableSet<Long> undoneLapsesOf(String input, long lastVersion) {
    NavigableSet<Long> places = new TreeSet<>();
    for (ReplayNotes.Change notes : beforeSkippedRollbacks) {
      if (notes.version() > lastVersion) {
        continue;
      }
      for (LapsedOrder lapse : LapsedOrder.in(input, notes.state())) {
        places.add(
            receipts.stream()
                .filter(it -> lapse.earlier().contains(it.id()))
                .mapToLong(Receipt::number)
                .reduce(notes.inputVersion(), Math::max));
      }
    }
    return places;
  }

  /** Returns nothing unless the batch has lines of the input, and shows how they were ordered. */
  private Optional<String> fieldOf(Receipt receipt, String input) {
    return receipt.byInput().stream()
        .filter(it -> it.input().equals(input) && !withoutLines.contains(it.id()))
        .map(Receipt::content)
        .filter(OrderMark::tellsOrder)
        .map(content -> OrderMark.fieldIn(content).orElse(""))
        .findFirst();
  }

  private Order inBackup(String input, long inputVersion) {
    Optional<String> field =
        backup.kept().history(Integer.MAX_VALUE).stream()
            .filter(it -> it.inputVersion() <= inputVersion)
            .findFirst()
            .flatMap(it -> OrderRestarts.savedField(input, backup.state(it.number())));
    return new Order(field.orElse(""), /* hasLapsed= */ false);
  }
}
