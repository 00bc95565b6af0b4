package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.Bases;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Gives the markers of a replayed batch their bodies, since the restored store lacks their basis. A
 * body that the old store has lost is taken from the backup, if that has the same record.
 */
record MarkedBodies(Store old, Store backup, Batch batch) {
  /** Throws unless every marker finds its body. */
  void check() {
    batch.parts().stream()
        .filter(part -> part.markers() != null)
        .forEach(part -> forEachLine(part, (index, body) -> {}));
  }

  /** Writes the same lines without markers. */
  Part fill(Part part, SegmentFile file) {
    SegmentWriter index = file.segment(SegmentWriter.Layout.PASSING);
    SegmentWriter bodies = file.segment(SegmentWriter.Layout.BULKY);
    LongAdder rawBytes = new LongAdder();
    forEachLine(
        part,
        (line, body) -> {
          index.add(line.row(), line.length(), 1);
          bodies.add(body.bytes(), body.length(), 1);
          rawBytes.add(body.length() - PartLayout.HEADER);
        });
    return new Part(
        index.finish().orElseThrow(),
        bodies.finish().orElseThrow(),
        rawBytes.sum(),
        null,
        part.input(),
        null);
  }

  /** Gives each line's row of the index, and its whole row of the bodies. */
  private void forEachLine(Part part, BiConsumer<Cursor, RowWriter> action) {
    String input = Objects.requireNonNullElse(part.input(), batch.input());
    try (SegmentReader ofOld = new SegmentReader(old.storage());
        SegmentReader ofBackup = new SegmentReader(backup.storage())) {
      List<Bases.Reader> sources = new ArrayList<>();
      tryToAdd(sources, () -> Bases.of(old, input, List.of(part)).open(ofOld));
      tryToAdd(
          sources,
          () -> Bases.ofVersions(backup, input, List.of(backup.head().number())).open(ofBackup));
      Cursor index = ofOld.cursor(part.index());
      Cursor bodies = ofOld.cursor(part.bodies());
      RowWriter body = new RowWriter();
      while (index.next()) {
        boolean isWhole = bodies.next();
        body.truncate(0).writeBytes(bodies.row(), 0, bodies.length());
        if (!isWhole
            || (PartLayout.isMarker(index)
                && sources.stream().noneMatch(it -> tryToAppend(it, index, body)))) {
          throw new DamagedFileException(part.index().file(), "the body of a line is gone");
        }
        action.accept(index, body);
      }
    }
  }

  private static void tryToAdd(List<Bases.Reader> sources, Supplier<Bases.Reader> source) {
    try {
      sources.add(source.get());
    } catch (DeltaForgeException lost) {
      requireLoss(lost);
    }
  }

  private static boolean tryToAppend(Bases.Reader source, Cursor marker, RowWriter body) {
    try {
      source.append(marker, body);
      return true;
    } catch (DeltaForgeException lost) {
      requireLoss(lost);
      return false;
    }
  }

  /** The other source may have what one has lost. Any other failure says nothing about a body. */
  private static void requireLoss(DeltaForgeException failure) {
    if (failure.code() != ErrorCode.EXPIRED && failure.code() != ErrorCode.NOT_FOUND) {
      Damage.require(failure);
    }
  }
}
