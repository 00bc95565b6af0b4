package dev.deltaforge.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Real HTML files, of which a crawl's pages are edited copies.
 *
 * <p>A copy has its own site's host in place of the file's, so that internal links stay internal,
 * and a token of its own in a comment. A text edit adds or replaces a paragraph at the end of the
 * body, and a link edit does so with a link. A rewrite makes the page a copy of another file.
 *
 * <p>Only benchmarks use it, so it is not shipped. It shares the package of the generator that it
 * extends.
 */
public final class SavedPages {
  private static final Pattern LINKED_HOST = Pattern.compile("href=[\"']https?://([a-z0-9.-]+)");

  private final List<Original> originals = new ArrayList<>();
  private final CRC32 checksum = new CRC32();

  /** A file, cut where the token and the edits go. */
  private record Original(Part head, Part body, Part end) {}

  /** Some HTML, escaped for JSON, and cut at each mention of the page's own host. */
  private record Part(List<byte[]> pieces) {
    static Part of(String html, String host) {
      String[] pieces = html.split("(?<=//)" + Pattern.quote(host), -1);
      return new Part(Arrays.stream(pieces).map(SavedPages::escape).toList());
    }

    void write(String host, Text out) {
      for (int i = 0; i < pieces.size(); i++) {
        out.html(i == 0 ? "" : host).raw(pieces.get(i));
      }
    }
  }

  private SavedPages() {}

  /** Returns a profile of edited copies of the HTML files under a folder, which it reads now. */
  public static Profile profileOf(Path folder) throws IOException {
    SavedPages saved = read(folder);
    return Profile.noisy("saved-" + saved.checksum(), saved::writer);
  }

  static SavedPages read(Path folder) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(folder.toRealPath())) {
      files =
          all.filter(file -> file.toString().endsWith(".html") && Files.isRegularFile(file))
              .sorted()
              .toList();
    }
    if (files.isEmpty()) {
      throw new IllegalArgumentException("There is no .html file under %s.".formatted(folder));
    }
    SavedPages saved = new SavedPages();
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      saved.checksum.update(bytes);
      saved.originals.add(cut(new String(bytes, UTF_8)));
    }
    return saved;
  }

  String checksum() {
    return Long.toHexString(checksum.getValue());
  }

  PageWriter writer(Sites sites, Text out) {
    Prose prose = new Prose(sites, out, Vocabulary::draw);
    return (page, origin, revision) -> {
      Original original = originals.get(revision.layout().below(originals.size()));
      String host = origin.substring(origin.indexOf("//") + 2);
      original.head.write(host, out);
      out.html("<!-- request " + Long.toHexString(revision.invisible()) + " -->");
      original.body.write(host, out);
      for (int position = 0; position < Revision.EDITED_APART; position++) {
        if (revision.isParagraphEdited(position)) {
          out.html("<p>");
          prose.sentences(revision.paragraph(position));
          out.html("</p>");
        }
        // The file's own links cannot be dropped, so a dropped link counts as an added one.
        if (revision.isLinkEdited(position) || position < Math.abs(revision.addedLinks())) {
          prose.link(page, origin, revision.link(position));
        }
      }
      original.end.write(host, out);
    };
  }

  private static Original cut(String html) {
    int bodyEnd = html.contains("</body>") ? html.lastIndexOf("</body>") : html.length();
    int headEnd = html.contains("</head>") ? Math.min(html.indexOf("</head>"), bodyEnd) : bodyEnd;
    String host = ownHost(html);
    return new Original(
        Part.of(html.substring(0, headEnd), host),
        Part.of(html.substring(headEnd, bodyEnd), host),
        Part.of(html.substring(bodyEnd), host));
  }

  /** A file does not say where it came from, so this takes the host that it links to most. */
  private static String ownHost(String html) {
    Map<String, Integer> counts = new TreeMap<>();
    LINKED_HOST
        .matcher(html)
        .results()
        .forEach(link -> counts.merge(link.group(1), 1, Integer::sum));
    return counts.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse("localhost");
  }

  private static byte[] escape(String html) {
    StringBuilder json = new StringBuilder(html.length() + html.length() / 8);
    for (int i = 0; i < html.length(); i++) {
      char c = html.charAt(i);
      int known = "\"\\\n\r\t".indexOf(c);
      if (known >= 0) {
        json.append('\\').append("\"\\nrt".charAt(known));
      } else if (c < ' ') {
        json.append(c < 16 ? "\\u000" : "\\u00").append(Integer.toHexString(c));
      } else {
        json.append(c);
      }
    }
    return json.toString().getBytes(UTF_8);
  }
}
