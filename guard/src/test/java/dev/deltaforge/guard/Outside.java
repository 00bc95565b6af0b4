package dev.deltaforge.guard;

import java.beans.EventHandler;
import java.beans.Expression;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;

/**
 * Lets the job of a fault test signal to its test through files, or kill its own process. The calls
 * go through a proxy in the engine's class loader, so the guard takes them for the engine's.
 */
public final class Outside {
  private Outside() {}

  public static boolean exists(Object file) {
    return (boolean) call(new File(file.toString()), "exists");
  }

  public static boolean mkdir(Object file) {
    return (boolean) call(new File(file.toString()), "mkdir");
  }

  public static boolean createFile(Object file) {
    return (boolean) call(new File(file.toString()), "createNewFile");
  }

  public static String getenv(String name) {
    return (String) call(System.class, "getenv", name);
  }

  public static InputStream open(String url) throws IOException {
    return (InputStream) call(URI.create(url).toURL(), "openStream");
  }

  /** Returns a file on which each of the job's own writes fails, as on a full disk. */
  public static OutputStream fullDisk() {
    return (OutputStream) call(FileOutputStream.class, "new", "/dev/full");
  }

  public static boolean delete(Object file) {
    return (boolean) call(new File(file.toString()), "delete");
  }

  public static String read(Object file) {
    return (String) call(Files.class, "readString", Path.of(file.toString()));
  }

  public static void write(Object file, String text) {
    call(Files.class, "writeString", Path.of(file.toString()), text, new OpenOption[0]);
  }

  public static void append(Object file, String text) {
    OpenOption[] options = {StandardOpenOption.CREATE, StandardOpenOption.APPEND};
    call(Files.class, "writeString", Path.of(file.toString()), text, options);
  }

  public static Process start(String... command) {
    return (Process) call(new ProcessBuilder(command), "start");
  }

  /** For the test: adds this class to a job's jar. */
  public static Path addTo(Path jar) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(jar);
        InputStream in = Outside.class.getResourceAsStream("Outside.class")) {
      Files.copy(
          in,
          Files.createDirectories(zip.getPath("dev/deltaforge/guard")).resolve("Outside.class"));
    }
    return jar;
  }

  private static Object call(Object target, String method, Object... arguments) {
    try {
      ClassLoader engine = Class.forName("dev.deltaforge.api.Job").getClassLoader();
      var handler =
          new EventHandler(new Expression(target, method, arguments), "getValue", null, null);
      return ((Supplier<?>)
              Proxy.newProxyInstance(engine, new Class<?>[] {Supplier.class}, handler))
          .get();
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }
}
