package dev.deltaforge.formats.convert;

import java.util.List;
import java.util.regex.Pattern;

/** Knows a row of totals by two signs together: its label, and the sum of a column above it. */
final class CsvTotals {
  private static final Pattern LABEL =
      Pattern.compile(
          "(?iu)((sub-?|grand )?total[se]?|totaal|sum|summe|suma|somme|gesamt\\p{L}*|итого|[合总総][计計]):?");

  /** A sheet shows rounded numbers, and adds up the exact ones. */
  private static final double ROUNDING = 1e-3;

  private final double[] sums;
  private boolean hasSum;

  CsvTotals(int columns) {
    sums = new double[columns];
  }

  /** Takes a number of the current row, with a point for its decimal mark. */
  void add(int column, String number) {
    if (TextCells.isNoValue(number)) {
      return;
    }
    try {
      double value = Double.parseDouble(number);
      if (value != 0 && Double.isFinite(value)) {
        hasSum |= Math.abs(value - sums[column]) <= ROUNDING * Math.abs(value);
        sums[column] += value;
      }
    } catch (NumberFormatException ignored) {
      // The reader of the line says what is wrong with it.
    }
  }

  /** Ends the current row, and returns whether it seems to hold the totals of those before it. */
  boolean endsWithTotals(List<String> cells) {
    boolean isTotals =
        hasSum
            && cells.stream()
                .filter(it -> !it.isBlank())
                .limit(1)
                .anyMatch(it -> LABEL.matcher(it.strip()).matches());
    hasSum = false;
    return isTotals;
  }
}
