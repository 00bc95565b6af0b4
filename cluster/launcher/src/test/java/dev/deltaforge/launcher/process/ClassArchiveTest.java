package dev.deltaforge.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

class ClassArchiveTest {
  /**
   * Loads the JDK's classes of the list while there is a transformer, as there is for the guard.
   */
  public static final class Agent {
    private Agent() {}

    public static void premain(String list, Instrumentation jvm) throws IOException {
      List<String> names = Files.readAllLines(Path.of(list));
      jvm.addTransformer(new ClassFileTransformer() {});
      for (String name : names) {
        var unused = Class.forName(Object.class.getModule(), name.replace('/', '.'));
      }
    }
  }

  @Test
  void itsClassesCanBeLoadedWhileAnAgentTransformsClasses(@TempDir Path folder) throws Exception {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", Agent.class.getName());
    Path jar = folder.resolve("agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    Path list = folder.resolve("list");
    try (InputStream names = ClassArchive.class.getResourceAsStream("executor.classlist")) {
      Files.copy(names, list);
    }
    ClassArchive archive = new ClassArchive(folder.resolve("classes.jsa"), jar.toString());
    archive.ensure();

    Path tests = Path.of(Agent.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Process java =
        new ProcessBuilder(
                JavaCommand.JAVA,
                "-XX:+UseSerialGC",
                "-Xmx128m",
                "-Xshare:on",
                "-XX:SharedArchiveFile=" + archive.file(),
                "-javaagent:" + jar + "=" + list,
                "-cp",
                jar + File.pathSeparator + tests,
                "-version")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(java.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(java.waitFor()).as(output).isZero();
  }

  @Test
  void isMadeOnceAndAgainForOtherJars(@TempDir Path folder) throws Exception {
    Path library =
        Path.of(Logger.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Path jar = Files.copy(library, folder.resolve("library.jar"));
    ClassArchive archive = new ClassArchive(folder.resolve("classes.jsa"), jar.toString());

    archive.ensure();
    FileTime made = Files.getLastModifiedTime(archive.file());
    archive.ensure();
    assertThat(Files.getLastModifiedTime(archive.file())).isEqualTo(made);

    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    assertThat(archive.isSound()).isFalse();
    archive.ensure();
    assertThat(archive.isSound()).isTrue();

    byte[] bytes = Files.readAllBytes(jar);
    bytes[10] ^= 1; // The time of its first entry, so that it is still a jar.
    Files.setLastModifiedTime(Files.write(jar, bytes), FileTime.fromMillis(0));
    assertThat(archive.isSound()).isFalse();
  }
}
