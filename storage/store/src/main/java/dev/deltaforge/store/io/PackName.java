package dev.deltaforge.store.io;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The path of a <em>pack</em>, which is one file with the parts of one or more batches: {@code
 * uploads/NUMBER-RANDOM.MEMBERS.pack}.
 *
 * @param upload a name with at least the number of its newest upload. Once that is behind the
 *     upload fence, all are
 * @param members how many batches may name it
 */
public record PackName(String upload, int members) {
  private static final Pattern PATH =
      Pattern.compile("(" + Folders.UPLOADS + "/[^/.]+)\\.([1-9][0-9]{0,8})\\.pack");

  /** Returns nothing if the path is not a pack's. */
  public static Optional<PackName> of(String path) {
    Matcher name = PATH.matcher(path);
    return name.matches() && Folders.numberIn(name.group(1)) >= 0
        ? Optional.of(new PackName(name.group(1), Integer.parseInt(name.group(2))))
        : Optional.empty();
  }

  public static boolean isPack(String path) {
    return of(path).isPresent();
  }

  public String path() {
    return upload + "." + members + ".pack";
  }

  /** Returns the number that the upload fence is compared with. */
  public long number() {
    return Folders.numberIn(upload);
  }
}
