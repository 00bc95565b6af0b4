package dev.deltaforge.engine.schema;

/**
 * Marks a batch's content with the schema version in which its lines were parsed. The same lines
 * have other fingerprints once more or fewer of their fields are kept, so a batch that is sent
 * again after a deployment is parsed in the version of its first try, and is still a duplicate.
 */
public final class BatchContent {
  private static final char MARK = '@';

  private BatchContent() {}

  public static String inVersion(String text, int schemaVersion) {
    return schemaVersion == 0 ? text : text + MARK + schemaVersion;
  }

  public static int versionOf(String content) {
    int mark = content.lastIndexOf(MARK);
    String digits = content.substring(mark + 1);
    return mark >= 0 && digits.matches("[0-9]{1,9}") ? Integer.parseInt(digits) : 0;
  }
}
