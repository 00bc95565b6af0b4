package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.FilterInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import javax.xml.transform.Source;
import javax.xml.transform.Templates;
import javax.xml.transform.Transformer;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.sax.SAXSource;
import javax.xml.transform.sax.TransformerHandler;
import javax.xml.transform.stax.StAXSource;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import org.xml.sax.InputSource;

/**
 * Remembers from what a job has had the JDK compile an XPath expression, a stylesheet or a schema.
 * Such an object cannot be inspected, and a service may have given its text.
 */
public final class CompiledXml {
  /** The JDK's classes for these compare by identity. */
  private static final Map<Object, List<?>> SOURCES =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** Null unless the JDK's own factory compiles a stylesheet or a schema for {@code define}. */
  private final XmlIncludes includes;

  private final boolean isByJdk;
  private final List<Object> parts;

  /**
   * Begins a compilation, which is confined to its thread.
   *
   * @param maker a factory, or a compiled object that makes another
   */
  CompiledXml(Object maker, boolean isInDefine) {
    isByJdk = isOfJdk(maker);
    parts = new ArrayList<>(sourcesOf(maker));
    boolean mayInclude = maker instanceof TransformerFactory || maker instanceof SchemaFactory;
    includes = isInDefine && isByJdk && mayInclude ? XmlIncludes.begin(maker) : null;
  }

  /** Returns what an object was compiled from, and what has been set on it, as far as known. */
  public static List<?> partsOf(Object compiled) {
    if (isOfJdk(compiled) && compiled instanceof TransformerHandler handler) {
      return partsOf(handler.getTransformer());
    }
    List<Object> parts = new ArrayList<>(sourcesOf(compiled));
    if (isOfJdk(compiled) && compiled instanceof Transformer transformer) {
      parts.addAll(TransformerSettings.of(transformer));
    }
    return parts;
  }

  /** Returns the texts, hashes of texts and DOM nodes that an object was made from, if known. */
  private static List<?> sourcesOf(Object compiled) {
    return isOfJdk(compiled) ? SOURCES.getOrDefault(compiled, List.of()) : List.of();
  }

  /** Returns what the compiler gets in place of its argument. */
  Object watched(Object argument) {
    if (!isByJdk) {
      return argument;
    } else if (argument instanceof Source[] all) {
      return Arrays.stream(all).map(it -> watched(it, parts)).toArray(Source[]::new);
    } else if (argument instanceof String text) {
      parts.add(text);
    } else if (argument instanceof Templates) {
      parts.addAll(sourcesOf(argument));
    }
    return argument instanceof Source source ? watched(source, parts) : argument;
  }

  void end(Object compiled) {
    if (includes != null) {
      parts.addAll(includes.end());
    }
    if (isOfJdk(compiled)) {
      Object made =
          compiled instanceof TransformerHandler handler ? handler.getTransformer() : compiled;
      if (includes != null) {
        XmlIncludes.restoreResolverOf(made);
      }
      SOURCES.put(
          made,
          parts.stream()
              .map(it -> it instanceof HashStream64 read ? Long.toHexString(read.getAsLong()) : it)
              .toList());
    }
  }

  private static boolean isOfJdk(Object value) {
    return value != null && "java.xml".equals(value.getClass().getModule().getName());
  }

  /**
   * Returns a source that is hashed as the compiler reads it, and adds that hash to the parts. The
   * job's own stays as it is, since a subclass may refuse its setters.
   */
  static Source watched(Source source, List<Object> parts) {
    if (source instanceof DOMSource dom) {
      // A library's node would keep its job in memory.
      parts.add(isOfJdk(dom.getNode()) ? dom.getNode() : null);
      return source;
    }
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    parts.add(hash);
    if (source instanceof StreamSource it) {
      StreamSource copy = new StreamSource(it.getSystemId());
      copy.setPublicId(it.getPublicId());
      copy.setInputStream(hashed(it.getInputStream(), hash));
      copy.setReader(hashed(it.getReader(), hash));
      return copy;
    } else if (source instanceof SAXSource sax) {
      InputSource it = sax.getInputSource();
      if (it == null || (it.getClass() != InputSource.class && sax.getXMLReader() != null)) {
        // The job's reader may need its own kind of input.
        return source;
      }
      InputSource copy =
          new InputSource(it.getSystemId() == null ? sax.getSystemId() : it.getSystemId());
      copy.setPublicId(it.getPublicId());
      copy.setEncoding(it.getEncoding());
      copy.setByteStream(hashed(it.getByteStream(), hash));
      copy.setCharacterStream(hashed(it.getCharacterStream(), hash));
      return new SAXSource(sax.getXMLReader(), copy);
    }
    return source instanceof StAXSource stax ? HashedEvents.of(stax, hash) : source;
  }

  static InputStream hashed(InputStream source, HashStream64 hash) {
    return source == null ? null : new HashedBytes(source, hash);
  }

  static Reader hashed(Reader source, HashStream64 hash) {
    return source == null ? null : new HashedChars(source, hash);
  }

  private static final class HashedBytes extends FilterInputStream {
    private final XmlTextHash hash;

    HashedBytes(InputStream source, HashStream64 hash) {
      super(source);
      this.hash = new XmlTextHash(hash);
    }

    @Override
    public int read() throws IOException {
      int next = in.read();
      if (next >= 0) {
        hash.put((char) next);
      }
      return next;
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
      int count = in.read(into, from, most);
      for (int i = 0; i < count; i++) {
        hash.put((char) Byte.toUnsignedInt(into[from + i]));
      }
      return count;
    }
  }

  private static final class HashedChars extends FilterReader {
    private final XmlTextHash hash;

    HashedChars(Reader source, HashStream64 hash) {
      super(source);
      this.hash = new XmlTextHash(hash);
    }

    @Override
    public int read() throws IOException {
      int next = in.read();
      if (next >= 0) {
        hash.put((char) next);
      }
      return next;
    }

    @Override
    public int read(char[] into, int from, int most) throws IOException {
      int count = in.read(into, from, most);
      for (int i = 0; i < count; i++) {
        hash.put(into[from + i]);
      }
      return count;
    }
  }
}
