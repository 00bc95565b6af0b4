package dev.deltaforge.formats.convert;

import dev.deltaforge.api.input.DecimalMark;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.TrustedCsv;
import java.io.Serializable;

/**
 * What a job says about an input's CSV files, where their bytes have two readings.
 *
 * @param decimalMark null if each file must show its own
 */
public record CsvDeclarations(boolean isTrusted, DecimalMark.Mark decimalMark)
    implements Serializable {
  public static final CsvDeclarations NONE = new CsvDeclarations(false, null);

  public static CsvDeclarations of(Input<?> input) {
    DecimalMark mark = input.type().getAnnotation(DecimalMark.class);
    return new CsvDeclarations(
        input.type().isAnnotationPresent(TrustedCsv.class), mark == null ? null : mark.value());
  }

  /** Adds a waiting job's word, so that a refused file can be sent again before the cutover. */
  CsvDeclarations or(CsvDeclarations waiting) {
    return new CsvDeclarations(
        isTrusted || waiting.isTrusted, decimalMark == null ? waiting.decimalMark : decimalMark);
  }
}
