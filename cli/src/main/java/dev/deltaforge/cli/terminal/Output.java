package dev.deltaforge.cli.terminal;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Standard output or standard error, in UTF-8 whatever the locale. */
public final class Output extends PrintWriter {
  private final OutputStream bytes;
  private final boolean terminal;

  public Output(OutputStream bytes, boolean terminal) {
    super(bytes, true, StandardCharsets.UTF_8);
    this.bytes = bytes;
    this.terminal = terminal;
  }

  /** Not {@code System.out}, which would hide a closed pipe or a full disk. */
  public static Output standard() {
    return new Output(new FileOutputStream(FileDescriptor.out), isTerminal(1));
  }

  public static Output standardError() {
    return new Output(System.err, isTerminal(2));
  }

  /** Returns the stream beneath, for results that are bytes already. */
  public OutputStream bytes() {
    flush();
    return bytes;
  }

  /** Returns whether a person reads this, and not a program or a file. */
  public boolean isTerminal() {
    return terminal;
  }

  private static boolean isTerminal(int descriptor) {
    if ("dumb".equals(System.getenv("TERM"))) {
      return false;
    }
    try {
      String device = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor)).toString();
      return device.startsWith("/dev/pts/") || device.startsWith("/dev/tty");
    } catch (IOException notLinux) {
      return System.console() != null;
    }
  }
}
