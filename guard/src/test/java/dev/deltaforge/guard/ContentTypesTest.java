package dev.deltaforge.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.example.job.Library;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Needs a process of its own, since the JDK reads the machine's tables once. */
class ContentTypesTest {
  @Test
  void aJobDoesNotSeeTheMachinesOwnTable(@TempDir Path home) throws Exception {
    Files.writeString(home.resolve(".mime.types"), "text/x-local deb\n");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Duser.home=" + home,
                "-cp",
                System.getProperty("java.class.path"),
                Probe.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().lines().toList())
        .contains("machine: text/x-local", "job has the usual types: true");
    assertThat(process.waitFor()).isZero();
  }

  static final class Probe {
    private Probe() {}

    public static void main(String[] arguments) throws Exception {
      System.out.println("machine: " + Files.probeContentType(Path.of("a.deb")));
      var policy =
          new Policy(Map.of(), Map.of(), Map.of(), Set.of(), Set.of(), Set.of(), null, null, false);
      var loader = new TestLoader(policy, new Guard.Listener() {});
      System.out.println("job has the usual types: " + loader.call(Library.CONTENT_TYPE, null));
    }
  }
}
