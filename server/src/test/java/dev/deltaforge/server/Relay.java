package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands between a client and a server, as a gateway or a bad link. One request a connection. */
final class Relay implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?i)Content-Length: (\\d+)");

  /** The request lines and headers that have come. */
  final List<String> heads = new CopyOnWriteArrayList<>();

  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final ServerSocket listener = new ServerSocket();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final URI server;

  interface Handler {
    void handle(Call call) throws Exception;
  }

  private record Rule(String text, Handler handler) {}

  /** Bytes are given as the characters of Latin-1. */
  record Call(URI server, Socket client, InputStream in, String head) {
    int length() {
      Matcher length = LENGTH.matcher(head);
      return length.find() ? Integer.parseInt(length.group(1)) : 0;
    }

    /** Returns the server's answer. */
    String forward() throws IOException {
      return forward(in.readNBytes(length()));
    }

    String forward(byte[] body) throws IOException {
      try (var link = new Socket(server.getHost(), server.getPort())) {
        String closing = head.replaceFirst("\r\n", "\r\nConnection: close\r\n");
        link.getOutputStream().write(closing.getBytes(ISO_8859_1));
        link.getOutputStream().write(body);
        return new String(link.getInputStream().readAllBytes(), ISO_8859_1);
      }
    }

    void send(String bytes) throws IOException {
      client.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    }

    void answer(int status, String type, String body) throws IOException {
      send("HTTP/1.1 %d Own\r\nConnection: close\r\nContent-Type: %s\r\n".formatted(status, type));
      send("Content-Length: %d\r\n\r\n%s".formatted(body.length(), body));
    }
  }

  Relay(Server server) throws IOException {
    this.server = URI.create(server.url());
    listener.setReceiveBufferSize(64 << 10);
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    threads.execute(this::accept);
  }

  String url() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Handles the requests whose head has this text. The newest rule wins. */
  void on(String text, Handler handler) {
    rules.add(0, new Rule(text, handler));
  }

  long count(String text) {
    return heads.stream().filter(head -> head.contains(text)).count();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> serve(client));
      }
    } catch (IOException | RejectedExecutionException closed) {
      // The test is over.
    }
  }

  private void serve(Socket client) {
    try (client) {
      var in = new BufferedInputStream(client.getInputStream());
      String head = headOf(in);
      heads.add(head);
      rules.stream()
          .filter(rule -> head.contains(rule.text()))
          .map(Rule::handler)
          .findFirst()
          .orElse(call -> call.send(call.forward()))
          .handle(new Call(server, client, in, head));
    } catch (Exception broken) {
      // The client sees its connection end.
    }
  }

  private static String headOf(InputStream in) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    return head.toString();
  }
}
