package dev.deltaforge.engine.ingest.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Who may send when. The clock moves only when a test moves it. */
@Timeout(120)
class ReceptionTest {
  private static final int MEGABYTE = 1_000_000;

  private final AtomicLong nanoTime = new AtomicLong();
  private final Reception reception = new Reception(1L << 30, Duration.ofHours(1), nanoTime::get);
  private final List<Thread> uploads = new ArrayList<>();
  private final AtomicInteger readToTheEnd = new AtomicInteger();
  private final Semaphore ends = new Semaphore(0);

  @AfterEach
  void endAll() throws InterruptedException {
    ends.release(uploads.size());
    for (Thread upload : uploads) {
      upload.join();
    }
  }

  @Test
  void onlyAFewLargeUploadsAreReadAtOnce() throws InterruptedException {
    start(Inflow.AT_ONCE + 3, MEGABYTE);
    assertThat(readToTheEnd).hasValue(Inflow.AT_ONCE);

    ends.release();

    awaitRead(Inflow.AT_ONCE + 1);
    assertThat(readToTheEnd).hasValue(Inflow.AT_ONCE + 1);
  }

  @Test
  void aSmallUploadWaitsForNobody() throws InterruptedException {
    start(Inflow.AT_ONCE + 1, MEGABYTE);

    InputStream small = new ByteArrayInputStream(new byte[20_000]);

    assertThat(reception.receive(small, ReadAhead::isComplete)).isTrue();
  }

  @Test
  void clientsCountOnlyWhileTheyKeepPace() throws InterruptedException {
    start(Inflow.AT_ONCE, MEGABYTE);
    nanoTime.addAndGet(Duration.ofSeconds(1).toNanos());
    start(1, MEGABYTE);
    assertThat(readToTheEnd).hasValue(Inflow.AT_ONCE);

    nanoTime.addAndGet(Duration.ofSeconds(1).toNanos());

    awaitRead(Inflow.AT_ONCE + 1);
  }

  @Test
  void nobodyWaitsForEverBehindClientsThatKeepPace() throws InterruptedException {
    start(Inflow.AT_ONCE, 7 * MEGABYTE);
    start(Inflow.AT_ONCE + 1, MEGABYTE);
    assertThat(readToTheEnd).hasValue(Inflow.AT_ONCE);

    nanoTime.addAndGet(Inflow.LONGEST_WAIT.toNanos());

    awaitRead(2 * Inflow.AT_ONCE + 1);
  }

  /** Starts uploads one by one, each when the last is held up. They end only when told to. */
  private void start(int count, int bytes) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      InputStream client =
          new SequenceInputStream(new ByteArrayInputStream(new byte[bytes]), new End());
      Thread upload = new Thread(() -> reception.receive(client, ReadAhead::isComplete));
      uploads.add(upload);
      upload.start();
      while (!upload.getState().name().endsWith("WAITING")) {
        Thread.sleep(1);
      }
    }
  }

  private void awaitRead(int count) throws InterruptedException {
    while (readToTheEnd.get() < count) {
      Thread.sleep(1);
    }
  }

  private final class End extends InputStream {
    @Override
    public int read() {
      readToTheEnd.incrementAndGet();
      ends.acquireUninterruptibly();
      return -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      return read();
    }
  }
}
