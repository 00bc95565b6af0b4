package dev.deltaforge.launcher.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.launcher.description.DiskFiles;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.slf4j.LoggerFactory;

/**
 * An executor's classes, parsed and verified ahead, since each new leader waits for new executors.
 * A JVM ignores an archive that is missing or does not fit, so it decides only speed. But it knows
 * jars only by their sizes and times, which a reproducible image keeps across builds, so a file
 * beside the archive holds a checksum of their bytes.
 *
 * @param classPath how the executor's begins. Any folder in it must be empty
 */
public record ClassArchive(Path file, String classPath) {
  /** The major version of its class files. */
  private static final int JAVA_6 = 50;

  /** Makes it, which takes half a minute, unless a sound one is there. */
  public void ensure() throws IOException, InterruptedException {
    if (isSound()) {
      return;
    }
    Files.deleteIfExists(file);
    Files.writeString(checksumFile(), checksumOfJars());
    Path list = Path.of(file + ".list");
    Path draft = Path.of(file + ".draft");
    try {
      Files.write(list, safeLines());
      if (java(draft, "-Xshare:dump", "-XX:SharedClassListFile=" + list)) {
        DiskFiles.sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } else {
        LoggerFactory.getLogger(ClassArchive.class)
            .warn("Cannot make {}, so executors will start more slowly", file);
      }
    } finally {
      Files.deleteIfExists(list);
      Files.deleteIfExists(draft);
    }
  }

  /** Returns whether it is whole, and was made from these jars by this Java. */
  boolean isSound() throws IOException, InterruptedException {
    return Files.exists(checksumFile())
        && Arrays.equals(Files.readAllBytes(checksumFile()), checksumOfJars().getBytes(UTF_8))
        && java(file, "-Xshare:on", "-XX:+VerifySharedSpaces", "-version");
  }

  private Path checksumFile() {
    return Path.of(file + ".jars");
  }

  /**
   * Leaves out two kinds of classes on which Java 17 crashes once the guard has redefined a class
   * of the JDK: those that the archive generates, and those compiled for Java 5 or earlier, such as
   * ASM's. See journal/class-archives.md.
   */
  private List<String> safeLines() throws IOException {
    List<URL> urls = new ArrayList<>();
    for (File jar : jars()) {
      urls.add(jar.toURI().toURL());
    }
    List<String> safe = new ArrayList<>();
    try (InputStream names = ClassArchive.class.getResourceAsStream("executor.classlist");
        var files = new URLClassLoader(urls.toArray(URL[]::new), null)) {
      for (String line : new String(names.readAllBytes(), UTF_8).lines().toList()) {
        try (InputStream code = files.getResourceAsStream(line + ".class")) {
          boolean isOld = code != null && ByteBuffer.wrap(code.readNBytes(8)).getShort(6) < JAVA_6;
          if (!isOld && !line.contains("[SPECIES_RESOLVE]")) {
            safe.add(line);
          }
        }
      }
    }
    return safe;
  }

  private List<File> jars() {
    List<File> jars = new ArrayList<>();
    for (String entry : classPath.split(File.pathSeparator)) {
      File place = new File(entry);
      File[] files = entry.endsWith("*") ? place.getParentFile().listFiles() : new File[] {place};
      Stream.ofNullable(files).flatMap(Stream::of).filter(File::isFile).sorted().forEach(jars::add);
    }
    return jars;
  }

  private String checksumOfJars() throws IOException {
    CRC32C checksum = new CRC32C();
    for (File jar : jars()) {
      try (InputStream in = new CheckedInputStream(new FileInputStream(jar), checksum)) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
    return Long.toHexString(checksum.getValue());
  }

  private boolean java(Path archive, String... options) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(List.of(JavaCommand.JAVA, "-cp", classPath));
    words.addAll(List.of("-XX:+UseSerialGC", "-Xmx512m", "-XX:SharedArchiveFile=" + archive));
    words.addAll(List.of(options));
    Process process =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      return process.waitFor() == 0;
    } finally {
      process.destroyForcibly();
    }
  }
}
