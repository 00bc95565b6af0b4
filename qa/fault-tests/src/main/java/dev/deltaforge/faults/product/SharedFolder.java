package dev.deltaforge.faults.product;

import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.s3server.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Servers on one local store, with no election. Each believes that it leads, so all race for every
 * version, and only the store's own rules keep them right.
 */
public final class SharedFolder implements Deployment {
  public static final String DISK = "disk";

  private final Cli cli;
  private final Path folder;
  private final List<Integer> ports;
  private final Process[] processes;
  private final List<Object> options =
      new ArrayList<>(List.of("--every", "now", "--keep", KEPT_VERSIONS));

  public SharedFolder(Cli cli, Path folder, int servers) {
    this.cli = cli.with(Map.of("DELTAFORGE_JAVA_OPTS", "-Xmx1g -XX:ActiveProcessorCount=3"));
    this.folder = folder;
    ports = IntStream.generate(FreePorts::claim).limit(servers).boxed().toList();
    processes = new Process[servers];
  }

  public Path store() {
    return folder.resolve(DISK).resolve("store");
  }

  public Path log(int server) {
    return folder.resolve(name(server) + ".log");
  }

  @Override
  public void quarantineAbove(String budget) {
    options.addAll(List.of("--on-poison=quarantine", "--record-budget=" + budget));
  }

  @Override
  public void start(Map<String, String> environment) {
    if (Files.notExists(store())) {
      cli.attempt("init", store(), "--pipeline", "webindex", "--partitions", PARTITIONS).output();
    }
    for (int i = 0; i < processes.length; i++) {
      if (processes[i] == null || !Daemon.runs(processes[i].toHandle())) {
        List<Object> serve = new ArrayList<>(List.of("serve", store(), "--port", ports.get(i)));
        serve.addAll(options);
        processes[i] = cli.with(environment).start(log(i), serve.toArray());
      }
    }
    IntStream.range(0, processes.length).forEach(this::awaitHealth);
  }

  @Override
  public List<String> servers() {
    return ports.stream().map(port -> "http://127.0.0.1:" + port).toList();
  }

  @Override
  public StoreAccess access() {
    return new StoreAccess(cli, store().toString());
  }

  @Override
  public List<Daemon> daemons() {
    return IntStream.range(0, processes.length)
        .mapToObj(
            i ->
                new Daemon(
                    name(i),
                    "server",
                    "",
                    processes[i].pid(),
                    folder.resolve(DISK),
                    servers().get(i)))
        .toList();
  }

  @Override
  public List<Path> stateFiles() {
    return Folders.files(store()).stream()
        .filter(file -> file.toString().contains("/state/"))
        .toList();
  }

  @Override
  public void close() {
    for (Process process : processes) {
      if (process != null) {
        process.destroyForcibly().onExit().join();
      }
    }
  }

  private void awaitHealth(int server) {
    Http http = new Http(null);
    Clock.await(
        name(server),
        () -> {
          if (!processes[server].isAlive()) {
            throw new IllegalStateException(
                "%s ended with %d. The end of %s:%n%s"
                    .formatted(
                        name(server),
                        processes[server].exitValue(),
                        log(server),
                        Shell.attempt(Map.of(), "tail", "-n", 40, log(server)).output()));
          }
          return http.get(servers().get(server), "/v1/status", Duration.ofSeconds(5)).isOk();
        });
  }

  private static String name(int server) {
    return "server-" + (server + 1);
  }
}
