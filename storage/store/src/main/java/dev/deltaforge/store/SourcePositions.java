package dev.deltaforge.store;

import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Where a store's sources stand. Only an entry of the batch log moves one. */
public final class SourcePositions {

  private final BatchLog batches;

  SourcePositions(BatchLog batches) {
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

  /** Returns the positions that this process has seen, which costs no request. */
  public Map<String, SourcePosition> known() {
    return batches.known().positions();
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

  /** Returns the confirmed positions, by source. */
  public Map<String, SourcePosition> all() {
    return batches.head().positions();
  }
}
