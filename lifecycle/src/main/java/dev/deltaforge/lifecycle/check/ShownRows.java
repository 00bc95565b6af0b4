package dev.deltaforge.lifecycle.check;

import java.util.List;

/**
 * The rows that a hold found in a table that must be empty. Part of the store's format.
 *
 * @param hashes one for each copy of a row, of the first {@link #MOST}
 */
record ShownRows(List<Long> hashes) {
  static final int MOST = 4000;

  int size() {
    return hashes.size();
  }
}
