package dev.deltaforge.formats.marker;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.shuffle.ExternalSort;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.store.KeptBases;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Moves markers to the newest or else the oldest usable version, if clean-up has passed their basis
 * before their batch was accepted. That fails only if another batch has also changed one of their
 * keys. From the first move until it is closed, a lease keeps clean-up from passing them again.
 */
public final class Rebasing implements AutoCloseable {
  private final Store store;
  private final ErrorCode ifLost;

  /** Null until a part must move. */
  private KeptBases.Holder lease;

  /** {@code ifLost} must ask for a retry only if the request carries the lines themselves. */
  public Rebasing(Store store, ErrorCode ifLost) {
    this.store = store;
    this.ifLost = ifLost;
  }

  /** Returns a batch with the same lines, all of whose bases are usable. */
  public Batch of(Batch batch) {
    List<Part> parts =
        batch.parts().stream()
            .map(part -> of(Objects.requireNonNullElse(part.input(), batch.input()), part))
            .toList();
    return new Batch(
        batch.id(),
        batch.input(),
        batch.content(),
        batch.snapshot(),
        batch.received(),
        parts,
        batch.operation(),
        batch.source());
  }

  /** As the other {@code of}, for one part. */
  public Part of(String input, Part part) {
    if (part.markers() == null || store.bases().isUsable(part.markers().basis())) {
      return part;
    }
    if (lease == null) {
      lease = store.bases().holderFor(UUID.randomUUID().toString());
    }
    try {
      return store.atHead(head -> moved(input, part, head.number())).orElseThrow(this::lost);
    } catch (DamagedFileException gone) {
      throw lost();
    }
  }

  @Override
  public void close() {
    if (lease != null) {
      lease.release();
    }
  }

  private Optional<Part> moved(String input, Part part, long head) {
    lease.keep(part.markers().basis());
    return Stream.of(head, store.bases().oldestUsable())
        .distinct()
        .filter(version -> version == head || store.bases().isUsable(version))
        .filter(version -> hasAllMarkers(store, version, input, part))
        .findFirst()
        .map(part::withBasis);
  }

  /** Returns whether a version has the records of all markers of a part. */
  public static boolean hasAllMarkers(Store store, long version, String input, Part part) {
    try (SegmentReader reader = new SegmentReader(store.storage());
        ExternalSort sort = new ExternalSort(store.partitions(), 4 << 20)) {
      RowWriter routed = new RowWriter();
      for (Cursor line = reader.cursor(part.index()); line.next(); ) {
        if (PartLayout.isMarker(line)) {
          PartLayout.routeMarker(line, store.partitions(), routed);
          sort.add(routed.bytes(), routed.length());
        }
      }
      ZSetCursor records = reader.set(store.state(version).segments(SetNames.records(input)));
      for (Cursor marker = sort.finish(); marker.next(); ) {
        if (!records.select(marker.row(), marker.length()).next()) {
          return false;
        }
      }
      return true;
    }
  }

  private DeltaForgeException lost() {
    return new SendAgainException(
        ifLost,
        """
        The batch repeats records that another batch has replaced since its files were read, and \
        clean-up has expired them. None of the batch was accepted. Send its files again.""");
  }
}
