package dev.deltaforge.formats.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Who may send when. The clock moves only when a test moves it. */
@Timeout(120)
class UploadAdmissionTest {
  private static final int MEGABYTE = 1_000_000;

  private final AtomicLong nanoTime = new AtomicLong();
  private final UploadAdmission admission =
      new UploadAdmission(1L << 30, Duration.ofHours(1), nanoTime::get);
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
    start(UploadThrottle.AT_ONCE + 3, MEGABYTE);
    assertThat(readToTheEnd).hasValue(UploadThrottle.AT_ONCE);

    ends.release();

    awaitRead(UploadThrottle.AT_ONCE + 1);
    assertThat(readToTheEnd).hasValue(UploadThrottle.AT_ONCE + 1);
  }

  @Test
  void aSmallUploadWaitsForNobody() throws InterruptedException {
    start(UploadThrottle.AT_ONCE + 1, MEGABYTE);

    InputStream small = new ByteArrayInputStream(new byte[20_000]);

    assertThat(admission.receive(small, UploadWait.ALONE, UploadReadAhead::isComplete)).isTrue();
  }

  @Test
  void clientsCountOnlyWhileTheyKeepPace() throws InterruptedException {
    start(UploadThrottle.AT_ONCE, MEGABYTE);
    nanoTime.addAndGet(Duration.ofSeconds(1).toNanos());
    start(1, MEGABYTE);
    assertThat(readToTheEnd).hasValue(UploadThrottle.AT_ONCE);

    nanoTime.addAndGet(Duration.ofSeconds(1).toNanos());

    awaitRead(UploadThrottle.AT_ONCE + 1);
  }

  @Test
  void nobodyWaitsForEverBehindClientsThatKeepPace() throws InterruptedException {
    start(UploadThrottle.AT_ONCE, 7 * MEGABYTE);
    start(UploadThrottle.AT_ONCE + 1, MEGABYTE);
    assertThat(readToTheEnd).hasValue(UploadThrottle.AT_ONCE);

    nanoTime.addAndGet(UploadThrottle.OVERDUE.toNanos());

    awaitRead(2 * UploadThrottle.AT_ONCE + 1);
  }

  @Test
  void overdueUploadsAreSpacedOutOnlyWhileOthersWaitToBeStored() {
    var throttle = new UploadThrottle(nanoTime::get);
    for (int i = 0; i < UploadThrottle.AT_ONCE; i++) {
      throttle.enter(UploadWait.ALONE).received(100 * MEGABYTE);
    }
    var looks = new AtomicInteger();
    var overdue =
        new UploadWait() {
          @Override
          public void count(int change) {
            nanoTime.addAndGet(UploadThrottle.OVERDUE.toNanos());
          }

          @Override
          public boolean isBetterElsewhere() {
            looks.incrementAndGet();
            return false;
          }
        };

    throttle.enter(overdue).arrivedWhole();
    assertThat(looks.getAndSet(0)).as("with nothing to store").isEqualTo(1);

    throttle.enter(overdue);
    assertThat(looks).as("with an upload to store").hasValue(2);
  }

  @Test
  void noUploadIsReadWhileManyWaitToBeStored() throws InterruptedException {
    startStalledInStorage(UploadThrottle.BACKLOG + 2);
    assertThat(readToTheEnd).hasValue(UploadThrottle.BACKLOG);

    ends.release();
    awaitRead(UploadThrottle.BACKLOG + 1);

    nanoTime.addAndGet(UploadThrottle.LONGEST_WAIT.toNanos());
    awaitRead(UploadThrottle.BACKLOG + 2);
  }

  @Test
  void anUploadThatIsBetterElsewhereIsRefusedUnread() throws InterruptedException {
    startStalledInStorage(UploadThrottle.BACKLOG);
    var queued = new AtomicInteger();
    var leaving =
        new UploadWait() {
          @Override
          public void count(int change) {
            queued.addAndGet(change);
          }

          @Override
          public boolean isBetterElsewhere() {
            return true;
          }
        };
    var client = new ByteArrayInputStream(new byte[MEGABYTE]);
    var upload =
        new FutureTask<>(() -> admission.receive(client, leaving, UploadReadAhead::isComplete));
    startUntilHeldUp(new Thread(upload));
    assertThat(queued).hasValue(1);

    nanoTime.addAndGet(UploadThrottle.SHORTEST_WAIT.toNanos());

    assertThatThrownBy(upload::get)
        .cause()
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
    assertThat(client.available()).isGreaterThan(MEGABYTE * 9 / 10);
    assertThat(queued).hasValue(0);
  }

  @Test
  void aLongUploadPassesSlowClientsThatHaveAllTheTurns() throws InterruptedException {
    var oneTurn = new UploadAdmission(20 * MEGABYTE, Duration.ZERO, nanoTime::get);
    InputStream slow =
        new SequenceInputStream(new ByteArrayInputStream(new byte[9 * MEGABYTE]), new End());
    startUntilHeldUp(
        new Thread(() -> oneTurn.receive(slow, UploadWait.ALONE, UploadAdmissionTest::length)));
    awaitRead(1);

    InputStream fast = new ByteArrayInputStream(new byte[12 * MEGABYTE]);

    assertThat(oneTurn.receive(fast, UploadWait.ALONE, UploadAdmissionTest::length))
        .isEqualTo(12 * MEGABYTE);
  }

  private static long length(InputStream upload) {
    try {
      return upload.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts uploads one by one, each when the last is held up. They end only when told to. */
  private void start(int count, int bytes) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      InputStream client =
          new SequenceInputStream(new ByteArrayInputStream(new byte[bytes]), new End());
      Thread upload =
          new Thread(
              () -> admission.receive(client, UploadWait.ALONE, UploadReadAhead::isComplete));
      startUntilHeldUp(upload);
    }
  }

  /** Starts uploads that arrive at once, and are stored only when told to. */
  private void startStalledInStorage(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      InputStream client = new ByteArrayInputStream(new byte[100_000]);
      startUntilHeldUp(
          new Thread(() -> admission.receive(client, UploadWait.ALONE, bytes -> new End().read())));
    }
  }

  private void startUntilHeldUp(Thread upload) throws InterruptedException {
    uploads.add(upload);
    upload.start();
    while (!upload.getState().name().endsWith("WAITING")) {
      Thread.sleep(1);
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
