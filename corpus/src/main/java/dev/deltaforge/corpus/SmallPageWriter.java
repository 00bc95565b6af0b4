package dev.deltaforge.corpus;

/** Writes the pages of {@link Profile#SYNTHETIC}. */
final class SmallPageWriter implements PageWriter {
  private final Text out;
  private final Prose prose;

  SmallPageWriter(Sites sites, Text out) {
    this.out = out;
    this.prose = new Prose(sites, out, Vocabulary::draw);
  }

  /** The first three links are a menu, and the others are dealt out among the paragraphs. */
  @Override
  public void write(Address page, String origin, Revision revision) {
    out.html("<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\"><title>");
    prose.phrase(revision.layout(), 5);
    out.html("</title>\n<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">");
    out.html("\n<link rel=\"stylesheet\" href=\"/site.css\"><script>var build=\"");
    out.html(Long.toHexString(revision.invisible())).html("\";</script></head>\n<body><nav>");
    int menu = Math.min(3, revision.links());
    for (int link = 0; link < menu; link++) {
      prose.link(page, origin, revision.link(link));
    }
    out.html("</nav>\n<div class=\"content\">\n");
    for (int paragraph = 0; paragraph < revision.paragraphs(); paragraph++) {
      out.html("<p>");
      prose.sentences(revision.paragraph(paragraph));
      for (int link = menu + paragraph; link < revision.links(); link += revision.paragraphs()) {
        prose.link(page, origin, revision.link(link));
      }
      out.html("</p>\n");
    }
    out.html("</div>\n<footer class=\"site-footer small\"><img src=\"/img/logo.png\" alt=\"\">");
    out.html("&copy; 2027 by its authors. All rights reserved.</footer></body></html>");
  }
}
