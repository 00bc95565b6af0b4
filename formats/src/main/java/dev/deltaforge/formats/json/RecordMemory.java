package dev.deltaforge.formats.json;

import java.util.function.LongConsumer;

/**
 * Accounts for a record while it is encoded. Its line says little of that: {@code 0,} is nine bytes
 * in a list of doubles. A size counts one of the record's five copies on the way to the store.
 *
 * @param large up to this size, a record asks nobody
 * @param largest beyond this size, it is refused
 * @param isDecoded whether the job's checks will make objects of it
 * @param mostObjects beyond so many of those, it is refused too
 * @param hold waits until the heap has room for a record of a size
 */
public record RecordMemory(
    long large, long largest, boolean isDecoded, long mostObjects, LongConsumer hold) {
  static final RecordMemory UNLIMITED =
      new RecordMemory(Long.MAX_VALUE, Long.MAX_VALUE, false, 0, size -> {});

  /** A fifth of what a small object takes. */
  private static final int OBJECT_BYTES = 8;

  void charge(long encodedBytes, long objects) {
    long size = isDecoded ? encodedBytes + OBJECT_BYTES * objects : encodedBytes;
    if (size > large) {
      if (isDecoded && objects > mostObjects) {
        throw new BadLineException(
            "would make over %d objects for the job's check, and so needs a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx8g"
                .formatted(mostObjects));
      } else if (size > largest) {
        throw new BadLineException(
            "holds a record of over %d MiB, and so needs a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx2g"
                .formatted(largest >> 20));
      }
      hold.accept(size);
    }
  }
}
