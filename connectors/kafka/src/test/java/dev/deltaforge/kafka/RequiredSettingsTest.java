package dev.deltaforge.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.DebeziumSettings;
import dev.deltaforge.protocol.json.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequiredSettingsTest {
  static final String SOUND =
      """
      {"skipped.operations": "none", "event.converting.failure.handling.mode": "fail",
       "value.converter": "org.apache.kafka.connect.json.JsonConverter",
       "value.converter.replace.null.with.default": false,
       "transforms.flat.type": "io.debezium.transforms.ExtractNewRecordState"}""";

  @ParameterizedTest
  @CsvSource({
    "skipped.operations,,skipped.operations=none",
    "event.converting.failure.handling.mode,,event.converting.failure.handling.mode=fail",
    "event.processing.failure.handling.mode,skip,event.processing.failure.handling.mode=fail",
    "errors.tolerance,all,errors.tolerance=none",
    "snapshot.mode,no_data,snapshot.mode=initial",
    "time.precision.mode,connect,time.precision.mode=adaptive",
    "time.precision.mode,nanoseconds,time.precision.mode=adaptive",
    "value.converter,,value.converter=org",
    "value.converter.replace.null.with.default,,replace.null.with.default=false",
    "value.converter.schemas.enable,false,value.converter.schemas.enable=true",
    "connector.class,io.debezium.connector.postgresql.PostgresConnector,unknown.datatypes=true",
    "transforms,'route, flat',ExtractNewRecordState"
  })
  void eachHarmfulSettingOrDefaultIsNamed(String name, String value, String advice) {
    RequiredSettings.check(SOUND);
    Map<String, String> settings = DebeziumSettings.in(SOUND);
    settings.compute(name, (key, old) -> value);
    assertThatThrownBy(() -> RequiredSettings.check(Json.WIRE.tree(settings).toString()))
        .hasMessageContaining(advice);
  }

  @Test
  void onlyPostgresMustSendBytesAsBytes() {
    String hex =
        SOUND.replace(
            "{",
            """
            {"connector.class": "%s", "include.unknown.datatypes": true, "binary.handling.mode": "hex",""");
    RequiredSettings.check(DebeziumSettings.optionFor(hex.formatted("MySqlConnector")));
    assertThatThrownBy(
            () ->
                RequiredSettings.check(
                    DebeziumSettings.optionFor(hex.formatted("PostgresConnector"))))
        .hasMessageContaining("binary.handling.mode=bytes");
  }

  @Test
  void aWordIsNoEvidence() {
    assertThatThrownBy(() -> RequiredSettings.check("confirmed"))
        .hasMessageContainingAll("handling.mode=fail", "--option settings=FILE");
  }

  @Test
  void noPasswordIsSavedOrQuoted() {
    String whole =
        "{\"name\": \"shop\", \"config\": %s}"
            .formatted(SOUND.replace("{", "{\"database.password\": \"hunter2\", "));
    assertThat(DebeziumSettings.optionFor(whole)).isEqualTo(DebeziumSettings.optionFor(SOUND));
    assertThatThrownBy(() -> RequiredSettings.check(whole))
        .hasMessageContaining("database.password")
        .hasMessageNotContaining("hunter2");
    assertThatThrownBy(() -> DebeziumSettings.optionFor("hunter2"))
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }
}
