package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.state.QuarantinedRow;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.sorted.SetCursor;

/**
 * Reads a record that moves between an input's live and quarantined sets from where it lay before
 * the run, so that its body passes through no sort buffer. For one lane.
 */
final class KeptBodies {
  private final SetCursor live;
  private final BlobReader liveBodies;
  private final SetCursor quarantined;
  private final BlobReader quarantinedBodies;

  KeptBodies(Step step, InputLayout input) {
    live = step.saved(Sets.records(input.name()));
    liveBodies = step.bodies(Sets.records(input.name()), input);
    quarantined = step.saved(Sets.quarantined(input.name()));
    quarantinedBodies = step.bodies(Sets.quarantined(input.name()), input);
  }

  /** Makes {@code record} the key's live record, and returns whether it has one. */
  boolean readLive(Group keyed, RowWriter record) {
    boolean found = keyed.in(live).next();
    if (found) {
      liveBodies.read(live.row(), live.length(), record);
    }
    return found;
  }

  /** Makes {@code record} the key's quarantined record, and returns whether it has one. */
  boolean readQuarantined(Group keyed, RowWriter record) {
    boolean found = keyed.in(quarantined).next();
    if (found) {
      QuarantinedRow.readRecord(quarantined, quarantinedBodies, record);
    }
    return found;
  }
}
