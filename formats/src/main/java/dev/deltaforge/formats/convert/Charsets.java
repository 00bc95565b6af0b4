package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Utf8Validator;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mozilla.universalchardet.UniversalDetector;

/**
 * Decodes a page as browsers do (the HTML Standard, "Determining the character encoding"): by its
 * byte order mark, its header, its {@code <meta>}, its XML declaration, the crawler's note, or else
 * by a guess.
 */
final class Charsets {
  private static final int HEAD_BYTES = 1024;

  /** Java is slow to find that it does not know a name. */
  private static final int MOST_LOOSE_LABELS = 8;

  private static final int FEWEST_DETECTED_PAIRS = 32;
  private static final int MOST_DETECTED_BYTES = 1 << 20;

  private static final Pattern IN_XML_DECLARATION =
      Pattern.compile("<\\?xml[^>]*?encoding\\s*=\\s*[\"']([^\"'>]*)[\"']");
  private static final Pattern ANY_CHARSET =
      Pattern.compile("(?i)charset\\s*+=[\\s\"']*+(\\p{Alnum}[\\w.:-]*)");

  private Charsets() {}

  /**
   * Takes the response's Content-Type headers, and the media type that they name, and the types
   * that the crawler has noted.
   */
  static byte[] toUtf8(
      byte[] page, List<String> contentTypes, String mediaType, List<String> notedTypes) {
    String head = new String(page, 0, Math.min(page.length, HEAD_BYTES), ISO_8859_1);
    if (head.startsWith("\u00EF\u00BB\u00BF")) {
      return WebEncoding.UTF_8.toUtf8(page, 3);
    } else if (head.startsWith("\u00FE\u00FF")) {
      return WebEncoding.UTF_16BE.toUtf8(page, 2);
    } else if (head.startsWith("\u00FF\u00FE")) {
      return WebEncoding.UTF_16LE.toUtf8(page, 2);
    }
    return inHeader(contentTypes)
        .or(() -> mediaType.endsWith("+xml") ? inXmlDeclaration(head) : Optional.empty())
        // A browser starts with what its prescan finds, but changes to what its parser meets.
        .or(() -> MetaScanner.parse(page))
        .or(() -> MetaScanner.prescan(page, HEAD_BYTES))
        .or(() -> inXmlDeclaration(head))
        .or(() -> inHeader(notedTypes))
        .map(encoding -> encoding.toUtf8(page, 0))
        .orElseGet(() -> guess(page, contentTypes + head));
  }

  /** Returns the encoding that a response's Content-Type headers name. */
  static Optional<WebEncoding> inHeader(List<String> contentTypes) {
    return contentTypes.stream()
        .flatMap(value -> MetaScanner.inContentType(value).stream())
        .reduce((earlier, later) -> later);
  }

  /**
   * Takes UTF-8 if most of the page is that, then a declaration that is not quite by the standard,
   * then what the statistics of languages say, and then the standard's usual default.
   */
  private static byte[] guess(byte[] page, String declarations) {
    if (Utf8Validator.isValid(page)) {
      return page;
    }
    String text = new String(page, UTF_8);
    if (text.chars().map(c -> c == '\uFFFD' ? -1 : c < 0x80 ? 0 : 1).sum() >= 0) {
      return text.getBytes(UTF_8);
    }
    return ANY_CHARSET
        .matcher(declarations)
        .results()
        .limit(MOST_LOOSE_LABELS)
        .flatMap(found -> ofLooseLabel(found.group(1)).stream())
        .findFirst()
        .or(() -> detect(page))
        .orElse(WebEncoding.WINDOWS_1252)
        .whenNamedInPage()
        .toUtf8(page, 0);
  }

  /**
   * Other scripts than Latin have their bytes beyond ASCII in runs. The detector is asked only
   * then, since it takes a few accented letters for any language.
   */
  private static Optional<WebEncoding> detect(byte[] page) {
    int length = Math.min(page.length, MOST_DETECTED_BYTES);
    int beyondAscii = 0;
    int pairs = 0;
    for (int i = 1; i < length; i++) {
      beyondAscii += page[i] < 0 ? 1 : 0;
      pairs += page[i] < 0 && page[i - 1] < 0 ? 1 : 0;
    }
    if (pairs < FEWEST_DETECTED_PAIRS || 3 * pairs < beyondAscii) {
      return Optional.empty();
    }
    UniversalDetector detector = new UniversalDetector();
    detector.handleData(page, 0, length);
    detector.dataEnd();
    // The two share nearly all small letters, and the detector often picks the one that is not
    // used.
    return Optional.ofNullable(detector.getDetectedCharset())
        .map(name -> name.equals("MACCYRILLIC") ? "cp1251" : name)
        .flatMap(Charsets::ofLooseLabel);
  }

  /** Servers that are written in Java send its names, such as {@code MS949}. */
  private static Optional<WebEncoding> ofLooseLabel(String label) {
    Optional<WebEncoding> standard = WebEncoding.ofLabel(label);
    if (standard.isPresent() || !Charset.isSupported(label)) {
      return standard;
    }
    Charset charset = Charset.forName(label);
    return WebEncoding.ofLabel(charset.name())
        .or(() -> Optional.of(new WebEncoding(charset.name())))
        .filter(unused -> new String(new byte[] {'<', 'a'}, charset).equals("<a"));
  }

  private static Optional<WebEncoding> inXmlDeclaration(String head) {
    if (head.startsWith("<\0?\0x\0")) {
      return Optional.of(WebEncoding.UTF_16LE);
    } else if (head.startsWith("\0<\0?\0x")) {
      return Optional.of(WebEncoding.UTF_16BE);
    }
    Matcher declaration = IN_XML_DECLARATION.matcher(head);
    return declaration.lookingAt()
        ? WebEncoding.ofLabel(declaration.group(1)).map(WebEncoding::whenNamedInPage)
        : Optional.empty();
  }
}
