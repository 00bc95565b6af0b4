package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.SingleServerElection;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Uploads at a server that reaches neither the store nor another server. */
class CutOffUploadsTest extends ServerCase {
  private static final String UPLOAD = "PUT /v1/inputs/documents/batches/a";

  private final AtomicBoolean isCutOff = new AtomicBoolean();

  @Test
  void aNewOneIsRefusedUntilTheServerIsBack() throws Exception {
    Server server = start();

    isCutOff.set(true);
    assertThat(Rig.raw(server, UPLOAD, "Content-Length: 0").status()).isEqualTo(503);

    isCutOff.set(false);
    assertThat(Rig.raw(server, UPLOAD, "Content-Length: 0").status()).isEqualTo(200);
  }

  @Test
  void oneThatIsUnderWayLosesItsConnection() throws Exception {
    Server server = start();
    URI url = URI.create(server.url());
    String head =
        " HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n";
    String goOn = "HTTP/1.1 100 Continue\r\n\r\n";

    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write((UPLOAD + head).getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(goOn.length())).asString(UTF_8).isEqualTo(goOn);

      isCutOff.set(true);

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
  }

  private Server start() {
    return start(rig, isCutOff);
  }

  static Server start(Rig rig, AtomicBoolean isCutOff) {
    Election alone = new SingleServerElection();
    return rig.start(
        (Election)
            Proxy.newProxyInstance(
                Election.class.getClassLoader(),
                new Class<?>[] {Election.class},
                (proxy, method, arguments) ->
                    method.getName().equals("isCutOff")
                        ? isCutOff.get()
                        : method.invoke(alone, arguments)));
  }
}
