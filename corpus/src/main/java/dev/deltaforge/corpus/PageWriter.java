package dev.deltaforge.corpus;

/** Writes the HTML of pages in one {@link Profile}, escaped for a JSON string. For one thread. */
interface PageWriter {
  /** Two revisions of a page must give different HTML, so this always writes the token. */
  void write(Address page, String origin, Revision revision);
}
