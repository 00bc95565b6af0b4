package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.engine.input.QuarantineStore;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.operator.input.MapOutput.OutputHash;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the keys whose record really changes. Only the last of a key's {@link WinningLines} counts,
 * and its fingerprint is compared with that of the kept record. A repeat of a record whose kept
 * body is damaged counts as a change.
 *
 * <p>A real delete goes to the {@link Mapper} as a bare key. For a real upsert, {@link BodyFetch}
 * is asked for the body in the shard that reads its part, or the mapper is sent a {@link
 * BodyReference}. A marker is a real upsert only if its key has changed since its basis, and then
 * the mapper reads the body there. Keys that are or will be quarantined go through the {@link
 * QuarantineChangeDetector}.
 */
public record ChangeDetector(
    String input, Shape key, int fetch, int mapper, int quarantine, int order) implements Operator {
  @Override
  public String name() {
    return "sieve " + input; // This name is stored, so only the label says what it does.
  }

  @Override
  public Optional<String> label() {
    return Optional.of("detect changes in " + input);
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public Role role() {
    return Role.FINDS_KEYS;
  }

  @Override
  public List<String> sets() {
    return List.of(
        SetNames.fingerprints(input),
        SetNames.records(input),
        SetNames.quarantined(input),
        SetNames.order(input));
  }

  @Override
  public List<String> ownedSets() {
    return List.of(SetNames.order(input));
  }

  @Override
  public Optional<Lookups> lookups() {
    Lookups all = Lookups.ofKeys(key, List.of(SetNames.fingerprints(input), SetNames.order(input)));
    return Optional.of(
        new Lookups(
            line -> {
              int keyEnd = all.keyEnd().applyAsInt(line);
              return PendingScan.isCurrentMarker(line, keyEnd) ? 0 : keyEnd;
            },
            all.sets()));
  }

  @Override
  public void run(Cursor lines, OperatorContext context) {
    // A record's row also starts with key and fingerprint.
    String set = isOfFullRun(context) ? SetNames.records(input) : SetNames.fingerprints(input);
    GroupCursor pending = new GroupCursor(new IdleMarkers(lines, key), key);
    Decider decider = new Decider(context);
    if (InputConfig.of(context).replaced()) {
      KeptAndPending both = new KeptAndPending(context, set, pending, key);
      while (both.next()) {
        if (both.isPending()) {
          decider.settle(pending, both.kept());
        } else {
          decider.winners.start(both.keyed(), both.kept());
          decider.winners.finish(both.keyed().key());
          decider.delete(both.keyed().key(), both.kept());
        }
      }
      if (decider.quarantines != null) {
        decider.quarantines.dropUnmentioned();
      }
    } else {
      ZSetCursor kept = context.saved(set);
      while (pending.nextKey()) {
        decider.settle(pending, pending.in(kept).next() ? kept : null);
      }
    }
    decider.winners.finishSweep();
  }

  /** A full run trusts no derived set, and until its last slice it has not all fingerprints. */
  private static boolean isOfFullRun(OperatorContext context) {
    return context.shardInput().full() || InputConfig.of(context).share() != null;
  }

  final class Decider {
    private final OperatorContext context;
    private final InputChange found;

    /** Null if the shard has no quarantined row, and no quarantine or release is pending. */
    private final QuarantineChangeDetector quarantines;

    private final WinningLines winners;
    private final BodyRepair repairs;
    private final int supersededParts;
    private final Map<Integer, Part> partsReadInPlace;
    private final RowWriter lastLine = new RowWriter();
    private final RowWriter request = new RowWriter();

    Decider(OperatorContext context) {
      this.context = context;
      found = InputChange.of(context);
      winners = new WinningLines(ChangeDetector.this, context);
      repairs = new BodyRepair(context, SetNames.records(input));
      boolean involvesQuarantine =
          context.shardInput().saved().containsKey(SetNames.quarantined(input))
              || !InputConfig.of(context).operations().marks().isEmpty();
      quarantines =
          involvesQuarantine
              ? new QuarantineChangeDetector(ChangeDetector.this, this, winners, context)
              : null;
      supersededParts = InputConfig.of(context).operations().supersededParts();
      partsReadInPlace = InputConfig.of(context).parts();
    }

    /** Decides on one key's lines, given its kept row or null. */
    void settle(GroupCursor lines, Cursor kept) {
      if (quarantines != null && quarantines.trySettle(lines, kept)) {
        return;
      }
      int keyEnd = lines.key().length();
      lastLine.truncate(0);
      winners.start(lines, kept);
      while (lines.next()) {
        if (winners.wins(lines)) {
          lastLine.truncate(0).writeBytes(lines.row(), keyEnd, lines.length());
        }
      }
      winners.finish(lines.key());
      boolean hasWinner = lastLine.length() > 0 && PendingScan.partOf(lastLine) >= supersededParts;
      if (hasWinner && PendingScan.isUpsert(lastLine)) {
        upsert(lines.key(), lastLine, kept);
      } else if (kept != null && (hasWinner || InputConfig.of(context).replaced())) {
        delete(lines.key(), kept);
      }
    }

    /** Asks for the body of a line, given without its key, unless the kept row is the same. */
    void upsert(RowWriter routedKey, RowWriter line, Cursor kept) {
      if (!countIfChanged(line.bytes(), PendingScan.PLACE, kept, routedKey.length())) {
        if (!repairs.isMadeBy(routedKey, line)) {
          return;
        }
        countUpdate(kept);
      }
      Part inPlace = partsReadInPlace.get(PendingScan.partOf(line));
      if (PendingScan.isMarker(line)) {
        boolean hasVolume = kept != null && !isOfFullRun(context);
        long bytes = hasVolume ? OutputHash.volume(kept).bytes() : PendingInput.MARKER_BYTES;
        found.add(MapWork.atMost(InputVolume.NONE, new InputVolume(bytes, 0)));
        context.send(mapper, referToBasis(routedKey, line), 1);
      } else if (inPlace == null) {
        context.send(fetch, BodyFetch.request(line, request), 1);
      } else {
        InputVolume likely = new InputVolume(inPlace.rawBytes() / inPlace.wholeLines(), 0);
        found.add(MapWork.atMost(InputVolume.NONE, likely));
        context.send(mapper, BodyReference.to(routedKey, line, request), 1);
      }
    }

    void delete(RowWriter routedKey, Cursor kept) {
      found.deleted++;
      weigh(kept);
      context.send(mapper, routedKey, 1);
    }

    /** Quarantines the record of a line, which is given without its key. */
    void quarantine(RowWriter routedKey, RowWriter line, QuarantineNote note) {
      if (PendingScan.isMarker(line)) {
        note.appendTo(referToBasis(routedKey, line));
        context.send(quarantine, request, 1);
        return;
      }
      boolean inPlace = partsReadInPlace.containsKey(PendingScan.partOf(line));
      note.appendTo(
          inPlace ? BodyReference.to(routedKey, line, request) : BodyFetch.request(line, request));
      context.send(inPlace ? quarantine : fetch, request, 1);
    }

    /** Brings back the record of a quarantined row, whose body the mapper reads for itself. */
    void restore(RowWriter routedKey, Cursor quarantinedRow, Cursor kept) {
      if (countIfChanged(quarantinedRow.row(), routedKey.length(), kept, routedKey.length())) {
        InputVolume record = new InputVolume(QuarantineStore.recordLength(quarantinedRow), 0);
        found.add(MapWork.atMost(InputVolume.NONE, record));
        context.send(mapper, BodyReference.toQuarantined(routedKey, request), 1);
      }
    }

    private RowWriter referToBasis(RowWriter routedKey, RowWriter marker) {
      found.needsBases = true;
      return BodyReference.toBasis(routedKey, marker, request);
    }

    /** Returns whether the fingerprint at {@code from} in {@code row} is not the kept one. */
    private boolean countIfChanged(byte[] row, int from, Cursor kept, int keyEnd) {
      if (kept == null) {
        found.inserted++;
        return true;
      }
      if (Arrays.equals(
          row,
          from,
          from + PartLayout.FINGERPRINT,
          kept.row(),
          keyEnd,
          keyEnd + PartLayout.FINGERPRINT)) {
        return false;
      }
      countUpdate(kept);
      return true;
    }

    private void countUpdate(Cursor kept) {
      found.updated++;
      weigh(kept);
    }

    private void weigh(Cursor outdated) {
      if (!isOfFullRun(context)) {
        found.add(MapWork.atMost(OutputHash.volume(outdated), InputVolume.NONE));
      }
    }
  }

  /**
   * A row that the {@link ChangeDetector} sends in place of a large record: the routed key, then
   * the number of the part and of the line that hold the record.
   *
   * <p>The mapper reads a page of 100 KB from its batch in one call. Through {@link BodyFetch} it
   * would be copied into a sort buffer, spilled to disk and read again. A reference is longer than
   * a delete, which is a bare key, and shorter than any record, which has a fingerprint.
   */
  static final class BodyReference {
    private static final int BYTES = 2 * PendingScan.ORDINAL;

    private static final int OF_BASIS_BYTES = PartLayout.FINGERPRINT - 1;

    private BodyReference() {}

    /** Fills {@code out} with a marker's key, and all but the last byte of its fingerprint. */
    static RowWriter toBasis(RowWriter routedKey, RowWriter marker, RowWriter out) {
      out.truncate(0).writeBytes(routedKey.bytes(), 0, routedKey.length());
      out.writeBytes(marker.bytes(), PendingScan.PLACE, PendingScan.PLACE + OF_BASIS_BYTES);
      return out;
    }

    /** Returns whether the group's row, up to {@code end}, is a reference to a marker's basis. */
    static boolean isToBasis(GroupCursor change, int end) {
      return end == change.key().length() + OF_BASIS_BYTES;
    }

    /** Makes {@code record} the one that such a reference names. */
    static void readBasis(
        GroupCursor change, int end, BasisRecords.Reader bases, RowWriter record) {
      try {
        bases.read(change.row(), end, record);
      } catch (DamagedFileException e) {
        throw new DamagedFileException(
            e,
            "A pending batch repeats the record with key %s. To go on, send that record again."
                .formatted(change.keyText()));
      }
    }

    /** Fills {@code out} with the reference to a scanned line, which is given without its key. */
    static RowWriter to(RowWriter routedKey, RowWriter line, RowWriter out) {
      out.truncate(0).writeBytes(routedKey.bytes(), 0, routedKey.length());
      out.writeBytes(line.bytes(), 0, BYTES);
      return out;
    }

    /**
     * Fills {@code out} with the reference to the key's quarantined record: the key and one byte.
     */
    static RowWriter toQuarantined(RowWriter routedKey, RowWriter out) {
      out.truncate(0).writeBytes(routedKey.bytes(), 0, routedKey.length());
      out.writeByte(0);
      return out;
    }

    /** Returns whether the group's row, up to {@code end}, is a reference to a line. */
    static boolean endsAt(GroupCursor change, int end) {
      return end == change.key().length() + BYTES;
    }

    /** Returns whether the group stands on a reference to its key's quarantined record. */
    static boolean isToQuarantined(GroupCursor change) {
      return change.length() == change.key().length() + 1;
    }

    /**
     * Makes {@code record} the one that the group's row refers to, as {@link BodyFetch} would send
     * it.
     */
    static void read(
        GroupCursor change, InputLayout input, OperatorContext context, RowWriter record) {
      int keyEnd = change.key().length();
      ByteBuffer place = ByteBuffer.wrap(change.row(), keyEnd, BYTES);
      InputConfig config = InputConfig.of(context);
      Part part = config.parts().get(place.getInt());
      int line = place.getInt();
      // A cursor keeps a buffer as large as its largest body, so none is kept for each part.
      try (BodyReader bodies = config.store().open(input, part, context.reader())) {
        bodies.read(line, OperatorContext.begin(record));
      }
      Partitions.set(record.bytes(), Partitions.of(change.row()));
      if (record.length() < keyEnd
          || !Arrays.equals(record.bytes(), 0, keyEnd, change.row(), 0, keyEnd)) {
        throw new DamagedFileException(
            part.bodies().file(), "line " + line + " of a part has another key than its index");
      }
    }
  }
}
