package dev.deltaforge.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HealingConnectorTest {
  @Test
  void connectionsAreServedAndTheServerStopsAfterItsSelectorsHaveDied() throws Exception {
    Server server = new Server();
    ServerConnector connector = new HealingConnector(server, 2, new HttpConnectionFactory());
    connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
    server.addConnector(connector);
    server.start();
    var selectors = connector.getSelectorManager().getBeans(ManagedSelector.class);
    CountDownLatch dead = new CountDownLatch(selectors.size());
    for (ManagedSelector selector : selectors) {
      selector.submit(
          own -> {
            try {
              // Its next select fails, as it would for lack of memory.
              own.close();
            } catch (IOException e) {
              throw new AssertionError(e);
            }
            dead.countDown();
          });
    }
    dead.await();
    for (ManagedSelector selector : selectors) {
      while (selector.getSelector() != null) {
        Thread.onSpinWait();
      }
    }

    for (int i = 0; i <= selectors.size(); i++) {
      try (Socket client = new Socket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
        client.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
        assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII)).contains("404");
      }
    }
    server.stop();
  }
}
