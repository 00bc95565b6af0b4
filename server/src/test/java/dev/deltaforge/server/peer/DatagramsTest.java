package dev.deltaforge.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Signer;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test carries the datagrams between an asker and an owner that echoes each question. */
@Timeout(120)
class DatagramsTest {
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

  private final Signer signer = new Signer(new byte[] {1});

  @Test
  void aLateRepeatedOrDamagedAnswerFitsNoOtherQuestion() throws Exception {
    try (var network = new DatagramSocket(ANY_PORT);
        var asker = new Datagrams(signer, ANY_PORT, question -> question);
        var owner = new Datagrams(signer, ANY_PORT, question -> question)) {
      network.setSoTimeout(100_000);
      String url = "http://127.0.0.1:" + network.getLocalPort();
      owner.ask(url, new byte[0]).cancel(false);
      SocketAddress ofOwner = receive(network).getSocketAddress();

      asker.ask(url, new byte[] {1}).cancel(false);
      DatagramPacket late = answerToNext(network, ofOwner);
      CompletableFuture<byte[]> second = asker.ask(url, new byte[] {2});
      DatagramPacket right = answerToNext(network, ofOwner);
      byte[] damaged = right.getData().clone();
      // The content comes just before the tag.
      damaged[right.getLength() - 17] ^= 1;

      network.send(late);
      network.send(late);
      network.send(new DatagramPacket(damaged, right.getLength(), right.getSocketAddress()));
      network.send(new DatagramPacket(damaged, 5, right.getSocketAddress()));
      network.send(right);

      assertThat(second.get()).containsExactly(2);
    }
  }

  /** Passes a question to the owner, and returns its answer, addressed to the asker. */
  private static DatagramPacket answerToNext(DatagramSocket network, SocketAddress owner)
      throws IOException {
    DatagramPacket question = receive(network);
    network.send(new DatagramPacket(question.getData(), question.getLength(), owner));
    DatagramPacket answer = receive(network);
    return new DatagramPacket(answer.getData(), answer.getLength(), question.getSocketAddress());
  }

  private static DatagramPacket receive(DatagramSocket network) throws IOException {
    var packet = new DatagramPacket(new byte[2000], 2000);
    network.receive(packet);
    return packet;
  }
}
