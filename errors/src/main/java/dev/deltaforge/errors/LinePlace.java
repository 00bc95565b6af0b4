package dev.deltaforge.errors;

import java.io.Serializable;

/**
 * Where a line of a batch stands.
 *
 * @param unit what the file's format calls a line
 * @param number counts from 1
 */
public record LinePlace(String unit, long number, String file) implements Serializable {
  @Override
  public String toString() {
    return unit + " " + number + " of " + file;
  }
}
