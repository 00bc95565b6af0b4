package dev.deltaforge.examples.embeddings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * Stands in for a model's server, and counts its calls. It needs only the JDK, so {@code java
 * EmbeddingService.java [PORT]} starts it.
 *
 * <p>{@code POST /embed} takes one text on each line, and answers with one vector on each line. A
 * vector is the text's hashed words plus a little noise, so that, as with a real model, no two
 * answers are the same. {@code GET /calls} returns the counts.
 */
public final class EmbeddingService implements AutoCloseable {
  private static final int DIMENSIONS = 16;
  private static final Pattern GAP = Pattern.compile("\\P{L}+");

  private final HttpServer server;
  private final AtomicLong calls = new AtomicLong();
  private final AtomicLong texts = new AtomicLong();

  /** Listens on this port of the loopback address, or on a free one if that is 0. */
  public EmbeddingService(int port) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/embed", this::embed);
    server.createContext(
        "/calls", asked -> reply(asked, "{\"calls\": " + calls + ", \"texts\": " + texts + "}\n"));
    server.start();
  }

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    int port = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 8089;
    System.out.println("Listening on " + new EmbeddingService(port).url());
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  public long calls() {
    return calls.get();
  }

  /** Returns how many texts it has embedded, in all its calls. */
  public long texts() {
    return texts.get();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void embed(HttpExchange exchange) throws IOException {
    List<String> lines =
        new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().toList();
    calls.incrementAndGet();
    texts.addAndGet(lines.size());
    reply(exchange, lines.stream().map(EmbeddingService::vectorOf).collect(joining("\n")));
  }

  private static String vectorOf(String text) {
    double[] vector = ThreadLocalRandom.current().doubles(DIMENSIONS, 0, 1e-3).toArray();
    GAP.splitAsStream(text.toLowerCase(Locale.ROOT))
        .forEach(word -> vector[Math.floorMod(word.hashCode(), DIMENSIONS)]++);
    double length = Math.sqrt(Arrays.stream(vector).map(x -> x * x).sum());
    return Arrays.stream(vector).mapToObj(x -> Double.toString(x / length)).collect(joining(" "));
  }

  private static void reply(HttpExchange exchange, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
