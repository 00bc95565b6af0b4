package dev.deltaforge.engine.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedArraysTest {
  @Test
  void rowsThatShareManyArraysDoNotEachPayForSome() {
    List<byte[]> blocks = Stream.generate(() -> new byte[64 << 10]).limit(200).toList();
    SharedArrays arrays = new SharedArrays();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    for (int row = 0; row < 4000; row++) {
      arrays.note(blocks);
      arrays.restore();
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2L << 30);
  }
}
