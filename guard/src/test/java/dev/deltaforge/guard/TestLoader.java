package dev.deltaforge.guard;

import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.function.Function;

/** Loads the tests' class path again, as a job's. */
final class TestLoader extends ClassLoader implements GuardedLoader {
  private final Guard guard;

  TestLoader(Policy policy, Guard.Listener listener) {
    super(getPlatformClassLoader());
    guard = new Guard(policy, Jars.NONE, listener);
  }

  TestLoader(Policy policy) {
    this(policy, Guard.Listener.NONE);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getSystemResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  @Override
  protected URL findResource(String name) {
    URL found = getSystemResource(name);
    return found == null ? null : readByUs(found);
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(
        getSystemClassLoader().resources(name).map(TestLoader::readByUs).toList());
  }

  /** The job may not open the files of the class path itself. */
  private static URL readByUs(URL resource) {
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            return new URLConnection(url) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() throws IOException {
                return resource.openStream();
              }
            };
          }
        };
    try {
      return new URL("job", null, -1, resource.getPath(), handler);
    } catch (MalformedURLException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public Guard guard() {
    return guard;
  }

  /** Calls this loader's copy of the constant. */
  @SuppressWarnings("unchecked")
  <E extends Enum<E> & Function<Object, Object>> Object call(E code, Object argument)
      throws ReflectiveOperationException {
    ClassLoader before = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(this);
    try {
      Object copy = loadClass(code.getDeclaringClass().getName()).getField(code.name()).get(null);
      return ((Function<Object, Object>) copy).apply(argument);
    } finally {
      Thread.currentThread().setContextClassLoader(before);
    }
  }
}
