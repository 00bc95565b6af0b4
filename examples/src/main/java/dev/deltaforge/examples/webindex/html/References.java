package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jsoup.parser.Parser;

/** Has jsoup decode character references, and remembers its recent answers. */
final class References {
  /** jsoup has a limit of its own, which is far higher. */
  private static final int LONGEST = 200;

  private static final long AMP = Words.of("&amp;");
  private static final int SLOT_BITS = 12;

  /** Each reference has one slot, and takes it over. Threads may race, as entries are immutable. */
  private static final Known[] RECENT = new Known[1 << SLOT_BITS];

  /** {@code head} is the reference's first word, which is all of a short one. */
  private record Known(long head, byte[] reference, byte[] text) {}

  private References() {}

  /** Decodes a part of a page. */
  static Node.Run decode(byte[] html, int from, int to, boolean inAttribute) {
    // No reference of n bytes stands for more than 1.2 n.
    byte[] out = new byte[(to - from) + (to - from) / 4 + 2 * Long.BYTES];
    int length = 0;
    boolean dependsOnContext = false;
    for (int at = from, end; at < to; at = end) {
      long word = Words.at(html, at);
      if (html[at] != '&') {
        Words.put(out, length, word);
        end = Math.min(to, at + Words.before(Words.first(word, '&')));
        length += end - at;
        continue;
      }
      end = endOfReference(html, at, to);
      long head = end - at < Long.BYTES ? Words.head(word, end - at) : word;
      if (!inAttribute || head == AMP || (end > at + 1 && html[at + 1] == '#')) {
        for (byte next : lookUp(head, html, at, end)) {
          out[length++] = next;
        }
      } else if (end < to && html[end] == '=' && html[end - 1] != ';') {
        // The name of a query's parameter, as in "?a=1&copy=2", is never a reference.
        System.arraycopy(html, at, out, length, end - at);
        length += end - at;
      } else {
        // jsoup will decode the whole value, but we still check the lengths of its references.
        dependsOnContext = true;
      }
    }
    if (dependsOnContext) {
      out = askJsoup(html, from, to, true);
      length = out.length;
    }
    return new Node.Run(out, 0, length);
  }

  private static int endOfReference(byte[] html, int start, int to) {
    int end = start + 1 < to && html[start + 1] == '#' ? start + 2 : start + 1;
    while (end < to && Characters.is(html[end], Characters.ALPHANUMERIC)) {
      end++;
    }
    require(end - start <= LONGEST);
    return end < to && html[end] == ';' ? end + 1 : end;
  }

  private static byte[] lookUp(long head, byte[] html, int from, int to) {
    int slot = (int) (head * 0x9E3779B97F4A7C15L >>> Long.SIZE - SLOT_BITS);
    Known known = RECENT[slot];
    if (known == null
        || known.head != head
        || (to - from >= Long.BYTES
            && !Arrays.equals(known.reference, 0, known.reference.length, html, from, to))) {
      known = new Known(head, Arrays.copyOfRange(html, from, to), askJsoup(html, from, to, false));
      RECENT[slot] = known;
    }
    return known.text;
  }

  private static byte[] askJsoup(byte[] html, int from, int to, boolean inAttribute) {
    String text = Parser.unescapeEntities(new String(html, from, to - from, UTF_8), inAttribute);
    byte[] bytes = text.getBytes(UTF_8);
    // UTF-8 cannot hold an unpaired surrogate.
    require(new String(bytes, UTF_8).equals(text));
    return bytes;
  }
}
