package com.example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.watch.CallTimer;
import dev.deltaforge.formats.json.InputChecks;
import dev.deltaforge.formats.json.LineReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** It is in a job's package, since DeltaForge's own code is never stopped. */
class EndlessCheckTest {
  public record Note(String id) {}

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCheckThatReadsASilentSocketIsGivenUp() throws Exception {
    var givenUp = new CompletableFuture<Void>();
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var socket = new Socket(silent.getInetAddress(), silent.getLocalPort())) {
      Input<Note> notes = Input.of("notes", Note.class, "id").checkingRecords(note -> read(socket));
      InputSchema schema = InputSchema.of(notes);
      byte[] text = "{\"id\":\"a\"}\n".getBytes(UTF_8);
      var lines =
          new LineReader(
              notes, schema, Arrays.copyOf(text, text.length + LineReader.PADDING), text.length);
      lines.next();
      Thread checker =
          new Thread(
              () -> {
                try (var timer = new CallTimer(InputChecks.class, Duration.ofSeconds(1))) {
                  timer.onGivingUp(() -> givenUp.complete(null));
                  new InputChecks<>(notes, schema, getClass().getClassLoader(), timer)
                      .problemWith(lines);
                }
              });
      checker.setDaemon(true);
      checker.setUncaughtExceptionHandler((thread, refusal) -> {});
      checker.start();

      givenUp.get();
    }
  }

  private static final class Deadlocked {
    static {
      new CompletableFuture<>().join();
    }

    static void load() {}
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCheckWhoseStaticInitializerNeverEndsIsStopped() {
    Input<Note> notes =
        Input.of("notes", Note.class, "id")
            .checkingRecords(
                note -> {
                  Deadlocked.load();
                  return Optional.empty();
                });
    InputSchema schema = InputSchema.of(notes);
    byte[] text = "{\"id\":\"a\"}\n".getBytes(UTF_8);
    var lines =
        new LineReader(
            notes, schema, Arrays.copyOf(text, text.length + LineReader.PADDING), text.length);
    lines.next();

    try (var timer = new CallTimer(InputChecks.class, Duration.ofMillis(100))) {
      var checks = new InputChecks<>(notes, schema, getClass().getClassLoader(), timer);
      assertThatThrownBy(() -> checks.problemWith(lines)).hasMessageContaining("check take over");
    }
  }

  private static Optional<String> read(Socket socket) {
    try {
      return Optional.of("it said " + socket.getInputStream().read());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCheckThatNeverEndsRefusesItsLine() {
    Input<Note> notes =
        Input.of("notes", Note.class, "id")
            .checkingRecords(
                note -> {
                  while (note.id().equals("endless")) {
                    Thread.onSpinWait();
                  }
                  return Optional.empty();
                });
    InputSchema schema = InputSchema.of(notes);
    byte[] text = "{\"id\":\"endless\"}\n".getBytes(UTF_8);
    var lines =
        new LineReader(
            notes, schema, Arrays.copyOf(text, text.length + LineReader.PADDING), text.length);
    lines.next();

    try (var timer = new CallTimer(InputChecks.class, Duration.ofSeconds(1))) {
      var checks = new InputChecks<>(notes, schema, getClass().getClassLoader(), timer);
      assertThatThrownBy(() -> checks.problemWith(lines))
          .hasMessage("makes the job's check take over 1 s");
    }

    assertThat(Thread.interrupted()).isFalse();
  }
}
