package dev.deltaforge.engine.input;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.batch.OrderEvent;
import dev.deltaforge.engine.batch.OrderNote;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import java.io.Serializable;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The lines that a run takes in.
 *
 * @param parts by input, in order, from its last snapshot on
 * @param replaced the inputs that had a snapshot
 * @param superseded by input, the parts before its last snapshot, which matter only to quarantine
 * @param operations by input, where its snapshots, quarantines and releases fall among all its
 *     parts
 * @param batches by input, in order
 * @param share what is to be mapped, if this is a slice of a full run
 */
public record PendingInput(
    Map<String, List<Part>> parts,
    Set<String> replaced,
    Map<String, List<Part>> superseded,
    Map<String, PendingOperations> operations,
    Map<String, List<Batch>> batches,
    Optional<MapShare> share,
    boolean triesLaterMaps) {
  /** What a marker counts as in estimates of work, since its key is still compared. */
  public static final int MARKER_BYTES = 256;

  public static PendingInput of(List<Batch> batches) {
    Map<String, List<Part>> parts = new HashMap<>();
    Set<String> replaced = new HashSet<>();
    Map<String, List<Part>> superseded = new HashMap<>();
    Map<String, List<Batch>> byInput = new HashMap<>();
    for (Batch batch : Batch.byInput(batches)) {
      byInput.computeIfAbsent(batch.input(), input -> new ArrayList<>()).add(batch);
      if (batch.snapshot()) {
        superseded
            .computeIfAbsent(batch.input(), input -> new ArrayList<>())
            .addAll(parts.getOrDefault(batch.input(), List.of()));
        parts.remove(batch.input());
        replaced.add(batch.input());
      }
      parts.computeIfAbsent(batch.input(), input -> new ArrayList<>()).addAll(batch.parts());
    }
    Map<String, PendingOperations> operations = new HashMap<>();
    byInput.forEach((input, own) -> operations.put(input, PendingOperations.of(own)));
    return new PendingInput(
        parts, replaced, superseded, operations, byInput, Optional.empty(), false);
  }

  public PendingInput mapping(MapShare only) {
    return new PendingInput(
        parts, replaced, superseded, operations, batches, Optional.of(only), triesLaterMaps);
  }

  /** Returns the same, for maps that also try those which follow saved rows. */
  public PendingInput tryingLaterMaps() {
    return new PendingInput(parts, replaced, superseded, operations, batches, share, true);
  }

  /**
   * Returns all of an input's parts, superseded or not, as {@link PendingOperations} numbers them.
   */
  public List<Part> allParts(String input) {
    List<Part> all = new ArrayList<>(superseded.getOrDefault(input, List.of()));
    all.addAll(parts.getOrDefault(input, List.of()));
    return all;
  }

  /**
   * Returns the start of {@link #allParts} that came before the last change of the input's order.
   */
  public List<Part> partsOfEarlierOrders(String input) {
    var orders = operations.getOrDefault(input, PendingOperations.EMPTY).orders();
    return orders.isEmpty()
        ? List.of()
        : List.copyOf(allParts(input).subList(0, orders.lastEntry().getValue().firstPart()));
  }

  /** Refuses a job that would count lines as done without a place to keep them. */
  public void checkDeclaredIn(Graph graph) {
    Set<String> undeclared = new TreeSet<>(parts.keySet());
    // In format 6, a restore left no input for a skipped batch over several. It has no lines
    // either.
    undeclared.removeIf(input -> input.isEmpty() && parts.get(input).isEmpty());
    graph.storedInputs().forEach(input -> undeclared.remove(input.name()));
    if (!undeclared.isEmpty()) {
      throw new UnfitJobException(
          """
          Batches are pending for the input '%s', which the job does not declare. They stay pending. \
          Deploy a job that declares it, even without using it, and let it go live; after one run \
          it may be dropped."""
              .formatted(String.join("' and '", undeclared)));
    }
  }

  public long lines() {
    return parts.values().stream().flatMap(List::stream).mapToLong(Part::lines).sum();
  }

  /** Returns the mean size of the records that were written, which markers were not. */
  public double meanRecordBytes() {
    List<Part> all = parts.values().stream().flatMap(List::stream).toList();
    double bytes = all.stream().mapToLong(Part::rawBytes).sum();
    return bytes / Math.max(1, all.stream().mapToLong(Part::wholeLines).sum());
  }

  /** Returns the size of the keys and fingerprints, which a run reads whatever has changed. */
  public long indexBytes() {
    return parts.values().stream().flatMap(List::stream).mapToLong(it -> it.index().bytes()).sum();
  }

  /** Returns the size of the lines that are no markers. */
  public long writtenBytes() {
    return parts.values().stream().flatMap(List::stream).mapToLong(Part::rawBytes).sum();
  }

  public long bytes() {
    return parts.values().stream()
        .flatMap(List::stream)
        .mapToLong(part -> part.rawBytes() + MARKER_BYTES * (part.lines() - part.wholeLines()))
        .sum();
  }

  /**
   * Where the pending snapshots, quarantines and releases of one input fall among its pending
   * parts. Parts are numbered from 0 in log order, including those that a later snapshot
   * supersedes.
   *
   * @param marks the quarantines and releases of each key, by the key's bytes in hexadecimal
   * @param orders how the input was ordered, from each part on at which that changed
   * @param orderEvents what happens to every key's order value
   * @param stampedParts those in which a line may have a {@link Stamp}
   */
  public record PendingOperations(
      List<Snapshot> snapshots,
      Map<String, List<Mark>> marks,
      NavigableMap<Integer, Order> orders,
      List<OrderEvent> orderEvents,
      BitSet stampedParts)
      implements Serializable {
    public static final PendingOperations EMPTY =
        new PendingOperations(
            List.of(), Map.of(), Collections.emptyNavigableMap(), List.of(), new BitSet());

    /** Something that takes effect between two parts. */
    public sealed interface Event extends Serializable {
      /** Returns the place of its batch among the input's pending batches. */
      int batch();

      /** Returns how many parts come before it takes effect. */
      int partsBefore();
    }

    /**
     * The end of a snapshot, which deletes each key that has had no line since {@code firstPart}.
     */
    public record Snapshot(int batch, int firstPart, int partsBefore) implements Event {}

    /** A quarantine of the record with this fingerprint, or its release if the note is null. */
    public record Mark(int batch, int partsBefore, String fingerprint, QuarantineNote note)
        implements Event {}

    /**
     * How the input was ordered when some batches were accepted.
     *
     * @param field empty if it was not ordered
     * @param firstPart the part since which it has had this field
     * @param latest no time after this was accepted. It is rounded up, so that batches share it
     */
    public record Order(String field, int firstPart, Instant latest) implements Serializable {
      Order followedBy(Batch batch, int partsBefore) {
        String next = OrderNote.fieldIn(batch.content()).orElse("");
        Instant hourEnd = batch.received().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.HOURS);
        return new Order(
            next,
            next.equals(field) ? firstPart : partsBefore,
            next.isEmpty() ? Instant.MAX : hourEnd.plus(Stamp.MOST_AHEAD));
      }
    }

    /** Returns the operations in one input's pending batches. */
    public static PendingOperations of(List<Batch> batches) {

      List<Snapshot> snapshots = new ArrayList<>();
      BitSet stamped = new BitSet();
      Map<String, List<Mark>> marks = new HashMap<>();
      NavigableMap<Integer, Order> orders = new TreeMap<>();
      Order order = new Order("", 0, Instant.MAX);
      int parts = 0;
      for (int place = 0; place < batches.size(); place++) {
        Batch batch = batches.get(place);
        List<Operation.Revision> named = List.of();
        QuarantineNote note = null;
        if (batch.operation() instanceof Operation.Quarantine quarantine) {
          named = quarantine.records();
          note =
              new QuarantineNote(batch.id(), batch.received().toEpochMilli(), quarantine.reason());
        } else if (batch.operation() instanceof Operation.Release release) {
          named = release.records();
        } else if (batch.snapshot()) {
          snapshots.add(new Snapshot(place, parts, parts + batch.parts().size()));
        }
        for (Operation.Revision record : named) {
          marks
              .computeIfAbsent(record.key(), key -> new ArrayList<>())
              .add(new Mark(place, parts, record.fingerprint(), note));
        }

        Order next = order.followedBy(batch, parts);
        if (!batch.parts().isEmpty() && !next.equals(order)) {
          order = next;
          orders.put(parts, order);
        }
        stamped.set(parts, parts + batch.parts().size(), OrderNote.mayHaveStamps(batch.content()));
        parts += batch.parts().size();
      }
      return new PendingOperations(snapshots, marks, orders, OrderEvent.in(batches), stamped);
    }

    /** Returns how many parts come before the last snapshot, which supersedes them. */
    public int supersededParts() {
      return snapshots.isEmpty() ? 0 : snapshots.get(snapshots.size() - 1).firstPart();
    }

    /** Returns whether nothing is pending but upserts and deletes, of which the last one wins. */
    public boolean hasOnlyPlainLines() {
      return snapshots.isEmpty() && marks.isEmpty() && orders.isEmpty() && !mayHaveStamps();
    }

    public boolean mayHaveStamps() {
      return !stampedParts.isEmpty();
    }

    /** Returns whether a snapshot forgets all earlier order values. */
    public boolean resetsOrder() {
      return resets().findAny().isPresent();
    }

    private Stream<OrderEvent> resets() {
      return orderEvents.stream()
          .filter(
              it -> it instanceof OrderEvent.SnapshotStart start && start.keptKinds().isEmpty());
    }

    /** Returns how many parts have a say in neither a key's record nor its order value. */
    public int forgottenParts() {
      return !mayHaveStamps()
          ? supersededParts()
          : resets().mapToInt(OrderEvent::partsBefore).max().orElse(0);
    }

    /** Returns whether nothing of the input's saved state matters, not even its quarantine. */
    public boolean replacesEverything() {
      return resetsOrder()
          && marks.getOrDefault(Operation.Revision.ALL.key(), List.of()).stream()
              .anyMatch(mark -> mark.batch() > snapshots.get(snapshots.size() - 1).batch());
    }

    /** Returns the events that concern a key, in log order. */
    public List<Event> eventsOf(String key) {
      List<Event> events = new ArrayList<>(snapshots);
      events.addAll(marks.getOrDefault(key, List.of()));
      events.addAll(marks.getOrDefault(Operation.Revision.ALL.key(), List.of()));
      events.sort(Comparator.comparingInt(Event::batch));
      return events;
    }
  }
}
