package dev.deltaforge.benchmarks.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads random keys of the table {@code pages}, as fast as the server answers. Each connection asks
 * again as soon as it has an answer. It speaks HTTP by hand, because Java's own client would cost
 * more than the server.
 */
public final class Readers {
  private static final String LENGTH = "\r\nContent-Length: ";

  private final List<URI> servers;
  private final List<String> keys;
  private final int connections;
  private final String moreQuery;
  private volatile boolean stopped;
  private long gapNanos;

  /**
   * What the readers saw.
   *
   * @param foundShare of the reads, those that got their key's row; a run may have removed it
   */
  public record Outcome(
      double seconds, double perSecond, double p50Ms, double p99Ms, double foundShare) {}

  private record Tally(int[] waitsMicros, long found) {}

  /** What happens while the readers read. */
  public interface Meanwhile {
    void run() throws InterruptedException;
  }

  public Readers(String url, List<String> keys, int connections) {
    this(url, keys, connections, "");
  }

  /**
   * Adds {@code moreQuery}, such as {@code &at_least=1}, to each request. The connections are
   * divided among the servers, whose URLs are joined by commas.
   */
  public Readers(String urls, List<String> keys, int connections, String moreQuery) {
    this.moreQuery = moreQuery;
    servers = Stream.of(urls.split(",", -1)).map(URI::create).toList();
    this.keys = keys;
    this.connections = connections;
  }

  /** Reads at a fixed rate instead. A read's wait then counts from when it was due. */
  public Readers paced(int perSecond) {
    gapNanos = TimeUnit.SECONDS.toNanos(connections) / perSecond;
    return this;
  }

  /** Reads until {@code work} is done. Fails if any answer is an error, or another key's row. */
  public Outcome during(Meanwhile work) throws InterruptedException, ExecutionException {
    stopped = false;
    ExecutorService threads = Executors.newFixedThreadPool(connections);
    List<Future<Tally>> tallies = new ArrayList<>();
    long start = System.nanoTime();
    try {
      for (int i = 0; i < connections; i++) {
        tallies.add(threads.submit(new Connection(servers.get(i % servers.size()))));
      }
      work.run();
    } finally {
      stopped = true;
      threads.shutdown();
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    IntStream.Builder all = IntStream.builder();
    double found = 0;
    for (Future<Tally> tally : tallies) {
      Arrays.stream(tally.get().waitsMicros).forEach(all);
      found += tally.get().found;
    }
    int[] waits = all.build().sorted().toArray();
    return new Outcome(
        seconds,
        waits.length / seconds,
        waits[waits.length / 2] / 1e3,
        waits[(int) (waits.length * 0.99)] / 1e3,
        found / waits.length);
  }

  private final class Connection implements Callable<Tally> {
    private final SplittableRandom random = new SplittableRandom();
    private final byte[] buffer = new byte[1 << 16];
    private final URI server;

    Connection(URI server) {
      this.server = server;
    }

    @Override
    public Tally call() throws IOException {
      IntStream.Builder waits = IntStream.builder();
      long found = 0;
      try (Socket socket = new Socket(server.getHost(), server.getPort())) {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
        long due = System.nanoTime() + random.nextLong(gapNanos + 1);
        do {
          String key = keys.get(random.nextInt(keys.size()));
          LockSupport.parkNanos(due - System.nanoTime());
          long start = gapNanos == 0 ? System.nanoTime() : due;
          due += gapNanos;
          String body = ask(socket, key);
          waits.add((int) ((System.nanoTime() - start) / 1000));
          boolean hasRow = body.contains("\"url\":\"" + key + "\"");
          ServerDriver.check(hasRow || body.contains("\"rows\":[]"), "%s gave %s", key, body);
          found += hasRow ? 1 : 0;
        } while (!stopped);
      }
      return new Tally(waits.build().toArray(), found);
    }

    private String ask(Socket socket, String key) throws IOException {
      String target = "/v1/tables/pages/rows?key=" + URLEncoder.encode(key, UTF_8) + moreQuery;
      String request = "GET " + target + " HTTP/1.1\r\nHost: " + server.getAuthority() + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      for (int filled = 0; ; ) {
        int read = socket.getInputStream().read(buffer, filled, buffer.length - filled);
        ServerDriver.check(read > 0, "The answer for %s was cut short, or is too long.", key);
        filled += read;
        String answer = new String(buffer, 0, filled, UTF_8);
        int body = answer.indexOf("\r\n\r\n") + 4;
        if (body >= 4) {
          int length = answer.indexOf(LENGTH) + LENGTH.length();
          ServerDriver.check(
              answer.startsWith("HTTP/1.1 200") && length >= LENGTH.length(),
              "%s gave %s",
              key,
              answer);
          if (filled - body == Integer.parseInt(answer, length, answer.indexOf('\r', length), 10)) {
            return answer.substring(body);
          }
        }
      }
    }
  }
}
