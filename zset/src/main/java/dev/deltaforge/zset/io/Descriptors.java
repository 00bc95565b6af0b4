package dev.deltaforge.zset.io;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How many files this process may have open. Whatever keeps files open takes a share of that, and
 * leaves the rest to jars, sockets and the files that are being written.
 */
public final class Descriptors {
  private static final long LIMIT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
              && unix.getMaxFileDescriptorCount() > 0
          ? unix.getMaxFileDescriptorCount()
          : Long.MAX_VALUE;

  private Descriptors() {}

  /** Returns one of so many equal parts of the limit, but at least 1 and at most {@code most}. */
  public static int share(int parts, int most) {
    return (int) Math.max(1, Math.min(most, LIMIT / parts));
  }
}
