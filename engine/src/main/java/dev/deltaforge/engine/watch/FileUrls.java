package dev.deltaforge.engine.watch;

import java.io.IOException;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Field;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Notes the files that the JDK's XML parsers open for a job: an included stylesheet or schema, a
 * DTD, an entity, or the argument of {@code document()}. Their code cannot be rewritten, but they
 * open each as a {@code file:} URL, and this stands in for the JDK's handler of those.
 *
 * <p>No public method replaces that handler, so the JVM must open {@code java.net}. The command and
 * Spark both have it do so.
 */
final class FileUrls extends URLStreamHandler {
  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);

  private final URLStreamHandler original;

  private FileUrls(URLStreamHandler original) {
    this.original = original;
  }

  /** May be repeated, since a library that sets a factory of handlers makes the JDK forget this. */
  static void watch() {
    replaceHandler("file", it -> it instanceof FileUrls ? it : new FileUrls(it));
  }

  @SuppressWarnings("unchecked")
  static synchronized void replaceHandler(String protocol, UnaryOperator<URLStreamHandler> by) {
    try {
      Field table = URL.class.getDeclaredField("handlers");
      if (table.trySetAccessible()) {
        // The first URL of a protocol puts its handler there.
        var unused = new URL(protocol + ":/");
        ((Map<String, URLStreamHandler>) table.get(null))
            .computeIfPresent(protocol, (key, it) -> by.apply(it));
      }
    } catch (ReflectiveOperationException | IOException e) {
      throw new IllegalStateException("This Java keeps its handlers of URLs elsewhere.", e);
    }
  }

  @Override
  protected URLConnection openConnection(URL url) throws IOException {
    return noted(url).openConnection();
  }

  @Override
  protected URLConnection openConnection(URL url, Proxy proxy) throws IOException {
    return noted(url).openConnection(proxy);
  }

  /** As for the JDK's handler, no host means this one. */
  @Override
  protected boolean hostsEqual(URL one, URL other) {
    return (isLocal(one) && isLocal(other)) || super.hostsEqual(one, other);
  }

  private static boolean isLocal(URL url) {
    String host = Objects.toString(url.getHost(), "");
    return host.isEmpty() || host.equalsIgnoreCase("localhost");
  }

  private URL noted(URL url) throws IOException {
    parsersCaller().ifPresent(caller -> ReadHooks.opensFor(caller, url));
    String file = url.getFile() + (url.getRef() == null ? "" : "#" + url.getRef());
    return new URL("file", url.getHost(), url.getPort(), file, original);
  }

  /**
   * Any other part of the JDK may be opening a jar of the engine's, which is not the job's read.
   */
  static Optional<Class<?>> parsersCaller() {
    List<Class<?>> callers =
        STACK.walk(
            frames ->
                frames
                    .<Class<?>>map(StackFrame::getDeclaringClass)
                    .dropWhile(FileUrls::opensUrls)
                    .toList());
    return callers.isEmpty() || !"java.xml".equals(callers.get(0).getModule().getName())
        ? Optional.empty()
        : callers.stream()
            .filter(
                it ->
                    it.getClassLoader() instanceof JobClasses
                        || it.getClassLoader() == FileUrls.class.getClassLoader())
            .findFirst();
  }

  private static boolean opensUrls(Class<?> type) {
    return type == FileUrls.class
        || type == HttpUrls.class
        || type == URL.class
        || type.getName().startsWith("sun.net.");
  }
}
