package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.deltaforge.protocol.ReadLeases;
import dev.deltaforge.protocol.ReadLeases.Writer;
import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Against a made-up {@code /proc}, in which no process can be inspected. */
class LocalWritersTest {
  @TempDir Path proc;

  /** Users and groups are given by how far their ids are from those of the file. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, rw-rw-rw-, false",
    "0, 1, 0, rw-r--r--, false",
    "0, 1, 1, rw-rw-r--, false",
    "0, 1, 0, rw-rw-r--, true",
    "0, 1, 1, rw-r--rw-, true",
    "1, 0, 0, rw-r--r--, true",
    "1, 2, 2, rw-r--r--, true"
  })
  void aWriterMayBeMissedIfAnotherUserCanWrite(
      int self, int other, int othersGroup, String mode, boolean mayMiss) throws IOException {
    Path file = Files.createFile(proc.resolve("file"));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
    int owner = (int) Files.getAttribute(file, "unix:uid");
    int group = (int) Files.getAttribute(file, "unix:gid");
    process("self", owner + self, group);
    process("7", owner + other, group + othersGroup);

    assertThat(new LocalWriters(proc).mayMissWriter(file)).isEqualTo(mayMiss);
  }

  @Test
  void withoutLinuxEveryWriterIsMissed() throws IOException {
    assertThat(new LocalWriters(proc).mayMissWriter(Files.createFile(proc.resolve("file"))))
        .isTrue();
  }

  /** Like one outside this container, this writer has no descriptor that can be seen. */
  @Test
  void aWriterThatProcDoesNotShowIsFound() throws IOException {
    Path file = Files.write(proc.resolve("file"), new byte[1]);
    Files.createFile(proc.resolve("closed"));
    MappedByteBuffer writer;
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      assumeFalse(new ReadLeases().writerOf(file) == Writer.UNKNOWN, "This system has no leases.");
      writer = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1);
    }

    assertThat(new LocalStorage(proc).openForWriting(List.of("closed", "file")))
        .containsExactly("file");
    assertThat(writer.put(0, (byte) 1).get(0)).isOne();
  }

  /**
   * The kernel grants no lease on this file system, as on those that a host shares with a guest.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileWithoutLeasesMayHaveAWriter() {
    assertThat(new LocalStorage(Path.of("/proc/self")).mayHaveUnseenWriters(List.of("comm")))
        .containsExactly("comm");
  }

  /** Each of these writers may break a lease, which signals this process. */
  @Test
  void aWriterThatArrivesDuringTheLeaseDoesNoHarm() throws IOException {
    Path file = Files.createFile(proc.resolve("file"));
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 5000; i++) {
                assertThatCode(() -> Files.writeString(file, "", StandardOpenOption.APPEND))
                    .doesNotThrowAnyException();
              }
            });
    ReadLeases leases = new ReadLeases();
    while (!writer.isDone()) {
      leases.writerOf(file);
    }
    writer.join();

    assertThat(leases.writerOf(file)).isNotEqualTo(Writer.SOME);
  }

  /** A job may read all properties, which must not depend on whether an inbox was looked at. */
  @Test
  void askingLeavesNoPropertyBehind() throws IOException {
    new ReadLeases().writerOf(Files.createFile(proc.resolve("file")));

    assertThat(System.getProperties().stringPropertyNames())
        .noneMatch(name -> name.startsWith("jna.") || name.startsWith("jnidispatch."));
  }

  private void process(String name, int user, int group) throws IOException {
    Files.writeString(
        Files.createDirectory(proc.resolve(name)).resolve("status"),
        "Name:\tjava\nUid:\t9\t9\t9\t" + user + "\nGroups:\t" + group + " \n");
  }
}
