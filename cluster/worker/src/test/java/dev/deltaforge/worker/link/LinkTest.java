package dev.deltaforge.worker.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinkTest {
  private static final String HOST = "127.0.0.1";
  private static final byte[] SECRET = {1, 2, 3};

  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private final Link.Receiver receiver =
      new Link.Receiver() {
        @Override
        public void receive(Link from, Object message) {
          heard.add(message);
        }

        @Override
        public void closed(Link link) {
          heard.add("closed");
        }
      };
  private LinkListener listener;

  @BeforeEach
  void listen() throws IOException {
    listener = new LinkListener(HOST, 0, SECRET, () -> receiver);
  }

  @AfterEach
  void close() {
    listener.close();
  }

  @Test
  void messagesComeInOrderAndAnswersFindTheirQuestions() throws Exception {
    try (Link link = Link.dial(HOST, listener.port(), SECRET, receiver)) {
      link.send("first");
      var sound = link.ask(new byte[] {7});
      var failing = link.ask("third");

      assertThat(heard.take()).isEqualTo("first");
      var second = (Link.Question) heard.take();
      ((Link.Question) heard.take())
          .answer(
              () -> {
                throw new DeltaForgeException(ErrorCode.BAD_INPUT, "No.");
              });
      second.answer(() -> (byte[]) second.asked());

      assertThat(sound.get()).isEqualTo(new byte[] {7});
      assertThatThrownBy(failing::get)
          .cause()
          .isInstanceOf(DeltaForgeException.class)
          .hasMessage("No.");
    }
  }

  @Test
  void nothingIsTakenFromACallerWithAnotherSecret() throws Exception {
    try (Link link = Link.dial(HOST, listener.port(), new byte[] {9}, receiver)) {
      assertThatThrownBy(link.ask("anybody?")::get)
          .hasCauseInstanceOf(ClosedChannelException.class);

      assertThat(List.of(heard.take(), heard.take())).containsOnly("closed");
    }
  }

  @Test
  void anotherReleaseIsRefusedByName() throws Exception {
    try (Socket socket = new Socket(HOST, listener.port())) {
      assertThatThrownBy(() -> new Wire(socket, SECRET, Wire.Role.CALLER, "0.0.1"))
          .hasMessage("the other end runs DeltaForge %s, and this one 0.0.1", Release.OWN);

      assertThat(heard.take()).isEqualTo("closed");
    }
  }

  @Test
  void anEndThatTakesInALongFrameSaysSo() throws Exception {
    try (Socket socket = new Socket(HOST, listener.port())) {
      var unused = new Wire(socket, SECRET, Wire.Role.CALLER, Release.OWN);
      socket.getOutputStream().write(ByteBuffer.allocate(16).putInt(1 << 30).array());

      while (socket.getInputStream().available() == 0) {
        socket.getOutputStream().write(new byte[20_000]);
        Thread.sleep(20);
      }
    }
  }

  @Test
  void aDamagedFrameClosesTheLink() throws Exception {
    try (Socket socket = new Socket(HOST, listener.port())) {
      var unused = new Wire(socket, SECRET, Wire.Role.CALLER, Release.OWN);

      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(17).putInt(1).putInt(42).putLong(10).array());

      assertThat(heard.take()).isEqualTo("closed");
    }
  }
}
