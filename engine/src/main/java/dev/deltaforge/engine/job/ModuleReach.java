package dev.deltaforge.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;

/**
 * Tells whether a module could load any entry in which two jobs' jars differ. Runs note what a
 * module has loaded, but uploads call an input's function too, and note nothing. So this follows
 * every name in the module's classes, in any method and any text, and those of all services. An
 * upload that meets any other class takes nothing for noise.
 */
public final class ModuleReach {
  /** Every build changes these. A module that reads one is found out by its runs. */
  private static final Pattern OF_THE_BUILD =
      Pattern.compile("META-INF/(MANIFEST\\.MF|maven/.*)|.*/");

  private static final Pattern CLASS_FILE =
      Pattern.compile("(?:META-INF/versions/\\d+/)?(.*)\\.class");
  private static final Pattern NAME = Pattern.compile("[\\p{javaJavaIdentifierPart}./]+");
  private static final Pattern IN_DESCRIPTOR = Pattern.compile("L([^;<:]+)[;<]");

  /** A class that has one of these may compute the name of another. */
  private static final Set<String> LOADS_BY_NAME = Set.of("forName", "loadClass", "findClass");

  private static final int UTF8 = 1;

  /** By class, its bytes in each jar that has it. Of a resource, a hash will do. */
  private final Map<String, List<ByteBuffer>> classes = new HashMap<>();

  private final Map<String, List<Long>> resources = new HashMap<>();
  private final List<String> services = new ArrayList<>();

  public ModuleReach(List<JarFile> jars) {
    for (JarFile jar : jars) {
      jar.stream()
          .filter(it -> !OF_THE_BUILD.matcher(it.getName()).matches())
          .forEach(
              entry -> {
                Matcher type = CLASS_FILE.matcher(entry.getName());
                ByteBuffer bytes = read(jar, entry);
                if (type.matches()) {
                  classes.computeIfAbsent(type.group(1), any -> new ArrayList<>()).add(bytes);
                } else {
                  resources
                      .computeIfAbsent(entry.getName(), any -> new ArrayList<>())
                      .add(Hashing.xxh3_64().hashBytesToLong(bytes.array()));
                }
                if (entry.getName().startsWith("META-INF/services/")) {
                  services.add(new String(bytes.array(), UTF_8));
                }
              });
    }
  }

  /** Returns whether a module of the job with these jars could notice the other job's. */
  public boolean mayDifferFrom(ModuleReach other, String module, Bundle bundle) {
    Set<String> changed = new HashSet<>(classes.keySet());
    changed.addAll(other.classes.keySet());
    changed.removeIf(it -> Objects.equals(classes.get(it), other.classes.get(it)));
    return !resources.equals(other.resources) || changed.stream().anyMatch(of(module, bundle));
  }

  /** Returns which classes, by their names with slashes, the module is expected to load. */
  Predicate<String> of(String module, Bundle bundle) {
    Deque<String> texts = new ArrayDeque<>(bundle.parameters().values());
    texts.add(module);
    texts.addAll(services);
    Set<String> named = new HashSet<>();
    Set<String> authorsWhoCompute = new HashSet<>();
    while (!texts.isEmpty()) {
      for (String name : namesIn(texts.remove())) {
        if (named.add(name) && classes.containsKey(name)) {
          List<String> own = classes.get(name).stream().flatMap(it -> textsOf(it.array())).toList();
          if (own.stream().anyMatch(LOADS_BY_NAME::contains)) {
            authorsWhoCompute.add(authorOf(name));
          }
          texts.addAll(own);
        }
      }
    }
    return name -> named.contains(name) || authorsWhoCompute.contains(authorOf(name));
  }

  /**
   * Returns the start of a class's package, such as {@code com/example}. A library is expected to
   * compute only its own names.
   */
  private static String authorOf(String name) {
    List<String> parts = List.of(name.split("/"));
    return String.join("/", parts.subList(0, Math.min(2, parts.size() - 1)));
  }

  private static List<String> namesIn(String text) {
    return Stream.concat(
            NAME.matcher(text).results().map(it -> it.group().replaceFirst("^/|\\.class$", "")),
            IN_DESCRIPTOR.matcher(text).results().map(it -> it.group(1)))
        .map(it -> it.replace('.', '/'))
        .toList();
  }

  private static Stream<String> textsOf(byte[] classFile) {
    ClassReader pool = new ClassReader(classFile);
    return IntStream.range(1, pool.getItemCount())
        .map(pool::getItem)
        .filter(at -> at > 0 && classFile[at - 1] == UTF8)
        .mapToObj(at -> new String(classFile, at + Short.BYTES, pool.readUnsignedShort(at), UTF_8));
  }

  private static ByteBuffer read(JarFile jar, JarEntry entry) {
    try (InputStream in = jar.getInputStream(entry)) {
      return ByteBuffer.wrap(in.readAllBytes());
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot read %s from the job's jars.".formatted(entry.getName()),
          e);
    }
  }
}
