package dev.deltaforge.shuffle.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportResponseHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinksTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final TransportResponseHandler responses = new TransportResponseHandler(channel);
  private final Links links = new Links();

  @BeforeEach
  void connect() {
    links.doBootstrap(new TransportClient(channel, responses), channel);
  }

  @Test
  void aFetchMayTakeAnyTimeWhileBytesComeAndEndsWhenTheyStop() {
    responses.addStreamCallback("one big block", null);
    for (int i = 0; i < 100; i++) {
      links.listened(TIMEOUT, TIMEOUT);
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
    }
    assertThat(channel.isOpen()).isTrue();

    links.listened(TIMEOUT.plusSeconds(1), TIMEOUT);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aLinkThatOwesNothingMayBeSilent() {
    links.listened(Duration.ofHours(1), TIMEOUT);

    assertThat(channel.isOpen()).isTrue();
  }
}
