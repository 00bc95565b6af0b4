package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.formats.convert.WarcCapture.Head;
import dev.deltaforge.formats.convert.WarcCapture.Kind;
import dev.deltaforge.formats.json.Reading;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.netpreserve.jwarc.HttpResponse;
import org.netpreserve.jwarc.LengthedBody;
import org.netpreserve.jwarc.MessageHeaders;

/**
 * What earlier releases made of a response, mistakes included. It serves only to know their batches
 * again, and nothing of it is stored. Where it differs from them, such a repeat is refused.
 */
final class EarlierPages {
  private static final int HEAD_BYTES = 1024;
  private static final String CHARSET = "charset\\s*=\\s*[\"']?\\s*(\\p{Alnum}[\\w.:-]*)";
  private static final Pattern IN_HEADER = Pattern.compile("(?i)" + CHARSET);
  private static final Pattern IN_PAGE = Pattern.compile("(?i)<meta\\s[^>]*?" + CHARSET);

  private EarlierPages() {}

  /** Returns how large a record is, as it was sent or as it is decoded now. */
  static int sizeOf(byte[] block, WarcCapture now) {
    return Math.max(block.length, now.html() == null ? 0 : now.html().length);
  }

  /**
   * Takes a record's header and block, and what it gives now.
   *
   * @param room the {@linkplain #sizeOf size} from which there is no memory for more copies
   */
  static WarcCapture of(
      Reading reading, MessageHeaders warc, byte[] block, WarcCapture now, int room) {
    if (sizeOf(block, now) >= room) {
      return now.html() == null ? now : page(now.html());
    } else if (!warc.contains("WARC-Type", "response")) {
      return reading == Reading.FIRST_RELEASE ? WarcCapture.NO_PAGE : now;
    }
    try {
      return switch (reading) {
        case PRESENT, WITH_NEAREST_REQUESTS -> now;
        case FIRST_RELEASE -> ofFirstRelease(warc, block, room);
        case WITHOUT_GUESSES -> withoutGuesses(warc, block, now, room);
        case WITH_EMPTY_PAGES -> now.html() == null ? now : withEmptyPages(warc, block);
      };
    } catch (IOException | RuntimeException | StackOverflowError garbled) {
      return WarcCapture.NO_PAGE;
    }
  }

  private static WarcCapture withEmptyPages(MessageHeaders warc, byte[] block) throws IOException {
    Head head = Head.of(block);
    return page(
        Charsets.toUtf8(
            WarcCapture.bodyOf(block, head, WarcCapture.isCapped(warc), any -> {}),
            head.headers().all("Content-Type"),
            WarcCapture.mediaType(head.headers()),
            Reading.WITH_EMPTY_PAGES));
  }

  private static WarcCapture withoutGuesses(
      MessageHeaders warc, byte[] block, WarcCapture now, int room) throws IOException {
    Head head = Head.of(block);
    String type = WarcCapture.mediaType(head.headers());
    if (head.status() != 200 || !WarcCapture.HTML.contains(type) || WarcCapture.isPartial(warc)) {
      return now;
    }
    int size = block.length - head.end();
    String stated = head.headers().first("Content-Length").orElse("");
    boolean isCapped = WarcCapture.isCapped(warc);
    ReadableByteChannel response = channelOf(block, head.start());
    if (isCapped || !stated.matches("[0-9]{1,18}") || Long.parseLong(stated) + 4 < size) {
      response = LengthedBody.create(response, ByteBuffer.allocate(0), block.length - head.start());
    }
    ContentEncoding reader = new ContentEncoding(room, isCapped, any -> {});
    List<String> codings = new ArrayList<>(head.headers().all("Transfer-Encoding"));
    byte[] body =
        size > 0 && codings.isEmpty() && (stated.isEmpty() || stated.equals("" + size))
            ? Arrays.copyOfRange(block, head.end(), block.length)
            : reader.read(HttpResponse.parse(response).body().stream());
    codings.addAll(0, head.headers().all("Content-Encoding"));
    List<String> types = head.headers().all("Content-Type");
    return page(
        Charsets.toUtf8(reader.decode(body, codings), types, type, Reading.WITHOUT_GUESSES));
  }

  private static WarcCapture ofFirstRelease(MessageHeaders warc, byte[] block, int room)
      throws IOException {
    HttpResponse http = HttpResponse.parse(channelOf(block, 0));
    String type = http.headers().first("Content-Type").orElse("");
    String base = type.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    if (warc.first("WARC-Segment-Number").isPresent()) {
      return WarcCapture.NO_PAGE;
    } else if (http.status() == 404 || http.status() == 410) {
      return WarcCapture.GONE;
    } else if (http.status() != 200 || !WarcCapture.HTML.contains(base)) {
      return WarcCapture.NO_PAGE;
    }
    ContentEncoding reader = new ContentEncoding(room, false, any -> {});
    byte[] body =
        reader.decode(reader.read(http.body().stream()), http.headers().all("Content-Encoding"));
    return page(decode(body, type).getBytes(UTF_8));
  }

  private static String decode(byte[] page, String contentType) {
    String head = new String(page, 0, Math.min(page.length, HEAD_BYTES), ISO_8859_1);
    if (head.startsWith("\u00EF\u00BB\u00BF")) {
      return new String(page, 3, page.length - 3, UTF_8);
    } else if (head.startsWith("\u00FE\u00FF") || head.startsWith("\u00FF\u00FE")) {
      return new String(page, UTF_16);
    }
    Charset charset =
        find(IN_HEADER, contentType)
            .or(() -> find(IN_PAGE, head).filter(own -> !own.name().startsWith("UTF")))
            .orElse(UTF_8);
    boolean isLatin = charset.equals(ISO_8859_1) || charset.equals(US_ASCII);
    return new String(page, isLatin ? Charset.forName("windows-1252") : charset);
  }

  private static Optional<Charset> find(Pattern declaration, String text) {
    Matcher found = declaration.matcher(text);
    return found.find() && Charset.isSupported(found.group(1))
        ? Optional.of(Charset.forName(found.group(1)))
        : Optional.empty();
  }

  private static ReadableByteChannel channelOf(byte[] bytes, int start) {
    return Channels.newChannel(new ByteArrayInputStream(bytes, start, bytes.length - start));
  }

  private static WarcCapture page(byte[] html) {
    return new WarcCapture(Kind.PAGE, "", html);
  }
}
