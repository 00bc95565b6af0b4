package dev.deltaforge.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class MaskedPasswordTest {
  private static final String PASSWORD = "made up/for+\"é\"==";

  @Test
  void aPasswordIsMaskedHoweverARequestSpellsIt() {
    for (String form :
        List.of(
            PASSWORD,
            URLEncoder.encode(PASSWORD, UTF_8),
            "made%20up/for%2b%22%c3%a9%22==",
            "made up\\/for+\\\"é\\\"\\u003d\\u003d")) {
      assertThat(masked("<" + form + ">")).endsWith("<***>");
    }
    for (String user : List.of("a:", "ab:", "abc:")) {
      String login = Base64.getEncoder().encodeToString((user + PASSWORD).getBytes(UTF_8));
      assertThat(masked(login)).contains("***").doesNotContain(login.substring(8, 20));
    }
    assertThat(masked("made up")).endsWith("made up");
  }

  private static String masked(String message) {
    return new ConnectorConfig(ConnectorSpec.sink("a", "memory:"), PASSWORD)
        .withoutPassword(new IOException(message))
        .getMessage();
  }
}
