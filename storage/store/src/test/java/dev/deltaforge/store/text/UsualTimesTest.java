package dev.deltaforge.store.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsualTimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-02-29T23:59:59Z",
        "1969-12-31T09:30:00.5+01:00",
        "2027-01-31T20:00:00.123456789-11:30"
      })
  void whatItParsesIsWhatTheJdkWould(String usual) {
    assertThat(UsualTimes.parse(usual)).isEqualTo(Instant.parse(usual));
    for (int at = 0; at < usual.length(); at++) {
      for (String edit : "0,1,2,3,4,6,9,00,-,+,:,.,T,Z,z, ,".split(",", -1)) {
        String text = usual.substring(0, at) + edit + usual.substring(at + 1);
        Instant parsed = UsualTimes.parse(text);
        if (parsed != null) {
          assertThat(parsed).as(text).isEqualTo(Instant.parse(text));
        }
      }
      assertThat(UsualTimes.parse(usual.substring(0, at))).isNull();
    }
  }
}
