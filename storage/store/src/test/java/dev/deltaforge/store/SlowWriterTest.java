package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Storage;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowWriterTest {
  private final Disk disk = new Disk(0);

  /** Each time that the slow writer is about to commit, the other commits first unless it waits. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterThatLosesEveryRaceIsLetIn(boolean rollsBack) {
    try (Store store = Store.create(disk.connect(), 1)) {
      if (rollsBack) {
        Fixtures.advance(store, "b", 1);
      }
    }
    Semaphore turnOver = new Semaphore(0);
    AtomicBoolean waits = new AtomicBoolean();
    CompletableFuture<Void> isIn = new CompletableFuture<>();
    AtomicInteger looks = new AtomicInteger();
    Store fast =
        open(
            (call, path) -> {
              if (path.equals("slow-writer") && looks.incrementAndGet() == 2) {
                waits.set(true);
                turnOver.release();
                isIn.join();
              }
            });
    AtomicInteger races = new AtomicInteger();
    Store slow =
        open(
            (call, path) -> {
              if (call.equals("putIfAbsent") && path.startsWith("logs/batches") && !waits.get()) {
                assertThat(races.incrementAndGet()).isLessThan(100);
                looks.set(0);
                String id = "fast-" + races.get();
                var unused =
                    CompletableFuture.runAsync(() -> submit(fast, id))
                        .whenComplete((done, failure) -> turnOver.release());
                turnOver.acquireUninterruptibly();
              }
            });

    try {
      assertThat(
              rollsBack
                  ? slow.rollBack("slow", 1, true).duplicate()
                  : submit(slow, "slow").duplicate())
          .isFalse();
    } finally {
      isIn.complete(null);
    }

    turnOver.acquireUninterruptibly();
    assertThat(slow.accepted()).isEqualTo(races.get() + (rollsBack ? 2 : 1));
    assertThat(disk.connect().stamp("slow-writer")).isEmpty();
  }

  /** Tells {@code before} of each call to the storage that is given a path. */
  private Store open(BiConsumer<String, String> before) {
    Storage storage = disk.connect();
    return Store.open(
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (arguments != null && arguments[0] instanceof String path) {
                before.accept(method.getName(), path);
              }
              try {
                return method.invoke(storage, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
