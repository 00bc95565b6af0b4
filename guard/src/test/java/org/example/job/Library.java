package org.example.job;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.ibm.icu.text.Transliterator;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import javax.imageio.ImageIO;
import javax.net.ssl.SSLContext;
import org.apache.logging.log4j.LogManager;
import org.apache.lucene.analysis.custom.CustomAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.tika.Tika;
import org.apache.tika.io.TikaInputStream;
import org.slf4j.LoggerFactory;

/** Common uses of libraries and of the JDK, which need no declaration. Each returns true. */
@SuppressWarnings("ImmutableEnumChecker")
public enum Library implements Code {
  LUCENE(
      unused -> {
        try (var analyzer =
                CustomAnalyzer.builder()
                    .withTokenizer("standard")
                    .addTokenFilter("lowercase")
                    .addTokenFilter("stop")
                    .addTokenFilter("porterstem")
                    .build();
            var tokens = analyzer.tokenStream("", "The hens")) {
          var term = tokens.addAttribute(CharTermAttribute.class);
          tokens.reset();
          return tokens.incrementToken() && term.toString().equals("hen");
        }
      }),
  TIKA(
      unused ->
          new Tika().detect("<html><body>".getBytes(StandardCharsets.UTF_8)).equals("text/html")),
  TIKA_SPOOLING(
      unused -> {
        try (var in = TikaInputStream.get(new ByteArrayInputStream(new byte[9]))) {
          return Files.size(in.getPath()) == 9;
        }
      }),
  ICU(
      unused ->
          Transliterator.getInstance("Any-Latin; Latin-ASCII")
              .transliterate("Москва")
              .equals("Moskva")),
  JACKSON(
      unused ->
          new ObjectMapper()
              .findAndRegisterModules()
              .readValue("[1]", List.class)
              .equals(List.of(1))),
  LOGBACK(
      unused -> {
        var log = LoggerFactory.getLogger("job");
        log.info("Logback works.");
        return log.getClass().getName().contains("logback");
      }),
  LOG4J(
      unused -> {
        var log = LogManager.getLogger("job");
        log.error("Log4j works.");
        return log.getClass().getName().contains("log4j.core");
      }),
  JDK_LOGGING(
      unused -> {
        var log = java.util.logging.Logger.getLogger("job");
        log.info("The JDK's logging works.");
        return log.getParent().getHandlers().length > 0;
      }),
  ZONES(
      unused ->
          Instant.EPOCH
              .atZone(ZoneId.of("Asia/Tokyo"))
              .format(DateTimeFormatter.ofPattern("MMMM H", Locale.FRENCH))
              .equals("janvier 9")),
  RANDOM(unused -> UUID.randomUUID().version() == 4),
  UNUSED_HTTP_CLIENT(
      unused -> HttpClient.newHttpClient().sslContext().equals(SSLContext.getDefault())),
  CONTENT_TYPE(
      unused ->
          Files.probeContentType(Path.of("a.html")).equals("text/html")
              && Files.probeContentType(Path.of("a.deb"))
                  .equals("application/vnd.debian.binary-package")
              && Files.probeContentType(Path.of("a.a2l")).equals("application/a2l")),
  IMAGES(
      unused ->
          ImageIO.write(
              new BufferedImage(2, 2, BufferedImage.TYPE_INT_RGB),
              "png",
              new ByteArrayOutputStream())),
  MBEANS(unused -> ManagementFactory.getPlatformMBeanServer().getMBeanCount() > 0),
  HOST_NAME(unused -> InetAddress.getLocalHost().getHostName().equals("localhost")),
  TEMPORARY_FOLDER(
      unused ->
          new File(System.getProperty("java.io.tmpdir"), "a/b").mkdirs()
              && File.createTempFile("job", null).delete());

  private final Body<Void> body;

  Library(Body<Void> body) {
    this.body = body;
  }

  @Override
  public Body<?> body() {
    return body;
  }
}
