package dev.deltaforge.engine.ingest.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes a page as browsers do (the HTML Standard, "Determining the character encoding"): by its
 * byte order mark, its header, its {@code <meta>}, its XML declaration, or else as UTF-8.
 */
final class Charsets {
  private static final int HEAD_BYTES = 1024;
  private static final Pattern IN_XML_DECLARATION =
      Pattern.compile("<\\?xml[^>]*?encoding\\s*=\\s*[\"']([^\"'>]*)[\"']");

  private Charsets() {}

  /** Takes the encoding and the media type that the response's header names. */
  static String decode(byte[] page, Optional<WebEncoding> inHeader, String mediaType) {
    String head = new String(page, 0, Math.min(page.length, HEAD_BYTES), ISO_8859_1);
    if (head.startsWith("\u00EF\u00BB\u00BF")) {
      return WebEncoding.UTF_8.decode(page, 3);
    } else if (head.startsWith("\u00FE\u00FF")) {
      return WebEncoding.UTF_16BE.decode(page, 2);
    } else if (head.startsWith("\u00FF\u00FE")) {
      return WebEncoding.UTF_16LE.decode(page, 2);
    }
    return inHeader
        .or(() -> mediaType.endsWith("+xml") ? inXmlDeclaration(head) : Optional.empty())
        // A browser starts with what its prescan finds, but changes to what its parser meets.
        .or(() -> MetaScanner.parse(page))
        .or(() -> MetaScanner.prescan(page, HEAD_BYTES))
        .or(() -> inXmlDeclaration(head))
        .orElse(WebEncoding.UTF_8)
        .decode(page, 0);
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
