package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * Gives the {@link ChangeDetector} its lines without the markers that change nothing, so that their
 * keys are not looked up. A marker is <em>current</em> if its basis has the very records that the
 * run starts from. It then repeats its key's record, and matters only after another line of that
 * key.
 */
final class IdleMarkers extends Cursor {
  static final long NO_BASIS = -1;

  private final Cursor lines;
  private final Shape key;
  private final RowReader in = new RowReader();

  IdleMarkers(Cursor lines, Shape key) {
    this.lines = lines;
    this.key = key;
  }

  /**
   * Returns the basis of an input's current markers, or {@link #NO_BASIS}. None is current if a
   * line may do more than set its record, as it does beside a snapshot, a quarantine, an order
   * value or noise.
   */
  static long currentBasis(String input, PendingInput pending, Coordinator.Context run) {
    NavigableSet<Long> bases = Part.basesOf(pending.parts().get(input));
    if (bases.isEmpty()
        || Part.noiseIn(pending.parts().get(input)) > 0
        || run.base().digest(SetNames.order(input)).rows() > 0
        || pending.share().isPresent()
        || !pending.operations().get(input).hasOnlyPlainLines()) {
      return NO_BASIS;
    }
    String set = SetNames.records(input);
    Optional<Digest> then =
        Damage.unlessDamaged(() -> run.store().state(bases.last()).contentDigest(set));
    return then.equals(Optional.of(run.base().contentDigest(set))) ? bases.last() : NO_BASIS;
  }

  @Override
  public boolean next() {
    for (int common = length; lines.next(); ) {
      common = Math.min(common, lines.shared());
      key.skip(in.reset(lines.row(), Partitions.PREFIX));
      boolean followsLineOfKey = common >= in.position();
      if (followsLineOfKey || !PendingScan.isCurrentMarker(lines, in.position())) {
        standOn(lines);
        shared = common;
        return true;
      }
    }
    return false;
  }
}
