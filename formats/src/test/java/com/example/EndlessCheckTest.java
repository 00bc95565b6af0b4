package com.example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.watch.CallTimer;
import dev.deltaforge.formats.json.InputChecks;
import dev.deltaforge.formats.json.LineReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** It is in a job's package, since DeltaForge's own code is never interrupted. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndlessCheckTest {
  public record Note(String id) {}

  private static final CompletableFuture<Void> END = new CompletableFuture<>();

  @AfterAll
  static void releaseThreads() {
    END.complete(null);
  }

  @Test
  void aCheckThatReadsASilentSocketIsGivenUp() throws Exception {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var socket = new Socket(silent.getInetAddress(), silent.getLocalPort())) {
      assertThat(outcomeOf(() -> socket.getInputStream().read())).isEqualTo("given up");
    }
  }

  private static final class Deadlocked {
    static {
      END.join();
    }

    static void load() {}
  }

  @Test
  void aCheckWhoseStaticInitializerNeverEndsIsGivenUp() {
    assertThat(outcomeOf(() -> Deadlocked.load())).isEqualTo("given up");
  }

  @Test
  void aCheckThatLoopsIsGivenUp() {
    Executable loop =
        () -> {
          while (!END.isDone()) {
            Thread.onSpinWait();
          }
        };

    assertThat(outcomeOf(loop)).isEqualTo("given up");
  }

  @Test
  void aCheckThatKeepsItsInterruptRefusesItsLineAndLeavesNone() {
    Executable loop =
        () -> {
          while (!Thread.currentThread().isInterrupted()) {
            Thread.onSpinWait();
          }
        };

    assertThat(outcomeOf(loop)).isEqualTo("makes the job's check take over 1 s");
  }

  @Test
  void aCheckThatSleepsRefusesItsLine() {
    assertThat(outcomeOf(() -> Thread.sleep(Long.MAX_VALUE)))
        .isEqualTo("makes the job's check take over 1 s");
  }

  private static String outcomeOf(Executable check) {
    Input<Note> notes =
        Input.of("notes", Note.class, "id")
            .checkingRecords(
                note -> {
                  try {
                    check.execute();
                    return Optional.empty();
                  } catch (Throwable e) {
                    throw new IllegalStateException(e);
                  }
                });
    InputSchema schema = InputSchema.of(notes);
    byte[] text = "{\"id\":\"a\"}\n".getBytes(UTF_8);
    var lines =
        new LineReader(
            notes, schema, Arrays.copyOf(text, text.length + LineReader.PADDING), text.length);
    lines.next();

    var outcome = new CompletableFuture<String>();
    Thread checker =
        new Thread(
            () -> {
              try (var timer = new CallTimer(InputChecks.class, Duration.ofSeconds(1))) {
                timer.onGivingUp(() -> outcome.complete("given up"));
                new InputChecks<>(notes, schema, EndlessCheckTest.class.getClassLoader(), timer)
                    .problemWith(lines);
                outcome.complete("passed");
              } catch (RuntimeException e) {
                // An interrupt that lingered would fail the thread's next read or write.
                outcome.complete(Thread.interrupted() ? "still interrupted" : e.getMessage());
              }
            });
    checker.setDaemon(true);
    checker.start();
    return outcome.join();
  }
}
