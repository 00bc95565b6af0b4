package dev.deltaforge.store;
public final class Knobs {
  static volatile java.util.Properties p = new java.util.Properties(); static volatile long at;
  public static int get(String n, int d) {
    if (System.currentTimeMillis() - at > 1000) { at = System.currentTimeMillis();
      var q = new java.util.Properties();
      try (var in = new java.io.FileReader("/tmp/knobs")) { q.load(in); } catch (java.io.IOException e) {}
      p = q; }
    String v = p.getProperty(n); return v == null ? d : Integer.parseInt(v);
  }
}
