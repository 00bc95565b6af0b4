package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.deltaforge.api.codec.Utf8Validator;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.IntUnaryOperator;

/**
 * A character encoding of the WHATWG Encoding Standard. On the web a label often means more than
 * Java's character set of that name: {@code gb2312} means GBK, and {@code latin1} windows-1252.
 *
 * @param name as in {@code encoding-labels.properties}, or else of a character set of Java
 */
record WebEncoding(String name) {
  static final WebEncoding UTF_8 = new WebEncoding("UTF-8");
  static final WebEncoding UTF_16BE = new WebEncoding("utf-16be");
  static final WebEncoding UTF_16LE = new WebEncoding("utf-16le");
  static final WebEncoding WINDOWS_1252 = new WebEncoding("windows-1252");

  private static final Map<String, WebEncoding> BY_LABEL = readLabels();
  private static final Map<Integer, String> BIG5_CORRECTIONS = readBig5Corrections();

  /** What the bytes from 0xA0 stand for, in two encodings that Java lacks. */
  private static final String ISO_8859_10 =
      "\u00A0ĄĒĢĪĨĶ§ĻĐŠŦŽ\u00ADŪŊ°ąēģīĩķ·ļđšŧž―ūŋĀÁÂÃÄÅÆĮČÉĘËĖÍÎÏ"
          + "ÐŅŌÓÔÕÖŨØŲÚÛÜÝÞßāáâãäåæįčéęëėíîïðņōóôõöũøųúûüýþĸ";

  private static final String ISO_8859_14 =
      "\u00A0Ḃḃ£ĊċḊ§Ẁ©ẂḋỲ\u00AD®ŸḞḟĠġṀṁ¶ṖẁṗẃṠỳẄẅṡÀÁÂÃÄÅÆÇÈÉÊËÌÍÎÏ"
          + "ŴÑÒÓÔÕÖṪØÙÚÛÜÝŶßàáâãäåæçèéêëìíîïŵñòóôõöṫøùúûüýŷÿ";

  static Optional<WebEncoding> ofLabel(String label) {
    return Optional.ofNullable(BY_LABEL.get(label.trim().toLowerCase(Locale.ROOT)));
  }

  /** Returns what is meant when a page names this encoding in text that was readable as ASCII. */
  WebEncoding whenNamedInPage() {
    return switch (name) {
      case "utf-16be", "utf-16le" -> UTF_8;
      case "x-user-defined" -> WINDOWS_1252;
      default -> this;
    };
  }

  /** Returns the bytes from {@code start} on as valid UTF-8. Malformed ones become U+FFFD. */
  byte[] toUtf8(byte[] bytes, int start) {
    return equals(UTF_8) && start == 0 && Utf8Validator.isValid(bytes)
        ? bytes
        : decode(bytes, start).getBytes(StandardCharsets.UTF_8);
  }

  private String decode(byte[] bytes, int start) {
    ByteBuffer in = ByteBuffer.wrap(bytes, start, bytes.length - start);
    return switch (name) {
      // Browsers show nothing of a page in these encodings, which were used to hide scripts.
      case "replacement" -> in.hasRemaining() ? "\uFFFD" : "";
      case "x-user-defined" -> map(in, b -> b < 0x80 ? b : 0xF700 + b);
      case "iso-8859-10" -> map(in, b -> b < 0xA0 ? b : ISO_8859_10.charAt(b - 0xA0));
      case "iso-8859-14" -> map(in, b -> b < 0xA0 ? b : ISO_8859_14.charAt(b - 0xA0));
      // The web's KOI8-U has two Belarusian letters where Java's has parts of frames.
      case "koi8-u" -> asJava(in).replace('╝', 'ў').replace('╬', 'Ў');
      case "x-MS950-HKSCS" -> asBig5(in);
      case "GB18030", "MS950_HKSCS", "x-eucJP-Open", "windows-31j", "x-windows-949" ->
          keepingAscii(in, Charset.forName(name).newDecoder());
      default -> asJava(in);
    };
  }

  /** Leaves to Java all that lies between the pairs of bytes that it would get wrong. */
  private String asBig5(ByteBuffer in) {
    CharsetDecoder decoder = Charset.forName(name).newDecoder();
    StringBuilder text = new StringBuilder();
    int end = in.limit();
    for (int at = in.position(); at + 1 < end; at++) {
      int lead = in.get(at) & 0xFF;
      if (lead > 0x80 && lead < 0xFF) {
        String right = BIG5_CORRECTIONS.get(in.getShort(at) & 0xFFFF);
        if (right != null) {
          text.append(keepingAscii(in.limit(at), decoder.reset())).append(right);
          in.limit(end).position(at + 2);
        }
        at++;
      }
    }
    return text.append(keepingAscii(in, decoder.reset())).toString();
  }

  private String asJava(ByteBuffer in) {
    return new String(in.array(), in.position(), in.remaining(), Charset.forName(name));
  }

  /**
   * Sites often cut a text in the middle of a character. Java may then take the next byte for the
   * rest of it, but browsers keep that byte if it is ASCII, such as the quote that ends a value.
   */
  private static String keepingAscii(ByteBuffer in, CharsetDecoder decoder) {
    CharBuffer out = CharBuffer.allocate(in.remaining());
    for (CoderResult result; (result = decoder.decode(in, out, true)).isError(); ) {
      int end = in.position() + result.length();
      do {
        in.get();
      } while (in.position() < end && in.get(in.position()) < 0);
      out.put('\uFFFD');
    }
    return out.flip().toString();
  }

  private static String map(ByteBuffer in, IntUnaryOperator charOfByte) {
    CharBuffer text = ISO_8859_1.decode(in);
    for (int i = 0; i < text.limit(); i++) {
      text.put(i, (char) charOfByte.applyAsInt(text.get(i)));
    }
    return text.toString();
  }

  private static Properties read(String resource) {
    Properties table = new Properties();
    try (InputStream in = WebEncoding.class.getResourceAsStream(resource)) {
      table.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return table;
  }

  private static Map<Integer, String> readBig5Corrections() {
    Map<Integer, String> byPair = new HashMap<>();
    read("big5-corrections.properties")
        .forEach((pair, text) -> byPair.put(Integer.valueOf((String) pair, 16), (String) text));
    return byPair;
  }

  private static Map<String, WebEncoding> readLabels() {
    Properties table = read("encoding-labels.properties");
    Map<String, WebEncoding> byLabel = new HashMap<>();
    for (String name : table.stringPropertyNames()) {
      for (String label : table.getProperty(name).split(" ", -1)) {
        byLabel.put(label, new WebEncoding(name));
      }
    }
    return byLabel;
  }
}
