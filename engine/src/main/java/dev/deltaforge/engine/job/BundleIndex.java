package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.job.LoadRecord.Kind;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.guard.Declared;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/** Says what a bundle would answer to each key of a {@link LoadRecord}. For one thread. */
final class BundleIndex {
  private final Map<Integer, List<Item>> byKey = new HashMap<>();

  /** Something that the bundle has. Its content is hashed only if a module has asked for it. */
  private record Item(String description, Consumer<HashStream64> content) {
    long hash() {
      HashStream64 hash = Hashing.xxh3_64().hashStream().putString(description);
      content.accept(hash);
      return hash.getAsLong();
    }
  }

  BundleIndex(Bundle bundle, List<JarFile> jars) {
    jars.stream()
        .flatMap(
            jar ->
                jar.isMultiRelease()
                    ? Stream.concat(jar.stream(), jar.versionedStream())
                    : jar.stream())
        .map(JarEntry::getName)
        .distinct()
        .forEach(
            name -> add(Kind.ENTRY, name, new Item(describe(name), out -> read(name, jars, out))));
    List<String> names = new ArrayList<>();
    for (String path : bundle.jars()) {
      BundleFile jar = BundleFile.at(path);
      add(Kind.JAR, "the jar ", jar.name(), names.size() + " " + jar.hash());
      names.add(jar.name());
    }
    add(Kind.PROPERTY, "the list of jars in ", "java.class.path", names.toString());
    bundle
        .parameters()
        .forEach((name, value) -> add(Kind.PARAMETER, "the parameter ", name, value));
    bundle
        .files()
        .forEach(
            (name, path) -> {
              BundleFile file = BundleFile.at(path);
              add(Kind.PARAMETER, "the file ", name, file.hash() + file.name());
            });
    Declarations declared = bundle.declarations();
    declared.variables().forEach((name, value) -> add(Kind.VARIABLE, "the variable ", name, value));
    declared
        .properties()
        .forEach((name, value) -> add(Kind.PROPERTY, "the property ", name, value));
    add(
        Kind.DEFAULT,
        "",
        "the time zone, the locale, --absent, --allow-native, or the version of Java or DeltaForge",
        List.of(
                JobIdentity.platform(),
                bundle.region().zone(),
                bundle.region().locale(),
                declared.absent(),
                declared.nativeLibraries())
            .toString());
  }

  /** Returns the hash of all that the bundle has under the key, or 0 if it has nothing. */
  long hashOf(int key) {
    return byKey.getOrDefault(key, List.of()).stream().mapToLong(Item::hash).sum();
  }

  /** Names what the bundle has under the key, unless that is nothing or several things. */
  Optional<String> describe(int key) {
    return Optional.ofNullable(byKey.get(key))
        .filter(items -> items.size() == 1)
        .map(items -> items.get(0).description);
  }

  private static String describe(String entry) {
    return entry.endsWith(".class")
        ? "the class " + entry.substring(0, entry.lastIndexOf('.')).replace('/', '.')
        : "the resource " + entry;
  }

  private void add(Kind kind, String what, String name, String value) {
    add(kind, name, new Item(what + name, out -> out.putString(value)));
  }

  private void add(Kind kind, String name, Item item) {
    for (String asked : List.of(name, Declared.ALL)) {
      byKey.computeIfAbsent(kind.keyOf(asked), key -> new ArrayList<>(1)).add(item);
    }
  }

  /** A module may ask for an entry in all the jars that have one, as for the lists of plug-ins. */
  private static void read(String name, List<JarFile> jars, HashStream64 out) {
    for (JarFile jar : jars) {
      JarEntry entry = jar.getJarEntry(name);
      if (entry != null) {
        try (InputStream in = jar.getInputStream(entry)) {
          for (byte[] bytes; (bytes = in.readNBytes(1 << 16)).length > 0; ) {
            out.putByteArray(bytes);
          }
          out.putLong(entry.getSize());
        } catch (IOException e) {
          throw new DeltaForgeException(
              ErrorCode.UNAVAILABLE,
              "Cannot read %s from the job's jars: %s.".formatted(name, e.getMessage()),
              e);
        }
      }
    }
  }
}
