package org.example.job;

import static org.example.job.Code.done;

import com.github.luben.zstd.Zstd;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;
import java.util.Date;
import java.util.Locale;
import java.util.TimeZone;
import java.util.TreeMap;
import javax.xml.parsers.DocumentBuilderFactory;
import org.xml.sax.InputSource;

/** Ways to read or change a setting with the given name or value. */
@SuppressWarnings("ImmutableEnumChecker")
public enum SettingUse implements Code {
  VARIABLE(System::getenv),
  VARIABLE_IN_MAP(name -> System.getenv().getOrDefault(name, null)),
  COPY_OF_VARIABLES(unused -> new TreeMap<>(System.getenv())),
  VARIABLES_OF_A_PROGRAM(unused -> new TreeMap<>(new ProcessBuilder().environment())),
  PROPERTY(System::getProperty),
  PROPERTY_AS_NUMBER(Integer::getInteger),
  PROPERTY_IN_MAP(name -> System.getProperties().get(name)),
  PROPERTY_BY_REFLECTION(
      name -> System.class.getMethod("getProperty", String.class).invoke(null, name)),
  SET_PROPERTY(
      name -> {
        System.setProperty(name, "set");
        return System.getProperty(name);
      }),
  PUT_PROPERTY(name -> System.getProperties().put(name, "set")),
  XML_ENTITIES(
      unused ->
          DocumentBuilderFactory.newInstance()
              .newDocumentBuilder()
              .parse(
                  new InputSource(
                      new StringReader("<!DOCTYPE a [<!ENTITY e 'x'>]><a>&e;&e;&e;&e;</a>")))
              .getDocumentElement()
              .getTextContent()),
  ZONE(unused -> ZoneId.systemDefault() + " " + new Date(0)),
  LOCALE(unused -> "I".toLowerCase() + String.format(" %.1f", 0.5)),
  SET_ZONE(zone -> done(() -> TimeZone.setDefault(TimeZone.getTimeZone(zone)))),
  ADD_ZONE_RULES(unused -> done(() -> ZoneRulesProvider.registerProvider(null))),
  SET_LOCALE(
      tag ->
          done(
              () ->
                  Locale.class
                      .getMethod("setDefault", Locale.class)
                      .invoke(null, Locale.forLanguageTag(tag)))),
  PROGRAM(
      name ->
          new String(
              new ProcessBuilder(name).start().getInputStream().readAllBytes(),
              StandardCharsets.UTF_8)),
  NATIVE_LIBRARY(unused -> Zstd.decompress(Zstd.compress(new byte[99]), 99).length);

  private final Body<String> body;

  SettingUse(Body<String> body) {
    this.body = body;
  }

  @Override
  public Body<?> body() {
    return body;
  }
}
