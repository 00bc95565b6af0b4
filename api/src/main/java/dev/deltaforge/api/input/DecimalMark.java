package dev.deltaforge.api.input;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares, on an input's record type, how the numbers of its CSV and TSV files are written. The
 * other mark then groups thousands, so under {@code @DecimalMark(POINT)} the cell {@code 1,250} is
 * 1250. Without this, a file is refused if it leaves open what such a cell means.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface DecimalMark {
  /** The mark before a number's decimals. */
  Mark value();

  /** What may stand before a number's decimals. */
  enum Mark {
    POINT,
    COMMA
  }
}
