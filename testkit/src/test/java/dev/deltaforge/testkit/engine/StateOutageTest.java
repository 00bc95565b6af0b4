package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.Serializable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All saved state is out of reach when a small change comes. */
@Timeout(120)
class StateOutageTest {
  private final AtomicInteger looks = new AtomicInteger();
  private volatile Set<String> away = Set.of();
  private volatile Duration usualOutage = Duration.ZERO;
  private volatile int returnsAtLook = Integer.MAX_VALUE;
  private volatile boolean returnsInTheFullRun;
  private ThreadRunner threads;
  private JobDriver driver;

  @BeforeEach
  void start(@TempDir Path folder) {
    Store.create(new LocalStorage(folder), 4).close();
    Store store = Store.open(withOutages(new LocalStorage(folder)));
    threads = new ThreadRunner(store.storage(), 2);
    var interceptor =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            // The first task after the wait is of the full run, which only abandoning ends.
            if (returnsInTheFullRun && looks.get() > 0) {
              returnsInTheFullRun = false;
              away = Set.of();
              while (true) {
                context.checkWanted();
                LockSupport.parkNanos(1_000_000);
              }
            }
            return task.run(context);
          }
        };
    driver =
        new JobDriver(
            new Pages(new AtomicLong()), store, new InterceptingRunner(threads, interceptor));
    driver.submit("pages", Pages.range(0, 100, Change::upsert));
    driver.run();
    away = store.state(1).files().stream().filter(Folders::isDerived).collect(Collectors.toSet());
    driver.submit("pages", Pages.range(0, 5, page -> Change.upsert(page.relinked())));
  }

  @AfterEach
  void stop() {
    driver.close();
    threads.close();
  }

  @Test
  void stateThatReturnsInTimeIsUsed() {
    usualOutage = Duration.ofHours(1);
    returnsAtLook = 3;

    assertThat(driver.run().mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(away).isEmpty();
    driver.checkAgainstRerun();
  }

  @Test
  void stateThatStaysAwayIsRebuilt() {
    assertThat(driver.run().reason()).contains("out of reach");
    driver.checkAgainstRerun();
  }

  @Test
  void theFullRunIsAbandonedIfTheStateReturns() {
    returnsInTheFullRun = true;

    assertThat(driver.run().mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(returnsInTheFullRun).isFalse();
    driver.checkAgainstRerun();
  }

  @Test
  void aReadersRepairIsDroppedIfTheFileReturnsBeforeOrDuringIt() {
    Set<String> files = away;
    returnsInTheFullRun = true;
    assertThat(repair(files).mode()).isEqualTo(Mode.NONE);
    assertThat(returnsInTheFullRun).isFalse();

    assertThat(repair(files).mode()).isEqualTo(Mode.NONE);

    away = files;
    assertThat(repair(files).mode()).isEqualTo(Mode.FULL);
  }

  private RunReport repair(Set<String> files) {
    return driver.engine().repair(driver::job, files.iterator().next(), true, Progress.IGNORED);
  }

  private FolderStorage withOutages(FolderStorage real) {
    return (FolderStorage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {FolderStorage.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("usualOutage")) {
                return usualOutage;
              } else if (method.getName().equals("isInReach")) {
                away = looks.incrementAndGet() >= returnsAtLook ? Set.of() : away;
                return !away.contains(arguments[0]);
              } else if (method.getName().equals("open") && away.contains(arguments[0])) {
                throw DamagedFileException.outOfReach((String) arguments[0]);
              }
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
