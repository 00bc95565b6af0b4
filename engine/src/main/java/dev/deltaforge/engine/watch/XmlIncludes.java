package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.InputStream;
import java.io.Reader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import javax.xml.transform.Source;
import javax.xml.transform.Templates;
import javax.xml.transform.Transformer;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.URIResolver;
import javax.xml.validation.SchemaFactory;
import org.w3c.dom.ls.LSInput;
import org.w3c.dom.ls.LSResourceResolver;

/**
 * Hashes what one stylesheet or schema includes, as the compiler reads it from a service or from
 * the job's resolver. Confined to the compiling thread.
 *
 * <p>A compilation that throws is ended only with {@code define}. What it leaves in place until
 * then passes every call on.
 */
final class XmlIncludes {
  private static final ThreadLocal<XmlIncludes> CURRENT = new ThreadLocal<>();

  /** A resolver may compile something itself. */
  private final XmlIncludes outer = CURRENT.get();

  private final List<Object> parts = new ArrayList<>();
  private final Object factory;

  private XmlIncludes(Object factory) {
    this.factory = factory;
  }

  static XmlIncludes begin(Object factory) {
    XmlIncludes includes = new XmlIncludes(factory);
    if (factory instanceof TransformerFactory xslt
        && xslt.getURIResolver() != null
        && !(xslt.getURIResolver() instanceof OfStylesheets)) {
      xslt.setURIResolver(new OfStylesheets(xslt.getURIResolver()));
    } else if (factory instanceof SchemaFactory xsd
        && xsd.getResourceResolver() != null
        && !(xsd.getResourceResolver() instanceof OfSchemas)) {
      xsd.setResourceResolver(new OfSchemas(xsd.getResourceResolver()));
    }
    CURRENT.set(includes);
    HttpUrls.watch();
    return includes;
  }

  /** Returns a part for each include, as {@link CompiledXml} has them. */
  List<Object> end() {
    HttpUrls.stopWatching();
    CURRENT.set(outer);
    if (factory instanceof TransformerFactory xslt
        && xslt.getURIResolver() instanceof OfStylesheets ours) {
      xslt.setURIResolver(ours.own);
    } else if (factory instanceof SchemaFactory xsd
        && xsd.getResourceResolver() instanceof OfSchemas ours) {
      xsd.setResourceResolver(ours.own);
    }
    return parts;
  }

  /** The JDK copies a factory's resolver into what it makes, where the job may ask for it. */
  static void restoreResolverOf(Object made) {
    if (made instanceof Transformer it && it.getURIResolver() instanceof OfStylesheets ours) {
      it.setURIResolver(ours.own);
    } else if (made instanceof Templates && JdkInternals.areReadable()) {
      try {
        Class<?> type = made.getClass();
        if (JdkInternals.valueOf(type.getDeclaredField("_uriResolver"), made)
            instanceof OfStylesheets ours) {
          JdkInternals.call(type.getMethod("setURIResolver", URIResolver.class), made, ours.own);
        }
      } catch (ReflectiveOperationException ofAnotherJava) {
        // Ours stays, and passes every call on.
      }
    }
  }

  /** Ends this thread's compilations that have thrown. */
  static void endAll() {
    while (areWatched()) {
      var unused = CURRENT.get().end();
    }
  }

  static boolean areWatched() {
    return CURRENT.get() != null;
  }

  static InputStream hashed(InputStream include) {
    return CompiledXml.hashed(include, newPart());
  }

  private static HashStream64 newPart() {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    if (areWatched()) {
      CURRENT.get().parts.add(hash);
    }
    return hash;
  }

  private record OfStylesheets(URIResolver own) implements URIResolver {
    @Override
    public Source resolve(String href, String base) throws TransformerException {
      Source source = own.resolve(href, base);
      return source == null || !areWatched()
          ? source
          : CompiledXml.watched(source, CURRENT.get().parts);
    }
  }

  private record OfSchemas(LSResourceResolver own) implements LSResourceResolver {
    @Override
    public LSInput resolveResource(
        String type, String namespace, String publicId, String systemId, String base) {
      LSInput input = own.resolveResource(type, namespace, publicId, systemId, base);
      return input == null || !areWatched() ? input : hashed(input, newPart());
    }

    /** Many an input reads its stream in a getter, so only the compiler may call those. */
    private static LSInput hashed(LSInput input, HashStream64 hash) {
      InvocationHandler hashing =
          (proxy, method, arguments) -> {
            Object result;
            try {
              result = method.invoke(input, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
            if (result instanceof String text && method.getName().equals("getStringData")) {
              XmlTextHash ofText = new XmlTextHash(hash);
              text.chars().forEach(it -> ofText.put((char) it));
            }
            return result instanceof InputStream bytes
                ? CompiledXml.hashed(bytes, hash)
                : result instanceof Reader chars ? CompiledXml.hashed(chars, hash) : result;
          };
      return (LSInput)
          Proxy.newProxyInstance(
              XmlIncludes.class.getClassLoader(), new Class<?>[] {LSInput.class}, hashing);
    }
  }
}
