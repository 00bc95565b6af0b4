package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.time.Instant;
import java.util.List;

/**
 * Where a source stands in the batch log.
 *
 * @param batch the id of the batch that led here, so that no position ever comes back
 * @param prefix how the source's URL begins, which says who can understand the point
 * @param marks the source's {@link dev.deltaforge.store.metadata.SourceMarks}
 * @param paused null, or the point to which a rollback, or another source's snapshot, has returned
 *     the input
 * @param lost null, or why the other system is known not to lead on from the point
 * @param salvaged null, or what a salvage has set, until the source's next batch
 */
public record SourcePosition(
    String batch,
    Instant at,
    String prefix,
    String input,
    SourcePoint point,
    List<Segment> marks,
    @JsonInclude(JsonInclude.Include.NON_NULL) SourcePoint paused,
    @JsonInclude(JsonInclude.Include.NON_NULL) String lost,
    @JsonInclude(JsonInclude.Include.NON_NULL) Salvaged salvaged)
    implements Serializable {

  /**
   * A point that no batch of the source led to, and which the versions must still record.
   *
   * @param after the input version after which the salvage's steps bring the input to that point
   * @param earlier null, or the point that holds until a step has sent a batch of the source again
   */
  public record Salvaged(
      long after, SourcePoint point, @JsonInclude(JsonInclude.Include.NON_NULL) SourcePoint earlier)
      implements Serializable {}

  public SourcePosition(
      String batch,
      Instant at,
      String prefix,
      String input,
      SourcePoint point,
      List<Segment> marks,
      SourcePoint paused,
      String lost) {
    this(batch, at, prefix, input, point, marks, paused, lost, null);
  }

  /** Returns this position, waiting for the operator because the inputs reflect another point. */
  public SourcePosition pausedAt(SourcePoint reflected) {
    return new SourcePosition(batch, at, prefix, input, point, marks, reflected, lost, salvaged);
  }

  /** Returns this position with a copy of its marks. */
  public SourcePosition withMarks(List<Segment> copy) {
    return new SourcePosition(batch, at, prefix, input, point, copy, paused, lost, salvaged);
  }

  /** Returns this position, from which only a reload goes on. */
  public SourcePosition lostFor(String reason) {
    return new SourcePosition(batch, at, prefix, input, point, marks, paused, reason, salvaged);
  }

  public SourcePosition with(Salvaged set) {
    return new SourcePosition(batch, at, prefix, input, point, marks, paused, lost, set);
  }

  /** Returns the point that a version records for this position. */
  public SourcePoint recorded() {
    return paused == null ? point : paused.undoing(point);
  }
}
