package dev.deltaforge.store;

import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import dev.deltaforge.store.model.Version;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Where a store's sources stand. Only an entry of the batch log moves one. */
public final class SourcePositions {
  private final Store store;
  private final BatchLog batches;

  SourcePositions(Store store, BatchLog batches) {
    this.store = store;
    this.batches = batches;
  }

  /** Returns a source's confirmed position, or none before its first batch. */
  public Optional<SourcePosition> of(String source) {
    return Optional.ofNullable(all().get(source));
  }

  /** As {@link #of}, but cheap enough to poll, and so during a failover it may lag. */
  public Optional<SourcePosition> peek(String source) {
    return Optional.ofNullable(batches.peek().positions().get(source));
  }

  /** Returns the fence that a batch must name. Read it before the last checks of that batch. */
  public long fenceOf(String source) {
    return batches.head().fenceOf(source);
  }

  /** Returns once no batch of a source can be accepted that has already passed its last checks. */
  public void fence(String source) {
    batches.fenceSource(source);
  }

  /** Moves a source without a batch, so that no version follows, and returns whether it did. */
  public boolean note(SourceMove move) {
    batches.moveSource(move);
    return of(move.name()).equals(Optional.of(move.to()));
  }

  /** Returns the other sources that have put records in an input, even if they were removed. */
  public List<String> sharing(String source, String input) {
    return SourceMove.sharing(source, input, all());
  }

  /**
   * Pauses the sources that have moved in the store that this is a copy of. Replayed batches carry
   * no positions, so a version that is published among them must not record the old ones.
   */
  public void beginReplayOf(Store original) {
    original
        .sources()
        .all()
        .forEach(
            (name, theirs) -> {
              if (!of(name).equals(Optional.of(theirs))) {
                adopt(original, name, theirs.pausedAt(SourcePoint.UNKNOWN));
              }
            });
  }

  /**
   * Has a version that ends here record the points of the original's version that it repeats. The
   * sources stay paused.
   */
  public void repeatPointsOf(Store original, Version version) {
    Map<String, SourcePoint> points = SourcePoint.savedIn(version);
    Map<String, SourcePoint> own = SourcePoint.savedIn(store.head());
    original
        .sources()
        .all()
        .forEach(
            (name, theirs) -> {
              String id = SourceMove.idPrefixOfPoints(version.inputVersion()) + name;
              boolean hasMoved =
                  theirs.paused() != null
                      || !of(name).equals(Optional.of(theirs))
                      || !theirs.point().equals(own.get(name));
              if (hasMoved && store.receiptOf(id).isEmpty()) {
                move(
                    original,
                    name,
                    theirs.pausedAt(points.getOrDefault(name, SourcePoint.START)),
                    id);
              }
            });
  }

  /**
   * Takes over the original's positions as of the last batch that has been replayed here.
   *
   * @param replayed that batch's number in the original, which may have accepted more since
   * @param skipped the ids of the batches that were left out. Their sources stay paused, and so do
   *     those whose input they would have replaced
   */
  public void endReplayOf(Store original, long replayed, Collection<String> skipped) {
    for (BatchEntry entry : original.sources().batches.entries().descendingMap().values()) {
      if (entry.accepted() <= replayed) {
        entry
            .positions()
            .forEach(
                (name, theirs) -> {
                  boolean isWhole =
                      skipped.stream()
                          .noneMatch(
                              id ->
                                  id.startsWith(SourceMove.idPrefixOf(name))
                                      || replaces(original, id, theirs.input()));
                  adopt(original, name, isWhole ? theirs : theirs.pausedAt(SourcePoint.UNKNOWN));
                });
        return;
      }
    }
  }

  private Map<String, SourcePosition> all() {
    return batches.head().positions();
  }

  private static boolean replaces(Store original, String id, String input) {
    return original.receiptOf(id).stream()
        .flatMap(it -> it.byInput().stream())
        .anyMatch(
            it ->
                switch (Batch.Kind.ofContent(it.content())) {
                  case ROLLBACK -> true;
                  case SNAPSHOT -> it.input().equals(input);
                  case CHANGES, QUARANTINE, RELEASE -> false;
                });
  }

  private void adopt(Store original, String name, SourcePosition position) {
    if (!of(name).equals(Optional.of(position))) {
      move(original, name, position, SourceMove.RESTORED + UUID.randomUUID());
    }
  }

  private void move(Store original, String name, SourcePosition position, String id) {
    SourcePosition own = of(name).orElse(null);
    // If a file is lost, the source says so when it next reads its marks.
    var copier = new FolderCopier(original.storage(), store.storage(), path -> false);
    position.marks().forEach(segment -> copier.update(segment.file(), segment.file()));
    try (Upload upload = store.upload()) {
      upload.accept(new SourceMove(name, own, position).alone(id));
    }
  }
}
