package dev.deltaforge.client;

import dev.deltaforge.protocol.FileState;
import dev.deltaforge.protocol.ReadLeases;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses files that have a writer. A read lease decides for most. For the others, the client
 * searches Linux's {@code /proc} by names alone, so that another program's hung mount cannot block
 * it.
 */
final class VisibleWriters {
  private VisibleWriters() {}

  static void refuseAmong(List<Path> files) {
    refuseAmong(files, new File("/proc"));
  }

  static void refuseAmong(List<Path> files, File proc) {
    List<FileState> states = FileState.ofAllButPipes(files);
    FileState.checkClosed(states, () -> withWriter(states, proc));
  }

  private static Optional<Path> withWriter(List<FileState> states, File proc) {
    ReadLeases leases = new ReadLeases();
    Set<Path> names = new HashSet<>();
    for (FileState state : states) {
      ReadLeases.Writer writer = writerOf(state.file(), leases);
      if (writer == ReadLeases.Writer.SOME) {
        return Optional.of(state.file());
      } else if (writer == ReadLeases.Writer.UNKNOWN) {
        names.add(state.file());
      }
    }
    return names.isEmpty()
        ? Optional.empty()
        : entriesOf(proc)
            .filter(process -> Character.isDigit(process.getName().charAt(0)))
            .flatMap(process -> entriesOf(new File(process, "fd")))
            .flatMap(descriptor -> writtenBy(descriptor.toPath(), names))
            .findAny();
  }

  private static ReadLeases.Writer writerOf(Path file, ReadLeases leases) {
    try {
      return leases.writerOf(file);
    } catch (IOException e) {
      return ReadLeases.Writer.UNKNOWN;
    }
  }

  private static Stream<File> entriesOf(File folder) {
    return Stream.of(Objects.requireNonNullElse(folder.listFiles(), new File[0]));
  }

  /** The permissions of a descriptor's link tell how the file was opened. */
  private static Stream<Path> writtenBy(Path descriptor, Set<Path> names) {
    try {
      Path file = Files.readSymbolicLink(descriptor);
      return names.contains(file)
              && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
                  .contains(PosixFilePermission.OWNER_WRITE)
          ? Stream.of(file)
          : Stream.empty();
    } catch (IOException closedOrHidden) {
      return Stream.empty();
    }
  }
}
