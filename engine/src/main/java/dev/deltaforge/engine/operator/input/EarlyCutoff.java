package dev.deltaforge.engine.operator.input;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.RowImage;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import java.util.Optional;

/**
 * Stops a record after its first map if that gives the same result as before, as a build system
 * does with an unchanged object file. Maps are functions, so the later ones would only make the
 * same rows again.
 *
 * <p>Results are compared by a hash of their {@link RowImage} under the store's secret. Only a
 * large record with a single, much smaller result has such a hash. For one thread.
 */
final class EarlyCutoff {
  // An image has two bytes for a character, so it may hold half of the record's text.
  private static final int LEAST_IMAGE_LIMIT = 4 << 10;
  private static final int MOST_IMAGE_LIMIT = 1 << 20;

  private final RowImage images = new RowImage();
  private final Hasher64 secretHash;
  private final long leastRecordBytes;

  private int imageLimit;
  private Optional<Long> expected = Optional.empty();
  private Optional<Long> first = Optional.empty();
  private long results;

  EarlyCutoff(OperatorContext context) {
    secretHash = Hashing.polymurHash2_0(1, InputConfig.of(context).salt());
    leastRecordBytes = context.thresholds().blobs().inPlaceBytes();
  }

  /** Starts on a record whose results all pass, and get no hash. */
  void passAll() {
    begin(-1, Optional.empty());
  }

  /** Starts on a record whose results are dropped if the first has the {@code saved} hash. */
  void begin(int recordBytes, Optional<Long> saved) {
    imageLimit =
        recordBytes < leastRecordBytes
            ? 0
            : Math.max(LEAST_IMAGE_LIMIT, Math.min(recordBytes, MOST_IMAGE_LIMIT));
    expected = saved;
    first = Optional.empty();
    results = 0;
  }

  /** Takes a result of the first map, and returns whether the later maps are to get it. */
  boolean passes(Object result) {
    if (results++ == 0 && imageLimit > 0) {
      first =
          images
              .of(result, imageLimit)
              .map(image -> secretHash.hashBytesToLong(image.array(), 0, image.limit()));
    }
    return !hasDropped();
  }

  /** Returns whether it dropped the results. That was wrong if there is no {@link #hash}. */
  boolean hasDropped() {
    return first.isPresent() && first.equals(expected);
  }

  /** Returns the hash of the record's only result, if it has one. */
  Optional<Long> hash() {
    return results == 1 ? first : Optional.empty();
  }
}
