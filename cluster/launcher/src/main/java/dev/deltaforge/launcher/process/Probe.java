package dev.deltaforge.launcher.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.errors.AnyCertificate;
import dev.deltaforge.launcher.description.Daemon;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URL;
import javax.net.ssl.HttpsURLConnection;

/** Asks a daemon a question over the network, and does not wait long. */
public final class Probe {
  private static final int TIMEOUT_MILLIS = 3000;
  private static final ObjectMapper JSON = new ObjectMapper();

  private Probe() {}

  public static JsonNode get(Daemon daemon, String path) throws IOException {
    return answer(request(daemon, "GET", path));
  }

  /** As {@link #get}, at a port that speaks TLS with any certificate. */
  public static JsonNode getOverTls(Daemon daemon, String path) throws IOException {
    var request =
        (HttpsURLConnection)
            request(new URL("https", daemon.host(), daemon.port("http"), path), "GET");
    request.setSSLSocketFactory(AnyCertificate.context().getSocketFactory());
    request.setRequestProperty("Connection", "close");
    return answer(request);
  }

  /** Returns one attribute of a management bean in one of Hadoop's daemons. */
  public static JsonNode attribute(Daemon daemon, String service, String bean, String name)
      throws IOException {
    return attribute(daemon.host(), daemon.port("http"), service, bean, name);
  }

  public static JsonNode attribute(String host, int port, String service, String bean, String name)
      throws IOException {
    String path = "/jmx?get=Hadoop:service=%s,name=%s::%s".formatted(service, bean, name);
    return answer(request(new URL("http", host, port, path), "GET"))
        .path("beans")
        .path(0)
        .path(name);
  }

  /** Reads an attribute that holds JSON as text. */
  public static JsonNode parse(JsonNode attribute) throws IOException {
    return JSON.readTree(attribute.asText());
  }

  public static HttpURLConnection request(Daemon daemon, String method, String path)
      throws IOException {
    return request(new URL("http", daemon.host(), daemon.port("http"), path), method);
  }

  private static HttpURLConnection request(URL url, String method) throws IOException {
    var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(method);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    return connection;
  }

  public static JsonNode answer(HttpURLConnection request) throws IOException {
    try (InputStream in = request.getInputStream()) {
      return JSON.readTree(in);
    } catch (IOException e) {
      throw new IOException("an answer at %s (%s)".formatted(request.getURL(), e.getMessage()), e);
    }
  }

  /** Sends {@code question}, hangs up, and returns all that is said back. */
  public static String say(Daemon daemon, String purpose, String question) throws IOException {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(daemon.host(), daemon.port(purpose)), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(question.getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new IOException(
          "an answer at %s (%s)".formatted(daemon.address(purpose), e.getMessage()), e);
    }
  }
}
