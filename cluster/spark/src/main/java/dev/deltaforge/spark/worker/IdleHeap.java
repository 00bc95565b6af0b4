package dev.deltaforge.spark.worker;

import java.util.function.LongSupplier;

/**
 * Gives back the heap that a large run made an executor take. Small runs never fill that heap, so
 * no collector would, and they need the memory as page cache. For one thread.
 */
final class IdleHeap {
  private final LongSupplier heldBytes;
  private final long mostBytes;
  private final Runnable collector;
  private long heldAfterCollecting;

  IdleHeap() {
    this(Runtime.getRuntime()::totalMemory, Runtime.getRuntime().maxMemory(), System::gc);
  }

  IdleHeap(LongSupplier heldBytes, long mostBytes, Runnable collector) {
    this.heldBytes = heldBytes;
    this.mostBytes = mostBytes;
    this.collector = collector;
  }

  /** A heap that did not shrink, as under a large model, is left until it has grown again. */
  void shrinkIfLarge() {
    long held = heldBytes.getAsLong();
    if (held > mostBytes / 2 && held > heldAfterCollecting + mostBytes / 8) {
      collector.run();
      heldAfterCollecting = heldBytes.getAsLong();
    }
  }
}
