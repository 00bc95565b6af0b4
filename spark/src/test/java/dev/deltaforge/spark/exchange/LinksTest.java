package dev.deltaforge.spark.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.spark.shuffle.Serialization;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class LinksTest implements Link.Receiver {
  private static final String HOST = "127.0.0.1";

  private final BlockingQueue<Object> received = new LinkedBlockingQueue<>();
  private final BlockingQueue<Link> closed = new LinkedBlockingQueue<>();
  private final Links worker = new Links("secret", this);
  private Address address;

  @BeforeEach
  void listen() throws IOException {
    address = worker.listen("7", HOST, List.of(0));
  }

  @AfterEach
  void close() {
    worker.close();
  }

  @Test
  void messagesArriveInOrder() throws InterruptedException {
    try (Links driver = new Links("secret", this)) {
      driver.to(address).sendLater("first");
      driver.to(address).send("second");

      assertThat(List.of(received.take(), received.take())).containsExactly("first", "second");
    }
  }

  @ParameterizedTest(name = "secret {0}, executor {1}")
  @CsvSource({"of the standby, 7", "secret, 6"})
  void aCallerWhoMeansAnotherApplicationOrAnEarlierExecutorIsNotHeard(
      String secret, String executor) throws InterruptedException {
    try (Links caller = new Links(secret, this)) {
      Link link = caller.to(new Address(executor, HOST, address.port()));
      link.send("task");

      assertThat(List.of(closed.take(), closed.take())).contains(link);
      assertThat(link.answers()).isFalse();
      assertThat(received).isEmpty();
    }
  }

  @Test
  void aDamagedFrameClosesTheLinkAndIsNotDelivered() throws Exception {
    try (Socket socket = new Socket(HOST, address.port())) {
      Wire wire = new Wire(socket, "secret", "7", Wire.Role.CALLER);
      wire.write("OBJECT".getBytes(StandardCharsets.US_ASCII));
      wire.flush();
      byte[] object = Serialization.toBytes("task");
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(8 + object.length)
                  .putInt(object.length)
                  .putInt(1)
                  .put(object)
                  .array());

      closed.take();
      assertThat(received).isEmpty();
    }
  }

  @Test
  void aPortThatIsTakenIsSkipped() throws IOException {
    try (Links standby = new Links("secret", this)) {
      assertThat(standby.listen("1", HOST, List.of(address.port(), 0)).port())
          .isNotEqualTo(address.port());
    }
  }

  @Override
  public Optional<Arrivals> arrivalsOf(long workflow) {
    return Optional.empty();
  }

  @Override
  public void receive(Link from, Object message) {
    received.add(message);
  }

  @Override
  public void closed(Link link) {
    closed.add(link);
  }
}
