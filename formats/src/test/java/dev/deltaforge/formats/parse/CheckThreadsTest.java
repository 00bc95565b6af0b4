package dev.deltaforge.formats.parse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.engine.watch.TaskThread;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CheckThreadsTest {
  @Test
  void theRunnerGoesOnWithoutATaskWhoseCheckIsGivenUp() {
    var told = new CompletableFuture<RuntimeException>();
    var supervisor = new TaskSupervisor(Duration.ofMinutes(1), () -> {}, null, told::complete);
    var giveUp = new CompletableFuture<Consumer<String>>();
    var answer = new CompletableFuture<String>();
    Runnable check =
        () ->
            CheckThreads.<String>call(
                getClass().getClassLoader(),
                null,
                instead -> {
                  giveUp.complete(instead);
                  return answer.join();
                });
    Thread task =
        new TaskThread(
            () ->
                supervisor.run(
                    () -> {
                      check.run();
                      return null;
                    }));
    task.setUncaughtExceptionHandler((thread, stopped) -> {});
    task.start();

    try {
      giveUp.join().accept("a bad line");

      assertThat(told.getNow(null)).hasMessageContaining("check of a line has not returned");
    } finally {
      answer.complete("late");
    }
  }
}
