package dev.deltaforge.launcher.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.launcher.description.DiskFiles;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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
  /** Makes it, which takes half a minute, unless a sound one is there. */
  public void ensure() throws IOException, InterruptedException {
    if (isSound()) {
      return;
    }
    Files.deleteIfExists(file);
    Files.writeString(checksumFile(), checksumOfJars());
    Path list = Path.of(file + ".list");
    Path draft = Path.of(file + ".draft");
    try (InputStream names = ClassArchive.class.getResourceAsStream("executor.classlist")) {
      // Those lines have the archive generate classes that have no file. Java 17 crashes if a
      // thread loads such a class while the guard is being installed.
      Files.write(
          list,
          new String(names.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.contains("[SPECIES_RESOLVE]"))
              .toList());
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

  private String checksumOfJars() throws IOException {
    CRC32C checksum = new CRC32C();
    for (String entry : classPath.split(File.pathSeparator)) {
      File place = new File(entry);
      File[] jars = entry.endsWith("*") ? place.getParentFile().listFiles() : new File[] {place};
      for (File jar :
          Stream.ofNullable(jars).flatMap(Stream::of).filter(File::isFile).sorted().toList()) {
        try (InputStream in = new CheckedInputStream(new FileInputStream(jar), checksum)) {
          in.transferTo(OutputStream.nullOutputStream());
        }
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
