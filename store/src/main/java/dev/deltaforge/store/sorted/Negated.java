package dev.deltaforge.store.sorted;

/** Another cursor's rows, each taken back. */
public final class Negated extends Cursor {
  private final Cursor rows;

  public Negated(Cursor rows) {
    this.rows = rows;
  }

  @Override
  public boolean next() {
    if (!rows.next()) {
      return false;
    }
    standOn(rows);
    weight = -weight;
    return true;
  }
}
