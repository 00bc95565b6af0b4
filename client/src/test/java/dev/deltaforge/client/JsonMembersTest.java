package dev.deltaforge.client;

import static dev.deltaforge.store.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonMembersTest {
  @Test
  void findsTheEndOfAStringAmongQuotesAndBackslashes() throws IOException {
    String alphabet = "\"\"\\\\\\#!,}a\n¢";
    Random random = new Random(1);
    JsonMembers members = new JsonMembers();
    for (int round = 0; round < 5_000; round++) {
      StringBuilder text = new StringBuilder();
      random.ints(round % 40, 0, alphabet.length()).forEach(i -> text.append(alphabet.charAt(i)));
      String value = WIRE.mapper().writeValueAsString(text.toString());
      byte[] line = ("{\"a\":" + value + ",\"b\":\"\"}\n").getBytes(UTF_8);

      assertThat(members.reset(line, 0, line.length - 1) && members.next()).isTrue();

      assertThat(new String(line, members.valueStart, members.end - members.valueStart, UTF_8))
          .isEqualTo(value);
      assertThat(members.next() && members.isAtEnd()).isTrue();
    }
  }
}
