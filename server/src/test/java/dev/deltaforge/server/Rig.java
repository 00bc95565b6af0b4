package dev.deltaforge.server;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.server.election.StoreElection;
import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.ingest.IngestServer;
import dev.deltaforge.server.schedule.Schedule;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Table;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Real servers in this process, on one store whose job counts words, with hooks for faults. */
final class Rig implements AutoCloseable {
  static final NewBatch BATCH = NewBatch.of("documents");

  record Document(String id, String text) {}

  record Word(String word, long count) {}

  /** Hears each document's text as it is mapped, and the name of each call to the storage. */
  volatile Consumer<String> onMap = text -> {};

  volatile Consumer<String> onStorage = method -> {};

  /** These apply to the servers that are started next. */
  Schedule schedule = Schedule.OFF;

  Map<String, String> environment = Map.of();
  Optional<ListenAddress.Tls> tls = Optional.empty();
  Optional<String> exportRoot = Optional.empty();
  int port;
  int keep = 48;
  PoisonPolicy poison = PoisonPolicy.FAIL;
  Machines machines = Machines.NONE;
  String step = "count words";
  Consumer<Pipeline> moreSteps = pipeline -> {};

  final Path folder;
  private final Deque<Runnable> closers = new ArrayDeque<>();

  Rig(Path folder) {
    this.folder = folder;
    Store.create(new LocalStorage(folder), 4).close();
  }

  StoreElection election() {
    Store store = Store.open(new LocalStorage(folder));
    closers.push(store::close);
    return new StoreElection(store);
  }

  Server start() {
    return start(new SingleServerElection());
  }

  Server start(Election election) {
    return start(election, backend -> backend);
  }

  Server start(Election election, UnaryOperator<Server.Backend> change) {
    Store store = Store.open(hooked(new LocalStorage(folder)));
    JobCode job = JobCode.of("words", this::define);
    var ingest = new Ingest(store, job, 2);
    var server =
        new Server(
            change.apply(
                new Server.Backend(
                    store,
                    store.storage(),
                    ingest,
                    Optional.empty(),
                    () -> job,
                    wait -> runner(store),
                    Optional.empty())),
            election,
            new ServerSettings(
                new ListenAddress(
                    "127.0.0.1", port, new Tokens(environment), tls, Optional.empty()),
                schedule,
                RetentionOptions.of(new Retention(keep, Duration.ZERO)),
                exportRoot,
                poison));
    List.<Runnable>of(store::close, ingest::close, server::close).forEach(closers::push);
    return server;
  }

  /** Starts an ingest process on the store in a folder. {@code onOwnStorage} hears its calls. */
  IngestServer startIngest(
      Path storeFolder, BiConsumer<String, Object[]> onOwnStorage, Server... servers) {
    Storage real = new LocalStorage(storeFolder);
    Store store =
        Store.open(
            Intercepted.storage(
                (proxy, method, arguments) -> {
                  onOwnStorage.accept(method.getName(), arguments);
                  try {
                    return method.invoke(real, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
    var ingest = new Ingest(store, JobCode.of("words", this::define), 2);
    var process =
        new IngestServer(
            store,
            ingest,
            Arrays.stream(servers).map(Server::url).toList(),
            new ListenAddress("127.0.0.1", 0, new Tokens(environment), tls, Optional.empty()),
            Optional.empty());
    List.<Runnable>of(store::close, ingest::close, process::close).forEach(closers::push);
    return process;
  }

  @Override
  public void close() {
    onStorage = method -> {};
    closers.forEach(Runnable::run);
    closers.clear();
  }

  /** Flips a bit in each byte of one file of the first version's table, and returns its path. */
  String damageWords() throws IOException {
    try (Store store = Store.open(new LocalStorage(folder))) {
      String file = store.state(1).segments(Table.setOf("words")).get(0).file();
      byte[] bytes = Files.readAllBytes(folder.resolve(file));
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] ^= 1;
      }
      Files.write(folder.resolve(file), bytes);
      return file;
    }
  }

  /** Returns once the run is in a map, which is held until the result is completed. */
  CompletableFuture<Void> holdMapsOf(Runnable startARun) {
    var mapping = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    onMap =
        text -> {
          mapping.complete(null);
          release.join();
        };
    startARun.run();
    mapping.join();
    return release;
  }

  static Client client(Server... servers) {
    List<URI> urls = Arrays.stream(servers).map(server -> URI.create(server.url())).toList();
    return new Client(urls, null, Duration.ofSeconds(30));
  }

  static byte[] document(String id, String text) {
    return (new String(WIRE.write(new Document(id, text)), UTF_8) + "\n").getBytes(UTF_8);
  }

  static void submit(Client client, String id, String text) {
    client.submit(NewBatch.of("documents"), document(id, text));
  }

  /** An answer as it came over the wire. */
  record Raw(int status, String head, String body) {
    JsonNode json() {
      return WIRE.read(body.getBytes(UTF_8), JsonNode.class);
    }
  }

  /** Sends a request that no polite client would. */
  static Raw raw(Server server, String methodAndPath, String... headers) throws IOException {
    URI url = URI.create(server.url());
    String given = String.join("", Arrays.stream(headers).map(line -> line + "\r\n").toList());
    String host = given.contains("Host:") ? "" : "Host: " + url.getAuthority() + "\r\n";
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      String request = "%s HTTP/1.1\r\nConnection: close\r\n%s%s\r\n";
      socket.getOutputStream().write(request.formatted(methodAndPath, host, given).getBytes(UTF_8));
      String[] answer =
          new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2);
      return new Raw(Integer.parseInt(answer[0].substring(9, 12)), answer[0], answer[1]);
    }
  }

  private Runner runner(Store store) {
    Runner threads = new ThreadRunner(store.storage(), 2);
    return machines.equals(Machines.NONE) ? threads : new TroubledRunner(threads, machines);
  }

  private void define(Pipeline pipeline) {
    var counts =
        pipeline
            .input(Input.of("documents", Document.class, "id"))
            .flatMap(
                String.class,
                (document, out) -> {
                  onMap.accept(document.text());
                  Arrays.stream(document.text().split(" ")).forEach(out);
                })
            .groupBy(String.class, word -> word)
            .reduce(step, Reducers.count())
            .map(Word.class, Word::new);
    pipeline.output("words", counts, "word");
    moreSteps.accept(pipeline);
  }

  /**
   * A stopped server may finish a compaction, which must not change files while a test's are
   * deleted.
   */
  private Storage hooked(Storage real) {
    var closed = new AtomicBoolean();
    return Intercepted.storage(
        (proxy, method, arguments) -> {
          onStorage.accept(method.getName());
          try {
            if (!method
                .getName()
                .matches("close|create|delete.*|make.*|mark.*|move.*|put.*|replace")) {
              return method.invoke(real, arguments);
            }
            synchronized (closed) {
              if (method.getName().equals("close")) {
                closed.set(true);
              } else if (closed.get()) {
                throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The test is over.");
              }
              return method.invoke(real, arguments);
            }
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
