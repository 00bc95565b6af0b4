package dev.deltaforge.benchmarks.harness;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.benchmarks.baseline.Rerun;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.s3server.FreePorts;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Starts DeltaForge and the baseline by their own scripts, on the same cores and with the same
 * heap.
 */
public final class Machine {
  private static final Path ROOT = Path.of(System.getProperty("benchmark.root"));

  private final List<Integer> cores;
  private final String heap;
  private final Path log;
  private final List<String> launcher;

  /** A running {@code serve}. */
  public record Server(Process process, String url) implements AutoCloseable {
    public Meter meter() {
      return new Meter(process.toHandle());
    }

    @Override
    public void close() {
      process.destroy();
      process.onExit().join();
    }
  }

  /** Takes the last {@code cores} of those that this process may use, or all if there are fewer. */
  public Machine(int cores, String heap, Path log) throws IOException {
    List<Integer> allowed = allowedCores();
    this.cores = allowed.subList(Math.max(0, allowed.size() - cores), allowed.size());
    this.heap = heap;
    this.log = log;
    this.launcher = List.of(ROOT.resolve("deltaforge").toString());
  }

  private Machine(Machine like, List<String> launcher) {
    this.cores = like.cores;
    this.heap = like.heap;
    this.log = like.log;
    this.launcher = launcher;
  }

  /** Returns the same cores and heap, with the DeltaForge of another checkout or distribution. */
  public Machine running(Path checkout) {
    Path script = checkout.toAbsolutePath().resolve("deltaforge");
    ServerDriver.check(Files.isExecutable(script), "There is no launcher at %s.", script);
    return new Machine(this, List.of(script.toString()));
  }

  /** Returns a machine that starts DeltaForge with these variables. */
  public Machine with(Map<String, String> environment) {
    List<String> command = new ArrayList<>(List.of("env"));
    environment.forEach((name, value) -> command.add(name + "=" + value));
    command.addAll(launcher);
    return new Machine(this, command);
  }

  /** Returns a machine that starts DeltaForge under a limit on its memory. */
  public Machine within(MemoryLimit limit) {
    return new Machine(this, limit.around(launcher));
  }

  public int cores() {
    return cores.size();
  }

  /** Serves a new store, of {@code webindex} unless told otherwise, which runs only when asked. */
  public Server serve(Path store, List<String> initOptions)
      throws IOException, InterruptedException {
    init(store, initOptions);
    return resume(store, List.of());
  }

  /** Makes a store, of {@code webindex} unless told otherwise. */
  public void init(Object store, List<String> initOptions)
      throws IOException, InterruptedException {
    List<Object> init = new ArrayList<>(List.of("init", store));
    if (!initOptions.contains("--pipeline")) {
      init.addAll(List.of("--pipeline", "webindex"));
    }
    init.addAll(initOptions);
    finish(start(launcher, init, Redirect.DISCARD));
  }

  /** Deploys a job, and waits until it is live. */
  public void deploy(Path store, List<String> options) throws IOException, InterruptedException {
    List<Object> deploy = new ArrayList<>(List.of("deploy", store, "--wait"));
    deploy.addAll(options);
    finish(start(launcher, deploy, Redirect.DISCARD));
  }

  /** Serves a store that exists. */
  public Server resume(Object store, List<String> options)
      throws IOException, InterruptedException {
    int port = FreePorts.claim();
    List<Object> serve = new ArrayList<>(List.of("serve", store, "--port", port, "--every", "off"));
    serve.addAll(options);
    Process server = start(launcher, serve, Redirect.DISCARD);
    while (!isListening(port)) {
      if (server.waitFor(100, TimeUnit.MILLISECONDS)) {
        throw new IOException("The server did not start. See %s.".formatted(log));
      }
    }
    return new Server(server, "http://127.0.0.1:" + port);
  }

  /** Fails unless the store's last version equals a run from scratch. */
  public void verify(Path store) throws IOException, InterruptedException {
    finish(start(launcher, List.of("verify", store), Redirect.DISCARD));
  }

  /** Returns the jar of this module, for a server to load its jobs from. */
  public Path ownJar() {
    return ROOT.resolve("qa/benchmarks/target/benchmarks.jar");
  }

  /** Has the baseline {@code spark} or {@code duckdb} warm up on a crawl, and time one more run. */
  public Rerun rerun(String baseline, Path crawl, Path work, String... options)
      throws IOException, InterruptedException {
    List<String> script = List.of(ROOT.resolve("qa/benchmarks/run").toString());
    List<Object> arguments = new ArrayList<>(List.of(baseline, "--crawl", crawl, "--work", work));
    arguments.addAll(List.of(options));
    return new ObjectMapper()
        .readValue(finish(start(script, arguments, Redirect.PIPE)), Rerun.class);
  }

  private Process start(List<String> script, List<Object> arguments, Redirect output)
      throws IOException {
    String pinned = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    ProcessBuilder builder = new ProcessBuilder("taskset", "-c", pinned);
    builder.command().addAll(script);
    arguments.forEach(argument -> builder.command().add(argument.toString()));
    for (String options : List.of("DELTAFORGE_JAVA_OPTS", "BENCHMARK_JAVA_OPTS")) {
      builder.environment().merge(options, "-Xmx" + heap, (given, ours) -> ours + " " + given);
    }
    Process process =
        builder.redirectOutput(output).redirectError(Redirect.appendTo(log.toFile())).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    return process;
  }

  private byte[] finish(Process process) throws IOException, InterruptedException {
    byte[] output = process.getInputStream().readAllBytes();
    if (process.waitFor() != 0) {
      throw new IOException(
          "A step ended with exit code %d. See %s.".formatted(process.exitValue(), log));
    }
    return output;
  }

  private static boolean isListening(int port) {
    try (Socket probe = new Socket("127.0.0.1", port)) {
      return probe.isConnected();
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Reads a list such as {@code 0-3,8}. */
  private static List<Integer> allowedCores() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    List<Integer> allowed = new ArrayList<>();
    for (String range :
        status.replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1").split(",")) {
      String[] ends = range.split("-");
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(allowed::add);
    }
    return allowed;
  }
}
