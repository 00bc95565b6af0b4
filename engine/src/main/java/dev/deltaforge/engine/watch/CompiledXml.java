package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.FilterInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import javax.xml.transform.Source;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.sax.SAXSource;
import javax.xml.transform.stream.StreamSource;
import org.xml.sax.InputSource;

/**
 * Remembers from what a job has had the JDK compile an XPath expression, a stylesheet or a schema.
 * Such an object cannot be inspected, and a service may have given its text. Thread-safe.
 */
public final class CompiledXml {
  /** The JDK's classes for these compare by identity. */
  private static final Map<Object, List<?>> SOURCES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private CompiledXml() {}

  /** Returns the texts, hashes of texts and DOM nodes that an object was made from, if known. */
  public static List<?> sourcesOf(Object compiled) {
    return isOfJdk(compiled) ? SOURCES.getOrDefault(compiled, List.of()) : List.of();
  }

  /**
   * Has the streams of a source hashed as the compiler reads them. Returns the argument for {@link
   * #after}.
   *
   * @param maker a factory, or a compiled object that makes another
   */
  static List<?> before(Object maker, Object source, boolean isInDefine) {
    List<Object> parts = new ArrayList<>(sourcesOf(maker));
    if (isOfJdk(maker)) {
      for (Object it : source instanceof Source[] all ? all : new Object[] {source}) {
        parts.add(partOf(it, isInDefine));
      }
    }
    return parts;
  }

  static void after(List<?> parts, Object compiled) {
    if (isOfJdk(compiled)) {
      SOURCES.put(
          compiled,
          parts.stream()
              .map(it -> it instanceof HashStream64 read ? Long.toHexString(read.getAsLong()) : it)
              .toList());
    }
  }

  private static boolean isOfJdk(Object value) {
    return value != null && "java.xml".equals(value.getClass().getModule().getName());
  }

  private static Object partOf(Object source, boolean isInDefine) {
    if (source instanceof String text) {
      return text;
    } else if (source instanceof DOMSource dom) {
      // A library's node would keep its job in memory.
      return isOfJdk(dom.getNode()) ? dom.getNode() : null;
    }
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    String address = source instanceof URL url ? url.toString() : null;
    if (source instanceof StreamSource it) {
      address = it.getInputStream() == null && it.getReader() == null ? it.getSystemId() : null;
      it.setInputStream(hashed(it.getInputStream(), hash));
      it.setReader(hashed(it.getReader(), hash));
    } else if (source instanceof SAXSource sax && sax.getInputSource() != null) {
      InputSource it = sax.getInputSource();
      address =
          it.getByteStream() == null && it.getCharacterStream() == null ? it.getSystemId() : null;
      it.setByteStream(hashed(it.getByteStream(), hash));
      it.setCharacterStream(hashed(it.getCharacterStream(), hash));
    }
    if (isInDefine && address != null && address.matches("https?://.*")) {
      fetch(address, hash);
    }
    return hash;
  }

  /** The JDK fetches it unseen. If it changes between the two requests, the next load differs. */
  private static void fetch(String address, HashStream64 hash) {
    try (InputStream in = new URL(address).openStream()) {
      hash.putBytes(in.readAllBytes());
    } catch (IOException ignored) {
      // The compiler will say so.
    }
  }

  private static InputStream hashed(InputStream source, HashStream64 hash) {
    return source == null ? null : new HashedBytes(source, hash);
  }

  private static Reader hashed(Reader source, HashStream64 hash) {
    return source == null ? null : new HashedChars(source, hash);
  }

  private static final class HashedBytes extends FilterInputStream {
    private final HashStream64 hash;

    /** A job may rewind a source and compile it again. */
    HashedBytes(InputStream source, HashStream64 hash) {
      super(source instanceof HashedBytes earlier ? earlier.in : source);
      this.hash = hash;
    }

    @Override
    public int read() throws IOException {
      int next = in.read();
      if (next >= 0) {
        hash.putByte((byte) next);
      }
      return next;
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
      int count = in.read(into, from, most);
      hash.putBytes(into, from, Math.max(count, 0));
      return count;
    }
  }

  private static final class HashedChars extends FilterReader {
    private final HashStream64 hash;

    HashedChars(Reader source, HashStream64 hash) {
      super(source instanceof HashedChars earlier ? earlier.in : source);
      this.hash = hash;
    }

    @Override
    public int read() throws IOException {
      int next = in.read();
      if (next >= 0) {
        hash.putChar((char) next);
      }
      return next;
    }

    @Override
    public int read(char[] into, int from, int most) throws IOException {
      int count = in.read(into, from, most);
      hash.putChars(into, from, Math.max(count, 0));
      return count;
    }
  }
}
