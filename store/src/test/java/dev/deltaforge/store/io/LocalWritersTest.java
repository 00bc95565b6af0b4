package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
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

  private void process(String name, int user, int group) throws IOException {
    Files.writeString(
        Files.createDirectory(proc.resolve(name)).resolve("status"),
        "Name:\tjava\nUid:\t9\t9\t9\t" + user + "\nGroups:\t" + group + " \n");
  }
}
