package dev.deltaforge.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Asks Linux itself for a file's writers. It grants no read lease while any process has the file
 * open for writing, even one outside this container. Only the file's owner or root may ask. For one
 * thread.
 */
public final class ReadLeases {
  /** The others have writers that this kernel does not know of, or refuse for other reasons. */
  private static final Set<String> EXACT_FILE_SYSTEMS =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  /** Those for which the numbers below hold. */
  private static final Set<String> PROCESSORS =
      Set.of("amd64", "aarch64", "ppc64le", "s390x", "riscv64");

  private static final int O_NONBLOCK = 0x800;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;
  private static final int EAGAIN = 11;

  private final Map<Object, Boolean> isExactByDevice = new HashMap<>();

  /** Whether a file has a writer. */
  public enum Writer {
    NONE,
    SOME,
    UNKNOWN
  }

  /** Takes a few calls, however many files the machine has open. */
  public Writer writerOf(Path file) throws IOException {
    if (!System.getProperty("os.name").equals("Linux")
        || !PROCESSORS.contains(System.getProperty("os.arch"))
        || !isExactByDevice.computeIfAbsent(
            Files.getAttribute(file, "unix:dev"), device -> isExact(file))) {
      return Writer.UNKNOWN;
    }
    try {
      return ask(file);
    } catch (LinkageError noNativeCode) {
      return Writer.UNKNOWN;
    }
  }

  private static boolean isExact(Path file) {
    try {
      return EXACT_FILE_SYSTEMS.contains(Files.getFileStore(file).type());
    } catch (IOException notInTheMountTable) {
      return false;
    }
  }

  private static Writer ask(Path file) {
    int descriptor = call("open", (file + "\0").getBytes(UTF_8), O_NONBLOCK | O_CLOEXEC);
    if (descriptor < 0) {
      return Writer.UNKNOWN;
    }
    try {
      // A writer that arrives during the lease raises a signal, and the usual one ends a process.
      if (call("fcntl", descriptor, F_SETSIG, SIGURG) < 0) {
        return Writer.UNKNOWN;
      } else if (call("fcntl", descriptor, F_SETLEASE, F_RDLCK) < 0) {
        return Native.getLastError() == EAGAIN ? Writer.SOME : Writer.UNKNOWN;
      }
      return Writer.NONE;
    } finally {
      call("close", descriptor);
    }
  }

  private static int call(String name, Object... arguments) {
    return Libc.LIBRARY.getFunction(name).invokeInt(arguments);
  }

  /** Loaded on first use, and held so that it is not closed again. */
  private static final class Libc {
    private static final String FOLDER = "jna.tmpdir";
    private static final String SEARCH_PATH = "jna.platform.library.path";
    static final NativeLibrary LIBRARY = load();

    /** Leaves the system's properties as they were, since jobs read them. */
    private static NativeLibrary load() {
      List<String> unset =
          Stream.of(FOLDER, "jna.loaded", SEARCH_PATH, "jnidispatch.path")
              .filter(name -> System.getProperty(name) == null)
              .toList();
      try {
        // The home of a user without a name is "?", which JNA would make in the current folder.
        if (unset.contains(FOLDER) && !System.getProperty("user.home", "").startsWith("/")) {
          System.setProperty(FOLDER, System.getProperty("java.io.tmpdir"));
        }
        // Otherwise JNA starts a process for ldconfig.
        if (unset.contains(SEARCH_PATH)) {
          System.setProperty(SEARCH_PATH, "");
        }
        return NativeLibrary.getProcess();
      } finally {
        unset.forEach(System::clearProperty);
      }
    }
  }
}
