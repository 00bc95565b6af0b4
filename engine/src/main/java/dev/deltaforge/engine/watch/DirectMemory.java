package dev.deltaforge.engine.watch;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The direct buffers that one load of a job holds. Thread-safe. */
public final class DirectMemory {
  /** The lookup cache may take half of the JVM's limit, and sockets take some more. */
  private static final double SHARE_OF_A_JOB = 0.4;

  private static final int DEEPEST_CAUSE = 16;

  /** Only the JDK's message says how much was asked for. */
  private static final Pattern REFUSAL =
      Pattern.compile(
          "Cannot reserve (\\d{1,18}) bytes of direct buffer memory \\(allocated: \\d+, limit: (\\d{1,18})\\)");

  private final ReferenceQueue<ByteBuffer> collected = new ReferenceQueue<>();
  private final Map<Reference<?>, Integer> sizes = new HashMap<>();

  DirectMemory() {}

  /** Returns whether this is a lack of direct memory, of which the job wanted over its share. */
  public synchronized boolean explains(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(DEEPEST_CAUSE)
        .filter(OutOfMemoryError.class::isInstance)
        .map(error -> REFUSAL.matcher(String.valueOf(error.getMessage())))
        .filter(Matcher::matches)
        .anyMatch(
            it ->
                heldBytes() + Long.parseLong(it.group(1))
                    > SHARE_OF_A_JOB * Long.parseLong(it.group(2)));
  }

  synchronized void add(ByteBuffer buffer) {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      sizes.remove(gone);
    }
    sizes.put(new WeakReference<>(buffer, collected), buffer.capacity());
  }

  /** The JDK collects the garbage before it refuses a buffer. */
  private long heldBytes() {
    return sizes.entrySet().stream()
        .filter(it -> !it.getKey().refersTo(null))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
