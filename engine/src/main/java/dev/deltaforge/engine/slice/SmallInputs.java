package dev.deltaforge.engine.slice;

import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.List;

/**
 * Picks the inputs that a full run maps wholly in its first share. A short list, as of stop words,
 * may be what keeps a join small, and no slice should have to do without it.
 */
final class SmallInputs {
  /** Allows for compression. */
  private static final int RECORD_BYTES_PER_STORED_BYTE = 8;

  private SmallInputs() {}

  /** Compaction may change the answer, so a run must ask only once. */
  static List<String> in(State state, JobCode job, int shares, long sliceBytes) {
    long mostRows = SetNames.recordsIn(state) / Math.max(2, shares);
    long mostBytes = sliceBytes / RECORD_BYTES_PER_STORED_BYTE;
    return job.graph().storedInputs().stream()
        .map(InputLayout::name)
        .filter(input -> isWithin(state, SetNames.records(input), mostRows, mostBytes))
        .toList();
  }

  private static boolean isWithin(State state, String set, long rows, long bytes) {
    return state.digest(set).rows() <= rows
        && state.blobFiles(set).isEmpty()
        && state.segments(set).stream().mapToLong(Segment::bytes).sum() <= bytes;
  }
}
