package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.run.DeferredWrites;
import dev.deltaforge.engine.task.EarlyFiles;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.Pages.Page;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.Serializable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs on one shard, whose early stages defer their small writes to the last stage. */
class DeferredWritesTest {
  private volatile Fate fate = Fate.ARRIVES;
  private JobDriver driver;

  /** What the attempts that save deferred files see of earlier ones, if not the same. */
  private volatile EarlyFiles elsewhere;

  /** If it is set, each attempt is the first in its process, and opens files ahead here. */
  private volatile FileIO opensAhead;

  /** They name the attempts' files. */
  private final List<Object> results = new CopyOnWriteArrayList<>();

  private volatile boolean failsSaves;
  private Store store;

  private record ReadOnly(FileIO files) implements FileIO {
    @Override
    public NewFile create(String path) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "planted");
    }

    @Override
    public OpenFile open(String path) {
      return files.open(path);
    }
  }

  private enum Fate {
    ARRIVES,
    IS_LOST,
    ARRIVES_TWICE,
    LOSES_A_BIT;

    Stream<ShuffleBlock> of(ShuffleBlock block) {
      byte[] damaged = new byte[block.size()];
      block.read(0, damaged, 0, damaged.length);
      damaged[damaged.length / 2] ^= 1;
      return switch (this) {
        case ARRIVES -> Stream.of(block);
        case IS_LOST -> Stream.empty();
        case ARRIVES_TWICE -> Stream.of(block, block);
        case LOSES_A_BIT -> Stream.of(ShuffleBlock.of(damaged));
      };
    }
  }

  @BeforeEach
  void build(@TempDir Path folder) {
    store = Drivers.newStore(folder, 16);
    driver =
        new JobDriver(
            new Pages(new AtomicLong()),
            store,
            new InterceptingRunner(new ThreadRunner(store.storage(), 1), this::attempt));
    driver.submit("pages", Pages.range(0, 1000, Change::upsert));
    driver.run(Mode.FULL);
    driver.submit("pages", Pages.range(0, 20, page -> Change.upsert(page.relinked())));
  }

  @AfterEach
  void checkAndStop() {
    try (JobDriver closed = driver) {
      closed.checkAgainstRerun();
    }
  }

  @Test
  void aSmallRunWritesOneFileOfKeptInputAndOneOfAllElse() {
    RunReport report = driver.run(Mode.INCREMENTAL);

    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(report.files()).isEqualTo(2);
  }

  @Test
  void aLastStageInAnotherProcessDoesNotRelyOnTheFileOfTheMaps() {
    elsewhere = new EarlyFiles(store.storage());
    // These bodies are large enough to lie beside the rows, which point to them.
    driver.submit(
        "pages",
        Pages.range(20, 30, it -> Change.upsert(new Page(it.id(), 0, 1, "z".repeat(5000)))));

    long version = driver.run(Mode.INCREMENTAL).version();

    assertThat(store.state(version).blobs()).isNotEmpty();
    assertThat(store.state(version).files())
        .filteredOn(file -> file.startsWith(Folders.INPUT + "/" + version + "-"))
        .singleElement()
        .asString()
        .endsWith("-copy.seg");
  }

  @Test
  void aFileOfTheMapsThatFailsInTheBackgroundIsSavedByTheRetryOfTheLastStage() {
    failsSaves = true;

    RunReport report = driver.run(Mode.INCREMENTAL);

    assertThat(report.tasks().retried()).isOne();
    assertThat(store.state(report.version()).files()).anyMatch(it -> it.endsWith("-copy.seg"));
  }

  @Test
  void noAttemptOpensAFileAheadUnderANameThatItHasUsed() {
    List<String> opened = new CopyOnWriteArrayList<>();
    InvocationHandler notes =
        (proxy, method, arguments) -> {
          opened.add((String) arguments[0]);
          return Optional.empty();
        };
    opensAhead =
        (FileIO)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileIO.class}, notes);

    driver.run(Mode.INCREMENTAL);

    assertThat(opened).anyMatch(Folders::isDerived).noneMatch(results.toString()::contains);
    opensAhead = null;
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "ARRIVES")
  void theAuditRefusesARunWhoseDeferredWrite(Fate planted) {
    fate = planted;

    assertThatThrownBy(() -> driver.run(Mode.INCREMENTAL))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.AUDIT_FAILED));

    fate = Fate.ARRIVES;
    assertThat(driver.run(Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
  }

  private <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
    List<ShuffleBlock> inbox =
        context.inbox().stream()
            .flatMap(block -> DeferredWrites.isFile(block) ? fate.of(block) : Stream.of(block))
            .toList();
    TaskContext own = new InterceptingRunner.Context(context, inbox, true);
    boolean hasMoved = elsewhere != null && inbox.stream().anyMatch(DeferredWrites::isFile);
    boolean fails = failsSaves && inbox.stream().noneMatch(DeferredWrites::isFile);
    Optional<EarlyFiles> early =
        Optional.ofNullable(opensAhead)
            .map(EarlyFiles::new)
            .or(() -> hasMoved ? Optional.of(elsewhere) : context.earlyFiles());
    InvocationHandler withEarlyFiles =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "earlyFiles" -> early;
              case "files" -> fails ? new ReadOnly(own.files()) : own.files();
              default -> method.invoke(own, arguments);
            };
    Class<?>[] types = {TaskContext.class};
    R result =
        task.run(
            (TaskContext)
                Proxy.newProxyInstance(getClass().getClassLoader(), types, withEarlyFiles));
    results.add(result);
    return result;
  }
}
