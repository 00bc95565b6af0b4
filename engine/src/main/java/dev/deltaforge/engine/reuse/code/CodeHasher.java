package dev.deltaforge.engine.reuse.code;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.job.JobCopy;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Computes {@link CodeHash}es for one job. Not thread-safe.
 *
 * <p>A static field counts in one of two ways. If {@code define} did not load its class, only the
 * class's initializer can have set it, and that is among the reachable code. Otherwise {@code
 * define} may have changed it, so its present value is hashed as well.
 */
public final class CodeHasher {
  private final ClassLoader loader;
  private final Set<String> loadedByDefine;
  private final Jars jars;

  /** Must be given a copy on which nothing but {@code define} has run. */
  public CodeHasher(JobCopy job) {
    loader = job.graph().loader();
    loadedByDefine =
        job.loadedClasses().stream()
            .map(name -> name.replace('.', '/'))
            .collect(Collectors.toSet());
    jars = new Jars(job.jars());
  }

  /** Returns a hash for each list of objects, such as the functions and codecs of each step. */
  public List<CodeHash> hashEach(List<? extends List<?>> groups) {
    StaticWrites writes = new StaticWrites();
    List<Supplier<CodeHash>> hashes = new ArrayList<>();
    try (var unused = ContextLoader.set(loader)) {
      groups.forEach(roots -> hashes.add(hash(roots, new Reach(jars, writes))));
    }
    return hashes.stream().map(Supplier::get).toList();
  }

  /** Whether there is a doubt is known only when all groups have been hashed. */
  private Supplier<CodeHash> hash(List<?> roots, Reach reach) {
    ObjectWalk objects = new ObjectWalk(loader, reach);
    try {
      roots.forEach(objects::add);
      long values = objects.hash();
      addStatics(objects, reach);
      HashStream64 code = Hashing.xxh3_64().hashStream();
      code.putLong(objects.hash()).putLong(reach.hash()).putString(defaults());
      if (reach.reflection().isPresent()) {
        code.putLong(jars.hashOfAll(loadedByDefine));
      }
      return () ->
          new CodeHash(
              values, code.getAsLong(), reach.reflection().orElse(""), reach.doubt().orElse(""));
    } catch (ThreadDeath stopped) {
      throw stopped;
    } catch (ReflectiveOperationException | RuntimeException | Error e) {
      // Reading a static field runs its class's initializer, which can throw anything.
      return () ->
          new CodeHash(0, 0, "", "its code cannot be inspected (" + e.getClass().getName() + ")");
    }
  }

  /** A static field can hold objects, whose code reads further static fields. */
  private void addStatics(ObjectWalk objects, Reach reach) throws ReflectiveOperationException {
    Set<Member> done = new HashSet<>();
    for (int before = -1; done.size() > before; ) {
      before = done.size();
      reach.finish();
      Set<Member> fields = new TreeSet<>(Comparator.comparing(Member::toString));
      fields.addAll(reach.staticsRead());
      if (reach.reflection().isPresent()) {
        loadedByDefine.forEach(name -> fields.addAll(jars.find(name).orElseThrow().staticFields()));
      }
      for (Member field : fields) {
        if (loadedByDefine.contains(field.owner()) && done.add(field)) {
          reach.initialize(field.owner());
          Class<?> owner = Class.forName(field.owner().replace('/', '.'), false, loader);
          objects.addStatic(owner.getDeclaredField(field.name()));
        }
      }
    }
  }

  /** The JDK's own settings, which {@code define} may have changed. */
  private static String defaults() {
    return String.join(
        " ",
        Locale.getDefault().toString(),
        Locale.getDefault(Locale.Category.FORMAT).toString(),
        TimeZone.getDefault().getID(),
        Charset.defaultCharset().name());
  }
}
