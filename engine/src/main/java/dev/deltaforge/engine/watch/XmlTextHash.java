package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.HashStream64;

/**
 * Hashes the bytes or characters of an XML text without the contents of its comments, which may say
 * when or where it was made. From a DOCTYPE or a CDATA section on, it leaves nothing out: in those,
 * what looks like a comment may be text.
 */
final class XmlTextHash {
  private enum Place {
    MARKUP,
    COMMENT,
    INSTRUCTION,
    UNKNOWN
  }

  private final HashStream64 hash;
  private Place place = Place.MARKUP;

  /** The last four characters since the place changed, 16 bits for each. */
  private long last;

  XmlTextHash(HashStream64 hash) {
    this.hash = hash;
  }

  void put(char next) {
    if (place != Place.COMMENT) {
      hash.putChar(next);
    }
    last = (last << Character.SIZE) | next;
    Place now =
        switch (place) {
          case MARKUP -> placeInMarkup();
          case COMMENT -> endsWith("-->") ? Place.MARKUP : place;
          case INSTRUCTION -> endsWith("?>") ? Place.MARKUP : place;
          case UNKNOWN -> place;
        };
    last = now == place ? last : 0;
    place = now;
  }

  private Place placeInMarkup() {
    if (endsWith("<!--")) {
      return Place.COMMENT;
    } else if (endsWith("<?")) {
      return Place.INSTRUCTION;
    }
    return endsWith("<![") || endsWith("<!D") || endsWith("<!E") ? Place.UNKNOWN : place;
  }

  private boolean endsWith(String text) {
    for (int i = 0; i < text.length(); i++) {
      if ((char) (last >>> (Character.SIZE * i)) != text.charAt(text.length() - 1 - i)) {
        return false;
      }
    }
    return true;
  }
}
