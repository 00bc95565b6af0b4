package dev.deltaforge.s3server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stands between S3's clients and a server, and delays, fails or cuts off the requests that its
 * rule picks. It passes bytes on as they are, so signatures stay valid. Thread-safe.
 */
public final class Relay implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");
  private static final int END_OF_HEAD = 0x0d0a0d0a;

  private final ServerSocket listener;
  private final int serverPort;
  private volatile Function<Request, Fate> rule = request -> Fate.PASS;

  /** A request's method, and its path with the query. */
  public record Request(String method, String target) {
    public boolean isWrite() {
      return !method.equals("GET") && !method.equals("HEAD");
    }
  }

  /** What becomes of a request. */
  public enum Fate {
    PASS(0, ""),
    /** The server carries it out, and the connection ends before the reply. */
    LOSE_REPLY(0, ""),
    /** The connection ends within the reply's body. */
    CUT_REPLY(0, ""),
    THROTTLE(503, "SlowDown"),
    FAIL(500, "InternalError"),
    /** As the completion of a multipart upload can. */
    FAIL_WITH_200(200, "InternalError"),
    CONFLICT(409, "ConditionalRequestConflict"),
    DENY(403, "AccessDenied");

    private final int status;
    private final String code;

    Fate(int status, String code) {
      this.status = status;
      this.code = code;
    }
  }

  Relay(int serverPort) throws IOException {
    this.serverPort = serverPort;
    listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    inBackground(
        () -> {
          while (true) {
            Socket client = listener.accept();
            inBackground(() -> serve(client));
          }
        });
  }

  /** Asks this about each later request, before the server sees it. It may block for a delay. */
  public void rule(Function<Request, Fate> next) {
    rule = next;
  }

  /** Lets all later requests pass. */
  public void heal() {
    rule(request -> Fate.PASS);
  }

  int port() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serve(Socket client) throws IOException {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      AtomicReference<Fate> fate = new AtomicReference<>();
      inBackground(() -> passReplies(server, client, fate));
      InputStream in = new BufferedInputStream(client.getInputStream(), 64 << 10);
      while (true) {
        String head = readHead(in);
        String[] words = head.split(" ", 3);
        Request request = new Request(words[0], words[1]);
        Matcher length = LENGTH.matcher(head);
        long bodyBytes = length.find() ? Long.parseLong(length.group(1)) : 0;
        fate.set(rule.apply(request));
        if (fate.get().status == 0) {
          server.getOutputStream().write(head.getBytes(ISO_8859_1));
          copy(in, server.getOutputStream(), bodyBytes);
        } else {
          copy(in, OutputStream.nullOutputStream(), head.contains("100-continue") ? 0 : bodyBytes);
          client.getOutputStream().write(error(request, fate.get()).getBytes(ISO_8859_1));
        }
      }
    }
  }

  private static void passReplies(Socket server, Socket client, AtomicReference<Fate> fate)
      throws IOException {
    try (client) {
      byte[] piece = new byte[64 << 10];
      for (int size; (size = server.getInputStream().read(piece)) > 0; ) {
        if (fate.get() != Fate.PASS) {
          int head = new String(piece, 0, size, ISO_8859_1).indexOf("\r\n\r\n") + 4;
          client
              .getOutputStream()
              .write(piece, 0, fate.get() == Fate.CUT_REPLY ? (head + size) / 2 : 0);
          return;
        }
        client.getOutputStream().write(piece, 0, size);
      }
    }
  }

  private static String error(Request request, Fate fate) {
    String body = "<Error><Code>%s</Code><Message>Injected</Message></Error>".formatted(fate.code);
    return "HTTP/1.1 %d Injected\r\nContent-Type: application/xml\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(fate.status, body.length(), request.method.equals("HEAD") ? "" : body);
  }

  private static String readHead(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    for (int lastFour = 0; lastFour != END_OF_HEAD; ) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
      lastFour = lastFour << 8 | next;
    }
    return head.toString();
  }

  private static void copy(InputStream in, OutputStream out, long bytes) throws IOException {
    byte[] piece = new byte[(int) Math.min(bytes, 64 << 10)];
    for (long left = bytes; left > 0; ) {
      int size = in.read(piece, 0, (int) Math.min(left, piece.length));
      if (size < 0) {
        throw new EOFException();
      }
      out.write(piece, 0, size);
      left -= size;
    }
  }

  private interface SocketWork {
    void run() throws IOException;
  }

  private static void inBackground(SocketWork work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // One side has hung up, which is how each of these threads ends.
              }
            },
            "s3-relay");
    thread.setDaemon(true);
    thread.start();
  }
}
