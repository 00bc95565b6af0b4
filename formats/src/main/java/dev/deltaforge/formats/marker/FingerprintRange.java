package dev.deltaforge.formats.marker;

import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Store;
import dev.deltaforge.zset.Segment;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The fingerprints that one version has of an input, in some partitions.
 *
 * @param last inclusive
 * @param byKey whether they are looked up by their keys, together with their results' hashes
 */
public record FingerprintRange(long version, String input, int first, int last, boolean byKey) {
  private static final Logger LOG = LoggerFactory.getLogger(FingerprintRange.class);

  /** Returns their segments, or none if the version's state, all of which this loads, is away. */
  public List<Segment> segmentsIn(Store store) {
    try {
      return store.state(version).segments(SetNames.fingerprints(input)).stream()
          .filter(segment -> segment.overlaps(first, last))
          .toList();
    } catch (DeltaForgeException e) {
      LOG.debug("Version {} gives no markers.", version, e);
      return List.of();
    }
  }

  FingerprintTable.Source within(Segment segment) {
    return new FingerprintTable.Source(
        segment,
        Math.max(first, segment.firstPartition()),
        Math.min(last, segment.lastPartition()),
        byKey);
  }
}
