package dev.deltaforge.faults.passing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.faults.Packaged;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.faults.strike.Cure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Servers of the job {@code Ledger} on one folder. Each has a small scratch disk of its own. */
final class Servers implements AutoCloseable {
  private static final String JVM = "-Xmx1g -XX:ActiveProcessorCount=2";

  private final Path folder;
  private final Path store;
  private final Path jar;
  private final List<Integer> ports;
  private final List<Path> disks = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();

  Servers(Path folder, List<Integer> ports) {
    this.folder = folder;
    this.ports = ports;
    store = folder.resolve("store");
    jar = folder.resolve("ledger.jar");
  }

  void start() throws IOException {
    compileTheJob();
    cli(JVM).json("init", store, "--pipeline=Ledger", "--jar", jar, "--partitions=4");
    for (int port : ports) {
      Path disk = folder.resolve("scratch-" + port);
      Shell.run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=64m", "none", disk);
      disks.add(disk);
      Path log = folder.resolve(port + ".log");
      processes.add(
          cli(JVM + " -Djava.io.tmpdir=" + disk)
              .start(
                  log,
                  "serve",
                  store,
                  "--port",
                  port,
                  "--elect",
                  "--every=now",
                  "--on-poison=quarantine"));
    }
    for (String url : urls()) {
      Clock.await(url, () -> new Http(null).get(url, "/v1/status", Http.PATIENT).isOk());
    }
  }

  List<String> urls() {
    return ports.stream().map(port -> "http://127.0.0.1:" + port).toList();
  }

  void deploy(int rate) {
    cli(JVM).json("deploy", store, "--jar", jar, "--param=rate=" + rate);
  }

  /** Fills the scratch disk of each server whose bit is set. */
  Cure fillScratchDisks(int servers) {
    for (int i = 0; i < disks.size(); i++) {
      if ((servers >> i) % 2 == 1) {
        Shell.Result filling =
            Shell.attempt(Map.of(), "cp", "--sparse=never", "/dev/zero", disks.get(i) + "/filler");
        assertThat(filling.err()).contains("No space left");
      }
    }
    return () -> disks.forEach(disk -> Shell.run("rm", "-f", disk.resolve("filler")));
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    disks.forEach(disk -> Shell.run("umount", "--lazy", disk));
  }

  private void compileTheJob() throws IOException {
    Path source = folder.resolve("Ledger.java");
    try (InputStream text = Servers.class.getResourceAsStream("/Ledger.java.txt")) {
      Files.copy(text, source);
    }
    Path tools = Path.of(System.getProperty("java.home"), "bin");
    Path classes = folder.resolve("classes");
    Path api = Packaged.CLI.home().resolve("lib/core/*");
    Shell.run(tools.resolve("javac"), "-proc:none", "-cp", api, "-d", classes, source);
    Shell.run(tools.resolve("jar"), "--create", "--file", jar, "-C", classes, ".");
  }

  private static Cli cli(String jvmOptions) {
    return Packaged.CLI.with(Map.of("DELTAFORGE_JAVA_OPTS", jvmOptions));
  }
}
