package dev.deltaforge.s3server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
  private static final Pattern EXPECT = Pattern.compile("(?i)expect: 100-continue\r\n");
  private static final int END_OF_HEAD = 0x0d0a0d0a;

  private final ServerSocket listener;
  private final int serverPort;
  private final Queue<SocketWork> late = new ConcurrentLinkedQueue<>();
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
    /** The connection ends after the reply's headers. */
    LOSE_BODY(0, ""),
    THROTTLE(503, "SlowDown"),
    FAIL(500, "InternalError"),
    /** A gateway gives up on it, and the server gets it at {@link Relay#deliverLateRequests}. */
    LATE(504, "GatewayTimeout"),
    /** As the completion of a multipart upload can. */
    FAIL_WITH_200(200, "InternalError"),
    /** The server never sees it, and the answer is a 200 that ends after its headers. */
    EMPTY_200(200, ""),
    /** A gateway without a route answers by itself. */
    NO_ROUTE(404, ""),
    /** The server carries it out, and a gateway then reports that its own repeat was refused. */
    REPEATED(412, "PreconditionFailed"),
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

  /**
   * Asks this about each later request, before the server sees it. It may block, and the request
   * then arrives late, even if its client is gone.
   */
  public void rule(Function<Request, Fate> next) {
    rule = next;
  }

  /** Lets all later requests pass. */
  public void heal() {
    rule(request -> Fate.PASS);
  }

  /** Returns once the server has answered all requests whose fate was {@link Fate#LATE}. */
  public void deliverLateRequests() throws IOException {
    for (SocketWork request; (request = late.poll()) != null; ) {
      request.run();
    }
  }

  int port() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serve(Socket client) throws IOException {
    Socket server = null;
    AtomicReference<Fate> fate = new AtomicReference<>();
    try (client) {
      client.setTcpNoDelay(true);
      InputStream in = new BufferedInputStream(client.getInputStream());
      while (true) {
        String head = readHead(in);
        if (head.contains("100-continue")) {
          client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
        }
        Matcher length = LENGTH.matcher(head);
        byte[] body = new byte[length.find() ? Integer.parseInt(length.group(1)) : 0];
        new DataInputStream(in).readFully(body);
        String[] words = head.split(" ", 3);
        Request request = new Request(words[0], words[1]);
        fate.set(rule.apply(request));
        if (fate.get() == Fate.LATE) {
          late.add(() -> sendAndWait(head, body));
        } else if (fate.get() == Fate.REPEATED) {
          sendAndWait(head, body);
        }
        if (fate.get().status != 0) {
          client.getOutputStream().write(error(request, fate.get()).getBytes(ISO_8859_1));
          continue;
        }
        if (server == null || server.isClosed()) {
          server = connect(client, fate);
        }
        send(head, body, server);
      }
    } finally {
      if (server != null) {
        server.shutdownOutput();
      }
    }
  }

  private void sendAndWait(String head, byte[] body) throws IOException {
    try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      send(head, body, server);
      var unused = readHead(server.getInputStream());
    }
  }

  private static void send(String head, byte[] body, Socket server) throws IOException {
    server.getOutputStream().write(EXPECT.matcher(head).replaceAll("").getBytes(ISO_8859_1));
    server.getOutputStream().write(body);
  }

  private Socket connect(Socket client, AtomicReference<Fate> fate) throws IOException {
    Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
    server.setTcpNoDelay(true);
    inBackground(() -> passReplies(server, client, fate));
    return server;
  }

  private static void passReplies(Socket server, Socket client, AtomicReference<Fate> fate)
      throws IOException {
    try (client;
        server) {
      byte[] piece = new byte[64 << 10];
      for (int size; (size = server.getInputStream().read(piece)) > 0; ) {
        if (fate.get() == Fate.LOSE_REPLY) {
          return;
        } else if (fate.get() == Fate.CUT_REPLY || fate.get() == Fate.LOSE_BODY) {
          int head = new String(piece, 0, size, ISO_8859_1).indexOf("\r\n\r\n") + 4;
          client
              .getOutputStream()
              .write(piece, 0, fate.get() == Fate.LOSE_BODY ? head : (head + size) / 2);
          return;
        }
        client.getOutputStream().write(piece, 0, size);
      }
    }
  }

  private static String error(Request request, Fate fate) {
    String body =
        fate.code.isEmpty()
            ? ""
            : "<Error><Code>%s</Code><Message>Injected</Message></Error>".formatted(fate.code);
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
